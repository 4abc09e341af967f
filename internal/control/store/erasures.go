package store

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
)

// refusedErasureRetention lets the author read why an erasure was refused.
const refusedErasureRetention = time.Hour

// ForgetErasures is [Store.Forget] for the erasures that have a verdict and no undelivered effect.
func (s *Store) ForgetErasures(ctx context.Context) error {
	rows, _ := s.pool.Query(ctx, `
		SELECT proposal_id, submitter FROM pgland.erasures JOIN pgland.verdicts v USING (proposal_id) JOIN pgland.proposals p ON id = proposal_id
		WHERE confirmed AND (v.state = 'landed' OR decided_at < now() - $1::interval) AND NOT EXISTS (
		  SELECT FROM pgland.effects e
		  WHERE e.proposal_id = ANY (p.id || ARRAY(SELECT id FROM pgland.proposals WHERE series_id = p.id)) AND e.state <> 'delivered')
		LIMIT $2`, refusedErasureRetention, removalProposalCount)
	erasures, err := pgx.CollectRows(rows, pgx.RowToStructByPos[struct{ ID, Submitter string }])
	if err != nil {
		return fmt.Errorf("list the finished erasures: %w", err)
	}
	for _, erasure := range erasures {
		err = errors.Join(err, s.forgetErasure(ctx, erasure.ID, erasure.Submitter))
	}
	return err
}

func (s *Store) forgetErasure(ctx context.Context, id, submitter string) error {
	err := s.removeValuesAndSource(ctx, id, submitter)
	if errors.Is(err, ErrUndeliveredEffects) {
		return nil
	}
	if err != nil {
		return fmt.Errorf("forget the erasure %s: %w", id, err)
	}
	batch := newWrite()
	batch.Queue(`DELETE FROM pgland.erasures WHERE proposal_id = $1`, id)
	return s.sendWrite(ctx, s.pool, batch)
}
