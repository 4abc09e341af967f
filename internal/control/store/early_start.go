package store

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"
)

// DeferEarlyLanding returns a landing that has started during a hold to StateRehearsed, from which it starts
// again when the hold has ended. It reports false for any other. rehearsedTimeout is that of [Update].
func (s *Store) DeferEarlyLanding(ctx context.Context, lease Lease, rehearsedTimeout time.Duration) (isDeferred bool, err error) {
	batch := newKeyedWrite()
	// Only the strategy shadow starts early. The next landing chooses its own plan.
	batch.Queue(`
		WITH deferred AS (
		  UPDATE pgland.proposals SET state = 'rehearsed', strategy = 'optimistic', staged_for = NULL, progress = '', lease_owner = NULL,
		    lease_token = lease_token + 1, deadline = now() + $3, policy_version = 0, version = version + 1
		  WHERE id = $1 AND lease_token = $2 AND state IN ('rehearsing', 'sealing', 'landing') AND staged_for IS NOT NULL RETURNING 1)
		SELECT EXISTS (TABLE deferred)`, lease.ProposalID, lease.Token, rehearsedTimeout).
		QueryRow(func(row pgx.Row) error { return row.Scan(&isDeferred) })
	err = s.sendWrite(ctx, s.pool, batch, lease.ProposalID)
	return isDeferred, err
}
