package primaryload

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/cluster/nodeagent"
	"github.com/pgland/pgland/internal/cluster/primary"
)

// sampleQuery reads the fields of a Sample from Timeline on.
const sampleQuery = `
	SELECT left(pg_walfile_name(pg_current_wal_lsn()), 8), pg_snapshot_xmax(pg_current_snapshot())::text::bigint,
	  count(*), count(*) FILTER (WHERE wait_event_type = 'Lock' AND wait_event IN ('transactionid', 'tuple')),
	  array_agg(concat(pid, ' ', query_start)) FILTER (WHERE wait_event IN ('DataFileWrite', 'DataFileExtend')),
	  array_agg(concat(pid, ' ', query_start)) FILTER (WHERE wait_event IN ('ProcArray', 'ProcarrayGroupUpdate')),
	  pgland.get_agent_report(),
	  count(*) FILTER (WHERE wait_event_type = 'Lock' AND wait_event IN ('transactionid', 'tuple') AND query_start > now() - interval '100ms'),
	  count(*) FILTER (WHERE wait_event IN ('DataFileRead', 'DataFileWrite', 'AioIoCompletion')),
	  (SELECT pg_stat_get_db_blocks_fetched(oid) FROM pg_database WHERE datname = current_database()),
	  (SELECT pg_stat_get_db_blocks_fetched(oid) - pg_stat_get_db_blocks_hit(oid) FROM pg_database WHERE datname = current_database()),
	  (SELECT coalesce(sum(row_count + other_count), 0)::bigint FROM (
	    SELECT count(*) FILTER (WHERE is_recent AND wait_event IN ('transactionid', 'tuple')) AS row_count,
	      count(*) FILTER (WHERE is_recent AND (wait_event_type = 'LWLock' AND wait_event NOT IN ('BufferContent', 'LockManager')
	        OR wait_event IN ('SyncRep', 'relation', 'extend'))) AS other_count
	    FROM pg_stat_get_activity(NULL), LATERAL (SELECT state = 'active' AND query_start > now() - interval '1s') statement (is_recent)
	    WHERE backend_type = 'client backend' AND NOT starts_with(application_name, 'pgland_')
	    GROUP BY datid, usesysid, application_name HAVING 3 * count(*) FILTER (WHERE state = 'idle') <= count(*)) pools WHERE least(row_count, other_count) > 8)
	FROM pg_stat_get_activity(NULL) WHERE state = 'active' AND backend_type = 'client backend' AND NOT starts_with(application_name, 'pgland_')`

// Sample is the state of the primary at one time.
type Sample struct {
	TakenAt time.Time
	Quorum  primary.Quorum
	// Timeline changes at a failover.
	Timeline string
	// TransactionCount grows by one for each transaction that has written.
	TransactionCount int64
	// ActiveSessionCount counts customers' running statements: by Little's law, their rate times their latency.
	ActiveSessionCount int
	// RowWaiterCount counts those of them that wait for a row.
	RowWaiterCount int
	// QueueLength omits from those the waits for a long transaction.
	QueueLength int
	// QueuedSessionCount counts the waiting statements of each pool of which at most a third is idle, more than 8 wait for rows, and more
	// than 8 for a shared resource such as the WAL. The queue of one hot row leaves the primary's capacity unused, and has no such waits.
	// A pool has the sessions with one database, login and application_name. A statement older than a second can be an idle worker's, and does not count.
	QueuedSessionCount int
	// PageWaiterCount counts the running statements that wait for a page to be read or evicted.
	PageWaiterCount int
	// PageAccessCount grows with each access of the database's pages, and PageReadCount with each that misses shared_buffers.
	PageAccessCount int64
	PageReadCount   int64
	// WritingStatements identifies the running statements that are writing a page.
	WritingStatements []string
	// CommittingStatements identifies those that wait for ProcArrayLock.
	CommittingStatements []string
	// Agent is nil unless a node agent runs on the primary.
	Agent *nodeagent.Report
	// SchedulingDelay is how long a busy backend waited for a CPU. It is nil in most
	// samples, because the measurement keeps a backend busy for 5 ms.
	SchedulingDelay *time.Duration
}

// hasPriority reports whether fences get a real-time priority.
func (s Sample) hasPriority() bool { return s.Agent.GetProblem() == "" }

func readSample(ctx context.Context, pool *primary.Pool, measuresDelay bool) (Sample, error) {
	sample := Sample{TakenAt: time.Now()}
	batch := &pgx.Batch{}
	batch.Queue(sampleQuery).QueryRow(func(row pgx.Row) error {
		return row.Scan(&sample.Timeline, &sample.TransactionCount, &sample.ActiveSessionCount, &sample.RowWaiterCount, &sample.WritingStatements,
			&sample.CommittingStatements, &sample.Agent, &sample.QueueLength, &sample.PageWaiterCount, &sample.PageAccessCount, &sample.PageReadCount,
			&sample.QueuedSessionCount)
	})
	pool.QueueQuorum(batch, &sample.Quorum)
	if measuresDelay {
		batch.Queue(`SELECT pgland.measure_scheduling_delay()`).QueryRow(func(row pgx.Row) error { return row.Scan(&sample.SchedulingDelay) })
	}
	err := pool.SendBatch(ctx, batch).Close()
	return sample, err
}
