package api

import (
	"context"
	"errors"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"github.com/pgland/pgland/internal/control/auth"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/model"
)

const approvalHint = "Ask another person to review it on the web page, or with `pgland show --source ID` and `pgland approve ID`."

type approveInput struct {
	ID         string `path:"id"`
	ReviewHash string `query:"review_hash" required:"true" pattern:"^[0-9a-f]{64}$" patternDescription:"64 hexadecimal digits" doc:"The review_hash of the record that the approver read."`
}

type rejectInput struct {
	ID     string `path:"id"`
	Reason string `query:"reason" required:"true" maxLength:"1000" pattern:"^[^\\x00]*[^\\x00\\s][^\\x00]*$" patternDescription:"text that is not blank"`
}

type listAuditEventsInput struct {
	ProposalID string `query:"proposal_id" pattern:"^[a-z0-9]*$" patternDescription:"a proposal ID"`
	Actor      string `query:"actor" pattern:"^[^\\x00-\\x1f\ufffd]*$" patternDescription:"printable text"`
	Limit      int    `query:"limit" minimum:"1" maximum:"1000" default:"50"`
	BeforeID   int64  `query:"before_id" minimum:"0" doc:"The next_before_id of the previous page."`
}

type listFencesInput struct {
	Limit int `query:"limit" minimum:"1" maximum:"1000" default:"200"`
}

func (a *API) addReviewOperations() {
	addOperation(a, huma.Operation{
		OperationID: "approve-proposal", Method: http.MethodPost, Path: "/v1/proposals/{id}/approve", Summary: "Approve another principal's rehearsed proposal",
		Description: "Starts the landing if that has been requested and no other approver is needed, and does not wait for it.",
		Metadata:    requireScope(auth.ScopeApprove),
	}, approveProposal)
	addOperation(a, huma.Operation{
		OperationID: "reject-proposal", Method: http.MethodPost, Path: "/v1/proposals/{id}/reject", Summary: "Refuse a proposal as its reviewer",
		Description: "Returns the proposal with its verdict, which is another one if that came first.",
		Metadata:    requireScope(auth.ScopeApprove),
	}, rejectProposal)
	addOperation(a, huma.Operation{
		OperationID: "list-audit-events", Method: http.MethodGet, Path: "/v1/audit-events", Summary: "List the audit trail, newest first",
	}, listAuditEvents)
	addOperation(a, huma.Operation{
		OperationID: "list-fences", Method: http.MethodGet, Path: "/v1/fences", Summary: "List the fence durations of the newest landed proposals",
	}, listFences)
	addOperation(a, huma.Operation{
		OperationID: "get-identity", Method: http.MethodGet, Path: "/v1/identity", Summary: "Get the caller's principal and scopes",
	}, getIdentity)
}

func approveProposal(ctx context.Context, current *call, input *approveInput) (*model.Proposal, error) {
	if err := current.checkAccess(ctx, input.ID); err != nil {
		return nil, err
	}
	approved, err := current.Store.Approve(ctx, input.ID, current.principal.Name, input.ReviewHash)
	switch {
	case errors.Is(err, store.ErrSelfApproval):
		return nil, newProblem(model.ErrorForbidden, "%v", err).setHint(approvalHint)
	case errors.Is(err, store.ErrNotApprovable), errors.Is(err, store.ErrReviewHashMismatch):
		return nil, newProblem(model.ErrorInvalidState, "%v", err).setHint("Read the proposal again: `pgland show --source " + input.ID + "`.")
	}
	return current.filterProposal(ctx, approved, err)
}

func rejectProposal(ctx context.Context, current *call, input *rejectInput) (*model.Proposal, error) {
	if err := current.checkAccess(ctx, input.ID); err != nil {
		return nil, err
	}
	rejected, err := current.Store.Reject(ctx, input.ID, current.principal.Name, input.Reason)
	return current.filterProposal(ctx, rejected, err)
}

func listAuditEvents(ctx context.Context, current *call, input *listAuditEventsInput) (*model.AuditPage, error) {
	page, err := current.Store.ListAuditEvents(ctx, store.AuditFilter{ProposalID: input.ProposalID, Actor: input.Actor, BeforeID: input.BeforeID, Limit: input.Limit})
	return &page, err
}

func listFences(ctx context.Context, current *call, input *listFencesInput) (*model.FenceList, error) {
	fences, err := current.Store.ListFences(ctx, input.Limit)
	return &fences, err
}

func getIdentity(_ context.Context, current *call, _ *struct{}) (*model.Identity, error) {
	principal := current.principal
	return &model.Identity{Principal: principal.Name, Kind: string(principal.Kind), Role: principal.Role, Scopes: principal.Scopes}, nil
}
