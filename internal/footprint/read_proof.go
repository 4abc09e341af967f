package footprint

// This file proves that the change reads a column in every row that it then
// writes. A footprint may over-approximate reads. This must under-approximate them.

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/footprint/filter"
	"github.com/pgland/pgland/internal/proposal/syntax"
)

// maxReadCandidates limits the earlier reads that are examined for one write.
const maxReadCandidates = 256

// prove records that the column is read in every row.
func (c *column) prove(env environment) {
	if env.defersReads || env.statement == nil {
		return
	}
	isPrinted := c.isScanned() && env.isPrinted(c.access, c.attribute.Name)
	if c.recordUse(env); c.isProven || isPrinted || !c.isProvable() {
		return
	}
	if c.isProven = true; c.isScanned() && !slices.Contains(c.access.provenColumns, c.attribute.Name) {
		key := tableColumn{c.access.table.RootOID, c.attribute.Name}
		c.access.provenColumns = addNames(c.access.provenColumns, key.name)
		c.access.provenReads[key] = append(c.access.provenReads[key], c.access)
	}
	for _, input := range slices.Concat(c.inputs, c.usedColumns) {
		input.prove(env)
	}
}

func (c *column) isProvable() bool {
	return !c.isUncertain && !c.isWholeRow && c.versionName == ""
}

// isScanned reports whether the column's values come from a table while its statement runs.
func (c *column) isScanned() bool {
	return c.access != nil && c.access.kind == accessScan && !c.isStored
}

// listWholeRowReads returns the columns of the rows that node casts to text or compares. Each of them affects its result.
func listWholeRowReads(node any, level *scope) (columns []*column) {
	var operands []*pg.Node
	switch node := node.(type) {
	case *pg.TypeCast:
		if _, name := syntax.SplitName(node.TypeName.GetNames()); name == "text" {
			operands = []*pg.Node{node.Arg}
		}
	case *pg.A_Expr:
		if _, operator := syntax.SplitName(node.Name); operator == "=" || operator == "<>" {
			operands = []*pg.Node{node.Lexpr, node.Rexpr}
		}
	}
	for _, operand := range operands {
		arguments := operand.GetRowExpr().GetArgs()
		if _, name := syntax.SplitName(operand.GetFuncCall().GetFuncname()); slices.Contains([]string{"to_json", "to_jsonb", "row_to_json"}, name) {
			arguments = operand.GetFuncCall().Args
		}
		for _, argument := range append([]*pg.Node{operand}, arguments...) {
			if reference := argument.GetColumnRef(); reference != nil && level.resolve(reference).isWholeRow {
				columns = append(columns, level.resolve(reference).inputs...)
			}
		}
	}
	return columns
}

func (r *relation) listProvenColumns() []string {
	if r.base == nil {
		return nil
	}
	return r.base.provenColumns
}

// resetProvenColumns forgets the reads of a statement's target, except those of names.
func (r *relation) resetProvenColumns(names []string) {
	if r.base != nil {
		r.base.provenColumns = names
	}
	for _, current := range r.columns {
		current.isProven = false
	}
}

// recordReference notes a further use of a CTE. Its references share the accesses, but each can read other rows.
func (r *relation) recordReference() {
	for _, current := range r.columns {
		if r.isReferenced && current.access != nil {
			current.access.hasSeveralReferences = true
		}
	}
	r.isReferenced = true
}

// isReadProven reports whether the code has certainly read and used the column name in every row that
// current writes. If not, it sets current.storedReads, whose values a transfer may still have received.
func (a *analyzer) isReadProven(current *write, name string, env environment) bool {
	target := current.target
	if slices.Contains(target.provenColumns, name) {
		return true
	}
	column, writtenRows := tableColumn{target.table.RootOID, name}, target.getLiteralFilter()
	keepsSelection := func(reader *access, ignoredColumn string) bool {
		readerEnv := env
		readerEnv.isInLoop = env.isInLoop && reader.branch != target.branch // Otherwise each iteration repeats the read.
		return a.acceptProof(loopProof{column: column, isRead: true}, readerEnv, func() bool { return a.selectsSameRows(reader, target, ignoredColumn) })
	}
	isSource := func(reader *access) bool {
		// A correlated subquery has every row of target unless it tests a further column.
		return target.cursorReader == reader || isJoinedByKey(target, reader) || isJoinedByKey(reader, target) &&
			containsAll(addNames(reader.table.Key, name), slices.Concat(reader.selectingColumns, reader.getCondition().listColumns()))
	}
	hasAllRows := func(reader *access) bool {
		switch {
		case reader == target || reader.hasSeveralReferences || !strings.HasPrefix(target.branch, reader.branch):
			return false
		case isSource(reader):
			return true
		case reader.selection == nil || !reader.selection.isConsumed || reader.table != target.table && reader.table.OID != reader.table.RootOID:
			return false
		case reader.hasInexactCondition || reader.hasQueries():
			return reader.selection.text != "" && target.selection != nil && reader.selection.text == target.selection.text && keepsSelection(reader, "")
		}
		// A test of the column itself is the read, so it does not narrow the rows that are read.
		return writtenRows.Implies(reader.getLiteralFilter().Project(func(tested string) bool { return tested != name })) && keepsSelection(reader, name)
	}
	maySkipScan := func(reader *access) bool {
		return reader.selection != nil && reader.selection.enclosingScope != nil && reader.selection.enclosingScope != env.scope && !isSource(reader)
	}
	readers, reads := a.provenReads[column], a.storedReads[column]
	if slices.ContainsFunc(readers[max(0, len(readers)-maxReadCandidates):], func(reader *access) bool {
		isSubquery := reader.selection != nil && reader.selection.enclosingScope == env.scope
		return slices.Contains(reader.provenColumns, name) && (isSubquery || isSource(reader)) && hasAllRows(reader)
	}) {
		return true
	}
	reads = slices.DeleteFunc(slices.Clone(reads[max(0, len(reads)-maxReadCandidates):]), func(read *storedRead) bool { return !hasAllRows(read.reader) })
	transferable := slices.Clip(reads)
	for _, reader := range env.statement.listAccesses() { // RETURNING can pass on the values of a joined copy.
		if reader.table.RootOID == column.rootOID && isSource(reader) && hasAllRows(reader) {
			transferable = append(transferable, a.getStoredRead(reader, name))
		}
	}
	if current.storedReads == nil {
		current.storedReads = map[string][]*storedRead{}
	}
	current.storedReads[name] = transferable
	return a.isStoredReadUsed(target, slices.DeleteFunc(slices.Clone(reads), func(read *storedRead) bool { return maySkipScan(read.reader) }), env)
}

// isJoinedByKey reports whether each row of left is also a row of right.
func isJoinedByKey(left, right *access) bool {
	var joined []string
	var collect func(conjunct *term)
	collect = func(conjunct *term) {
		if source := conjunct.source; source != nil && source.access == right && source.attribute.Name == conjunct.attribute.Name {
			joined = append(joined, conjunct.attribute.Name)
		}
		for _, operand := range conjunct.operands {
			if conjunct.operator == filter.OperatorAnd {
				collect(operand)
			}
		}
	}
	collect(combineTerms(filter.OperatorAnd, left.conjuncts...))
	return left.tupleSource == right || len(left.table.Key) > 0 && containsAll(joined, left.table.Key)
}
