package client

import (
	"context"
	"net/http"
	"net/url"
	"time"

	"github.com/pgland/pgland/model"
)

// rowLogDuration is the additional time that a server may take to read all rows of a proposal.
const rowLogDuration = 20 * time.Second

// RowFilter selects row writes. An empty field selects all.
type RowFilter struct {
	// Table is a name with or without its schema.
	Table string
	// Key is a row's key before or after the write, such as "4", "id=4" or "a=1,b=x".
	Key string
}

// RowOptions selects a page of row writes.
type RowOptions struct {
	RowFilter
	// Limit is the page size, at most 10,000. Zero means the server's default.
	Limit int
	// Cursor is the NextCursor of the previous page.
	Cursor string
}

// ListRows returns one page of the rows that a proposal's landing, or else its rehearsal, wrote.
func (c *Client) ListRows(ctx context.Context, id string, options RowOptions) (*model.RowPage, error) {
	query := buildListQuery[string](nil, options.Limit)
	query.Set("table", options.Table)
	query.Set("key", options.Key)
	query.Set("cursor", options.Cursor)
	return callOnProposal[model.RowPage](ctx, c, id, request{method: http.MethodGet, path: "/rows", query: query, pollDuration: rowLogDuration})
}

// ExportRows returns all rows of [Client.ListRows] as a CSV file that is safe to open in a spreadsheet.
func (c *Client) ExportRows(ctx context.Context, id string, filter RowFilter) ([]byte, error) {
	query := url.Values{"table": {filter.Table}, "key": {filter.Key}}
	file, err := callOnProposal[[]byte](ctx, c, id, request{method: http.MethodGet, path: "/rows.csv", query: query, pollDuration: rowLogDuration})
	if err != nil {
		return nil, err
	}
	return *file, nil
}

// GetUndo returns a proposal file that reverts a landed proposal. It does not submit it.
func (c *Client) GetUndo(ctx context.Context, id string) (*model.Undo, error) {
	return callOnProposal[model.Undo](ctx, c, id, request{method: http.MethodGet, path: "/undo", pollDuration: rowLogDuration})
}
