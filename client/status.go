package client

import (
	"context"
	"net/http"

	"github.com/pgland/pgland/model"
)

// GetStatus returns the state of the installation.
func (c *Client) GetStatus(ctx context.Context) (*model.Status, error) {
	return call[model.Status](ctx, c, request{method: http.MethodGet, path: "v1/status"})
}
