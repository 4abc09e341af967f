package analyzer

// This file narrows "ORDER BY column LIMIT n" to the rows up to the nth one.

import (
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/footprint/filter"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// rowLimit says that only the first rowCount rows in the order of an attribute are read.
type rowLimit struct {
	attribute                   *attribute
	isDescending, hasNullsFirst bool
	rowCount                    int
}

// recordRowLimit sets firstRows if query takes the first rows of one table.
func recordRowLimit(query *pg.SelectStmt, output *relation, level *scope) {
	if len(query.SortClause) == 0 || len(level.relations) != 1 || !level.relations[0].isTable || query.FromClause[0].GetRangeVar() == nil ||
		len(query.DistinctClause)+len(query.GroupClause) > 0 || query.HavingClause != nil || query.LimitOffset != nil && query.LimitOffset.GetAConst().GetIval() == nil {
		return
	}
	// A call could be an aggregate, or change the number of rows.
	hasCall := syntax.Contains(slices.Concat(query.TargetList, query.SortClause), func(node any) bool {
		switch node.(type) {
		case *pg.FuncCall, *pg.JsonAggConstructor, *pg.SubLink:
			return true
		}
		return false
	})
	order, sole := query.SortClause[0].GetSortBy(), level.relations[0].base
	reference := order.Node.GetColumnRef()
	if hasCall || reference == nil || order.SortbyDir == pg.SortByDir_SORTBY_USING || query.LimitCount.GetAConst().GetIval().GetIval() <= 0 || sole.table.HasRowSecurity {
		return
	}
	sorted := level.resolve(reference)
	if _, name := syntax.SplitName(reference.Fields); len(reference.Fields) == 1 && (output.isOpen() || output.findColumn(name) != nil) {
		sorted = output.getColumn(name)
	}
	if sorted.access != sole || !sorted.attribute.class.IsOrdered() {
		return
	}
	isDescending := order.SortbyDir == pg.SortByDir_SORTBY_DESC
	sole.firstRows = &rowLimit{
		attribute: sorted.attribute, isDescending: isDescending,
		hasNullsFirst: order.SortbyNulls == pg.SortByNulls_SORTBY_NULLS_FIRST || isDescending && order.SortbyNulls != pg.SortByNulls_SORTBY_NULLS_LAST,
		rowCount:      int(query.LimitCount.GetAConst().GetIval().Ival) + max(0, int(query.LimitOffset.GetAConst().GetIval().GetIval())),
	}
}

// probeFirstRows narrows current.rows, which must be exact, to the first rows, and
// probes them. The bound is valid because the baseline itself has enough rows.
func (p *prober) probeFirstRows(current *access, joined []string) {
	limit, allRows := current.firstRows, current.rows
	if limit.rowCount > p.limits.MaxProbeRows {
		return
	}
	name, class := limit.attribute.Name, limit.attribute.class
	direction, nulls, operator, nullRows := "ASC", "LAST", filter.OperatorLessEqual, filter.None()
	if limit.isDescending {
		direction, operator = "DESC", filter.OperatorGreaterEqual
	}
	if limit.hasNullsFirst {
		nulls, nullRows = "FIRST", filter.New(name, class, filter.OperatorIsNull)
	}
	p.tryQuery(fmt.Sprintf("SELECT %[1]s FROM %s WHERE %s ORDER BY %[1]s %[4]s NULLS %s OFFSET %d LIMIT 1",
		syntax.QuoteIdentifier(name), current.table.QualifiedName, allRows.FormatSQL(), direction, nulls, limit.rowCount-1), func(rows pgx.Rows) bool {
		if bound, ok := class.Canonicalize(rows.RawValues()[0]); ok && rows.RawValues()[0] != nil {
			current.rows = filter.And(allRows, filter.Or(filter.New(name, class, operator, string(bound)), nullRows))
		}
		return true
	})
	if p.probeSource(current, joined); current.probe == nil || current.probe.rowCount < limit.rowCount {
		if current.rows.CountComparisons() != allRows.CountComparisons() {
			current.rows, current.probe, current.probeFailure = allRows, nil, ""
		}
	}
}
