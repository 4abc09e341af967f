package api

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/danielgtaylor/huma/v2"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/control/auth"
	"github.com/pgland/pgland/internal/control/outbox"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/model"
)

const (
	problemContentType = "application/problem+json"
	quorumHint         = "`pgland status` shows the database nodes."
)

// ErrLoginRejected is a cause for [API.SetUnavailable]. It names both remedies,
// because PostgreSQL gives one answer for a missing role and a wrong password.
var ErrLoginRejected = errors.New("the database rejects the server's login: check database_url and its password, and that `pgland init` has created the role " + install.ServiceRole)

var statusByCode = map[model.ErrorCode]int{
	model.ErrorInvalidRequest:      http.StatusBadRequest,
	model.ErrorUnauthenticated:     http.StatusUnauthorized,
	model.ErrorForbidden:           http.StatusForbidden,
	model.ErrorNotFound:            http.StatusNotFound,
	model.ErrorIdempotencyConflict: http.StatusConflict,
	model.ErrorInvalidState:        http.StatusConflict,
	model.ErrorFileTooLarge:        http.StatusRequestEntityTooLarge,
	model.ErrorInvalidFile:         http.StatusUnprocessableEntity,
	model.ErrorLimitExceeded:       http.StatusTooManyRequests,
	model.ErrorInternal:            http.StatusInternalServerError,
	model.ErrorUnavailable:         http.StatusServiceUnavailable,
}

// problemError is a [model.Problem] that huma can send.
type problemError struct{ model.Problem }

func (p *problemError) GetStatus() int { return p.Status }

func (*problemError) ContentType(string) string { return problemContentType }

func newProblem(code model.ErrorCode, format string, arguments ...any) *problemError {
	return &problemError{model.Problem{Status: statusByCode[code], Code: code, Detail: fmt.Sprintf(format, arguments...)}}
}

func (p *problemError) setHint(hint string) *problemError {
	p.Hint = hint
	return p
}

func init() {
	huma.NewError = newValidationProblem // This is how huma's error format is replaced.
}

// newValidationProblem builds the errors that huma raises by itself.
func newValidationProblem(status int, message string, causes ...error) huma.StatusError {
	var descriptions []string
	for _, cause := range causes {
		if cause != nil {
			descriptions = append(descriptions, describeCause(cause))
		}
	}
	message = cmp.Or(strings.Join(descriptions, "; "), message)
	if status >= http.StatusInternalServerError {
		return newProblem(model.ErrorInternal, "%s", message)
	}
	problem := newProblem(model.ErrorInvalidRequest, "%s", message)
	if status != http.StatusUnprocessableEntity { // That status is reserved for invalid files.
		problem.Status = status
	}
	return problem
}

// describeCause returns the parameter that huma rejected, its value and the reason.
func describeCause(cause error) string {
	detail, ok := errors.AsType[*huma.ErrorDetail](cause)
	if !ok {
		return cause.Error()
	}
	_, name, _ := strings.Cut(detail.Location, ".") // Such as "query.state[0]".
	name, _, _ = strings.Cut(name, "[")
	if detail.Value == nil || detail.Value == "" {
		return name + ": " + detail.Message
	}
	return fmt.Sprintf("%s is %.80q: %s", name, fmt.Sprint(detail.Value), detail.Message)
}

// convertError returns the response for err. Callers may be unauthenticated, so
// the text of a database error, with its host and role names, is only logged.
func convertError(err error) *problemError {
	if problem, ok := errors.AsType[*problemError](err); ok {
		return problem
	}
	if fileError, ok := errors.AsType[*proposal.Error](err); ok {
		problem := fileError.ToProblem()
		problem.Status = statusByCode[problem.Code]
		return &problemError{problem}
	}
	if revisionError, ok := errors.AsType[*store.RevisionError](err); ok {
		code := model.ErrorInvalidState
		if revisionError.IsForbidden {
			code = model.ErrorForbidden
		}
		return newProblem(code, "%v", revisionError).setHint(revisionError.Hint)
	}
	if tokenError, ok := errors.AsType[*auth.TokenError](err); ok {
		return newProblem(model.ErrorUnauthenticated, "%v", tokenError).setHint(tokenHint)
	}
	if versionError, ok := errors.AsType[*install.VersionError](err); ok {
		return newProblem(model.ErrorUnavailable, "%v", versionError)
	}
	for _, cause := range []error{
		primary.ErrPooler, postgres.ErrUnsupportedVersion, install.ErrRestored, ErrLoginRejected, install.ErrNotInstalled, install.ErrOtherFunctions,
	} {
		if errors.Is(err, cause) {
			return newProblem(model.ErrorUnavailable, "%v", cause)
		}
	}
	switch {
	case errors.Is(err, primary.ErrNoQuorum):
		return newProblem(model.ErrorUnavailable, "%v", err).setHint(quorumHint)
	case errors.Is(err, store.ErrUnconfirmed):
		return newProblem(model.ErrorUnavailable, "%v", store.ErrUnconfirmed).setHint(quorumHint)
	case errors.Is(err, store.ErrNotFound):
		return newProblem(model.ErrorNotFound, "%v", store.ErrNotFound).setHint("`pgland list` shows the IDs of proposals.")
	case errors.Is(err, store.ErrInvalidCursor):
		return newProblem(model.ErrorInvalidRequest, "%v", store.ErrInvalidCursor)
	case errors.Is(err, outbox.ErrDeliveryNotFound):
		return newProblem(model.ErrorNotFound, "%v", err).setHint("`pgland effects list` shows the IDs of deliveries.")
	case errors.Is(err, outbox.ErrNotResolvable):
		return newProblem(model.ErrorInvalidState, "%v", err)
	case isDefect(err):
		return newProblem(model.ErrorInternal, "internal error: the server's log has the cause")
	}
	return newProblem(model.ErrorUnavailable, "the database is unavailable: the server's log has the cause")
}

// attributeErrorToUpgrade adds the cause to c.err if `pgland init` has changed the schema, which this server notices only after a moment.
func (c *call) attributeErrorToUpgrade(ctx context.Context) {
	if c.Backend == nil || !isDefect(c.err) {
		return
	}
	err := install.CheckVersion(ctx, c.Pool)
	if _, isVersionError := errors.AsType[*install.VersionError](err); isVersionError || errors.Is(err, install.ErrOtherFunctions) {
		c.err = errors.Join(err, c.err)
	}
}

// isDefect reports whether err would recur on every retry. Failures of a
// connection have no common type, so they are the default.
func isDefect(err error) bool {
	if _, ok := errors.AsType[*pgconn.ConnectError](err); ok || errors.Is(err, primary.ErrNoPrimary) {
		return false
	}
	if databaseError, ok := errors.AsType[*pgconn.PgError](err); ok {
		// FATAL and PANIC end the session, whatever their SQLSTATE.
		return databaseError.SeverityUnlocalized == "ERROR" && !sqlstate.IsTransient(databaseError.Code)
	}
	_, isScanError := errors.AsType[pgx.ScanArgError](err)
	return isScanError
}

// WriteError sends the response that an operation would send for err.
func WriteError(writer http.ResponseWriter, err error) { writeProblem(writer, convertError(err)) }

// writeProblem sends an error response from outside a huma handler.
func writeProblem(writer http.ResponseWriter, problem *problemError) {
	writer.Header().Set("Content-Type", problemContentType)
	if problem.Code == model.ErrorUnauthenticated {
		writer.Header().Set("WWW-Authenticate", "Bearer")
	}
	writer.WriteHeader(problem.Status)
	_ = json.NewEncoder(writer).Encode(problem) // It fails only if the client has disconnected.
}
