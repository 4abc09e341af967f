package recording

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/branch"
	"github.com/pgland/pgland/internal/generate/recording/record"
	"github.com/pgland/pgland/internal/generate/recording/replay"
	"github.com/pgland/pgland/model"
)

const (
	maxProblemCount = 20
	// replayTimeout leaves a part of model.DraftTimeout for writing the file.
	replayTimeout = model.DraftTimeout - 10*time.Second
)

var errReplayTimeout = fmt.Errorf("the file's replay did not finish within %s: write a change of this size as a proposal file", replayTimeout)

// BuildDraft returns the proposal file for what has been committed on a branch so far, if that file reproduces the session.
func (s *Service) BuildDraft(ctx context.Context, owner Owner, name string, options model.DraftOptions) (*model.Draft, error) {
	readContext, cancelRead := context.WithTimeout(ctx, attemptTimeout)
	defer cancelRead()
	entries, handle, err := s.store.readRecord(readContext, owner, name)
	if err != nil {
		return nil, err
	}
	schema, err := record.LoadSchema(readContext, s.options.Pool, owner.Role)
	if err != nil {
		return nil, err
	}
	options.Title = cmp.Or(options.Title, "Changes of the branch "+name)
	draft, steps, clockProblems := record.BuildDraft(entries, schema, options)
	if len(draft.Problems) == 0 {
		draft.Problems, err = s.replayFile(ctx, owner, handle, steps, options.Literal)
	}
	if len(draft.Problems) == 0 {
		draft.Problems = clockProblems
	}
	switch {
	case errors.Is(err, errReplayTimeout):
		return &model.Draft{Problems: []model.RecordProblem{{Cause: err.Error()}}}, nil
	case err != nil:
		return nil, err
	case len(draft.Problems) > 0:
		return &model.Draft{Problems: draft.Problems[:min(len(draft.Problems), maxProblemCount)]}, nil
	}
	return &draft, nil
}

// replayFile uses the baseline of the branch with handle. If handle is nil or the baseline is gone, it opens a new branch.
func (s *Service) replayFile(ctx context.Context, owner Owner, handle *branch.Handle, steps []record.Step, literalNumbers []int) ([]model.RecordProblem, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, replayTimeout, errReplayTimeout)
	defer cancel()
	verifyFile := func(opened *branch.Branch, target replay.Target) ([]model.RecordProblem, error) {
		defer opened.Close(ctx)
		problems, err := replay.VerifyFile(ctx, target, steps, literalNumbers)
		return problems, cmp.Or(context.Cause(ctx), err)
	}
	if handle != nil {
		var problems []model.RecordProblem
		attached, err := s.options.Fleet.Attach(ctx, *handle)
		if err == nil {
			problems, err = verifyFile(attached, replay.Target{Config: attached.GetBaselineConfig(), IsBranchPoint: true})
		}
		if err == nil || ctx.Err() != nil {
			return problems, err
		}
		s.options.Logger.Warn("cannot replay a record at its branch point", "principal", owner.Principal, "error", sqlstate.RemoveMessage(err))
	}
	request := branch.Request{Principal: owner.Principal, LoginRole: owner.Role, LogsWrites: true}
	err := s.options.Pool.QueryRow(ctx, `SELECT pg_current_wal_insert_lsn()`).Scan(&request.MinLSN)
	if err != nil {
		return nil, err
	}
	openContext, cancelOpen := context.WithTimeout(ctx, replayTimeout/2)
	defer cancelOpen()
	opened, err := s.options.Fleet.Open(openContext, request)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNoBranchHost, err)
	}
	return verifyFile(opened, replay.Target{Config: opened.ConnConfig})
}
