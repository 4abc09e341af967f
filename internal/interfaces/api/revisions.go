package api

import (
	"context"
	"net/http"
	"strings"

	"github.com/danielgtaylor/huma/v2"
	"github.com/rogpeppe/go-internal/diff"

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
	// A CR alone also ends a line comment, so the text after it must not appear inside one.
	lineEndings := strings.NewReplacer("\r\n", "\r\n", "\r", "\r\n")
	text := diff.Diff(older.ID, []byte(lineEndings.Replace(older.Source)), newer.ID, []byte(lineEndings.Replace(newer.Source)))
	return &model.RevisionDiff{PreviousID: older.ID, Text: string(text)}, nil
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
