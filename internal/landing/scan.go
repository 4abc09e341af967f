package landing

import (
	"context"
	"fmt"
	"time"

	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/internal/failpoint"
	"github.com/pgland/pgland/internal/repair"
	"github.com/pgland/pgland/internal/seal"
)

const (
	// maxPrimaryScanDuration is about the time to open a branch. Shorter scans run on the primary.
	maxPrimaryScanDuration = 400 * time.Millisecond
	// With more than maxPrimaryKeyCount changed keys, views catch up on a newer branch,
	// at most maxBranchRounds times.
	maxPrimaryKeyCount = 30_000
	maxBranchRounds    = 6
)

// ScanBranch is a new branch with a session of the proposal's role.
type ScanBranch struct {
	Session *execution.Session
	// Since is the branch point.
	Since seal.Since
	Close func()
}

// scanRequest describes the views that a plan needs.
type scanRequest struct {
	stepIndexes []int
	usesBranch  bool
	// now is the expected start of the landing's transaction.
	now time.Time
}

// startObserver scans the views and brings them to the present. They stay current until
// the observer is stopped or ctx ends.
func (l *Landing) startObserver(ctx context.Context, scan scanRequest) (*observer, error) {
	followContext, stop := context.WithCancel(ctx)
	o := &observer{tracker: newTracker(), lander: l.lander, stop: stop}
	if l.request.OpenBranch != nil {
		o.queryTimeout = max(maxSnapshotAge, l.lander.Fences.Limits.FenceTimeout)
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	l.lander.observers.Go(func() { o.follow(followContext) })
	// The first call waits for the commits that precede the feed's coverage.
	_, err := l.lander.Index.GetPresent(ctx, l.lander.Pool)
	if err == nil {
		err = o.acquireSessions(ctx, &l.request)
	}
	if err == nil {
		o.startYielding(followContext)
	}
	if err == nil && scan.usesBranch {
		err = l.scanOnBranch(ctx, o, scan)
	} else if err == nil {
		err = l.scanOnPrimary(ctx, o, scan)
	}
	if err != nil {
		o.err = err
		stop()
		return nil, err
	}
	return o, nil
}

// scanViews computes the views at o.position.
func (l *Landing) scanViews(ctx context.Context, o *observer, scan scanRequest) error {
	for _, index := range scan.stepIndexes {
		o.watchInputs(l.lander.Index, index, l.steps[index].tree)
	}
	for _, index := range scan.stepIndexes {
		o.views[index] = repair.NewView(l.steps[index].tree, scan.now)
		err := o.views[index].Scan(ctx, o.position.reader)
		if err != nil {
			return &viewError{index, fmt.Errorf("scan its keys: %w", err)}
		}
	}
	failpoint.Inject("landing_after_scan")
	return nil
}

func (l *Landing) scanOnPrimary(ctx context.Context, o *observer, scan scanRequest) (err error) {
	o.position, err = o.takeSnapshot(ctx)
	if err != nil {
		return err
	}
	err = l.scanViews(ctx, o, scan)
	if err != nil {
		return err
	}
	return o.keepSnapshot(ctx)
}

func (l *Landing) openBranch(ctx context.Context) (*ScanBranch, position, error) {
	opened, err := l.request.OpenBranch(ctx)
	if err != nil {
		return nil, position{}, err
	}
	err = requireMatch(ctx, opened.Session, &l.request)
	if err == nil {
		err = l.lander.Index.WaitForFeed(ctx, opened.Since)
	}
	if err != nil {
		opened.Close()
		return nil, position{}, err
	}
	return opened, position{repair.NewSessionReader(opened.Session.GetConnection()), opened.Since}, nil
}

func (l *Landing) scanOnBranch(ctx context.Context, o *observer, scan scanRequest) error {
	current, start, err := l.openBranch(ctx)
	if err != nil {
		return err
	}
	defer func() { current.Close() }()
	o.position = start
	err = l.scanViews(ctx, o, scan)
	if err != nil {
		return err
	}
	for range maxBranchRounds {
		keyCount, err := o.countChanges()
		if err != nil {
			return err
		}
		if keyCount <= maxPrimaryKeyCount {
			break
		}
		newer, next, err := l.openBranch(ctx)
		if err != nil {
			return err
		}
		err = o.advanceTo(ctx, next, nil)
		current.Close()
		current = newer
		if err != nil {
			return err
		}
	}
	// The branch can have a commit that the primary does not show until a standby confirms it.
	err = seal.WaitForCommitsInProgress(ctx, l.lander.Pool)
	if err != nil {
		return err
	}
	return o.runRound(ctx, nil)
}
