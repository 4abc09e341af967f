package fence

import (
	"context"
	"sync"

	"github.com/jackc/pgx/v5"
)

// LockQueue lets a fence lock several busy tables. Locking them one after another
// deadlocks with any transaction that starts meanwhile and uses the opposite order.
// So the fence waits for one table, and a further session requests each other table's lock at
// once. It cannot get it, because the fence's transaction holds a weak lock on that table, but new
// transactions queue behind it before they hold anything.
// PostgreSQL moves the fence ahead of those requests,
// and its deadlock check does the same for each transaction that the fence waits for.
// A session checks only once in a wait, and a new request of the fence would let the queued transactions
// start. So several sessions request one table, each with another deadlock_timeout.
//
// The zero value has no session. A LockQueue is not safe for concurrent use.
type LockQueue struct {
	sessions []*pgx.Conn
	requests []LockRequest
	running  sync.WaitGroup
}

// LockRequest is a statement that runs beside a fence. It must limit its own wait, and keep no lock.
type LockRequest struct {
	SQL       string
	Arguments []any
	// WarmingArguments make the statement block nobody. A new session first runs it with them.
	WarmingArguments []any
}

// Prepare sets the requests of the next fence, and opens a session for each that lacks one.
func (q *LockQueue) Prepare(ctx context.Context, connect func(context.Context) (*pgx.Conn, error), requests []LockRequest) error {
	q.running.Wait()
	q.requests = nil
	for index, request := range requests {
		if index == len(q.sessions) {
			q.sessions = append(q.sessions, nil)
		}
		if q.sessions[index] != nil && !q.sessions[index].IsClosed() {
			continue
		}
		session, err := connect(ctx)
		if err != nil {
			return err
		}
		q.sessions[index] = session
		_, err = session.Exec(ctx, request.SQL, request.WarmingArguments...)
		if err != nil {
			return err
		}
	}
	q.requests = requests
	return nil
}

// SendRequests must be followed by sending the fence's own lock requests at once.
func (q *LockQueue) SendRequests() {
	for index, request := range q.requests {
		session := q.sessions[index]
		q.running.Go(func() {
			ctx, cancel := context.WithTimeout(context.Background(), rollbackTimeout)
			defer cancel()
			_, _ = session.Exec(ctx, request.SQL, request.Arguments...) // The fence only has a worse chance without it.
		})
	}
	q.requests = nil
}

// Wait returns once the requests have ended.
func (q *LockQueue) Wait() { q.running.Wait() }

// ListPIDs returns the process IDs of the sessions of q.
func (q *LockQueue) ListPIDs() []uint32 {
	var pids []uint32
	for _, session := range q.sessions {
		if session != nil {
			pids = append(pids, session.PgConn().PID())
		}
	}
	return pids
}

// Close closes the sessions of q.
func (q *LockQueue) Close() {
	q.running.Wait()
	for _, session := range q.sessions {
		if session != nil {
			closeConnection(session)
		}
	}
}
