package syntax

// This file records which expressions of a PL/pgSQL body decide whether a fragment runs.

import "slices"

// Outcome is a result of the condition or the loop header at FragmentIndex in [Procedure.Fragments].
// For a header and for the operand of CASE, IsTrue is always true.
type Outcome struct {
	FragmentIndex int
	IsTrue        bool
}

// Exit describes a condition with one result after which the following statements do not run.
type Exit struct {
	// ContinuesIfTrue is the other result.
	ContinuesIfTrue bool
	// IsError is true if the exit is an exception.
	IsError bool
	// IsInClause is true in ELSIF and WHEN, where the fragment's Branch has one more level than those statements.
	IsInClause bool
}

// recordControl sets Controls, Exit and SetsFound for a node of the type key, whose
// fragments start at firstIndex. firstIndexes and endIndexes delimit those of each child.
func (p *Procedure) recordControl(key string, object map[string]any, firstIndex int, firstIndexes, endIndexes map[string]int) {
	if firstIndex == len(p.Fragments) {
		return
	}
	first := &p.Fragments[firstIndex]
	switch {
	case key == "PLpgSQL_stmt_execsql" || key == "PLpgSQL_stmt_perform":
		first.SetsFound = true
	case key == "PLpgSQL_stmt_assert":
		p.Fragments[firstIndexes["cond"]].Exit = &Exit{ContinuesIfTrue: true, IsError: true}
	case key == "PLpgSQL_stmt_exit":
		first.Exit = &Exit{}
	case key == "PLpgSQL_if_elsif" || key == "PLpgSQL_case_when":
		p.addControl(Outcome{firstIndex, true}, firstIndexes["stmts"], endIndexes["stmts"])
	case key == "PLpgSQL_stmt_if":
		p.addControl(Outcome{firstIndex, true}, firstIndexes["then_body"], endIndexes["then_body"])
		indexes := append([]int{firstIndex}, p.listAlternatives(firstIndexes["elsif_list"], endIndexes["elsif_list"])...)
		p.addFalseControls(indexes)
		p.recordExits(indexes, append([][]any{getField[[]any](object, "then_body")}, listClauseBodies(object, "elsif_list", "PLpgSQL_if_elsif")...), getField[[]any](object, "else_body"))
	case key == "PLpgSQL_stmt_case":
		indexes := p.listAlternatives(firstIndexes["case_when_list"], endIndexes["case_when_list"])
		bodies, elseBody := listClauseBodies(object, "case_when_list", "PLpgSQL_case_when"), getField[[]any](object, "else_stmts")
		p.addFalseControls(indexes)
		p.recordExits(indexes, bodies, elseBody)
		if len(indexes) > 0 && !getField[bool](object, "have_else") { // PostgreSQL raises case_not_found.
			p.addJumpResult(indexes[len(indexes)-1], false)
		}
		if object["t_expr"] == nil {
			return
		}
		first.IsCaseOperand = true
		p.addControl(Outcome{firstIndex, true}, firstIndex+1, len(p.Fragments))
		for _, body := range append(bodies, elseBody) {
			if isJump, _ := classifyEnd(body); isJump {
				first.Exit = &Exit{ContinuesIfTrue: true}
			}
		}
	case slices.Contains(loopKeys, key) && object["body"] != nil:
		for index := firstIndex; index < firstIndexes["body"]; index++ {
			p.Fragments[index].IsLoopHeader = true
			p.addControl(Outcome{index, true}, firstIndexes["body"], endIndexes["body"])
		}
	}
}

// addControl adds outcome to each fragment from startIndex to before endIndex that has no other outcome of that condition.
func (p *Procedure) addControl(outcome Outcome, startIndex, endIndex int) {
	for index := startIndex; index < endIndex; index++ {
		controls := p.Fragments[index].Controls
		if len(controls) < maxStatementDepth && !slices.Contains(controls, Outcome{outcome.FragmentIndex, !outcome.IsTrue}) {
			p.Fragments[index].Controls = append(p.Fragments[index].Controls, outcome)
		}
	}
}

// addFalseControls handles the conditions at indexes, which are the alternatives of the statement that was collected last.
func (p *Procedure) addFalseControls(indexes []int) {
	for _, index := range indexes {
		p.addControl(Outcome{index, false}, index+1, len(p.Fragments))
	}
}

// listAlternatives returns the indexes of the conditions of the ELSIF or WHEN clauses from startIndex to before endIndex.
func (p *Procedure) listAlternatives(startIndex, endIndex int) (indexes []int) {
	for index := startIndex; index < endIndex; index++ {
		if p.Fragments[index].Branch == p.Fragments[startIndex].Branch {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// listClauseBodies returns the statements of each node of the type clauseKey in the child listKey of statement.
func listClauseBodies(statement map[string]any, listKey, clauseKey string) (bodies [][]any) {
	for _, clause := range getField[[]any](statement, listKey) {
		bodies = append(bodies, getField[[]any](clause, clauseKey, "stmts"))
	}
	return bodies
}

func (p *Procedure) addJumpResult(index int, result bool) {
	p.Fragments[index].JumpResults = append(p.Fragments[index].JumpResults, result)
}

// recordExits sets JumpResults and Exit for the conditions at indexes, which select bodies or elseBody.
func (p *Procedure) recordExits(indexes []int, bodies [][]any, elseBody []any) {
	for position, body := range bodies[:min(len(bodies), len(indexes))] {
		if isJump, _ := classifyEnd(body); isJump {
			p.addJumpResult(indexes[position], true)
		}
		if isJump, _ := classifyEnd(elseBody); isJump && position == len(bodies)-1 {
			p.addJumpResult(indexes[position], false)
		}
	}
	for position, body := range bodies[:min(len(bodies), len(indexes))] {
		isJump, isError := classifyEnd(body)
		continuesIfTrue := !isJump
		if continuesIfTrue && position == len(bodies)-1 {
			isJump, isError = classifyEnd(elseBody)
		}
		if !isJump {
			return
		}
		condition := &p.Fragments[indexes[position]]
		condition.Exit = &Exit{ContinuesIfTrue: continuesIfTrue, IsError: isError, IsInClause: condition.Branch != ""}
	}
}

// classifyEnd reports whether the last of statements leaves its statement list, and whether by an exception.
func classifyEnd(statements []any) (isJump, isError bool) {
	const errorLevel = 21
	if len(statements) == 0 {
		return false, false
	}
	last := statements[len(statements)-1]
	exit := getField[map[string]any](last, "PLpgSQL_stmt_exit")
	isError = getField[float64](last, "PLpgSQL_stmt_raise", "elog_level") >= errorLevel
	return isError || getField[map[string]any](last, "PLpgSQL_stmt_return") != nil || exit != nil && exit["cond"] == nil, isError
}
