package landing

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// slowReplicationLag is the time of a commit's replication from which the barrier makes a fence shorter than the gate does.
	slowReplicationLag = 10 * time.Millisecond
	// slowPreparedAge is the age from which a prepared transaction is not expected to release the gate during a fence.
	slowPreparedAge = 200 * time.Millisecond
)

// slowReplicationQuery takes the median lag, because a commit waits for half of the standbys.
// Its second column tells whether the role can run slowPreparedQuery.
const slowReplicationQuery = `
	SELECT coalesce(percentile_disc(0.5) WITHIN GROUP (ORDER BY flush_lag) >= $1, false),
	       has_table_privilege('pg_prepared_xacts', 'SELECT') AND has_function_privilege('pg_prepared_xact()', 'EXECUTE')
	FROM pg_stat_replication WHERE sync_state IN ('sync', 'quorum')`

const slowPreparedQuery = `SELECT EXISTS (SELECT FROM pg_prepared_xacts WHERE database = current_database() AND prepared < now() - $1::interval)`

// gateMonitor tells whether customers hold the gate for too long to wait for them.
type gateMonitor struct {
	prefersBarrier atomic.Bool
	// earlierWriters has the transactions of the first sample that are still running, and is nil before that sample.
	// One from before an upgrade can have a cached pgland.pass_gate that passes no barrier.
	earlierWriters []string
}

// ObserveGate arms or disarms the gate, and samples its holders. One goroutine calls it a few times a second.
func (l *Lander) ObserveGate(ctx context.Context) error {
	if err := l.updateArming(ctx); err != nil {
		return err
	}
	monitor := &l.gate
	if monitor.earlierWriters == nil || len(monitor.earlierWriters) > 0 {
		var writers []string
		err := l.Pool.QueryRow(ctx, `SELECT pgland.list_open_writers($1, false)`, monitor.earlierWriters).Scan(&writers)
		if err != nil {
			return err
		}
		monitor.earlierWriters = writers
	}
	var hasSlowHolders, canListPrepared bool
	err := l.Pool.QueryRow(ctx, slowReplicationQuery, slowReplicationLag).Scan(&hasSlowHolders, &canListPrepared)
	if err == nil && !hasSlowHolders && canListPrepared {
		err = l.Pool.QueryRow(ctx, slowPreparedQuery, slowPreparedAge).Scan(&hasSlowHolders)
	}
	monitor.prefersBarrier.Store(hasSlowHolders && len(monitor.earlierWriters) == 0)
	return err
}
