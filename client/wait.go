package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/pgland/pgland/model"
)

// pollDuration is the length of one long poll. A change ends the poll at once.
// It is short because a stopped server is noticed only after the poll has ended.
const pollDuration = time.Second

// Of fullPollPeriod polls of an unchanged proposal, all but one are conditional, which costs the primary far less.
// The full one finds another record with the same version and state, which a failover can cause.
const fullPollPeriod = 30

// landWaitDuration is how long a landing request waits for the verdict. A slower landing reports its progress from then on.
const landWaitDuration = 250 * time.Millisecond

// ProgressFunc receives each new version of a proposal during a wait. It may be nil.
type ProgressFunc func(proposal *model.Proposal)

// Rehearse submits a file and waits until it has a rehearsal report or a verdict.
func (c *Client) Rehearse(ctx context.Context, submission Submission, onProgress ProgressFunc) (*model.Proposal, error) {
	proposal, err := c.Submit(ctx, submission)
	if err != nil {
		return nil, err
	}
	proposal, err = c.waitUntil(ctx, proposal, isRehearsed, onProgress)
	return proposal, markOutcomeUnknown(err)
}

// Run submits a file with a request to land it, and waits for its verdict. The
// wait includes that for an approval: see [model.Proposal.NeedsApproval].
func (c *Client) Run(ctx context.Context, submission Submission, onProgress ProgressFunc) (*model.Proposal, error) {
	submission.Land = true
	proposal, err := c.Submit(ctx, submission)
	if err != nil {
		return nil, err
	}
	return c.waitForLanding(ctx, proposal, submission.LandingTimes, onProgress)
}

// Land requests the landing of a proposal and waits for its verdict. If the
// proposal already has one, Land returns it.
func (c *Client) Land(ctx context.Context, id string, onProgress ProgressFunc) (*model.Proposal, error) {
	return c.LandAt(ctx, id, model.LandingTimes{}, onProgress)
}

// LandAt is Land with the bounds of [Client.RequestLandingAt].
func (c *Client) LandAt(ctx context.Context, id string, times model.LandingTimes, onProgress ProgressFunc) (*model.Proposal, error) {
	query := addLandingTimes(url.Values{"wait_ms": {strconv.FormatInt(landWaitDuration.Milliseconds(), 10)}}, times)
	proposal, err := c.callProposal(ctx, id, request{method: http.MethodPost, path: "/land", query: query, pollDuration: landWaitDuration})
	if GetErrorCode(err) == model.ErrorInvalidRequest { // A server that is not yet upgraded rejects wait_ms.
		proposal, err = c.RequestLandingAt(ctx, id, times)
	}
	if err != nil {
		return nil, err
	}
	return c.waitForLanding(ctx, proposal, times, onProgress)
}

// WaitForVerdict waits until a proposal has landed or is refused. It does not
// request the landing.
func (c *Client) WaitForVerdict(ctx context.Context, id string, onProgress ProgressFunc) (*model.Proposal, error) {
	proposal, err := c.GetProposal(ctx, id)
	if err != nil {
		return nil, err
	}
	return c.waitUntil(ctx, proposal, hasVerdict, onProgress)
}

func hasVerdict(proposal *model.Proposal) bool { return proposal.State.IsFinal() }

func isRehearsed(proposal *model.Proposal) bool {
	return proposal.State != model.StateQueued && proposal.State != model.StateRehearsing
}

// waitForLanding waits for the verdict. It repeats the landing request whenever
// the record lacks it, as it can after a failover or a repeated submission.
func (c *Client) waitForLanding(ctx context.Context, proposal *model.Proposal, times model.LandingTimes, onProgress ProgressFunc) (*model.Proposal, error) {
	needsAction := func(proposal *model.Proposal) bool { return hasVerdict(proposal) || !proposal.LandRequested }
	for {
		var err error
		if proposal, err = c.waitUntil(ctx, proposal, needsAction, onProgress); err != nil || hasVerdict(proposal) {
			return proposal, markOutcomeUnknown(err)
		}
		if proposal, err = c.RequestLandingAt(ctx, proposal.ID, times); err != nil {
			return nil, markOutcomeUnknown(err)
		}
	}
}

func (c *Client) waitUntil(ctx context.Context, proposal *model.Proposal, isDone func(*model.Proposal) bool, onProgress ProgressFunc) (*model.Proposal, error) {
	for unchangedCount := 0; ; {
		if unchangedCount == 0 && onProgress != nil {
			onProgress(proposal)
		}
		if isDone(proposal) {
			return proposal, nil
		}
		next, err := c.pollProposal(ctx, proposal, unchangedCount%fullPollPeriod != 0)
		if err != nil {
			return nil, err
		}
		unchangedCount++
		if next.Version != proposal.Version || next.State != proposal.State {
			unchangedCount = 0
		}
		proposal = next
	}
}

// pollProposal returns the record after one long poll. If isConditional, that can be known itself.
func (c *Client) pollProposal(ctx context.Context, known *model.Proposal, isConditional bool) (*model.Proposal, error) {
	poll := request{
		method: http.MethodGet,
		query: url.Values{
			"version": {strconv.FormatInt(known.Version, 10)},
			"wait_ms": {strconv.FormatInt(pollDuration.Milliseconds(), 10)},
		},
		pollDuration: pollDuration,
	}
	if isConditional {
		poll.header = http.Header{"If-None-Match": {model.FormatProposalTag(known.Version, known.State)}}
	}
	next, err := c.callProposal(ctx, known.ID, poll)
	if err == nil && isConditional && next.ID == "" {
		return known, nil
	}
	return next, err
}

// markOutcomeUnknown marks the failure of a wait that follows an accepted request.
func markOutcomeUnknown(err error) error {
	return updateError(err, func(failure *Error) { failure.OutcomeUnknown = true })
}
