package undo

// This file finds from the tokens of a BEFORE UPDATE row trigger whether it can assign or read a column.

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// scanWords returns the tokens of source, in lower case and with identifiers unquoted. isComplete is false if one cannot be decoded.
func scanWords(source string) (words []string, isComplete bool) {
	tokens, err := syntax.Scan(source)
	if err != nil {
		return nil, false
	}
	for _, token := range tokens {
		word := source[token.Start:max(token.Start, token.End)]
		switch {
		case word == "" || strings.HasPrefix(strings.ToLower(word), `u&"`):
			return nil, false
		case strings.HasPrefix(word, `"`):
			word = strings.ReplaceAll(word[1:len(word)-1], `""`, `"`)
		}
		words = append(words, strings.ToLower(word))
	}
	return words, true
}

func hasWordsAt(words []string, index int, expected ...string) bool {
	return index >= 0 && index+len(expected) <= len(words) && slices.Equal(words[index:index+len(expected)], expected)
}

func (t *trigger) isModDateTime() bool {
	return t.IsInC && t.Body == "moddatetime"
}

// canAssignColumn is false only if t cannot change column before an update.
func (t *trigger) canAssignColumn(column string) bool {
	switch {
	case t.Body == "":
		return false
	case t.isModDateTime():
		return t.Arguments == column+`\000` || strings.Contains(strings.TrimSuffix(t.Arguments, `\000`), `\`)
	case t.Language == "internal":
		return t.Body != "suppress_redundant_updates_trigger" && !strings.HasPrefix(t.Body, "tsvector_update_trigger")
	}
	words, isComplete := scanWords(t.Body)
	if t.Language != "plpgsql" || !isComplete || slices.Contains(words, strings.ToLower(column)) {
		return true
	}
	for index, word := range words {
		if word == "return" && !hasWordsAt(words, index+1, "new", ";") && !hasWordsAt(words, index+1, "null", ";") {
			return true
		}
		if word == "new" && !hasWordsAt(words, index+1, ".") && !hasWordsAt(words, index+1, "is") &&
			!hasWordsAt(words, index-1, "return") && !hasWordsAt(words, index-1, "from") {
			return true
		}
	}
	return false
}

// canReadColumn is false only if t names column nowhere but as the target of an assignment, and passes NEW to nothing.
func (t *trigger) canReadColumn(column string) bool {
	column = strings.ToLower(column)
	if words, isComplete := scanWords(t.Definition); !isComplete || slices.Contains(words, column) || canExamineNewRow(words, column) {
		return true
	}
	if t.isModDateTime() {
		return false
	}
	words, isComplete := scanWords(t.Body)
	if t.Language != "plpgsql" || !isComplete || canExamineNewRow(words, column) {
		return true
	}
	for index, word := range words {
		if word == column && !isAssignmentTarget(words, index) {
			return true
		}
	}
	return false
}

// canExamineNewRow reports whether words use NEW as a whole, other than to return it or to compare it with OLD, which cannot tell which column differs.
func canExamineNewRow(words []string, column string) bool {
	text := " " + strings.Join(words, " ") + " "
	for _, row := range []string{" new ", " old "} {
		for _, form := range []string{" row (%s. * ) ", "%s. * ", " to_jsonb (%s) ", "%s:: text "} {
			text = strings.ReplaceAll(text, fmt.Sprintf(form, row), row)
		}
		for _, word := range []string{" if", " return", " from"} {
			text = strings.ReplaceAll(text, word+" ("+row+") ", word+row)
		}
	}
	text = strings.ReplaceAll(text, " new - '"+column+"' ", " ") // That document lacks the column.
	text = strings.ReplaceAll(text, " return new ; ", " ; ")
	for _, operator := range []string{"is distinct from", "is not distinct from", "=", "<>", "!=", "*=", "*<>"} {
		text = strings.NewReplacer(" new "+operator+" old ", " ", " old "+operator+" new ", " ").Replace(text)
	}
	return strings.Count(text, " new ") > strings.Count(text, " new . ")
}

// isAssignmentTarget reports whether words[index] is the column of a statement that begins with "NEW.column :=" or "NEW.column =".
func isAssignmentTarget(words []string, index int) bool {
	return hasWordsAt(words, index-2, "new", ".") && (hasWordsAt(words, index+1, ":=") ||
		hasWordsAt(words, index+1, "=") && index >= 3 && slices.Contains([]string{";", "begin", "then", "else"}, words[index-3]))
}

// canDetectAssignment reports whether a trigger that can assign column can also depend on the value that an update gives it.
func (t *table) canDetectAssignment(column string) bool {
	return slices.ContainsFunc(t.triggers, func(current trigger) bool { return current.canAssignColumn(column) && current.canReadColumn(column) })
}

// countProbeAttempts returns the number of updates in the probe of column. The first assigns the current value, and the second
// another. An update is omitted if a trigger could set the time only because that update assigns column.
func (t *table) countProbeAttempts(column string) int {
	switch {
	case slices.ContainsFunc(t.triggers, func(current trigger) bool {
		return slices.Contains(current.Columns, column) && current.canAssignColumn(column)
	}):
		return 0
	case t.canDetectAssignment(column):
		return 1
	}
	return 2
}
