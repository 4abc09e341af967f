package load

import (
	"context"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// SampleInterval is the time between calls of [Monitor.ObserveSchedulingDelay] or [Monitor.ObserveLockQueues].
	SampleInterval   = 250 * time.Millisecond
	delaySampleCount = 32
	// toleratedDelay is the scheduling delay that the normal deadline leaves room for.
	toleratedDelay = 8 * time.Millisecond
)

// delayMonitor measures how long a busy process on the primary waits for a CPU. A
// backend releases its locks only when it runs, so that wait adds to every deadline.
type delayMonitor struct {
	samples []time.Duration
	// delay is the second longest of samples, because a single pause predicts nothing.
	delay atomic.Int64
}

// ObserveSchedulingDelay takes one sample, which keeps a backend busy for 5 ms.
// One goroutine calls it.
func (l *Monitor) ObserveSchedulingDelay(ctx context.Context) error {
	var sample time.Duration
	err := l.Pool.QueryRow(ctx, `SELECT pgland.measure_scheduling_delay()`).Scan(&sample)
	if err == nil {
		l.delay.addSample(sample)
	}
	return err
}

// GetSchedulingDelay returns about the 95th percentile of the recent samples.
func (l *Monitor) GetSchedulingDelay() time.Duration { return time.Duration(l.delay.delay.Load()) }

func (m *delayMonitor) addSample(sample time.Duration) {
	m.samples = append(m.samples[max(len(m.samples)-delaySampleCount+1, 0):], sample)
	m.delay.Store(int64(slices.Sorted(slices.Values(m.samples))[max(len(m.samples)-2, 0)]))
}

// shorten returns timeout less the delay. It keeps two thirds, which most fences need.
func (m *delayMonitor) shorten(timeout time.Duration) time.Duration {
	return timeout - min(max(time.Duration(m.delay.Load())-toleratedDelay, 0), timeout/3)
}
