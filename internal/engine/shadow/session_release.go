package shadow

import (
	"context"
	"time"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/engine/execution"
)

// After a swap, customers' sessions plan their statements again while their queue drains. A worker's session drops its
// workspace as it ends, which sends several hundred invalidations to each of them, and ANALYZE makes them plan once more. Both therefore wait.

const (
	// workerCloseInterval lets every session read the invalidations of one worker. A session that lags by 4,096 loses all its caches.
	workerCloseInterval = 20 * time.Millisecond
	// workerCloseDelay keeps the first of them apart from ANALYZE, and from the queues for rows that outlast the drain.
	workerCloseDelay = 700 * time.Millisecond
	maxDrainDelay    = time.Second
)

// waitForCustomers returns once the queue that the last fence has caused has drained, or after maxDrainDelay.
func (s *Stager) waitForCustomers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, maxDrainDelay)
	defer cancel()
	finish, err := s.Lander.Fences.WaitForBudget(ctx)
	if err == nil {
		finish()
	}
}

// releaseWorkers follows the swap. It takes the workers from j, and closes them in the background.
func (j *job) releaseWorkers() {
	j.stager.closeGradually(j.workers)
	j.workers = nil
}

// closeGradually closes workers in the background.
func (s *Stager) closeGradually(workers []*execution.Session) {
	s.tasks.Go(func() {
		s.waitForCustomers(s.lifetime)
		_ = clock.Sleep(s.lifetime, workerCloseDelay) // The sessions are closed in either case.
		for _, worker := range workers {
			_ = clock.Sleep(s.lifetime, workerCloseInterval) // The session is closed in either case.
			worker.Close()
		}
	})
}
