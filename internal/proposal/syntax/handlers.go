package syntax

import "slices"

// errorLevel is PostgreSQL's ERROR.
const errorLevel = 21

// lockErrorConditions are the conditions that match lock_not_available.
var lockErrorConditions = []string{"lock_not_available", "55P03", "object_not_in_prerequisite_state", "55000", "others"}

// ErrorHandling describes the EXCEPTION clauses of a body.
type ErrorHandling struct {
	// IgnoresLockErrors is true if the body can continue after lock_not_available.
	IgnoresLockErrors bool
	// TranslatesLockErrors is true if a handler raises another error for lock_not_available.
	TranslatesLockErrors bool
	// SwallowsErrors is true if any handler can end without an error.
	SwallowsErrors bool
}

// addBlock adds the handlers of one block, which can enclose any other block of the body or be inside it.
func (h *ErrorHandling) addBlock(handlers []any) {
	var block ErrorHandling
	hasMatch := false
	for _, handler := range handlers {
		raise := findCertainRaise(getField[[]any](handler, "PLpgSQL_exception", "action"))
		block.SwallowsErrors = block.SwallowsErrors || raise == nil
		if !hasMatch && slices.ContainsFunc(getField[[]any](handler, "PLpgSQL_exception", "conditions"), func(condition any) bool {
			return slices.Contains(lockErrorConditions, getField[string](condition, "PLpgSQL_condition", "condname"))
		}) {
			hasMatch = true
			block.IgnoresLockErrors = raise == nil
			block.TranslatesLockErrors = raise["message"] != nil || raise["condname"] != nil || raise["options"] != nil
		}
	}
	h.IgnoresLockErrors = h.IgnoresLockErrors || block.IgnoresLockErrors ||
		h.TranslatesLockErrors && block.SwallowsErrors || h.SwallowsErrors && block.TranslatesLockErrors
	h.TranslatesLockErrors = h.TranslatesLockErrors || block.TranslatesLockErrors
	h.SwallowsErrors = h.SwallowsErrors || block.SwallowsErrors
}

// findCertainRaise returns the first RAISE EXCEPTION of statements, or nil if RETURN, EXIT or CONTINUE can precede it.
func findCertainRaise(statements []any) map[string]any {
	for _, statement := range statements {
		if getField[float64](statement, "PLpgSQL_stmt_raise", "elog_level") >= errorLevel {
			return getField[map[string]any](statement, "PLpgSQL_stmt_raise")
		}
		if hasJump(statement) {
			return nil
		}
	}
	return nil
}

func hasJump(value any) bool {
	for key, child := range getField[map[string]any](value) {
		if key == "PLpgSQL_stmt_return" || key == "PLpgSQL_stmt_exit" || hasJump(child) {
			return true
		}
	}
	return slices.ContainsFunc(getField[[]any](value), hasJump)
}
