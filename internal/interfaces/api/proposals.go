package api

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/pgland/pgland/internal/control/auth"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/model"
)

// maxWait is the longest long poll. It equals the maximum of getProposalInput.WaitMilliseconds.
const maxWait = 30 * time.Second

type proposalInput struct {
	ID string `path:"id"`
}

type getProposalInput struct {
	ID               string `path:"id"`
	Version          int64  `query:"version" doc:"The version that the caller has."`
	WaitMilliseconds int64  `query:"wait_ms" minimum:"0" maximum:"30000" doc:"How long to wait for the version to differ. The current record is returned in either case."`
	Tag              string `header:"If-None-Match" doc:"The caller's version and state in quotes, such as \"7-landing\". If both stay the same during the wait, the response can be 304 without a record."`
}

type getProposalOutput struct {
	Status int
	Body   *model.Proposal
}

func (i *getProposalInput) getWait() time.Duration {
	return time.Duration(i.WaitMilliseconds) * time.Millisecond
}

type listProposalsInput struct {
	States        []model.State `query:"state,explode" enum:"queued,rehearsing,rehearsed,sealing,landing,landed,refused" doc:"Repeatable. The default is every state."`
	Title         string        `query:"title" pattern:"^[^\\x00-\\x1f\ufffd]*$" patternDescription:"printable text" maxLength:"200" doc:"A part of the title, in any letter case."`
	Submitter     string        `query:"submitter" pattern:"^[^\\x00-\\x1f\ufffd]*$" patternDescription:"printable text" maxLength:"200"`
	Table         string        `query:"table" pattern:"^[^\\x00-\\x1f\ufffd]*$" patternDescription:"printable text" maxLength:"200" doc:"A table that the rehearsal wrote."`
	SeriesID      string        `query:"series" pattern:"^[a-z0-9]*$" patternDescription:"a proposal ID" maxLength:"200" doc:"Lists the parts of this series. No other list has parts."`
	ChangeKey     string        `query:"change" pattern:"^[!-~]*$" patternDescription:"printable ASCII without spaces" maxLength:"200" doc:"Lists the revisions of this change."`
	NeedsApproval bool          `query:"needs_approval" doc:"Lists only the proposals that need a person's approval."`
	Order         string        `query:"order" enum:"submission,verdict" default:"submission" doc:"With verdict, the list has only finished proposals."`
	Limit         int           `query:"limit" minimum:"1" maximum:"1000" default:"50"`
	Cursor        string        `query:"cursor" doc:"The next_cursor of the previous page."`
}

func (a *API) addProposalOperations() {
	a.addSubmitOperation()
	a.addPauseOperations()
	a.addHoldOperations()
	a.addDiffOperation()
	addOperation(a, huma.Operation{
		OperationID: "list-proposals", Method: http.MethodGet, Path: "/v1/proposals", Summary: "List proposals, newest first",
	}, listProposals)
	addRawOperation(a, huma.Operation{
		OperationID: "get-proposal", Method: http.MethodGet, Path: "/v1/proposals/{id}", Summary: "Get a proposal, or wait for it to change",
	}, a.getProposal)
	addOperation(a, huma.Operation{
		OperationID: landOperationID, Method: http.MethodPost, Path: "/v1/proposals/{id}/land", Summary: "Request the landing of a proposal",
		Description: "Waits for the verdict only with wait_ms. A proposal that has one is returned unchanged.",
		Metadata:    requireScope(auth.ScopeLand),
	}, a.landProposal)
	addOperation(a, huma.Operation{
		OperationID: "cancel-proposal", Method: http.MethodPost, Path: "/v1/proposals/{id}/cancel", Summary: "Cancel a proposal",
		Description: "Returns the proposal with its verdict, which is another one if that came first.",
		Metadata:    requireScope(auth.ScopeCancel),
	}, cancelProposal)
	addOperation(a, huma.Operation{
		OperationID: "forget-proposal", Method: http.MethodPost, Path: "/v1/proposals/{id}/forget", Summary: "Remove a finished proposal's row values and file",
		Metadata: requireScope(auth.ScopeForget),
	}, forgetProposal)
}

func listProposals(ctx context.Context, current *call, input *listProposalsInput) (*model.ProposalPage, error) {
	page, err := current.Store.ListProposals(ctx, store.ProposalFilter{
		States: input.States, Title: input.Title, Submitter: input.Submitter, Table: input.Table, Limit: input.Limit, Cursor: input.Cursor,
		IsByVerdict: input.Order == "verdict", SeriesID: input.SeriesID, ChangeKey: input.ChangeKey, NeedsApproval: input.NeedsApproval,
	})
	if err != nil {
		return nil, err
	}
	for index := range page.Proposals {
		page.Proposals[index] = *current.principal.FilterProposal(&page.Proposals[index])
		err = auth.RemoveTextsAfterLostAccess(ctx, current.Pool, &page.Proposals[index])
		if err != nil {
			return nil, err
		}
	}
	return &page, nil
}

func (a *API) getProposal(ctx context.Context, current *call, input *getProposalInput) (*getProposalOutput, error) {
	stored, isUnchanged, err := a.waitForProposal(ctx, current, input)
	if isUnchanged {
		return &getProposalOutput{Status: http.StatusNotModified}, nil
	}
	found, err := current.filterProposal(ctx, stored, err)
	if err != nil {
		return nil, err
	}
	found.DataLines = proposal.ListDataLines(found.Source)
	return &getProposalOutput{Status: http.StatusOK, Body: found}, nil
}

// waitForProposal reads no record if input.Tag has matched for the whole wait.
func (a *API) waitForProposal(ctx context.Context, current *call, input *getProposalInput) (stored model.Proposal, isUnchanged bool, err error) {
	if input.getWait() == 0 {
		stored, err = current.Store.GetProposal(ctx, input.ID)
		return stored, false, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(a.draining, cancel)()
	deadline := time.Now().Add(input.getWait())
	if input.Tag != "" {
		isUnchanged, err = current.Store.WaitWhileTagMatches(ctx, input.ID, input.Tag, input.getWait())
	}
	if err == nil && !isUnchanged {
		stored, err = current.Store.WaitForChange(ctx, input.ID, input.Version, time.Until(deadline))
	}
	if err != nil && a.draining.Err() != nil {
		err = newShutdownProblem()
	}
	return stored, isUnchanged, err
}

func cancelProposal(ctx context.Context, current *call, input *proposalInput) (*model.Proposal, error) {
	if err := current.checkAccess(ctx, input.ID); err != nil {
		return nil, err
	}
	stored, err := current.Store.Cancel(ctx, input.ID, current.principal.Name)
	return current.filterProposal(ctx, stored, err)
}

func forgetProposal(ctx context.Context, current *call, input *proposalInput) (*model.Proposal, error) {
	if err := current.checkAccess(ctx, input.ID); err != nil {
		return nil, err
	}
	stored, err := current.Store.Forget(ctx, input.ID, current.principal.Name)
	switch {
	case errors.Is(err, store.ErrNotFinished):
		return nil, newProblem(model.ErrorInvalidState, "%v", err).setHint("Land or cancel it first.")
	case errors.Is(err, store.ErrUndeliveredEffects):
		return nil, newProblem(model.ErrorInvalidState, "%v", err).setHint("Wait for them or resolve them: `pgland effects list --proposal " + input.ID + "`.")
	}
	return current.filterProposal(ctx, stored, err)
}
