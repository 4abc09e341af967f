package store

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/model"
)

const (
	// LeaderTimeout is the silence after which another server becomes the leader.
	LeaderTimeout = 1500 * time.Millisecond
	// serverTimeout is the silence after which a server's rehearsals are taken
	// over. It is longer, because a takeover discards work.
	serverTimeout = 2 * time.Second
	// maxTakeoverDelay limits the wait for the silent server of a long rehearsal. Branch hosts wait as long.
	maxTakeoverDelay = 5 * time.Minute
	// hostTimeout is the silence after which a branch host's rehearsals start again. It equals the one that makes the host offline.
	hostTimeout = 10 * time.Second
	// maxHeartbeatGap is the longest time between a server's heartbeats that is no interruption.
	maxHeartbeatGap = time.Second
	// serverRetention is how long a silent server stays in the status.
	serverRetention = time.Hour
)

// isRecent is the SQL condition that heartbeat_at is within the interval
// parameter of now, on either side: a failover can set the clock back.
func isRecent(parameter string) string {
	return `heartbeat_at BETWEEN now() - ` + parameter + `::interval AND now() + ` + parameter + `::interval`
}

// heartbeatHistory records this server's own successful heartbeats.
type heartbeatHistory struct {
	mutex sync.Mutex
	// resumedAt is the first heartbeat after the last interruption.
	lastAt, resumedAt time.Time
}

func (h *heartbeatHistory) addHeartbeat(now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if now.Sub(h.lastAt) > maxHeartbeatGap {
		h.resumedAt = now
	}
	h.lastAt = now
}

// getTakeoverTimeout doubles serverTimeout around an interruption. Its cause may be
// the primary, and then the other servers are alive too.
func (h *heartbeatHistory) getTakeoverTimeout(now time.Time) time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if now.Sub(h.lastAt) > maxHeartbeatGap || now.Sub(h.resumedAt) < maxHeartbeatGap {
		return 2 * serverTimeout
	}
	return serverTimeout
}

// getUninterruptedDuration returns for how long the primary has accepted this server's heartbeats.
func (h *heartbeatHistory) getUninterruptedDuration(now time.Time) time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if now.Sub(h.lastAt) > maxHeartbeatGap {
		return 0
	}
	return now.Sub(h.resumedAt)
}

// formatOwnerAlive is the SQL condition that a server other than serverID keeps the rehearsal of the proposal p.
// It may be silent for timeout. Unless it has restarted, it may also be silent for as long as a rehearsal in its
// own process had run, and then only uninterruptedDuration counts. Each argument is an SQL parameter.
func formatOwnerAlive(serverID, timeout, uninterruptedDuration string) string {
	return fmt.Sprintf(`EXISTS (SELECT FROM pgland.servers s WHERE s.id = p.lease_owner AND s.id <> %s AND (%s
		OR p.state = 'rehearsing' AND p.rehearsal_host_seed IS NULL AND least(greatest(now() - s.heartbeat_at, s.heartbeat_at - now()), %s::interval)
		     < ALL (ARRAY[s.heartbeat_at - p.rehearsal_started_at, '%s'])
		   AND NOT EXISTS (SELECT FROM pgland.servers successor WHERE successor.name = s.name AND successor.heartbeat_at > s.heartbeat_at)))`,
		serverID, isRecent(timeout), uninterruptedDuration, maxTakeoverDelay)
}

// Heartbeat is what a server reports about itself.
type Heartbeat struct {
	// ServerID is unique to the process.
	ServerID        string
	ServerName      string
	IsFeedStreaming bool
	// Leases are those that the server believes it holds.
	Leases []Lease
}

// SendHeartbeat keeps a server's leases, and makes it the leader if there is no
// other. It returns the leases that the server has lost.
func (s *Store) SendHeartbeat(ctx context.Context, heartbeat Heartbeat) (isLeader bool, lost []Lease, err error) {
	ids, tokens := splitLeases(heartbeat.Leases)
	batch := newWrite()
	batch.Queue(`INSERT INTO pgland.servers VALUES ($1, $2, now()) ON CONFLICT (id) DO UPDATE SET heartbeat_at = now()`,
		heartbeat.ServerID, heartbeat.ServerName).Exec(func(pgconn.CommandTag) error {
		s.heartbeats.addHeartbeat(time.Now())
		return nil
	})
	queueExitedLeaderRemoval(batch, heartbeat.ServerID)
	batch.Queue(`
		INSERT INTO pgland.leader (server_id, heartbeat_at, is_feed_streaming)
		SELECT $1, now(), $3 WHERE NOT EXISTS (SELECT FROM pgland.leader WHERE server_id <> $1 AND `+isRecent("$2")+`)
		ON CONFLICT (is_singleton) DO UPDATE SET server_id = $1, heartbeat_at = now(), is_feed_streaming = $3
		WHERE leader.server_id = $1 OR NOT leader.`+isRecent("$2"), heartbeat.ServerID, LeaderTimeout, heartbeat.IsFeedStreaming)
	batch.Queue(`SELECT EXISTS (SELECT FROM pgland.leader WHERE server_id = $1)`, heartbeat.ServerID).
		QueryRow(func(row pgx.Row) error { return row.Scan(&isLeader) })
	batch.Queue(`
		SELECT * FROM unnest($1::text[], $2::bigint[]) AS held (id, token)
		WHERE NOT EXISTS (SELECT FROM pgland.proposals p WHERE p.id = held.id AND p.lease_token = held.token
		                  AND (p.state <> 'refused' OR (SELECT confirmed FROM pgland.verdicts WHERE proposal_id = p.id) IS FALSE))`,
		ids, tokens).Query(collectInto(&lost, pgx.RowToStructByPos[Lease]))
	err = s.sendWrite(ctx, s.pool, batch)
	return isLeader, lost, err
}

// TerminateLandingSessions ends the open transactions of a former leader's landings, unless serverID is no longer
// the leader. They cannot commit a verdict, and the creation of the change feed's slot would wait for them.
func (s *Store) TerminateLandingSessions(ctx context.Context, serverID string) error {
	_, err := s.pool.Exec(ctx, `
		SELECT pg_terminate_backend(pid) FROM pg_stat_activity
		WHERE datname = current_database() AND backend_xid IS NOT NULL AND EXISTS (SELECT FROM pgland.leader WHERE server_id = $1)
		  AND (usename IN (SELECT runner_name FROM pgland.roles) OR usename = session_user AND application_name = 'pgland_landing')`, serverID)
	return err
}

// IsLeader reports whether serverID is the leader.
func (s *Store) IsLeader(ctx context.Context, serverID string) (isLeader bool, err error) {
	err = s.pool.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pgland.leader WHERE server_id = $1)`, serverID).Scan(&isLeader)
	return isLeader, err
}

// RemoveServer hands a server's leadership and leases to the others at once.
func (s *Store) RemoveServer(ctx context.Context, serverID string) error {
	batch := newWrite()
	batch.Queue(`DELETE FROM pgland.servers WHERE id = $1`, serverID)
	batch.Queue(`DELETE FROM pgland.leader WHERE server_id = $1`, serverID)
	return s.sendWrite(ctx, s.pool, batch, SignalRehearsalWork)
}

// Server is a server that has sent a heartbeat.
type Server struct {
	ID          string
	Name        string
	HeartbeatAt time.Time
	IsAlive     bool
	IsLeader    bool
	// IsFeedStreaming is true for a leader whose change feed has coverage.
	IsFeedStreaming bool
}

// Status is the state of the servers and their queue.
type Status struct {
	Servers []Server
	// OpenCounts has the number of proposals in each open state that has any.
	OpenCounts map[model.State]int64
	// IsIdle is true while the change feed is stopped after idle_timeout, or being started.
	IsIdle bool
	// StalledRewrites has the landed proposals whose swapped rows have waited for their rewrite without progress for RewriteStallTimeout.
	StalledRewrites []string
}

// RewriteStallTimeout exceeds the time for which a rewrite waits for the cleanup of its swap.
const RewriteStallTimeout = time.Minute

// GetStatus returns the newest server of each name, and the open proposals.
func (s *Store) GetStatus(ctx context.Context) (Status, error) {
	var status Status
	batch := &pgx.Batch{}
	batch.Queue(`
		SELECT DISTINCT ON (name) id, name, s.heartbeat_at, s.`+isRecent("$1")+`, l.server_id IS NOT NULL, coalesce(l.is_feed_streaming, false)
		FROM pgland.servers s LEFT JOIN pgland.leader l ON l.server_id = s.id AND l.`+isRecent("$2")+`
		ORDER BY name, s.heartbeat_at DESC`, serverTimeout, LeaderTimeout,
	).Query(collectInto(&status.Servers, pgx.RowToStructByPos[Server]))
	batch.Queue(`SELECT coalesce(jsonb_object_agg(state, count), '{}')
		FROM (SELECT state, count(*) FROM pgland.proposals WHERE state IN ` + openStates + ` GROUP BY state) counts`).
		QueryRow(func(row pgx.Row) error { return row.Scan(&status.OpenCounts) })
	batch.Queue(`SELECT is_feed_stopped FROM pgland.gate_state`).QueryRow(func(row pgx.Row) error { return row.Scan(&status.IsIdle) })
	batch.Queue(`SELECT proposal_id FROM pgland_shadow.rewrites JOIN pgland_shadow.jobs j ON j.id = job_id JOIN pgland.verdicts USING (proposal_id)
		WHERE j.transaction_id IS NOT NULL GROUP BY 1 HAVING max(greatest(decided_at, progressed_at)) < now() - $1::interval ORDER BY 1`, RewriteStallTimeout,
	).Query(collectInto(&status.StalledRewrites, pgx.RowTo[string]))
	err := s.pool.SendBatch(ctx, batch).Close()
	return status, err
}
