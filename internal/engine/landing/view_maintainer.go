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
	// backlogInterval is the time between a ViewMaintainer's counts of the changed keys.
	backlogInterval = time.Second
	// maxBranchAge bounds the old page versions that a ViewMaintainer's branch keeps on its host.
	maxBranchAge = time.Minute
	// A ViewMaintainer waits for its next branch for between one and two times minSecondBranchTimeout.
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

// ViewMaintainer keeps views within seconds of the present, without the primary. It holds the
// branch of their state, which has the old version of each changed row, and moves them to
// a newer branch whenever enough keys have changed. It is safe for concurrent use.
type ViewMaintainer struct {
	*tracker
	lander *Lander
	source ViewSource
	// lifetime ends with the error that made the ViewMaintainer unusable.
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

// MaintainViews takes over start and views, which were scanned on start and are by the index
// of their step. It returns once they have left start and are current. They stay so until
// ctx ends or the ViewMaintainer is closed.
func (l *Lander) MaintainViews(ctx context.Context, source ViewSource, start *ScanBranch, views map[int]*incremental.View) (*ViewMaintainer, error) {
	m := l.startViewMaintainer(ctx, source, start)
	err := m.run(ctx, func(ctx context.Context) error {
		for stepIndex, view := range views {
			m.addView(m.lander.Index, stepIndex, view)
		}
		return m.catchUp(ctx, true)
	})
	if err != nil {
		return nil, err
	}
	return m, nil
}

// startViewMaintainer returns a ViewMaintainer without views at start.
func (l *Lander) startViewMaintainer(ctx context.Context, source ViewSource, start *ScanBranch) *ViewMaintainer {
	m := &ViewMaintainer{tracker: newTracker(), lander: l, source: source, branch: start, openedAt: time.Now()}
	m.clockRangeTime = cmp.Or(start.Since.Time, m.openedAt)
	m.position = start.getPosition()
	m.lifetime, m.end = context.WithCancelCause(ctx)
	l.observers.Go(m.runRounds)
	return m
}

func (b *ScanBranch) getPosition() position { return position{b.Reader, b.Since} }

// Err returns the reason for which m has lost its views, or nil.
func (m *ViewMaintainer) Err() error { return context.Cause(m.lifetime) }

// Close discards the views and their branch.
func (m *ViewMaintainer) Close() { m.end(errObserverStopped) }

// CountBytes estimates the memory of the views.
func (m *ViewMaintainer) CountBytes() int { return int(m.byteCount.Load()) }

// run calls work with the mutex held. An error of work ends m.
func (m *ViewMaintainer) run(ctx context.Context, work func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(m.lifetime, cancel)()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	err := m.Err()
	if err == nil {
		err = panics.Call(func() error { return work(ctx) })
	}
	if err != nil {
		m.end(err)
	}
	return err
}

func (m *ViewMaintainer) runRounds() {
	for clock.Sleep(m.lifetime, backlogInterval) == nil {
		_ = m.run(m.lifetime, m.maintainViews) // An error ends the lifetime.
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.removeViews()
	m.branch.Close()
}

func (m *ViewMaintainer) maintainViews(ctx context.Context) error {
	if time.Since(m.clockRangeTime) < relational.ClockRangeDuration/2 {
		return m.applyChanges(ctx)
	}
	m.clockRangeTime = time.Now()
	err := m.setClock(ctx, m.clockRangeTime)
	for _, view := range m.views {
		if err == nil {
			err = view.RenewClockRanges(ctx, m.position.reader)
		}
	}
	return err
}

// applyChanges moves the views less often while an observer has copies of them.
func (m *ViewMaintainer) applyChanges(ctx context.Context) error {
	isOld := time.Since(m.openedAt) > maxBranchAge
	switch {
	case m.lastObserver == nil || m.lastObserver.lifetime.Err() != nil:
		return m.catchUp(ctx, isOld)
	case isOld:
		return m.moveToNewBranch(ctx)
	}
	return nil
}

// setClock makes now the value of now() in all views.
func (m *ViewMaintainer) setClock(ctx context.Context, now time.Time) error {
	for stepIndex, view := range m.views {
		err := view.Advance(ctx, m.position.reader, m.position.reader, incremental.Changes{Now: now})
		if err != nil {
			return &viewError{stepIndex, err}
		}
	}
	return nil
}

// catchUp moves the views to newer branches until they are current enough for the primary,
// or come no closer. With mustMove it does so at least once.
func (m *ViewMaintainer) catchUp(ctx context.Context, mustMove bool) error {
	keyCount, err := m.countChanges()
	unproductiveCount := 0
	for err == nil && (mustMove || keyCount > maxBacklogKeyCount) {
		mustMove = false
		previousCount := keyCount
		err = m.moveToNewBranch(ctx)
		if err != nil {
			return err
		}
		keyCount, err = m.countChanges()
		switch {
		case keyCount < previousCount*9/10:
			unproductiveCount = 0
		case time.Since(m.openedAt) < feedTimeout:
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
func (m *ViewMaintainer) moveToNewBranch(ctx context.Context) error {
	// ViewMaintainers that hold every allowed branch would wait for each other. The jitter lets one give up first.
	timeout := minSecondBranchTimeout + rand.N(minSecondBranchTimeout)
	source := m.source
	source.OpenBranch = func(ctx context.Context) (*ScanBranch, error) {
		openContext, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		opened, err := m.source.OpenBranch(openContext)
		if err != nil && ctx.Err() == nil && openContext.Err() != nil {
			return nil, fmt.Errorf("no second branch was available within %s: %w", timeout.Round(time.Second), err)
		}
		return opened, err
	}
	newer, err := source.openVerified(ctx, m.lander.Index)
	if err != nil {
		return err
	}
	defer m.branch.Close()
	m.branch = newer
	m.openedAt = time.Now()
	err = m.advanceTo(ctx, newer.getPosition(), nil)
	byteCount := 0
	for _, view := range m.views {
		byteCount += view.CountBytes()
	}
	m.byteCount.Store(int64(byteCount))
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

// copyViews brings copies of the views at stepIndexes to the present, in o. Its failure leaves m usable.
func (m *ViewMaintainer) copyViews(ctx context.Context, o *observer, stepIndexes []int) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.lastObserver = o
	o.position = m.position
	err := m.Err()
	for index := 0; index < len(stepIndexes) && err == nil; index++ {
		o.addView(m.lander.Index, stepIndexes[index], m.views[stepIndexes[index]].Clone())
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
		err = seal.WaitForCommitsInProgress(ctx, m.lander.Pool)
	}
	// The second round releases the first snapshot, which is the oldest.
	for round := 0; round < 2 && err == nil; round++ {
		err = o.runRound(ctx, nil)
	}
	return err
}

// ObserveViews also keeps the views current on the primary, for duration or until a landing
// needs them, which then starts at once. It does nothing if enough proposals wait like that.
func (m *ViewMaintainer) ObserveViews(duration time.Duration, stepIndexes []int) error {
	if m.lander.waitingObserverCount.Add(1) > maxWaitingObservers {
		m.lander.waitingObserverCount.Add(-1)
		return nil
	}
	o, err := m.lander.startObserver(m.lifetime, m.source, func(o *observer) error { return m.copyViews(m.lifetime, o, stepIndexes) })
	if err != nil {
		m.lander.waitingObserverCount.Add(-1)
		return err
	}
	m.waiting.Store(o)
	timer := time.AfterFunc(duration, func() {
		if m.waiting.CompareAndSwap(o, nil) {
			o.stop()
		}
	})
	context.AfterFunc(o.lifetime, func() {
		timer.Stop()
		m.lander.waitingObserverCount.Add(-1)
	})
	return nil
}

// takeObserver returns the observer of [ViewMaintainer.ObserveViews], once, or nil. m may be nil.
func (m *ViewMaintainer) takeObserver() *observer {
	if m == nil {
		return nil
	}
	return m.waiting.Swap(nil)
}
