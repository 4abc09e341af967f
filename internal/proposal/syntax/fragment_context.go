package syntax

// This file records what the nodes of a PL/pgSQL tree say about its fragments and variables.

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// loopKeys are the PL/pgSQL statements that repeat their body.
var loopKeys = []string{
	"PLpgSQL_stmt_loop", "PLpgSQL_stmt_while", "PLpgSQL_stmt_fori", "PLpgSQL_stmt_fors", "PLpgSQL_stmt_forc", "PLpgSQL_stmt_foreach_a",
	"PLpgSQL_stmt_dynfors",
}

// epochKeys are loopKeys and the statements that assign variables without a [Fragment].
var epochKeys = slices.Concat(loopKeys, []string{"PLpgSQL_stmt_dynexecute", "PLpgSQL_stmt_fetch", "PLpgSQL_stmt_getdiag", "PLpgSQL_stmt_call"})

// recordContext sets IsCursor and Guard in the fragments from firstIndex on, which are those
// of the child childKey of a node of the type key. Their Branch does not include that child yet.
func (p *Procedure) recordContext(key, childKey string, firstIndex int) {
	for index := firstIndex; index < len(p.Fragments); index++ {
		fragment := &p.Fragments[index]
		fragment.IsCursor = fragment.IsCursor || key == "PLpgSQL_stmt_open" || childKey == "cursor_explicit_expr"
		switch {
		case childKey == "then_body" && fragment.Branch == "" && firstIndex > 0:
			fragment.Guard = p.Fragments[firstIndex-1].Node
		case slices.Contains(statementListKeys, childKey) && key != "PLpgSQL_function" && key != "PLpgSQL_stmt_block":
			fragment.Guard = nil
		}
	}
}

func (p *Procedure) recordNode(key string, object map[string]any, line int) {
	p.HasLoop = p.HasLoop || slices.Contains(loopKeys, key)
	switch key {
	case "PLpgSQL_function":
		for _, datum := range getField[[]any](object, "datums") {
			p.variableNames = append(p.variableNames, getField[string](datum, "PLpgSQL_var", "refname")+getField[string](datum, "PLpgSQL_rec", "refname"))
		}
	case "PLpgSQL_var", "PLpgSQL_rec":
		p.Variables = append(p.Variables, Variable{
			Name: getField[string](object, "refname"),
			Type: getField[string](object, "datatype", "PLpgSQL_type", "typname"),
		})
	case "PLpgSQL_row":
		p.recordTarget(map[string]any{key: object})
	case "PLpgSQL_stmt_commit", "PLpgSQL_stmt_rollback":
		p.TransactionControlLine = line
	case "PLpgSQL_stmt_getdiag", "PLpgSQL_stmt_foreach_a", "PLpgSQL_stmt_call":
		p.HasHiddenAssignments = true
	case "PLpgSQL_stmt_open":
		p.openedCursors = append(p.openedCursors, int(getField[float64](object, "curvar")))
	case "PLpgSQL_stmt_fetch", "PLpgSQL_stmt_close":
		p.usedCursors = append(p.usedCursors, int(getField[float64](object, "curvar")))
	case "PLpgSQL_stmt_return":
		p.HasReturn = p.HasReturn || object["lineno"] != nil // The parser adds one without a line at the end.
	case "PLpgSQL_exception_block":
		p.HasExceptionHandler = true
	}
}

// recordStatement completes the fragments of a node of the type key. getFragments returns those of one of its children.
func (p *Procedure) recordStatement(key string, object map[string]any, getFragments func(childKey string) []Fragment) {
	var parameters []*pg.Node
	for _, fragment := range getFragments("params") {
		parameters = append(parameters, fragment.Node)
	}
	executed := getFragments("dynquery")
	if key == "PLpgSQL_stmt_dynexecute" || key == "PLpgSQL_stmt_dynfors" {
		executed = getFragments("query")
	}
	for index := range executed {
		executed[index].IsExecuted, executed[index].Parameters = true, parameters
	}
	cursor := p.getVariableName(getField[float64](object, "curvar"))
	switch key {
	case "PLpgSQL_stmt_open":
		for index := range getFragments("query") {
			getFragments("query")[index].OpenedCursor = cursor
		}
	case "PLpgSQL_stmt_fetch", "PLpgSQL_stmt_forc":
		p.FetchTargets[cursor] = append(p.FetchTargets[cursor], slices.Concat(listTargetNames(object["target"]), listTargetNames(object["var"])))
	case "PLpgSQL_stmt_foreach_a":
		p.HiddenTargets = append(p.HiddenTargets, p.getVariableName(getField[float64](object, "varno")))
	case "PLpgSQL_stmt_getdiag":
		for _, item := range getField[[]any](object, "diag_items") {
			p.HiddenTargets = append(p.HiddenTargets, p.getVariableName(getField[float64](item, "PLpgSQL_diag_item", "target")))
		}
	case "PLpgSQL_stmt_call":
		for _, fragment := range getFragments("expr") {
			Walk(fragment.Node, func(node any) bool {
				reference, _ := node.(*pg.ColumnRef)
				p.HiddenTargets = append(p.HiddenTargets, GetNames(reference.GetFields())...)
				return true
			})
		}
	case "PLpgSQL_stmt_block":
		p.blockCount++
		for index, fragment := range getFragments("body") {
			getFragments("body")[index].BlockNumber = cmp.Or(fragment.BlockNumber, p.blockCount)
		}
	}
}

// getVariableName returns "" for a list of variables or a field.
func (p *Procedure) getVariableName(number float64) string {
	if int(number) < len(p.variableNames) {
		return p.variableNames[int(number)]
	}
	return ""
}
