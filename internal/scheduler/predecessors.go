package scheduler

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/branch"
	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/internal/landing"
	"github.com/pgland/pgland/internal/rehearsal"
	"github.com/pgland/pgland/internal/store"
	"github.com/pgland/pgland/model"
)

// openRehearsalBranch returns a branch that has the change of every proposal that must land
// before job. appliedIDs lists those that had not landed, and were committed on the branch. It adds their rows to writes.
func (s *Scheduler) openRehearsalBranch(ctx context.Context, job store.Job, writes *execution.PredecessorWrites) (opened *branch.Branch, appliedIDs []string, err error) {
	var predecessors []store.Predecessor
	if job.AfterID != "" {
		predecessors, err = s.Store.ListOpenPredecessors(ctx, job.AfterID)
		if err == nil { // This position follows the landings of all other predecessors.
			err = s.Pool.QueryRow(ctx, `SELECT pg_current_wal_insert_lsn()::text`).Scan(&job.MinLSN)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	if len(predecessors) == 0 {
		job.AfterID = "" // Nothing is committed, so the branch can share a server.
	}
	opened, err = s.openBranch(ctx, job)
	if err != nil {
		return nil, nil, err
	}
	for _, predecessor := range predecessors {
		isApplied, err := s.applyPredecessor(ctx, opened, job.Role, predecessor, writes)
		refusal, isRefusal := errors.AsType[*model.Refusal](err)
		if isRefusal {
			refusal.Message = fmt.Sprintf("proposal %s, which must land first, now fails at its line %d: %s", predecessor.ID, refusal.Line, refusal.Message)
			refusal.Line = 0
		}
		if err != nil {
			go s.closeBranch(context.WithoutCancel(ctx), opened)
			return nil, nil, err
		}
		if isApplied {
			appliedIDs = append(appliedIDs, predecessor.ID)
		}
	}
	return opened, appliedIDs, nil
}

// applyPredecessor commits the change of predecessor on a branch, in a session of its own, unless the branch has its landing.
func (s *Scheduler) applyPredecessor(
	ctx context.Context, opened *branch.Branch, role string, predecessor store.Predecessor, writes *execution.PredecessorWrites,
) (isApplied bool, err error) {
	session, err := execution.Connect(ctx, opened.ConnConfig, role, "pgland_rehearsal")
	if err != nil {
		return false, err
	}
	defer session.Close()
	var hasLanded bool
	err = session.GetConnection().QueryRow(ctx, `SELECT pgland.has_landed($1)`, predecessor.ID).Scan(&hasLanded)
	if err != nil || hasLanded {
		return false, err
	}
	file, err := parseSource(predecessor.Source)
	if err != nil {
		return false, err
	}
	tables, err := catalog.Load(ctx, session.GetConnection())
	if err != nil {
		return false, err
	}
	dataColumns, err := rehearsal.ListDataColumns(ctx, session.GetConnection(), file, tables)
	if err != nil {
		return false, err
	}
	writes.AddDataColumns(dataColumns)
	commit := func(rehearsed *rehearsal.Rehearsal, replay *rehearsal.Replay) error {
		if err := writes.Add(rehearsed.ListLoggedWrites()); err != nil {
			return err
		}
		batch := &pgx.Batch{}
		batch.Queue(`SELECT pgland.end_branch_execution($1)`, replay.Transaction.Secret)
		batch.Queue(`COMMIT`)
		isApplied = true
		return replay.Transaction.Send(ctx, batch)
	}
	_, err = rehearsal.RunWithCatalog(ctx, session, tables, file, rehearsal.Hooks{ValidateEffect: s.Effects.ValidateEffect, Replay: commit})
	if err == nil && !isApplied {
		err = fmt.Errorf("a second execution of proposal %s failed", predecessor.ID)
	}
	return isApplied, err
}

// acceptPredecessorValues extends the author's images by the values that the landings of appliedIDs wrote, if their rows are stored.
func (s *Scheduler) acceptPredecessorValues(ctx context.Context, request *landing.Request, appliedIDs []string) error {
	var landed execution.PredecessorWrites
	for _, id := range appliedIDs {
		predecessor, err := s.Store.GetProposal(ctx, id)
		if err != nil || predecessor.State != model.StateLanded || predecessor.Verdict.Result == nil || !predecessor.Verdict.Result.HasAllRows {
			return err
		}
		writes, err := s.Store.ReadRowLog(ctx, id, model.StageLanding, predecessor.Verdict.Result)
		if errors.Is(err, store.ErrValuesRemoved) {
			return nil
		}
		if err = cmp.Or(err, landed.Add(writes)); err != nil {
			return err
		}
	}
	evidence := *request.AuthorEvidence
	evidence.BeforeImages, request.AuthorEvidence = evidence.BeforeImages.AcceptPredecessors(&landed), &evidence
	return nil
}

// getCatalogCache returns an empty cache for a branch with applied predecessors. They can
// raise its schema version to one that the primary reaches with another catalog.
func (s *Scheduler) getCatalogCache(appliedIDs []string) *rehearsal.CatalogCache {
	if len(appliedIDs) > 0 {
		return &rehearsal.CatalogCache{}
	}
	return &s.catalogs
}

// newDriftNoneRefusal is for a rehearsal with applied predecessors. No seal covers the rows that only its branch has.
func newDriftNoneRefusal(afterID string) *model.Refusal {
	return &model.Refusal{
		Reason:  model.ReasonUnsupported,
		Message: fmt.Sprintf("the proposal has `drift none`, but its result depends on the landing of proposal %s, which can differ from a rehearsal", afterID),
		Hint:    "Submit it again when that proposal has landed, or use `-- pgland:drift 0%`.",
	}
}
