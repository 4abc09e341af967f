package undo

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/sql/syntax"
	"github.com/pgland/pgland/model"
)

// The checks of an undo, besides proposal.TriggerCheckName. formatFailingRow has the columns of all.
const (
	columnCheckName     = "columns_unchanged"
	conversionCheckName = "values_not_converted"
	valueCheckName      = "unchanged_since_landing"
	referenceCheckName  = "unreferenced_since_landing"
)

const unreadableProblem = "'has rows from triggers that the role cannot read'"

// ending holds the SQL that follows the steps.
type ending struct {
	// corrections are the statements that revert what the undo's own triggers did to restored values.
	corrections []string
	// queries has the operands of each check's UNION ALL, by the name of the check.
	queries map[string][]string
}

func (e *ending) addQueries(checkName string, queries ...string) {
	e.queries[checkName] = append(e.queries[checkName], queries...)
}

func (e *ending) String() string {
	parts := slices.Clone(e.corrections)
	for _, name := range []string{columnCheckName, conversionCheckName, valueCheckName, referenceCheckName, proposal.TriggerCheckName} {
		parts = append(parts, formatCheck(name, e.queries[name]))
	}
	return strings.Join(parts, "")
}

// buildEnding also writes the data tables that the ending needs. tables has those of all changes.
func (f *fileWriter) buildEnding(tables []*table, changes []*change, steps []step) *ending {
	e := &ending{queries: map[string][]string{}}
	changesByTable := map[*table][]*change{}
	for _, change := range changes {
		changesByTable[change.table] = append(changesByTable[change.table], change)
	}
	isDeferrable := func(current trigger) bool { return current.IsDeferrable }
	if slices.ContainsFunc(tables, func(t *table) bool { return slices.ContainsFunc(t.triggers, isDeferrable) }) {
		e.corrections = append(e.corrections, "\n-- Deferred triggers run before the corrections.\nSET CONSTRAINTS ALL IMMEDIATE;\n")
	}
	for _, t := range orderCorrections(tables) {
		tableChanges := changesByTable[t]
		if !t.isReadable() {
			e.addQueries(proposal.TriggerCheckName, t.formatFailingRow("NULL", "NULL", unreadableProblem))
			continue
		}
		e.addQueries(columnCheckName, t.formatSignatureQuery())
		e.addQueries(conversionCheckName, t.formatConversionQuery(tableChanges))
		e.addQueries(proposal.TriggerCheckName, t.listSharedColumnQueries(tableChanges)...)
		if len(t.Key) == 0 {
			e.addQueries(valueCheckName, f.buildKeylessValueQuery(t, tableChanges))
			if !t.isAuditTable {
				e.addQueries(proposal.TriggerCheckName, f.buildKeylessCancellationQuery(t, tableChanges))
			}
		} else {
			t.setProbedColumns(tableChanges)
			rows := f.writeChangeTable(t, tableChanges)
			e.addQueries(valueCheckName, rows.formatValueQuery(f.landingClock), rows.formatReusedKeyQuery(), f.buildReattachedRowQuery(t, changesByTable))
			if !t.isAuditTable {
				e.addQueries(proposal.TriggerCheckName, rows.formatCancellationQuery(f.landingClock))
			}
			if hasTriggers(tables) {
				e.corrections = append(e.corrections, rows.listCorrections()...)
			}
		}
		e.addQueries(valueCheckName, f.buildAddedColumnQuery(t, tableChanges))
		for _, key := range t.referencingKeys {
			if key.hasDeleteAction() && len(filterOperation(tableChanges, model.OperationDelete)) > 0 {
				e.addQueries(referenceCheckName, f.buildReferenceQuery(key, changesByTable[key.child]))
			}
			if key.hasDeleteAction() && slices.ContainsFunc(steps, func(current step) bool { return current.group == group{table: t, operation: model.OperationDelete} }) {
				e.addQueries(referenceCheckName, f.buildLostChildQuery(key, changesByTable[key.child]))
			}
		}
	}
	return e
}

// orderCorrections puts a table before those that its triggers probably write, because a correction fires
// triggers too. Those are the tables that it references, and the tables that the landing's triggers wrote.
func orderCorrections(tables []*table) []*table {
	ranks := map[*table]int{}
	for _, t := range tables {
		ancestors := []*table{t}
		for index := 0; index < len(ancestors); index++ {
			for _, key := range ancestors[index].foreignKeys {
				if !slices.Contains(ancestors, key.parent) {
					ancestors = append(ancestors, key.parent)
				}
			}
		}
		ranks[t] = -2 * len(ancestors)
		if t.isWrittenByTriggers {
			ranks[t]++
		}
	}
	return slices.SortedStableFunc(slices.Values(tables), func(a, b *table) int { return cmp.Compare(ranks[a], ranks[b]) })
}

func formatCheck(name string, queries []string) string {
	query := joinNonEmpty("\nUNION ALL\n", queries...)
	if query == "" {
		return ""
	}
	if name == proposal.TriggerCheckName {
		// A report has only the first failing rows, which must show every accept directive that the file needs.
		query = "SELECT DISTINCT ON (\"table\", \"column\") * FROM (\n" + query + ") problems\nORDER BY \"table\", \"column\" NULLS FIRST, \"key\""
	}
	return fmt.Sprintf("\n-- pgland:check %s\n%s;\n", name, query)
}

// formatImages returns a FROM item with the undo's old or new rows of t. Those of
// an inheritance parent include the rows of its children, which are tables of their own here.
func (t *table) formatImages(schema string) string {
	images := schema + "." + t.QualifiedName
	if len(t.writtenChildren) == 0 {
		return images
	}
	columns := t.formatColumns(t.ListColumnNames(), ", ", "t.{column}")
	var queries []string
	for _, member := range append([]*table{t}, t.writtenChildren...) {
		queries = append(queries, fmt.Sprintf("SELECT ROW(%s)::text AS content FROM %s.%s t", columns, schema, member.QualifiedName))
	}
	return fmt.Sprintf("(SELECT (content::%s).* FROM (%s) own_rows)", t.QualifiedName, strings.Join(queries, " EXCEPT ALL "))
}

// formatFailingRow returns the select list of a check from three expressions. key and column can be NULL.
// problem is the predicate of a sentence about that column, row or table.
func (t *table) formatFailingRow(key, column, problem string) string {
	return fmt.Sprintf(`SELECT %s AS "table", %s::text COLLATE "C" AS "key", %s::text COLLATE "C" AS "column",`+"\n"+`  %s::text COLLATE "C" AS problem`,
		syntax.QuoteLiteral(t.QualifiedName), key, column, problem)
}

func (t *table) formatKeyText(key []string, valueFormat string) string {
	return "concat(" + t.formatColumns(key, ", ', ', ", "{label}, "+valueFormat) + ")"
}

// buildReferenceQuery finds the references to a deleted row that the landing did not
// create. The foreign key's action would delete or change them silently.
func (f *fileWriter) buildReferenceQuery(key *foreignKey, childChanges []*change) string {
	child := key.child
	query := fmt.Sprintf("SELECT %s FROM pgland_old.%s t\n  WHERE EXISTS (SELECT FROM pgland_old.%[3]s p WHERE %[4]s) AND NOT EXISTS (SELECT FROM pgland_new.%[3]s p WHERE %[4]s)",
		child.formatColumns(key.Columns, ", ", "t.{column}"), child.QualifiedName, key.parent.QualifiedName, key.formatCondition())
	ownReferences := filterChanges(childChanges, func(c *change) bool { return c.landed != nil && c.changesAny(key.Columns) })
	if len(ownReferences) > 0 {
		query += "\n  EXCEPT ALL SELECT * FROM " + f.writeDataTable(child, child.listDataColumns(prefixLanded, key.Columns), ownReferences)
	}
	return key.formatReferenceProblem(query)
}

// buildLostChildQuery is buildReferenceQuery for a parent whose value the undo gives to another row, which hides
// the deletion. It finds the children by their keys, so it returns "" for a table without one.
func (f *fileWriter) buildLostChildQuery(key *foreignKey, childChanges []*change) string {
	child := key.child
	if len(child.Key) == 0 {
		return ""
	}
	columns := mergeColumns(child.Key, key.Columns)
	query := fmt.Sprintf("SELECT %[1]s FROM pgland_old.%[2]s t\n  WHERE EXISTS (SELECT FROM pgland_old.%[3]s p WHERE %[4]s) AND EXISTS (SELECT FROM pgland_new.%[3]s p WHERE %[4]s)"+
		"\n  EXCEPT ALL SELECT %[1]s FROM pgland_new.%[2]s t", child.formatColumns(columns, ", ", "t.{column}"), child.QualifiedName, key.parent.QualifiedName, key.formatCondition())
	ownRows := filterChanges(childChanges, func(c *change) bool { return c.landed != nil })
	if len(ownRows) > 0 {
		query += "\n  EXCEPT ALL SELECT * FROM " + f.writeDataTable(child, child.listDataColumns(prefixLanded, columns), ownRows)
	}
	return key.formatReferenceProblem(query)
}

// formatCondition joins the parent p and the child t.
func (k *foreignKey) formatCondition() string {
	var conditions []string
	for index, column := range k.Columns {
		conditions = append(conditions, fmt.Sprintf("p.%s = t.%s", quoteName(k.ReferencedColumns[index]), quoteName(column)))
	}
	return strings.Join(conditions, " AND ")
}

// formatReferenceProblem returns a failing row for each row of query, which has the columns of k.
func (k *foreignKey) formatReferenceProblem(query string) string {
	failingRow := k.child.formatFailingRow(k.child.formatKeyText(k.Columns, "t.{column}"), "NULL", "'references a row that the landing inserted'")
	return fmt.Sprintf("%s FROM (\n  %s) t", failingRow, query)
}
