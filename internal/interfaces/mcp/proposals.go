package mcp

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"time"

	sdk "github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/interfaces/report"
	"github.com/pgland/pgland/model"
)

const (
	// defaultWait is below the minute after which many MCP clients abandon a call.
	defaultWait  = 45 * time.Second
	maxWait      = 10 * time.Minute
	listPageSize = 20
)

type waitInput struct {
	WaitSeconds uint16 `json:"wait_seconds,omitempty" jsonschema:"The current report is returned after this time at the latest. Default 45, at most 600."`
}

type submitInput struct {
	Source string `json:"source,omitempty" jsonschema:"The proposal file. With branch, the checks and effects to append to that branch's file."`
	Branch string `json:"branch,omitempty" jsonschema:"Submit what propose_branch returns for this branch, title, omit and literal."`
	draftInput
	Variables      []string `json:"variables,omitempty" jsonschema:"psql variables for source, each as NAME=VALUE."`
	AfterID        string   `json:"after,omitempty" jsonschema:"The ID of a proposal. This one is rehearsed on top of it, lands only after it, and is refused if it is."`
	ChangeKey      string   `json:"change,omitempty" jsonschema:"Use one key for all revisions of a change. The open revision is refused, and at most one lands."`
	TicketURL      string   `json:"ticket,omitempty" jsonschema:"The URL of the ticket."`
	IdempotencyKey string   `json:"idempotency_key,omitempty" jsonschema:"Repeating a call with the same key and file returns the same proposal. A corrected file needs a new key."`
	waitInput
}

type proposalInput struct {
	ID string `json:"id" jsonschema:"The proposal's ID."`
}

type listInput struct {
	States        []model.State `json:"states,omitempty" jsonschema:"Any of queued, rehearsing, rehearsed, sealing, landing, landed, refused."`
	Title         string        `json:"title,omitempty" jsonschema:"A part of the title."`
	Submitter     string        `json:"submitter,omitempty"`
	Table         string        `json:"table,omitempty" jsonschema:"A table that the proposal writes."`
	SeriesID      string        `json:"series,omitempty" jsonschema:"List the parts of the series with this ID."`
	ChangeKey     string        `json:"change,omitempty" jsonschema:"List the revisions of this change."`
	NeedsApproval bool          `json:"needs_approval,omitempty" jsonschema:"List only those that need a person's approval."`
	Cursor        string        `json:"cursor,omitempty" jsonschema:"The next_cursor of the previous page."`
}

type waitingProposalInput struct {
	proposalInput
	waitInput
}

type landInput struct {
	waitingProposalInput
	At     time.Time `json:"at,omitzero" jsonschema:"Land no earlier than this RFC 3339 time."`
	Before time.Time `json:"before,omitzero" jsonschema:"Refuse the proposal if it has not landed by this RFC 3339 time."`
}

func (s *Server) addProposalTools(protocol *sdk.Server) {
	addTool(protocol, "submit_proposal", impactAdditive,
		"Submit a proposal, wait for its rehearsal on a new branch, and return the report. This does not land it.", s.submitProposal)
	addTool(protocol, "get_report", impactNone, "Return the current report of a proposal.",
		func(ctx context.Context, input proposalInput) (*proposalReport, error) {
			return buildReport(s.api.GetProposal(ctx, input.ID))
		})
	addTool(protocol, "land_proposal", impactDestructive,
		"Request the landing of a proposal on the live database, and wait for the verdict. "+
			"If it needs approval or is held by a freeze, a window or at, this returns at once and it lands later. Repeating the call is safe.",
		func(ctx context.Context, input landInput) (*proposalReport, error) {
			proposal, err := s.api.RequestLandingAt(ctx, input.ID, model.LandingTimes{At: input.At, Before: input.Before})
			if err != nil {
				return nil, err
			}
			current, err := s.waitUntil(ctx, proposal, input.waitInput, func(current *model.Proposal) bool { return current.NeedsApproval() || current.Hold != nil })
			return current, markOutcomeUnknown(err, "")
		})
	addTool(protocol, "wait_for_proposal", impactNone,
		"Wait for a proposal's verdict, which includes the wait for an approval. If its landing is not requested, wait only for its rehearsal.",
		func(ctx context.Context, input waitingProposalInput) (*proposalReport, error) {
			proposal, err := s.api.GetProposal(ctx, input.ID)
			if err != nil {
				return nil, err
			}
			return s.waitUntil(ctx, proposal, input.waitInput, needsLandingRequest)
		})
	addTool(protocol, "forget_proposal", impactDestructive,
		"Remove a finished proposal's stored row values and its file for good. It can then no longer be undone. Needs the scope forget.",
		func(ctx context.Context, input proposalInput) (*proposalReport, error) {
			return buildReport(s.api.Forget(ctx, input.ID))
		})
	addTool(protocol, "pause_proposal", impactAdditive, "Suspend a series or a shadow landing. A part that has begun to land can still commit.",
		func(ctx context.Context, input proposalInput) (*proposalReport, error) {
			return buildReport(s.api.Pause(ctx, input.ID))
		})
	addTool(protocol, "resume_proposal", impactDestructive, "Continue a paused series or shadow landing.",
		func(ctx context.Context, input proposalInput) (*proposalReport, error) {
			return buildReport(s.api.Resume(ctx, input.ID))
		})
	addTool(protocol, "list_proposals", impactNone, "Search the proposals, newest first.", s.listProposals)
	addTool(protocol, "cancel_proposal", impactDestructive, "Cancel a proposal. One that already has a verdict keeps it, so check the state.",
		func(ctx context.Context, input proposalInput) (*proposalReport, error) {
			return buildReport(s.api.Cancel(ctx, input.ID))
		})
}

func (s *Server) submitProposal(ctx context.Context, input submitInput) (*proposalReport, error) {
	source := input.Source
	if input.Branch != "" {
		draft, err := s.getDraft(ctx, input.Branch, input.draftInput)
		if err != nil {
			return nil, err
		}
		source = draft + "\n" + source
	} else if input.Title != "" || len(input.Omit)+len(input.Literal) > 0 {
		return nil, newToolError(model.ErrorInvalidRequest, "title, omit and literal apply only with branch", "Write the title in source: -- pgland:title TEXT")
	}
	idempotencyKey := cmp.Or(input.IdempotencyKey, rand.Text())
	proposal, err := s.api.Submit(ctx, client.Submission{
		Source: source, Variables: input.Variables, IdempotencyKey: idempotencyKey, AfterID: input.AfterID, ChangeKey: input.ChangeKey, TicketURL: input.TicketURL,
	})
	if err != nil {
		failure := describeError(err)
		failure.SourceLine = getSourceLine(source, failure.Line)
		return nil, failure
	}
	current, err := s.waitUntil(ctx, proposal, input.waitInput, needsLandingRequest)
	return current, markOutcomeUnknown(err, idempotencyKey)
}

// markOutcomeUnknown marks the failure of a wait that follows an accepted request. idempotencyKey is empty unless that was a submission.
func markOutcomeUnknown(err error, idempotencyKey string) error {
	failure, isRequestError := errors.AsType[*client.Error](err)
	if isRequestError {
		failure.OutcomeUnknown = true
		failure.IdempotencyKey = idempotencyKey
	}
	return err
}

func (s *Server) listProposals(ctx context.Context, input listInput) (*model.ProposalPage, error) {
	return s.api.ListProposals(ctx, client.ListOptions{
		States: input.States, Title: input.Title, Submitter: input.Submitter, Table: input.Table, SeriesID: input.SeriesID, Cursor: input.Cursor, Limit: listPageSize,
		ChangeKey: input.ChangeKey, NeedsApproval: input.NeedsApproval,
	})
}

func needsLandingRequest(proposal *model.Proposal) bool {
	return proposal.State == model.StateRehearsed && !proposal.LandRequested
}

// waitUntil returns the report once proposal has a verdict, isDone accepts it, or
// the wait has passed. None of these is an error.
func (s *Server) waitUntil(ctx context.Context, proposal *model.Proposal, input waitInput, isDone func(*model.Proposal) bool) (*proposalReport, error) {
	ctx, cancel := context.WithTimeout(ctx, min(cmp.Or(time.Duration(input.WaitSeconds)*time.Second, defaultWait), maxWait))
	defer cancel()
	_, err := s.api.WaitForVerdict(ctx, proposal.ID, func(current *model.Proposal) {
		if proposal = current; isDone(current) {
			cancel()
		}
	})
	if ctx.Err() != nil {
		err = nil
	}
	return buildReport(proposal, err)
}

func getSourceLine(source string, line int) string {
	return truncateText(report.GetSourceLine(source, line), maxValueLength)
}
