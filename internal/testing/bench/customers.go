package bench

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/testing/checker"
	"github.com/pgland/pgland/internal/testing/workload"
)

// compareCustomerLatencies evaluates P5 at the client, for the ordinary transactions and for the hot row.
func (o Options) compareCustomerLatencies(quiet, busy workload.LoadResult) []checker.LatencyRise {
	limit := cmp.Or(o.MaxCustomerWait, checker.DefaultMaxCustomerWait)
	rises := []checker.LatencyRise{checker.CompareLatencies("transactions", quiet.Latency, busy.Latency, limit)}
	if quiet.HotRowWriteCount > 0 {
		rises = append(rises, checker.CompareLatencies("the hot row", quiet.HotRowLatency, busy.HotRowLatency, limit))
	}
	return rises
}

// joinViolations returns nil unless one of rises violates P5.
func joinViolations(rises []checker.LatencyRise) (err error) {
	for _, rise := range rises {
		err = errors.Join(err, rise.Err())
	}
	return err
}

// hasBacklog reports whether customers were stalled in the interval current, or
// later than in quiet by the limit of P5.
func hasBacklog(current, quiet workload.LoadResult) bool {
	isDelayed := func(current, quiet workload.Histogram) bool {
		isStalled := current.GetCount() == 0 && quiet.GetCount() > 0
		return isStalled || convertMilliseconds(current.GetMilliseconds(99)-quiet.GetMilliseconds(99)) >= checker.DefaultMaxCustomerWait
	}
	return isDelayed(current.Latency, quiet.Latency) || isDelayed(current.HotRowLatency, quiet.HotRowLatency)
}

// customerMeter attributes the intervals of a running load to the work that ran during them.
type customerMeter struct {
	load   *workload.Load
	logger *slog.Logger
}

// measureLoad calls run, and returns what customers experienced meanwhile.
func (m customerMeter) measureLoad(ctx context.Context, run func() error) (result workload.LoadResult, err error) {
	m.load.TakeResult()
	finished := make(chan error)
	go func() { finished <- run() }()
	for ticks := time.Tick(timelineInterval); ; {
		select {
		case err := <-finished:
			result.Append(m.load.TakeResult())
			return result, err
		case <-ticks:
			result.Append(m.takeInterval(ctx))
		}
	}
}

func (m customerMeter) takeInterval(ctx context.Context) workload.LoadResult {
	interval := m.load.TakeResult()
	m.logger.InfoContext(ctx, "customers", "rate", int(interval.GetRate()), "hot_row_rate", int(interval.GetHotRowRate()),
		"median_ms", int(interval.Latency.GetMilliseconds(50)), "max_ms", int(interval.Latency.GetMilliseconds(100)),
		"hot_row_max_ms", int(interval.HotRowLatency.GetMilliseconds(100)))
	return interval
}

// drainBacklog adds latencies to busy until customers have caught up, or timeout has
// passed. A transaction has a latency only once it ends, so busy would lack the most delayed ones.
func (m customerMeter) drainBacklog(ctx context.Context, busy *workload.LoadResult, quiet workload.LoadResult, timeout time.Duration) (isDrained bool) {
	for range timeout / timelineInterval {
		if clock.Sleep(ctx, timelineInterval) != nil {
			return false
		}
		interval := m.takeInterval(ctx)
		busy.Latency.Merge(interval.Latency)
		busy.HotRowLatency.Merge(interval.HotRowLatency)
		if !hasBacklog(interval, quiet) {
			return true
		}
	}
	return false
}
