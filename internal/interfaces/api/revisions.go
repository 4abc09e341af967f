package api

import (
	"context"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"github.com/pgland/pgland/internal/interfaces/report"
	"github.com/pgland/pgland/model"
)

func (a *API) addDiffOperation() {
	addOperation(a, huma.Operation{
		OperationID: "get-revision-diff", Method: http.MethodGet, Path: "/v1/proposals/{id}/diff", Summary: "Compare the file with that of the previous revision",
	}, getRevisionDiff)
}

func getRevisionDiff(ctx context.Context, current *call, input *proposalInput) (*model.RevisionDiff, error) {
	newer, err := current.getProposalWithSource(ctx, input.ID)
	if err != nil {
		return nil, err
	}
	if newer.Revision == nil || newer.Revision.PreviousID == "" {
		return nil, newProblem(model.ErrorInvalidState, "proposal %s has no previous revision", newer.ID)
	}
	older, err := current.getProposalWithSource(ctx, newer.Revision.PreviousID)
	if err != nil {
		return nil, err
	}
	return &model.RevisionDiff{PreviousID: older.ID, Text: report.FormatDiff(older.ID, older.Source, newer.ID, newer.Source)}, nil
}

// getProposalWithSource returns an error unless the principal may read the file of the proposal with id.
func (c *call) getProposalWithSource(ctx context.Context, id string) (*model.Proposal, error) {
	err := c.checkAccess(ctx, id)
	if err != nil {
		return nil, err
	}
	stored, err := c.Store.GetProposal(ctx, id)
	found, err := c.filterProposal(ctx, stored, err)
	if err == nil && found.Source == "" {
		return nil, newProblem(model.ErrorInvalidState, "the file of proposal %s is no longer available", id)
	}
	return found, err
}
