package primaryload

import (
	"context"
	"time"

	"github.com/pgland/pgland/internal/branch/hostapi"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/model"
)

const (
	// A branch host lags if its snapshot is behind the primary by both limits. A host that keeps up
	// stays below either, and one that has just passed them recovers well within hostapi.MaxDataAge.
	maxSnapshotLagBytes = 512 << 20
	maxSnapshotLagTime  = 4 * time.Second

	areHostsLaggingQuery = `
		SELECT coalesce(bool_and(pg_current_wal_flush_lsn() - (status #>> '{snapshot,lsn}')::pg_lsn > $1
		                         AND now() - (status #>> '{snapshot,time}')::timestamptz > $2), false)
		FROM pgland.branch_hosts WHERE now() - heartbeat_at < $3 AND NOT is_draining AND status ->> 'state' IN ($4, $5)`
)

// areBranchHostsLagging is true if some host has a snapshot, and every such host lags.
func areBranchHostsLagging(ctx context.Context, pool *primary.Pool) (areLagging bool, err error) {
	err = pool.QueryRow(ctx, areHostsLaggingQuery, maxSnapshotLagBytes, maxSnapshotLagTime, hostapi.HeartbeatTimeout,
		model.BranchHostReady, model.BranchHostCatchingUp).Scan(&areLagging)
	return areLagging, err
}
