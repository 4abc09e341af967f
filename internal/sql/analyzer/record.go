package analyzer

// This file finds the columns of "SELECT * INTO item" that the code never uses.

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// markStoredColumns marks the columns of output, the result of env's statement, that can matter.
func (a *analyzer) markStoredColumns(output *relation, env environment) {
	targets := env.location.Fragment.IntoTargets
	if len(targets) != 1 {
		output.markAll()
		return
	}
	fields, isUsedWhole := listUsedFields(env.location.Body.Source, targets[0])
	isUsedWhole = isUsedWhole || !a.keepsColumnNames(env.scope.variables[targets[0]], output)
	output.markSelected(func(_ int, name string) bool { return isUsedWhole || slices.Contains(fields, strings.ToLower(name)) })
}

// keepsColumnNames reports whether variable has one assignment, after which its fields have the names of output's columns.
func (a *analyzer) keepsColumnNames(variable *column, output *relation) bool {
	if variable == nil || variable.assignmentCount != 1 || output.isOpen() {
		return false
	}
	if isRecordType(variable.typeText) {
		return true
	}
	typeText, attribute, _ := strings.Cut(variable.typeText, "%")
	candidates := a.listNamedRelations(syntax.ParseExpression(typeText).GetColumnRef().GetFields())
	if len(candidates) != 1 || strings.EqualFold(strings.TrimSpace(attribute), "type") || a.catalog.GetTable(candidates[0].OID) == nil {
		return false
	}
	return slices.EqualFunc(output.columns, a.catalog.GetTable(candidates[0].OID).ListColumnNames(), func(current *column, name string) bool { return current.name == name })
}

// listNamedRelations returns the relations that names, a relation's name with an optional schema, can denote.
func (a *analyzer) listNamedRelations(names []*pg.Node) []relationDefinition {
	schema, name := syntax.SplitName(names)
	return slices.DeleteFunc(slices.Clone(a.schema.listRelations(name)), func(candidate relationDefinition) bool { return schema != "" && candidate.Schema != schema })
}

// listUsedFields returns, in lower case, the names that follow "variable." in source.
// isUsedWhole is true if the variable appears otherwise, besides its declaration and one assignment.
func listUsedFields(source, variable string) (fields []string, isUsedWhole bool) {
	const maxIdentifierBytes = 63
	tokens, _ := syntax.Scan(source) // The body has been parsed.
	words := make([]string, len(tokens)+2)
	for index, token := range tokens {
		text := source[token.Start:max(token.Start, token.End)]
		words[index] = strings.ToLower(strings.Trim(text, `"`))
		// The name of such an identifier differs from its text.
		if token.Token == pg.Token_UIDENT || token.Token == pg.Token_IDENT && (len(text) > maxIdentifierBytes || strings.Contains(text, `""`)) {
			return nil, true
		}
	}
	wholeCount := 0
	for index, word := range words[:len(tokens)] {
		switch {
		case word != strings.ToLower(variable):
		case words[index+1] == "." && words[index+2] != "*":
			fields = append(fields, words[index+2])
		default:
			wholeCount++
		}
	}
	return fields, wholeCount != 2
}
