package load

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/clock"
)

const (
	// queueSampleCount covers a minute.
	queueSampleCount = 240
	// toleratedWaiterCount is the number of waiting sessions that may be added to twice the usual one.
	toleratedWaiterCount = 8
	// maxDrainWait keeps a lasting queue from starving landings.
	maxDrainWait      = time.Second
	drainPollInterval = 10 * time.Millisecond
)

// queueMonitor tells whether customers have worked off the queues that a fence
// left on their busy rows. Every waiter for a row wakes up at each of its updates,
// so long queues lower the throughput, and near its limit they never drain.
type queueMonitor struct {
	samples []int64
	// usualCount is the lowest decile of samples.
	usualCount atomic.Int64
}

func countRowWaiters(ctx context.Context, querier catalog.Querier) (count int64, err error) {
	err = querier.QueryRow(ctx, `
		SELECT count(*) FROM pg_stat_get_activity(NULL) WHERE wait_event_type = 'Lock' AND wait_event IN ('transactionid', 'tuple')
		  AND datid = (SELECT oid FROM pg_database WHERE datname = current_database())`).Scan(&count)
	return count, err
}

// ObserveLockQueues takes one sample. One goroutine calls it every [SampleInterval].
func (l *Monitor) ObserveLockQueues(ctx context.Context) error {
	count, err := countRowWaiters(ctx, l.Pool)
	if m := &l.queues; err == nil {
		m.samples = append(m.samples[max(len(m.samples)-queueSampleCount+1, 0):], count)
		m.usualCount.Store(slices.Sorted(slices.Values(m.samples))[len(m.samples)/10])
	}
	return err
}

func (l *Monitor) hasLongLockQueues(ctx context.Context) (bool, error) {
	count, err := countRowWaiters(ctx, l.Pool)
	return count > 2*l.queues.usualCount.Load()+toleratedWaiterCount, err
}

// WaitForDrain returns when the queues have their usual length, or after maxDrainWait.
func (l *Monitor) WaitForDrain(ctx context.Context) error {
	for startedAt := time.Now(); time.Since(startedAt) < maxDrainWait; {
		if areLong, err := l.hasLongLockQueues(ctx); err != nil || !areLong {
			return err
		}
		if err := clock.Sleep(ctx, drainPollInterval); err != nil {
			return err
		}
	}
	return nil
}
