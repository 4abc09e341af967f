package api

import (
	"context"
	"errors"
	"io"
	"mime"
	"net/http"
	"slices"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"github.com/pgland/pgland/internal/control/auth"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/generate/undo"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/sql/proposal/psql"
	"github.com/pgland/pgland/model"
)

// maxDiscardedBytes is how much of an oversized body is read and dropped. A client
// that is still sending would otherwise see a broken connection, not the error.
const maxDiscardedBytes = 32 << 20

// submitInput takes the file as the raw body. A JSON string would silently replace
// bytes that are not valid UTF-8.
type submitInput struct {
	IdempotencyKey string   `header:"Idempotency-Key" required:"true" maxLength:"200" pattern:"^[ -~]+$" patternDescription:"printable ASCII" doc:"Unique per principal. Repeating a submission with the same key returns the same proposal."`
	Land           bool     `query:"land" doc:"Land the proposal as soon as its rehearsal passes."`
	Variables      []string `query:"set,explode" doc:"A psql variable, as NAME=VALUE. Repeat it for more."`
	AfterID        string   `query:"after" doc:"The ID of a proposal. This one is rehearsed on top of it, lands only after it, and is refused if it is."`
	ChangeKey      string   `query:"change" maxLength:"200" pattern:"^[!-~]*$" patternDescription:"printable ASCII without spaces" doc:"Makes the proposal the newest revision of this change, and refuses the open one. At most one revision lands."`
	TicketURL      string   `query:"ticket" maxLength:"2000" pattern:"^https?://[!-~]+$" patternDescription:"an HTTP or HTTPS URL in ASCII" doc:"A link that is shown with the proposal."`
	LandingTimesInput

	mediaType string
	content   []byte
	readError error
}

// Resolve implements [huma.Resolver]. It reads the body before the database
// timeout starts, so a slow upload does not use that timeout up.
func (i *submitInput) Resolve(ctx huma.Context) []error {
	i.mediaType, _, _ = mime.ParseMediaType(ctx.Header("Content-Type")) // Without a valid header, the body is parsed as SQL.
	i.content, i.readError = io.ReadAll(io.LimitReader(ctx.BodyReader(), proposal.MaxFileBytes+1))
	_, _ = io.CopyN(io.Discard, ctx.BodyReader(), maxDiscardedBytes) // Anything left is already over the limit.
	return nil
}

func (a *API) addSubmitOperation() {
	addOperation(a, huma.Operation{
		OperationID: "submit-proposal", Method: http.MethodPost, Path: "/v1/proposals", Summary: "Submit a proposal file",
		Description: "Returns once the proposal is stored on a majority of the database nodes. Its rehearsal follows.",
		RequestBody: &huma.RequestBody{Required: true, Content: map[string]*huma.MediaType{
			"application/sql": {Schema: &huma.Schema{Type: huma.TypeString, Description: "The proposal file."}},
			"text/plain":      {Schema: &huma.Schema{Type: huma.TypeString, Description: "The same, for generated clients that encode other media types as JSON."}},
		}},
	}, a.submitProposal)
}

func (a *API) submitProposal(ctx context.Context, current *call, input *submitInput) (*model.Proposal, error) {
	if err := current.checkScope(auth.ScopeLand); err != nil && input.Land {
		return nil, err
	}
	if err := input.validate(); err != nil {
		return nil, err
	}
	limits := a.options.Config
	switch {
	case !input.Land && (!input.At.IsZero() || !input.Before.IsZero()):
		return nil, newProblem(model.ErrorInvalidRequest, "at and before apply only with land=true")
	case input.readError != nil:
		problem := newProblem(model.ErrorInvalidRequest, "the request body is incomplete: %v", input.readError)
		problem.Status = http.StatusRequestTimeout
		return nil, problem
	case input.mediaType == "application/json" || input.mediaType == "multipart/form-data":
		problem := newProblem(model.ErrorInvalidRequest, "Content-Type is %s, expected application/sql", input.mediaType)
		problem.Status = http.StatusUnsupportedMediaType
		return nil, problem.setHint("The body is the proposal file itself, as with curl --data-binary @FILE.")
	case len(input.content) > limits.MaxFileBytes:
		return nil, newProblem(model.ErrorFileTooLarge, "the file is too large: the limit is %d bytes", limits.MaxFileBytes).
			setHint("Select the rows with a query instead of listing them, or split the file into several proposals.")
	}
	script, err := proposal.Resolve(input.content, psql.Options{Assignments: input.Variables})
	if err != nil {
		return nil, err
	}
	file, err := proposal.ParseShared(ctx, script.Text)
	if err != nil {
		return nil, err
	}
	// A large file can take longer to parse than the timeout allows, so that starts again.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), limits.DatabaseTimeout.Duration())
	defer cancel()
	if file.IsErasure && !current.principal.HasScope(auth.ScopeForget) {
		return nil, newProblem(model.ErrorForbidden, "pgland:erasure needs the scope %q, and the token has %q", auth.ScopeForget, current.principal.Scopes)
	}
	if err := a.checkDestinations(file); err != nil {
		return nil, err
	}
	if err := current.checkRevertedProposal(ctx, file.RevertsID); err != nil {
		return nil, err
	}
	isSeries := file.Batch != nil || file.Migration != nil
	stored, err := current.Store.Submit(ctx, store.Submission{
		Submitter: current.principal.Name, ActsFor: current.principal.ActsFor, Role: current.principal.Role, IdempotencyKey: input.IdempotencyKey,
		Title: file.Title, Source: script.Text, DriftPercent: file.Drift.Percent, Land: input.Land, MaxOpenProposals: limits.MaxOpenProposals,
		DriftMaxCount: file.Drift.MaxCount, HasRowValues: isGeneratedFromRows(script.Text), IsSeries: isSeries, IsMigration: file.Migration != nil, AfterID: input.AfterID,
		RevertsID: file.RevertsID, ChangeKey: input.ChangeKey, CanCancel: current.principal.HasScope(auth.ScopeCancel), TicketURL: input.TicketURL,
		IsErasure:           file.IsErasure,
		MaxOpenPerSubmitter: limits.MaxOpenProposalsPerPrincipal, LandingTimes: model.LandingTimes(input.LandingTimesInput),
	})
	switch {
	case errors.Is(err, store.ErrTooManyOpen) && isSeries:
		return nil, newProblem(model.ErrorLimitExceeded, "%v: the limits are %d series, and %d in max_open_proposals", err, store.MaxOpenSeriesCount, limits.MaxOpenProposals).
			setHint("Land or cancel some of them, or submit again later.")
	case errors.Is(err, store.ErrTooManyOpen):
		return nil, newProblem(model.ErrorLimitExceeded, "%v: max_open_proposals is %d", err, limits.MaxOpenProposals).
			setHint("Land or cancel some of them (`pgland list --state rehearsed`), or submit again later.")
	case errors.Is(err, store.ErrSubmitterLimit):
		return nil, newProblem(model.ErrorLimitExceeded, "%v: max_open_proposals_per_principal is %d", err, limits.MaxOpenProposalsPerPrincipal).
			setHint("Land or cancel some of your proposals, or submit again later.")
	case errors.Is(err, store.ErrAlreadyReverted):
		return nil, current.describeSecondUndo(ctx, file.RevertsID)
	case errors.Is(err, store.ErrInvalidPredecessor):
		return nil, newProblem(model.ErrorInvalidRequest, "%v", err)
	case errors.Is(err, store.ErrIdempotencyConflict):
		return nil, newProblem(model.ErrorIdempotencyConflict, "idempotency key %q was used for another file, role, change or predecessor", input.IdempotencyKey).
			setHint("Use a new key for a new submission.")
	}
	return current.filterProposal(ctx, stored, err)
}

func (a *API) checkDestinations(file *proposal.File) error {
	for _, effect := range file.Effects {
		if slices.Contains(a.options.Destinations, effect.Destination) {
			continue
		}
		problem := newProblem(model.ErrorInvalidFile, "unknown effect destination %q", effect.Destination)
		problem.Line = effect.Line
		if len(a.options.Destinations) == 0 {
			return problem.setHint("The server's configuration defines no destination.")
		}
		return problem.setHint("The server's configuration defines: " + strings.Join(a.options.Destinations, ", ") + ".")
	}
	return nil
}

// isGeneratedFromRows recognizes an undo, and the assertions of a recorded branch.
func isGeneratedFromRows(source string) bool {
	return undo.IsUndoFile(source) || strings.Contains(source, "pgland.assert_")
}
