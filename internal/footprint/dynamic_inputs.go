package footprint

// This file finds which literals and parameters of dynamic SQL have computed values. A trace shows only that they are literals.

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// placeholderPrefix starts the name that stands for an unknown part of a template.
const placeholderPrefix = "pgland_part_"

// dynamicInput describes the dynamic SQL of one site.
type dynamicInput struct {
	site *site
	// dataColumns lists the columns into whose assignments data flows. "*" stands for any.
	dataColumns []string
	// hasDataRows is true if data flows into a VALUES list.
	hasDataRows bool
	// parameters are those of USING.
	parameters []*column
}

// describeUsingValues returns the values of the USING clause of env's fragment.
func (a *analyzer) describeUsingValues(env environment) (values []*column) {
	for _, parameter := range env.location.Fragment.Parameters {
		values = append(values, a.describeArgument(getSoleTarget(parameter), env))
	}
	return values
}

// addQuotedValue returns the parameter that stands for the value of node as a literal.
func (a *analyzer) addQuotedValue(node *pg.Node, env environment) string {
	index := len(a.quotedValues)
	if index < maxQuotedValues {
		a.quotedValues = append(a.quotedValues, a.describeArgument(node, env))
	}
	return fmt.Sprint("$", firstQuotedNumber+index)
}

// addPlaceholder returns the name that stands for the value of node in a template.
func (a *analyzer) addPlaceholder(node *pg.Node, env environment) string {
	if name := syntax.GetNames(node.GetColumnRef().GetFields()); len(name) == 1 {
		if variable := env.scope.findVariable(name[0]); variable != nil && variable.definition != nil {
			definition := variable.definition
			variable.definition = nil // It can refer to the variable.
			defer func() { variable.definition = definition }()
			if text, _ := a.foldText(definition, env); !strings.HasPrefix(text, placeholderPrefix) {
				return text
			}
		}
	}
	name := fmt.Sprint(placeholderPrefix, len(env.placeholders))
	env.placeholders[name] = a.describeArgument(node, env)
	return name
}

// recordTemplate records the inputs of the SQL in the value of text, even if names in it are unknown.
func (a *analyzer) recordTemplate(text *pg.Node, usingValues []*column, env environment) {
	if !a.tracesConstants || text == nil {
		return
	}
	env.placeholders = map[string]*column{}
	sql, _ := a.foldText(text, env)
	statements, _ := syntax.Parse(sql) // A text that cannot be parsed shows no data.
	input := dynamicInput{site: env.site, parameters: usingValues}
	env.parameters = usingValues
	isData := func(node any) bool {
		switch node := node.(type) {
		case *pg.ParamRef:
			return !a.getParameter(node, env).isConstant
		case *pg.ColumnRef:
			value := env.placeholders[syntax.GetNames(node.Fields)[0]]
			return value != nil && !value.isConstant
		case *pg.A_Const:
			return containsDataPlaceholder(node.GetSval().GetSval(), env.placeholders)
		}
		return false
	}
	for _, statement := range statements {
		syntax.Walk(statement.Node, func(node any) bool {
			a.recordCaseConstants(node, env)
			query, _ := node.(*pg.SelectStmt)
			input.hasDataRows = input.hasDataRows || syntax.Contains(query.GetValuesLists(), isData)
			return true
		})
		for _, assignment := range syntax.ListAssignments(statement.Node) {
			if !syntax.Contains(assignment.Value, isData) {
				continue
			}
			if input.dataColumns = addNames(input.dataColumns, assignment.Column); strings.Contains(assignment.Column, placeholderPrefix) {
				input.dataColumns = addNames(input.dataColumns, "*")
			}
		}
	}
	if len(input.dataColumns)+len(input.parameters) > 0 || input.hasDataRows {
		a.dynamicInputs = append(a.dynamicInputs, input)
	}
}

func containsDataPlaceholder(text string, placeholders map[string]*column) bool {
	for name, value := range placeholders {
		if !value.isConstant && strings.Contains(text, name) {
			return true
		}
	}
	return false
}

// hasDataInput reports whether dynamic SQL of origin computes a value for the column name.
func (a *Analysis) hasDataInput(origin Origin, name string) bool {
	return slices.ContainsFunc(a.dynamicInputs, func(input dynamicInput) bool {
		return slices.Contains(input.site.origins, origin) && containsAny(input.dataColumns, []string{name, "*"})
	})
}

// hasDataRows reports whether dynamic SQL of origin computes a value of a VALUES list.
func (a *Analysis) hasDataRows(origin Origin) bool {
	return slices.ContainsFunc(a.dynamicInputs, func(input dynamicInput) bool { return input.hasDataRows && slices.Contains(input.site.origins, origin) })
}

// listParameterValues returns what the visible code of origin passes as the parameter with this number.
func (a *Analysis) listParameterValues(origin Origin, number int32) (values []*column) {
	for _, input := range a.dynamicInputs {
		if number >= 1 && int(number) <= len(input.parameters) && slices.Contains(input.site.origins, origin) {
			values = append(values, input.parameters[number-1])
		}
	}
	return values
}

// isConstantParameter reports whether origin passes constants, and nothing else, as the parameter with this number.
func (a *Analysis) isConstantParameter(origin Origin, number int32) bool {
	values := a.listParameterValues(origin, number)
	return len(values) > 0 && !slices.ContainsFunc(values, func(value *column) bool { return !value.isConstant })
}
