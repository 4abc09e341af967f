package execution

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/model"
)

// multixactRoutine raises XX000 if an UPDATE meets another transaction's rollback.
const multixactRoutine = "MultiXactIdCreateFromMembers"

// triggerFunctions run inside the proposal's statements.
var triggerFunctions = []string{"pgland.register_write(", "pgland.report_keyless_write(", "pgland.capture_row(", "pgland.capture_statement("}

// storageSourceFiles are the files of PostgreSQL that report an unexpected errno as XX000. A branch
// whose page store has died gets ENOTCONN or ECONNABORTED.
var storageSourceFiles = []string{"md.c", "fd.c", "smgr.c", "buffile.c", "bufmgr.c", "slru.c", "xlog.c", "relmapper.c", "twophase.c"}

// RewriteError is an error of SQL that pgland derived from a step. Only the step as
// written can show whether the author caused it, so it does not unwrap to its Refusal.
type RewriteError struct {
	Step    Step
	Refusal *model.Refusal
}

func (e *RewriteError) Error() string {
	return "pgland's rewrite of " + e.Refusal.FormatQuotableMessage()
}

// translateError turns the errors of pgland's own SQL functions into refusals.
func translateError(err error) error {
	err = removeRetriedErrorText(err)
	databaseError, ok := errors.AsType[*pgconn.PgError](err)
	if ok && databaseError.Code == sqlstate.Unsupported {
		return &model.Refusal{Reason: model.ReasonUnsupported, Message: databaseError.Message, Hint: databaseError.Hint}
	}
	if ok && databaseError.SchemaName == "pgland" && databaseError.ConstraintName == "proposals_landed_reverts_id" {
		return &model.Refusal{
			Reason: model.ReasonAlreadyReverted, Message: "another proposal has already undone the landing that pgland:reverts names",
			Hint: "A landing can be undone once. `pgland show` of that landing names its undo.",
		}
	}
	return err
}

// TranslateError is translateStepError for a rewritten form of step's SQL.
func (p *Program) TranslateError(step Step, err error) error {
	return translateStepError(err, boundStep{line: p.steps[step].line, description: p.steps[step].description})
}

// translateStepError turns an error of the proposal's own SQL into a refusal,
// unless it is transient.
func translateStepError(err error, step boundStep) error {
	err = removeRetriedErrorText(err)
	databaseError, ok := errors.AsType[*pgconn.PgError](err)
	if !ok || databaseError.SeverityUnlocalized != "ERROR" || sqlstate.IsTransient(databaseError.Code) || databaseError.Routine == multixactRoutine {
		return err
	}
	if isInternal(databaseError) {
		return fmt.Errorf("pgland or PostgreSQL failed during %s: %w", step.description, err)
	}
	refusal := &model.Refusal{
		Reason:    model.ReasonSQLError,
		Message:   step.description + " failed: " + databaseError.Message,
		Hint:      databaseError.Hint,
		Line:      step.line + countLinesBefore(step.sql, int(databaseError.Position)),
		SQLState:  databaseError.Code,
		CodeError: DescribeCodeError(databaseError),
	}
	switch databaseError.Code {
	case sqlstate.Unsupported:
		refusal.Reason, refusal.Message = model.ReasonUnsupported, databaseError.Message
	case sqlstate.StaleRead:
		refusal.Reason, refusal.Message = model.ReasonStaleRead, databaseError.Message
	case pgerrcode.InsufficientPrivilege:
		if strings.Contains(databaseError.Message, "pgland_disabled_") {
			refusal.Message = step.description + " failed: a proposal cannot call a function such as setval, whose effect a refusal could not undo"
		}
	}
	if databaseError.Detail != "" {
		refusal.Message += ": " + databaseError.Detail
	}
	// An error of a trigger has a context.
	if step.copyTarget != nil && pgerrcode.IsDataException(databaseError.Code) && databaseError.Where == "" {
		refusal.Message = describeCopyError(step.copyTarget, databaseError)
	}
	if databaseError.TableName != "" {
		refusal.Table = databaseError.SchemaName + "." + databaseError.TableName
	}
	if databaseError.Code == pgerrcode.InvalidTransactionTermination {
		refusal.Hint = "A stored procedure cannot commit, because the whole proposal is one transaction. Write its body as a DO block, whose COMMIT is ignored."
	}
	if refusal.Hint == "" {
		refusal.Hint = "Correct the SQL and submit it again."
	}
	if step.rewrittenStep != nil && refusal.Reason == model.ReasonSQLError {
		return &RewriteError{Step: *step.rewrittenStep, Refusal: refusal}
	}
	return refusal
}

// removeRetriedErrorText returns err, or a copy without its text if a user's function has raised it with an SQLSTATE that causes a retry.
// It can quote values that the proposal's role cannot read, and is stored in attempts and progress lines, which nothing filters.
func removeRetriedErrorText(err error) error {
	databaseError, ok := errors.AsType[*pgconn.PgError](err)
	if !ok || !sqlstate.IsTransient(databaseError.Code) && databaseError.Code != pgerrcode.DataCorrupted && databaseError.Code != pgerrcode.IndexCorrupted {
		return err
	}
	frame, _, _ := strings.Cut(databaseError.Where, "\n")
	isRaised := databaseError.Routine == "exec_stmt_raise" && !strings.Contains(frame, " pgland.") && !strings.Contains(frame, " pgland_shadow.") ||
		strings.HasPrefix(databaseError.File, "plpy_") || databaseError.File == "pltcl.c"
	if !isRaised {
		return err
	}
	removed := *databaseError
	removed.Message = "a function raised an error whose text is hidden, because it can quote private values"
	if databaseError.Routine == "exec_stmt_raise" {
		removed.Message += ": " + frame
	}
	removed.Detail = ""
	removed.Hint = ""
	return &removed
}

// DescribeCodeError returns the [model.Refusal.CodeError] for databaseError, or nil if that did not arise inside a function or a foreign key's action.
func DescribeCodeError(databaseError *pgconn.PgError) *model.CodeError {
	if databaseError.Where == "" {
		return nil
	}
	return &model.CodeError{
		Message: databaseError.Message, Detail: databaseError.Detail, Hint: databaseError.Hint, Context: databaseError.Where,
		IsRaised: databaseError.Routine == "exec_stmt_raise",
	}
}

// isInternal reports whether an error comes from pgland's triggers, which run none
// of the proposal's code, or from damaged files.
func isInternal(databaseError *pgconn.PgError) bool {
	switch databaseError.Code {
	case sqlstate.Unsupported, pgerrcode.StatementTooComplex: // Any function can be the last that fits on the stack.
		return false
	case pgerrcode.DataCorrupted, pgerrcode.IndexCorrupted:
		return true
	case pgerrcode.InternalError:
		if slices.Contains(storageSourceFiles, databaseError.File) {
			return true
		}
	}
	return slices.ContainsFunc(triggerFunctions, func(name string) bool { return strings.Contains(databaseError.Where, name) })
}

// countLinesBefore counts the line breaks before a character position, which
// PostgreSQL counts from 1.
func countLinesBefore(sql string, position int) int {
	characters := []rune(sql)
	return strings.Count(string(characters[:min(max(position-1, 0), len(characters))]), "\n")
}
