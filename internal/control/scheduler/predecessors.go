package scheduler

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/branch"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/model"
)

// openRehearsalBranch returns a branch that has the change of every proposal that must land
// before job. appliedIDs lists those that had not landed, and were committed on the branch.
func (s *Scheduler) openRehearsalBranch(ctx context.Context, job store.Job) (opened *branch.Branch, appliedIDs []string, err error) {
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
		isApplied, err := s.applyPredecessor(ctx, opened, job.Role, predecessor)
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
func (s *Scheduler) applyPredecessor(ctx context.Context, opened *branch.Branch, role string, predecessor store.Predecessor) (isApplied bool, err error) {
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
	commit := func(_ *rehearsal.Rehearsal, replay *rehearsal.Replay) error {
		batch := &pgx.Batch{}
		batch.Queue(`SELECT pgland.end_branch_execution($1)`, replay.Transaction.Secret)
		batch.Queue(`COMMIT`)
		isApplied = true
		return replay.Transaction.Send(ctx, batch)
	}
	_, err = rehearsal.RunWithCatalog(ctx, session, tables, file, rehearsal.Hooks{ValidateEffect: s.Effects.ValidateEffect, Replay: commit})
	rehearsal.SetErrorScope(ctx, session, file, tables, err)
	if err == nil && !isApplied {
		err = fmt.Errorf("a second execution of proposal %s failed", predecessor.ID)
	}
	return isApplied, err
}

// getCatalogCache returns an empty cache for a branch with applied predecessors. They can
// raise its schema version to one that the primary reaches with another catalog.
func (s *rehearser) getCatalogCache(appliedIDs []string) *rehearsal.CatalogCache {
	if len(appliedIDs) > 0 {
		return &rehearsal.CatalogCache{}
	}
	return s.catalogs
}

// newDriftNoneRefusal is for a rehearsal with applied predecessors. No seal covers the rows that only its branch has.
func newDriftNoneRefusal(afterID string) *model.Refusal {
	return &model.Refusal{
		Reason:  model.ReasonUnsupported,
		Message: fmt.Sprintf("the proposal has `drift none`, but its result depends on the landing of proposal %s, which can differ from a rehearsal", afterID),
		Hint:    "Submit it again when that proposal has landed, or use `-- pgland:drift 0%`.",
	}
}
