package replica

import (
	"context"
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/branch/storage"
	"github.com/pgland/pgland/internal/branch/wal"
	"github.com/pgland/pgland/model"
)

const (
	maintenanceInterval = time.Second
	profileInterval     = 10 * time.Second
	trimDelay           = 20 * time.Second
	// cloneTimeFactor times the duration of a clone is the least time between
	// unrequested snapshots, so that they use a fifth of the disk's time at most.
	cloneTimeFactor = 5
	// snapshotIntervalBytes of WAL cause a snapshot, which bounds a new spare's replay. See getIntervalBytes.
	snapshotIntervalBytes = 32 << 20
	snapshotPollInterval  = 100 * time.Millisecond
	// A snapshot waits up to maxCatchUpDuration for the lag to fall to snapshotLagBytes.
	maxCatchUpDuration = time.Second
	snapshotLagBytes   = 2 << 20
)

// replayError means that the working copy could not be advanced.
type replayError struct{ error }

func (e *replayError) Unwrap() error { return e.error }

// follower replicates from one primary on one timeline.
type follower struct {
	*Replica
	source *source
	log    *wal.Log
	// backup is the origin of the working copy if there is no snapshot.
	backup *backup
	// lifetime ends when the follower stops.
	lifetime context.Context
	// upstream is the name of the peer that sends the WAL, or empty.
	upstream atomic.Pointer[string]
	// snapshotRequests asks for a snapshot, unless one includes requestedLSN.
	requestedLSN     atomic.Uint64
	snapshotRequests chan struct{}

	// neededLSN is the position up to which the working copy has replayed the WAL,
	// or needs it for its next snapshot. isPaused is true while none is received.
	neededLSN atomic.Uint64
	isPaused  atomic.Bool

	// isSnapshotSlow is true if the last snapshot halted replay for tuning.slowSnapshotDuration.
	isSnapshotSlow atomic.Bool

	spareMutex   sync.Mutex
	spares       []*spare
	spareTakenAt time.Time
	// meanSpareDuration is a moving average of the time to replace a spare.
	meanSpareDuration time.Duration
}

func newFollower(replica *Replica, source *source) *follower {
	follower := &follower{Replica: replica, source: source, snapshotRequests: make(chan struct{}, 1)}
	follower.upstream.Store(new(string))
	return follower
}

func (f *follower) run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	f.lifetime = ctx
	if f.backup != nil {
		f.setNeededLSN(max(f.backup.end, f.source.flushLSN))
	} else {
		f.setNeededLSN(f.snapshots.getNewest().CompleteLSN)
	}
	defer f.follower.Store(nil)
	context.AfterFunc(ctx, func() { f.follower.CompareAndSwap(f, nil) })
	group.Go(func() error { return f.receiveWAL(ctx) })
	group.Go(func() error { f.runMaintenance(ctx); return nil })
	group.Go(func() error {
		err := f.advanceWorkingCopy(ctx, sync.OnceFunc(func() {
			f.follower.Store(f)
			f.options.Logger.Info("the copy has caught up with the primary", "timeline", f.log.History.GetCurrent().ID)
			for range f.options.SpareCount {
				group.Go(func() error { f.maintainSpare(ctx); return nil })
			}
		}))
		return &replayError{err}
	})
	return group.Wait()
}

// advanceWorkingCopy produces snapshots until an error occurs. It calls onCurrent
// after each snapshot that includes the primary's position at the follower's start.
func (f *follower) advanceWorkingCopy(ctx context.Context, onCurrent func()) error {
	options := standbyOptions{isWorkingCopy: true, backup: f.backup}
	var err error
	if f.backup != nil {
		f.setStatus(model.BranchHostCatchingUp, "replaying the WAL of the base backup")
		options.directory = f.backup.directory
		if options.limit, err = f.log.WaitFor(ctx, max(f.backup.end, f.source.flushLSN)); err != nil {
			f.launcher.removeVolume(options.directory)
			return err
		}
	} else if options.directory, options.origin, err = f.cloneSnapshot(ctx); err != nil {
		return err
	} else if err = f.options.Storage.ExpectHeavyWrites(options.directory); err != nil {
		f.launcher.removeVolume(options.directory)
		return err
	}

	triggerWriteback, stopWriteback := f.options.Storage.StartWriteback(options.directory)
	defer stopWriteback()
	var minInterval, maxInterval time.Duration
	for {
		working, err := f.startStandby(ctx, options)
		if err != nil {
			return err
		}
		if working.sender != nil {
			err = f.waitForSnapshotTime(working, options.origin.CompleteLSN, minInterval, maxInterval)
		}
		var cloneDuration time.Duration
		if err == nil {
			triggerWriteback()
			options.origin, cloneDuration, err = f.takeSnapshot(ctx, working)
		}
		if err != nil {
			working.destroy()
			return err
		}
		options.limit, f.replayFailedAt = wal.Position{}, time.Time{}
		minInterval, maxInterval = cloneTimeFactor*cloneDuration, f.options.SnapshotInterval
		if f.options.Storage.GetKind() != storage.Copy {
			// The time is that of writing the changed pages, which waiting would not save.
			minInterval = min(minInterval, maxInterval/2)
		}
		if f.setNeededLSN(options.origin.CompleteLSN); options.origin.CompleteLSN >= f.source.flushLSN {
			onCurrent()
		} else {
			maxInterval = 0 // The host is not ready before the next snapshot.
		}
		f.options.OnSupply()
	}
}

// waitForSnapshotTime returns after a request, or after minInterval if either
// maxInterval has passed or much WAL has arrived. It also waits for much WAL, or
// for the primary's position at the follower's start.
func (f *follower) waitForSnapshotTime(working *standby, completeLSN wal.LSN, minInterval, maxInterval time.Duration) error {
	ctx := working.streamContext
	for isRequested := false; !isRequested; {
		end, _ := f.log.GetEnd()
		if age := time.Since(working.startedAt); age >= minInterval && (age >= maxInterval || end.LSN > working.startLSN+f.getIntervalBytes()) {
			break
		}
		select {
		case <-time.After(snapshotPollInterval):
		case <-f.snapshotRequests:
			isRequested = wal.LSN(f.requestedLSN.Load()) > completeLSN
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	_, err := f.log.WaitFor(ctx, min(f.source.flushLSN, max(completeLSN, working.startLSN)+snapshotIntervalBytes))
	if err != nil {
		return err
	}
	// A snapshot ends where the Log does when it starts. Waiting for replay first
	// costs little, and includes the WAL of the requests that arrive meanwhile.
	ctx, cancel := context.WithTimeout(ctx, maxCatchUpDuration)
	defer cancel()
	_ = working.waitForProgress(ctx, func(wal.Progress) bool { return working.sender.GetLag() <= snapshotLagBytes }) // The promotion reports a failure.
	return nil
}

// getIntervalBytes returns the WAL that causes a snapshot. Each one halts replay, so they are rare unless a spare or the disk needs them.
func (f *follower) getIntervalBytes() wal.LSN {
	if f.options.SpareCount > 0 || f.isPaused.Load() {
		return snapshotIntervalBytes
	}
	return max(snapshotIntervalBytes, f.getStepBytes()/2)
}

// requestSnapshot asks for a snapshot that includes lsn. Concurrent calls can
// lower the request, so a caller repeats it for as long as it waits.
func (f *follower) requestSnapshot(lsn wal.LSN) {
	f.requestedLSN.Store(max(f.requestedLSN.Load(), uint64(lsn)))
	select {
	case f.snapshotRequests <- struct{}{}:
	default:
	}
}

// takeSnapshot stops the working copy and clones it.
func (f *follower) takeSnapshot(ctx context.Context, working *standby) (_ *snapshot, cloneDuration time.Duration, err error) {
	startedAt := time.Now()
	if _, err := working.promote(ctx); err != nil {
		return nil, 0, err
	}
	promotedAt := time.Now()
	if err := working.shutDown(ctx); err != nil {
		return nil, 0, err
	}
	boundary, err := f.log.ReadBoundary(working.recoveryDirectory, working.lastSwitch)
	if err != nil {
		return nil, 0, err
	}
	if err := errors.Join(working.attachRecoveryFiles(), os.Remove(working.LogPath)); err != nil {
		return nil, 0, err
	}
	stoppedAt := time.Now()
	result := &snapshot{Boundary: boundary, CompleteLSN: max(working.limit.LSN, boundary.LSN), Time: working.limit.Time}
	if previous := f.snapshots.getNewest(); previous != nil && previous.Boundary == boundary {
		result.Fingerprint = previous.Fingerprint // The Log can start at the boundary.
	} else if result.Fingerprint, err = f.log.ComputeFingerprint(boundary.LSN); err != nil {
		return nil, 0, err
	}
	if err := f.snapshots.add(ctx, working.DataDirectory, result); err != nil {
		return nil, 0, err
	}
	f.isSnapshotSlow.Store(working.sender != nil && time.Since(startedAt) > f.tuning.slowSnapshotDuration)
	f.metrics.snapshotSeconds.Observe(time.Since(startedAt).Seconds())
	f.options.Logger.Debug("created a ready snapshot", "lsn", boundary.LSN, "replayed_bytes", uint64(boundary.LSN-working.startLSN),
		"run", startedAt.Sub(working.startedAt), "promote", promotedAt.Sub(startedAt), "stop", stoppedAt.Sub(promotedAt), "clone", time.Since(stoppedAt))
	return result, time.Since(stoppedAt), nil
}

// runMaintenance deletes old snapshots and WAL, and follows changes of the primary's settings.
func (f *follower) runMaintenance(ctx context.Context) {
	var majorityLSN wal.LSN
	neededLSNs := make([]wal.LSN, trimDelay/maintenanceInterval)
	for profileCheckedAt := time.Now(); ctx.Err() == nil; _ = clock.Sleep(ctx, maintenanceInterval) {
		var quorumErr error
		// The primary is asked only while the answer can release a snapshot.
		if newest := f.snapshots.getNewest(); newest != nil && newest.Boundary.LSN > majorityLSN {
			queryContext, cancel := context.WithTimeout(ctx, inspectionTimeout)
			quorum, err := f.options.Pool.GetQuorum(queryContext)
			cancel()
			majorityLSN, quorumErr = max(majorityLSN, quorum.MajorityLSN), err
		}
		// Trimming is delayed for clones in progress, spares and other hosts.
		neededLSNs = append(neededLSNs[1:], f.snapshots.prune(majorityLSN))
		trimLSN := neededLSNs[0]
		if f.isLogTooLarge() {
			trimLSN = neededLSNs[len(neededLSNs)-1]
		}
		err := errors.Join(quorumErr, f.log.Trim(trimLSN))
		if time.Since(profileCheckedAt) > profileInterval {
			err, profileCheckedAt = errors.Join(err, f.refreshProfile(ctx)), time.Now()
		}
		if err != nil && ctx.Err() == nil {
			f.options.Logger.Warn("maintenance failed", "error", err)
		}
	}
}
