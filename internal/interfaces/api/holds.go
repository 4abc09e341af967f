package api

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/pgland/pgland/internal/control/auth"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/model"
)

// maxLandingDelay limits how far in the future a requested time can be.
const maxLandingDelay = 366 * 24 * time.Hour

// LandingTimesInput is exported, because huma ignores the fields of other embedded types.
type LandingTimesInput struct {
	At     time.Time `query:"at" doc:"Land no earlier than this. Without it, the value of an earlier request stays."`
	Before time.Time `query:"before" doc:"Refuse the proposal if it has not landed by then. Without it, the value of an earlier request stays."`
}

// ReasonInput is exported like LandingTimesInput.
type ReasonInput struct {
	Reason string `query:"reason" required:"true" maxLength:"1000" pattern:"^[^\\x00-\\x1f\ufffd]*[^\\x00-\\x20\ufffd][^\\x00-\\x1f\ufffd]*$" patternDescription:"one line of text that is not blank" doc:"Every principal can read it, so include no row values."`
}

type freezeInput struct {
	RequestKey string `header:"Idempotency-Key" maxLength:"200" pattern:"^[ -~]*$" patternDescription:"printable ASCII" doc:"A repeated request with this key keeps its freeze. Any other request replaces the freeze, which ends its overrides."`
	ReasonInput
}

type unfreezeInput struct {
	FreezeID string `query:"freeze_id" required:"true" pattern:"^[0-9a-f-]{36}$" patternDescription:"the ID of a freeze" doc:"The freeze.id of the status, so that a repeated request cannot end a later freeze."`
	ReasonInput
}

type overrideInput struct {
	ID       string `path:"id"`
	FreezeID string `query:"freeze_id" pattern:"^[0-9a-f-]{36}$" patternDescription:"the ID of a freeze" doc:"The freeze.id of the status. It is required during a freeze."`
	ReasonInput
}

func (a *API) addHoldOperations() {
	addOperation(a, huma.Operation{
		OperationID: "freeze-landings", Method: http.MethodPost, Path: "/v1/freeze", Summary: "Freeze all landings",
		Description: "Returns once a majority of the database nodes has the freeze, and no landing can commit without a later override.",
		Metadata:    requireScope(auth.ScopeFreeze),
	}, freezeLandings)
	addOperation(a, huma.Operation{
		OperationID: "unfreeze-landings", Method: http.MethodPost, Path: "/v1/unfreeze", Summary: "End the freeze", Metadata: requireScope(auth.ScopeFreeze),
	}, unfreezeLandings)
	addOperation(a, huma.Operation{
		OperationID: "override-proposal", Method: http.MethodPost, Path: "/v1/proposals/{id}/override", Summary: "Exempt a proposal from the windows and the current freeze",
		Description: "The proposal still needs its approvals and its landing request.",
		Metadata:    requireScope(auth.ScopeOverride),
	}, overrideProposal)
}

func freezeLandings(ctx context.Context, current *call, input *freezeInput) (*model.FreezeState, error) {
	state, err := current.Store.Freeze(ctx, current.principal.Name, input.Reason, input.RequestKey)
	return &state, err
}

func unfreezeLandings(ctx context.Context, current *call, input *unfreezeInput) (*model.FreezeState, error) {
	return &model.FreezeState{}, convertHoldError(current.Store.Unfreeze(ctx, input.FreezeID, current.principal.Name, input.Reason))
}

func overrideProposal(ctx context.Context, current *call, input *overrideInput) (*model.Proposal, error) {
	err := current.checkAccess(ctx, input.ID)
	if err == nil {
		_, err = current.getWholeProposal(ctx, input.ID)
	}
	if err != nil {
		return nil, err
	}
	stored, err := current.Store.Override(ctx, input.ID, model.Override{Principal: current.principal.Name, Reason: input.Reason, FreezeID: input.FreezeID})
	return current.filterProposal(ctx, stored, convertHoldError(err))
}

// checkNewTimes keeps a mistyped date from refusing a proposal that may have approvals. It accepts a repeated request.
func (c *call) checkNewTimes(ctx context.Context, input *landProposalInput) error {
	if input.At.IsZero() && input.Before.IsZero() {
		return nil
	}
	proposal, err := c.getWholeProposal(ctx, input.ID)
	if err != nil {
		return err
	}
	isRepeated := proposal.State.IsFinal() || proposal.LandingTimes.Before.Sub(input.Before).Abs() < time.Millisecond
	if !isRepeated && !input.Before.IsZero() && time.Until(input.Before) <= 0 {
		return newProblem(model.ErrorInvalidRequest, "before is %s, which has passed", input.Before.Format(time.RFC3339))
	}
	return input.validate()
}

func (i LandingTimesInput) validate() error {
	for _, moment := range []time.Time{i.At, i.Before} {
		if !moment.IsZero() && time.Until(moment).Abs() > maxLandingDelay {
			return newProblem(model.ErrorInvalidRequest, "the time %s is more than a year from now", moment.Format(time.RFC3339))
		}
	}
	if !i.Before.IsZero() && !i.At.Truncate(time.Microsecond).Before(i.Before.Truncate(time.Microsecond)) {
		return convertHoldError(store.ErrUnorderedTimes)
	}
	return nil
}

// getWholeProposal returns an error for a part.
func (c *call) getWholeProposal(ctx context.Context, id string) (model.Proposal, error) {
	proposal, err := c.Store.GetProposal(ctx, id)
	if err == nil && proposal.Part != nil {
		err = newProblem(model.ErrorInvalidRequest, "proposal %s is a part: name its series %s", id, proposal.Part.SeriesID)
	}
	return proposal, err
}

func convertHoldError(err error) error {
	switch {
	case errors.Is(err, store.ErrFreezeChanged):
		return newProblem(model.ErrorInvalidState, "%v", store.ErrFreezeChanged).setHint("`pgland status` shows the current freeze.")
	case errors.Is(err, store.ErrUnorderedTimes):
		return newProblem(model.ErrorInvalidRequest, "%v", store.ErrUnorderedTimes)
	}
	return err
}
