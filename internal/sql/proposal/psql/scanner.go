// Package psql reads the parts of a script that psql handles itself: meta-commands,
// variables and the data of COPY.
//
// [Resolve] makes a script complete, so that it depends on no variable and no other
// file. A [Scanner] separates the SQL of a script from the rest.
package psql

import (
	"strings"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// SegmentKind classifies a Segment.
type SegmentKind int

// The kinds of segments.
const (
	// SegmentSQL is a word, a quoted text, a comment or another character of SQL.
	SegmentSQL SegmentKind = iota
	// SegmentVariable is :name, :'name', :"name" or :{?name}.
	SegmentVariable
	// SegmentCommand runs from a backslash to the end of its line.
	SegmentCommand
	// SegmentData is the lines after COPY ... FROM STDIN, with the line \. if there is one.
	SegmentData
)

const endOfDataMarker = `\.`

// Segment is a part of a script.
type Segment struct {
	Kind SegmentKind
	Text string
	// Line is the line on which Text begins, counted from 1.
	Line int
}

// GetCommand returns the name of a SegmentCommand, without the backslash, and the rest of its line.
func (s Segment) GetCommand() (name, arguments string) {
	end := strings.IndexAny(s.Text[1:]+" ", " \t\\") + 1
	return s.Text[1:end], strings.TrimSpace(s.Text[end:])
}

// GetData returns the rows of a SegmentData, and whether the line \. ends them.
func (s Segment) GetData() (data string, isTerminated bool) {
	dataLength, length := measureData(s.Text)
	return s.Text[:dataLength], dataLength < length
}

// Scanner divides a script into segments.
type Scanner struct {
	rest string
	line int
	// firstWord and lastWord are those of the current statement.
	firstWord, lastWord string
	readsStandardInput  bool
	// isDataPending is true from the end of a COPY statement to the end of its line,
	// and isAtData after that.
	isDataPending, isAtData bool
}

// NewScanner returns a scanner at the start of script.
func NewScanner(script string) *Scanner { return &Scanner{rest: script, line: 1} }

// ListSegments yields segments whose texts add up to the script.
func (s *Scanner) ListSegments(yield func(Segment) bool) {
	for s.rest != "" {
		kind, length := s.measureSegment()
		segment := Segment{Kind: kind, Text: s.rest[:length], Line: s.line}
		s.rest = s.rest[length:]
		if segment.Text != "\r" || !strings.HasPrefix(s.rest, "\n") {
			s.line += CountLineEndings(segment.Text)
		}
		if !yield(segment) {
			return
		}
	}
}

// CountLineEndings counts LF, CR LF and CR.
func CountLineEndings(text string) int {
	return strings.Count(text, "\n") + strings.Count(text, "\r") - strings.Count(text, "\r\n")
}

func (s *Scanner) measureSegment() (SegmentKind, int) {
	if s.isAtData {
		s.isAtData = false
		_, length := measureData(s.rest)
		return SegmentData, length
	}
	if length := measureVariable(s.rest); length > 0 {
		return SegmentVariable, length
	}
	kind, length := syntax.ReadSpan(s.rest)
	switch text := s.rest[:length]; {
	case strings.HasPrefix(s.rest, "::"):
		length = 2
	case text == `\`:
		return SegmentCommand, s.measureCommand()
	case text == ";":
		s.endStatement()
	case text == "\n" && s.isDataPending:
		s.isDataPending = false
		s.isAtData = true
	case kind == syntax.SpanWord:
		s.addWord(strings.ToLower(text))
	}
	return SegmentSQL, length
}

func (s *Scanner) measureCommand() int {
	length := strings.IndexAny(s.rest, "\r\n")
	if length < 0 {
		length = len(s.rest)
	}
	switch name, arguments := (Segment{Text: s.rest[:length]}).GetCommand(); strings.ToLower(name) {
	case "g", "gx", "gset":
		s.endStatement()
	case "copy":
		_, source, _ := splitCopyArguments(arguments)
		s.isDataPending = strings.EqualFold(source, "stdin")
	}
	return length
}

func (s *Scanner) addWord(word string) {
	if s.firstWord == "" {
		s.firstWord = word
	}
	if s.firstWord == "copy" && s.lastWord == "from" && word == "stdin" {
		s.readsStandardInput = true
	}
	s.lastWord = word
}

func (s *Scanner) endStatement() {
	*s = Scanner{rest: s.rest, line: s.line, isDataPending: s.isDataPending || s.readsStandardInput}
}

// measureData returns the length of text before its first line \. and after it.
func measureData(text string) (dataLength, length int) {
	for line := range strings.Lines(text) {
		if strings.TrimRight(line, "\r\n") == endOfDataMarker {
			return dataLength, dataLength + len(line)
		}
		dataLength += len(line)
	}
	return dataLength, dataLength
}

// measureVariable returns the length of the reference to a variable that begins text, or 0.
func measureVariable(text string) int {
	if !strings.HasPrefix(text, ":") {
		return 0
	}
	for _, form := range []struct{ prefix, suffix string }{{":'", "'"}, {`:"`, `"`}, {":{?", "}"}, {":", ""}} {
		rest, hasPrefix := strings.CutPrefix(text, form.prefix)
		if !hasPrefix {
			continue
		}
		afterName := strings.TrimLeftFunc(rest, isNameCharacter)
		if len(afterName) < len(rest) && strings.HasPrefix(afterName, form.suffix) {
			return len(text) - len(afterName) + len(form.suffix)
		}
	}
	return 0
}

func isNameCharacter(character rune) bool {
	lowercase := character | 0x20
	return character == '_' || character >= 0x80 || character >= '0' && character <= '9' || lowercase >= 'a' && lowercase <= 'z'
}
