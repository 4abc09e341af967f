package landing

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pgland/pgland/internal/catalog"
)

const (
	delaySampleCount = 8
	// toleratedDelay is the scheduling delay that the normal deadline leaves room for.
	toleratedDelay = 4 * time.Millisecond
)

// delayMonitor measures how long a busy process on the primary waits for a CPU. A
// backend releases its locks only when it runs, so that wait adds to every deadline.
type delayMonitor struct {
	samples []time.Duration
	// delay is the second longest of samples, because a single pause predicts nothing.
	delay atomic.Int64
}

func (m *delayMonitor) observe(ctx context.Context, querier catalog.Querier) error {
	var sample time.Duration
	err := querier.QueryRow(ctx, `SELECT pgland.measure_scheduling_delay()`).Scan(&sample)
	if err == nil {
		m.addSample(sample)
	}
	return err
}

func (m *delayMonitor) addSample(sample time.Duration) {
	m.samples = append(m.samples[max(len(m.samples)-delaySampleCount+1, 0):], sample)
	m.delay.Store(int64(slices.Sorted(slices.Values(m.samples))[max(len(m.samples)-2, 0)]))
}

// shorten returns timeout less the delay. It keeps two thirds, which most fences need.
func (m *delayMonitor) shorten(timeout time.Duration) time.Duration {
	return timeout - min(max(time.Duration(m.delay.Load())-toleratedDelay, 0), timeout/3)
}
