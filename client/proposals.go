package client

import (
	"context"
	"crypto/rand"
	"maps"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"unicode"

	"github.com/pgland/pgland/model"
)

const proposalsPath = "v1/proposals"

// Submission is a proposal file to submit.
type Submission struct {
	// Source is the content of the file.
	Source string
	// Variables sets psql variables, each as NAME=VALUE.
	Variables []string
	// Land requests the landing as soon as the rehearsal passes.
	Land bool
	// LandingTimes apply with Land.
	LandingTimes model.LandingTimes
	// AfterID, if set, is a proposal on top of which this one is rehearsed, and after which it lands.
	AfterID string
	// ChangeKey, if set, makes the proposal the newest revision of that change. At most one revision lands.
	ChangeKey string
	// TicketURL, if set, is shown with the proposal.
	TicketURL string
	// IdempotencyKey makes repeated submissions by one principal return the same
	// proposal. If it is empty, each call generates a new one.
	IdempotencyKey string
}

// Submit creates a proposal and returns it without waiting for its rehearsal.
func (c *Client) Submit(ctx context.Context, submission Submission) (*model.Proposal, error) {
	key := submission.IdempotencyKey
	if key == "" {
		key = rand.Text()
	}
	if strings.ContainsFunc(key, unicode.IsControl) {
		return nil, &Error{Problem: model.Problem{Code: model.ErrorInvalidRequest, Detail: "the idempotency key contains a control character"}}
	}
	query := url.Values{"land": {strconv.FormatBool(submission.Land)}, "set": submission.Variables}
	if submission.AfterID != "" {
		query.Set("after", submission.AfterID)
	}
	if submission.ChangeKey != "" {
		query.Set("change", submission.ChangeKey)
	}
	if submission.TicketURL != "" {
		query.Set("ticket", submission.TicketURL)
	}
	proposal, err := call[model.Proposal](ctx, c, request{
		method: http.MethodPost,
		path:   proposalsPath,
		query:  addLandingTimes(query, submission.LandingTimes),
		header: http.Header{"Content-Type": {"application/sql"}, "Idempotency-Key": {key}},
		body:   []byte(submission.Source),
	})
	return proposal, updateError(err, func(failure *Error) {
		if failure.OutcomeUnknown {
			failure.IdempotencyKey = key
		}
	})
}

// GetRevisionDiff compares the file of a revision with that of the previous one.
func (c *Client) GetRevisionDiff(ctx context.Context, id string) (*model.RevisionDiff, error) {
	return callOnProposal[model.RevisionDiff](ctx, c, id, request{method: http.MethodGet, path: "/diff"})
}

// GetProposal returns the current record of a proposal.
func (c *Client) GetProposal(ctx context.Context, id string) (*model.Proposal, error) {
	return c.callProposal(ctx, id, request{method: http.MethodGet})
}

// RequestLanding asks for the landing of a proposal and returns it without
// waiting. A proposal that has a verdict is returned unchanged.
func (c *Client) RequestLanding(ctx context.Context, id string) (*model.Proposal, error) {
	return c.RequestLandingAt(ctx, id, model.LandingTimes{})
}

// Cancel refuses an open proposal with [model.ReasonCancelled]. A proposal that
// got another verdict first is returned with that verdict, so check its State.
func (c *Client) Cancel(ctx context.Context, id string) (*model.Proposal, error) {
	return c.callProposal(ctx, id, request{method: http.MethodPost, path: "/cancel"})
}

// Forget removes the stored row values and the file of a finished proposal.
func (c *Client) Forget(ctx context.Context, id string) (*model.Proposal, error) {
	return c.callProposal(ctx, id, request{method: http.MethodPost, path: "/forget"})
}

func (c *Client) callProposal(ctx context.Context, id string, request request) (*model.Proposal, error) {
	return callOnProposal[model.Proposal](ctx, c, id, request)
}

// callOnProposal sends a request whose path is relative to the proposal's.
func callOnProposal[Response any](ctx context.Context, c *Client, id string, request request) (*Response, error) {
	if strings.Trim(id, ".") == "" { // Such a path would address the collection.
		return nil, &Error{Problem: model.Problem{Code: model.ErrorNotFound, Detail: describeMissingProposal(id)}}
	}
	request.path = proposalsPath + "/" + url.PathEscape(id) + request.path
	response, err := call[Response](ctx, c, request)
	return response, updateError(err, func(failure *Error) {
		failure.ProposalID = id
		if failure.Code == model.ErrorNotFound {
			failure.Detail = describeMissingProposal(id)
		}
	})
}

func describeMissingProposal(id string) string {
	return "no proposal has the ID " + strconv.Quote(id)
}

// ListOptions selects a page of proposals.
type ListOptions struct {
	// States restricts the list. Empty means all states.
	States []model.State
	// Title is a part of the title, or an ID. Submitter is a whole name, or its part before @. Letter case is ignored.
	Title     string
	Submitter string
	// Table is a table that the rehearsal wrote, with or without its schema.
	Table string
	// SeriesID selects the parts of a series. No other list has parts.
	SeriesID string
	// ChangeKey selects the revisions of a change.
	ChangeKey string
	// NeedsApproval selects the proposals that need a person's approval.
	NeedsApproval bool
	// Limit is the page size. Zero means the server's default.
	Limit int
	// Cursor is the NextCursor of the previous page.
	Cursor string
}

// ListProposals returns one page of proposals, newest first.
func (c *Client) ListProposals(ctx context.Context, options ListOptions) (*model.ProposalPage, error) {
	query := buildListQuery(options.States, options.Limit)
	query.Set("title", options.Title)
	query.Set("submitter", options.Submitter)
	query.Set("table", options.Table)
	query.Set("series", options.SeriesID)
	query.Set("change", options.ChangeKey)
	if options.NeedsApproval {
		query.Set("needs_approval", "true")
	}
	query.Set("cursor", options.Cursor)
	// A server of an earlier release rejects a parameter that it does not know, even an empty one.
	maps.DeleteFunc(query, func(_ string, values []string) bool { return values[0] == "" })
	return call[model.ProposalPage](ctx, c, request{method: http.MethodGet, path: proposalsPath, query: query})
}

func buildListQuery[State ~string](states []State, limit int) url.Values {
	query := url.Values{}
	for _, state := range states {
		query.Add("state", string(state))
	}
	if limit != 0 {
		query.Set("limit", strconv.Itoa(limit))
	}
	return query
}
