package api

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/pgland/pgland/internal/control/auth"
	"github.com/pgland/pgland/internal/generate/recording"
	"github.com/pgland/pgland/model"
)

// BranchInput is exported because huma ignores the fields of an unexported embedded type.
type BranchInput struct {
	Name string `path:"name" pattern:"^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$" patternDescription:"1 to 63 letters, digits, dots, hyphens or underscores"`
}

type draftInput struct {
	BranchInput
	Title      string   `query:"title" maxLength:"200"`
	Omit       []int    `query:"omit,explode" doc:"Repeatable. The number of a statement to leave out."`
	Literal    []int    `query:"literal,explode" doc:"Repeatable. The number of a statement that is correct as written, although a value differs in the landing."`
	Unasserted []string `query:"unasserted,explode" doc:"Repeatable. TABLE.COLUMN, or the number of a statement, on whose returned values no write depends."`
	Unordered  []string `query:"unordered,explode" doc:"Repeatable. The TABLE.COLUMN of a key by which no consumer polls for new rows."`
}

func (*draftInput) getWait() time.Duration { return model.DraftTimeout }

func (a *API) addBranchOperations() {
	const path = "/v1/branches/{name}"
	addOperation(a, huma.Operation{
		OperationID: "create-branch", Method: http.MethodPut, Path: path, Summary: "Create a recorded branch",
		Description: "Does not wait until the branch is open. An existing branch with this name is returned unchanged.",
	}, func(ctx context.Context, current *call, input *BranchInput) (*model.RecordedBranch, error) {
		return convertBranchError(current.Recordings.Create(ctx, current.getOwner(), input.Name))
	})
	addOperation(a, huma.Operation{
		OperationID: "get-branch", Method: http.MethodGet, Path: path, Summary: "Get a recorded branch with its connection string",
		Metadata: requireScope(auth.ScopeSubmit),
	}, func(ctx context.Context, current *call, input *BranchInput) (*model.RecordedBranch, error) {
		return convertBranchError(current.Recordings.Get(ctx, current.getOwner(), input.Name))
	})
	addOperation(a, huma.Operation{
		OperationID: "list-branches", Method: http.MethodGet, Path: "/v1/branches", Summary: "List your recorded branches, newest first",
	}, func(ctx context.Context, current *call, _ *struct{}) (*model.RecordedBranchList, error) {
		branches, err := current.Recordings.List(ctx, current.getOwner())
		return &model.RecordedBranchList{Branches: branches}, err
	})
	addOperation(a, huma.Operation{
		OperationID: "get-draft", Method: http.MethodGet, Path: path + "/draft", Summary: "Turn a branch's record into a proposal file",
		Description: "Submits nothing. If a statement cannot be replayed, the response has problems and no source.",
	}, func(ctx context.Context, current *call, input *draftInput) (*model.Draft, error) {
		options := model.DraftOptions{Title: input.Title, Omit: input.Omit, Literal: input.Literal, Unasserted: input.Unasserted, Unordered: input.Unordered}
		return convertBranchError(current.Recordings.BuildDraft(ctx, current.getOwner(), input.Name, options))
	})
	addOperation(a, huma.Operation{
		OperationID: "drop-branch", Method: http.MethodDelete, Path: path, Summary: "Drop a recorded branch and its record",
		Description: "Succeeds also if there is no such branch.",
	}, func(ctx context.Context, current *call, input *BranchInput) (*model.DroppedBranch, error) {
		existed, err := current.Recordings.Drop(ctx, current.getOwner(), input.Name)
		return &model.DroppedBranch{Name: input.Name, Existed: existed}, err
	})
}

func (c *call) getOwner() recording.Owner {
	return recording.Owner{Principal: c.principal.Name, Role: c.principal.Role}
}

func convertBranchError[Body any](body *Body, err error) (*Body, error) {
	switch {
	case errors.Is(err, recording.ErrNotFound):
		err = newProblem(model.ErrorNotFound, "%v", err).setHint("`pgland branch list` shows your branches.")
	case errors.Is(err, recording.ErrTooManyBranches):
		err = newProblem(model.ErrorLimitExceeded, "%v", err).setHint("Drop one with `pgland branch drop`.")
	case errors.Is(err, recording.ErrNoBranchHost):
		err = newProblem(model.ErrorUnavailable, "%v", err).setHint("`pgland status` shows the branch hosts.")
	case errors.Is(err, recording.ErrIncompleteRecord):
		err = newProblem(model.ErrorInvalidState, "%v", err).setHint("Repeat the work on a new branch.")
	}
	return body, err
}
