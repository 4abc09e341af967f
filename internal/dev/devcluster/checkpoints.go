package devcluster

import (
	"context"
	"sync"
	"time"

	"github.com/pgland/pgland/internal/base/clock"
)

const backupPollInterval = time.Second

// startBackupCheckpoints runs CHECKPOINT on each node on which a base backup waits for one, until stop is called.
// A branch host asks a busy primary for a spread checkpoint, which takes minutes. That command removes its delays.
func (c *Cluster) startBackupCheckpoints(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	for _, node := range c.Nodes {
		group.Go(func() {
			for clock.Sleep(ctx, backupPollInterval) == nil {
				var isWaiting bool
				err := node.query(ctx, `SELECT EXISTS (SELECT FROM pg_stat_progress_basebackup WHERE phase = 'waiting for checkpoint to finish')`, nil, &isWaiting)
				if err == nil && isWaiting {
					_ = node.query(ctx, `CHECKPOINT`, nil) // The next iteration repeats it.
				}
			}
		})
	}
	return func() { cancel(); group.Wait() }
}
