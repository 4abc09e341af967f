package store

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/model"
)

// SetPaused durably suspends or resumes the landing of an open proposal. Once it has
// returned, a paused proposal commits under no strategy.
func (s *Store) SetPaused(ctx context.Context, id, principal string, isPaused bool) (model.Proposal, error) {
	if !isValidID(id) {
		return model.Proposal{}, ErrNotFound
	}
	batch := &pgx.Batch{}
	batch.Queue(`UPDATE pgland.proposals SET version = version + 1 WHERE id = $1 AND state IN `+openStates, id)
	if isPaused {
		batch.Queue(`INSERT INTO pgland.paused_proposals SELECT id, $2 FROM pgland.proposals WHERE id = $1 AND state IN `+openStates+` ON CONFLICT DO NOTHING`, id, principal)
	} else {
		// The audit trail takes its actor from the deleted row.
		batch.Queue(`UPDATE pgland.paused_proposals SET principal = $2 WHERE proposal_id = $1`, id, principal)
		batch.Queue(`DELETE FROM pgland.paused_proposals WHERE proposal_id = $1`, id)
	}
	s.queueSignals(batch, SignalLandingWork, id)
	if err := s.pool.ConfirmAwaitedWrite(ctx, batch); err != nil {
		return model.Proposal{}, fmt.Errorf("store the request to pause or resume: %w", err)
	}
	return s.GetProposal(ctx, id)
}

// IsPaused reports whether the landing of the proposal id is paused, or is a held series.
func (s *Store) IsPaused(ctx context.Context, id string) (isPaused bool, err error) {
	err = s.pool.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pgland.paused_proposals WHERE proposal_id = $1)
		OR EXISTS (SELECT FROM pgland.proposals WHERE id = $1 AND held_since IS NOT NULL AND strategy = 'series')`, id).Scan(&isPaused)
	return isPaused, err
}
