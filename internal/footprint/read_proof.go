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
	if c.recordUse(env); c.isProven || !c.isProvable() {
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

// isFilteredAggregate reports whether node is a call whose arguments are evaluated for only some rows, or
// a count of a column or of rows, which uses no value.
func isFilteredAggregate(node any) bool {
	call, isCall := node.(*pg.FuncCall)
	_, name := syntax.SplitName(call.GetFuncname())
	return isCall && (call.AggFilter != nil || name == "count" && !call.AggDistinct && len(call.Args) == 1 && call.Args[0].GetColumnRef() != nil)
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

// isConjunction reports whether node is an operator whose result depends on each of its operands in every row that passes it.
func isConjunction(node any) bool {
	switch node := node.(type) {
	case *pg.BoolExpr:
		return node.Boolop == pg.BoolExprType_AND_EXPR || node.Boolop == pg.BoolExprType_NOT_EXPR && node.Args[0].GetBoolExpr() == nil
	case *pg.A_Expr:
		return len(listAlternatives(node)) == 0
	}
	return false
}

// listAlternatives returns the items of "IN (...)" or "ANY (ARRAY[...])".
func listAlternatives(expression *pg.A_Expr) []*pg.Node {
	if expression.Kind != pg.A_Expr_Kind_AEXPR_IN && expression.Kind != pg.A_Expr_Kind_AEXPR_OP_ANY {
		return nil
	}
	return slices.Concat(expression.Rexpr.GetList().GetItems(), expression.Rexpr.GetAArrayExpr().GetElements())
}

// pushNegation returns an expression that equals "NOT negated".
func pushNegation(negated *pg.BoolExpr) *pg.Node {
	if negated.Boolop == pg.BoolExprType_NOT_EXPR {
		return negated.Args[0]
	}
	operator, operands := pg.BoolExprType_AND_EXPR, []*pg.Node{}
	if negated.Boolop == operator {
		operator = pg.BoolExprType_OR_EXPR
	}
	for _, argument := range negated.Args {
		operands = append(operands, pg.MakeBoolExprNode(pg.BoolExprType_NOT_EXPR, []*pg.Node{argument}, 0))
	}
	return pg.MakeBoolExprNode(operator, operands, 0)
}

func proveCertainColumns(root any, env environment) {
	if env.provesReads {
		deriveColumn("", listCertainColumns(root, env.scope)...).prove(env)
	}
}

// listCertainColumns returns the columns that the expressions in root evaluate
// for every row, outside subqueries.
func listCertainColumns(root any, level *scope) (columns []*column) {
	addCommonColumns := func(alternatives []*pg.Node) {
		common := listCertainColumns(alternatives[0], level)
		for _, alternative := range alternatives[1:] {
			others := listCertainColumns(alternative, level)
			common = slices.DeleteFunc(common, func(current *column) bool { return !slices.Contains(others, current) })
		}
		columns = append(columns, common...)
	}
	syntax.Walk(root, func(node any) bool {
		columns = append(columns, listWholeRowReads(node, level)...)
		switch node := node.(type) {
		case *pg.ColumnRef:
			columns = append(columns, level.resolve(node))
		case *pg.BoolExpr:
			if isConjunction(node) {
				return true
			}
			if node.Boolop == pg.BoolExprType_NOT_EXPR {
				addCommonColumns([]*pg.Node{pushNegation(node.Args[0].GetBoolExpr())})
			} else {
				addCommonColumns(node.Args)
			}
		case *pg.A_Expr:
			if isConjunction(node) {
				return true
			}
			columns = append(columns, listCertainColumns(node.Lexpr, level)...)
			addCommonColumns(listAlternatives(node))
		case *pg.CaseExpr:
			columns = append(columns, listCertainColumns([]*pg.Node{node.Arg, node.Args[0].GetCaseWhen().GetExpr()}, level)...)
			addCommonColumns(append(slices.Clone(node.Args), node.Defresult))
		case *pg.CoalesceExpr:
			addCommonColumns(node.Args[:1])
		case *pg.FuncCall:
			return !isFilteredAggregate(node)
		case *pg.SelectStmt:
		default:
			return true
		}
		return false
	})
	return columns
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
		return target.cursorReader == reader || isJoinedByKey(target, reader) || isJoinedByKey(reader, target)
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
		return slices.Contains(reader.provenColumns, name) && (reader.statement == target.statement || isSource(reader)) && !maySkipScan(reader) && hasAllRows(reader)
	}) {
		return true
	}
	reads = slices.DeleteFunc(slices.Clone(reads[max(0, len(reads)-maxReadCandidates):]), func(read *storedRead) bool { return !hasAllRows(read.reader) })
	if len(reads) == 0 {
		return false
	}
	if current.storedReads == nil {
		current.storedReads = map[string][]*storedRead{}
	}
	current.storedReads[name] = reads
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
