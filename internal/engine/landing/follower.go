package landing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/base/panics"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/incremental"
	"github.com/pgland/pgland/internal/engine/seal"
	"github.com/pgland/pgland/internal/sql/relational"
)

const (
	// Views are current enough for the primary if at most maxBacklogKeyCount keys have
	// changed since their state.
	maxBacklogKeyCount = 30_000
	// backlogInterval is the time between a Follower's counts of the changed keys.
	backlogInterval = time.Second
	// maxBranchAge bounds the old page versions that a Follower's branch keeps on its host.
	maxBranchAge = time.Minute
	// A Follower waits for its next branch for between one and two times minSecondBranchTimeout.
	minSecondBranchTimeout = 15 * time.Second
	// maxUnproductiveRounds is the number of rounds in a row that may leave no fewer keys than they found.
	maxUnproductiveRounds = 2
	// maxPrefetchRounds bounds the reads that load a branch's pages before views move to the primary.
	maxPrefetchRounds = 3
	// maxWaitingObservers limits the observers of proposals that have not been asked to land.
	maxWaitingObservers = 4
)

var (
	errFallingBehind = errors.New("its keys change faster than a branch evaluates them")
	errLoginWrite    = errors.New("an event trigger on login wrote a table of the proposal on its branch")
)

// ScanBranch is a branch with no committed writes besides those of its logins, and a session of the proposal's role on it.
type ScanBranch struct {
	Session *execution.Session
	// Reader also has further sessions, which wait for pages of a new branch concurrently.
	Reader incremental.Reader
	// Since is the branch point.
	Since seal.Since
	// LoginTableOIDs lists the tables that its logins wrote. No change feed reports those writes.
	LoginTableOIDs []uint32
	Close          func()
}

// ViewSource says where and as whom views are evaluated.
type ViewSource struct {
	Role string
	// OpenBranch returns a branch that includes every commit so far.
	OpenBranch func(context.Context) (*ScanBranch, error)
	// Dependencies are those of the rehearsal that analysed the views.
	Dependencies *execution.Dependencies
}

// Follower keeps views within seconds of the present, without the primary. It holds the
// branch of their state, which has the old version of each changed row, and moves them to
// a newer branch whenever enough keys have changed. It is safe for concurrent use.
type Follower struct {
	*tracker
	lander *Lander
	source ViewSource
	// lifetime ends with the error that made the Follower unusable.
	lifetime  context.Context
	end       context.CancelCauseFunc
	byteCount atomic.Int64
	// waiting has copies of the views on the primary, until a landing takes it.
	waiting atomic.Pointer[observer]

	// The tracker's mutex guards the remaining fields. branch has the tracker's position.
	branch   *ScanBranch
	openedAt time.Time
	// lastObserver is the last one that got copies of the views.
	lastObserver *observer
	// clockRangeTime is the start of the views' clock ranges.
	clockRangeTime time.Time
}

// FollowViews takes over start and views, which were scanned on start and are by the index
// of their step. It returns once they have left start and are current. They stay so until
// ctx ends or the Follower is closed.
func (l *Lander) FollowViews(ctx context.Context, source ViewSource, start *ScanBranch, views map[int]*incremental.View) (*Follower, error) {
	f := l.startFollower(ctx, source, start)
	err := f.run(ctx, func(ctx context.Context) error {
		for stepIndex, view := range views {
			f.addView(f.lander.Index, stepIndex, view)
		}
		return f.catchUp(ctx, true)
	})
	if err != nil {
		return nil, err
	}
	return f, nil
}

// startFollower returns a Follower without views at start.
func (l *Lander) startFollower(ctx context.Context, source ViewSource, start *ScanBranch) *Follower {
	f := &Follower{tracker: newTracker(), lander: l, source: source, branch: start, openedAt: time.Now()}
	f.clockRangeTime = cmp.Or(start.Since.Time, f.openedAt)
	f.position = start.getPosition()
	f.lifetime, f.end = context.WithCancelCause(ctx)
	l.observers.Go(f.follow)
	return f
}

func (b *ScanBranch) getPosition() position { return position{b.Reader, b.Since} }

// Err returns the reason for which f has lost its views, or nil.
func (f *Follower) Err() error { return context.Cause(f.lifetime) }

// Close discards the views and their branch.
func (f *Follower) Close() { f.end(errObserverStopped) }

// CountBytes estimates the memory of the views.
func (f *Follower) CountBytes() int { return int(f.byteCount.Load()) }

// run calls work with the mutex held. An error of work ends f.
func (f *Follower) run(ctx context.Context, work func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(f.lifetime, cancel)()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	err := f.Err()
	if err == nil {
		err = panics.Call(func() error { return work(ctx) })
	}
	if err != nil {
		f.end(err)
	}
	return err
}

func (f *Follower) follow() {
	for clock.Sleep(f.lifetime, backlogInterval) == nil {
		_ = f.run(f.lifetime, f.maintainViews) // An error ends the lifetime.
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.removeViews()
	f.branch.Close()
}

func (f *Follower) maintainViews(ctx context.Context) error {
	if time.Since(f.clockRangeTime) < relational.ClockRangeDuration/2 {
		return f.followChanges(ctx)
	}
	f.clockRangeTime = time.Now()
	err := f.setClock(ctx, f.clockRangeTime)
	for _, view := range f.views {
		if err == nil {
			err = view.RenewClockRanges(ctx, f.position.reader)
		}
	}
	return err
}

// followChanges moves the views less often while an observer has copies of them.
func (f *Follower) followChanges(ctx context.Context) error {
	isOld := time.Since(f.openedAt) > maxBranchAge
	switch {
	case f.lastObserver == nil || f.lastObserver.lifetime.Err() != nil:
		return f.catchUp(ctx, isOld)
	case isOld:
		return f.moveToNewBranch(ctx)
	}
	return nil
}

// setClock makes now the value of now() in all views.
func (f *Follower) setClock(ctx context.Context, now time.Time) error {
	for stepIndex, view := range f.views {
		err := view.Advance(ctx, f.position.reader, f.position.reader, incremental.Changes{Now: now})
		if err != nil {
			return &viewError{stepIndex, err}
		}
	}
	return nil
}

// catchUp moves the views to newer branches until they are current enough for the primary,
// or come no closer. With mustMove it does so at least once.
func (f *Follower) catchUp(ctx context.Context, mustMove bool) error {
	keyCount, err := f.countChanges()
	unproductiveCount := 0
	for err == nil && (mustMove || keyCount > maxBacklogKeyCount) {
		mustMove = false
		previousCount := keyCount
		err = f.moveToNewBranch(ctx)
		if err != nil {
			return err
		}
		keyCount, err = f.countChanges()
		switch {
		case keyCount < previousCount*9/10:
			unproductiveCount = 0
		case time.Since(f.openedAt) < feedTimeout:
			return err // The time to open a branch accounts for the remaining keys.
		case unproductiveCount == maxUnproductiveRounds:
			return errFallingBehind
		default:
			unproductiveCount++
		}
	}
	return err
}

// moveToNewBranch is one round.
func (f *Follower) moveToNewBranch(ctx context.Context) error {
	// Followers that hold every allowed branch would wait for each other. The jitter lets one give up first.
	timeout := minSecondBranchTimeout + rand.N(minSecondBranchTimeout)
	source := f.source
	source.OpenBranch = func(ctx context.Context) (*ScanBranch, error) {
		openContext, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		opened, err := f.source.OpenBranch(openContext)
		if err != nil && ctx.Err() == nil && openContext.Err() != nil {
			return nil, fmt.Errorf("no second branch was available within %s: %w", timeout.Round(time.Second), err)
		}
		return opened, err
	}
	newer, err := source.openVerified(ctx, f.lander.Index)
	if err != nil {
		return err
	}
	defer f.branch.Close()
	f.branch = newer
	f.openedAt = time.Now()
	err = f.advanceTo(ctx, newer.getPosition(), nil)
	byteCount := 0
	for _, view := range f.views {
		byteCount += view.CountBytes()
	}
	f.byteCount.Store(int64(byteCount))
	return err
}

// openVerified returns a branch with the rehearsal's schema, all of whose commits to the proposal's tables index has.
func (s ViewSource) openVerified(ctx context.Context, index *seal.Index) (*ScanBranch, error) {
	opened, err := s.OpenBranch(ctx)
	if err != nil {
		return nil, err
	}
	err = requireMatch(ctx, opened.Session, s.Dependencies)
	if err == nil && s.Dependencies.ContainsAnyObject(opened.LoginTableOIDs) {
		err = errLoginWrite
	}
	if err == nil {
		err = index.WaitForFeed(ctx, opened.Since)
	}
	if err != nil {
		opened.Close()
		return nil, err
	}
	return opened, nil
}

// copyViews brings copies of the views at stepIndexes to the present, in o. Its failure leaves f usable.
func (f *Follower) copyViews(ctx context.Context, o *observer, stepIndexes []int) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.lastObserver = o
	o.position = f.position
	err := f.Err()
	for index := 0; index < len(stepIndexes) && err == nil; index++ {
		o.addView(f.lander.Index, stepIndexes[index], f.views[stepIndexes[index]].Clone())
	}
	// A round between equal states loads the old rows, so that the primary's snapshot need not wait for the branch's disk.
	for range maxPrefetchRounds {
		startedAt := time.Now()
		if err == nil {
			err = o.advanceTo(ctx, o.position, nil)
		}
		if time.Since(startedAt) < maxSnapshotAge/2 {
			break
		}
	}
	if err == nil {
		// The branch can have a commit that the primary does not show until a standby confirms it.
		err = seal.WaitForCommitsInProgress(ctx, f.lander.Pool)
	}
	// The second round releases the first snapshot, which is the oldest.
	for round := 0; round < 2 && err == nil; round++ {
		err = o.runRound(ctx, nil)
	}
	return err
}

// ObserveViews also keeps the views current on the primary, for duration or until a landing
// needs them, which then starts at once. It does nothing if enough proposals wait like that.
func (f *Follower) ObserveViews(duration time.Duration, stepIndexes []int) error {
	if f.lander.waitingObserverCount.Add(1) > maxWaitingObservers {
		f.lander.waitingObserverCount.Add(-1)
		return nil
	}
	o, err := f.lander.startObserver(f.lifetime, f.source, func(o *observer) error { return f.copyViews(f.lifetime, o, stepIndexes) })
	if err != nil {
		f.lander.waitingObserverCount.Add(-1)
		return err
	}
	f.waiting.Store(o)
	timer := time.AfterFunc(duration, func() {
		if f.waiting.CompareAndSwap(o, nil) {
			o.stop()
		}
	})
	context.AfterFunc(o.lifetime, func() {
		timer.Stop()
		f.lander.waitingObserverCount.Add(-1)
	})
	return nil
}

// takeObserver returns the observer of [Follower.ObserveViews], once, or nil. f may be nil.
func (f *Follower) takeObserver() *observer {
	if f == nil {
		return nil
	}
	return f.waiting.Swap(nil)
}
