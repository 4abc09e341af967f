package replica

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/branch/hostapi"
	"github.com/pgland/pgland/internal/branch/storage"
	"github.com/pgland/pgland/internal/branch/wal"
	"github.com/pgland/pgland/model"
)

const (
	reconnectDelay = 200 * time.Millisecond
	// peerTimeout is how long a peer's WAL may be behind before the host uses the
	// primary, and peerRetryDelay is how long it then keeps doing so.
	peerTimeout    = 2 * time.Second
	peerRetryDelay = 30 * time.Second
	// minPauseBacklogBytes of WAL are always received. They cause a snapshot, which ends a pause.
	minPauseBacklogBytes       = snapshotIntervalBytes + 1<<20
	minStepBytes, maxStepBytes = 8 << 20, 256 << 20
	backlogCheckInterval       = 50 * time.Millisecond
)

// receiveWAL returns when ctx ends or the primary no longer has the next WAL.
func (f *follower) receiveWAL(ctx context.Context) error {
	var peerFailedAt time.Time
	choosePeer := func() Peer {
		if peer := f.options.GetPeer(); peer != nil && time.Since(peerFailedAt) > peerRetryDelay {
			return *peer
		}
		return Peer{Config: f.source.config}
	}
	for f.waitForReplay(ctx) == nil {
		peer := choosePeer()
		f.upstream.Store(&peer.Name)
		err := f.receiveFrom(ctx, peer, func() bool { return choosePeer().Name == peer.Name })
		switch {
		case err == nil || ctx.Err() != nil:
		case peer.Name != "":
			f.options.Logger.Warn("receiving WAL from the primary, because another host failed", "upstream", peer.Name, "error", err)
			peerFailedAt = time.Now()
		case errors.Is(err, wal.ErrGap):
			return err
		default:
			f.options.Logger.Warn("the WAL stream failed", "error", err)
			_ = clock.Sleep(ctx, reconnectDelay)
		}
	}
	return context.Cause(ctx)
}

// receiveFrom returns nil when isPreferred reports false, or reception must pause.
func (f *follower) receiveFrom(ctx context.Context, peer Peer, isPreferred func() bool) error {
	ctx, cancel := context.WithCancel(ctx)
	var receiver sync.WaitGroup
	defer func() { cancel(); receiver.Wait() }()
	result := make(chan error, 1)
	receiver.Go(func() { result <- wal.Receive(ctx, peer.Config, f.log) })
	for peerChecks := time.Tick(peerTimeout); !f.shouldPause(); {
		select {
		case err := <-result:
			return err
		case <-time.After(backlogCheckInterval):
		case <-peerChecks:
			if peer.Name != "" && !f.log.IsCurrent(peerTimeout) {
				return errors.New("its WAL is behind the primary's")
			}
			if !isPreferred() {
				return nil
			}
		}
	}
	return nil
}

// setNeededLSN allows for the earlier timelines, which a standby needs at its start.
func (f *follower) setNeededLSN(lsn wal.LSN) {
	f.neededLSN.Store(uint64(max(lsn, f.log.History.GetCurrent().Begin)))
}

func (f *follower) getBacklogBytes() int64 {
	end, _ := f.log.GetEnd()
	return int64(end.LSN) - int64(f.neededLSN.Load())
}

// estimateBacklogBytes also counts the WAL that a restarted host has yet to receive.
func (f *follower) estimateBacklogBytes() int64 {
	return max(f.getBacklogBytes(), int64(f.source.flushLSN)-int64(f.neededLSN.Load()))
}

// getStepBytes returns the most WAL that the working copy replays before its next
// snapshot. It keeps a duplicate of that WAL, and only a snapshot releases any.
func (f *follower) getStepBytes() wal.LSN {
	freeBytes, _ := storage.GetFreeBytes(f.options.Directory) // After an error, the disk counts as full.
	return wal.LSN(min(max(freeBytes/4, minStepBytes), maxStepBytes))
}

// isLogTooLarge reports whether the Log takes over half of the space that other files leave.
func (f *follower) isLogTooLarge() bool {
	start := f.log.GetStart()
	end, _ := f.log.GetEnd()
	freeBytes, err := storage.GetFreeBytes(f.options.Directory)
	return err == nil && int64(end.LSN-start) > freeBytes
}

// isFarBehind reports whether neither the snapshot of snapshotTime nor the next
// can serve a request, so that another host should. Plain copies rely on spares.
func (f *follower) isFarBehind(snapshotTime time.Time) bool {
	end, _ := f.log.GetEnd()
	return f.options.Storage.GetKind() != storage.Copy && f.getBacklogBytes() > maxStepBytes && end.Time.Sub(snapshotTime) > hostapi.MaxDataAge
}

func (f *follower) shouldPause() bool {
	return f.getBacklogBytes() > minPauseBacklogBytes && f.isLogTooLarge()
}

func (f *follower) describePause() string {
	return fmt.Sprintf("replay is %d MB behind and the disk is short of space, so the host has paused its WAL stream; "+
		"it will take a base backup if the primary removes WAL meanwhile", f.getBacklogBytes()>>20)
}

// waitForReplay returns when there is space for more WAL, or ctx ends.
func (f *follower) waitForReplay(ctx context.Context) error {
	if !f.shouldPause() {
		return ctx.Err()
	}
	f.options.Logger.Warn(f.describePause())
	f.setStatus(model.BranchHostCatchingUp, f.describePause())
	f.isPaused.Store(true)
	defer f.isPaused.Store(false)
	for ctx.Err() == nil && f.shouldPause() {
		_ = clock.Sleep(ctx, maintenanceInterval)
	}
	f.setStatus(model.BranchHostCatchingUp, "replaying WAL after a pause of the WAL stream")
	return ctx.Err()
}
