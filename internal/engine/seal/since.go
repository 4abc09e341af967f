package seal

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pgland/pgland/internal/cluster/changefeed"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/sql/catalog"
)

// Since identifies the state that an execution started from. A watch tests the
// commits that this state does not contain.
type Since struct {
	// Without a Snapshot, the state is exactly the commits that end at or before LSN.
	LSN      changefeed.LSN
	Timeline uint32
	// Snapshot, if set, is the state. LSN then only has to lie in the feed's
	// coverage. Commits become visible in another order than that of the WAL, so
	// an LSN cannot describe what a session on the primary sees.
	Snapshot *Snapshot
	// Time is when the state was current. It is optional, and used only for rates.
	Time time.Time
}

// Snapshot is a pg_snapshot.
type Snapshot struct {
	// MaxID is the first transaction ID that is not visible.
	MaxID uint64
	// InProgressIDs lists, in ascending order, the lower IDs that are not visible.
	InProgressIDs []uint64
}

// includes reports whether a commit came after the state.
func (s *Since) includes(commit transaction) bool {
	return s.includesAny(commit.id, commit.id, commit.commitLSN)
}

// includesAny reports whether that can be so for a commit up to lastLSN with an ID from minID to maxID.
func (s *Since) includesAny(minID, maxID uint64, lastLSN changefeed.LSN) bool {
	if s.Snapshot == nil {
		return lastLSN >= s.LSN
	}
	return s.Snapshot.hidesAny(minID, maxID)
}

// IsVisible reports whether the snapshot shows a committed transaction.
func (s *Snapshot) IsVisible(transactionID uint64) bool {
	return !s.hidesAny(transactionID, transactionID)
}

// hidesAny reports whether a transaction with an ID from first to last is invisible.
func (s *Snapshot) hidesAny(first, last uint64) bool {
	index, _ := slices.BinarySearch(s.InProgressIDs, first)
	return last >= s.MaxID || index < len(s.InProgressIDs) && s.InProgressIDs[index] <= last
}

const presentQuery = `
	SELECT ` + primary.TimelineSQL + `,
	       pg_snapshot_xmax(snapshot)::text::bigint, ARRAY(SELECT pg_snapshot_xip(snapshot)::text::bigint ORDER BY 1)
	FROM pg_current_snapshot() snapshot`

// GetPresent returns the state that querier, a READ COMMITTED session on the
// primary, sees now. Without coverage it returns [changefeed.ErrNotStreaming].
func (x *Index) GetPresent(ctx context.Context, querier catalog.Querier) (Since, error) {
	x.mutex.Lock()
	current := x.coverage
	isSettled := current != nil && current.isSettled
	x.mutex.Unlock()
	if current == nil {
		return Since{}, x.describeMissingCoverage(ctx)
	}
	if !isSettled {
		if err := WaitForCommitsInProgress(ctx, querier); err != nil {
			return Since{}, err
		}
		x.mutex.Lock()
		current.isSettled = true
		x.mutex.Unlock()
	}
	// With this LSN, a later coverage, which is not settled, reports a gap.
	since := Since{LSN: current.start.LSN, Snapshot: &Snapshot{}, Time: x.getTime()}
	err := querier.QueryRow(ctx, presentQuery).Scan(&since.Timeline, &since.Snapshot.MaxID, &since.Snapshot.InProgressIDs)
	if err != nil {
		return Since{}, fmt.Errorf("read the current snapshot: %w", err)
	}
	return since, nil
}

// describeMissingCoverage returns [changefeed.ErrNotStreaming] with the feed's cause.
func (x *Index) describeMissingCoverage(ctx context.Context) error {
	x.mutex.Lock()
	feed := x.feed
	x.mutex.Unlock()
	if feed != nil {
		if _, err := feed.Sync(ctx); errors.Is(err, changefeed.ErrNotStreaming) {
			return err
		}
	}
	return changefeed.ErrNotStreaming
}

const (
	settleTimeout      = time.Second
	settlePollInterval = 2 * time.Millisecond
)

// ErrCommitInProgress means that a commit from before the feed started is
// possibly still invisible. A later attempt can succeed.
var ErrCommitInProgress = errors.New("a transaction has been waiting to finish its commit since the change feed started")

// WaitForCommitsInProgress waits for the current holders of the gate. A commit
// that precedes the coverage is in neither the feed nor, while it waits for a
// standby, a snapshot. It holds the gate until it is visible, unless it wrote while
// the gate was disarmed. Such a writer counts until it ends, or is seen outside its commit.
//
// A prepared transaction holds the gate long before its commit. So this waits instead for each
// session that can be running COMMIT PREPARED, which has no transaction ID and locks no relation.
func WaitForCommitsInProgress(ctx context.Context, querier catalog.Querier) error {
	const holdersQuery = `
		WITH locks AS MATERIALIZED (TABLE pg_locks),
		holders AS (
		  SELECT DISTINCT virtualtransaction, pid FROM locks
		  WHERE relation = 'pgland.gate'::regclass AND granted AND mode IN ('RowShareLock', 'ExclusiveLock')
		    AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
		    OR virtualtransaction IN (SELECT unnest(pgland.list_unarmed_committers()))),
		committers AS (
		  TABLE holders
		  UNION ALL
		  SELECT virtualtransaction, pid FROM locks JOIN pg_stat_activity USING (pid)
		  WHERE EXISTS (SELECT FROM holders WHERE pid IS NULL) AND datname = current_database()
		    AND coalesce(backend_type = 'client backend' AND NOT starts_with(state, 'idle'), true)
		  GROUP BY 1, 2 HAVING NOT bool_or(locktype IN ('relation', 'transactionid')))
		SELECT pg_stat_clear_snapshot(), ARRAY(SELECT virtualtransaction FROM committers
		  WHERE pid <> pg_backend_pid() AND ($1::text[] IS NULL OR virtualtransaction = ANY ($1))), pg_stat_clear_snapshot()`
	var holders []string
	for deadline := time.Now().Add(settleTimeout); time.Now().Before(deadline); time.Sleep(settlePollInterval) {
		if err := querier.QueryRow(ctx, holdersQuery, holders).Scan(nil, &holders, nil); err != nil {
			return fmt.Errorf("list the committing transactions: %w", err)
		}
		if len(holders) == 0 {
			return nil
		}
	}
	return fmt.Errorf("%w: %w", changefeed.ErrNotStreaming, ErrCommitInProgress)
}
