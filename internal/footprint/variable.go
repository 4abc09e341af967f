package footprint

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// assignVariables records that fragment stores output in its targets.
func (s *scope) assignVariables(fragment syntax.Fragment, output *relation) {
	isCurrent := !output.hasUnknownWidth && output.isCurrent()
	for _, target := range fragment.ListTargets() {
		for _, variable := range s.listAssignedVariables(target) {
			variable.version++
			variable.isCurrent = isCurrent && variable.assignmentCount == 1
		}
	}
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

// declareVariables finds the variables that hold only constants, and those that hold only literals.
func (a *analyzer) declareVariables(body *syntax.Procedure, parameters map[string]*pg.Node, env environment) {
	variables, types := map[string]*column{}, map[string]string{}
	env.scope.variables = variables
	for _, variable := range body.Variables {
		if env.scope.findRelation([]string{variable.Name}) != nil {
			continue
		}
		argument, isParameter := parameters[variable.Name]
		// PL/pgSQL itself assigns "found" and the variables of CASE, whose names start with "__".
		isKnown := variables[variable.Name] == nil && !body.HasHiddenAssignments && variable.Name != "found" && !strings.HasPrefix(variable.Name, "__")
		declared := &column{name: variable.Name, isConstant: isKnown && (!isParameter || argument != nil)}
		if !isKnown || isParameter {
			declared.assignmentCount = 1
		}
		if isKnown && argument != nil {
			declared.literals = []*pg.Node{argument}
		} else if isKnown && !isParameter && variable.Type != "" {
			declared.literals = []*pg.Node{}
		}
		variables[variable.Name], types[variable.Name] = declared, variable.Type
	}
	a.findVariableValues(body, types, env)
}

// findVariableValues weakens what is known about each variable by all its assignments.
func (a *analyzer) findVariableValues(body *syntax.Procedure, types map[string]string, env environment) {
	variables := env.scope.variables
	forgetValues := func(target string) {
		for _, variable := range env.scope.listAssignedVariables(target) {
			variable.literals, variable.isConstant = nil, false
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
		variable.isConstant = variable.isConstant && a.isConstant(fragment.Node, env)
		typeName := parseExpression("NULL::" + types[fragment.Target]).GetTypeCast().GetTypeName()
		if value := targets[0].GetResTarget().GetVal(); variable.literals != nil && isLiteral(value) && typeName != nil {
			variable.literals = append(variable.literals, newCast(value, typeName))
		} else {
			variable.literals = nil
		}
	}
	for _, variable := range variables {
		if len(variable.literals) == 0 { // PL/pgSQL assigns some variables itself.
			variable.literals = nil
		}
	}
}
