package client

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/model"
)

const (
	branchesPath       = "v1/branches"
	branchPollInterval = 50 * time.Millisecond
)

// CreateBranch opens a recorded branch and waits until it accepts connections.
// If name is empty it generates one. If the principal has an open branch with
// this name, that one is returned. onWait, if not nil, receives each new reason
// for waiting.
func (c *Client) CreateBranch(ctx context.Context, name string, onWait func(status string)) (*model.RecordedBranch, error) {
	if name == "" {
		name = strings.ToLower(rand.Text()[:8])
	}
	branch, err := callBranch[model.RecordedBranch](ctx, c, name, request{method: http.MethodPut})
	for status := ""; err == nil && branch.State == model.BranchOpening; branch, err = c.GetBranch(ctx, name) {
		if branch.Detail != status && onWait != nil {
			status = branch.Detail
			onWait(status)
		}
		_ = clock.Sleep(ctx, branchPollInterval)
	}
	if err == nil && branch.State == model.BranchClosed {
		return nil, &Error{Problem: model.Problem{
			Code: model.ErrorInvalidState, Detail: fmt.Sprintf("branch %s is closed: %s", name, branch.Detail),
			Hint: "Use another name, or drop this branch first.",
		}}
	}
	return branch, err
}

// GetBranch returns a recorded branch, with its connection string if it is open.
func (c *Client) GetBranch(ctx context.Context, name string) (*model.RecordedBranch, error) {
	return callBranch[model.RecordedBranch](ctx, c, name, request{method: http.MethodGet})
}

// ListBranches returns the principal's recorded branches, newest first.
func (c *Client) ListBranches(ctx context.Context) (*model.RecordedBranchList, error) {
	return call[model.RecordedBranchList](ctx, c, request{method: http.MethodGet, path: branchesPath})
}

// GetDraft returns the proposal file for what has been committed on a branch. A
// record that cannot be replayed is not an error: the draft then has Problems.
func (c *Client) GetDraft(ctx context.Context, name string, options model.DraftOptions) (*model.Draft, error) {
	query := url.Values{"title": {options.Title}, "unasserted": options.Unasserted, "unordered": options.Unordered}
	for key, numbers := range map[string][]int{"omit": options.Omit, "literal": options.Literal} {
		for _, number := range numbers {
			query.Add(key, strconv.Itoa(number))
		}
	}
	return callBranch[model.Draft](ctx, c, name, request{method: http.MethodGet, path: "/draft", query: query, pollDuration: model.DraftTimeout})
}

// DropBranch deletes a recorded branch and its record, if it exists.
func (c *Client) DropBranch(ctx context.Context, name string) (*model.DroppedBranch, error) {
	return callBranch[model.DroppedBranch](ctx, c, name, request{method: http.MethodDelete})
}

// callBranch sends a request whose path is relative to the branch's.
func callBranch[Response any](ctx context.Context, c *Client, name string, request request) (*Response, error) {
	if strings.Trim(name, ".") == "" { // Such a path would address the collection.
		return nil, &Error{Problem: model.Problem{Code: model.ErrorInvalidRequest, Detail: strconv.Quote(name) + " is not the name of a branch"}}
	}
	request.path = branchesPath + "/" + url.PathEscape(name) + request.path
	return call[Response](ctx, c, request)
}
