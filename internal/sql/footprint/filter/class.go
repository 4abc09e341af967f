package filter

import (
	"bytes"
	"cmp"
	"time"

	"github.com/jackc/pgx/v5/pgtype"
)

// Class is a family of column types that share one canonical text form. Two
// values of a class are equal in SQL if and only if their canonical forms are.
type Class string

// The classes. A column of any other type, or with a nondeterministic
// collation, has the empty class and cannot appear in a [Filter].
const (
	ClassNumber      Class = "number"
	ClassText        Class = "text"
	ClassPaddedText  Class = "padded_text"
	ClassEnum        Class = "enum"
	ClassBoolean     Class = "boolean"
	ClassUUID        Class = "uuid"
	ClassDate        Class = "date"
	ClassTimestamp   Class = "timestamp"
	ClassTimestampTZ Class = "timestamptz"
)

var classesByTypeOID = map[uint32]Class{
	pgtype.Int2OID: ClassNumber, pgtype.Int4OID: ClassNumber, pgtype.Int8OID: ClassNumber, pgtype.NumericOID: ClassNumber,
	pgtype.TextOID: ClassText, pgtype.VarcharOID: ClassText, pgtype.BPCharOID: ClassPaddedText,
	pgtype.BoolOID: ClassBoolean, pgtype.UUIDOID: ClassUUID, pgtype.DateOID: ClassDate,
	pgtype.TimestampOID: ClassTimestamp, pgtype.TimestamptzOID: ClassTimestampTZ,
}

// GetClass returns the class of a built-in type, or "".
func GetClass(typeOID uint32) Class { return classesByTypeOID[typeOID] }

// IsOrdered reports whether [Class.Compare] agrees with SQL's order. The order
// of text depends on a collation, and that of an enum on its declaration.
func (c Class) IsOrdered() bool {
	return c != "" && c != ClassText && c != ClassPaddedText && c != ClassEnum
}

// Canonicalize converts PostgreSQL's output for a value to the canonical form.
// It returns false for values that have none, such as NaN and dates BC. The
// result may share memory with text.
func (c Class) Canonicalize(text []byte) ([]byte, bool) {
	switch c {
	case ClassNumber:
		return canonicalizeNumber(text)
	case ClassPaddedText:
		return bytes.TrimRight(text, " "), true
	case ClassDate, ClassTimestamp, ClassTimestampTZ:
		return c.canonicalizeTime(text)
	default:
		return text, c != ""
	}
}

func canonicalizeNumber(text []byte) ([]byte, bool) {
	digits := bytes.TrimPrefix(text, []byte("-"))
	pointIndex := -1
	for index, character := range digits {
		if character == '.' && pointIndex < 0 && index > 0 {
			pointIndex = index
		} else if character < '0' || character > '9' {
			return nil, false
		}
	}
	if len(digits) == 0 || len(digits) > 1 && digits[0] == '0' && pointIndex != 1 {
		return nil, false
	}
	if pointIndex > 0 {
		text = bytes.TrimSuffix(bytes.TrimRight(text, "0"), []byte("."))
	}
	return text, string(text) != "-0"
}

// canonicalizeTime returns the ISO form in UTC without an offset. With
// four-digit years, its byte order is chronological, including the infinities.
func (c Class) canonicalizeTime(text []byte) ([]byte, bool) {
	if string(text) == "infinity" || string(text) == "-infinity" {
		return text, true
	}
	const layout = "2006-01-02 15:04:05.999999"
	if len(text) < len(time.DateOnly) || text[4] != '-' || text[len(text)-1] == 'C' {
		return nil, false
	}
	if utcText, isUTC := bytes.CutSuffix(text, []byte("+00")); isUTC || c != ClassTimestampTZ {
		return utcText, true
	}
	for _, offsetLayout := range []string{"-07", "-07:00", "-07:00:00"} {
		if parsed, err := time.Parse(layout+offsetLayout, string(text)); err == nil {
			parsed = parsed.UTC()
			return parsed.AppendFormat(nil, layout), parsed.Year() >= 1 && parsed.Year() <= 9999
		}
	}
	return nil, false
}

// FormatInput converts a canonical value to text that PostgreSQL reads the same
// way under any session settings.
func (c Class) FormatInput(value string) string {
	if c == ClassTimestampTZ && value != "infinity" && value != "-infinity" {
		return value + "+00"
	}
	return value
}

// Compare orders two canonical values of an ordered class.
func (c Class) Compare(left, right []byte) int {
	if c != ClassNumber {
		return bytes.Compare(left, right)
	}
	isLeftNegative, isRightNegative := left[0] == '-', right[0] == '-'
	switch {
	case isLeftNegative && isRightNegative:
		left, right = right, left
	case isLeftNegative:
		return -1
	case isRightNegative:
		return 1
	}
	return cmp.Or(getIntegerLength(left)-getIntegerLength(right), bytes.Compare(left, right))
}

func getIntegerLength(number []byte) int {
	if index := bytes.IndexByte(number, '.'); index >= 0 {
		return index
	}
	return len(number)
}
