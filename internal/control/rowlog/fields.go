package rowlog

import "strings"

var fieldUnescaper = strings.NewReplacer(`""`, `"`, `\\`, `\`)

// FieldScanner reads the fields of a record in the text format of record_out.
type FieldScanner struct {
	// rest starts at the next field.
	rest string
}

// NewFieldScanner returns a scanner before the first field of record.
func NewFieldScanner(record string) FieldScanner {
	if !strings.HasPrefix(record, "(") || !strings.HasSuffix(record, ")") {
		return FieldScanner{}
	}
	return FieldScanner{rest: record[1:]}
}

// ScanField returns the next field, and false for isFound if there is none. text can share the record's memory.
func (s *FieldScanner) ScanField() (text string, isNull, isFound bool) {
	isInQuotes := false
	specialCount := 0
	for index := range len(s.rest) {
		switch s.rest[index] {
		case '"':
			isInQuotes = !isInQuotes
			specialCount++
		case '\\':
			specialCount++
		case ',', ')':
			if isInQuotes {
				continue
			}
			text = s.rest[:index]
			s.rest = s.rest[index+1:]
			if specialCount >= 2 {
				text = text[1 : index-1]
			}
			if specialCount > 2 {
				text = fieldUnescaper.Replace(text)
			}
			return text, index == 0, true
		}
	}
	return "", false, false
}
