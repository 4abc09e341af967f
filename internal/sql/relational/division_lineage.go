package relational

import (
	"slices"

	"github.com/pgland/pgland/internal/base/sliceset"
)

// A changed row of a scan can alter only some output rows of each operator above it. Those
// are described by the row's own values for as long as the operators keep them, and then by
// the rows of another scan that an equality links to them, which in turn count as changed.
//
// Any difference between two states is a sequence of insertions and deletions of one row at
// one reference to a scan. The routes reach every key that such a step affects, because:
//
//  1. Each altered row of an operator has the values in lineage.known. Aggregates, windows and set
//     operations keep only their groups' columns. LIMIT, the nullable side of an outer join, the
//     top of a subquery and an unknown operator keep none. See vertex for the exceptions.
//  2. An edge exists only if each altered row of its target's path[exactDepth] was computed from a row
//     of the target that satisfies the equalities. That row can be of either state. Filters that
//     read other rows are ignored.
//  3. So a chain of row versions leads along the route to each affected key. Those after its last
//     changed row are present rows, and [Division.ListRoutes] has the suffix that starts at that row.
//
// Where these give no route, the route is total.

// scanPath lists the operators from a root down to one reference to a scan.
type scanPath []operator

func (p scanPath) getScan() *scan {
	source, _ := p[len(p)-1].(*scan)
	return source
}

// listScanPaths returns the paths that begin with prefix.
func listScanPaths(prefix scanPath) []scanPath {
	if prefix.getScan() != nil {
		return []scanPath{prefix}
	}
	return slices.Concat(mapSlice(listOperands(prefix[len(prefix)-1]), func(operand operator) []scanPath {
		return listScanPaths(append(slices.Clip(prefix), operand))
	})...)
}

// vertex is a set of rows of a scan. The altered rows of path[exactDepth] were computed
// from these, and not merely from their peers in a window or from their absence.
type vertex struct {
	path       scanPath
	exactDepth int
}

func newVertex(path scanPath) vertex { return vertex{path: path, exactDepth: len(path) - 1} }

// edge leads to the rows of target that satisfy all equalities with a row of its source.
type edge struct {
	target     vertex
	equalities []equality
	// matchesNull is true for the peers in a window's partition.
	matchesNull bool
}

// equality compares plain expressions over the columns of two scans.
type equality struct {
	source   expression
	operator string
	target   expression
}

// lineage follows the rows of a vertex up its path.
type lineage struct {
	vertex
	// known defines, over the scan's columns, the output columns whose values all altered rows have.
	known []definition
	edges []edge
	// hasOtherSources is true if the operator can have rows that were not computed from a row of the scan.
	hasOtherSources bool
}

func (v vertex) trace() *lineage {
	l := &lineage{vertex: v, known: mapSlice(v.path.getScan().columns, func(column *column) definition {
		return definition{column: column, value: expression{column}}
	})}
	for depth := len(v.path) - 2; depth >= 0; depth-- {
		if !slices.Contains(v.path[depth].getNode().children, v.path[depth+1]) {
			l.known = nil
			break
		}
		l.ascend(depth)
	}
	return l
}

func (l *lineage) ascend(depth int) {
	isExact := depth >= l.exactDepth
	switch parent := l.path[depth].(type) {
	case *filter:
		l.addEdges(depth, parent.predicate)
	case *project:
		l.define(parent.definitions)
	case *join:
		isPreserved := parent.kind == fullJoin || parent.kind == leftJoin && parent.left == l.path[depth+1]
		isNullable := parent.isNullableSide(l.path[depth+1])
		if !isPreserved {
			l.addEdges(depth, parent.predicates...)
		}
		l.hasOtherSources = l.hasOtherSources || isNullable
		if isNullable && !isExact {
			l.known = nil
		}
	case *aggregate:
		l.keepGroups(parent.groupColumns)
		l.hasOtherSources = l.hasOtherSources || len(parent.groupColumns) == 0
	case *window:
		if !isExact {
			l.keepGroups(parent.partitionColumns)
			l.addPeers(depth)
		}
	case *setOperation:
		l.define(parent.listConversions(slices.Index(parent.children, l.path[depth+1])))
		l.keepGroups(parent.columns)
		l.hasOtherSources = true
	case *stored:
	case *sort:
		if len(parent.limit) > 0 && !isExact {
			l.known = nil
		}
	default:
		l.known = nil
		l.hasOtherSources = true
	}
}

func (j *join) isNullableSide(side operator) bool {
	return j.kind == fullJoin || j.kind == leftJoin && side != j.left
}

// convert returns value over the scan's columns, or nil.
func (l *lineage) convert(value expression) expression {
	if !sliceset.ContainsAll(listDefinedColumns(l.known), listReferences(value)) {
		return nil
	}
	return substitute(value, l.known)
}

func (l *lineage) define(definitions []definition) {
	for _, defined := range definitions {
		value := l.convert(defined.value)
		if value != nil {
			l.known = append(l.known, definition{column: defined.column, value: value})
		}
	}
}

// keepGroups passes an operator that combines the rows that are equal in groupColumns.
func (l *lineage) keepGroups(groupColumns []*column) {
	l.known = filterSlice(l.known, func(known definition) bool {
		return slices.Contains(groupColumns, known.column) && known.column.dataType.IsCanonical
	})
}

func (l *lineage) addPeers(depth int) {
	if len(l.known) == 0 || l.hasOtherSources {
		return
	}
	l.edges = append(l.edges, edge{target: vertex{path: l.path, exactDepth: depth}, matchesNull: true, equalities: mapSlice(l.known, func(known definition) equality {
		return equality{source: known.value, operator: known.column.dataType.getEquality(), target: known.value}
	})})
}

// addEdges takes predicates of path[depth] that each altered row satisfies.
func (l *lineage) addEdges(depth int, predicates ...predicate) {
	for _, condition := range predicates {
		own, other := condition.splitEquality(listDefinedColumns(l.known))
		// A route may exchange the operands.
		isSymmetric := condition.operator == builtInEquality || condition.operator == usingOperator || isOwnEquality(own, other, condition.operator)
		target, value := l.path[:depth+1].resolve(other)
		if !isSymmetric || value == nil || slices.Equal(target.path, l.path) {
			continue
		}
		target.exactDepth = min(target.exactDepth, l.exactDepth)
		index := slices.IndexFunc(l.edges, func(known edge) bool { return slices.Equal(known.target.path, target.path) })
		if index < 0 {
			index = len(l.edges)
			l.edges = append(l.edges, edge{target: target})
		}
		// An operator between two equalities can spread the change to rows that fail the lower one.
		if l.edges[index].target.exactDepth == target.exactDepth {
			l.edges[index].equalities = append(l.edges[index].equalities, equality{source: l.convert(own), operator: condition.operator, target: value})
		}
	}
}

// resolve takes an expression of p's last operator. It returns the scan from whose
// columns alone that is computed, and the expression over them, or else nil.
func (p scanPath) resolve(value expression) (vertex, expression) {
	for depth, ancestor := range slices.Backward(p) {
		child := findProvider(ancestor, value)
		if child == nil {
			continue
		}
		exactDepth := depth
		if canAlterOtherRows(ancestor, child) {
			exactDepth++
		}
		path := append(slices.Clone(p[:depth+1]), child)
		for value != nil && path.getScan() == nil {
			child, value = descend(child, value)
			path = append(path, child)
		}
		return vertex{path: path, exactDepth: exactDepth}, value
	}
	return vertex{}, nil
}

// canAlterOtherRows reports whether the value of an expression of parent for one
// row of child can alter output rows that were not computed from that row.
func canAlterOtherRows(parent, child operator) bool {
	switch parent := parent.(type) {
	case *filter, *project, *aggregate:
		return false
	case *join:
		return parent.isNullableSide(child)
	default:
		return true
	}
}

// findProvider returns the child of parent that has all the columns of value, or nil.
func findProvider(parent operator, value expression) operator {
	references := listReferences(value)
	for _, child := range parent.getNode().children {
		if len(references) > 0 && sliceset.ContainsAll(child.listColumns(), references) {
			return child
		}
	}
	return nil
}

// descend converts value from the output of parent to that of a child, or returns a nil expression.
func descend(parent operator, value expression) (operator, expression) {
	projection, isProjection := parent.(*project)
	if isProjection {
		value = substitute(value, projection.definitions)
	}
	child := findProvider(parent, value)
	isValid := child != nil
	switch parent := parent.(type) {
	case *aggregate:
		isValid = isValid && areCanonical(listReferences(value))
	case *join:
		// Another expression could have a value for a row without a partner.
		isValid = isValid && (parent.kind == innerJoin || parent.kind == leftJoin && child == parent.left || value.isColumnOrItsText())
	}
	if !isValid {
		return nil, nil
	}
	return child, value
}
