package syntax

// This file records what the nodes of a PL/pgSQL tree say about its fragments and variables.

func (p *Procedure) recordNode(key string, object map[string]any, line int) {
	switch key {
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
	case "PLpgSQL_condition":
		p.HandledConditions = append(p.HandledConditions, getField[string](object, "condname"))
	}
}
