package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"

	"github.com/pgland/pgland/model"
)

const deliveriesPath = "v1/deliveries"

// DeliveryOptions selects a page of deliveries.
type DeliveryOptions struct {
	// ProposalID restricts the list to the effects of one proposal.
	ProposalID string
	// State restricts the list. Empty means all states.
	State model.DeliveryState
	// Limit is the page size. Zero means the server's default.
	Limit int
	// AfterID is the NextAfterID of the previous page.
	AfterID int64
}

// ListDeliveries returns one page of the effects of landed proposals, oldest first.
func (c *Client) ListDeliveries(ctx context.Context, options DeliveryOptions) (*model.DeliveryPage, error) {
	query := buildListQuery([]model.DeliveryState{options.State}, options.Limit)
	query.Set("proposal_id", options.ProposalID)
	query.Set("after_id", strconv.FormatInt(options.AfterID, 10))
	return call[model.DeliveryPage](ctx, c, request{method: http.MethodGet, path: deliveriesPath, query: query})
}

// ResolveDelivery records an operator's decision about an in-doubt or failed
// delivery. The decision applies only to the attempt that the operator saw, given
// by delivery.AttemptCount, so a retry cannot send an email a further time.
func (c *Client) ResolveDelivery(ctx context.Context, delivery *model.Delivery, resolution model.Resolution) (*model.Delivery, error) {
	return call[model.Delivery](ctx, c, request{
		method: http.MethodPost,
		path:   fmt.Sprintf("%s/%d/resolve", deliveriesPath, delivery.ID),
		query:  url.Values{"resolution": {string(resolution)}, "attempt_count": {strconv.Itoa(delivery.AttemptCount)}},
	})
}

// GetDelivery returns one delivery.
func (c *Client) GetDelivery(ctx context.Context, id int64) (*model.Delivery, error) {
	return call[model.Delivery](ctx, c, request{method: http.MethodGet, path: fmt.Sprintf("%s/%d", deliveriesPath, id)})
}
