package decompose

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/proposal/syntax"
)

var (
	summedTypes = []uint32{pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.NumericOID}
	// summaryKeyTypes have no two values that are equal but can be told apart.
	summaryKeyTypes = []uint32{pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.TextOID, pgtype.VarcharOID, pgtype.UUIDOID, pgtype.DateOID, pgtype.BoolOID}
)

// Summary is a part of a statement that reads one table only through sum and count.
// It gives the same result if it reads Totals instead: those sums and counts for each
// combination of the other columns that it uses.
type Summary struct {
	Totals *Grouping

	// marker stands for the query of Totals in template, and with an index for the type of a sum.
	marker, template string
}

// FindSummary returns the first Summary of a table that isSought selects, or nil.
func (s *Schema) FindSummary(sql string, isSought func(*catalog.Table) bool) *Summary {
	for index := 0; ; index++ {
		t, err := s.parsePartitioned(sql)
		if err != nil || index == len(t.items) || t.root.GetSelectStmt() != nil || checkDeparsing(t.root) != nil {
			return nil
		} else if _, err := s.newPurityChecker().checkTree(t.root); err != nil {
			return nil
		}
		if read := t.items[index]; read.reference != nil && isSought(read.reference.table) && read.block.query != nil && len(read.block.scope.items) == 1 {
			if summary := t.summarize(read); summary != nil {
				return summary
			}
		}
	}
}

// summarize changes the tree, also if it returns nil.
func (t *partitionedTree) summarize(read *item) *Summary {
	query, table := read.block.query, read.reference.table
	summary := &Summary{marker: newMarker()}
	results := &pg.SelectStmt{TargetList: query.TargetList, HavingClause: query.HavingClause, SortClause: query.SortClause}
	calls := t.listAggregates(results)
	if len(calls) == 0 || len(calls) != len(t.listAggregates(query)) || syntax.Contains(results, isSubLink) {
		return nil
	} else if traits, _ := t.schema.newPurityChecker().checkTree(query); traits.GeneratesValues {
		return nil
	}
	var totals, scales []string
	replacements := map[*pg.FuncCall]*pg.Node{}
	for index, node := range calls {
		call, _ := node.(*pg.FuncCall)
		argument, total, ok := t.formatTotal(call, read)
		if !ok {
			return nil
		}
		replacement := fmt.Sprintf("coalesce(pg_catalog.sum(%s), 0)::pg_catalog.int8", formatValueName(index))
		if getFunctionName(call) == "sum" {
			// A sum has the greatest scale of its values, which no subtraction would lower again.
			scales = append(scales, "pg_catalog.scale(("+argument+")::pg_catalog.numeric)")
			replacement = fmt.Sprintf("pg_catalog.sum(%s)::%s_%d_end", formatValueName(index), summary.marker, index)
		}
		totals = append(totals, total+" AS "+formatValueName(index))
		replacements[call], _ = parseExpression(replacement) // It has none of the statement's text.
	}
	for _, target := range query.TargetList {
		target.GetResTarget().Name = getOutputName(target.GetResTarget())
	}
	replaceNodes(results, func(node *pg.Node) *pg.Node { return replacements[node.GetFuncCall()] })
	// The conditions on the row alone are read.filters.
	query.WhereClause, _ = joinConditions(slices.DeleteFunc(listConjuncts(query.WhereClause), func(conjunct *pg.Node) bool {
		filter, ok := t.resolveTerm(conjunct, read.block.scope)
		return ok && filter.item == read
	}))
	keys, ok := listSummaryKeys(query, read)
	if !ok || (len(keys) == 0 && len(query.GroupClause) > 0) {
		return nil
	}
	sql := fmt.Sprintf("SELECT %s FROM %s WHERE (%s)", strings.Join(slices.Concat(keys, totals), ", "), table.QualifiedName,
		strings.Join(append(read.filters, "true"), ") AND ("))
	if groups := slices.Concat(keys, scales); len(groups) > 0 {
		sql += " GROUP BY " + strings.Join(groups, ", ")
	}
	relation := read.reference.node
	relation.Catalogname, relation.Schemaname, relation.Relname, relation.Inh, relation.Alias = "", "", summary.marker+"_totals", true, &pg.Alias{Aliasname: read.alias}
	var groupingError, formatError error
	summary.Totals, groupingError = t.schema.AnalyzeGrouping(sql)
	if summary.template, formatError = syntax.FormatStatement(t.root); cmp.Or(groupingError, formatError) != nil || !summary.Totals.HasTotals {
		return nil
	}
	return summary
}

// formatTotal returns a plain sum or count of the rows of read, and its argument, with bare names.
func (t *partitionedTree) formatTotal(call *pg.FuncCall, read *item) (argument, total string, ok bool) {
	name, table := getFunctionName(call), read.reference.table
	if (name != "sum" && name != "count") || call.AggDistinct || call.Over != nil || len(call.AggOrder) > 0 || len(call.Args) > 1 {
		return "", "", false
	}
	formulas := []string{"*", "true"}
	for index, expression := range []*pg.Node{cmp.Or(call.Args...), call.AggFilter} {
		if resolved, ok := t.resolveTerm(expression, read.block.scope); ok && resolved.item == read {
			formulas[index] = resolved.formula
		} else if expression != nil {
			return "", "", false
		}
	}
	isExact := name == "count" || !containsColumn(call.Args, func(_, column string) bool {
		return !slices.Contains(summedTypes, table.Columns[table.FindColumn(column)].TypeOID)
	})
	return formulas[0], fmt.Sprintf("pg_catalog.%s(%s) FILTER (WHERE %s)", name, formulas[0], formulas[1]), isExact
}

// listSummaryKeys returns the quoted columns of read that query may still use.
func listSummaryKeys(query *pg.SelectStmt, read *item) (keys []string, ok bool) {
	table := read.reference.table
	hasObstacle := containsColumn(query, func(qualifier, name string) bool {
		index := table.FindColumn(name)
		if index < 0 || (qualifier != "" && qualifier != read.alias) {
			return name == "*" || name == read.alias || qualifier == read.alias
		} else if key := syntax.QuoteIdentifier(name); !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
		return !slices.Contains(summaryKeyTypes, table.Columns[index].TypeOID)
	})
	return keys, !hasObstacle
}

// Format returns the statement for a query that returns the rows of s.Totals.
// typeNames are those of [Grouping.FormatCheckOnTotals].
func (s *Summary) Format(totalsSQL string, typeNames []string) string {
	replacements := []string{s.marker + "_totals", "(" + totalsSQL + ")"}
	for index := range s.Totals.Aggregates {
		replacements = append(replacements, fmt.Sprintf("%s_%d_end", s.marker, index), typeNames[s.Totals.GroupCount+1+2*index])
	}
	return strings.NewReplacer(replacements...).Replace(s.template)
}

func isSubLink(node any) bool {
	_, ok := node.(*pg.SubLink)
	return ok
}
