package host

import (
	"context"
	"fmt"
	"time"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/branch/storage"
)

const (
	limitCheckInterval = 200 * time.Millisecond
	// Disk usage is measured every second, but in at most a twentieth of the time.
	minDiskCheckInterval = time.Second
	diskCheckTimeFactor  = 20
	// maxLeaseExtension equals the longest wait of the other servers before they take over a rehearsal.
	maxLeaseExtension = 5 * time.Minute
)

// enforceLimits drops the branches that must not continue, until ctx ends.
func (h *host) enforceLimits(ctx context.Context) {
	var diskCheckDueAt time.Time
	for {
		if clock.Sleep(ctx, limitCheckInterval) != nil {
			return
		}
		for _, current := range h.branches.list() {
			if cause, reason := h.findDropCause(current); cause != "" {
				h.branches.drop(current.id, cause, reason)
			}
		}
		h.demoteBusyProcesses()
		if startedAt := time.Now(); startedAt.After(diskCheckDueAt) {
			h.enforceDiskLimits()
			diskCheckDueAt = startedAt.Add(max(minDiskCheckInterval, diskCheckTimeFactor*time.Since(startedAt)))
		}
	}
}

func (h *host) findDropCause(current branch) (cause, reason string) {
	switch config := h.config; {
	case current.server.hasExited():
		h.logger.Error("a branch's server crashed", "error", current.server.DescribeExit())
		return causeCrash, "its PostgreSQL server crashed"
	case h.replica.IsAbandoned(current.point):
		return causeAbandoned, fmt.Sprintf("a failover abandoned its branch point %s on timeline %d", current.point.LSN, current.point.Timeline.ID)
	case !current.hasTask && time.Since(current.renewedAt) > max(config.LeaseDuration.Duration(), current.getLeaseExtension()):
		return causeLease, fmt.Sprintf("its lease was not renewed within lease_duration (%s)", config.LeaseDuration)
	case time.Since(current.openedAt) > config.MaxBranchLifetime.Duration():
		return causeLifetime, fmt.Sprintf("it is older than max_branch_lifetime (%s)", config.MaxBranchLifetime)
	case !current.hasTask && current.connectionCount == 0 && time.Since(current.idleSince) > config.IdleTimeout.Duration():
		return causeIdle, fmt.Sprintf("it had no connection for idle_timeout (%s)", config.IdleTimeout)
	}
	return "", ""
}

// getLeaseExtension lets a server that is still connected be silent for as long as it had used the branch.
func (b *branch) getLeaseExtension() time.Duration {
	if b.connectionCount == 0 {
		return 0
	}
	return min(b.renewedAt.Sub(b.openedAt), maxLeaseExtension)
}

// enforceDiskLimits measures apparent sizes. They omit overwritten pages, but
// include the WAL that overwrote them, which a branch keeps.
func (h *host) enforceDiskLimits() {
	var largestID string
	var largestGrowth int64
	for _, current := range h.branches.list() {
		growth := h.storage.GetSize(current.server.DataDirectory) - current.server.initialBytes
		if current.baseline != nil {
			growth = max(growth, h.storage.GetSize(current.baseline.DataDirectory)-current.baseline.initialBytes)
		}
		if growth > h.config.MaxBranchDiskMegabytes<<20 {
			h.branches.drop(current.id, causeDisk, fmt.Sprintf("it grew by more than max_branch_disk_mb (%d)", h.config.MaxBranchDiskMegabytes))
		} else if largestID == "" || growth > largestGrowth {
			largestID, largestGrowth = current.id, growth
		}
	}
	if hasSpace, err := h.hasFreeSpace(h.config.MinFreeDiskMegabytes << 20 / 2); err == nil && !hasSpace {
		h.branches.drop(largestID, causeDisk, fmt.Sprintf("the host's disk is almost full, and this branch had grown most (%d MB)", largestGrowth>>20))
	}
}

// hasFreeSpace counts the storage's reusable space too. The WAL cannot use that,
// so an eighth of minBytes must be free in the file system itself.
func (h *host) hasFreeSpace(minBytes int64) (bool, error) {
	freeBytes, err := storage.GetFreeBytes(h.config.DataDirectory)
	return freeBytes >= minBytes || (freeBytes >= minBytes/8 && freeBytes+h.storage.GetReusableBytes() >= minBytes), err
}
