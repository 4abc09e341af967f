package decompose

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// getDefinition returns the expression of a subquery's column, or nil.
func (column term) getDefinition() *pg.Node {
	if column.item.subquery == nil {
		return nil
	}
	return column.item.subquery.query.TargetList[slices.Index(column.item.columns, column.column)].GetResTarget().Val
}

// getSelectedValue returns the argument of a plain min or max, which returns one
// of its group's values. Otherwise it returns nil.
func (t *blockTree) getSelectedValue(expression *pg.Node) *pg.Node {
	call := expression.GetFuncCall()
	if name := getFunctionName(call); (name != "min" && name != "max") || len(call.Args) != 1 || call.AggFilter != nil || call.Over != nil ||
		slices.ContainsFunc(t.schema.Functions[name], func(candidate function) bool { return !candidate.IsBuiltIn }) {
		return nil
	}
	return call.Args[0]
}

func (t *blockTree) isNotNull(value term) bool {
	if value.column == "" || value.item.isNullable {
		return false
	} else if value.item.reference != nil {
		table := value.item.reference.table
		test, _ := parseExpression(value.formula + " IS NOT NULL") // The formula is a quoted name.
		return table.Columns[table.FindColumn(value.column)].IsNotNull || slices.Contains(value.item.filters, syntax.FormatExpression(test))
	}
	definition := value.getDefinition()
	if definition == nil {
		return false
	} else if len(value.item.subquery.query.GroupClause) > 0 {
		definition = cmp.Or(t.getSelectedValue(definition), definition)
	}
	inner, ok := t.resolveTerm(definition, value.item.subquery.scope)
	return ok && t.isNotNull(inner)
}

// listKeyLists returns the lists of expressions by which b combines rows: its GROUP
// BY, DISTINCT and PARTITION BY. An empty list combines all rows, as a LIMIT does.
func (t *blockTree) listKeyLists(b *block) (lists [][]*pg.Node) {
	query := b.query
	if query == nil {
		return nil
	} else if query.LimitCount != nil || query.LimitOffset != nil {
		lists = append(lists, nil)
	}
	isGrouped := len(query.GroupClause) > 0 || query.HavingClause != nil
	for _, node := range t.listAggregates(query) {
		if call, _ := node.(*pg.FuncCall); call.GetOver() != nil {
			lists = append(lists, findPartitionClause(query, call.Over))
		} else if _, isCall := node.(*pg.FuncCall); isCall {
			isGrouped = true
		} else {
			lists = append(lists, nil)
		}
	}
	if isGrouped {
		lists = append(lists, t.replaceOutputNames(b, query.GroupClause, false))
	}
	if len(query.DistinctClause) > 0 && query.DistinctClause[0].GetNode() != nil {
		lists = append(lists, t.replaceOutputNames(b, query.DistinctClause, true))
	} else if len(query.DistinctClause) > 0 {
		var values []*pg.Node
		for _, target := range query.TargetList {
			values = append(values, target.GetResTarget().Val)
		}
		lists = append(lists, values)
	}
	return lists
}

func findPartitionClause(query *pg.SelectStmt, window *pg.WindowDef) []*pg.Node {
	for _, node := range query.WindowClause {
		if named := node.GetWindowDef(); named.Name == cmp.Or(window.Name, window.Refname) {
			return named.PartitionClause
		}
	}
	return window.PartitionClause
}

// replaceOutputNames returns keys with the expression of each output column that one
// names or numbers. It omits a key whose meaning is not certain.
func (t *blockTree) replaceOutputNames(b *block, keys []*pg.Node, prefersOutput bool) (replaced []*pg.Node) {
	targets := b.query.TargetList
	for _, key := range keys {
		qualifier, name := syntax.SplitName(key.GetColumnRef().GetFields())
		index := int(key.GetAConst().GetIval().GetIval()) - 1
		if qualifier == "" && name != "" {
			_, isInput := t.resolveColumn(key.GetColumnRef(), &nameScope{items: b.scope.items})
			if prefersOutput || !isInput {
				index = slices.IndexFunc(targets, func(target *pg.Node) bool { return getOutputName(target.GetResTarget()) == name })
			}
			hasUnknownInput := slices.ContainsFunc(b.scope.items, func(input *item) bool { return input.isIncomplete || slices.Contains(input.columns, "") })
			hasUnknownOutput := slices.ContainsFunc(targets, func(target *pg.Node) bool { return getOutputName(target.GetResTarget()) == "" })
			if (!prefersOutput && !isInput && hasUnknownInput) || (prefersOutput && index < 0 && hasUnknownOutput) {
				continue
			}
		}
		if index < 0 {
			replaced = append(replaced, key)
		} else if index < len(targets) && (name != "" || !slices.ContainsFunc(targets, isStarTarget)) {
			replaced = append(replaced, targets[index].GetResTarget().Val)
		}
	}
	return replaced
}

// isSeparable reports whether b never combines rows that differ in value. A
// condition on value can then be applied before b as well as after it.
func (t *blockTree) isSeparable(b *block, value term) bool {
	return value.item.block == b && !value.item.isNullable && !slices.ContainsFunc(t.listKeyLists(b), func(keys []*pg.Node) bool {
		return !slices.ContainsFunc(keys, func(key *pg.Node) bool {
			resolved, ok := t.resolveTerm(key, b.scope)
			return ok && resolved == value
		})
	})
}
