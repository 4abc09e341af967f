package api

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/control/auth"
	"github.com/pgland/pgland/model"
)

const tokenHint = "Set PGLAND_TOKEN to a token from `pgland token create`."

// SessionScheme is the Authorization scheme under which the web page's handler
// passes the secret of a browser session.
const SessionScheme = "Session"

// shownPrincipalHeader has the escaped name that the web page shows. All tabs of a browser share one session.
const shownPrincipalHeader = "Pgland-Principal"

// call is the state of one authenticated request.
type call struct {
	*Backend
	principal *auth.Principal
	// authorizingPrimary is set if authorizeLanding has replaced the confirmation by a majority.
	authorizingPrimary *primary.Pin
	// releaseWriteSlot is idempotent. It is nil for a GET.
	releaseWriteSlot func()
	// err is the request's failure before its conversion to a response.
	err error
}

type callKey struct{}

// output is a response with a JSON body.
type output[Body any] struct{ Body *Body }

// waitingInput is the input of an operation that may hold its response back.
type waitingInput interface{ getWait() time.Duration }

// scopeKey is the key of an operation's scope in its Metadata.
const scopeKey = "scope"

// requireScope returns the Metadata of an operation that needs scope. The default
// is the scope read for GET, and the scope submit for any other method.
func requireScope(scope auth.Scope) map[string]any { return map[string]any{scopeKey: scope} }

func getScope(operation *huma.Operation) auth.Scope {
	if scope, ok := operation.Metadata[scopeKey].(auth.Scope); ok {
		return scope
	}
	if operation.Method == http.MethodGet {
		return auth.ScopeRead
	}
	return auth.ScopeSubmit
}

type handler[Input, Output any] = func(context.Context, *call, *Input) (*Output, error)

// addOperation registers an operation that requires a token and answers with JSON.
func addOperation[Input, Body any](a *API, operation huma.Operation, handle handler[Input, Body]) {
	addRawOperation(a, operation, func(ctx context.Context, current *call, input *Input) (*output[Body], error) {
		body, err := handle(ctx, current, input)
		return &output[Body]{Body: body}, err
	})
}

// addRawOperation is addOperation for a handler that returns the whole response.
func addRawOperation[Input, Output any](a *API, operation huma.Operation, handle handler[Input, Output]) {
	operation.Security = []map[string][]string{{securitySchemeName: {}}}
	operation.Middlewares = huma.Middlewares{a.serveCall}
	huma.Register(a.huma, operation, func(ctx context.Context, input *Input) (*Output, error) {
		timeout := a.options.Config.DatabaseTimeout.Duration()
		if waiting, ok := any(input).(waitingInput); ok {
			timeout += waiting.getWait()
		}
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		current, _ := ctx.Value(callKey{}).(*call)
		if operation.Method != http.MethodGet {
			if !a.acquireWriteSlot(ctx) {
				current.err = newProblem(model.ErrorUnavailable, "earlier requests are still waiting for the database").setHint(quorumHint)
				return nil, current.err
			}
			current.releaseWriteSlot = sync.OnceFunc(func() { a.writeSlots.Release(1) })
			defer current.releaseWriteSlot()
		}
		var response *Output
		response, current.err = handle(ctx, current, input)
		if current.err != nil {
			current.attributeErrorToUpgrade(ctx)
			return nil, convertError(current.err)
		}
		return response, nil
	})
}

// acquireWriteSlot returns false after Config.DatabaseTimeout, or at the end of ctx.
func (a *API) acquireWriteSlot(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, a.options.Config.DatabaseTimeout.Duration())
	defer cancel()
	return a.writeSlots.Acquire(ctx, 1) == nil
}

// serveCall authenticates a request before its input is read, and records its outcome.
func (a *API) serveCall(ctx huma.Context, next func(huma.Context)) {
	startedAt := time.Now()
	current := &call{}
	var status int
	current.err = a.authenticateCall(ctx, current)
	if current.err == nil {
		current.err = validateQuery(ctx)
	}
	if current.err != nil {
		current.attributeErrorToUpgrade(ctx.Context())
		_, writer := humago.Unwrap(ctx)
		problem := convertError(current.err)
		writeProblem(writer, problem)
		status = problem.Status
	} else {
		next(huma.WithValue(ctx, callKey{}, current))
		status = ctx.Status()
	}
	a.recordCall(ctx, current, status, time.Since(startedAt))
}

// validateQuery rejects what huma would skip: a pair that cannot be decoded, and further values of a parameter that takes one.
func validateQuery(ctx huma.Context) error {
	query, err := url.ParseQuery(ctx.URL().RawQuery)
	if err != nil {
		return newProblem(model.ErrorInvalidRequest, "the query string is malformed (%v): percent-encode each parameter's value", err)
	}
	for _, parameter := range ctx.Operation().Parameters {
		valueCount := len(query[parameter.Name])
		if parameter.In == "query" && valueCount > 1 && (parameter.Explode == nil || !*parameter.Explode) {
			return newProblem(model.ErrorInvalidRequest, "the parameter %s is given %d times, expected once", parameter.Name, valueCount)
		}
	}
	return nil
}

func (a *API) authenticateCall(ctx huma.Context, current *call) (err error) {
	scheme, token, _ := strings.Cut(ctx.Header("Authorization"), " ")
	authenticate := auth.Authenticate
	if scheme == SessionScheme {
		authenticate = auth.AuthenticateSession
	} else if !strings.EqualFold(scheme, "Bearer") {
		return newProblem(model.ErrorUnauthenticated, `the header "Authorization: Bearer TOKEN" is missing`).setHint(tokenHint)
	}
	if current.Backend, err = a.getBackend(); err != nil {
		return err
	}
	lookupContext, cancel := context.WithTimeout(ctx.Context(), a.options.Config.DatabaseTimeout.Duration())
	defer cancel()
	identifyPrincipal := func(lookupContext context.Context) (err error) {
		if current.principal, err = authenticate(lookupContext, current.Pool, strings.TrimSpace(token)); err != nil {
			return err
		}
		return current.verifyShownPrincipal(ctx.Header(shownPrincipalHeader))
	}
	if ctx.Operation().OperationID == landOperationID && current.authorizeLanding(lookupContext, ctx.Param("id"), identifyPrincipal) {
		return nil
	}
	// A former primary lacks later verdicts and revocations. The status must explain a missing majority.
	if ctx.Operation().OperationID != statusOperationID {
		if err := current.Store.ConfirmMajority(lookupContext); err != nil {
			return err
		}
	}
	if err := identifyPrincipal(lookupContext); err != nil {
		return err
	}
	return current.checkScope(getScope(ctx.Operation()))
}

// verifyShownPrincipal takes the value of shownPrincipalHeader, which may be empty.
func (c *call) verifyShownPrincipal(escapedName string) error {
	if name, _ := url.PathUnescape(escapedName); escapedName != "" && name != c.principal.Name {
		return newProblem(model.ErrorUnauthenticated, "this browser has signed in as another person since the page was loaded")
	}
	return nil
}

func (a *API) recordCall(ctx huma.Context, current *call, status int, elapsed time.Duration) {
	operation := ctx.Operation().OperationID
	a.metrics.requestCount.WithLabelValues(operation, strconv.Itoa(status)).Inc()
	a.metrics.requestSeconds.WithLabelValues(operation).Observe(elapsed.Seconds())

	attributes := []any{"operation", operation, "path", ctx.URL().Path, "status", status, "duration_ms", elapsed.Milliseconds(), "remote_address", ctx.RemoteAddr()}
	if current.principal != nil {
		attributes = append(attributes, "principal", current.principal.Name)
	}
	if status >= http.StatusInternalServerError || status == http.StatusUnauthorized { // Other errors can quote SQL.
		attributes = append(attributes, "error", current.err)
	}
	level := slog.LevelInfo
	_, isKnownOutage := errors.AsType[*problemError](current.err)
	switch {
	case status == http.StatusInternalServerError:
		level = slog.LevelError
	case status == http.StatusServiceUnavailable && !isKnownOutage && ctx.Context().Err() == nil:
		level = slog.LevelWarn
	case status == http.StatusServiceUnavailable || (status == http.StatusOK && ctx.Method() == http.MethodGet):
		level = slog.LevelDebug // Clients repeat these several times a second.
	}
	a.options.Logger.Log(ctx.Context(), level, "request", attributes...)
}
