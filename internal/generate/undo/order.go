package undo

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/control/rowlog"
	"github.com/pgland/pgland/model"
)

// operationOrder frees unique values before it uses them, also in an index on an expression.
var operationOrder = []model.Operation{model.OperationDelete, model.OperationUpdate, model.OperationInsert}

// group is the changes that one statement can make.
type group struct {
	table     *table
	operation model.Operation
	// assignedColumns identifies the columns of an update if the table has a trigger with UPDATE OF, which
	// distinguishes an assignment of a column's own value from none. Otherwise it is empty.
	assignedColumns string
}

// step is one statement.
type step struct {
	group
	changes []*change
}

func listStepChanges(steps []step) (changes []*change) {
	for _, current := range steps {
		changes = append(changes, current.changes...)
	}
	return changes
}

// node is a change in the dependency graph.
type node struct {
	*change
	successors       []*node
	predecessorCount int
	// minStep is the index of the first step that can have it.
	minStep int
	// laterNodes are the successors that cannot be in the same statement.
	laterNodes  []*node
	isScheduled bool
}

func (n *node) getGroup() group {
	result := group{table: n.table, operation: n.getOperation()}
	if result.operation == model.OperationUpdate && n.table.hasColumnTriggers() {
		result.assignedColumns = n.table.formatColumns(slices.Sorted(slices.Values(n.columns)), ", ", "{column}")
	}
	return result
}

func addEdge(first, second *node) {
	if first != nil && second != nil && first != second {
		first.successors = append(first.successors, second)
		second.predecessorCount++
	}
}

// valueIndex finds the change that adds or removes a value of a table's unique columns.
type valueIndex struct {
	nodesByTable map[*table][]*node
	adders       map[version]*node
	removers     map[version]*node
	isIndexed    map[version]bool
	// ignoresSpelling makes values match by normalizeValue. A wrong match only orders two statements.
	ignoresSpelling bool
}

func newValueIndex(nodesByTable map[*table][]*node) valueIndex {
	return valueIndex{nodesByTable: nodesByTable, adders: map[version]*node{}, removers: map[version]*node{}, isIndexed: map[version]bool{}}
}

// findNodes looks for the values that row has in rowColumns among the columns of target.
func (v *valueIndex) findNodes(target *table, columns []string, row model.Row, rowColumns []string) (adder, remover *node) {
	getKey := func(row model.Row, rowColumns []string) (version, bool) {
		values, hasValues := rowlog.GetValues(row, rowColumns)
		for index := 0; v.ignoresSpelling && index < len(values); index++ {
			values[index] = normalizeValue(values[index])
		}
		return version{target.QualifiedName, rowlog.FormatKey(columns, values)}, hasValues
	}
	columnsKey := version{target.QualifiedName, rowlog.FormatKey(columns, columns)}
	if !v.isIndexed[columnsKey] {
		v.isIndexed[columnsKey] = true
		for _, n := range v.nodesByTable[target] {
			if key, hasValues := getKey(n.original, columns); hasValues && n.changesAny(columns) {
				v.adders[key] = n
			}
			if key, hasValues := getKey(n.landed, columns); hasValues && n.changesAny(columns) {
				v.removers[key] = n
			}
		}
	}
	key, _ := getKey(row, rowColumns)
	return v.adders[key], v.removers[key]
}

// normalizeValue removes letter case, padding, a UTC offset, a time of midnight and a fraction's trailing zeros.
func normalizeValue(value string) string {
	value = strings.TrimSuffix(strings.TrimRight(strings.ToLower(value), " "), "+00")
	if strings.Contains(value, ".") {
		return strings.TrimSuffix(strings.TrimRight(value, "0"), ".")
	}
	return strings.TrimSuffix(value, " 00:00:00")
}

func indexChanges(changes []*change) (nodes []*node, index valueIndex) {
	index = newValueIndex(map[*table][]*node{})
	for _, change := range changes {
		n := &node{change: change}
		nodes = append(nodes, n)
		index.nodesByTable[n.table] = append(index.nodesByTable[n.table], n)
	}
	return nodes, index
}

// buildGraph orders changes as foreign keys and unique indexes require.
func buildGraph(changes []*change) []*node {
	nodes, index := indexChanges(changes)
	for _, n := range nodes {
		for _, key := range n.table.foreignKeys {
			if !n.changesAny(key.Columns) || index.nodesByTable[key.parent] == nil {
				continue
			}
			parentAdder, _ := index.findNodes(key.parent, key.ReferencedColumns, n.original, key.Columns)
			_, parentRemover := index.findNodes(key.parent, key.ReferencedColumns, n.landed, key.Columns)
			addEdge(parentAdder, n)
			if parentRemover != parentAdder {
				addEdge(n, parentRemover)
			} else if parentAdder != nil && key.OnUpdate == actionCascade {
				n.cascadedColumns = append(n.cascadedColumns, key.Columns...)
			}
		}
		for _, columns := range n.table.uniqueColumns {
			if !n.changesAny(columns) {
				continue
			}
			_, remover := index.findNodes(n.table, columns, n.original, columns)
			if remover != nil && remover != n {
				addEdge(remover, n)
				remover.laterNodes = append(remover.laterNodes, n)
			}
		}
	}
	return nodes
}

// addSimilarReferences orders the changes whose reference has no exact match by a key that can equal it with another text, as under citext.
func addSimilarReferences(nodes []*node) {
	nodesByTable := map[*table][]*node{}
	for _, n := range nodes {
		nodesByTable[n.table] = append(nodesByTable[n.table], n)
	}
	exact := newValueIndex(nodesByTable)
	similar := newValueIndex(nodesByTable)
	similar.ignoresSpelling = true
	for _, n := range nodes {
		for _, key := range n.table.foreignKeys {
			if !n.changesAny(key.Columns) || nodesByTable[key.parent] == nil {
				continue
			}
			exactAdder, _ := exact.findNodes(key.parent, key.ReferencedColumns, n.original, key.Columns)
			_, exactRemover := exact.findNodes(key.parent, key.ReferencedColumns, n.landed, key.Columns)
			adder, _ := similar.findNodes(key.parent, key.ReferencedColumns, n.original, key.Columns)
			_, remover := similar.findNodes(key.parent, key.ReferencedColumns, n.landed, key.Columns)
			if exactAdder == nil && adder != remover {
				addEdge(adder, n)
			}
			if exactRemover == nil && adder != remover {
				addEdge(n, remover)
			}
		}
	}
}

// orderSteps returns statements that make changes without violating a constraint in
// between. If that is impossible, hasCycle is true, and constraints must be deferred.
func orderSteps(changes []*change) (steps []step, hasCycle bool) {
	nodes := buildGraph(changes)
	addSimilarReferences(nodes)
	if steps, hasCycle = scheduleNodes(nodes); !hasCycle {
		return steps, false
	}
	for _, current := range changes {
		current.cascadedColumns = nil
	}
	return scheduleNodes(buildGraph(changes))
}

func scheduleNodes(nodes []*node) (steps []step, hasCycle bool) {
	ready := map[group][]*node{}
	schedule := func(n *node) {
		if !n.isScheduled {
			n.isScheduled = true
			ready[n.getGroup()] = append(ready[n.getGroup()], n)
		}
	}
	for _, n := range nodes {
		if n.predecessorCount == 0 {
			schedule(n)
		}
	}
	for remainingCount := len(nodes); remainingCount > 0; {
		if len(ready) == 0 {
			hasCycle = true
			for _, n := range nodes {
				schedule(n)
			}
		}
		next := step{group: slices.MinFunc(slices.Collect(maps.Keys(ready)), compareGroups)}
		var postponed []*node
		// A foreign key is checked at the end of a statement, so a row can join its predecessor's.
		for len(ready[next.group]) > 0 {
			n := ready[next.group][0]
			ready[next.group] = ready[next.group][1:]
			if n.minStep > len(steps) {
				postponed = append(postponed, n)
				continue
			}
			next.changes = append(next.changes, n.change)
			n.releaseSuccessors(len(steps), schedule)
		}
		ready[next.group] = postponed
		if postponed == nil {
			delete(ready, next.group)
		}
		steps = append(steps, next)
		remainingCount -= len(next.changes)
	}
	return steps, hasCycle
}

// releaseSuccessors records that n is in the step with stepIndex, and schedules the nodes that waited only for it.
func (n *node) releaseSuccessors(stepIndex int, schedule func(*node)) {
	for _, later := range n.laterNodes {
		later.minStep = stepIndex + 1
	}
	for _, successor := range n.successors {
		successor.predecessorCount--
		if successor.predecessorCount == 0 {
			schedule(successor)
		}
	}
}

// getRank starts with the tables that have triggers, and ends with those that triggers wrote, so that a later statement
// corrects what a trigger has done. A keyless row is deleted first and inserted last, because a trigger's write would hide it.
func (g group) getRank() (rank int) {
	isKeyless := len(g.table.Key) == 0
	for _, isLater := range []bool{!isKeyless || g.operation != model.OperationDelete, isKeyless, g.table.isWrittenByTriggers, len(g.table.triggers) == 0} {
		rank *= 2
		if isLater {
			rank++
		}
	}
	return rank
}

func compareGroups(a, b group) int {
	return cmp.Or(
		a.getRank()-b.getRank(),
		slices.Index(operationOrder, a.operation)-slices.Index(operationOrder, b.operation),
		cmp.Compare(a.table.QualifiedName, b.table.QualifiedName),
		cmp.Compare(a.assignedColumns, b.assignedColumns))
}
