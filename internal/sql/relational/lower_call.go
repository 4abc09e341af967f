package relational

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/pgland/pgland/internal/base/sliceset"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// layer collects the values that an operator needs as columns of its child.
type layer struct {
	definitions []definition
	// nodes and columns correspond, and list the parse trees that addNode has computed.
	nodes   []*pg.Node
	columns []*column
}

func (l *layer) findNode(node *pg.Node) *column {
	index := slices.IndexFunc(l.nodes, func(candidate *pg.Node) bool { return proto.Equal(candidate, node) })
	if index < 0 {
		return nil
	}
	return l.columns[index]
}

// addNode returns a column with the value of node: one of childColumns, or a new one.
func (l *layer) addNode(s *scope, node *pg.Node, childColumns []*column) *column {
	known := l.findNode(node)
	if known != nil {
		return known
	}
	value := s.lowerExpression(node)
	if slices.Contains(childColumns, value.getColumn()) {
		return value.getColumn()
	}
	added := l.addValue(s, value)
	l.nodes = append(l.nodes, node)
	l.columns = append(l.columns, added)
	return added
}

func (l *layer) addValue(s *scope, value expression) *column {
	added := s.lowerer.columns.define(value)
	l.definitions = append(l.definitions, added)
	return added.column
}

// extractParts replaces each part of value that has the type T by a column of inputs.
func extractParts[T any](s *scope, inputs *layer, value expression) expression {
	return mapSlice(value, func(part any) any {
		_, hasType := part.(T)
		if hasType {
			return inputs.addValue(s, expression{part})
		}
		return part
	})
}

// lowerArgument returns a plain expression for an argument of a call.
func (l *layer) lowerArgument(s *scope, node *pg.Node) expression {
	value := s.lowerExpression(node)
	if value.isPlain() {
		return value
	}
	return expression{l.addValue(s, value)}
}

// makePlain returns a plain expression for value, a whole call.
func (l *layer) makePlain(s *scope, value expression) expression {
	for _, call := range listParts[tableCall](value) {
		reject("a function that reads %s inside this aggregate or window function", call.input.Name)
	}
	return extractParts[*clockValue](s, l, extractParts[*subquery](s, l, value))
}

// block collects the aggregate and window calls of one SELECT.
type block struct {
	input            operator
	inputColumns     []*column
	windowClause     []*pg.Node
	groupInputs      layer
	aggregateCalls   []aggregateCall
	windowInputs     layer
	windowCalls      []definition
	partitionColumns []*column
	// calls maps parse trees to the columns of aggregateCalls and windowCalls.
	calls layer
}

func (b *block) listLocalColumns() []*column {
	return slices.Concat(b.inputColumns, b.groupInputs.columns, b.calls.columns)
}

// findGroup returns the column for node if that is a GROUP BY expression or a known call. b may be nil.
func (b *block) findGroup(node *pg.Node) *column {
	if b == nil {
		return nil
	}
	return cmp.Or(b.groupInputs.findNode(node), b.calls.findNode(node))
}

func (b *block) addCall(call *pg.FuncCall, result *column) expression {
	b.calls.nodes = append(b.calls.nodes, &pg.Node{Node: &pg.Node_FuncCall{FuncCall: call}})
	b.calls.columns = append(b.calls.columns, result)
	return expression{result}
}

func (s *scope) lowerAggregateCall(node *pg.FuncCall) expression {
	current := s.block
	if current == nil {
		reject("an aggregate of an enclosing query")
	}
	s.block = nil
	defer func() { s.block = current }()
	schema, name := syntax.SplitName(node.Funcname)
	var call aggregateCall
	converter := &template{scope: s}
	converted := proto.CloneOf(node)
	if schema == "" && len(node.AggOrder) == 0 && (slices.Contains(totalledFunctions, name) || extremumOrders[name] != "") {
		call.function = name
		call.isDistinct = node.AggDistinct
		if len(node.Args) == 1 {
			call.argument = current.groupInputs.lowerArgument(s, node.Args[0])
			converted.Args[0] = converter.newParameter(call.argument)
		}
		if node.AggFilter != nil {
			call.condition = current.groupInputs.lowerArgument(s, node.AggFilter)
			converted.AggFilter = converter.newParameter(call.condition)
		}
	}
	if dependsOnOrder(node) {
		converted.AggOrder = converter.breakTiesInClause(converted.AggOrder, current.input)
	}
	value := current.groupInputs.makePlain(s, converter.lowerCallArguments(converted))
	references := listReferences(substituteAll(value, current.groupInputs.definitions))
	if len(references) > 0 && !sliceset.ContainsAny(current.inputColumns, references) {
		reject("an aggregate of an enclosing query")
	}
	call.definition = s.lowerer.columns.define(value)
	current.aggregateCalls = append(current.aggregateCalls, call)
	return current.addCall(node, call.column)
}

// substituteAll replaces the defined columns in value by their values.
func substituteAll(value expression, definitions []definition) expression {
	return concatenate(mapSlice(value, func(part any) any {
		index := slices.IndexFunc(definitions, func(definition definition) bool { return part == definition.column })
		switch {
		case index < 0:
			return part
		case definitions[index].value.getColumn() != nil:
			return definitions[index].value.getColumn()
		default:
			return definitions[index].value
		}
	})...)
}

func (s *scope) lowerWindowCall(node *pg.FuncCall) expression {
	current := s.block
	converter := &template{scope: s}
	converted := proto.CloneOf(node)
	converted.Over = current.resolveWindow(node.Over)
	var partitionColumns []*column
	for index, partition := range converted.Over.PartitionClause {
		partitionColumn := current.windowInputs.addNode(s, partition, current.listLocalColumns())
		converted.Over.PartitionClause[index] = converter.newParameter(expression{partitionColumn})
		if len(current.windowCalls) == 0 || slices.Contains(current.partitionColumns, partitionColumn) {
			partitionColumns = append(partitionColumns, partitionColumn)
		}
	}
	if needsTieBreaker(converted) {
		converted.Over.OrderClause = converter.breakTiesInClause(converted.Over.OrderClause, current.input)
	}
	current.partitionColumns = unite(partitionColumns)
	call := s.lowerer.columns.define(current.windowInputs.makePlain(s, converter.lowerCallArguments(converted)))
	current.windowCalls = append(current.windowCalls, call)
	return current.addCall(node, call.column)
}

// resolveWindow returns a copy of over that refers to no named window.
func (b *block) resolveWindow(over *pg.WindowDef) *pg.WindowDef {
	resolved := proto.CloneOf(over)
	for _, node := range b.windowClause {
		named := proto.CloneOf(node.GetWindowDef())
		if named.Name != cmp.Or(over.Name, over.Refname) {
			continue
		}
		named.Name = ""
		base := b.resolveWindow(named)
		if over.Name != "" {
			return base
		}
		resolved.Refname = ""
		resolved.PartitionClause = base.PartitionClause
		resolved.OrderClause = append(resolved.OrderClause, base.OrderClause...)
	}
	return resolved
}
