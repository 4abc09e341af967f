package store

import (
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/cluster/install"
)

// exitedLeaderTimeout replaces LeaderTimeout once the connection of the leader's change feed has closed.
// A leader that has only lost that connection reports it in its next heartbeat.
const exitedLeaderTimeout = 500 * time.Millisecond

// queueExitedLeaderRemoval removes a leader other than serverID whose process has evidently exited.
// A session that is younger than the leader's last heartbeat concludes nothing, because the primary can have restarted.
func queueExitedLeaderRemoval(batch *pgx.Batch, serverID string) {
	batch.Queue(`
		DELETE FROM pgland.leader
		WHERE CASE WHEN server_id <> $1 AND is_feed_streaming AND heartbeat_at < now() - $2::interval
		  THEN heartbeat_at > (SELECT backend_start FROM pg_stat_get_activity(pg_backend_pid()))
		    AND NOT EXISTS (SELECT FROM pg_replication_slots WHERE database = current_database() AND starts_with(slot_name, $3) AND active) END`,
		serverID, exitedLeaderTimeout, install.FeedSlotPrefix)
}
