package overwrite

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/sql/syntax"
	"github.com/pgland/pgland/model"
)

const maxReportedKeys = 10

// violation is a row whose change does not pass. It is immutable.
type violation struct {
	table     *table
	key       string
	isDelete  bool
	insertion insertion
	// otherTableName, unless it is empty, is the table of [Search.OtherTables] that may have lost a row.
	otherTableName string
	columns        []column
	// rehearsed and current are the old values of the first of columns.
	rehearsed digest
	current   value
	// dependsOnAge is true if the change would pass with Write.IsUnchanged.
	dependsOnAge bool
}

// violationSummary is by the qualified name of a root table. Its slices are never changed in place.
type violationSummary map[string]tableViolations

type tableViolations struct {
	rowCount int64
	// firstRows has the violations with the least keys.
	firstRows    []*violation
	columnNames  []string
	hasDelete    bool
	hasInsert    bool
	isConclusive bool
}

// addViolation ignores nil.
func (s violationSummary) addViolation(found *violation) {
	if found == nil {
		return
	}
	summary := s[found.table.QualifiedName]
	summary.rowCount++
	summary.hasDelete = summary.hasDelete || found.isDelete
	summary.hasInsert = summary.hasInsert || found.insertion != 0
	summary.isConclusive = summary.isConclusive || !found.dependsOnAge
	index, _ := slices.BinarySearchFunc(summary.firstRows, found.key, func(row *violation, key string) int { return strings.Compare(row.key, key) })
	if index < maxReportedKeys {
		rows := slices.Insert(slices.Clone(summary.firstRows), index, found)
		summary.firstRows = rows[:min(len(rows), maxReportedKeys)]
	}
	for _, overwritten := range found.columns {
		if !slices.Contains(summary.columnNames, overwritten.name) {
			summary.columnNames = append(slices.Clip(summary.columnNames), overwritten.name)
		}
	}
	s[found.table.QualifiedName] = summary
}

// summarizeViolations returns a map that the caller must not change.
func (r *Recorder) summarizeViolations() violationSummary {
	if len(r.comparison.summary) > 0 {
		return r.comparison.summary
	}
	summary := maps.Clone(r.comparison.untracked)
	for _, found := range r.comparison.violations {
		summary.addViolation(found)
	}
	for _, found := range r.comparison.assignedKeys {
		summary.addViolation(found)
	}
	for _, insert := range r.comparison.searches.unverifiedInserts {
		summary.addViolation(insert.violation)
	}
	for _, inserts := range r.comparison.unlistedInserts {
		inserts.addTo(summary)
	}
	r.comparison.summary = summary
	return summary
}

// Check returns a *model.Refusal if a recorded change does not pass. isReadable says whether
// it may show the keys and values of a root table.
func (r *Recorder) Check(isReadable func(rootOID uint32) bool) error {
	if r.rule.Baseline == nil {
		return errors.New("the overwrite rule has no baseline")
	}
	err := r.CompareRows()
	summary := r.summarizeViolations()
	if err != nil || len(summary) == 0 {
		return err
	}
	tableNames := slices.Sorted(maps.Keys(summary))
	var directives []string
	for _, name := range tableNames {
		directives = append(directives, listDirectives(name, summary[name].columnNames, summary[name].hasDelete)...)
	}
	reported := summary[tableNames[0]]
	first := reported.firstRows[0]
	advice := "In a top-level statement, compute the new value from the current one, or name the old value with = in WHERE."
	if first.isDelete || first.insertion != 0 {
		advice = "Submit it again to review the current rows."
	}
	refusal := &model.Refusal{
		Reason: model.ReasonOverwrite, Table: tableNames[0], Message: first.describeCause(),
		Hint: fmt.Sprintf("%s To land it regardless, add `%s`.", advice, strings.Join(directives, "` and `")),
	}
	if !isReadable(first.table.OID) {
		return refusal
	}
	refusal.Message += ": " + first.describeValues()
	if len(first.table.Key) > 0 {
		refusal.KeyCount = reported.rowCount
		for _, row := range reported.firstRows {
			refusal.Keys = append(refusal.Keys, row.key)
		}
	}
	return refusal
}

// DependsOnRowAge reports whether Check would pass if each refused write had [Write.IsUnchanged].
func (r *Recorder) DependsOnRowAge() bool {
	return matchesAll(slices.Collect(maps.Values(r.summarizeViolations())), func(summary tableViolations) bool { return !summary.isConclusive })
}

// RefusesDelete reports whether Check has found a delete from the root table with this qualified name that does not pass.
func (r *Recorder) RefusesDelete(tableName string) bool {
	return r.summarizeViolations()[tableName].hasDelete
}

// RefusesInsert is RefusesDelete for an insert.
func (r *Recorder) RefusesInsert(tableName string) bool {
	return r.summarizeViolations()[tableName].hasInsert
}

func (v *violation) describeCause() string {
	if v.insertion != 0 {
		return v.describeInsertion()
	}
	name := v.table.QualifiedName + "." + formatColumnName(v.columns[0].name)
	action := "the change would overwrite " + name + " in a row"
	if v.isDelete {
		action = "the change would delete a row of " + v.table.QualifiedName
	}
	switch {
	case v.rehearsed != "" && v.isDelete:
		return fmt.Sprintf("%s whose column %s has changed since the rehearsal", action, formatColumnName(v.columns[0].name))
	case v.rehearsed != "":
		return fmt.Sprintf("the change would overwrite %s, which has changed since the rehearsal", name)
	case v.table.rehearsed == nil:
	case v.table.rehearsed.isUnknown:
		return action + " that may have been written since the rehearsal, and an earlier release of pgland rehearsed it, so submit it again"
	case !v.table.hasRehearsedKey():
		return action + ", and the rehearsal's values no longer apply, because the table's key has changed"
	case v.columns[0].rehearsedIndex < 0:
		return action + ", and the rehearsal has no comparable value, because the schema, a setting or a declaration has changed"
	case v.table.rehearsed.IsTruncated:
		return action + " that may have been written since the rehearsal, which wrote too many rows to store all their values"
	}
	return action + " that the rehearsal did not see, and that may have been written since"
}

func (v *violation) describeValues() string {
	row := "a row"
	if len(v.table.Key) > 0 {
		row = "row " + v.key
	}
	switch {
	case v.rehearsed != "":
		return fmt.Sprintf("%s had %s and now has %s", row, v.rehearsed.formatForMessage(), v.current.formatForMessage())
	case (v.isDelete || v.insertion != 0) && len(v.table.Key) > 0:
		return row
	}
	return fmt.Sprintf("%s has %s", row, v.current.formatForMessage())
}

// listDirectives returns the lines that allow changes of columnNames, or with hasDelete any change, in a table.
func listDirectives(tableName string, columnNames []string, hasDelete bool) (directives []string) {
	if hasDelete {
		columnNames = []string{""}
	}
	for _, name := range slices.Sorted(slices.Values(columnNames)) {
		directives = append(directives, FormatDirective(tableName, name))
	}
	return directives
}

// FormatDirective returns the line that allows a column. It takes an empty columnName for all columns.
func FormatDirective(tableName, columnName string) string {
	return "-- pgland:overwrite " + tableName + "." + formatColumnName(columnName)
}

// formatColumnName quotes name if SQL requires that after a table's name. It returns "*" for an empty one.
func formatColumnName(name string) string {
	if name == "" {
		return "*"
	}
	if name != "*" && slices.Equal(syntax.GetNames(syntax.ParseExpression("t."+name).GetColumnRef().GetFields()), []string{"t", name}) {
		return name
	}
	return syntax.QuoteIdentifier(name)
}
