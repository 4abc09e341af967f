package footprint

// This file finds the writes that transfer an old value: to another row or column, or as a computed
// entry of a ledger. Unless the same rows are read and written, only the execution shows that such a write ran.

import (
	"maps"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// transferTarget is an update of the column name in the rows of writer, or an insert if name is empty.
type transferTarget struct {
	writer *access
	name   string
	// scan is that of the readFlow.
	scan *selection
}

// recordAssignedReads handles the analyzed expressions values, which a SET clause stores in assigned or, with isSum, adds to it.
func (a *analyzer) recordAssignedReads(assigned *column, values []*pg.Node, isSum bool, env environment) {
	for _, flow := range a.listReadFlows(a.describeUses(values, env), env) {
		isSameRow, isSameTable := flow.read.reader == assigned.access, flow.read.reader.table.RootOID == assigned.access.table.RootOID
		// An upsert that copies a value into another table is a backup.
		isBackup := env.isConflictUpdate && !isSum && !isSameTable && flow.kind != flowComputed
		switch {
		case flow.kind == flowTested || isBackup || flow.read.isOfColumn(assigned) && (isSameRow || !isSum):
		case isSameRow && !flow.isStored:
			flow.addUse(readUse{coversEarlierWrites: true}, env.branch)
		default:
			flow.read.transfers = append(flow.read.transfers, transferTarget{assigned.access, assigned.attribute.Name, flow.scan})
			if env.isConflictUpdate && isSum { // The first amount is inserted.
				flow.read.transfers = append(flow.read.transfers, transferTarget{writer: assigned.access, scan: flow.scan})
			}
		}
	}
}

// recordInsertedReads handles source, whose rows are inserted by writer. Any permanent
// table can be a backup or a log, so only an operand of arithmetic is transferred.
func (a *analyzer) recordInsertedReads(source *relation, writer *access, env environment) {
	for _, flow := range a.listReadFlows(deriveColumn("", source.columns...), env) {
		switch {
		case flow.kind != flowComputed:
		case flow.scan != nil || !flow.isStored:
			flow.addUse(readUse{scan: flow.scan, coversEarlierWrites: true}, env.branch)
		default:
			flow.read.transfers = append(flow.read.transfers, transferTarget{writer: writer})
		}
	}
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
		for _, write := range append(targets, source) {
			write.Kind, write.TransferNumber = BlindPreceding, index+1
			writes = append(writes, write)
		}
	}
	return writes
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

// describeUses returns a column that has only the usedColumns and the operands of the expressions in root.
func (a *analyzer) describeUses(root any, env environment) *column {
	return &column{usedColumns: a.listUsedColumns(root, env), operands: a.listOperands(root, env)}
}

// listUsedColumns returns the columns that the expressions in root evaluate for every row, with the results of their subqueries.
func (a *analyzer) listUsedColumns(root any, env environment) []*column {
	columns := listCertainColumns(root, env.scope)
	syntax.Walk(root, func(node any) bool {
		link, isLink := node.(*pg.SubLink)
		if output := a.subLinkOutputs[link]; output != nil && link.SubLinkType != pg.SubLinkType_EXISTS_SUBLINK {
			columns = append(columns, output.columns...)
		}
		if parameter, isParameter := node.(*pg.ParamRef); isParameter {
			columns = append(columns, a.getParameter(parameter, env))
		}
		return !isLink
	})
	return columns
}

// listOperands is listUsedColumns for the arithmetic operators and the calls of sum in root.
func (a *analyzer) listOperands(root any, env environment) (columns []*column) {
	syntax.Walk(root, func(node any) bool {
		if isArithmetic(node) {
			columns = append(columns, a.listUsedColumns(node, env)...)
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
