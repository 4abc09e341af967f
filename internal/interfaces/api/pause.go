package api

import (
	"context"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"github.com/pgland/pgland/internal/control/auth"
	"github.com/pgland/pgland/model"
)

func (a *API) addPauseOperations() {
	addOperation(a, huma.Operation{
		OperationID: "pause-proposal", Method: http.MethodPost, Path: "/v1/proposals/{id}/pause", Summary: "Suspend a series or a shadow landing",
		Description: "A part or a swap that has begun can still commit. The proposal's deadline keeps running.",
		Metadata:    requireScope(auth.ScopeCancel),
	}, pauseProposal)
	addOperation(a, huma.Operation{
		OperationID: "resume-proposal", Method: http.MethodPost, Path: "/v1/proposals/{id}/resume", Summary: "Continue a paused series or shadow landing",
		Metadata: requireScope(auth.ScopeLand),
	}, resumeProposal)
}

func pauseProposal(ctx context.Context, current *call, input *proposalInput) (*model.Proposal, error) {
	if err := current.checkAccess(ctx, input.ID); err != nil {
		return nil, err
	}
	proposal, err := current.Store.GetProposal(ctx, input.ID)
	if err != nil {
		return nil, err
	}
	if proposal.State.IsFinal() || (proposal.Strategy != model.StrategyShadow && proposal.Series == nil) {
		return nil, newProblem(model.ErrorInvalidState,
			"only an open proposal with the strategy series or shadow can be paused, and %s has the state %q and the strategy %q", proposal.ID, proposal.State, proposal.Strategy)
	}
	return setPaused(ctx, current, input.ID, true)
}

func resumeProposal(ctx context.Context, current *call, input *proposalInput) (*model.Proposal, error) {
	if err := current.checkAccess(ctx, input.ID); err != nil {
		return nil, err
	}
	return setPaused(ctx, current, input.ID, false)
}

func setPaused(ctx context.Context, current *call, id string, isPaused bool) (*model.Proposal, error) {
	proposal, err := current.Store.SetPaused(ctx, id, current.principal.Name, isPaused)
	return current.filterProposal(ctx, proposal, err)
}
