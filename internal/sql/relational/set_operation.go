package relational

import "strings"

const unionAll = "UNION ALL"

// setOperation is UNION, INTERSECT or EXCEPT of its children.
type setOperation struct {
	node
	keyword string
	columns []*column
	// inputs has, for each child, the columns that correspond to columns.
	inputs [][]*column
}

func (s *setOperation) listColumns() []*column        { return s.columns }
func (s *setOperation) listExpressions() []expression { return nil }

func (s *setOperation) chooseKey() key {
	columns := listComparable(s.columns)
	return key{columns: columns[:min(maxValueKeyLength, len(columns))]}
}

// listConversions defines the output columns from those of the child at childIndex.
func (s *setOperation) listConversions(childIndex int) []definition {
	conversions := make([]definition, len(s.columns))
	for index, output := range s.columns {
		input := s.inputs[childIndex][index]
		conversions[index] = definition{column: output, value: expression{input}}
		if output.dataType.Name != "" && *input.dataType != *output.dataType {
			conversions[index].value = expression{input, strings.TrimPrefix(output.dataType.formatCast(""), "()")}
		}
	}
	return conversions
}

func (s *setOperation) restrict(state *State, restrictions []restriction) selection {
	pushed, remaining := splitRestrictions(restrictions, func(term term) expression { return term.getValueOverGroups(s.columns) })
	var queries []string
	for index, child := range s.children {
		conversions := s.listConversions(index)
		converted, _ := splitRestrictions(pushed, func(term term) expression { return substitute(term.value, conversions) })
		queries = append(queries, child.restrict(state, converted).formatQuery(formatDefinitions(state, conversions)))
	}
	return selection{from: "(" + strings.Join(queries, " "+s.keyword+" ") + ")", readsTables: true}.addRestrictions(state, remaining)
}

func (s *setOperation) listAffectedRows(t *transition) change {
	var affected change
	for index, child := range s.children {
		affected = affected.add(t.mapChange(t.getChange(child), func(state *State, rows selection) selection {
			return rows.nest(formatDefinitions(state, s.listConversions(index)), "")
		}))
	}
	if s.keyword == unionAll {
		return affected
	}
	return t.listAffectedGroups(s, s.columns, affected)
}
