package commitlog

import (
	"fmt"
	"strings"
)

// Operation is the kind of a [Change].
type Operation string

// The operations, spelt as the plugin test_decoding prints them.
const (
	Insert   Operation = "INSERT"
	Update   Operation = "UPDATE"
	Delete   Operation = "DELETE"
	Truncate Operation = "TRUNCATE"
)

// Change is one row write, or the truncation of one table.
type Change struct {
	// Table is the schema-qualified name of a leaf table, quoted where SQL requires it.
	Table     string
	Operation Operation
	// OldKey is set for a delete, and for an update that may have changed the key.
	OldKey Row
	New    Row
	// InferredImage is the deleted row as JSON, if the log does not identify it. The log leaves it empty.
	InferredImage string
}

// Row is a list of columns in the table's order.
type Row []Column

// Column is one value in PostgreSQL's text format.
type Column struct {
	// Name is quoted where SQL requires it.
	Name   string
	Value  string
	IsNull bool
	// IsUnchanged marks a TOASTed value that the log does not repeat.
	IsUnchanged bool
}

// GetColumn returns the column called name, which is NULL if the row lacks it.
func (r Row) GetColumn(name string) Column {
	for _, column := range r {
		if column.Name == name {
			return column
		}
	}
	return Column{Name: name, IsNull: true}
}

// appendChanges parses one line of test_decoding, such as
//
//	table public.t: UPDATE: old-key: id[integer]:1 new-tuple: id[integer]:2 note[text]:'it''s'
func appendChanges(changes []Change, line string) ([]Change, error) {
	tables, rest := cutUnquoted(strings.TrimPrefix(line, "table "), ':')
	operation, rest := cutUnquoted(strings.TrimPrefix(rest, " "), ':')
	change := Change{Table: tables, Operation: Operation(operation)}
	var isValid bool
	switch change.Operation {
	case Truncate:
		for tables != "" {
			change.Table, tables = cutUnquoted(strings.TrimPrefix(tables, " "), ',')
			changes = append(changes, change)
		}
		return changes, nil
	case Delete:
		change.OldKey, rest, isValid = parseRow(rest)
	case Insert, Update:
		if oldKey, hasOldKey := strings.CutPrefix(rest, " old-key:"); hasOldKey {
			change.OldKey, rest, _ = parseRow(oldKey)
		}
		change.New, rest, isValid = parseRow(rest)
	}
	if !isValid || rest != "" {
		return nil, fmt.Errorf("unexpected output of test_decoding: %.200q", line)
	}
	return append(changes, change), nil
}

// parseRow reads columns up to the end of text or the start of the new tuple.
func parseRow(text string) (row Row, rest string, isValid bool) {
	if text == " (no-tuple-data)" {
		return nil, "", true
	}
	row = make(Row, 0, strings.Count(text, "]:"))
	for text != "" {
		if rest, isEnd := strings.CutPrefix(text, " new-tuple:"); isEnd {
			return row, rest, true
		}
		var column Column
		column.Name, text = cutUnquoted(text[1:], '[')
		if _, text = cutUnquoted(text, ':'); text == "" {
			return nil, "", false
		}
		if strings.HasPrefix(text, "'") || strings.HasPrefix(text, "B'") {
			if column.Value, text, isValid = cutLiteral(strings.TrimPrefix(text, "B")); !isValid {
				return nil, "", false
			}
		} else {
			column.Value, _, _ = strings.Cut(text, " ")
			text = text[len(column.Value):]
			column.IsNull, column.IsUnchanged = column.Value == "null", column.Value == "unchanged-toast-datum"
		}
		row = append(row, column)
	}
	return row, "", true
}

// cutUnquoted splits text at the first separator outside double quotes.
func cutUnquoted(text string, separator byte) (before, after string) {
	isQuoted := false
	for index := range len(text) {
		if text[index] == '"' {
			isQuoted = !isQuoted
		} else if text[index] == separator && !isQuoted {
			return text[:index], text[index+1:]
		}
	}
	return text, ""
}

// cutLiteral reads the single-quoted literal at the start of text.
func cutLiteral(text string) (value, rest string, isValid bool) {
	for end := 1; ; end++ {
		offset := strings.IndexByte(text[end:], '\'')
		if offset < 0 {
			return "", "", false
		}
		if end += offset + 1; end == len(text) || text[end] != '\'' {
			return strings.ReplaceAll(text[1:end-1], "''", "'"), text[end:], true
		}
	}
}
