package shadow

import (
	"context"
	"sync"

	"github.com/jackc/pgx/v5"
)

// lockQueue lets a fence lock several busy tables. Locking them one after another
// deadlocks with any transaction that starts meanwhile and uses the opposite order.
// So a further session requests each table's lock at once. It cannot get it, because
// the fence's transaction has reserved the table, but new transactions queue behind
// it before they hold anything. PostgreSQL moves the fence ahead of those requests,
// and its deadlock check does the same for each transaction that the fence waits for.
type lockQueue struct {
	// sessions is by root table. It is empty if only one is swapped.
	sessions map[uint32]*pgx.Conn
	requests sync.WaitGroup
}

// openLockQueue opens the sessions that are missing, and loads their caches.
func (j *job) openLockQueue(ctx context.Context) error {
	var rootOIDs []uint32
	for _, t := range j.tables {
		if t.isSwapped() {
			rootOIDs = append(rootOIDs, t.OID)
		}
	}
	if j.lockQueue.requests.Wait(); len(rootOIDs) < 2 {
		return nil
	} else if j.lockQueue.sessions == nil {
		j.lockQueue.sessions = map[uint32]*pgx.Conn{}
	}
	for _, oid := range rootOIDs {
		if session := j.lockQueue.sessions[oid]; session != nil && !session.IsClosed() {
			continue
		}
		session, err := j.stager.openControl(ctx)
		if err != nil {
			return err
		}
		j.lockQueue.sessions[oid] = session
		if _, err := session.Exec(ctx, requestLockSQL, j.id, oid, "ACCESS SHARE"); err != nil {
			return err
		}
	}
	return nil
}

const requestLockSQL = `SELECT pgland_shadow.request_lock($1, $2::oid, $3)`

// queueTableLocks must be followed by sending batch at once.
func (j *job) queueTableLocks(batch *pgx.Batch, lockMode string) {
	j.lockQueue.requests.Wait()
	for oid, session := range j.lockQueue.sessions {
		j.lockQueue.requests.Go(func() {
			ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
			defer cancel()
			_, _ = session.Exec(ctx, requestLockSQL, j.id, oid, lockMode) // The fence only has a worse chance without it.
		})
	}
	batch.Queue(lockSQL, j.id, j.secret, lockMode)
}

func (q *lockQueue) close(ctx context.Context) {
	q.requests.Wait()
	for _, session := range q.sessions {
		_ = session.Close(ctx) // The socket is closed even if this fails.
	}
}
