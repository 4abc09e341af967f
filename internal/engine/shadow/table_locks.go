package shadow

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/engine/fence"
)

const (
	mirrorLockMode = "SHARE ROW EXCLUSIVE"
	swapLockMode   = "ACCESS EXCLUSIVE"
	// warmingLockMode blocks nobody.
	warmingLockMode = "ACCESS SHARE"

	lockSQL        = `SELECT pgland_shadow.lock_tables($1, $2, $3, $4, $5)`
	requestLockSQL = `SELECT pgland_shadow.request_lock($1, $2::oid, $3, $4)`
	// cancelHoldersSQL waits for $3 seconds, in which the swap's lock request is queued. It then cancels
	// the running statements of the roles $2 that hold one of the tables $1.
	cancelHoldersSQL = `SELECT pg_cancel_backend(pid) FROM pg_sleep($3), pg_stat_activity a
		WHERE datname = current_database() AND state = 'active' AND usename IN (SELECT rolname FROM pg_roles WHERE rolname = ANY ($2) AND NOT rolsuper)
		  AND pid IN (SELECT pid FROM pg_locks WHERE relation = ANY ($1) AND granted)`
	lockRequestSeconds = 0.003
)

// deadlockCheckMilliseconds has the deadlock_timeout of each session that requests a table for the lock queue. See [fence.LockQueue].
var deadlockCheckMilliseconds = []int{4, 6, 3, 9, 13}

// listLockedTables returns the root tables that the swap locks exclusively.
func (j *job) listLockedTables() []*table {
	return slices.Concat(j.listSwappedTables(), j.polledTables)
}

// listLockedOIDs returns the locked leaves of those tables, and the other members of each polled table's partition tree.
func (j *job) listLockedOIDs() []uint32 {
	oids := j.listSwappedOIDs()
	for _, member := range j.program.Catalog.Tables {
		if slices.ContainsFunc(j.polledTables, func(t *table) bool { return t.OID == member.RootOID }) {
			oids = append(oids, member.OID)
		}
	}
	return oids
}

// lockOrder selects a way to lock several tables. The one that succeeds depends on the order in which customers lock them.
type lockOrder struct {
	number int
	// toleratedFailureCount keeps one long transaction from ending the use of a way that has succeeded.
	toleratedFailureCount int
}

func (o *lockOrder) recordOutcome(hasLocked bool) {
	const maxToleratedFailures = 2
	switch {
	case hasLocked:
		o.toleratedFailureCount = maxToleratedFailures
	case o.toleratedFailureCount > 0:
		o.toleratedFailureCount--
	default:
		o.number++
	}
}

// getAwaitedRoot returns the table for which the next fence waits, while the lock queue drains the others. It is
// nil if the fence waits for one table after another, which is the last way to be tried.
func (j *job) getAwaitedRoot() *uint32 {
	tables := j.listLockedTables()
	index := j.lockOrder.number % (len(tables) + 1)
	if len(tables) == 1 || index == len(tables) {
		return nil
	}
	return &tables[index].OID
}

// prepareTableLocks is called inside the fence's transaction, before queueTableLocks.
func (j *job) prepareTableLocks(ctx context.Context, batch *pgx.Batch, lockMode string) error {
	var requests []fence.LockRequest
	if lockMode == swapLockMode && len(j.stager.Config.CancelledRoles) > 0 {
		requests = append(requests, fence.LockRequest{
			SQL:              cancelHoldersSQL,
			Arguments:        []any{j.listLockedOIDs(), j.stager.Config.CancelledRoles, lockRequestSeconds},
			WarmingArguments: []any{nil, nil, 0},
		})
	}
	// During a locking round, customers would lock the second table and then wait for the first.
	if j.getAwaitedRoot() == nil && j.needsLockingRound() {
		j.lockOrder = lockOrder{number: j.lockOrder.number + 1}
	}
	awaitedOID := j.getAwaitedRoot()
	for _, t := range j.listLockedTables() {
		if awaitedOID == nil || t.OID == *awaitedOID {
			continue
		}
		sessionCount := max(len(deadlockCheckMilliseconds)/(len(j.listLockedTables())-1), 1)
		for _, milliseconds := range deadlockCheckMilliseconds[:sessionCount] {
			requests = append(requests, fence.LockRequest{
				SQL: requestLockSQL, Arguments: []any{j.id, t.OID, lockMode, milliseconds}, WarmingArguments: []any{j.id, t.OID, warmingLockMode, milliseconds},
			})
		}
	}
	batch.Queue(`SELECT pgland_shadow.reserve_tables($1, $2, $3, $4)`, j.id, j.secret, lockMode, awaitedOID)
	return j.lockQueue.Prepare(ctx, j.stager.openControl, requests)
}

// queueTableLocks must be followed by sending batch at once. isRepairing is true during a locking round.
func (j *job) queueTableLocks(batch *pgx.Batch, lockMode string, isRepairing bool) {
	j.lockQueue.SendRequests()
	batch.Queue(lockSQL, j.id, j.secret, lockMode, j.getAwaitedRoot(), isRepairing).QueryRow(func(row pgx.Row) error {
		err := row.Scan(nil)
		j.lockOrder.recordOutcome(err == nil)
		// A request that still waits for the transaction would count as a customer's.
		if err != nil && isRepairing {
			j.lockQueue.Wait()
		}
		return err
	})
}
