package grammartest

import (
	"fmt"
	"os"
	"slices"
	"strings"
)

// value is a column, variable or parameter that an expression can name.
type value struct {
	sql    string
	family *family
}

// scope says what an expression may use.
type scope struct {
	values []value
	// isImmutable excludes everything that depends on settings or on the time.
	isImmutable bool
	// relations are what subqueries may read.
	relations []*table
	// allowsReadingFunctions admits the functions that read tables.
	allowsReadingFunctions bool
	// allowsImages admits pgland_old and pgland_new.
	allowsImages bool
	// isExecutedOnce is false in a loop and in a trigger.
	isExecutedOnce bool
}

func (s scope) addValues(values ...value) scope {
	s.values = slices.Concat(s.values, values)
	return s
}

func (s scope) replaceValues(values []value) scope {
	s.values = values
	return s
}

func filterValues(values []value, f *family) []value {
	return filterItems(values, func(candidate value) bool { return candidate.family == f })
}

func filterOrderedValues(values []value) []value {
	return filterItems(values, func(candidate value) bool { return isOrderedFamily(candidate.family) })
}

func (g *generator) canScan(s scope) bool { return g.scanBudget > 0 && len(s.relations) > 0 }

// generateExpression returns an expression of family f with at most depth levels of
// operators. A cast can follow it without further parentheses.
func (g *generator) generateExpression(f *family, s scope, depth int) string {
	leaf := g.generateLeaf(f, s)
	if depth <= 0 || g.drawPercent(25) {
		return leaf
	}
	expandOneOf := func(templates ...string) func() string {
		return func() string { return g.expandTemplate(pickItem(g, templates), s, depth-1) }
	}
	own := "$" + f.name
	stable := filterItems(f.stable, g.hasFeature)
	calls := g.listCallTemplates(s)
	expression := g.expandRule([]production{
		{"", 10, true, expandOneOf(f.immutable...)},
		{"stable expression", 4, !s.isImmutable && len(stable) > 0, expandOneOf(stable...)},
		{"conditional", 2, true, expandOneOf("(CASE WHEN $boolean THEN "+own+" ELSE "+own+" END)", "COALESCE("+own+", "+own+")")},
		{"comparing conditional", 1, !f.isUnordered, expandOneOf(
			"GREATEST("+own+", "+own+")", "(CASE $same WHEN $same THEN "+own+" END)", "NULLIF("+own+", "+own+")::"+f.sqlType)},
		{"", 4, f == integerFamily && len(calls) > 0, expandOneOf(calls...)},
		{"scalar subquery", 3, !f.isUnordered && g.canScan(s), func() string { return g.generateScalarSubquery(f, s) }},
	})
	g.simplifications = append(g.simplifications, Simplification{expression, leaf})
	return expression
}

func (g *generator) generateLeaf(f *family, s scope) string {
	candidates := filterValues(s.values, f)
	if len(candidates) > 0 && g.drawPercent(75) {
		return pickItem(g, candidates).sql
	}
	if g.drawPercent(3) {
		return "NULL::" + f.sqlType
	}
	return g.generateLiteral(f)
}

// pickScopeFamily prefers the families of the values in s.
func (g *generator) pickScopeFamily(s scope, isAllowed func(*family) bool) *family {
	candidates := filterItems(s.values, func(candidate value) bool { return isAllowed(candidate.family) })
	if len(candidates) > 0 && g.drawPercent(85) {
		return pickItem(g, candidates).family
	}
	return g.pickFamily(isAllowed)
}

// expandTemplate replaces the placeholders that [family] describes.
func (g *generator) expandTemplate(template string, s scope, depth int) string {
	same := g.pickScopeFamily(s, isOrderedFamily)
	return os.Expand(template, func(name string) string {
		switch name {
		case "same":
			return g.generateExpression(same, s, depth)
		case "any":
			return g.generateExpression(g.pickScopeFamily(s, isAnyFamily), s, depth)
		}
		return g.generateExpression(getFamily(name), s, depth)
	})
}

// generatePredicate returns a condition that mostly depends on rowValues, which s need not have.
func (g *generator) generatePredicate(rowValues []value, s scope) string {
	s = s.addValues(rowValues...)
	ordered := filterOrderedValues(rowValues)
	predicate := g.expandRule([]production{
		{"", 8, len(ordered) > 0, func() string { return g.generateComparison(pickItem(g, ordered)) }},
		{"", 4, true, func() string { return g.expandTemplate(pickItem(g, booleanFamily.immutable), s, g.drawInteger(0, 2)) }},
		{"", 2, true, func() string {
			return "(" + g.generatePredicate(rowValues, s) + g.pickText(" AND ", " OR ", " OR NOT ") + g.generatePredicate(rowValues, s) + ")"
		}},
		{"semi join", 3, g.canScan(s), func() string {
			source := g.generateSource(s)
			return fmt.Sprintf("(%sEXISTS (SELECT FROM %s%s))", g.drawText(40, "NOT "), source.sql, g.generateCorrelation(rowValues, source, s))
		}},
		{"quantified subquery", 3, g.canScan(s) && len(ordered) > 0, func() string {
			left := pickItem(g, ordered)
			operator := g.pickText("IN", "IN", "IN", "NOT IN", "> ANY", "<= ALL")
			return fmt.Sprintf("(%s %s (%s))", left.sql, operator, g.generateQuery(shape{families: []*family{left.family}}, pickItem(g, []scope{s, s.replaceValues(nil)})))
		}},
	})
	g.simplifications = append(g.simplifications, Simplification{predicate, "true"})
	return predicate
}

// generateComparison compares left with constants.
func (g *generator) generateComparison(left value) string {
	template := g.pickText("< $x", "<= $x", "> $x", ">= $x", "<> $x", "= $x", "IN ($x, $x, $x)", "BETWEEN SYMMETRIC $x AND $x", "IS DISTINCT FROM $x")
	return "(" + left.sql + " " + os.Expand(template, func(string) string { return g.generateLiteral(left.family) }) + ")"
}

// generateJoinCondition mostly returns an equality of one of leftValues and one of rightValues.
func (g *generator) generateJoinCondition(leftValues, rightValues []value, s scope) string {
	candidates := filterItems(filterOrderedValues(rightValues), func(right value) bool { return len(filterValues(leftValues, right.family)) > 0 })
	if len(candidates) == 0 || g.drawFeature("expression join", 15) {
		left := g.generateExpression(integerFamily, s.replaceValues(leftValues), 1)
		return left + g.pickText(" = ", " = ", " < ") + g.generateExpression(integerFamily, s.replaceValues(rightValues), 1)
	}
	// The first value of a table is its key.
	right := pickItem(g, []value{candidates[0], pickItem(g, candidates)})
	return pickItem(g, filterValues(leftValues, right.family)).sql + " = " + right.sql
}

// generateCorrelation returns a WHERE clause that links inner to outerValues.
func (g *generator) generateCorrelation(outerValues []value, inner source, s scope) string {
	if len(outerValues) == 0 || g.drawPercent(15) {
		return g.generateWhere(inner, s)
	}
	clause := " WHERE " + g.generateJoinCondition(outerValues, inner.values, s)
	if g.drawPercent(35) {
		clause += " AND " + g.generatePredicate(inner.values, s)
	}
	return clause
}

func (g *generator) generateScalarSubquery(f *family, s scope) string {
	inner := g.generateSource(s)
	innerScope := s.replaceValues(inner.values)
	return "(" + g.expandRule([]production{
		{"", 4, len(inner.key) > 0, func() string {
			return fmt.Sprintf("SELECT %s FROM %s WHERE %s", g.generateExpression(f, innerScope, 1), inner.sql, g.generateKeyLookup(inner, s))
		}},
		{"", 4, len(f.aggregates) > 0 && (!g.isRowWise || g.hasFeature("global aggregate")), func() string {
			return fmt.Sprintf("SELECT %s FROM %s%s", g.generateAggregate(f, innerScope, ""), inner.sql, g.generateCorrelation(s.values, inner, s))
		}},
		{"", 1, true, func() string {
			output := f.formatCanonical(g.generateExpression(f, innerScope, 1))
			return fmt.Sprintf("SELECT %s FROM %s%s%s LIMIT 1", output, inner.sql, g.generateCorrelation(s.values, inner, s), g.generateTotalOrder(1))
		}},
	}) + ")::" + f.sqlType
}

// generateKeyLookup returns a condition that at most one row of keyed satisfies for each row of s.
func (g *generator) generateKeyLookup(keyed source, s scope) string {
	var equalities []string
	for _, part := range keyed.key {
		equalities = append(equalities, part.sql+" = "+g.generateLeaf(part.family, s))
	}
	return strings.Join(equalities, " AND ")
}
