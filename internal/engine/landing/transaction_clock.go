package landing

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/pgland/pgland/internal/sql/catalog"
)

const (
	// ClockSampleInterval is the time between calls of [TransactionClock.Observe].
	ClockSampleInterval = 500 * time.Millisecond
	// clockSampleCount covers the ages of all values of plan.Level.
	clockSampleCount = 600
	// commitRateSampleCount is the number of samples over which the commit rate is measured.
	commitRateSampleCount = 4
)

// TransactionClock relates the primary's transaction IDs to time. The xmin of a row
// then says when the row was last written, also on a branch. It is safe for concurrent
// use, and its zero value has no samples.
type TransactionClock struct {
	mutex   sync.Mutex
	samples clockSamples
	tables  writeRates
}

type clockSample struct {
	time   time.Time
	nextID int64
}

// clockSamples is ordered by time and by ID.
type clockSamples []clockSample

func queryNextTransactionID(ctx context.Context, querier catalog.Querier) (nextID int64, err error) {
	err = querier.QueryRow(ctx, `SELECT pg_catalog.pg_snapshot_xmax(pg_catalog.pg_current_snapshot())::pg_catalog.text::pg_catalog.int8`).Scan(&nextID)
	return nextID, err
}

// Observe takes a sample from querier, which is connected to the primary.
func (c *TransactionClock) Observe(ctx context.Context, querier catalog.Querier) error {
	samples, err := c.listSamples(ctx, querier)
	if err == nil {
		err = c.tables.observe(ctx, querier)
	}
	if err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.samples = samples[max(len(samples)-clockSampleCount, 0):]
	return nil
}

// listSamples returns the stored samples and a current one.
func (c *TransactionClock) listSamples(ctx context.Context, querier catalog.Querier) (clockSamples, error) {
	c.mutex.Lock()
	samples := slices.Clone(c.samples)
	c.mutex.Unlock()
	nextID, err := queryNextTransactionID(ctx, querier)
	// A failover can lower the next ID.
	samples = slices.DeleteFunc(samples, func(sample clockSample) bool { return sample.nextID > nextID })
	return append(samples, clockSample{time.Now(), nextID}), err
}

// getAge returns the seconds from the assignment of id to the last sample, and false if
// id precedes all samples.
func (s clockSamples) getAge(id int64) (float64, bool) {
	index := sort.Search(len(s), func(index int) bool { return s[index].nextID > id })
	if index == 0 || index == len(s) {
		return 0, index > 0
	}
	earlier := s[index-1]
	later := s[index]
	share := float64(later.nextID-id) / float64(later.nextID-earlier.nextID)
	return s[len(s)-1].time.Sub(later.time).Seconds() + share*later.time.Sub(earlier.time).Seconds(), true
}

func (s clockSamples) getCommitRate() float64 {
	first := s[max(len(s)-commitRateSampleCount, 0)]
	last := s[len(s)-1]
	return float64(last.nextID-first.nextID) / max(last.time.Sub(first.time), ClockSampleInterval).Seconds()
}
