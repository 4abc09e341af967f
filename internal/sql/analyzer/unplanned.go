package analyzer

// This file adds the reads of a traced execution that no plan shows.

import (
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/sliceset"
	"github.com/pgland/pgland/internal/sql/analyzer/trace"
	"github.com/pgland/pgland/internal/sql/footprint/filter"
	"github.com/pgland/pgland/model"
)

// calledFunctionsQuery can also return functions from the session's earlier transactions.
const calledFunctionsQuery = `SELECT oid, proname FROM pg_catalog.pg_proc WHERE oid >= 16384 AND pg_catalog.pg_stat_get_xact_function_calls(oid) > 0
	AND pronamespace <> 'pgland'::pg_catalog.regnamespace`

// addUnexplainedAccesses reads all of each table with a write that was undone, or with
// more scans than the plans explain. Without a subtransaction or compiled code,
// such scans are the planner's own.
func (o *observer) addUnexplainedAccesses(recorded *trace.Trace) {
	if recorded.SubtransactionCount == 0 && (!o.predicted.IsOpaque() || !o.hasCalledCompiledCode()) {
		return
	}
	for _, current := range o.accesses {
		current.isPlainTarget = current.isPlainTarget && !current.isUnwritten && !current.table.hasBeforeTrigger() // A rollback can have released its locks.
	}
	for _, table := range o.catalog.Tables {
		isExplained := recorded.ScanCounts[table.OID] <= o.explainedScanCounts[table.OID] && recorded.UndoneWriteCounts[table.OID] == 0
		if !isExplained && o.schema.getTable(table.OID) != nil {
			whole := o.newAccess(accessScan, o.schema.getTable(table.OID), environment{site: o.sharedSite})
			whole.readsVersion = true
			whole.probeFailure = "a statement inside a block with an EXCEPTION clause may have used the table and failed"
		}
	}
}

// hasUndoneWrites reports whether the execution can have seen a row version of table that it did not keep.
func (o *observer) hasUndoneWrites(table *tableDefinition) bool {
	return o.predicted.tracer.recorder.UndoneWriteCounts[table.OID] != 0
}

func (o *observer) hasCalledCompiledCode() bool {
	type calledFunction struct {
		OID  uint32
		Name string
	}
	rows, _ := o.schema.querier.Query(o.schema.ctx, calledFunctionsQuery)
	calls, err := pgx.CollectRows(rows, pgx.RowToStructByPos[calledFunction])
	if err != nil {
		o.schema.err = err
	}
	return slices.ContainsFunc(calls, func(call calledFunction) bool {
		function := o.schema.findFunction(call.Name, call.OID)
		return function == nil || function.isCompiled() && !function.isTableFree()
	})
}

// addCollision reads the rows that ON CONFLICT found. Unless insertedValues identify them, they can be any, and only need to remain.
func (o *observer) addCollision(table *tableDefinition, insertedValues []*trace.InsertedValue, env environment) {
	if table == nil {
		return
	}
	found := o.newAccess(accessScan, table, env)
	rows := findRowsWithValues(table, insertedValues)
	if rows.resolve(resolveNoValues).IsAll() {
		found.needsOnlyPresence = true
	} else {
		found.conjuncts = []*term{rows}
		found.hasInexactCondition = true
	}
	for _, index := range table.UniqueIndexes {
		found.columns = sliceset.Add(found.columns, slices.Concat(index.Columns, index.ExpressionColumns)...)
	}
	if o.IsLivePart == nil { // DO UPDATE locks the rows that its condition rejects.
		found.columns = sliceset.Add(found.columns, o.restrictColumns(table, table.ListColumnNames())...)
	}
}

// findRowsWithValues returns a superset of the rows of table with which an insert of insertedValues can collide.
func findRowsWithValues(table *tableDefinition, insertedValues []*trace.InsertedValue) *term {
	if table.hasBeforeTrigger() || len(table.ChildOIDs) > 0 {
		return &term{}
	}
	values := map[string]*column{}
	for _, definition := range table.Columns {
		values[definition.Name] = &column{}
		index := slices.IndexFunc(insertedValues, func(value *trace.InsertedValue) bool { return value.ColumnNumber == definition.Number })
		if index >= 0 && !definition.IsGenerated {
			values[definition.Name] = &column{literals: insertedValues[index].ListLiterals(), isGenerated: insertedValues[index].IsSequenceValue}
		}
	}
	rows := findCollidingRows(&access{table: table}, nil, nil, values)
	if len(rows.operands) == 0 { // The value of the sequence has collided.
		return &term{}
	}
	return rows
}

// addWrittenTable adds what the writes to a table read: its unique indexes, the
// tables that reference it, and the written rows themselves.
func (o *observer) addWrittenTable(rootOID uint32) {
	table := o.schema.getTable(rootOID)
	if table == nil {
		return
	}
	env := environment{site: o.sharedSite}
	target := o.newAccess(accessNone, table, env)
	siteCount := len(o.sites)
	writes := o.listObservedWrites(table)
	for _, current := range writes {
		current.target = target
		o.addConstraintChecks(current, env, o.addChildCheck)
	}
	for _, created := range o.sites[siteCount:] {
		created.origins = o.sharedSite.origins
	}
	if !slices.ContainsFunc(writes, func(current *write) bool { return current.operation != operationInsert }) {
		return
	}
	for _, name := range table.Key {
		key := table.Attributes[name]
		values := (&writtenColumn{name: name, isOld: true}).selectValues(o.written[rootOID].Rows, key.class)
		if o.written[rootOID].IsComplete && values != nil {
			target.conjuncts = append(target.conjuncts, &term{operator: filter.OperatorIn, attribute: key, values: values})
		}
	}
	image := o.newAccess(accessImage, table, env)
	image.columns = o.restrictColumns(table, table.ListColumnNames())
	image.getTargets = func() []*access { return []*access{target} }
}

// addChildCheck is addReferentialAction without the action, whose statements are in the trace.
func (o *observer) addChildCheck(constraint foreignKey, cause *write, env environment) {
	constraint.OnDelete = actionNone
	constraint.OnUpdate = actionNone
	o.addReferentialAction(constraint, cause, env)
}

// listObservedWrites returns one write for each operation that can have written table.
func (o *observer) listObservedWrites(table *tableDefinition) []*write {
	writes := map[operation]*write{}
	addWrite := func(kind operation, columns []string) {
		if writes[kind] == nil {
			writes[kind] = &write{operation: kind}
		}
		writes[kind].columns = sliceset.Add(writes[kind].columns, columns...)
	}
	switch written := o.written[table.OID]; {
	case written.IsComplete:
		for _, change := range written.Rows {
			addWrite(classifyChange(change))
		}
	case o.predictedColumns[table.OID] == nil:
		for _, kind := range []operation{operationInsert, operationUpdate, operationDelete} {
			addWrite(kind, table.ListColumnNames())
		}
	default:
		for _, current := range o.predicted.writes {
			if current.target.table.RootOID == table.OID {
				addWrite(current.operation, current.columns)
			}
		}
	}
	return slices.SortedFunc(maps.Values(writes), func(left, right *write) int { return int(left.operation - right.operation) })
}

// classifyChange returns the operation of change, and the columns in which an update differs.
func classifyChange(change model.RowChange) (kind operation, columns []string) {
	if change.Before == nil {
		return operationInsert, nil
	}
	if change.After == nil {
		return operationDelete, nil
	}
	for name, before := range change.Before {
		after := change.After[name]
		if (before == nil) != (after == nil) || before != nil && *before != *after {
			columns = append(columns, name)
		}
	}
	return operationUpdate, columns
}
