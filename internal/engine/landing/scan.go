package landing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pgland/pgland/internal/base/failpoint"
	"github.com/pgland/pgland/internal/engine/incremental"
)

// maxPrimaryScanDuration is about the time to open a branch. Shorter scans run on the primary.
const maxPrimaryScanDuration = 400 * time.Millisecond

// scanRequest describes the views that a plan needs.
type scanRequest struct {
	stepIndexes []int
	// branchIndexes has those of stepIndexes whose views come from a branch.
	branchIndexes []int
	// waiting, if set, already has those.
	waiting *observer
	// now is the expected start of the landing's transaction.
	now time.Time
}

func (l *Landing) getViewSource() ViewSource {
	source := ViewSource{Role: l.request.Role, Dependencies: l.request.Evidence.Dependencies}
	if !l.hasLoginWrite {
		source.OpenBranch = l.request.OpenBranch
	}
	return source
}

// observeViews returns an observer with the views of scan, and perhaps others.
func (l *Landing) observeViews(ctx context.Context, scan scanRequest) (o *observer, err error) {
	o = scan.waiting
	if o == nil {
		o, err = l.lander.startObserver(ctx, l.getViewSource(), func(o *observer) error { return l.scanOnBranch(ctx, o, scan) })
	}
	if err != nil {
		return nil, err
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	err = o.runRound(ctx, nil)
	if err == nil && len(scan.branchIndexes) > 0 {
		err = l.recomputeEntries(ctx, o)
	}
	if err == nil {
		err = l.scanViews(ctx, o.tracker, scan.stepIndexes, scan.now)
	}
	if err != nil {
		o.stop()
		return nil, err
	}
	return o, nil
}

// scanViews computes, at the position of views, those that it lacks. After an error it lacks them still.
func (l *Landing) scanViews(ctx context.Context, views *tracker, stepIndexes []int, now time.Time) error {
	missingIndexes := slices.DeleteFunc(slices.Clone(stepIndexes), func(index int) bool { return views.views[index] != nil })
	for _, index := range missingIndexes {
		views.addView(l.lander.Index, index, incremental.NewView(l.steps[index].tree, now))
	}
	for _, index := range missingIndexes {
		err := views.views[index].Scan(ctx, views.position.reader)
		if err != nil {
			for _, missingIndex := range missingIndexes {
				views.removeView(missingIndex)
			}
			return &viewError{index, fmt.Errorf("scan its keys: %w", err)}
		}
		failpoint.Inject("landing_after_scan")
	}
	return nil
}

// scanOnBranch gives o copies of the ViewMaintainer's views. The originals stay on their branch,
// so a failure of o costs no scan. A ViewMaintainer that starts here lasts as long as ctx.
func (l *Landing) scanOnBranch(ctx context.Context, o *observer, scan scanRequest) error {
	if len(scan.branchIndexes) == 0 {
		return nil
	}
	if l.request.ViewMaintainer == nil || l.request.ViewMaintainer.Err() != nil {
		source := l.getViewSource()
		start, err := source.openVerified(ctx, l.lander.Index)
		if err != nil {
			return err
		}
		l.request.ViewMaintainer = l.lander.startViewMaintainer(ctx, source, start)
	}
	viewMaintainer := l.request.ViewMaintainer
	var scanError error
	err := viewMaintainer.run(ctx, func(ctx context.Context) error {
		err := viewMaintainer.setClock(ctx, scan.now)
		if err != nil {
			return err
		}
		scanError = l.scanViews(ctx, viewMaintainer.tracker, scan.branchIndexes, scan.now) // It leaves the other views usable.
		return viewMaintainer.catchUp(ctx, false)
	})
	if err != nil || scanError != nil {
		return cmp.Or(scanError, err)
	}
	return viewMaintainer.copyViews(ctx, o, scan.branchIndexes)
}

func (l *Landing) openViews(ctx context.Context) (err error) {
	scan := scanRequest{stepIndexes: l.listViewIndexes(), now: time.Now()}
	scan.branchIndexes = l.selectBranchViews(scan.stepIndexes)
	if l.observer == nil {
		l.observer = l.request.ViewMaintainer.takeObserver()
	}
	if l.observer != nil && l.observer.hasViews(scan.branchIndexes) {
		scan.waiting = l.observer
		l.observer = nil
	}
	l.Close(ctx)
	if scan.waiting == nil && slices.ContainsFunc(scan.branchIndexes, func(index int) bool { return l.steps[index].tree.DependsOnClock() }) {
		scan.now, err = l.beginEarly(ctx)
	}
	if err == nil {
		l.observer, err = l.observeViews(ctx, scan)
	}
	if errors.Is(err, errLoginWrite) && !l.hasLoginWrite {
		l.hasLoginWrite = true
		return l.openViews(ctx)
	}
	if err == nil {
		l.loadExpiresAt = time.Time{}
		_, err = l.ChoosePlan(ctx)
	}
	return err
}

// selectBranchViews returns stepIndexes without the fastest views that are not kept, as far as the primary may scan them.
func (l *Landing) selectBranchViews(stepIndexes []int) []int {
	var primaryDuration time.Duration
	byDuration := func(left, right int) int { return cmp.Compare(l.steps[left].ScanDuration, l.steps[right].ScanDuration) }
	return slices.DeleteFunc(slices.SortedFunc(slices.Values(stepIndexes), byDuration), func(index int) bool {
		primaryDuration += l.steps[index].ScanDuration
		// After a query was too slow for the primary, only the fastest scans stay there.
		isSuspect := l.needsBranch && (l.forcedPlan != nil || primaryDuration > maxPrimaryScanDuration/20)
		needsBranch := isSuspect || l.steps[index].rewrite.IsViewKept || primaryDuration > maxPrimaryScanDuration
		return l.getViewSource().OpenBranch == nil || !needsBranch
	})
}

// beginEarly starts the next attempt's transaction and returns its now(), so that a scan
// need not be repeated for a later time. Until the attempt, the transaction has neither
// an ID, a snapshot nor a lock.
func (l *Landing) beginEarly(ctx context.Context) (now time.Time, err error) {
	l.begunSession, err = l.lander.sessions.acquire(ctx, l.request.Role)
	if err != nil {
		return now, err
	}
	connection := l.begunSession.GetConnection()
	_, err = connection.Exec(ctx, `BEGIN ISOLATION LEVEL READ COMMITTED; SET LOCAL idle_in_transaction_session_timeout = 0`)
	if err == nil {
		err = connection.QueryRow(ctx, `SELECT pg_catalog.to_json(pg_catalog.now())`).Scan(&now)
	}
	if err == nil {
		// A simple query drops the unnamed portal, which still holds a snapshot.
		_, err = connection.Exec(ctx, `SELECT`)
	}
	return now, err
}

func (l *Landing) closeViews() {
	if l.observer != nil {
		l.observer.stop()
		l.observer = nil
	}
}

// Close implements Workspace. A later Prepare starts again.
func (l *Landing) Close(context.Context) {
	l.closeViews()
	if l.begunSession != nil {
		l.lander.sessions.release(l.begunSession)
		l.begunSession = nil
	}
}
