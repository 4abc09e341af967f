// Package copydata reads the text and CSV formats of PostgreSQL's COPY.
//
// encoding/csv cannot do that, because COPY tells a quoted empty field from NULL,
// and has options for the quote and the escape character.
package copydata

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"
)

// maxFieldCount is PostgreSQL's limit on the columns of a table.
const maxFieldCount = 1600

// Format holds the options of COPY that determine how data is divided into fields.
type Format struct {
	IsCSV                    bool
	Delimiter, Quote, Escape byte
	Null                     string
}

// Field is one value of a row.
type Field struct {
	Value string
	// IsNull is true if the field, as it is written, equals Format.Null.
	IsNull bool
}

// Reader reads rows.
type Reader struct {
	Format Format
	// Rest is the data that has not been read.
	Rest string

	// lineEnding is that of the first row.
	lineEnding string
}

// ReadRow returns the next row. Rest must not be empty.
func (r *Reader) ReadRow() (row []Field, err error) {
	for {
		value, length, err := r.decodeField()
		if err != nil {
			return nil, err
		}
		row = append(row, Field{Value: value, IsNull: r.Rest[:length] == r.Format.Null})
		r.Rest = r.Rest[length:]
		if r.Rest == "" || r.Rest[0] != r.Format.Delimiter {
			return row, r.skipLineEnding()
		}
		if len(row) == maxFieldCount {
			return nil, fmt.Errorf("the row has more than %d fields", maxFieldCount)
		}
		r.Rest = r.Rest[1:]
	}
}

func (r *Reader) skipLineEnding() error {
	length := min(len(r.Rest), 1)
	if strings.HasPrefix(r.Rest, "\r\n") {
		length = 2
	}
	ending := r.Rest[:length]
	r.Rest = r.Rest[length:]
	if r.lineEnding == "" {
		r.lineEnding = ending
	}
	if ending != r.lineEnding && r.Rest != "" {
		return errors.New("the row ends in " + strconv.Quote(ending) + ", and the first row in " + strconv.Quote(r.lineEnding) + "; quote a value that contains a line break")
	}
	return nil
}

func (r *Reader) decodeField() (value string, length int, err error) {
	var decoded []byte
	isQuoted := false
	for ; length < len(r.Rest); length++ {
		character := r.Rest[length]
		rest := r.Rest[length+1:]
		if !isQuoted && (character == r.Format.Delimiter || character == '\n' || character == '\r') {
			break
		}
		switch {
		case !r.Format.IsCSV && character == '\\' && rest != "":
			if rest[0] == '.' {
				return "", 0, errors.New(`the marker \. must be alone on its line`)
			}
			escaped, escapeLength := DecodeEscape(rest)
			decoded = append(decoded, escaped)
			length += escapeLength
		case isQuoted && character == r.Format.Escape && rest != "" && (rest[0] == r.Format.Escape || rest[0] == r.Format.Quote):
			decoded = append(decoded, rest[0])
			length++
		case r.Format.IsCSV && character == r.Format.Quote:
			isQuoted = !isQuoted
		default:
			decoded = append(decoded, character)
		}
	}
	value = string(decoded)
	if isQuoted {
		return "", 0, errors.New("a quoted field is not terminated")
	}
	if !utf8.ValidString(value) || strings.Contains(value, "\x00") {
		return "", 0, errors.New("an escape sequence gives a NUL byte or invalid UTF-8")
	}
	return value, length, nil
}

// DecodeEscape returns the byte for which a backslash and the first length bytes
// of text stand. text must not be empty.
func DecodeEscape(text string) (character byte, length int) {
	const letters, controlCharacters = "bfnrtv", "\b\f\n\r\t\v"
	if index := strings.IndexByte(letters, text[0]); index >= 0 {
		return controlCharacters[index], 1
	}
	for length = min(len(text), 3); length > 0; length-- {
		digits, isHexadecimal := strings.CutPrefix(text[:length], "x")
		base := 8
		if isHexadecimal {
			base = 16
		}
		if number, err := strconv.ParseUint(digits, base, 16); err == nil {
			return byte(number), length
		}
	}
	return text[0], 1
}
