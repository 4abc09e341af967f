package analyzer

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/base/sliceset"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// The functions of this file whose names end in Restriction return a QueueError.Reason, or "".

var (
	// unorderedAggregates do not depend on the order of their input.
	unorderedAggregates = []string{"count", "sum", "min", "max", "bool_and", "bool_or"}
	monotonicOperators  = []string{"+", "-", "<", "<=", ">", ">="}
	monotonicCasts      = []string{"int4", "int8", "numeric"}
)

// invokedCode is what the triggers and constraints of one update do.
type invokedCode struct {
	sites    []*site
	accesses []*access
	writes   []*write
}

func (p *queuePlanner) listInvokedCode(update *write) invokedCode {
	sites := update.callees
	for index := 0; index < len(sites); index++ {
		sites = sliceset.Add(sites, sites[index].callees...)
	}
	return invokedCode{
		sites:    sites,
		accesses: slices.DeleteFunc(slices.Clone(p.rangeAccesses), func(current *access) bool { return !slices.Contains(sites, current.site) }),
		writes:   slices.DeleteFunc(slices.Clone(p.rangeWrites), func(current *write) bool { return !slices.Contains(sites, current.target.site) }),
	}
}

// usesData is false for code such as "NEW.updated_at := now()".
func (c invokedCode) usesData() bool {
	return slices.ContainsFunc(c.accesses, func(current *access) bool { return current.kind != accessImage || len(current.listUsedColumns()) > 0 })
}

// findUpdateRestriction checks invariants 1 and 3 of queue.go.
func (p *queuePlanner) findUpdateRestriction(update *write) string {
	if update.operation == operationDelete {
		return "the same code deletes rows of it"
	}
	code := p.listInvokedCode(update)
	if slices.ContainsFunc(code.accesses, p.isWrittenInRange) {
		return "a trigger or a constraint of the table reads what the same code writes"
	}
	if slices.ContainsFunc(code.writes, p.isReadInRange) {
		return "a trigger of the table writes what the same code reads"
	}
	if slices.ContainsFunc(code.sites, func(current *site) bool { return len(current.sessionUse.Sequences) > 0 }) {
		return "a trigger of the table advances a sequence, whose values would follow the order of the replay"
	}
	usesSession := slices.ContainsFunc(code.sites, func(current *site) bool {
		use := current.sessionUse
		return use.HasStatementTrigger || use.ReadsStatementTime || use.IsBarrier || len(use.TemporaryReads)+len(use.TemporaryWrites)+len(current.untrackedKinds) > 0
	})
	hasOtherContext := p.hasValueSettings || p.readsTriggerDepth || update.target.site.changesContext && (code.usesData() || p.readsSettings) ||
		p.hasSite(func(current *site) bool { return current.sessionUse.IsBarrier })
	if usesSession || hasOtherContext && slices.ContainsFunc(code.sites, func(current *site) bool { return current.isTrigger }) {
		return "a trigger of the table can depend on the statement that fires it"
	}
	return ""
}

// hasDependentDeferredCode is the opposite of [QueueRange.HasIndependentDeferredCode] for the queued tables rootOIDs.
func (p *queuePlanner) hasDependentDeferredCode(rootOIDs []uint32) bool {
	var replayed []*write
	for _, update := range p.rangeWrites {
		if update.operation == operationUpdate && slices.Contains(rootOIDs, update.target.table.RootOID) {
			replayed = append(append(replayed, update), p.listInvokedCode(update).writes...)
		}
	}
	return slices.ContainsFunc(p.writes, func(current *write) bool { return current.target.site.isDeferred }) ||
		slices.ContainsFunc(p.sites, func(current *site) bool { return current.isDeferred && len(current.sessionUse.TemporaryWrites) > 0 }) ||
		slices.ContainsFunc(p.accesses, func(reader *access) bool {
			return reader.site.isDeferred && slices.ContainsFunc(replayed, func(writer *write) bool { return writer.isVisibleTo(reader) })
		})
}

func (p *queuePlanner) isWrittenInRange(reader *access) bool {
	return slices.ContainsFunc(p.rangeWrites, func(writer *write) bool { return writer.isVisibleTo(reader) })
}

// isReadInRange is true for every update and delete, because their order can matter.
func (p *queuePlanner) isReadInRange(writer *write) bool {
	return writer.operation != operationInsert || slices.ContainsFunc(p.rangeAccesses, writer.isVisibleTo)
}

func (w *write) isVisibleTo(reader *access) bool {
	return w.target.table.RootOID == reader.table.RootOID && reader.kind != accessImage && reader.kind != accessNone &&
		(w.operation != operationUpdate || sliceset.ContainsAny(w.columns, reader.listUsedColumns()))
}

// findStatementRestriction checks invariants 2 and 4 of queue.go for an access that needs the copy.
func (p *queuePlanner) findStatementRestriction(current *access) string {
	location := current.location
	update := location.Fragment.Node.GetUpdateStmt()
	query := location.Fragment.Node.GetSelectStmt()
	isNamed := location.Name != nil && (update.GetRelation() == location.Name || isRequiredItem(query.GetFromClause(), location.Name))
	hasRowSecurity := slices.ContainsFunc(p.rangeAccesses, func(other *access) bool { return other.table.HasRowSecurity })
	switch {
	case current.site.isReadOnly || current.site.isDeferred:
		return "a deferrable trigger or a function that is not VOLATILE uses the updated columns"
	case !isNamed || location.FunctionOID == 0 && !location.IsInFile || current.table.OID != current.table.RootOID:
		return "it is also updated, locked or read by other SQL than a plain UPDATE or SELECT in a function or a DO block"
	case current.readsVersion || syntax.Contains(location.Fragment.Node, p.needsRealTable):
		return "a statement on it has a WITH clause, DEFAULT, a system column or a call of a volatile function"
	case syntax.Contains(slices.Concat(location.listConditions(), p.listOperands(current)), p.isUnrepeatable):
		return "a statement on it can select other rows each time that it runs"
	case current.site.changesContext && (p.readsUser || p.CatchesErrors || hasRowSecurity):
		return "they can depend on the user that makes them"
	}
	return ""
}

func (p *queuePlanner) listOperands(target *access) (operands []*pg.Node) {
	for _, update := range p.rangeWrites {
		for index := 0; update.target == target && index < len(update.sums); index++ {
			operands = slices.Concat(operands, update.sums[index].Added, update.sums[index].Subtracted)
		}
	}
	return operands
}

// isRequiredItem reports whether each row of the FROM list items has a row of name.
func isRequiredItem(items []*pg.Node, name *pg.RangeVar) bool {
	return slices.ContainsFunc(items, func(item *pg.Node) bool {
		join := item.GetJoinExpr()
		switch {
		case join == nil || join.Alias != nil:
			return item.GetRangeVar() == name
		case join.Jointype == pg.JoinType_JOIN_INNER:
			return isRequiredItem([]*pg.Node{join.Larg, join.Rarg}, name)
		}
		return join.Jointype == pg.JoinType_JOIN_LEFT && isRequiredItem([]*pg.Node{join.Larg}, name)
	})
}

// needsRealTable reports whether node can behave differently in a statement on the copy.
func (a *analyzer) needsRealTable(node any) bool {
	switch node := node.(type) {
	case *pg.WithClause, *pg.SetToDefault:
		return true
	case *pg.RangeVar:
		return !node.Inh
	case *pg.ColumnRef:
		return len(node.Fields) > 2 || slices.Contains(syntax.GetNames(node.Fields), "tableoid")
	case *pg.FuncCall:
		return a.canCall(node, func(function *functionDefinition) bool {
			return !function.IsBuiltin && function.Volatility == "v" && a.summarizeFunction(function).usesDatabase
		})
	}
	return false
}

// isReservedName reports whether node can name an object of a queue. Code that changes
// those could discard the updates of a trigger.
func isReservedName(node any) bool {
	var name string
	switch node := node.(type) {
	case string:
		name = node
	case *pg.RangeVar:
		name = node.Relname
	case *pg.CreateFunctionStmt:
		_, name = syntax.SplitName(node.Funcname)
	}
	return strings.HasPrefix(name, "pgland_") && !strings.HasPrefix(name, proposal.CopyNamePrefix)
}

// isUnrepeatable reports whether node can have two results in one state of the database.
func (a *analyzer) isUnrepeatable(node any) bool {
	switch node := node.(type) {
	case *pg.RangeTableSample, *pg.WindowDef, *pg.JsonAggConstructor, *pg.JsonArrayQueryConstructor, *pg.LockingClause:
		return true
	case *pg.SubLink:
		return node.SubLinkType == pg.SubLinkType_ARRAY_SUBLINK
	case *pg.SelectStmt:
		return node.LimitCount != nil || node.LimitOffset != nil || len(node.DistinctClause) > 0
	case *pg.FuncCall:
		return a.canCall(node, func(function *functionDefinition) bool {
			return function.IsAggregate && !slices.Contains(unorderedAggregates, function.Name) || !a.summarizeFunction(function).isRepeatable
		})
	}
	return false
}

// isSummable has the meaning of [QueuedStatement.IsSummable].
func (p *queuePlanner) isSummable(update *write, sums []Sum) bool {
	table := update.target.table
	shape := convexity{fixedColumns: sliceset.Subtract(table.ListColumnNames(), update.columns)}
	var domainChecks []*pg.Node
	for _, sum := range sums {
		shape.summedColumns = append(shape.summedColumns, sum.Column)
		for _, text := range table.Attributes[sum.Column].DomainChecks {
			domainChecks = append(domainChecks, syntax.ParseExpression(text))
		}
	}
	return !p.listInvokedCode(update).usesData() && shape.areConvex(table.expressionTrees) && convexity{summedColumns: []string{"value"}}.areConvex(domainChecks)
}

// convexity finds the expressions that hold for all values between two for which they hold.
type convexity struct{ fixedColumns, summedColumns []string }

func (c convexity) areConvex(expressions []*pg.Node) bool {
	return !slices.ContainsFunc(expressions, func(node *pg.Node) bool {
		if node.GetRowExpr() != nil || node.GetBoolExpr().GetBoolop() == pg.BoolExprType_AND_EXPR {
			return !c.areConvex(slices.Concat(node.GetRowExpr().GetArgs(), node.GetBoolExpr().GetArgs()))
		}
		return !c.isMonotonic(node)
	})
}

// isMonotonic reports whether at most one of operands varies, and is monotonic in one summed column.
func (c convexity) isMonotonic(operands ...*pg.Node) bool {
	operands = slices.DeleteFunc(slices.Clone(operands), func(operand *pg.Node) bool {
		return !syntax.Contains(operand, func(node any) bool {
			reference, isReference := node.(*pg.ColumnRef)
			return isReference && !sliceset.ContainsAll(c.fixedColumns, syntax.GetNames(reference.Fields))
		})
	})
	if len(operands) != 1 {
		return len(operands) == 0
	}
	switch node := syntax.Unwrap(operands[0]).(type) {
	case *pg.ColumnRef:
		return sliceset.ContainsAll(c.summedColumns, syntax.GetNames(node.Fields))
	case *pg.TypeCast:
		_, name := syntax.SplitName(node.TypeName.Names)
		return slices.Contains(monotonicCasts, name) && c.isMonotonic(node.Arg)
	case *pg.BoolExpr:
		return c.isMonotonic(node.Args...)
	case *pg.A_Expr:
		return node.Kind == pg.A_Expr_Kind_AEXPR_OP && sliceset.ContainsAll(monotonicOperators, syntax.GetNames(node.Name)) && c.isMonotonic(node.Lexpr, node.Rexpr)
	}
	return false
}
