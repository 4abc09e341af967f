package primaryload

import (
	"context"
	"time"
)

// rowBacklogWindow is longer than the backlog that a fence or a checkpoint leaves at a hot row.
const rowBacklogWindow = time.Second

// WaitForSnapshotHarm is [OverloadDetector.WaitForOverload] for work that holds one snapshot and has no pace. That
// keeps a hot row's old versions from being pruned, so it also returns once the queue for rows has been too long for rowBacklogWindow.
func (d *OverloadDetector) WaitForSnapshotHarm(ctx context.Context) error {
	return d.waitUntil(ctx, func(history *History) bool { return d.isOverloaded(history) || d.hasRowBacklog(history) })
}

func (d *OverloadDetector) hasRowBacklog(history *History) bool {
	if history.getLastSample().TakenAt.Sub(d.first.TakenAt) < rowBacklogWindow {
		return false
	}
	level := summarizeSamples(history.listRecentSamples(rowBacklogWindow), usualQuantile)
	return level.queueLength > d.usual.queueLength+overloadQueueMargin
}
