package replica

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/branch/wal"
)

const (
	// maxSpareLagBytes is the replay lag up to which promoting a spare is
	// expected to be faster than waiting for a snapshot.
	maxSpareLagBytes = 8 << 20
	// caughtUpLagBytes is the lag at which a new spare becomes available.
	caughtUpLagBytes = 2 << 20
	// maxTakeInterval bounds the pacing in takeSpare.
	maxTakeInterval = 500 * time.Millisecond
	// A spare is replaced at either limit, because it keeps all WAL that it
	// has replayed, and its own version of every page that has changed.
	maxSpareAge         = 10 * time.Minute
	maxSpareReplayBytes = 2 << 30
	// A spare that cannot catch up only takes CPU time and disk bandwidth from
	// the working copy, so attempts become rare.
	minSpareFailureDelay = 2 * time.Second
	maxSpareFailureDelay = time.Minute
	spareCheckInterval   = time.Second
	snapshotWaitInterval = 10 * time.Millisecond
)

var errSpareOvertaken = errors.New("a snapshot is far ahead of the spare, so WAL replay lacks CPU time or disk bandwidth")

// spare is a streaming standby that waits for a request.
type spare struct {
	*standby
	// taken is closed when a request takes ownership.
	taken chan struct{}
}

// maintainSpare keeps one spare available until ctx ends.
func (f *follower) maintainSpare(ctx context.Context) {
	var previous *spare
	defer func() { f.dropSpare(previous) }()
	backoff := clock.Backoff{MinDelay: minSpareFailureDelay, MaxDelay: maxSpareFailureDelay}
	for retryCount := 0; ctx.Err() == nil; {
		if f.isSnapshotSlow.Load() {
			f.dropSpare(previous)
			_ = clock.Sleep(ctx, backoff.GetDelay(retryCount))
			retryCount++
			continue
		}
		current, err := f.startSpare(ctx)
		f.dropSpare(previous)
		if previous = current; err == nil {
			retryCount = 0
			f.waitForSpareEnd(current)
		} else if ctx.Err() == nil {
			f.options.Logger.Warn("cannot start a spare", "error", err)
			_ = clock.Sleep(ctx, backoff.GetDelay(retryCount))
			retryCount++
		}
	}
}

// startSpare returns when the new spare has caught up and is available.
func (f *follower) startSpare(ctx context.Context) (*spare, error) {
	startedAt := time.Now()
	if err := f.refreshSnapshot(ctx); err != nil {
		return nil, err
	}
	directory, origin, err := f.cloneSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	started, err := f.startStandby(ctx, standbyOptions{directory: directory, origin: origin})
	if err != nil {
		return nil, err
	}
	err = started.waitForProgress(ctx, func(wal.Progress) bool { return started.sender.GetLag() <= caughtUpLagBytes || f.isOvertaken(started) })
	if err == nil && f.isOvertaken(started) {
		err = errSpareOvertaken
	}
	if err != nil {
		started.destroy()
		return nil, err
	}
	f.metrics.spareSeconds.Observe(time.Since(startedAt).Seconds())
	f.options.Logger.Debug("a spare has caught up", "duration", time.Since(startedAt), "replayed_bytes", uint64(started.getReplayLSN()-started.startLSN))
	result := &spare{standby: started, taken: make(chan struct{})}
	f.spareMutex.Lock()
	f.spares = append(f.spares, result)
	f.meanSpareDuration += (time.Since(startedAt) - f.meanSpareDuration) / 4
	f.spareMutex.Unlock()
	f.options.OnSupply()
	return result, nil
}

// refreshSnapshot waits for a new snapshot if that is cheaper than replaying the
// WAL since the last one. Under load, a spare gains on the primary only slowly.
// While the working copy itself is far behind, a spare would only delay it.
func (f *follower) refreshSnapshot(ctx context.Context) error {
	initial := f.snapshots.getNewest()
	for newest := initial; newest != nil; newest = f.snapshots.getNewest() {
		maxBacklog := 4 * f.tuning.maxTopUpBytes
		if newest != initial {
			maxBacklog = max(maxBacklog, 2*snapshotIntervalBytes)
		}
		if end, _ := f.log.GetEnd(); end.LSN <= newest.CompleteLSN+maxBacklog {
			break
		}
		for f.snapshots.getNewest() == newest {
			f.requestSnapshot(newest.CompleteLSN + 1)
			if clock.Sleep(ctx, snapshotWaitInterval) != nil {
				return context.Cause(ctx)
			}
		}
	}
	return nil
}

func (s *standby) getReplayLSN() wal.LSN {
	progress, _ := s.sender.GetProgress()
	return max(progress.Replayed, s.startLSN)
}

// isOvertaken reports whether a new clone would catch up sooner than candidate.
func (f *follower) isOvertaken(candidate *standby) bool {
	newest := f.snapshots.getNewest()
	return newest != nil && newest.Boundary.LSN > candidate.getReplayLSN()+2*snapshotIntervalBytes
}

// waitForSpareEnd returns when the spare is taken, has failed, or is due for replacement.
func (f *follower) waitForSpareEnd(current *spare) {
	for time.Since(current.startedAt) < maxSpareAge && current.getReplayLSN() < current.startLSN+maxSpareReplayBytes &&
		!f.isOvertaken(current.standby) && !f.isSnapshotSlow.Load() {
		select {
		case <-current.taken:
			return
		case <-current.streamContext.Done():
			return
		case <-time.After(spareCheckInterval):
		}
	}
}

// takeSpare removes and returns the spare with the least lag, or nil if none is
// current. It spaces the spares evenly over the time that a replacement takes, so
// that requests share a promotion instead of using all spares and then waiting.
func (f *follower) takeSpare() (taken *spare) {
	f.spareMutex.Lock()
	defer f.spareMutex.Unlock()
	if len(f.spares) == 0 || time.Since(f.spareTakenAt) < min(f.meanSpareDuration/time.Duration(f.options.SpareCount), maxTakeInterval) {
		return nil
	}
	current := slices.DeleteFunc(slices.Clone(f.spares), func(candidate *spare) bool {
		return candidate.streamContext.Err() != nil || candidate.sender.GetLag() > maxSpareLagBytes
	})
	if len(current) > 0 {
		taken = slices.MaxFunc(current, func(a, b *spare) int { return cmp.Compare(a.getReplayLSN(), b.getReplayLSN()) })
		f.removeSpare(taken)
		f.spareTakenAt = time.Now()
	}
	return taken
}

// removeSpare reports whether target was available. It requires spareMutex.
func (f *follower) removeSpare(target *spare) bool {
	index := slices.Index(f.spares, target)
	if index >= 0 {
		f.spares = slices.Delete(f.spares, index, index+1)
		close(target.taken)
	}
	return index >= 0
}

// dropSpare destroys target, unless a request has taken it.
func (f *follower) dropSpare(target *spare) {
	f.spareMutex.Lock()
	wasAvailable := f.removeSpare(target)
	f.spareMutex.Unlock()
	if wasAvailable {
		target.destroy()
	}
}
