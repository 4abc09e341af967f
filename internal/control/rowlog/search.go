package rowlog

import (
	"slices"
	"strings"

	"github.com/pgland/pgland/model"
)

// searchTerm is one element of a search. column is empty for the value of any key column.
type searchTerm struct{ column, value string }

// MatchesKey reports whether key describes row. It is the whole key, as "a=1, b=x" or as "1, x", or a list
// of which each element is the value of a key column, or "column=value" for any column. Elements for one column
// are alternatives. Letter case, and spaces and quotes around a name or a value, are ignored.
func (t *Table) MatchesKey(row model.Row, key string) bool {
	values, hasKey := GetValues(row, t.Key)
	if hasKey && (key == FormatKey(t.Key, values) || key == strings.Join(values, ", ")) {
		return true
	}
	elements := strings.Split(key, ",")
	// Values without names are in the order of the key.
	if len(elements) == len(values) && len(values) > 1 && !strings.Contains(key, "=") {
		return slices.EqualFunc(elements, values, func(typed, stored string) bool { return matchesValue(typed, &stored) })
	}
	isColumnMatched := map[string]bool{}
	for _, element := range elements {
		term := t.parseTerm(element)
		isColumnMatched[term.column] = isColumnMatched[term.column] || t.matchesTerm(row, term)
	}
	for _, isMatched := range isColumnMatched {
		if !isMatched {
			return t.matchesTerm(row, t.parseTerm(key)) // The comma can be a part of the value.
		}
	}
	return true
}

// FindUnknownColumn returns the first name in key that is not a column of any of tables, or "".
func FindUnknownColumn(tables []*Table, key string) string {
	for element := range strings.SplitSeq(key, ",") {
		name, _, isNamed := strings.Cut(element, "=")
		if isNamed && !slices.ContainsFunc(tables, func(table *Table) bool { return table.parseTerm(element).column != "" }) {
			return strings.TrimSpace(name)
		}
	}
	return ""
}

// parseTerm accepts a column with or without its table.
func (t *Table) parseTerm(element string) searchTerm {
	name, value, isNamed := strings.Cut(element, "=")
	if !isNamed {
		return searchTerm{value: element}
	}
	normalize := func(name string) string { return "." + strings.ToLower(strings.ReplaceAll(name, `"`, "")) }
	suffix := normalize(strings.Trim(name, ` '`))
	for _, column := range t.Columns {
		if slices.Contains(t.HiddenColumns, column) {
			continue
		}
		if strings.HasSuffix(normalize(t.Name+"."+column), suffix) {
			return searchTerm{column: column, value: value}
		}
	}
	return searchTerm{value: element}
}

func (t *Table) matchesTerm(row model.Row, term searchTerm) bool {
	for column, stored := range row {
		isSelected := strings.EqualFold(column, term.column) || term.column == "" && slices.Contains(t.Key, column)
		if isSelected && matchesValue(term.value, stored) {
			return true
		}
	}
	return false
}

func matchesValue(typed string, stored *string) bool {
	if stored == nil {
		return strings.EqualFold(strings.TrimSpace(typed), "NULL")
	}
	return strings.EqualFold(trimDecimalZeros(strings.Trim(typed, ` '"`)), trimDecimalZeros(strings.TrimSpace(*stored)))
}

// trimDecimalZeros turns 397.50 into 397.5 and 5.00 into 5. It returns other text unchanged.
func trimDecimalZeros(text string) string {
	if strings.Trim(strings.TrimPrefix(text, "-"), "0123456789") != "." {
		return text
	}
	return strings.TrimSuffix(strings.TrimRight(text, "0"), ".")
}
