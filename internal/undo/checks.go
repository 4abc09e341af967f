package undo

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/proposal"
	"github.com/pgland/pgland/internal/proposal/syntax"
	"github.com/pgland/pgland/internal/rowlog"
	"github.com/pgland/pgland/model"
)

// ending holds the SQL that follows the steps.
type ending struct {
	// corrections are the statements that revert what the undo's own triggers did to restored values.
	corrections       []string
	columnQueries     []string
	conversionQueries []string
	valueQueries      []string
	referenceQueries  []string
	resultQueries     []string
	outcomeQueries    []string
	amountQueries     []string
}

func (e ending) String() string {
	return strings.Join(e.corrections, "") + formatCheck("columns_unchanged", e.columnQueries) +
		formatCheck("values_not_converted", e.conversionQueries) + formatCheck("unchanged_since_landing", e.valueQueries) +
		formatCheck("unreferenced_since_landing", e.referenceQueries) + formatCheck("restored_despite_triggers", e.resultQueries) +
		formatCheck("nothing_else_changed", e.outcomeQueries) + formatCheck("ledger_amounts_cancel", e.amountQueries)
}

// buildEnding also writes the data tables that the ending needs. tables has those of all changes.
func (f *fileWriter) buildEnding(schema *Schema, tables []*table, changes []*change) (e ending) {
	changesByTable := map[*table][]*change{}
	for _, change := range changes {
		changesByTable[change.table] = append(changesByTable[change.table], change)
	}
	// A correction can fire triggers too, so a table comes before those that its triggers write.
	reachedCounts := map[*table]int{}
	for _, t := range tables {
		reachedCounts[t] = len(schema.findReachedTables([]*table{t}, tables))
		if len(e.corrections) == 0 && slices.ContainsFunc(t.triggers, func(current trigger) bool { return current.IsDeferrable }) {
			e.corrections = append(e.corrections, "\n-- Deferred triggers run before the corrections.\nSET CONSTRAINTS ALL IMMEDIATE;\n")
		}
	}
	tables = slices.SortedStableFunc(slices.Values(tables), func(a, b *table) int { return reachedCounts[b] - reachedCounts[a] })
	tablesWithTriggers := listTablesWithTriggers(changes)
	for _, t := range tables {
		own := changesByTable[t]
		e.columnQueries = append(e.columnQueries, t.formatSignatureQuery())
		e.conversionQueries = append(e.conversionQueries, t.formatConversionQuery(own))
		landed := f.writeValueSet(t, landedImage, filterChanges(own, func(c *change) bool { return c.landed != nil }))
		e.valueQueries = append(e.valueQueries, landed.formatQuery(), f.buildAbsenceQuery(t, own), f.buildReinsertionQuery(t, own), f.buildAddedColumnQuery(t, own))
		if slices.ContainsFunc(own, func(c *change) bool { return c.isExposedToTriggers(tablesWithTriggers) }) {
			restored := filterChanges(own, func(c *change) bool { return c.original != nil })
			underived := selectColumns(restored, func(_ *change, _ string, isDerived bool) bool { return !isDerived })
			if update := f.writeValueSet(t, restoredImage, underived).formatUpdate(); update != "" {
				e.corrections = append(e.corrections, "\n-- Triggers may have changed restored values.\n"+update+";\n")
			}
			e.corrections = append(e.corrections, f.buildDerivedCorrections(t, changesByTable)...)
			e.resultQueries = append(e.resultQueries, f.writeValueSet(t, restoredImage, restored).formatQuery())
		} else {
			e.resultQueries = append(e.resultQueries, f.writeValueSet(t, restoredImage, filterOperation(own, model.OperationInsert)).formatQuery())
		}
		for _, key := range t.referencingKeys {
			if len(filterOperation(own, model.OperationDelete)) > 0 && key.OnDelete != actionNoAction && key.OnDelete != actionRestrict {
				e.referenceQueries = append(e.referenceQueries, f.buildReferenceQuery(key, changesByTable[key.child]))
			}
		}
		e.outcomeQueries = append(e.outcomeQueries, f.buildOutcomeQuery(t, own))
	}
	return e
}

func formatCheck(name string, queries []string) string {
	query := joinNonEmpty("\nUNION ALL\n", queries...)
	if query == "" {
		return ""
	}
	return fmt.Sprintf("\n-- pgland:check %s\n%s;\n", name, query)
}

func filterChanges(changes []*change, isIncluded func(*change) bool) []*change {
	return slices.DeleteFunc(slices.Clone(changes), func(c *change) bool { return !isIncluded(c) })
}

// formatFailingRow returns the select list of a check. valueFormat is that of a key column for formatColumns.
func (t *table) formatFailingRow(key []string, valueFormat string) string {
	return fmt.Sprintf(`SELECT %s AS "table", %s AS "key"`, syntax.QuoteLiteral(t.QualifiedName), t.formatKeyText(key, valueFormat))
}

func (t *table) formatKeyText(key []string, valueFormat string) string {
	return "concat(" + t.formatColumns(key, ", ', ', ", "{label}, "+valueFormat) + ")"
}

// buildAbsenceQuery finds the deleted keys that are in use again, where the insert would not fail on them.
func (f *fileWriter) buildAbsenceQuery(t *table, changes []*change) string {
	logged := rowlog.Table{Key: t.Key}
	// The landing itself can have given a deleted key to another row.
	isLandedKey := map[string]bool{}
	for _, c := range changes {
		isLandedKey[logged.FormatRowKey(c.landed)] = true
	}
	inserts := filterChanges(changes, func(c *change) bool { return c.landed == nil && !isLandedKey[logged.FormatRowKey(c.original)] })
	if len(t.Key) == 0 || len(inserts) == 0 {
		return ""
	}
	return fmt.Sprintf("%s FROM %s u JOIN %s t ON %s", t.formatFailingRow(t.Key, "{old}"), f.writeDataTable(t, group{t, model.OperationInsert}.listDataColumns(inserts), inserts),
		t.formatImages(proposal.OldImageSchema), t.formatColumns(t.Key, " AND ", "t.{column} = {old}"))
}

// buildReferenceQuery finds the references to a deleted row that the landing did not
// create. The foreign key's action would delete or change them silently.
func (f *fileWriter) buildReferenceQuery(key *foreignKey, childChanges []*change) string {
	child := key.child
	var conditions []string
	for index, column := range key.Columns {
		conditions = append(conditions, fmt.Sprintf("p.%s = t.%s", quoteName(key.ReferencedColumns[index]), quoteName(column)))
	}
	query := fmt.Sprintf("SELECT %s FROM pgland_old.%s t\n  WHERE EXISTS (SELECT FROM pgland_old.%[3]s p WHERE %[4]s) AND NOT EXISTS (SELECT FROM pgland_new.%[3]s p WHERE %[4]s)",
		child.formatColumns(key.Columns, ", ", "t.{column}"), child.QualifiedName, key.parent.QualifiedName, strings.Join(conditions, " AND "))
	ownReferences := filterChanges(childChanges, func(c *change) bool { return c.landed != nil && c.changesAny(key.Columns) })
	if len(ownReferences) > 0 {
		query += "\n  EXCEPT ALL SELECT * FROM " + f.writeDataTable(child, child.listDataColumns(prefixLanded, key.Columns), ownReferences)
	}
	return fmt.Sprintf("%s FROM (\n  %s) t", child.formatFailingRow(key.Columns, "t.{column}"), query)
}
