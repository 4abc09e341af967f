package decompose

// This file proves that SQL treats each value of an expression on its own.
//
// Let L be any set of values. The proof starts by restricting one table, the root,
// to the rows whose value is in L. That selects the part of the result that belongs
// to L, if no block between the root and the result combines different values.
// Each further step restricts another item without changing that result, because
// an equality ties its rows to an item that is already restricted.

import (
	"cmp"
	"slices"

	"github.com/pgland/pgland/internal/catalog"
)

// fact says that the values of term are NULL or in L. If table is set, they are
// instead keys of the rows of table whose rowValue is in L.
type fact struct {
	term
	table    *catalog.Table
	rowValue term
}

// links is the proof for one root.
type links struct {
	*partitionedTree
	// pendingFacts are those of facts from which nothing was derived yet.
	facts, pendingFacts []fact
	// values has the expression of each table that is restricted.
	values map[*item]link
}

type link struct {
	term
	// includesNulls is false if only an equality ties the rows to a partition.
	includesNulls bool
	// isImplied means that a condition of the table's own block has the restriction's effect.
	isImplied bool
}

func (t *partitionedTree) link(root term) *links {
	l := &links{partitionedTree: t, values: map[*item]link{}}
	l.restrict(link{term: root, includesNulls: true})
	for len(l.pendingFacts) > 0 {
		known := l.pendingFacts[0]
		l.pendingFacts = l.pendingFacts[1:]
		// An expression on a row of NULLs can have any value.
		if known.item.isNullable && known.column == "" {
			continue
		}
		for _, current := range t.items {
			for _, pair := range current.equalities {
				if pair.other == known.term {
					l.require(fact{pair.own, known.table, known.rowValue}, true)
				}
			}
		}
		if owner := known.item.block.owner; owner != nil && owner.block != nil {
			for _, name := range owner.columns {
				if defined, ok := t.resolveTerm(owner.getColumn(name).getDefinition(), owner.subquery.scope); name != "" && ok && defined == known.term {
					l.addFact(fact{owner.getColumn(name), known.table, known.rowValue})
				}
			}
		}
	}
	return l
}

func (l *links) addFact(added fact) {
	if !slices.Contains(l.facts, added) {
		l.facts, l.pendingFacts = append(l.facts, added), append(l.pendingFacts, added)
	}
}

func (l *links) restrict(added link) {
	if _, isRestricted := l.values[added.item]; isRestricted {
		return
	}
	l.values[added.item] = added
	l.addFact(fact{term: added.term})
	if table := added.item.reference.table; len(table.Key) == 1 {
		l.addFact(fact{added.item.getColumn(table.Key[0]), table, term{formula: added.formula, column: added.column}})
	}
}

// require restricts the tables behind an item whose rows matter only if they satisfy required.
func (l *links) require(required fact, isImplied bool) {
	if required.item.reference != nil {
		if required.table == nil {
			l.restrict(link{term: required.term, isImplied: isImplied})
		} else if value, ok := required.getRowValue(required.term); ok {
			l.restrict(link{term: value, includesNulls: true, isImplied: isImplied})
		}
		return
	}
	subquery, definition := required.item.subquery, required.getDefinition()
	if definition == nil {
		return
	}
	if inner, ok := l.resolveTerm(definition, subquery.scope); ok && l.isSeparable(subquery, inner) {
		l.require(fact{inner, required.table, required.rowValue}, false)
	} else if key, ok := l.resolveTerm(cmp.Or(l.getSelectedValue(definition), definition), subquery.scope); ok {
		// A row that has one of those keys comes from rows with that key's value.
		if value, ok := required.getRowValue(key); ok && l.isSeparable(subquery, value) {
			l.restrict(link{term: value, includesNulls: true})
		}
	}
}

// getRowValue returns f.rowValue for the item of key, if that is the key of f.table.
func (f fact) getRowValue(key term) (value term, ok bool) {
	if f.table == nil || key.item.reference == nil || key.item.reference.table != f.table || key.column != f.table.Key[0] {
		return term{}, false
	}
	return term{key.item, f.rowValue.formula, f.rowValue.column}, true
}

// findRoute returns an equality of columns that ties unlinked to a linked table, or nil.
func (l *links) findRoute(unlinked *item) *Route {
	for _, pair := range unlinked.equalities {
		if linked, isLinked := l.values[pair.other.item]; isLinked && pair.own.column != "" && pair.other.column != "" {
			return &Route{Table: linked.item.reference.table, Key: pair.own.formula, OtherKey: pair.other.formula, Value: linked.formula}
		}
	}
	return nil
}

// listSources returns nil if different texts could be one value.
func (l *links) listSources() (sources []Source) {
	for _, use := range l.listReadTables() {
		source := Source{Table: use.table, Columns: l.listReadColumns(use)}
		if slices.ContainsFunc(use.table.Columns, func(column catalog.Column) bool {
			return !column.IsDeterministic && slices.Contains(source.Columns, column.Name)
		}) {
			return nil
		}
		if index := slices.IndexFunc(l.items, func(candidate *item) bool { return candidate.reference == use }); index >= 0 {
			linked, isLinked := l.values[l.items[index]]
			if source.Value, source.Filters = linked.formula, slices.Clone(l.items[index].filters); isLinked && !linked.includesNulls {
				source.Filters = append(source.Filters, "("+source.Value+") IS NOT NULL")
			} else if !isLinked {
				source.Route = l.findRoute(l.items[index])
			}
		}
		sources = append(sources, source)
	}
	return sources
}
