package footprint

// This file finds the writes that transfer an old value: to another row or column, or as a computed
// entry of a ledger. Unless the same rows are read and written, only the execution shows that such a write ran.

import (
	"maps"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/footprint/filter"
	"github.com/pgland/pgland/internal/proposal/syntax"
)

// transferTarget is an update of the column name in the rows of writer, or an insert if name is empty.
type transferTarget struct {
	writer *access
	name   string
	// scan is that of the readFlow.
	scan *selection
	// isCertain is true for an insert that has a row for each value that reaches it.
	isCertain bool
	// mayOmitValues is true if the write can have a row for some of the values, and none for others.
	mayOmitValues bool
}

// newTransferTarget describes the write in env, which gets flow. mayConflict stands for ON CONFLICT.
func newTransferTarget(writer *access, name string, flow readFlow, mayConflict bool, env environment) transferTarget {
	reader := flow.read.reader
	isSingleValue := reader.selection != nil && reader.selection.isSingleRow && !reader.site.isShared
	mayOmitValues := env.isInLoop || !isSingleValue && (mayConflict || env.site.isShared)
	return transferTarget{writer: writer, name: name, scan: flow.scan, mayOmitValues: mayOmitValues}
}

// recordAssignedReads handles the analyzed expression value, which a SET clause stores in assigned or, with isSum, adds to it.
func (a *analyzer) recordAssignedReads(assigned *column, value *pg.Node, isSum bool, env environment) {
	for _, flow := range a.listReadFlows(a.describeUses(value, env), env) {
		isSameRow, isSameTable := flow.read.reader == assigned.access, flow.read.reader.table.RootOID == assigned.access.table.RootOID
		// An upsert that copies a value into another table is a backup.
		isBackup := env.isConflictUpdate && !isSum && !isSameTable && flow.kind != flowComputed || a.schema.backupNames[assigned.access.table.Name]
		mayReturnToRow := assigned.isColumnOf(flow.read.reader, flow.read.name) &&
			(isSameRow || !isSum && !assigned.access.getLiteralFilter().IsDisjoint(flow.read.reader.getLiteralFilter()))
		switch {
		case flow.kind <= flowTested || env.isPrinted(flow.read.reader, flow.read.name) || isBackup || mayReturnToRow:
		case isSameRow && !flow.isStored && !flow.read.isTested():
			flow.addUse(readUse{coversEarlierWrites: true}, env.branch)
		default:
			flow.read.transfers = append(flow.read.transfers, newTransferTarget(assigned.access, assigned.attribute.Name, flow, env.isConflictUpdate, env))
			if env.isConflictUpdate && isSum { // The first amount is inserted.
				flow.read.transfers = append(flow.read.transfers, newTransferTarget(assigned.access, "", flow, true, env))
			}
		}
	}
}

// recordInsertedReads handles source, the rows of statement, which writer inserts. Any permanent
// table can be a backup or a log, so only an operand of arithmetic is transferred.
func (a *analyzer) recordInsertedReads(statement *pg.InsertStmt, source *relation, writer *access, env environment) {
	mayConflict, hasValuesList := statement.OnConflictClause != nil, len(statement.SelectStmt.GetSelectStmt().GetValuesLists()) > 0
	for _, flow := range a.listReadFlows(deriveColumn("", source.columns...), env) {
		hasAllRows := flow.scan != nil || !flow.isStored && flow.read.reader.selection != nil && flow.read.reader.selection.isConsumed
		switch {
		case flow.kind != flowComputed:
		case hasAllRows && !mayConflict && !flow.read.isTested():
			flow.addUse(readUse{scan: flow.scan, coversEarlierWrites: true}, env.branch)
		default:
			target := newTransferTarget(writer, "", flow, mayConflict, env)
			target.isCertain = !mayConflict && (hasAllRows || hasValuesList) && a.writesEveryRow(writer.table, operationInsert)
			flow.read.transfers = append(flow.read.transfers, target)
		}
	}
}

// getTestedValues returns the values of the column that the reader's condition accepts.
func (r *storedRead) getTestedValues() filter.Filter {
	return r.reader.getLiteralFilter().Project(func(tested string) bool { return tested == r.name })
}

// isTested reports whether the reader omits rows for their value of the column.
func (r *storedRead) isTested() bool { return !r.getTestedValues().IsAll() }

// getTransferredValues returns the values of the column name that each of sources has transferred by some read.
func getTransferredValues(sources []*write, name string) filter.Filter {
	values := filter.All()
	for _, source := range sources {
		accepted := filter.None()
		for _, read := range source.storedReads[name] {
			if len(read.transfers) > 0 {
				accepted = filter.Or(accepted, read.getTestedValues())
			}
		}
		values = filter.And(values, accepted)
	}
	return values
}

// listTransfers returns the writes with a TransferNumber, for each column whose blind writes in a statement all have a transferred old value.
func (a *analyzer) listTransfers() (writes []BlindWrite) {
	sources := map[statementColumn][]*write{}
	for _, current := range a.writes {
		rootOID := current.target.table.RootOID
		if current.operation != operationUpdate && (len(a.writeSets[rootOID].deletes) == 0 || len(a.writeSets[rootOID].inserts) == 0) {
			continue
		}
		for _, name := range current.blindColumns {
			for _, statementIndex := range current.target.site.listStatementIndexes() {
				column := statementColumn{statementIndex, tableColumn{rootOID, name}}
				sources[column] = append(sources[column], current)
			}
		}
	}
	untraced := a.indexUntracedWrites()
	for index, column := range slices.SortedFunc(maps.Keys(sources), compareStatementColumns) {
		targets := a.listTransferTargets(sources[column], column.tableColumn)
		if len(targets) == 0 || untraced.isHidden(column.statementIndex) {
			continue
		}
		source := BlindWrite{StatementIndex: column.statementIndex, Table: a.catalog.GetTable(column.rootOID).QualifiedName, Columns: []string{column.name}}
		source.TransferredValues = getTransferredValues(sources[column], column.name)
		source.TransferredClass = sources[column][0].target.table.Attributes[column.name].class
		source.AcceptsAnyAmount = a.isAnyRowSufficient(sources[column], column.name, untraced)
		for _, write := range append(targets, source) {
			write.Kind, write.TransferNumber = BlindPreceding, index+1
			writes = append(writes, write)
		}
	}
	return writes
}

// isAnyRowSufficient reports whether one row of a target proves that the column name of each of sources was transferred. Captured
// rows do not say which write of their statement made them, so that needs a certain transfer, or one that nothing else can imitate.
func (a *analyzer) isAnyRowSufficient(sources []*write, name string, untraced untracedWrites) bool {
	listTransfers := func(source *write) (transfers []transferTarget) {
		for _, read := range source.storedReads[name] {
			transfers = append(transfers, read.transfers...)
		}
		return transfers
	}
	isUncertain := func(source *write) bool {
		return slices.ContainsFunc(source.storedReads[name], func(read *storedRead) bool {
			return len(read.transfers) > 0 && !slices.ContainsFunc(read.transfers, func(transfer transferTarget) bool {
				return transfer.isCertain && (transfer.scan == nil || transfer.scan.isConsumed) && strings.HasPrefix(source.target.branch, transfer.writer.branch)
			})
		})
	}
	if !slices.ContainsFunc(sources, isUncertain) {
		return true
	}
	return len(sources) == 1 && !slices.ContainsFunc(listTransfers(sources[0]), func(transfer transferTarget) bool {
		indexes, writers := transfer.writer.site.listStatementIndexes(), a.getWriteSet(transfer.writer.table).inserts
		if transfer.name != "" {
			writers = a.getWriteSet(transfer.writer.table).updatesByColumn[transfer.name]
		}
		isSameColumn := transfer.name == name && transfer.writer.table.RootOID == sources[0].target.table.RootOID // BlindWrite.Literals excludes the source.
		writers = slices.DeleteFunc(slices.Clone(writers), func(writer *write) bool {
			return writer == sources[0] && isSameColumn ||
				!slices.ContainsFunc(writer.target.site.listStatementIndexes(), func(index int) bool { return slices.Contains(indexes, index) })
		})
		return transfer.mayOmitValues || len(writers) > 1 || slices.ContainsFunc(indexes, untraced.isHidden)
	})
}

// listTransferTargets returns the writes that receive the old values of column, or nil unless each of sources has one.
func (a *analyzer) listTransferTargets(sources []*write, column tableColumn) (targets []BlindWrite) {
	var transfers []transferTarget
	constants := sources[0].assignedValues[column.name]
	for _, source := range sources {
		transferCount := len(transfers)
		for _, read := range source.storedReads[column.name] {
			transfers = append(transfers, slices.DeleteFunc(slices.Clone(read.transfers), func(transfer transferTarget) bool {
				return transfer.scan != nil && !transfer.scan.isConsumed
			})...)
		}
		value := source.assignedValues[column.name]
		if len(transfers) == transferCount || value == nil {
			return nil
		}
		constants = constants.copyConstants()
		constants.mergeConstants(value)
	}
	isListed := map[statementColumn]bool{}
	for _, transfer := range transfers {
		written := tableColumn{transfer.writer.table.RootOID, transfer.name}
		target := BlindWrite{Table: a.catalog.GetTable(written.rootOID).QualifiedName, IsTransferTarget: true}
		if transfer.name != "" {
			target.Columns = []string{transfer.name}
		}
		if written == column { // Only its value tells the transfer from the blind write.
			if target.Literals = constants.listConstants(); !constants.isConstant || len(target.Literals) == 0 {
				continue
			}
		}
		for _, target.StatementIndex = range transfer.writer.site.listStatementIndexes() {
			if key := (statementColumn{target.StatementIndex, written}); !isListed[key] {
				targets, isListed[key] = append(targets, target), true
			}
		}
	}
	return targets
}

// describeUses returns a column that describes only which columns the expression root, which may be nil, uses.
func (a *analyzer) describeUses(root *pg.Node, env environment) *column {
	return &column{usedColumns: a.newColumnSearch(env).listColumns(root), operands: a.listOperands(root, env), isFormatted: isFormatted(root)}
}

// listOperands returns the used columns of the arithmetic operators and the calls of sum in root.
func (a *analyzer) listOperands(root *pg.Node, env environment) (columns []*column) {
	syntax.Walk(root, func(node any) bool {
		if isArithmetic(node) {
			columns = append(columns, a.newColumnSearch(env).listColumns(node)...)
		}
		return !isArithmetic(node) && !isNodeOf[*pg.SubLink](node)
	})
	return columns
}

// isArithmetic reports whether node is an arithmetic operator or a call of sum.
func isArithmetic(node any) bool {
	var operation string
	switch node := node.(type) {
	case *pg.A_Expr:
		_, operation = syntax.SplitName(node.Name)
	case *pg.FuncCall:
		_, operation = syntax.SplitName(node.Funcname)
	}
	return slices.Contains([]string{"+", "-", "*", "/", "sum"}, operation)
}

// isPrinted reports whether the SET clause of e has the column name of reader only in a message for another column, which includes a number as text.
func (e environment) isPrinted(reader *access, name string) bool {
	assigned := e.assignedColumn
	if assigned == nil || assigned.attribute == nil || assigned.isColumnOf(reader, name) {
		return false
	}
	return e.isFormatted || assigned.attribute.class == filter.ClassText && reader.table.Attributes[name].class == filter.ClassNumber
}

// formattingFunctions build a text or a document.
var formattingFunctions = []string{"concat", "concat_ws", "format", "json_build_object", "jsonb_build_object", "to_json", "to_jsonb", "row_to_json"}

// isFormatted reports whether a part of root, which may be nil, builds a message or a document. That logs a value, and does not transfer it.
func isFormatted(root *pg.Node) (isFound bool) {
	syntax.Walk(root, func(node any) bool {
		call, _ := node.(*pg.FuncCall)
		operation, _ := node.(*pg.A_Expr)
		_, name := syntax.SplitName(slices.Concat(call.GetFuncname(), operation.GetName()))
		isFound = isFound || slices.Contains(formattingFunctions, name) ||
			name == "||" && (operation.GetLexpr().GetAConst() != nil || operation.GetRexpr().GetAConst() != nil)
		return !isFound && !isNodeOf[*pg.SubLink](node)
	})
	return isFound
}
