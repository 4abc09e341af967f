package client

import (
	"context"
	"crypto/rand"
	"net/http"
	"net/url"
	"time"

	"github.com/pgland/pgland/model"
)

// Freeze returns once no landing can commit without a later [Client.Override].
func (c *Client) Freeze(ctx context.Context, reason string) (*model.FreezeState, error) {
	return call[model.FreezeState](ctx, c, request{
		method: http.MethodPost, path: "v1/freeze", query: url.Values{"reason": {reason}}, header: http.Header{"Idempotency-Key": {rand.Text()}},
	})
}

// Unfreeze ends the freeze with freezeID, which [Client.GetStatus] returns. It fails if another freeze has replaced that one.
func (c *Client) Unfreeze(ctx context.Context, freezeID, reason string) (*model.FreezeState, error) {
	return call[model.FreezeState](ctx, c, request{method: http.MethodPost, path: "v1/unfreeze", query: url.Values{"freeze_id": {freezeID}, "reason": {reason}}})
}

// Override exempts a proposal from the landing windows, and from the freeze with freezeID, which is empty if there is none.
func (c *Client) Override(ctx context.Context, id, freezeID, reason string) (*model.Proposal, error) {
	query := url.Values{"reason": {reason}}
	if freezeID != "" {
		query.Set("freeze_id", freezeID)
	}
	return c.callProposal(ctx, id, request{method: http.MethodPost, path: "/override", query: query})
}

// RequestLandingAt is [Client.RequestLanding] with bounds on the time. A zero bound keeps that of an earlier request.
func (c *Client) RequestLandingAt(ctx context.Context, id string, times model.LandingTimes) (*model.Proposal, error) {
	return c.callProposal(ctx, id, request{method: http.MethodPost, path: "/land", query: addLandingTimes(url.Values{}, times)})
}

func addLandingTimes(query url.Values, times model.LandingTimes) url.Values {
	for name, moment := range map[string]time.Time{"at": times.At, "before": times.Before} {
		if !moment.IsZero() {
			query.Set(name, moment.UTC().Format(time.RFC3339Nano))
		}
	}
	return query
}
