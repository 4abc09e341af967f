package store

import (
	"context"
	"encoding/json"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/model"
)

// RunningRehearsal is what is known about a rehearsal before its first statement.
type RunningRehearsal struct {
	BranchPoint model.BranchPoint
	Footprint   json.RawMessage
}

// AnnounceRehearsal stores running under runID, until the lease ends.
func (s *Store) AnnounceRehearsal(ctx context.Context, lease Lease, runID string, running RunningRehearsal) error {
	batch := newWrite()
	batch.Queue(`DELETE FROM pgland.running_rehearsals WHERE proposal_id = $1 AND lease_token <= $2`, lease.ProposalID, lease.Token)
	batch.Queue(`INSERT INTO pgland.running_rehearsals VALUES ($1, $2, $3, $4, $5)`, runID, lease.ProposalID, lease.Token, running.BranchPoint, running.Footprint)
	return s.sendWrite(ctx, s.pool, batch)
}

// hasLease is true for a row of pgland.running_rehearsals, r, whose rehearsal still runs.
const hasLease = `EXISTS (SELECT FROM pgland.proposals p
	WHERE p.id = r.proposal_id AND p.lease_token = r.lease_token AND p.lease_owner IS NOT NULL AND p.state = 'rehearsing')`

// ListRunningRehearsals returns the run IDs of the announced rehearsals that still run.
func (s *Store) ListRunningRehearsals(ctx context.Context) ([]string, error) {
	rows, _ := s.pool.Query(ctx, `SELECT run_id FROM pgland.running_rehearsals r WHERE `+hasLease)
	return pgx.CollectRows(rows, pgx.RowTo[string])
}

// GetRunningRehearsal returns an announced rehearsal.
func (s *Store) GetRunningRehearsal(ctx context.Context, runID string) (running RunningRehearsal, err error) {
	err = s.pool.QueryRow(ctx, `SELECT branch_point, footprint FROM pgland.running_rehearsals WHERE run_id = $1`, runID).
		Scan(&running.BranchPoint, &running.Footprint)
	return running, err
}
