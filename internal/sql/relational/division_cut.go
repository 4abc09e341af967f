package relational

import "slices"

// Cut is a subtree that was removed from a [Division], so that its rows can be kept in a table.
type Cut struct {
	// Part is a query for those rows.
	Part *Division
	// Read takes the subtree's position. It needs a Source.
	Read *Read
	// A cut of an aggregate has one row for each row of the aggregate's input. Its Source may
	// add up the SumColumns of rows that are equal in ClassColumns, which begin with GroupColumns.
	GroupColumns []string
	ClassColumns []string
	SumColumns   []string
}

// CutTotals cuts each aggregate that has only exact sums and counts. It cuts one with
// groups only if needsTotals is true for a read below it.
func (d *Division) CutTotals(needsTotals func(*Read) bool) []Cut {
	var cuts []Cut
	d.rows = replaceOperators(d.rows, func(source operator) operator {
		summary, isAggregate := source.(*aggregate)
		if !isAggregate || summary.totals == nil || isCorrelated(summary) || !areCanonical(summary.groupColumns) {
			return nil
		}
		converted := summary.totals.convertInput(&State{}, selection{from: "(SELECT)"})
		part := d.newPart(summary.child, unite(summary.groupColumns, listReferences(summary.listExpressions()...)),
			expression{"SELECT pgland_part.* FROM " + sourceName + ", LATERAL " + converted.from + " pgland_part"})
		if len(summary.groupColumns) > 0 && !slices.ContainsFunc(part.ListReads(), needsTotals) {
			return nil
		}
		classes, sums := summary.totals.listKeptColumns()
		kept := newCutScan(slices.Concat(classes, sums))
		cuts = append(cuts, Cut{part, d.getRead(kept), listNames(summary.groupColumns), listNames(classes), listNames(sums)})
		return newAggregate(addUpClasses(kept, classes, sums), summary.groupColumns, mapSlice(summary.totals.listCalls(), func(call aggregateCall) aggregateCall {
			return aggregateCall{definition: definition{column: call.column, value: expression{"(SELECT " + formatTotal(call) + ")"}}}
		}))
	})
	return cuts
}

// addUpClasses is totals.addUp as operators. The last of sums is the row count.
func addUpClasses(source operator, classes, sums []*column) operator {
	calls := mapSlice(sums, func(sum *column) aggregateCall {
		return aggregateCall{definition: definition{column: sum, value: expression{"pg_catalog.sum", sum}}}
	})
	return newFilter(newAggregate(source, classes, calls), predicate{value: expression{sums[len(sums)-1], " OPERATOR(pg_catalog.<>) 0"}})
}

// CutUndivided cuts each subtree that would be evaluated whole for every part of d.
func (d *Division) CutUndivided() []Cut {
	var cuts []Cut
	d.rows = replaceOperators(d.rows, func(source operator) operator {
		if !isUndivided(source) {
			return nil
		}
		columns := listUsed(source.listColumns())
		limited, isTop := source.(*top)
		if isTop && limited.limit[0] == existenceLimit {
			columns = nil
		}
		part := d.newPart(source, columns, expression{selection{from: sourceName}.formatQuery(listNames(columns))})
		if len(part.ListReads()) == 0 {
			return nil
		}
		kept := newCutScan(columns)
		cuts = append(cuts, Cut{Part: part, Read: d.getRead(kept)})
		if isTop {
			return newSort(kept, limited.order, nil)
		}
		return kept
	})
	return cuts
}

func isUndivided(source operator) bool {
	switch source := source.(type) {
	case *top:
		return true
	case *stored:
		return !isOrdered(source) // A table keeps no order.
	case *window:
		return len(source.partitionColumns) == 0 && !isCorrelated(source) && !isOrdered(source)
	default:
		return false
	}
}

// HasArbitraryRows reports whether two evaluations of d in one state can choose different rows.
func (d *Division) HasArbitraryRows() bool {
	return !(&Tree{rows: d.rows, plan: &statementPlan{isDivisible: true}}).IsDivisible()
}

// newCutScan returns a scan of a relation whose columns have the names of columns.
func newCutScan(columns []*column) *scan {
	attributes := mapSlice(columns, func(column *column) attribute {
		return attribute{Name: column.name, Type: column.dataType, IsInFeed: true}
	})
	input := &Input{Kind: InputTemporary, relation: &relation{Columns: attributes, IndexedColumns: listNames(columns[:min(1, len(columns))])}}
	for _, name := range systemColumns {
		input.relation.Columns = append(input.relation.Columns, attribute{Name: name})
	}
	return &scan{node: newNode(nil), input: input, includesChildren: true, columns: columns}
}

// replaceOperators replaces each topmost operator of root's subtree for which replace returns another.
func replaceOperators(root operator, replace func(operator) operator) operator {
	replacement := replace(root)
	if replacement != nil {
		return replacement
	}
	for _, subquery := range listParts[*subquery](root.listExpressions()...) {
		subquery.plan = replaceOperators(subquery.plan, replace)
	}
	children := mapSlice(root.getNode().children, func(child operator) operator { return replaceOperators(child, replace) })
	root.getNode().children = children
	switch root := root.(type) {
	case *filter:
		root.child = children[0]
	case *project:
		root.child = children[0]
	case *aggregate:
		root.child = children[0]
	case *window:
		root.child = children[0]
	case *sort:
		root.child = children[0]
	case *top:
		root.child = children[0]
	case *stored:
		root.child = children[0]
	case *join:
		root.left = children[0]
		root.right = children[1]
	}
	return root
}
