package analyzer

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/footprint/filter"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// assignVariables records that fragment stores output in its targets. Only a
// variable with one assignment is known to hold nothing but those values and NULL.
func (s *scope) assignVariables(fragment syntax.Fragment, output *relation) {
	targets := fragment.ListTargets()
	for position, target := range targets {
		variable := s.variables[target]
		if variable != nil && len(fragment.IntoTargets) == 1 {
			variable.storedColumns = append(variable.storedColumns, output.columns...)
		} else if variable != nil && len(fragment.IntoTargets) > 1 && position < len(output.columns) {
			variable.storedColumns = append(variable.storedColumns, output.columns[position])
		}
		switch {
		case variable == nil || variable.assignmentCount != 1 || output.hasUnknownWidth:
		case isRecordType(variable.typeText) && len(fragment.IntoTargets) == 1:
			variable.fields = &relation{}
			for _, field := range output.columns {
				variable.fields.columns = append(variable.fields.columns, field.copyValues(field.name))
			}
		case len(targets) == len(output.columns):
			variable.assignValues(output.columns[position])
		}
	}
}

// assignText records the value of a text variable with one assignment.
func (a *analyzer) assignText(fragment syntax.Fragment, env environment) {
	if variable := env.scope.variables[fragment.Target]; variable != nil && variable.assignmentCount == 1 && strings.EqualFold(strings.TrimSpace(variable.typeText), "text") {
		if text, isKnown := a.foldText(getSoleTarget(fragment.Node), env); isKnown {
			variable.text, variable.textBranch = text, env.branch
		}
	}
}

func isRecordType(typeText string) bool {
	return typeText == "" || strings.EqualFold(strings.TrimSpace(typeText), "record")
}

func (c *column) assignValues(source *column) {
	values := source.castValues(c.name, c.parseType())
	if source.access != nil && strings.EqualFold(strings.TrimSpace(c.typeText), source.access.table.Name+"."+source.attribute.Name+"%type") {
		values = source
	}
	c.access = values.access
	c.attribute = values.attribute
	c.identity = cmp.Or(c.identity, source.identity)
	c.isMarked = true
}

// parseType returns nil unless the variable's type is a type name.
func (c *column) parseType() *pg.TypeName {
	return syntax.ParseExpression("NULL::" + c.typeText).GetTypeCast().GetTypeName()
}

// listAssignedVariables returns the variables that "name", "name.field" or "label.name" can denote.
func (s *scope) listAssignedVariables(target string) (variables []*column) {
	for part := range strings.SplitSeq(target, ".") {
		if variable := s.variables[part]; variable != nil {
			variables = append(variables, variable)
		}
	}
	return variables
}

// declareVariables finds the variables that hold only literals.
func (a *analyzer) declareVariables(body *syntax.Procedure, parameters map[string]*pg.Node, env environment) {
	variables := map[string]*column{}
	env.scope.variables = variables
	for _, variable := range body.Variables {
		if env.scope.findRelation([]string{variable.Name}) != nil {
			continue
		}
		argument, isParameter := parameters[variable.Name]
		// PL/pgSQL itself assigns "found" and the variables of CASE, whose names start with "__".
		isKnown := variables[variable.Name] == nil && !body.HasHiddenAssignments && variable.Name != "found" && !strings.HasPrefix(variable.Name, "__")
		declared := &column{name: variable.Name, typeText: variable.Type}
		if !isKnown || isParameter || slices.Contains(body.UntracedTargets, variable.Name) {
			declared.assignmentCount = 1
		}
		if isKnown && argument != nil {
			declared.literals = []*pg.Node{argument}
			declared.text, _ = syntax.GetStringConstant(argument)
		} else if isKnown && !isParameter && variable.Type != "" {
			declared.literals = []*pg.Node{}
		}
		// A variable can be declared with a collation, and a parameter takes that of any argument.
		if a.schema.getImplicitCode().HasNondeterministicCollation && isPlainCast(declared.parseType(), &attribute{class: filter.ClassText}) {
			declared.literals = nil
			declared.assignmentCount = 1
		}
		variables[variable.Name] = declared
	}
	a.findVariableValues(body, env)
}

// findVariableValues weakens what is known about each variable by all its assignments.
func (a *analyzer) findVariableValues(body *syntax.Procedure, env environment) {
	variables := env.scope.variables
	forgetValues := func(target string) {
		for _, variable := range env.scope.listAssignedVariables(target) {
			variable.literals = nil
			variable.text = ""
		}
	}
	for _, target := range body.IndirectTargets {
		forgetValues(target)
	}
	for _, fragment := range body.Fragments {
		for _, target := range fragment.ListTargets() {
			for _, variable := range env.scope.listAssignedVariables(target) {
				variable.assignmentCount++
			}
		}
		variable, targets := variables[fragment.Target], fragment.Node.GetSelectStmt().GetTargetList()
		if variable == nil || len(targets) != 1 {
			forgetValues(fragment.Target)
			continue
		}
		typeName := variable.parseType()
		if value := targets[0].GetResTarget().GetVal(); variable.literals != nil && isLiteral(value) && typeName != nil {
			variable.literals = append(variable.literals, newCast(value, typeName))
		} else {
			variable.literals = nil
		}
	}
	for _, variable := range variables {
		if variable.assignmentCount > 1 {
			variable.text = ""
		}
		if len(variable.literals) == 0 { // PL/pgSQL assigns some variables itself.
			variable.literals = nil
		}
	}
}
