package relational

import (
	"slices"

	"github.com/pgland/pgland/internal/base/sliceset"
)

type joinKind string

// A right join is lowered to a left join.
const (
	innerJoin joinKind = "INNER"
	leftJoin  joinKind = "LEFT"
	fullJoin  joinKind = "FULL"
)

// join combines two inputs. If right refers to the columns of left, the join is lateral.
type join struct {
	node
	kind       joinKind
	left       operator
	right      operator
	predicates []predicate
}

func newJoin(kind joinKind, left, right operator, predicates []predicate) *join {
	values := listPredicateValues(predicates)
	markUsed(listDependencies(values...)...)
	return &join{node: newNode([]operator{left, right}, values...), kind: kind, left: left, right: right, predicates: predicates}
}

func (j *join) listColumns() []*column {
	return slices.Concat(j.left.listColumns(), j.right.listColumns())
}

func (j *join) listExpressions() []expression { return listPredicateValues(j.predicates) }

func (j *join) isLateral() bool {
	return sliceset.ContainsAny(j.left.listColumns(), j.right.getNode().outerColumns)
}

// chooseKey omits the key of a side that has at most one row for each row of the other.
func (j *join) chooseKey() key {
	left := j.left.chooseKey()
	if j.isLateral() {
		return key{columns: left.columns}
	}
	right := j.right.chooseKey()
	switch {
	case j.kind != fullJoin && j.equatesKey(j.right, right):
		return left
	case j.kind == leftJoin:
		return key{columns: left.columns}
	case j.kind == innerJoin && j.equatesKey(j.left, left):
		return right
	}
	return key{columns: slices.Concat(left.columns, right.columns), isUnique: left.isUnique && right.isUnique}
}

func (j *join) equatesKey(side operator, sideKey key) bool {
	equated := mapSlice(j.predicates, func(condition predicate) *column {
		inner, _ := condition.splitEquality(side.listColumns())
		return inner.getColumn()
	})
	return sideKey.isUnique && sliceset.ContainsAll(equated, sideKey.columns)
}

// combine joins rows, which are rows of side, with the rows of the other side that match restrictions.
func (j *join) combine(state *State, kind joinKind, side operator, rows selection, restrictions []restriction) selection {
	partner := j.getPartner(side)
	outer := outerRows{selection: rows, source: side}
	if j.isLateral() {
		state = state.withOuterRows(outer)
	} else {
		restrictions = slices.Concat(restrictions, outer.restrictPartners(state, partner, j.predicates))
	}
	return j.format(state, kind, rows, partner, partner.restrict(state, restrictions))
}

func (j *join) getPartner(side operator) operator {
	if side == j.left {
		return j.right
	}
	return j.left
}

func (j *join) format(state *State, kind joinKind, rows selection, partner operator, partnerRows selection) selection {
	partnerRows = partnerRows.nest(state.listOutputNames(partner), "").addPredicates(state, nil, j.predicates)
	if j.isLateral() {
		partnerRows.from = "LATERAL " + partnerRows.from
	}
	rows.from += " " + string(kind) + " JOIN " + partnerRows.from + " ON " + formatConjunction(partnerRows.conditions)
	rows.readsTables = rows.readsTables || partnerRows.readsTables
	return rows
}

// extendWithNulls adds the columns of the other side to rows, which are rows of side.
func (j *join) extendWithNulls(side operator, rows selection) selection {
	rows.from += " LEFT JOIN " + formatRows(listUsed(j.getPartner(side).listColumns()), nil).from + " ON false"
	return rows
}

func (j *join) restrict(state *State, restrictions []restriction) selection {
	leftColumns := j.left.listColumns()
	rightColumns := j.right.listColumns()
	if len(restrictions) == 0 {
		rows := j.left.restrict(state, nil)
		if j.kind == fullJoin {
			rows = rows.nest(state.listOutputNames(j.left), "")
		}
		return j.format(state, j.kind, rows, j.right, j.right.restrict(state, nil))
	}
	onLeft, notOnLeft := splitRestrictions(restrictions, func(term term) expression { return term.getValueOver(leftColumns) })
	onRight, notOnRight := splitRestrictions(restrictions, func(term term) expression { return term.getValueOver(rightColumns) })
	if j.kind == innerJoin && len(onLeft) == 0 && !j.isLateral() {
		return j.combine(state, innerJoin, j.right, j.right.restrict(state, onRight), nil).addRestrictions(state, notOnRight)
	}
	if j.kind == innerJoin {
		return j.combine(state, innerJoin, j.left, j.left.restrict(state, onLeft), onRight).addRestrictions(state, notOnLeft)
	}
	rows := j.combine(state, leftJoin, j.left, j.left.restrict(state, onLeft), nil).addRestrictions(state, notOnLeft)
	if j.kind == leftJoin {
		return rows
	}
	unmatched := j.right.restrict(state, onRight)
	partners := j.left.restrict(state, outerRows{selection: unmatched, source: j.right}.restrictPartners(state, j.left, j.predicates))
	unmatched = unmatched.addConditions("NOT EXISTS (" + partners.addPredicates(state, nil, j.predicates).formatQuery(nil) + ")")
	return uniteSelections(j.listColumns(), rows, j.extendWithNulls(j.right, unmatched).addRestrictions(state, notOnRight))
}

func (j *join) listAffectedRows(t *transition) change {
	if t.hasChangedOperand(j.listExpressions()...) {
		return change{isTotal: true}
	}
	leftKind := leftJoin
	rightKind := innerJoin
	switch j.kind {
	case innerJoin:
		leftKind = innerJoin
	case fullJoin:
		rightKind = leftJoin
	case leftJoin:
	}
	left := t.getChange(j.left)
	if j.isLateral() {
		return j.combineChange(t, leftKind, j.left, left.add(t.listMatchingRows(j.left, j.right, j.predicates)))
	}
	affected := j.combineChange(t, leftKind, j.left, left).add(j.combineChange(t, rightKind, j.right, t.getChange(j.right)))
	if leftKind == leftJoin {
		affected = affected.add(j.listAffectedUnmatchedRows(t, j.left))
	}
	if rightKind == leftJoin {
		affected = affected.add(j.listAffectedUnmatchedRows(t, j.right))
	}
	return affected
}

func (j *join) combineChange(t *transition, kind joinKind, side operator, rows change) change {
	return t.mapChange(rows, func(state *State, rows selection) selection { return j.combine(state, kind, side, rows, nil) })
}

// listAffectedUnmatchedRows covers the rows of side that gained their first partner or lost their last.
func (j *join) listAffectedUnmatchedRows(t *transition, side operator) change {
	matching := t.listMatchingRows(side, j.getPartner(side), j.predicates)
	return t.mapChange(matching, func(_ *State, rows selection) selection { return j.extendWithNulls(side, rows) })
}
