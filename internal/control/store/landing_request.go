package store

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/model"
)

// LandingRequest is a durable request to land a proposal.
type LandingRequest struct {
	store      *Store
	proposalID string
	// hasStarted is false if the proposal has a verdict, or waits for its rehearsal, an approval, a predecessor or the end of a hold.
	hasStarted  bool
	decided     <-chan struct{}
	unsubscribe func()
}

// RequestLanding is SaveLandingRequest that returns the proposal without waiting for its verdict.
func (s *Store) RequestLanding(ctx context.Context, id, principal string, times model.LandingTimes) (model.Proposal, error) {
	request, err := s.SaveLandingRequest(ctx, id, principal, times)
	if err != nil {
		return model.Proposal{}, err
	}
	request.Close()
	return s.GetProposal(ctx, id)
}

// SaveLandingRequest durably asks for a proposal to land, now or after its rehearsal and approval. If that was
// asked before, it only replaces the bounds that are not zero in times, and ends a [model.HoldRestart]. It changes nothing if there is a verdict.
// The caller closes the result.
func (s *Store) SaveLandingRequest(ctx context.Context, id, principal string, times model.LandingTimes) (*LandingRequest, error) {
	if !isValidID(id) {
		return nil, ErrNotFound
	}
	request := &LandingRequest{store: s, proposalID: id}
	request.decided, request.unsubscribe = s.Subscribe(formatVerdictSignal(id))
	batch := newKeyedWrite()
	batch.Queue(`
		UPDATE pgland.proposals SET land_requested_by = $2, land_requested_at = now(), version = version + 1
		WHERE id = $1 AND land_requested_by IS NULL AND state IN `+openStates, id, principal)
	queueRestartRelease(batch, id)
	queueLandingTimes(batch, id, principal, times)
	queueLandingStart(batch, id)
	batch.Queue(`SELECT coalesce((SELECT state IN ('sealing', 'landing') FROM pgland.proposals WHERE id = $1), false)`, id).
		QueryRow(func(row pgx.Row) error { return row.Scan(&request.hasStarted) })
	send := s.sendAwaitedWrite
	if times.At.IsZero() && times.Before.IsZero() {
		send = s.sendDurableWrite // It replaces nothing, and needs one round trip less.
	}
	err := send(ctx, batch, SignalLandingWork, id)
	if err != nil {
		request.Close()
		return nil, fmt.Errorf("store the landing request: %w", convertTimesError(err))
	}
	return request, nil
}

// queueRestartRelease ends the [model.HoldRestart] of a proposal, and has the leader check it and its parts again.
func queueRestartRelease(batch *pgx.Batch, id string) {
	batch.Queue(`
		WITH released AS (
		  UPDATE pgland.unattended_restarts SET held_proposal_ids = array_remove(held_proposal_ids, $1) WHERE $1 = ANY (held_proposal_ids) RETURNING 1)
		UPDATE pgland.proposals SET policy_version = 0, version = version + 1
		WHERE EXISTS (TABLE released) AND $1 IN (id, series_id) AND state IN `+openStates, id)
}

// WaitForVerdict is [Store.GetProposal] once the landing has a verdict, or waitContext has ended.
// It does not wait for a landing that the request could not start.
func (r *LandingRequest) WaitForVerdict(ctx, waitContext context.Context) (model.Proposal, error) {
	for r.hasStarted {
		select {
		case <-r.decided:
		case <-waitContext.Done():
		case <-time.After(pollInterval):
		}
		proposal, err := r.store.GetProposal(ctx, r.proposalID)
		if err != nil || proposal.State.IsFinal() || waitContext.Err() != nil {
			return proposal, err
		}
	}
	return r.store.GetProposal(ctx, r.proposalID)
}

// Close ends the subscription to the verdict.
func (r *LandingRequest) Close() { r.unsubscribe() }
