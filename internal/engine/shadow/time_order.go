package shadow

// The staged now() precedes the times that customers store during staging, which the now() of a transaction that runs
// alone does not. Guards decline a change that would store both in one row, unless the staged time is a modification time.

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgland/pgland/internal/engine/overwrite"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// addTimeOrderGuards adds the guards for the rows that the change writes to the permanent table t.
func (p *planner) addTimeOrderGuards(t *table) {
	if !p.UsesTime {
		return
	}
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
	}
}

func (t *table) listTimestampColumns() []catalog.Column {
	return slices.DeleteFunc(slices.Clone(t.Columns), func(column catalog.Column) bool {
		return column.TypeOID != pgtype.TimestamptzOID && column.TypeOID != pgtype.TimestampOID
	})
}

// formatStagedTimeComparison compares column of the row t with the staged time, at the column's precision.
func formatStagedTimeComparison(column catalog.Column, operator string) string {
	return fmt.Sprintf(`t.%s OPERATOR(pg_catalog.%s) CAST(CURRENT_TIMESTAMP AS %s)`, syntax.QuoteIdentifier(column.Name), operator, column.TypeName)
}

// formatIsDuringStaging returns the condition that column of the row t is after the staged time, and not in the future.
func formatIsDuringStaging(column catalog.Column) string {
	return fmt.Sprintf(`(%s AND t.%s OPERATOR(pg_catalog.<=) CAST(pg_catalog.clock_timestamp() AS %s))`,
		formatStagedTimeComparison(column, ">"), syntax.QuoteIdentifier(column.Name), column.TypeName)
}

// formatInvertedUpdates returns a query for the keys of the rows to which a statement assigns the staged time, although
// all their other times are later. It returns nil if t cannot have such a row.
func (t *table) formatInvertedUpdates() formatter {
	var stamps []string
	var laterTimes []string
	var conditions []string
	for _, column := range t.listTimestampColumns() {
		isWritten := slices.ContainsFunc(t.ownWrites, func(write ownWrite) bool { return slices.Contains(write.columns, column.Name) })
		switch {
		case overwrite.IsModificationTime(column.Name):
		case t.isAssigned(column.Name):
			stamps = append(stamps, formatStagedTimeComparison(column, "="))
		case !isWritten:
			laterTimes = append(laterTimes, formatIsDuringStaging(column))
			conditions = append(conditions, `(`+formatStagedTimeComparison(column, "<=")+`) IS NOT TRUE`)
		}
	}
	if len(stamps) == 0 || len(laterTimes) == 0 {
		return nil
	}
	return func(w workspace) string {
		return w.expand(t, `SELECT {t.origin} FROM {new} t WHERE %t AND %s AND (%s) AND (%s)`,
			!w.isComparison(), strings.Join(conditions, " AND "), strings.Join(stamps, " OR "), strings.Join(laterTimes, " OR "))
	}
}

// formatInvertedInserts returns a query for the origins of the rows that have the staged time and a later time of their
// origin's live row s. A copy under the same name counts only if the change replaces it in the origin's staged row k.
// It returns nil if f cannot have such a row.
func (f *fragment) formatInvertedInserts() formatter {
	source := f.owner.table
	columns := f.table.listTimestampColumns()
	if source == nil || len(columns) < 2 || len(source.listTimestampColumns()) == 0 {
		return nil
	}
	var stamps []string
	var laterTimes []string
	var copies []string
	for _, column := range columns {
		stamps = append(stamps, formatStagedTimeComparison(column, "="))
		laterTimes = append(laterTimes, formatIsDuringStaging(column))
		hasSameName := source.FindColumn(column.Name) >= 0
		for _, sourceColumn := range source.listTimestampColumns() {
			sourceName := syntax.QuoteIdentifier(sourceColumn.Name)
			condition := fmt.Sprintf(`%s AND t.%s OPERATOR(pg_catalog.=) CAST(s.%s AS %s)`,
				formatIsDuringStaging(column), syntax.QuoteIdentifier(column.Name), sourceName, column.TypeName)
			switch {
			case sourceColumn.Name == column.Name:
				copies = append(copies, condition+source.expand(` AND EXISTS (SELECT FROM {work} k WHERE {k=s} AND k.%s OPERATOR(pg_catalog.<>) s.%[1]s)`, sourceName))
			case !hasSameName:
				copies = append(copies, condition)
			}
		}
	}
	if len(copies) == 0 {
		return nil
	}
	var originKey []string
	for _, name := range source.Key {
		originKey = append(originKey, source.expand(`(t.%s::{keys}).%s`, originColumn, syntax.QuoteIdentifier(name)))
	}
	return func(w workspace) string {
		return w.expand(source, `SELECT t.%s FROM %s t WHERE %t AND CASE WHEN (%s) AND (%s) THEN EXISTS (SELECT FROM {table} s WHERE %s AND (%s) OFFSET 0) END`,
			originColumn, f.getName(w), !w.isComparison(), strings.Join(stamps, " OR "), strings.Join(laterTimes, " OR "),
			source.formatKeyMatch(source.listKeyColumns("s"), originKey), strings.Join(copies, " OR "))
	}
}
