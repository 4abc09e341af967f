package landing

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/pgland/pgland/internal/sql/catalog"
)

// maxWarmMissRatio is the share of page accesses that may miss shared_buffers
// before a fence, with its hundreds of accesses, must expect a miss.
const maxWarmMissRatio = 0.001

// minPageLifetime is how long the pages that a dry run has loaded are expected to stay.
const minPageLifetime = 3 * time.Second

// cacheMonitor tells whether the primary's working set exceeds shared_buffers. No
// timer can end a backend that is reading or evicting a page, so a dry run then
// loads the pages before each fence.
type cacheMonitor struct {
	isCold              atomic.Bool
	hitCount, missCount int64
}

func (m *cacheMonitor) observe(ctx context.Context, querier catalog.Querier) error {
	previousHits, previousMisses := m.hitCount, m.missCount
	err := querier.QueryRow(ctx, `SELECT blks_hit, blks_read FROM pg_stat_database WHERE datname = current_database()`).Scan(&m.hitCount, &m.missCount)
	if err == nil {
		m.isCold.Store(float64(m.missCount-previousMisses) > maxWarmMissRatio*float64(m.hitCount-previousHits))
	}
	return err
}

// ObserveCache samples the primary's cache statistics. One goroutine calls it
// about once a second.
func (l *Lander) ObserveCache(ctx context.Context) error { return l.cache.observe(ctx, l.Pool) }
