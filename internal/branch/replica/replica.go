// Package replica keeps a fresh physical copy of a PostgreSQL cluster, and turns
// clones of it into writable servers.
//
//	primary --WAL--> Log --+--> working copy --(stop, clone)--> ready snapshot
//	                       |                                      | clone
//	                       +--> spares <--------------------------+
//	                              | promote                       | promote
//	                            branch                          branch
//
// The working copy is a standby. Every few seconds, or when a request needs it,
// it is promoted, stopped cleanly, cloned as a ready snapshot, and restarted at
// the same record (see wal.Log.WriteCheckpoint). A ready snapshot therefore needs
// no crash recovery, however long ago the primary's last checkpoint was. A spare
// is a clone that keeps replaying, so that it is current when a request arrives.
//
// Invariants:
//
//  1. Only a stopped directory is cloned, so every storage driver is consistent.
//  2. Snapshots are immutable. Any other directory is discarded after a failure.
//  3. A snapshot is used only if the primary's history contains it, and its WAL has the same last bytes.
//  4. After each promotion, the replay position is checked against the Log.
package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/branch/storage"
	"github.com/pgland/pgland/internal/branch/wal"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/model"
)

const (
	minRestartDelay = 100 * time.Millisecond
	maxRestartDelay = 3 * time.Second
	// The host takes a new base backup when replay has failed repeatedly for
	// replayFailureTimeout. With less than fullDiskBytes free, the copy is
	// probably intact, so the host waits fullDiskTimeout for space.
	replayFailureTimeout = 30 * time.Second
	fullDiskTimeout      = 10 * time.Minute
	fullDiskBytes        = 256 << 20
	// syncTimeFactor times the duration of a sync is the least time until the next.
	syncTimeFactor = 4
	// maxSilence is how long the Log may be behind the primary while the host is ready.
	maxSilence = 10 * time.Second
)

// DirectoryNames lists the entries of Options.Directory that a Replica owns.
var DirectoryNames = []string{snapshotsName, volumesName, walName}

const snapshotsName, volumesName, walName = "snapshots", "volumes", "wal"

// Options configures a Replica. All fields are required unless stated otherwise.
type Options struct {
	Directory string
	Storage   storage.Driver
	Binaries  postgres.Binaries
	Pool      *primary.Pool
	// DatabaseURL is the URL of Pool, in which a standby is sought for base backups.
	DatabaseURL     string
	ApplicationName string
	// GetPeer returns the host from which to receive WAL, or nil for the primary.
	GetPeer func() *Peer
	// SpareCount is negative for the storage's default.
	SpareCount       int
	SnapshotInterval time.Duration
	// MaxMemoryBytes limits the private memory of each PostgreSQL process.
	MaxMemoryBytes int64
	// BranchBufferBytes is shared_buffers of a Clone, and ReplayBufferBytes that of
	// the working copy, or 0 for the storage's default. A spare gets the larger.
	BranchBufferBytes, ReplayBufferBytes int64
	// Settings override the parameters that are inherited from the primary.
	Settings postgres.Settings
	// OnSupply is called after a snapshot or a spare is added. It must not block.
	OnSupply   func()
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Peer is another host that serves its Log.
type Peer struct {
	Name   string
	Config *pgconn.Config
}

// Replica is the copy of one cluster. Its methods are safe for concurrent use.
type Replica struct {
	options   Options
	tuning    tuning
	metrics   *metrics
	launcher  *launcher
	snapshots *snapshotSet
	// The next fields belong to Run. replayFailedAt is the time of the
	// first failure since the last snapshot.
	log                        *wal.Log
	replayFailedAt, diskFullAt time.Time
	standbyFailureCount        int
	discardedTimeline          wal.Timeline

	history  atomic.Pointer[wal.History]
	follower atomic.Pointer[follower]

	mutex sync.Mutex
	// status is reported while no follower is ready.
	status Status
}

// Status is what a host reports about its Replica.
type Status struct {
	State    model.BranchHostState
	Detail   string
	Upstream string
	Snapshot model.BranchPoint
}

// New loads the snapshots of an earlier process, and deletes its other volumes.
func New(ctx context.Context, options Options) (*Replica, error) {
	for _, name := range DirectoryNames {
		if err := os.MkdirAll(filepath.Join(options.Directory, name), 0o700); err != nil {
			return nil, err
		}
	}
	launcher, err := newLauncher(ctx, options)
	if err != nil {
		return nil, err
	}
	snapshots, err := loadSnapshots(filepath.Join(options.Directory, snapshotsName), options.Storage, options.Logger)
	if err != nil {
		return nil, err
	}
	tuning := tunings[options.Storage.GetKind()]
	if options.SpareCount < 0 {
		options.SpareCount = tuning.spareCount
	}
	return &Replica{
		options: options, tuning: tuning, metrics: newMetrics(options.Registerer), launcher: launcher, snapshots: snapshots,
		status: Status{State: model.BranchHostCatchingUp, Detail: "connecting to the primary"},
	}, nil
}

// Run follows the primary until ctx ends. Clones outlive it.
func (r *Replica) Run(ctx context.Context) {
	defer r.closeLog()
	var syncer sync.WaitGroup
	defer syncer.Wait()
	syncer.Go(func() { r.syncSnapshots(ctx) })
	backoff := clock.Backoff{MinDelay: minRestartDelay, MaxDelay: maxRestartDelay}
	for retryCount := 0; ; retryCount++ {
		startedAt := time.Now()
		err := r.followPrimary(ctx)
		if ctx.Err() != nil {
			return
		}
		r.options.Logger.Warn("replication stopped and will restart", "error", err)
		r.setStatus(model.BranchHostCatchingUp, err.Error())
		if r.isCopyUnusable(err) {
			r.discardCopy()
		}
		if time.Since(startedAt) > replayFailureTimeout || errors.Is(err, primary.ErrNoPrimary) || errors.Is(err, primary.ErrPrimaryLost) {
			retryCount = 0
		}
		if clock.Sleep(ctx, backoff.GetDelay(retryCount)) != nil {
			return
		}
	}
}

// syncSnapshots keeps a recent snapshot durable until ctx ends. It is not part of
// a follower, because a failover must not wait for a sync.
func (r *Replica) syncSnapshots(ctx context.Context) {
	for delay := time.Duration(0); clock.Sleep(ctx, max(delay, snapshotPollInterval)) == nil; {
		startedAt := time.Now()
		err := r.snapshots.syncSafe(ctx, r.tuning.syncInterval)
		if delay = syncTimeFactor * time.Since(startedAt); err != nil && ctx.Err() == nil {
			r.options.Logger.Warn("maintenance failed", "error", err)
			delay += maintenanceInterval
		}
	}
	if r.options.Storage.GetKind() == storage.Pages {
		// The next process then needs less old WAL. After an error, it uses an earlier snapshot.
		_ = r.snapshots.syncSafe(context.WithoutCancel(ctx), 0)
	}
}

// isCopyUnusable reports whether only a base backup can end the failure err.
func (r *Replica) isCopyUnusable(err error) bool {
	if _, isReplayFailure := errors.AsType[*replayError](err); !isReplayFailure {
		return errors.Is(err, wal.ErrGap)
	}
	if r.replayFailedAt.IsZero() {
		r.replayFailedAt = time.Now()
	}
	// Replay may have failed just before other programs freed their space, so
	// a full disk also restarts the shorter timeout.
	if freeBytes, _ := storage.GetFreeBytes(r.options.Directory); freeBytes < fullDiskBytes {
		r.diskFullAt = time.Now()
	}
	return time.Since(r.replayFailedAt) > fullDiskTimeout ||
		min(time.Since(r.replayFailedAt), time.Since(r.diskFullAt)) > replayFailureTimeout
}

// discardCopy makes the next call of followPrimary take a base backup. Two promotions can produce equal timelines
// with different WAL, so the first call for a timeline keeps the snapshots from before it.
func (r *Replica) discardCopy() {
	var timeline wal.Timeline
	if history := r.history.Load(); history != nil {
		timeline = history.GetCurrent()
	}
	isFirstCall := timeline != r.discardedTimeline
	r.discardedTimeline = timeline
	r.snapshots.retain(func(candidate *snapshot) bool { return isFirstCall && candidate.Boundary.Timeline.ID < timeline.ID })
	r.replayFailedAt = time.Time{}
	r.closeLog()
}

func (r *Replica) closeLog() {
	if r.log != nil {
		r.log.Close()
		r.log = nil
	}
}

// followPrimary returns when the primary changes or any part of replication fails.
func (r *Replica) followPrimary(ctx context.Context) error {
	ctx, cancel, err := r.options.Pool.WatchPrimary(ctx)
	if err != nil {
		return err
	}
	defer cancel()
	source, err := r.inspectPrimary(ctx)
	if err != nil {
		return err
	}
	r.history.Store(&source.history)
	r.snapshots.retain(func(candidate *snapshot) bool {
		return source.history.Contains(candidate.Boundary.Point) && candidate.Boundary.LSN <= source.flushLSN
	})
	if r.log != nil {
		// A primary that lost flushed WAL will write other bytes at the same positions.
		if end, _ := r.log.GetEnd(); end.LSN > source.flushLSN && source.history.Contains(r.log.History.GetPoint(end.LSN)) {
			r.discardCopy()
		}
	}
	if err := r.dropForeignWAL(ctx, source); err != nil {
		return err
	}

	follower := newFollower(r, source)
	if newest := r.snapshots.getNewest(); newest != nil {
		r.setStatus(model.BranchHostCatchingUp, "replaying WAL from "+newest.Boundary.LSN.String())
		err = r.openLog(source, wal.Position{LSN: newest.Boundary.LSN, Time: newest.Time})
	} else {
		follower.backup, err = r.takeBaseBackup(ctx, source)
	}
	if err == nil {
		follower.log = r.log
		err = follower.run(ctx)
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// dropForeignWAL drops the snapshots and the Log whose positions hold other bytes on source.
func (r *Replica) dropForeignWAL(ctx context.Context, source *source) error {
	for newest := r.snapshots.getNewest(); newest != nil; newest = r.snapshots.getNewest() {
		isForeign, err := newest.Fingerprint.DiffersFrom(ctx, source.config)
		if err != nil {
			return err
		}
		if !isForeign {
			break
		}
		r.snapshots.retain(func(candidate *snapshot) bool { return candidate != newest })
		r.closeLog()
	}
	if r.log == nil {
		return nil
	}
	end, _ := r.log.GetEnd()
	if !source.history.Contains(r.log.History.GetPoint(end.LSN)) {
		return nil // CreateSuccessor keeps only what precedes the fork.
	}
	fingerprint, readError := r.log.ComputeFingerprint(end.LSN)
	isForeign, err := fingerprint.DiffersFrom(ctx, source.config)
	if isForeign || readError != nil {
		r.closeLog()
	}
	return err
}

func (r *Replica) openLog(source *source, from wal.Position) (err error) {
	if r.log == nil {
		r.log, err = wal.NewLog(filepath.Join(r.options.Directory, walName), source.history, source.layout, from)
	} else {
		r.log, err = r.log.CreateSuccessor(source.history, source.layout, from)
	}
	return err
}

func (r *Replica) setStatus(state model.BranchHostState, detail string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.status = Status{State: state, Detail: detail}
}

// GetStatus reports whether the Replica can serve requests.
func (r *Replica) GetStatus() Status {
	r.mutex.Lock()
	status := r.status
	r.mutex.Unlock()
	if newest := r.snapshots.getNewest(); newest != nil {
		status.Snapshot = model.BranchPoint{LSN: newest.Boundary.LSN.String(), Timeline: newest.Boundary.Timeline.ID, Time: newest.Time}
	}
	if follower := r.follower.Load(); follower != nil {
		status.State, status.Detail, status.Upstream = model.BranchHostReady, "", *follower.upstream.Load()
		switch {
		case follower.isPaused.Load():
			status.State, status.Detail = model.BranchHostCatchingUp, follower.describePause()
		case follower.isFarBehind(status.Snapshot.Time):
			status.State, status.Detail = model.BranchHostCatchingUp, fmt.Sprintf("replay is %d MB behind", follower.getBacklogBytes()>>20)
		case !follower.log.IsCurrent(maxSilence):
			status.State, status.Detail = model.BranchHostCatchingUp, fmt.Sprintf("WAL has been behind the primary for more than %s", maxSilence)
		}
	}
	return status
}

// IsAbandoned reports whether a failover has removed point from the primary's history.
func (r *Replica) IsAbandoned(point wal.Point) bool {
	history := r.history.Load()
	return history != nil && !history.Contains(point)
}

// Wait returns when the volumes of all destroyed servers are deleted.
func (r *Replica) Wait() { r.launcher.removals.Wait() }
