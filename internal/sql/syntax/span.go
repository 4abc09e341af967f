package syntax

import (
	"fmt"
	"strings"
)

// MaxOperatorRunLength limits consecutive operator characters outside quotes and
// line comments. PostgreSQL's scanner reads the rest of such a run again for each
// "/*", "+" or "-" in it, so its time is quadratic in the run's length.
const MaxOperatorRunLength = 300

const operatorCharacters = "~!@#^&|`?+-*/%<>="

// SpanKind classifies a part of SQL text.
type SpanKind int

// The kinds of spans.
const (
	// SpanOther is one byte of white space, a number, an operator or punctuation.
	SpanOther SpanKind = iota
	// SpanWord is a keyword or an unquoted identifier.
	SpanWord
	// SpanQuoted is a string literal of any form, or a quoted identifier.
	SpanQuoted
	SpanLineComment
	SpanBlockComment
)

// ReadSpan returns the kind and the length in bytes of the span that begins text,
// which must not be empty. An unterminated span extends to the end of text.
//
// Unlike [Scan], it takes linear time and never fails, so it can read text that
// has not passed the limits yet, or that is only partly SQL.
func ReadSpan(text string) (kind SpanKind, length int) {
	switch first := text[0]; {
	case strings.HasPrefix(text, "--"):
		return SpanLineComment, findEnd(text, strings.IndexAny(text, "\r\n"), 0)
	case strings.HasPrefix(text, "/*"):
		return SpanBlockComment, measureBlockComment(text)
	case first == '\'' || first == '"':
		return SpanQuoted, findEnd(text, strings.IndexByte(text[1:], first), 2)
	case (first == 'e' || first == 'E') && strings.HasPrefix(text[1:], "'"):
		return SpanQuoted, measureEscapeString(text)
	case isLetter(first):
		return SpanWord, measureWord(text, "$")
	case first == '$':
		tagLength := measureWord(text[1:], "") + 2
		if strings.HasPrefix(text[tagLength-1:], "$") {
			return SpanQuoted, findEnd(text, strings.Index(text[tagLength:], text[:tagLength]), 2*tagLength)
		}
	}
	return SpanOther, 1
}

// findEnd returns index+offset, or the length of text if index is negative.
func findEnd(text string, index, offset int) int {
	if index < 0 {
		return len(text)
	}
	return index + offset
}

func isLetter(character byte) bool {
	lowercase := character | 0x20
	return character == '_' || character >= 0x80 || lowercase >= 'a' && lowercase <= 'z'
}

// measureWord returns the length of a letter followed by letters, digits and otherCharacters.
func measureWord(text, otherCharacters string) int {
	for index := range len(text) {
		isContinuation := text[index] >= '0' && text[index] <= '9' || strings.IndexByte(otherCharacters, text[index]) >= 0
		if !isLetter(text[index]) && (index == 0 || !isContinuation) {
			return index
		}
	}
	return len(text)
}

func measureBlockComment(text string) int {
	depth := 0
	for index := 0; index+1 < len(text); index++ {
		switch text[index : index+2] {
		case "/*":
			depth++
			index++
		case "*/":
			depth--
			index++
		}
		if depth == 0 {
			return index + 1
		}
	}
	return len(text)
}

// measureEscapeString includes the parts that continue the string, because
// backslashes are escapes in those too.
func measureEscapeString(text string) int {
	for index := 2; index < len(text); index++ {
		switch text[index] {
		case '\\':
			index++
		case '\'':
			gap := MeasureBlankText(text[index+1:], false)
			isContinued := gap == 0 || strings.ContainsAny(text[index+1:index+1+gap], "\r\n")
			if !isContinued || !strings.HasPrefix(text[index+1+gap:], "'") {
				return index + 1
			}
			index += 1 + gap
		}
	}
	return len(text)
}

// MeasureBlankText returns the length of the white space and line comments that
// begin text, and of block comments too if skipsBlockComments is true.
func MeasureBlankText(text string, skipsBlockComments bool) (offset int) {
	for offset < len(text) {
		rest := text[offset:]
		isComment := strings.HasPrefix(rest, "--") || skipsBlockComments && strings.HasPrefix(rest, "/*")
		if !isComment && strings.IndexByte(" \t\r\n\f\v", rest[0]) < 0 {
			break
		}
		_, length := ReadSpan(rest)
		offset += length
	}
	return offset
}

func checkOperatorRuns(sql string) error {
	runLength := 0
	for offset := 0; offset < len(sql); {
		kind, length := ReadSpan(sql[offset:])
		for index := offset; index < offset+length; index++ {
			runLength++
			if kind != SpanOther && kind != SpanBlockComment {
				runLength = 0
				break
			}
			if strings.IndexByte(operatorCharacters, sql[index]) < 0 {
				runLength = 0
			}
			if runLength > MaxOperatorRunLength {
				return &Error{Offset: index, ExceedsLimit: true, Message: fmt.Sprintf(
					"more than %d operator characters or comment delimiters follow each other without a space", MaxOperatorRunLength)}
			}
		}
		offset += length
	}
	return nil
}
