package syntax

import (
	"maps"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// errorLevel is PostgreSQL's ERROR.
const errorLevel = 21

// lockErrorConditions are the conditions that match lock_not_available.
var lockErrorConditions = []string{"lock_not_available", "55P03", "object_not_in_prerequisite_state", "55000", "others"}

// defaultErrorConditions are the conditions that match a RAISE without an error code.
var defaultErrorConditions = []string{"raise_exception", "P0001", "plpgsql_error", "P0000", "others"}

// messageStatements and messageFunctions let a handler build its message, and run no code of the application.
var (
	messageStatements = []string{"raise", "if", "getdiag", "assign"}
	messageFunctions  = []string{
		"format", "concat", "concat_ws", "quote_ident", "quote_literal", "quote_nullable", "to_char", "lower", "upper", "initcap", "left", "right",
		"length", "char_length", "btrim", "ltrim", "rtrim", "lpad", "rpad", "replace", "substr", "split_part", "md5", "chr", "abs", "round", "trunc", "floor", "ceil",
		"array_to_string", "array_length", "cardinality", "to_json", "to_jsonb", "row_to_json", "json_build_object", "jsonb_build_object",
		"json_build_array", "jsonb_build_array", "jsonb_pretty", "now", "clock_timestamp", "statement_timestamp", "transaction_timestamp", "timeofday",
		"age", "date_trunc", "date_part", "current_database", "current_schema", "current_setting", "current_query", "pg_backend_pid", "pg_blocking_pids",
		"txid_current", "pg_current_xact_id", "inet_client_addr", "pg_typeof", "pg_size_pretty",
	}
)

// errorCodeOption is PostgreSQL's PLPGSQL_RAISEOPTION_ERRCODE.
const errorCodeOption = 0

// ErrorHandling describes the EXCEPTION clauses of a body.
type ErrorHandling struct {
	// IgnoresLockErrors is true if the body can continue after lock_not_available.
	IgnoresLockErrors bool
	// raisesDefaultCode and raisesOwnCode are true if a handler raises such an error for lock_not_available, or for its translation.
	raisesDefaultCode, raisesOwnCode bool
	// swallowsDefaultCode and swallowsAnyCode are true if a handler for such an error can end without an error.
	swallowsDefaultCode, swallowsAnyCode bool
}

// CanSwallow reports whether h can continue after an error that inner raises instead of lock_not_available.
func (h ErrorHandling) CanSwallow(inner ErrorHandling) bool {
	return h.swallowsDefaultCode && inner.raisesDefaultCode || h.swallowsAnyCode && inner.raisesOwnCode
}

// addBlock returns h with the handlers of one block, which can enclose any other block of the body or be inside it.
func (h ErrorHandling) addBlock(handlers []any) ErrorHandling {
	var block ErrorHandling
	hasLockMatch := false
	for _, handler := range handlers {
		raise := findCertainRaise(getField[[]any](handler, "PLpgSQL_exception", "action"))
		raises := listRaises(handler)
		hasOwnCode := slices.ContainsFunc(raises, hasErrorCode) || raise != nil && canRaiseIndirectly(handler)
		catchesDefaultCode := hasCondition(handler, defaultErrorConditions)
		block.swallowsAnyCode = block.swallowsAnyCode || raise == nil
		block.swallowsDefaultCode = block.swallowsDefaultCode || raise == nil && catchesDefaultCode
		block.raisesOwnCode = block.raisesOwnCode || hasOwnCode && catchesDefaultCode
		if !hasLockMatch && hasCondition(handler, lockErrorConditions) {
			hasLockMatch = true
			block.IgnoresLockErrors = raise == nil
			block.raisesOwnCode = block.raisesOwnCode || hasOwnCode
			block.raisesDefaultCode = slices.ContainsFunc(raises, func(raise map[string]any) bool {
				return !hasErrorCode(raise) && (raise["message"] != nil || raise["options"] != nil)
			})
		}
	}
	return ErrorHandling{
		IgnoresLockErrors:   h.IgnoresLockErrors || block.IgnoresLockErrors || h.CanSwallow(block) || block.CanSwallow(h),
		raisesDefaultCode:   h.raisesDefaultCode || block.raisesDefaultCode,
		raisesOwnCode:       h.raisesOwnCode || block.raisesOwnCode,
		swallowsDefaultCode: h.swallowsDefaultCode || block.swallowsDefaultCode,
		swallowsAnyCode:     h.swallowsAnyCode || block.swallowsAnyCode,
	}
}

// listRaises returns each RAISE EXCEPTION in value, at any depth.
func listRaises(value any) (raises []map[string]any) {
	if getField[float64](value, "PLpgSQL_stmt_raise", "elog_level") >= errorLevel {
		return []map[string]any{getField[map[string]any](value, "PLpgSQL_stmt_raise")}
	}
	for _, child := range slices.AppendSeq(slices.Clone(getField[[]any](value)), maps.Values(getField[map[string]any](value))) {
		raises = append(raises, listRaises(child)...)
	}
	return raises
}

// canRaiseIndirectly reports whether value has a statement or a call that can raise any error without a RAISE in value.
func canRaiseIndirectly(value any) bool {
	for key, child := range getField[map[string]any](value) {
		kind, isStatement := strings.CutPrefix(key, "PLpgSQL_stmt_")
		if isStatement && !slices.Contains(messageStatements, kind) || key == "PLpgSQL_expr" && hasCallOrQuery(getField[string](child, "query")) || canRaiseIndirectly(child) {
			return true
		}
	}
	return slices.ContainsFunc(getField[[]any](value), canRaiseIndirectly)
}

// hasCallOrQuery ignores messageFunctions. It is also true if expression cannot be divided into tokens.
func hasCallOrQuery(expression string) bool {
	tokens, err := Scan(expression)
	getText := func(index int) string { return strings.ToLower(expression[tokens[index].Start:tokens[index].End]) }
	for index, token := range tokens {
		isName := token.Token == pg.Token_IDENT || token.KeywordKind == pg.KeywordKind_UNRESERVED_KEYWORD || token.KeywordKind == pg.KeywordKind_TYPE_FUNC_NAME_KEYWORD
		isCall := isName && index+1 < len(tokens) && tokens[index+1].Token == pg.Token_ASCII_40
		hasOtherSchema := index > 1 && tokens[index-1].Token == pg.Token_ASCII_46 && getText(index-2) != "pg_catalog"
		// FROM is also part of EXTRACT(field FROM value).
		isFromClause := token.Token == pg.Token_FROM && (index < 3 || tokens[index-3].Token != pg.Token_EXTRACT || tokens[index-2].Token != pg.Token_ASCII_40)
		if isCall && (hasOtherSchema || !slices.Contains(messageFunctions, getText(index))) || isFromClause || token.Token == pg.Token_TABLE {
			return true
		}
	}
	return err != nil
}

func hasErrorCode(raise map[string]any) bool {
	return raise["condname"] != nil || slices.ContainsFunc(getField[[]any](raise, "options"), func(option any) bool {
		return getField[float64](option, "PLpgSQL_raise_option", "opt_type") == errorCodeOption
	})
}

func hasCondition(handler any, names []string) bool {
	return slices.ContainsFunc(getField[[]any](handler, "PLpgSQL_exception", "conditions"), func(condition any) bool {
		return slices.Contains(names, getField[string](condition, "PLpgSQL_condition", "condname"))
	})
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
