package routine

import (
	"slices"

	"github.com/jackc/pgerrcode"

	"github.com/pgland/pgland/internal/engine/shadow/unsupported"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// Staging runs the user's code beside other sessions, so a lock wait in it can end with a deadlock or a
// cancellation. Plain SQL that runs alone gets neither, so no exception handler may catch them.

var (
	// cancellationConditions match a cancelled statement, which OTHERS does not.
	cancellationConditions = []string{"query_canceled", "operator_intervention", pgerrcode.QueryCanceled, pgerrcode.OperatorIntervention}
	// dataConditions depend only on the values that the code computes, or on the settings that it reads.
	dataConditions = []string{
		"array_subscript_error", "assert_failure", "cardinality_violation", "case_not_found", "check_violation", "data_exception",
		"datetime_field_overflow", "division_by_zero", "foreign_key_violation", "integrity_constraint_violation", "invalid_datetime_format",
		"invalid_json_text", "invalid_parameter_value", "invalid_regular_expression", "invalid_text_representation", "no_data_found",
		"not_null_violation", "null_value_not_allowed", "numeric_value_out_of_range", "plpgsql_error", "raise_exception",
		"string_data_right_truncation", "too_many_rows", "undefined_object", "unique_violation",
	}
)

// IsCausedByData is true for an SQLSTATE that values cause, whichever session computes them.
func IsCausedByData(code string) bool {
	return pgerrcode.IsDataException(code) || pgerrcode.IsIntegrityConstraintViolation(code) ||
		pgerrcode.IsCardinalityViolation(code) || pgerrcode.IsPLpgSQLError(code)
}

// isHandled is true if a handler of b can catch an error of fragment. A cursor's query runs wherever it is fetched.
func (b *functionBody) isHandled(fragment syntax.Fragment) bool {
	return b.HasExceptionHandler &&
		(fragment.MayBeHandled || slices.ContainsFunc(scanWords(b.source), func(next word) bool { return next.text == "fetch" || next.text == "move" }))
}

// checkHandlers follows the inspection of body, which belongs to called. locksRelations is true if a handled fragment reads a table or uses a sequence.
func (i *Inspector) checkHandlers(called *function, body *functionBody, locksRelations bool) error {
	const remedy = "Name the errors that the handler is meant for, such as no_data_found or data_exception."
	for _, condition := range body.HandledConditions {
		switch {
		case slices.Contains(dataConditions, condition) || IsCausedByData(condition):
		case locksRelations || slices.Contains(cancellationConditions, condition):
			return unsupported.New(remedy, "function %s has an exception handler for %s, which could catch an error of a staging session", called.Name, condition)
		default:
			i.mayCatchLockTimeout = true
		}
	}
	return nil
}

// MayCatchLockTimeout is true if inspected code could catch the timeout of a lock on a catalog or on the table of a row type.
func (i *Inspector) MayCatchLockTimeout() bool { return i.mayCatchLockTimeout }
