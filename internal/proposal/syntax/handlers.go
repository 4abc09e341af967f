package syntax

import "slices"

// errorLevel is PostgreSQL's ERROR.
const errorLevel = 21

// lockErrorConditions are the conditions that match lock_not_available.
var lockErrorConditions = []string{"lock_not_available", "55P03", "object_not_in_prerequisite_state", "55000", "others"}

// ignoresLockErrors reports whether the first of a block's handlers that matches lock_not_available can end without an error.
func ignoresLockErrors(handlers []any) bool {
	for _, handler := range handlers {
		isMatch := slices.ContainsFunc(getField[[]any](handler, "PLpgSQL_exception", "conditions"), func(condition any) bool {
			return slices.Contains(lockErrorConditions, getField[string](condition, "PLpgSQL_condition", "condname"))
		})
		if isMatch {
			return !alwaysRaises(getField[[]any](handler, "PLpgSQL_exception", "action"))
		}
	}
	return false
}

// alwaysRaises reports whether statements has a RAISE EXCEPTION that no RETURN, EXIT or CONTINUE precedes.
func alwaysRaises(statements []any) bool {
	for _, statement := range statements {
		if getField[float64](statement, "PLpgSQL_stmt_raise", "elog_level") >= errorLevel {
			return true
		}
		if hasJump(statement) {
			return false
		}
	}
	return false
}

func hasJump(value any) bool {
	for key, child := range getField[map[string]any](value) {
		if key == "PLpgSQL_stmt_return" || key == "PLpgSQL_stmt_exit" || hasJump(child) {
			return true
		}
	}
	return slices.ContainsFunc(getField[[]any](value), hasJump)
}
