package store

import (
	"context"
	"encoding/json"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/model"
)

// RunningRehearsal is what is known about a rehearsal before its first statement.
type RunningRehearsal struct {
	BranchPoint model.BranchPoint
	Footprint   json.RawMessage
}

// AnnounceRehearsal stores running under runID, until the lease ends. age is the time since it got its branch.
func (s *Store) AnnounceRehearsal(ctx context.Context, lease Lease, runID string, running RunningRehearsal, age time.Duration) error {
	batch := newWrite()
	batch.Queue(`UPDATE pgland.proposals SET rehearsal_started_at = now() - $3::interval WHERE id = $1 AND lease_token = $2`, lease.ProposalID, lease.Token, age)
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

// OfferViews adds offer to the announced rehearsal runID, for the leader to take over.
func (s *Store) OfferViews(ctx context.Context, runID string, offer []byte) error {
	cipher, err := s.pool.GetCipher(ctx)
	if err != nil {
		return err
	}
	batch := newWrite()
	batch.Queue(`UPDATE pgland.running_rehearsals SET view_offer = $2 WHERE run_id = $1`, runID, cipher.Encrypt(offer))
	return s.sendWrite(ctx, s.pool, batch)
}

// ViewOfferID identifies the argument of a call of [Store.OfferViews].
type ViewOfferID struct{ ProposalID, RunID string }

// ListViewOffers returns the offers of running rehearsals that have no answer.
func (s *Store) ListViewOffers(ctx context.Context) ([]ViewOfferID, error) {
	rows, _ := s.pool.Query(ctx, `SELECT proposal_id, run_id FROM pgland.running_rehearsals r WHERE view_offer IS NOT NULL AND `+hasLease)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[ViewOfferID])
}

// GetViewOffer returns the unanswered offer of the rehearsal runID.
func (s *Store) GetViewOffer(ctx context.Context, runID string) ([]byte, error) {
	cipher, err := s.pool.GetCipher(ctx)
	if err != nil {
		return nil, err
	}
	var offer []byte
	err = s.pool.QueryRow(ctx, `SELECT view_offer FROM pgland.running_rehearsals WHERE run_id = $1 AND view_offer IS NOT NULL`, runID).Scan(&offer)
	if err != nil {
		return nil, err
	}
	return cipher.Decrypt(offer)
}

// AnswerViewOffer replaces the offer of the rehearsal runID by the leader's answer.
func (s *Store) AnswerViewOffer(ctx context.Context, runID string, isAccepted bool) error {
	batch := newWrite()
	batch.Queue(`UPDATE pgland.running_rehearsals SET view_offer = NULL, is_offer_accepted = $2 WHERE run_id = $1`, runID, isAccepted)
	return s.sendWrite(ctx, s.pool, batch)
}

// GetViewAnswer returns nil until the offer of the rehearsal runID has an answer. A failover discards the offer, which counts as false.
func (s *Store) GetViewAnswer(ctx context.Context, runID string) (isAccepted *bool, err error) {
	err = s.pool.QueryRow(ctx, `SELECT count(*) > 0 AND bool_or(is_offer_accepted) FROM pgland.running_rehearsals WHERE run_id = $1`, runID).Scan(&isAccepted)
	return isAccepted, err
}

// SelectOpenProposals returns those of proposalIDs that have no verdict.
func (s *Store) SelectOpenProposals(ctx context.Context, proposalIDs []string) ([]string, error) {
	rows, _ := s.pool.Query(ctx, `SELECT id FROM pgland.proposals WHERE id = ANY ($1) AND state IN `+openStates, proposalIDs)
	return pgx.CollectRows(rows, pgx.RowTo[string])
}
