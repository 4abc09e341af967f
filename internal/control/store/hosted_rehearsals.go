package store

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
)

// formatHostAlive is the SQL condition that a live branch host runs the rehearsal of the proposal p. A host's
// silence counts only up to uninterruptedDuration, because it can be an outage of the primary. Each argument is an SQL parameter.
func formatHostAlive(hostTimeout, uninterruptedDuration string) string {
	return fmt.Sprintf(`(p.rehearsal_host_seed IS NOT NULL AND p.state = 'rehearsing' AND p.lease_owner IS NOT NULL AND EXISTS (
		SELECT FROM pgland.branch_hosts h WHERE h.token_seed = p.rehearsal_host_seed
		  AND least(greatest(now() - h.heartbeat_at, h.heartbeat_at - now()), %s::interval) < %s::interval))`, uninterruptedDuration, hostTimeout)
}

// RegisterHostedRehearsals records that the branch host with tokenSeed runs the rehearsals of leases, and no others. No
// server claims those while the host is alive. It returns the leases that have ended.
func (s *Store) RegisterHostedRehearsals(ctx context.Context, tokenSeed string, leases []Lease) (lost []Lease, err error) {
	ids, tokens := splitLeases(leases)
	batch := newWrite()
	batch.Queue(`
		UPDATE pgland.proposals SET rehearsal_host_seed = CASE WHEN rehearsal_host_seed IS DISTINCT FROM $1 THEN $1 END
		WHERE id = ANY (ARRAY(
		  SELECT id FROM pgland.proposals WHERE state = 'rehearsing'
		    AND (rehearsal_host_seed IS NOT DISTINCT FROM $1) <> ((id, lease_token) IN (SELECT * FROM unnest($2::text[], $3::bigint[])))
		  FOR NO KEY UPDATE SKIP LOCKED))`, tokenSeed, ids, tokens)
	batch.Queue(`
		SELECT * FROM unnest($1::text[], $2::bigint[]) AS held (id, token) WHERE NOT EXISTS (
		  SELECT FROM pgland.proposals p WHERE p.id = held.id AND p.lease_token = held.token AND p.state = 'rehearsing' AND p.lease_owner IS NOT NULL)`,
		ids, tokens).Query(collectInto(&lost, pgx.RowToStructByPos[Lease]))
	err = s.sendWrite(ctx, s.pool, batch)
	return lost, err
}

// IsRehearsalHosted reports whether a live branch host runs the rehearsal of lease.
func (s *Store) IsRehearsalHosted(ctx context.Context, lease Lease) (isHosted bool, err error) {
	err = s.pool.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pgland.proposals p WHERE id = $1 AND lease_token = $2 AND `+formatHostAlive("$3", "$4")+`)`,
		lease.ProposalID, lease.Token, hostTimeout, s.heartbeats.getUninterruptedDuration(time.Now())).Scan(&isHosted)
	return isHosted, err
}

// IsHostSilent reports whether the branch host called hostName is registered, and has sent no heartbeat for hostTimeout while the primary was available.
func (s *Store) IsHostSilent(ctx context.Context, hostName string) (isSilent bool, err error) {
	if s.heartbeats.getUninterruptedDuration(time.Now()) < hostTimeout {
		return false, nil
	}
	err = s.pool.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pgland.branch_hosts WHERE name = $1 AND NOT `+isRecent("$2")+`)`, hostName, hostTimeout).Scan(&isSilent)
	// The query can have waited for the primary.
	return isSilent && s.heartbeats.getUninterruptedDuration(time.Now()) >= hostTimeout, err
}

func splitLeases(leases []Lease) (ids []string, tokens []int64) {
	for _, lease := range leases {
		ids = append(ids, lease.ProposalID)
		tokens = append(tokens, lease.Token)
	}
	return ids, tokens
}
