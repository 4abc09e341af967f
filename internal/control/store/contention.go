package store

import (
	"context"
	"time"
)

// Contention is what a landing has counted towards contention_timeout, under all of its leases. A hold that suspends the landing resets it.
type Contention struct {
	ContendedDuration  time.Duration
	FailedAttemptCount int
}

// SaveContention replaces [Job.Contention] for later claims. It does nothing if lease has ended.
func (s *Store) SaveContention(ctx context.Context, lease Lease, contention Contention) error {
	batch := newWrite()
	batch.Queue(`UPDATE pgland.proposals SET contended_duration = $3, failed_attempt_count = $4
		WHERE id = $1 AND lease_token = $2 AND lease_owner IS NOT NULL AND state IN `+openStates,
		lease.ProposalID, lease.Token, contention.ContendedDuration, contention.FailedAttemptCount)
	return s.sendWrite(ctx, s.pool, batch)
}
