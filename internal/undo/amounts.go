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

// setAmountColumns assigns each column of log its role in the check. tables has the written tables that are no logs.
func (s *Schema) setAmountColumns(log *table, tables, logs []*table, writesByTable map[*table][]rowlog.Write) error {
	sources := slices.Concat(tables, logs)
	evidence, err := collectEvidence(log, tables, writesByTable)
	if err != nil {
		return err
	}
	log.hasOnlyDifferences = true
	for _, column := range log.storedColumns {
		kind := kindCopied
		for _, source := range sources {
			kind = max(kind, s.classifyLogColumn(log, column, source, writesByTable[source]))
			if s.hasHiddenAppends(source, log, sources) && (!log.hasColumnsOf(source) && (!log.hasDocumentColumn || evidence.hasChangedNumber[column])) {
				kind = kindComputed
			}
		}
		isNumber := slices.Contains(log.numericColumns, column) && !log.isConstrained(column)
		isReference := slices.ContainsFunc(log.foreignKeys, func(key *foreignKey) bool {
			return slices.Contains(key.Columns, column) && !slices.Contains(logs, key.parent)
		})
		switch {
		case isNumber && kind >= kindDifference:
			log.hasOnlyDifferences = log.hasOnlyDifferences && kind == kindDifference
			log.amountColumns = append(log.amountColumns, column)
			continue
		case isReference && kind == kindCopied:
			log.accountColumns = append(log.accountColumns, column)
		case evidence.hasSeveralEntries || evidence.hasStableValue[column]:
			log.candidateColumns = append(log.candidateColumns, column)
		}
		if isNumber {
			log.recordedColumns = append(log.recordedColumns, column)
		}
	}
	return nil
}

// hasHiddenAppends reports whether only SQL that is not visible in a trigger of source can have appended to log.
func (s *Schema) hasHiddenAppends(source, log *table, sources []*table) bool {
	return !s.receivesAppends(log, sources) && slices.ContainsFunc(source.triggers, func(current trigger) bool {
		return s.getFunctionWrites(current.FunctionOID).hasHiddenSQL && !current.hasType(triggerBeforeRow)
	})
}

// classifyLogColumn returns the kind of the values that the triggers of source append to column of log, for writes and their inverses.
func (s *Schema) classifyLogColumn(log *table, column string, source *table, writes []rowlog.Write) valueKind {
	classifyEvent := func(event int) (origin valueOrigin) {
		for _, current := range source.triggers {
			if current.hasType(event) {
				s.getEventWrites(current, event).flow.classifyColumn(log, column, current.buildInvocation(event), &origin)
			}
		}
		return origin
	}
	inserted, updated, deleted := classifyEvent(triggerInsert), classifyEvent(triggerUpdate), classifyEvent(triggerDelete)
	kind := max(inserted.kind, updated.kind, deleted.kind)
	if !slices.ContainsFunc(writes, func(write rowlog.Write) bool { return write.Before == nil || write.After == nil }) {
		return kind
	}
	// A copy is an opening or a closing amount, unless the inverse write copies too, or an update appends one version of the row.
	isVersion := updated.rowCount == 1 && updated.isOnlyStored()
	hasUnmatchedCopy := (inserted.isStored || deleted.isStored) && !isVersion && (!inserted.isOnlyStored() || !deleted.isOnlyStored())
	literals := mergeColumns(inserted.literals, deleted.literals)
	hasUnmatchedLiteral := log.lacksInverseEntries && literals != nil && !isVersion && !slices.Equal(literals, updated.literals)
	if hasUnmatchedCopy || hasUnmatchedLiteral {
		return kindComputed
	}
	return kind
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
	columns := slices.Concat(log.accountColumns, log.candidateColumns, log.amountColumns)
	landedRows := f.writeDataTable(log, log.listDataColumns(prefixLanded, columns), entries)
	undoRows := log.formatImages(proposal.NewImageSchema)
	// A candidate is NULL in every row unless the landing's rows have each value of the undo's rows.
	candidateFormat := fmt.Sprintf("CASE WHEN NOT EXISTS (SELECT t.{column}::text FROM %s t EXCEPT SELECT {new}::text FROM %s u) "+
		"THEN t.{column}::text END AS {column}", undoRows, landedRows)
	groupColumns := slices.Concat(log.accountColumns, log.candidateColumns)
	key := joinNonEmpty(", ", log.formatColumns(groupColumns, ", ", "{label} || t.{column}::text"), log.formatColumns(log.amountColumns, ", ", "'sum of ' || {label} || sum(t.{column})::text"))
	selectList := joinNonEmpty(",\n    ", log.formatColumns(slices.Concat(log.accountColumns, log.amountColumns), ", ", "t.{column}"),
		log.formatColumns(log.candidateColumns, ",\n    ", candidateFormat))
	return fmt.Sprintf("SELECT %s AS \"table\", concat_ws(', ', %s) AS \"key\" FROM (\n  SELECT %s\n  FROM (SELECT %s FROM %s t UNION ALL SELECT * FROM %s) t) t\n%sHAVING %s",
		syntax.QuoteLiteral(log.QualifiedName), key, selectList, log.formatColumns(columns, ", ", "t.{column}"), undoRows, landedRows,
		log.formatGrouping(groupColumns), log.formatImbalance()), nil
}

func (t *table) formatGrouping(columns []string) string {
	if len(columns) == 0 {
		return ""
	}
	return "GROUP BY " + t.formatColumns(columns, ", ", "t.{column}") + " "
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
