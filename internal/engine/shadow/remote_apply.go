package shadow

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/base/panics"
	"github.com/pgland/pgland/internal/branch/wal"
)

// A commit with synchronous_commit = remote_apply waits for a standby's replay, which waits for that standby's
// readers at a swap's lock and at a barrier. Nothing can bound or withdraw such a wait once the record is in the
// WAL. So while customers use that setting, a job writes neither record until the standbys' readers allow it.
const (
	// A session can make the setting itself, which only its commit records show. A job reads
	// up to walSampleBytes of new WAL every walSampleInterval.
	walSampleInterval = 250 * time.Millisecond
	walSampleBytes    = 1 << 20
	// remoteApplyLifetime is how long one observation of the setting counts.
	remoteApplyLifetime = time.Hour
	// A reader can begin just before the replay of the lock, so none may have held a table
	// for maxReplayWait during the last minReaderFreeDuration.
	maxReplayWait         = 25 * time.Millisecond
	minReaderFreeDuration = 2 * time.Second

	remoteApplyPrefix = "customers commit with synchronous_commit = remote_apply, and on the standby "
)

// findOlderSnapshotSQL describes a snapshot that may not see the transaction $1. The query's own shows that the node has replayed it.
const findOlderSnapshotSQL = `
	SELECT coalesce((
	  SELECT CASE WHEN pid = pg_backend_pid() THEN 'the replay is behind' ELSE format('process %s (user %s, application "%s") has an old snapshot', pid, usename, application_name) END
	  FROM pg_stat_activity WHERE datname = current_database() AND age(backend_xmin) >= age($1::text::xid8::xid) LIMIT 1), '')`

// remoteApplyUse records when remote_apply was last observed. It is safe for concurrent use.
type remoteApplyUse struct{ observedAt atomic.Pointer[time.Time] }

func (u *remoteApplyUse) isCurrent() bool {
	observedAt := u.observedAt.Load()
	return observedAt != nil && time.Since(*observedAt) < remoteApplyLifetime
}

// sampleCommits looks for remote_apply in the configuration and in the WAL after position, which it advances.
func (s *Stager) sampleCommits(ctx context.Context, position **string) error {
	var isConfigured bool
	var pages []byte
	err := s.Pool.QueryRow(ctx, `SELECT is_configured, pages, end_position::text FROM pgland_shadow.sample_commits($1::text::pg_lsn, $2)`,
		*position, walSampleBytes).Scan(&isConfigured, &pages, position)
	if isConfigured || wal.HasRemoteApplyCommit(pages) {
		s.remoteApply.observedAt.Store(new(time.Now()))
	}
	return err
}

// startCommitSampling returns after the first sample. It takes further ones until stop is called.
func (s *Stager) startCommitSampling(ctx context.Context) (stop func(), err error) {
	var position *string
	err = s.sampleCommits(ctx, &position)
	if err != nil {
		return nil, err
	}
	sampling, cancel := context.WithCancel(s.lifetime)
	var task panics.WaitGroup
	task.Go(func() {
		for clock.Sleep(sampling, walSampleInterval) == nil {
			_ = s.sampleCommits(sampling, &position) // The job's own sessions report a lost primary.
		}
	})
	return func() {
		cancel()
		task.Wait()
	}, nil
}

// visitSynchronousStandbys calls describe for each surveyed standby whose readers can delay a commit, and returns its first description.
func (l nodeList) visitSynchronousStandbys(describe func(*node) (string, error)) string {
	return l.visitAll(func(n *node) string {
		if !n.hasStandbyReaders() || slices.ContainsFunc(l, func(upstream *node) bool { return upstream.hasAsynchronousFollower(n) }) {
			return ""
		}
		description, err := describe(n)
		if err != nil {
			description = err.Error()
		}
		if description == "" {
			return ""
		}
		return remoteApplyPrefix + n.getAddress() + ", " + description
	})
}

// findReplayDelay describes a snapshot for which a standby would stop its replay at a barrier whose last row is from transactionID or earlier.
func (l nodeList) findReplayDelay(ctx context.Context, transactionID string) string {
	l.surveyNodes(ctx)
	return l.visitSynchronousStandbys(func(n *node) (string, error) {
		descriptions, err := queryNode(ctx, &n.nodeSession, pgx.RowTo[string], findOlderSnapshotSQL, transactionID)
		if err != nil {
			return "", err
		}
		return descriptions[0], nil
	})
}

// findBarrierDelay is findReplayDelay for the barrier of j, if customers use remote_apply.
func (j *job) findBarrierDelay(ctx context.Context) (string, error) {
	if !j.stager.remoteApply.isCurrent() {
		return "", nil
	}
	if j.barrierTransactionID == "" {
		err := j.control.QueryRow(ctx, `SELECT (pg_snapshot_xmax(pg_current_snapshot())::text::bigint - 1)::text`).Scan(&j.barrierTransactionID)
		if err != nil {
			return "", err
		}
	}
	return j.nodes.findReplayDelay(ctx, j.barrierTransactionID), nil
}

// readerHistory is what a job has observed of the readers of its tables on one standby.
type readerHistory struct {
	observedAt time.Time
	// freeSince is the start of the current period without a long reader, and lastReader describes the one before it.
	freeSince  time.Time
	lastReader string
}

// findRecentStandbyHolder describes a reader like which another could delay commits. With several
// tables every reader counts, because the replay gate would wait for it.
func (j *job) findRecentStandbyHolder(ctx context.Context) string {
	minAge := maxReplayWait
	if len(j.listLockedTables()) > 1 {
		minAge = 0
	}
	return j.stager.findRecentReader(ctx, j.nodes, j.listLockedOIDs(), minAge, j.stager.Config.CancelledRoles)
}

// WaitForStandbyReaders precedes an exclusive lock on tableOIDs outside a job. It describes the reader for which that
// lock could still delay a commit after timeout, and returns "" as soon as there is none.
func (s *Stager) WaitForStandbyReaders(ctx context.Context, tableOIDs []uint32, timeout time.Duration) (reader string, err error) {
	var position *string
	err = s.sampleCommits(ctx, &position)
	if err != nil || !s.remoteApply.isCurrent() {
		return "", err
	}
	nodes := s.listNodes()
	defer nodes.close()
	for deadline := time.Now().Add(minReaderFreeDuration + timeout); ; {
		nodes.surveyNodes(ctx)
		reader = s.findRecentReader(ctx, nodes, tableOIDs, maxReplayWait, []string{})
		if reader == "" || time.Now().After(deadline) {
			return reader, nil
		}
		err = clock.Sleep(ctx, maxReplayWait)
		if err != nil {
			return "", err
		}
	}
}

func (s *Stager) findRecentReader(ctx context.Context, nodes nodeList, tableOIDs []uint32, minAge time.Duration, cancelledRoles []string) string {
	if !s.remoteApply.isCurrent() {
		return ""
	}
	return nodes.visitSynchronousStandbys(func(n *node) (string, error) {
		holders, err := queryNode(ctx, &n.nodeSession, pgx.RowTo[string], findLongHolderSQL, tableOIDs, minAge, cancelledRoles, 0)
		if err != nil {
			return "", err
		}
		history := &n.readers
		if holders[0] != "" || time.Since(history.observedAt) > minReaderFreeDuration {
			history.freeSince = time.Now()
			history.lastReader = holders[0]
		}
		history.observedAt = time.Now()
		switch {
		case time.Since(history.freeSince) >= minReaderFreeDuration:
			return "", nil
		case history.lastReader == "":
			return fmt.Sprintf("the readers are observed for %s", minReaderFreeDuration), nil
		}
		return fmt.Sprintf("within the last %s, %s", minReaderFreeDuration, history.lastReader), nil
	})
}
