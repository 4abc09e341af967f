package shadow

// This file recognizes the batches of a loop over adjacent ranges of a key. batch_loop.go has the rules.

import (
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// loopCounter takes the values first, first + step and so on, while they are at most last.
type loopCounter struct {
	first, last linearValue
	step        int64
	// hasFirstIteration is true if the first iteration runs whatever last is.
	hasFirstIteration bool
}

// describeCounter returns false unless counterName grows by a constant until it passes a bound. startScope precedes the iteration with result.
func (b *batchBlock) describeCounter(kind string, fields blockFields, counterName string, startScope linearScope, result iteration) (counter loopCounter, isCounted bool) {
	next, isKnown := result.scope[counterName]
	if !isKnown || next.addConstant(-next[termConstant]) != newTerm(termCounter) {
		return counter, false
	}
	if kind == "fori" {
		return b.describeIntegerLoop(fields, counterName, next)
	}
	counter.step = next[termConstant]
	counter.first, isCounted = b.scope[counterName]
	continuation := negateCondition(result.exit)
	if kind == "while" {
		continuation, isKnown = startScope.evaluateCondition(syntax.ParseExpression(fields.Condition.getSQL()))
	} else if !result.isExitBeforeWrite {
		continuation = continuation.addConstant(counter.step) // It decides about the next iteration.
		counter.hasFirstIteration = true
	}
	counter.last = continuation.addMultiple(1, newTerm(termCounter))
	return counter, isCounted && isKnown && counter.step > 0
}

// describeIntegerLoop is describeCounter for FOR, whose body leaves the counter at next.
func (b *batchBlock) describeIntegerLoop(fields blockFields, counterName string, next linearValue) (counter loopCounter, isCounted bool) {
	first, isFirstKnown := b.scope.evaluate(syntax.ParseExpression(fields.Lower.getSQL()))
	last, isLastKnown := b.scope.evaluate(syntax.ParseExpression(fields.Upper.getSQL()))
	step, isStepKnown := newTerm(termConstant), true
	if fields.Step != nil {
		step, isStepKnown = b.scope.evaluate(syntax.ParseExpression(fields.Step.getSQL()))
	}
	isCounted = fields.Variable.getFields().Name == counterName && next == newTerm(termCounter) && !fields.IsReverse
	return loopCounter{first: first, last: last, step: step[termConstant]}, isCounted && isFirstKnown && isLastKnown && isStepKnown && step.hasOnlyTerms() && step[termConstant] > 0
}

// iterationRange has the inclusive bounds of an iteration's keys.
type iterationRange struct {
	column string
	// lower and upper have one element each in a batch loop.
	lower, upper []linearValue
}

// addConjunct returns false unless conjunct bounds a column of relation by a value that depends on the counter.
func (r *iterationRange) addConjunct(conjunct *pg.Node, relation *pg.RangeVar, scope linearScope) bool {
	operation := conjunct.GetAExpr()
	column := findColumnName(operation.GetLexpr(), relation)
	bounds := map[string]*pg.Node{getOperator(conjunct): operation.GetRexpr()}
	if operation.GetKind() == pg.A_Expr_Kind_AEXPR_BETWEEN {
		bounds = map[string]*pg.Node{">=": operation.Rexpr.GetList().Items[0], "<=": operation.Rexpr.GetList().Items[1]}
	}
	if column == "" || r.column != "" && column != r.column {
		return false
	}
	extended := *r
	extended.column = column
	for operator, bound := range bounds {
		value, isKnown := scope.evaluate(bound)
		switch {
		case !isKnown || !value.hasOnlyTerms(termCounter) || value[termCounter] <= 0:
			return false
		case operator == ">=":
			extended.lower = append(extended.lower, value)
		case operator == ">":
			extended.lower = append(extended.lower, value.addConstant(1))
		case operator == "<=":
			extended.upper = append(extended.upper, value)
		case operator == "<":
			extended.upper = append(extended.upper, value.addConstant(-1))
		default:
			return false
		}
	}
	*r = extended
	return true
}

// mergeRanges replaces the range of one iteration in write by that of all. It returns false unless the ranges are adjacent.
func (b *batchBlock) mergeRanges(write *unbatchedWrite, counter loopCounter) bool {
	target := b.findPlainTarget(write, 1)
	relation := getWriteTarget(write.node)
	if target == nil || *getClauses(write.node).with != nil {
		return false
	}
	var keys iterationRange
	conjuncts := slices.DeleteFunc(syntax.ListConjuncts(*getWriteCondition(write.node)), func(conjunct *pg.Node) bool { return keys.addConjunct(conjunct, relation, write.scope) })
	if len(keys.lower) != 1 || len(keys.upper) != 1 || !slices.Contains(target.Key, keys.column) || !slices.Contains(integerTypeOIDs, target.Columns[target.FindColumn(keys.column)].TypeOID) {
		return false
	}
	lower, upper := keys.lower[0], keys.upper[0]
	width := lower[termCounter] * counter.step
	isOtherColumn := func(extreme tableColumn) bool {
		return !extreme.relation.Inh || extreme.relation.Alias.GetColnames() != nil || b.findTarget(extreme.relation) != target || extreme.name != keys.column
	}
	if upper != lower.addConstant(width-1) || slices.ContainsFunc(b.extremes, isOtherColumn) {
		return false
	}
	conditions, isCovered := formatCoveredRange(syntax.QuoteIdentifier(getAlias(relation))+"."+syntax.QuoteIdentifier(keys.column), counter, lower, width)
	for _, condition := range conditions {
		conjuncts = append(conjuncts, syntax.ParseExpression(condition))
	}
	switch len(conjuncts) {
	case 0:
		*getWriteCondition(write.node) = nil
	case 1:
		*getWriteCondition(write.node) = conjuncts[0]
	default:
		*getWriteCondition(write.node) = pg.MakeBoolExprNode(pg.BoolExprType_AND_EXPR, conjuncts, 0)
	}
	write.isOrdered = true
	write.keyMargin = 2 * width
	for _, value := range []linearValue{lower, counter.first, counter.last} {
		write.keyMargin += max(value[termConstant], -value[termConstant])
	}
	return isCovered
}

// formatCoveredRange returns the conditions on column that the ranges of all iterations meet together. Each has width keys from lower.
// A bound that is an extreme of the keys needs no condition. isCovered is false if the ranges can miss that extreme.
func formatCoveredRange(column string, counter loopCounter, lower linearValue, width int64) (conditions []string, isCovered bool) {
	const maxKey = 1<<31 - 1 // Beyond it, the loop's arithmetic can overflow.
	factor := lower[termCounter]
	offset := lower[termConstant]
	first := counter.first[termConstant]
	last := counter.last[termConstant]
	startsAtMin := counter.first == newTerm(termMin).addConstant(first)
	endsAtMax := counter.last == newTerm(termMax).addConstant(last)
	switch {
	case counter.first.hasOnlyTerms():
		conditions = append(conditions, fmt.Sprintf("%s >= %d", column, factor*first+offset))
	case !startsAtMin || !endsAtMax || first+offset > 0:
		return nil, false
	}
	if endsAtMax {
		// The last counter exceeds termMax + last - step, so its range reaches termMax + last + offset.
		return conditions, factor == 1 && last+offset >= 0
	}
	if !counter.last.hasOnlyTerms() || last < first && !counter.hasFirstIteration {
		return nil, false
	}
	finalCounter := first + max(last-first, 0)/counter.step*counter.step
	finalKey := factor*finalCounter + offset + width - 1
	return append(conditions, fmt.Sprintf("%s <= %d", column, finalKey)), finalKey+width < maxKey && factor*first+offset > -maxKey && finalCounter+counter.step < maxKey
}
