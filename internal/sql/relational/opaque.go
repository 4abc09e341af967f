package relational

import "fmt"

// opaque is a query without a rule of its own, such as VALUES, a function in FROM,
// GROUPING SETS or a recursive query. Any change of an operand affects all its rows.
type opaque struct {
	node
	query   expression
	columns []*column
	// inputs has, for each child, the select list that gives its columns the names that query uses.
	inputs [][]string
}

// newUnit returns the one row without columns that a query without FROM reads.
func newUnit() operator { return &opaque{node: newNode(nil), query: expression{"SELECT"}} }

func formatOpaqueInputName(index int) string { return fmt.Sprintf("pgland_input_%d", index) }

func (o *opaque) listColumns() []*column        { return o.columns }
func (o *opaque) listExpressions() []expression { return []expression{o.query} }

func (o *opaque) chooseKey() key {
	return key{columns: listComparable(o.columns[:min(1, len(o.columns))])}
}

func (o *opaque) restrict(state *State, restrictions []restriction) selection {
	query := "SELECT * FROM (" + o.query.format(state) + ") pgland_query"
	if len(o.columns) > 0 {
		query += " (" + joinList(listNames(o.columns)) + ")"
	}
	var inputs []string
	for index, child := range o.children {
		inputs = append(inputs, formatOpaqueInputName(index)+" AS NOT MATERIALIZED ("+child.restrict(state, nil).formatQuery(o.inputs[index])+")")
	}
	if len(inputs) > 0 {
		query = "WITH " + joinList(inputs) + " " + query
	}
	return selection{from: "(" + query + ")", readsTables: len(listOperands(o)) > 0}.addRestrictions(state, restrictions)
}

func (o *opaque) listAffectedRows(t *transition) change {
	return change{isTotal: t.isAnyOperandAffected(o)}
}
