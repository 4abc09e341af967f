package landing

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/base/panics"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/incremental"
	"github.com/pgland/pgland/internal/sql/relational"
)

const (
	// maxSnapshotAge limits each query of an observer. An older snapshot keeps
	// PostgreSQL from pruning frequently written rows.
	maxSnapshotAge = time.Second
	// maintenanceRoundInterval is the time between the rounds of an observer that no try is using.
	maintenanceRoundInterval = 100 * time.Millisecond
	// feedTimeout limits an observer's wait for the change feed.
	feedTimeout = 5 * time.Second
)

// observer keeps a tracker current on the primary, outside the landing's transaction.
// Its two sessions take turns: one holds the tracker's snapshot, and the other takes the next.
type observer struct {
	*tracker
	lander *Lander
	// sessions[0] has the tracker's position, unless that is on a branch.
	sessions [2]*guardedSession
	// isSpareReady is true while sessions[1] is in a transaction without a snapshot.
	isSpareReady bool
	// queryTimeout is 0 if queries are not limited.
	queryTimeout time.Duration
	lifetime     context.Context
	stop         context.CancelFunc
}

var errObserverStopped = errors.New("the views of the landing were closed")

// startObserver returns an observer with the views and the position that addViews gives it.
// They stay current until the observer is stopped or ctx ends.
func (l *Lander) startObserver(ctx context.Context, source ViewSource, addViews func(*observer) error) (*observer, error) {
	maintainerContext, stop := context.WithCancel(ctx)
	o := &observer{tracker: newTracker(), lander: l, lifetime: maintainerContext, stop: stop}
	if source.OpenBranch != nil {
		o.queryTimeout = max(maxSnapshotAge, l.Fences.Limits.FenceTimeout)
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	l.observers.Go(func() { o.maintainViews(maintainerContext) })
	// The first call waits for the commits that precede the feed's coverage.
	_, err := l.Index.GetPresent(ctx, l.Pool)
	if err == nil {
		err = o.acquireSessions(ctx, source)
	}
	if err == nil {
		err = panics.Call(func() error { return addViews(o) })
	}
	if err != nil {
		o.err = err
		stop()
		return nil, err
	}
	return o, nil
}

// acquireSessions returns execution.ErrSchemaChanged unless the sessions match the rehearsal.
func (o *observer) acquireSessions(ctx context.Context, source ViewSource) (err error) {
	for index := range o.sessions {
		o.sessions[index], err = o.lander.sessions.acquire(ctx, source.Role)
		if err == nil {
			err = requireMatch(ctx, o.sessions[index].Session, source.Dependencies)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func requireMatch(ctx context.Context, session *execution.Session, dependencies *execution.Dependencies) error {
	matches, err := session.Matches(ctx, dependencies)
	if err == nil && !matches {
		return execution.ErrSchemaChanged
	}
	return err
}

// resetSpare ends the snapshot of sessions[1].
func (o *observer) resetSpare(ctx context.Context) error {
	_, err := o.sessions[1].GetConnection().Exec(ctx, fmt.Sprintf(
		`ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET LOCAL statement_timeout = %d; SAVEPOINT pgland_reads`, o.queryTimeout.Milliseconds()))
	o.isSpareReady = err == nil
	return err
}

// takeSnapshot returns the present state. It lasts until the next call or round.
func (o *observer) takeSnapshot(ctx context.Context) (position, error) {
	ctx, cancel := delayCancellation(ctx)
	defer cancel()
	if !o.isSpareReady {
		err := o.resetSpare(ctx)
		if err != nil {
			return position{}, err
		}
	}
	o.isSpareReady = false
	connection := o.sessions[1].GetConnection()
	since, err := o.lander.Index.GetPresent(ctx, connection)
	return position{unlockingReader{incremental.NewSessionReader(connection)}, since}, err
}

// keepSnapshot follows the move of the tracker to the last result of takeSnapshot. It
// releases the older snapshot.
func (o *observer) keepSnapshot(ctx context.Context) error {
	o.sessions[0], o.sessions[1] = o.sessions[1], o.sessions[0]
	return o.resetSpare(ctx)
}

// runRound brings the views to the present. The caller holds o.mutex.
func (o *observer) runRound(ctx context.Context, inputs map[int]incremental.Changes) error {
	if o.err != nil {
		return o.err
	}
	ctx, cancel := delayCancellation(ctx)
	defer cancel()
	next, err := o.takeSnapshot(ctx)
	if err == nil {
		feedContext, cancel := context.WithTimeout(ctx, feedTimeout)
		err = o.lander.Index.WaitForFeed(feedContext, next.since)
		cancel()
	}
	if err == nil {
		err = panics.Call(func() error { return o.advanceTo(ctx, next, inputs) })
	}
	if err == nil {
		err = o.keepSnapshot(ctx)
	}
	if err != nil {
		o.err = err
		o.stop()
	}
	return err
}

// delayCancellation returns a context that ends maxSnapshotAge after ctx. pgx closes a connection
// whose query outlasts its context, and the end of an attempt must not cost the observer's snapshot.
func delayCancellation(ctx context.Context) (context.Context, context.CancelFunc) {
	delayed, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() { time.AfterFunc(maxSnapshotAge, cancel) })
	return delayed, func() {
		stop()
		cancel()
	}
}

// catchUp is runRound for a caller that does not hold o.mutex.
func (o *observer) catchUp(ctx context.Context, inputs map[int]incremental.Changes) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.runRound(ctx, inputs)
}

// maintainViews runs rounds until ctx ends or one fails, and then releases everything.
func (o *observer) maintainViews(ctx context.Context) {
	for clock.Sleep(ctx, maintenanceRoundInterval) == nil {
		_ = o.catchUp(ctx, nil) // The error stays in o.err.
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.err == nil {
		o.err = errObserverStopped
	}
	o.removeViews()
	for _, session := range o.sessions {
		if session != nil {
			o.lander.sessions.release(session)
		}
	}
}

// unlockingReader releases a query's table locks in the query's own round trip.
type unlockingReader struct{ incremental.Reader }

func (r unlockingReader) Queue(batch *pgx.Batch, query relational.Query, destination *[]relational.Row) {
	r.Reader.Queue(batch, query, destination)
	batch.Queue(`ROLLBACK TO SAVEPOINT pgland_reads`)
}
