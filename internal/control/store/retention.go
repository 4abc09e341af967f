package store

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/model"
)

// One transaction removes the row values of at most this many proposals and effects.
const (
	removalProposalCount = 100
	removalEffectCount   = 5000
)

var (
	// ErrNotFinished means that the proposal has no verdict.
	ErrNotFinished = errors.New("only a proposal with a verdict can be forgotten, and a part only once its series has one")
	// ErrUndeliveredEffects means that the payload of an effect is still needed.
	ErrUndeliveredEffects = errors.New("the proposal has effects that are not delivered")
)

// openSeriesQuery finds the parts whose key ranges their series still needs.
const openSeriesQuery = `SELECT FROM pgland.proposals part JOIN pgland.proposals series ON series.id = part.series_id WHERE series.state IN ` + openStates

// ExpireValues removes some of the row values that are older than retention. An
// effect keeps its payload until it is delivered.
func (s *Store) ExpireValues(ctx context.Context, retention time.Duration) error {
	batch := newWrite()
	batch.Queue(`SELECT pgland.remove_row_values(ids) FROM (SELECT array_agg(proposal_id) AS ids FROM (
		  SELECT proposal_id FROM pgland.verdicts WHERE confirmed AND retained_since < now() - $1::interval
		    AND NOT EXISTS (`+openSeriesQuery+` AND part.id = proposal_id) ORDER BY retained_since LIMIT $2))
		WHERE ids IS NOT NULL`, retention, removalProposalCount)
	batch.Queue(`SELECT pgland.delete_read_access()`)
	queueEffectRemoval(batch, `retained_since < now() - $1::interval ORDER BY retained_since`, retention)
	return s.sendWrite(ctx, s.pool, batch)
}

// queueEffectRemoval removes the keys and payloads of delivered effects that satisfy
// condition. Their digests stay, so an idempotency key is still released only once.
func queueEffectRemoval(batch *pgx.Batch, condition string, argument any) *pgx.QueuedQuery {
	return batch.Queue(`
		UPDATE pgland.effects SET content = content - 'encrypted', last_error = '', retained_since = NULL
		WHERE sequence_number = ANY (ARRAY(
		  SELECT sequence_number FROM pgland.effects WHERE state = 'delivered' AND retained_since IS NOT NULL AND `+condition+`
		  LIMIT $2 FOR NO KEY UPDATE))`, argument, removalEffectCount)
}

// Forget durably removes the row values and the file of a finished proposal. If it
// fails, another call continues the removal.
func (s *Store) Forget(ctx context.Context, id, principal string) (model.Proposal, error) {
	if !isValidID(id) {
		return model.Proposal{}, ErrNotFound
	}
	// This waits for the confirmation of a verdict. The removal needs no readable proposal, and the last read repeats any error.
	_, _ = s.GetProposal(ctx, id)
	err := s.removeValuesAndSource(ctx, id, principal)
	if err != nil {
		return model.Proposal{}, err
	}
	return s.GetProposal(ctx, id)
}

// removeValuesAndSource decrypts nothing, so it also works for a proposal that cannot be read.
func (s *Store) removeValuesAndSource(ctx context.Context, id, principal string) error {
	var isFinished, hasUndeliveredEffects, hasOpenSeries bool
	err := s.pool.QueryRow(ctx, `
		SELECT EXISTS (SELECT FROM pgland.verdicts WHERE proposal_id = $1 AND confirmed),
		  EXISTS (SELECT FROM pgland.effects WHERE proposal_id = ANY (`+withPartIDs+`) AND state <> 'delivered'), EXISTS (`+openSeriesQuery+` AND part.id = $1)
		FROM pgland.proposals WHERE id = $1`, id).Scan(&isFinished, &hasUndeliveredEffects, &hasOpenSeries)
	switch {
	case errors.Is(err, pgx.ErrNoRows):
		return ErrNotFound
	case err != nil:
		return err
	case !isFinished || hasOpenSeries:
		return ErrNotFinished
	case hasUndeliveredEffects:
		return ErrUndeliveredEffects
	}
	batch := newWrite()
	batch.Queue(`UPDATE pgland.proposals SET forgotten_by = $2, encrypted_source = '' WHERE id = $1 AND forgotten_by IS NULL`, id, principal)
	batch.Queue(`UPDATE pgland.proposals SET encrypted_source = '' WHERE series_id = $1 AND encrypted_source <> ''`, id)
	batch.Queue(`SELECT pgland.remove_row_values(`+withPartIDs+`)`, id)
	batch.Queue(`DELETE FROM pgland.captured_rows WHERE transaction_id = ANY (ARRAY(
		SELECT transaction_id FROM pgland.verdicts WHERE proposal_id = ANY (`+withPartIDs+`)))`, id)
	for hasMoreEffects := true; hasMoreEffects; batch = newWrite() {
		queueEffectRemoval(batch, `proposal_id = ANY (`+withPartIDs+`)`, id).Exec(func(tag pgconn.CommandTag) error {
			hasMoreEffects = tag.RowsAffected() == removalEffectCount
			return nil
		})
		if err := s.sendDurableWrite(ctx, batch, id); err != nil {
			return fmt.Errorf("remove the row values: %w", err)
		}
	}
	return nil
}
