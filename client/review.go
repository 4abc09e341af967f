package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"

	"github.com/pgland/pgland/model"
)

// Approve approves another principal's rehearsed proposal. reviewHash is the
// ReviewHash of the record that the approver read. If the landing has been
// requested it starts, and Approve does not wait for it.
func (c *Client) Approve(ctx context.Context, id, reviewHash string) (*model.Proposal, error) {
	return c.callProposal(ctx, id, request{method: http.MethodPost, path: "/approve", query: url.Values{"review_hash": {reviewHash}}})
}

// Reject refuses an open proposal with [model.ReasonRejected]. A proposal that got
// another verdict first is returned with that verdict, so check its Reason.
func (c *Client) Reject(ctx context.Context, id, reason string) (*model.Proposal, error) {
	return c.callProposal(ctx, id, request{method: http.MethodPost, path: "/reject", query: url.Values{"reason": {reason}}})
}

// AuditOptions selects a page of the audit trail. A zero field selects all.
type AuditOptions struct {
	ProposalID string
	Actor      string
	// Limit is the page size. Zero means the server's default.
	Limit int
	// BeforeID is the NextBeforeID of the previous page.
	BeforeID int64
}

// ListAuditEvents returns one page of the audit trail, newest first.
func (c *Client) ListAuditEvents(ctx context.Context, options AuditOptions) (*model.AuditPage, error) {
	query := buildListQuery[string](nil, options.Limit)
	query.Set("proposal_id", options.ProposalID)
	query.Set("actor", options.Actor)
	query.Set("before_id", strconv.FormatInt(options.BeforeID, 10))
	return call[model.AuditPage](ctx, c, request{method: http.MethodGet, path: "v1/audit-events", query: query})
}
