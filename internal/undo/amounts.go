package undo

// A log's rows stay because the undo's triggers append their reversal. A value that those triggers
// only copy records a row. Any number that they compute may be an amount, so the check
// ledger_amounts_cancel requires that its sum over the rows of the landing and of the undo is 0.

import (
	"fmt"
	"slices"

	"github.com/pgland/pgland/internal/proposal"
	"github.com/pgland/pgland/internal/proposal/syntax"
	"github.com/pgland/pgland/internal/rowlog"
)

// classifyLogColumn returns the kind of the values that the triggers of sources append to column of log.
func (s *Schema) classifyLogColumn(log *table, column string, sources []*table) (kind valueKind) {
	for _, source := range sources {
		// Hidden SQL is taken to compute amounts unless log can hold whole rows of source.
		isHistory := log.hasDocumentColumn || log.hasColumnsOf(source)
		for _, current := range source.triggers {
			writes := s.getFunctionWrites(current.FunctionOID)
			triggerKind, _ := writes.flow.classifyColumn(log, column)
			kind = max(kind, triggerKind)
			if writes.hasHiddenSQL && !current.hasType(triggerBeforeRow) && !isHistory && !s.receivesAppends(log, sources) {
				return kindComputed
			}
		}
	}
	return kind
}

// setAmountColumns sets log.amountColumns and log.accountColumns. tables has the written tables that are no logs.
func (s *Schema) setAmountColumns(log *table, tables, logs []*table) {
	sources := slices.Concat(tables, logs)
	log.hasOnlyDifferences = true
	for _, column := range log.storedColumns {
		isAccount := slices.ContainsFunc(log.foreignKeys, func(key *foreignKey) bool {
			return slices.Contains(key.Columns, column) && !slices.Contains(logs, key.parent)
		}) || slices.ContainsFunc(tables, func(source *table) bool { return s.copiesKey(source, log, column) })
		switch kind := s.classifyLogColumn(log, column, sources); {
		case isAccount && kind == kindCopied:
			log.accountColumns = append(log.accountColumns, column)
		case kind >= kindDifference && slices.Contains(log.numericColumns, column) && !log.isConstrained(column):
			log.hasOnlyDifferences = log.hasOnlyDifferences && kind == kindDifference
			log.amountColumns = append(log.amountColumns, column)
		}
	}
}

// copiesKey reports whether a trigger of source appends a key column of its row to column of log, as for a foreign key.
func (s *Schema) copiesKey(source, log *table, column string) bool {
	return slices.ContainsFunc(source.triggers, func(current trigger) bool {
		_, fields := s.getFunctionWrites(current.FunctionOID).flow.classifyColumn(log, column)
		return len(fields) == 1 && slices.ContainsFunc(source.Key, func(key string) bool { return fields[key] })
	})
}

// buildAmountQuery finds the accounts of log whose amounts do not cancel. writes are those of the landing to log.
func (f *fileWriter) buildAmountQuery(log *table, writes []rowlog.Write) (string, error) {
	isReadable := !slices.ContainsFunc(writes, func(write rowlog.Write) bool { return !write.Table.IsReadable })
	switch {
	case len(log.amountColumns) == 0, !isReadable && log.hasOnlyDifferences && !log.lacksInverseEntries:
		return "", nil
	case !isReadable:
		return fmt.Sprintf(`SELECT %s AS "table", 'the role cannot read the amounts; compare them, and delete this query' AS "key"`, syntax.QuoteLiteral(log.QualifiedName)), nil
	}
	entries := make([]*change, len(writes))
	for index, write := range writes {
		rows, err := write.Parse()
		if err != nil {
			return "", err
		}
		entries[index] = &change{landed: rows.After}
	}
	columns := slices.Concat(log.accountColumns, log.amountColumns)
	key := joinNonEmpty(", ', ', ", log.formatColumns(log.accountColumns, ", ', ', ", "{label}, t.{column}"),
		log.formatColumns(log.amountColumns, ", ', ', ", "'sum of ', {label}, sum(t.{column})"))
	grouping := ""
	if len(log.accountColumns) > 0 {
		grouping = "GROUP BY " + log.formatColumns(log.accountColumns, ", ", "t.{column}") + " "
	}
	return fmt.Sprintf("SELECT %s AS \"table\", concat(%s) AS \"key\" FROM (\n  SELECT %s FROM %s t\n  UNION ALL SELECT * FROM %s) t\n%sHAVING %s",
		syntax.QuoteLiteral(log.QualifiedName), key, log.formatColumns(columns, ", ", "t.{column}"), log.formatImages(proposal.NewImageSchema),
		f.writeDataTable(log, log.listDataColumns(prefixLanded, columns), entries), grouping, log.formatImbalance()), nil
}

// formatImbalance returns the condition that the amounts of a group do not cancel. Two columns of which no row uses both are debit and credit.
func (t *table) formatImbalance() string {
	condition := t.formatColumns(t.amountColumns, " OR ", "sum(t.{column}::numeric) <> 0")
	if len(t.amountColumns) != 2 {
		return condition
	}
	return fmt.Sprintf("(%s)\n  AND (%s OR bool_or(%s))", condition, t.formatColumns(t.amountColumns, " <> ", "coalesce(sum(t.{column}::numeric), 0)"),
		t.formatColumns(t.amountColumns, " AND ", "t.{column}::numeric <> 0"))
}
