package relational

import "slices"

// project computes columns from each row of its child.
type project struct {
	node
	child       operator
	definitions []definition
	// keepsInput is true if the output also has the child's columns.
	keepsInput bool
	// columns creates the copies that carry the child's key.
	columns *columnFactory
}

// extend returns child with the columns of definitions added.
func extend(child operator, definitions []definition) operator {
	if len(definitions) == 0 {
		return child
	}
	extended := newProject(nil, child, definitions)
	extended.keepsInput = true
	return extended
}

func newProject(columns *columnFactory, child operator, definitions []definition) *project {
	return &project{node: newNode([]operator{child}, listValues(definitions)...), child: child, definitions: definitions, columns: columns}
}

func (p *project) listColumns() []*column {
	if p.keepsInput {
		return slices.Concat(p.child.listColumns(), listDefinedColumns(p.definitions))
	}
	return listDefinedColumns(p.definitions)
}

func (p *project) listExpressions() []expression { return listUsedValues(p.definitions) }

// chooseKey adds the columns of the child's key that the output lacks.
func (p *project) chooseKey() key {
	chosen := p.child.chooseKey()
	chosen.isUnique = chosen.isUnique && !slices.ContainsFunc(p.definitions, func(definition definition) bool { return definition.value.returnsSet() })
	if p.keepsInput {
		return chosen
	}
	chosen.columns = mapSlice(chosen.columns, func(input *column) *column {
		index := slices.IndexFunc(p.definitions, func(definition definition) bool { return definition.value.getColumn() == input })
		if index < 0 {
			index = len(p.definitions)
			p.definitions = append(p.definitions, p.columns.define(expression{input}))
		}
		return p.definitions[index].column
	})
	return chosen
}

func (p *project) restrict(state *State, restrictions []restriction) selection {
	pushed, remaining := splitRestrictions(restrictions, func(term term) expression {
		// In a lateral subquery, a definition can refer to a column that the child lacks.
		term.value = substitute(term.value, p.definitions)
		return term.getValueOver(p.child.listColumns())
	})
	rows := outerRows{selection: p.child.restrict(state, pushed)}
	if len(pushed) > 0 {
		rows.source = p.child
	}
	return p.apply(state, rows).addRestrictions(state, remaining)
}

// substitute replaces the defined columns in value by their values. It returns nil
// if one of them is not a plain expression.
func substitute(value expression, definitions []definition) expression {
	substituted := substituteAll(value, definitions)
	if substituted.returnsSet() || !substituted.isPlain() {
		return nil
	}
	return substituted
}

func (p *project) apply(state *State, rows outerRows) selection {
	rows.readsTables = rows.readsTables || len(listParts[*subquery](p.listExpressions()...)) > 0
	values := rows.formatDefinitions(state, p.definitions)
	if p.keepsInput {
		values = append(values, state.listOutputNames(p.child)...)
	}
	return rows.nest(values, "")
}

func (p *project) listAffectedRows(t *transition) change {
	if t.hasChangedParameter(p.listExpressions()...) {
		return change{isTotal: true}
	}
	affected := t.getChange(p.child).add(t.listRowsWithAffectedSubqueries(p.child, p.listExpressions()...))
	return t.mapChange(affected, func(state *State, rows selection) selection {
		return p.apply(state, outerRows{selection: rows, source: p.child})
	})
}
