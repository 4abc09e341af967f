package shadow

// The staged now() precedes the times that customers store during staging, which the now() of a transaction that runs
// alone does not. Guards decline a change that would store both in one row, unless the staged time is a modification time.

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/engine/overwrite"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// logTimeNames are the names, in any case and with or without underscores, of a time that only says when its row was logged.
var logTimeNames = []string{
	"archived_at", "at", "audited_at", "audited_on", "changed_at", "changed_on", "created_at", "created_on", "inserted_at", "logged_at", "logged_on",
	"recorded_at", "recorded_on", "stamp", "timestamp",
}

// timeNamePattern matches the names of the text and number columns that can store a time.
var timeNamePattern = regexp.MustCompile(`(?i:^(start|end|valid)|(^|_)(at|on|from|to|until|since|start|end|ts|ms|millis|seconds)$|time|date($|_)|epoch)|[a-z](At|On|From|To|Until)$`)

func normalizeTimeName(name string) string { return strings.ToLower(strings.ReplaceAll(name, "_", "")) }

func isLogTime(name string) bool {
	return slices.ContainsFunc(logTimeNames, func(listed string) bool { return normalizeTimeName(listed) == normalizeTimeName(name) })
}

// addTimeOrderGuards adds the guards for the rows that the change writes to the permanent table t.
func (p *planner) addTimeOrderGuards(t *table) {
	if !p.UsesTime {
		return
	}
	t.timeTraits = p.Traits
	violation := newDeclination("it would store now() in %s beside a time of that row which is later than the start of staging", t.QualifiedName)
	violation.Hint = "Exclude such rows with a condition like created_at <= now(), or make the change a series."
	addGuard := func(owner *unit, formatOrigins formatter) {
		if formatOrigins != nil {
			p.addGuardStep(owner, formatOrigins, violation)
		}
	}
	addGuard(t.unit, t.formatInvertedUpdates())
	for _, added := range t.fragments {
		addGuard(added.owner, added.formatInvertedInserts())
		addGuard(added.owner, added.formatInvertedDocuments())
	}
}

// timestampColumn is a column of the row t whose base type is typeName, or that can store a time as text or a number.
type timestampColumn struct {
	name     string
	typeName string
	isParsed bool
	// allowsDeadlines is true if the change can compute a time that is whole seconds after the staged one.
	allowsDeadlines bool
}

func (t *table) listTimestampColumns() (columns []timestampColumn) {
	for _, name := range t.ListColumnNames() {
		facts := t.facts.Columns[name]
		column := timestampColumn{name: name, typeName: facts.TimestampType, allowsDeadlines: t.timeTraits.AddsToTime}
		if facts.IsTextOrNumber && timeNamePattern.MatchString(name) {
			column.typeName = "pg_catalog.timestamptz"
			column.isParsed = true
		}
		if column.typeName != "" {
			columns = append(columns, column)
		}
	}
	return columns
}

// mayComputeLaterTime is true if the change itself can give the column name any time after the staged one.
func (t *table) mayComputeLaterTime(name string) bool {
	return t.mayBeGenerated(name) && (t.timeTraits.ReadsClock || t.timeTraits.AddsToTime)
}

// formatValue returns c in the row alias, as a value of typeName.
func (c timestampColumn) formatValue(alias, typeName string) string {
	value := joinColumns(alias, []string{c.name})
	if c.isParsed {
		value = fmt.Sprintf(`pgland_shadow.parse_time(%s::pg_catalog.text COLLATE pg_catalog."C", CURRENT_TIMESTAMP)`, value)
	}
	return fmt.Sprintf(`CAST(%s AS %s)`, value, typeName)
}

// formatStagedTimeComparison compares c with the staged time, at its precision.
func (c timestampColumn) formatStagedTimeComparison(operator string) string {
	return fmt.Sprintf(`%s OPERATOR(pg_catalog.%s) CAST(CURRENT_TIMESTAMP AS %s)`, c.formatValue("t", c.typeName), operator, c.typeName)
}

// formatIsDuringStaging returns the condition that c is after the staged time, and not in the future.
func (c timestampColumn) formatIsDuringStaging() string {
	return fmt.Sprintf(`(%s AND %s OPERATOR(pg_catalog.<=) CAST(pg_catalog.clock_timestamp() AS %s))`,
		c.formatStagedTimeComparison(">"), c.formatValue("t", c.typeName), c.typeName)
}

// formatIsCustomersTime also requires that c is not the staged time plus whole seconds, if it can be a deadline.
// It recognizes a customer's time whatever has passed it to c.
func (c timestampColumn) formatIsCustomersTime() string {
	if !c.allowsDeadlines {
		return c.formatIsDuringStaging()
	}
	return fmt.Sprintf(`CASE WHEN %s THEN pg_catalog.mod(EXTRACT(epoch FROM %s OPERATOR(pg_catalog.-) CAST(CURRENT_TIMESTAMP AS %s)), 1) OPERATOR(pg_catalog.<>) 0 END`,
		c.formatIsDuringStaging(), c.formatValue("t", c.typeName), c.typeName)
}

// mayEndPeriod is false if the staged time in c only says when its row was written.
func (c timestampColumn) mayEndPeriod() bool {
	return !isLogTime(c.name) && !overwrite.IsModificationTime(c.name)
}

func formatDisjunction(conditions []string) string {
	if len(conditions) == 0 {
		return "false"
	}
	return "(" + strings.Join(conditions, " OR ") + ")"
}

// formatInvertedUpdates returns a query for the keys of the rows to which a statement assigns the staged time, although
// all their other times are later, or beside a customer's time that it also assigns. It returns nil if t cannot have such a row.
func (t *table) formatInvertedUpdates() formatter {
	var stamps []string
	var periodEnds []string
	var laterTimes []string
	var assignedTimes []string
	conditions := []string{"true"}
	for _, column := range t.listTimestampColumns() {
		isWritten := slices.ContainsFunc(t.ownWrites, func(write ownWrite) bool { return slices.Contains(write.columns, column.name) })
		switch {
		case overwrite.IsModificationTime(column.name):
		case t.isAssigned(column.name):
			stamps = append(stamps, column.formatStagedTimeComparison("="))
			if column.mayEndPeriod() {
				periodEnds = append(periodEnds, column.formatStagedTimeComparison("="))
			}
			if !t.mayComputeLaterTime(column.name) {
				assignedTimes = append(assignedTimes, column.formatIsCustomersTime())
			}
		case !isWritten:
			laterTimes = append(laterTimes, column.formatIsDuringStaging())
			if !column.isParsed { // Any number of ten digits looks like an earlier time.
				conditions = append(conditions, `(`+column.formatStagedTimeComparison("<=")+`) IS NOT TRUE`)
			}
		}
	}
	if len(stamps) == 0 || len(stamps)+len(laterTimes) < 2 {
		return nil
	}
	return func(w workspace) string {
		return w.expand(t, `SELECT {t.origin} FROM {new} t WHERE %t AND (%s AND %s AND %s OR %s AND %s)`, !w.isComparison(),
			strings.Join(conditions, " AND "), formatDisjunction(stamps), formatDisjunction(laterTimes), formatDisjunction(periodEnds), formatDisjunction(assignedTimes))
	}
}

// formatInvertedInserts returns a query for the origins of the rows that have the staged time and a later one. Beside any
// staged time, that is a time of their origin's live row s under another name. Beside one that may end a period, it is any
// customer's time, except a copy under the same name that the change does not replace. It returns nil if f cannot have such a row.
func (f *fragment) formatInvertedInserts() formatter {
	columns := f.table.listTimestampColumns()
	if len(columns) < 2 {
		return nil
	}
	var stamps []string
	var periodEnds []string
	var laterTimes []string
	for _, column := range columns {
		stamps = append(stamps, column.formatStagedTimeComparison("="))
		laterTimes = append(laterTimes, column.formatIsDuringStaging())
		if column.mayEndPeriod() {
			periodEnds = append(periodEnds, column.formatStagedTimeComparison("="))
		}
	}
	return func(w workspace) string {
		var renamedCopies []string
		var periodStarts []string
		for _, column := range columns {
			renamedCopies = append(renamedCopies, f.listRenamedCopies(w, column)...)
			periodStarts = append(periodStarts, f.listPeriodStarts(w, column)...)
		}
		return fmt.Sprintf(`SELECT t.%s FROM %s t WHERE %t AND CASE WHEN %s AND %s THEN %s OR %s AND %s END`, originColumn, f.getName(w), !w.isComparison(),
			formatDisjunction(stamps), formatDisjunction(laterTimes), formatDisjunction(renamedCopies), formatDisjunction(periodEnds), formatDisjunction(periodStarts))
	}
}

// hasSourceColumn is true if the origins of f are rows of a table that has a column with the given name.
func (f *fragment) hasSourceColumn(name string) bool {
	return f.owner.table != nil && f.owner.table.FindColumn(name) >= 0
}

// formatIsCopy returns the condition that column equals sourceColumn in the live row s of the origin, and that s meets condition.
func (f *fragment) formatIsCopy(w workspace, column, sourceColumn timestampColumn, condition string) string {
	source := f.owner.table
	var originKey []string
	for _, name := range source.Key {
		originKey = append(originKey, w.expand(source, `(t.%s::{keys}).%s`, originColumn, syntax.QuoteIdentifier(name)))
	}
	return w.expand(source, `EXISTS (SELECT FROM {table} s WHERE %s AND %s OPERATOR(pg_catalog.=) %s AND %s OFFSET 0)`,
		source.formatKeyMatch(source.listKeyColumns("s"), originKey), column.formatValue("t", column.typeName), sourceColumn.formatValue("s", column.typeName), condition)
}

// listRenamedCopies returns the conditions under which column has a later time from another column of the origin.
func (f *fragment) listRenamedCopies(w workspace, column timestampColumn) (conditions []string) {
	if f.owner.table == nil || f.hasSourceColumn(column.name) {
		return nil
	}
	for _, sourceColumn := range f.owner.table.listTimestampColumns() {
		conditions = append(conditions, column.formatIsDuringStaging()+` AND `+f.formatIsCopy(w, column, sourceColumn, "true"))
	}
	return conditions
}

// listPeriodStarts returns the conditions under which column has a later time that the origin's staged row k does not keep under that name.
func (f *fragment) listPeriodStarts(w workspace, column timestampColumn) (conditions []string) {
	isCopy := "false"
	var sourceColumns []timestampColumn
	if f.owner.table != nil {
		sourceColumns = f.owner.table.listTimestampColumns()
	}
	index := slices.IndexFunc(sourceColumns, func(source timestampColumn) bool { return source.name == column.name })
	if index >= 0 {
		source := sourceColumns[index]
		isCopy = f.formatIsCopy(w, column, source, "true")
		isReplaced := w.expand(f.owner.table, `EXISTS (SELECT FROM {work} k WHERE {k=s} AND %s OPERATOR(pg_catalog.<>) %s)`,
			source.formatValue("k", column.typeName), source.formatValue("s", column.typeName))
		conditions = append(conditions, column.formatIsDuringStaging()+` AND `+f.formatIsCopy(w, column, source, isReplaced))
	}
	if !f.table.mayComputeLaterTime(column.name) {
		conditions = append(conditions, column.formatIsCustomersTime()+` AND NOT `+isCopy)
	}
	return conditions
}

// formatInvertedDocuments returns a query for the origins of the rows with a JSON object or array, at any depth, that has the staged time and a customer's
// time. A column or a key with the name of one of the origin's columns is a copy of that. It returns nil if f cannot have such a row.
func (f *fragment) formatInvertedDocuments() formatter {
	copiedKeys := []string{"''"}
	if f.owner.table != nil {
		for _, name := range f.owner.table.ListColumnNames() {
			copiedKeys = append(copiedKeys, syntax.QuoteLiteral(name))
		}
	}
	var conditions []string
	for _, name := range f.table.ListColumnNames() {
		if f.table.facts.Columns[name].IsJSON && !f.hasSourceColumn(name) && !f.table.mayComputeLaterTime(name) {
			conditions = append(conditions, fmt.Sprintf(`pgland_shadow.has_inverted_period(t.%s::pg_catalog.text, CURRENT_TIMESTAMP, ARRAY[%s], '{%s, updatedat, modifiedat, new, newvalue}', %t)`,
				syntax.QuoteIdentifier(name), strings.Join(copiedKeys, ", "), normalizeTimeName(strings.Join(logTimeNames, ", ")), f.table.timeTraits.AddsToTime))
		}
	}
	if len(conditions) == 0 {
		return nil
	}
	return func(w workspace) string {
		return fmt.Sprintf(`SELECT t.%s FROM %s t WHERE %t AND %s`, originColumn, f.getName(w), !w.isComparison(), formatDisjunction(conditions))
	}
}
