package replica

import (
	"math"
	"time"

	"github.com/pgland/pgland/internal/branch/storage"
	"github.com/pgland/pgland/internal/branch/wal"
)

// tuning has the limits that depend on the kind of storage. journal/page-store.md
// and journal/branch-throughput.md have the measurements.
type tuning struct {
	spareCount int
	// replayBufferBytes is large where an evicted page costs more than its redo.
	// Otherwise it is small, because each restart must allocate the memory again.
	replayBufferBytes int64
	// catchUpBufferBytes, unless it is 0, replaces that while the backlog exceeds minCatchUpBytes. Replay is then faster, and the stop slower.
	catchUpBufferBytes int64
	// maxTopUpBytes is the most WAL that a clone replays for a request, with cold
	// caches. Past it, a new snapshot is faster, and several requests share it.
	maxTopUpBytes wal.LSN
	// If a snapshot takes longer than slowSnapshotDuration, so many pages change
	// that spares cannot keep up, and would only delay the working copy.
	slowSnapshotDuration time.Duration
	// syncInterval is the time between snapshots that are made durable.
	syncInterval time.Duration
}

const minCatchUpBytes = 64 << 20

// getReplayBufferBytes returns the shared buffers of a standby that starts backlogBytes behind.
func (t tuning) getReplayBufferBytes(backlogBytes int64) int64 {
	if backlogBytes > minCatchUpBytes {
		return max(t.replayBufferBytes, t.catchUpBufferBytes)
	}
	return t.replayBufferBytes
}

var tunings = map[string]tuning{
	storage.Pages: {
		replayBufferBytes: 16 << 20, catchUpBufferBytes: 64 << 20, maxTopUpBytes: 128 << 10, slowSnapshotDuration: 500 * time.Millisecond, syncInterval: 30 * time.Second,
	},
	// A btrfs snapshot is durable when it is created.
	storage.Btrfs:   {spareCount: 2, replayBufferBytes: 1 << 30, maxTopUpBytes: 4 << 20, slowSnapshotDuration: 3 * time.Second},
	storage.Reflink: {spareCount: 2, replayBufferBytes: 1 << 30, maxTopUpBytes: 4 << 20, slowSnapshotDuration: 3 * time.Second, syncInterval: 5 * time.Minute},
	// A plain copy is slow at any load, so spares and top-ups matter most.
	storage.Copy: {spareCount: 2, replayBufferBytes: 1 << 30, maxTopUpBytes: 64 << 20, slowSnapshotDuration: math.MaxInt64, syncInterval: 5 * time.Minute},
}
