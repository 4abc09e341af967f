package changefeed

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/cluster/primary"
)

// markerQuery writes a non-transactional message and flushes the WAL up to it.
// Logical decoding reads only flushed WAL, so without the flush an asynchronous
// commit would wait for the WAL writer. The message takes no transaction ID and
// therefore waits for no standby.
const markerQuery = `SELECT pg_logical_emit_message(false, 'pgland.sync', '', true)`

// flushQuery writes a marker if more than 32 KiB of WAL is unflushed, including some from before
// its previous call, whose result is $1. It returns the insert position. When every writer commits asynchronously, the WAL writer
// lets 1 MiB accumulate, which Sync would have to decode inside the fence. See
// journal/change-feed.md.
const flushQuery = `
SELECT pg_current_wal_insert_lsn(),
       CASE WHEN pg_current_wal_insert_lsn() - pg_current_wal_flush_lsn() > 32768 AND pg_current_wal_flush_lsn() < $1::pg_lsn THEN (` + markerQuery + `) END`

const (
	// activeFlushInterval separates the calls of flushQuery while the WAL is growing and a Sync is expected.
	activeFlushInterval = 3 * time.Millisecond
	idleFlushInterval   = 100 * time.Millisecond
	// syncExpectedDuration is the time after a Sync in which another is expected. A landing calls Sync before its fence does.
	syncExpectedDuration = 2 * time.Second
)

// markerQueue connects the callers of Sync to the stream's goroutines.
type markerQueue struct {
	// requests carries reply channels with a capacity of 1.
	requests chan chan LSN
	// callerCount counts the calls in progress. Each signals callerArrived, which has a capacity of 1.
	callerCount   atomic.Int64
	callerArrived chan struct{}
	// calledAt is the start of the last call, or nil.
	calledAt atomic.Pointer[time.Time]

	mutex sync.Mutex
	// waiters is ordered by lsn.
	waiters []markerWaiter
}

type markerWaiter struct {
	lsn   LSN
	reply chan LSN
}

type markerKey struct{}

// WriteMarkerWhenLocked writes a marker as soon as a session holds the advisory
// lock key. Sync, called with the returned context, waits for that marker instead
// of writing one, which saves a round trip. After an error or timeout, the returned
// context is ctx itself.
func WriteMarkerWhenLocked(ctx context.Context, pool *primary.Pool, key int64, timeout time.Duration) context.Context {
	var lsn LSN
	// pgx would close the connection if ctx ended.
	if pool.QueryRow(context.WithoutCancel(ctx), markerQuery+` WHERE pgland.wait_until_locked($1, $2)`, key, timeout).Scan(&lsn) != nil {
		return ctx
	}
	return context.WithValue(ctx, markerKey{}, lsn)
}

// syncMarker waits for the delivery of a marker that is written after the call.
func (s *stream) syncMarker(ctx context.Context) (Position, error) {
	s.markers.calledAt.Store(new(time.Now()))
	s.markers.callerCount.Add(1)
	defer s.markers.callerCount.Add(-1)
	select {
	case s.markers.callerArrived <- struct{}{}:
	default:
	}
	reply := make(chan LSN, 1)
	requests := s.markers.requests
	if lsn, isWritten := ctx.Value(markerKey{}).(LSN); isWritten {
		requests = nil
		s.markers.addWaiters(lsn, []chan LSN{reply})
		s.markers.releaseWaiters(LSN(s.deliveredLSN.Load()))
	}
	for {
		select {
		case requests <- reply:
			requests = nil
		case lsn := <-reply:
			return Position{Timeline: s.start.Timeline, LSN: lsn}, nil
		case <-s.ctx.Done():
			return Position{}, fmt.Errorf("%w: %w", ErrNotStreaming, context.Cause(s.ctx))
		case <-ctx.Done():
			return Position{}, fmt.Errorf("wait for the change feed: %w", ctx.Err())
		}
	}
}

// writeMarkers serves requests, and keeps the WAL flushed, until conn fails.
// Requests that are waiting share one marker.
// The query does not run under a caller's context, because
// pgx closes the connection when that ends.
func (s *stream) writeMarkers(ctx context.Context, conn *pgx.Conn) error {
	if _, err := conn.Prepare(ctx, markerQuery, markerQuery); err != nil {
		return fmt.Errorf("prepare the marker statement: %w", err)
	}
	var replies []chan LSN
	var insertLSN LSN
	flushTimer := time.NewTimer(idleFlushInterval)
	defer flushTimer.Stop()
	interval := idleFlushInterval
	for {
		select {
		case <-flushTimer.C:
			previousLSN := insertLSN
			if err := conn.QueryRow(ctx, flushQuery, previousLSN).Scan(&insertLSN, nil); err != nil {
				return fmt.Errorf("flush the WAL: %w", err)
			}
			interval = activeFlushInterval
			if insertLSN == previousLSN || !s.markers.isSyncExpected() {
				interval = idleFlushInterval
			}
			flushTimer.Reset(interval)
			continue
		case reply := <-s.markers.requests:
			replies = s.markers.collectRequests(append(replies[:0], reply))
			if interval == idleFlushInterval {
				interval = activeFlushInterval
				flushTimer.Reset(interval)
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		var lsn LSN
		if err := conn.QueryRow(ctx, markerQuery).Scan(&lsn); err != nil {
			return fmt.Errorf("write a marker: %w", err)
		}
		s.markers.addWaiters(lsn, replies)
		// The marker can be delivered before its LSN is known here.
		s.markers.releaseWaiters(LSN(s.deliveredLSN.Load()))
	}
}

func (q *markerQueue) isSyncExpected() bool {
	calledAt := q.calledAt.Load()
	return calledAt != nil && time.Since(*calledAt) < syncExpectedDuration
}

func (q *markerQueue) collectRequests(replies []chan LSN) []chan LSN {
	for {
		select {
		case reply := <-q.requests:
			replies = append(replies, reply)
		default:
			return replies
		}
	}
}

func (q *markerQueue) addWaiters(lsn LSN, replies []chan LSN) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, reply := range replies {
		q.waiters = append(q.waiters, markerWaiter{lsn: lsn, reply: reply})
	}
	slices.SortFunc(q.waiters, func(a, b markerWaiter) int { return cmp.Compare(a.lsn, b.lsn) })
}

func (q *markerQueue) releaseWaiters(deliveredLSN LSN) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.waiters) > 0 && q.waiters[0].lsn <= deliveredLSN {
		q.waiters[0].reply <- q.waiters[0].lsn
		q.waiters = q.waiters[1:]
	}
}
