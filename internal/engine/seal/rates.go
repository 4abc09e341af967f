package seal

import (
	"slices"
	"strings"
	"time"

	"github.com/pgland/pgland/internal/cluster/changefeed"
	"github.com/pgland/pgland/internal/sql/footprint"
)

const (
	// rateWindow is the length of a counting period. A rate covers the current
	// period and the previous one.
	rateWindow = time.Second
	// sketchWidth makes the expected overestimate of a key's rate about 1/s at 60,000 writes/s.
	sketchWidth = 1 << 15
)

// rateTracker counts the writes per key in a count-min sketch.
type rateTracker struct {
	current, previous *ratePeriod
	// leaves holds the leaves of each table that a footprint has named.
	leaves map[uint32][]uint32
	keys   keyIndexCache
}

type ratePeriod struct {
	startedAt time.Time
	keyCounts [2][sketchWidth]uint32
}

func newRateTracker() rateTracker {
	return rateTracker{
		current: &ratePeriod{}, previous: &ratePeriod{},
		leaves: map[uint32][]uint32{}, keys: keyIndexCache{},
	}
}

func (p *ratePeriod) reset(startedAt time.Time) {
	p.startedAt, p.keyCounts = startedAt, [2][sketchWidth]uint32{}
}

func (t *rateTracker) advance(now time.Time) {
	if age := now.Sub(t.current.startedAt); age >= rateWindow {
		t.current, t.previous = t.previous, t.current
		if t.current.reset(now); age >= 2*rateWindow {
			t.previous.reset(now.Add(-rateWindow))
		}
	}
}

func (t *rateTracker) countChange(change *changefeed.Change) {
	if change.Operation == changefeed.OperationInsert {
		return
	}
	if row := t.keys.newRowChange(change); row.isKeyKnown {
		hash := row.getKeyHash()
		t.current.keyCounts[0][hash%sketchWidth]++
		t.current.keyCounts[1][(hash>>32)%sketchWidth]++
	}
}

func (t *rateTracker) registerTables(tables map[uint32]footprint.Table) {
	for oid, table := range tables {
		t.leaves[oid] = table.Leaves
	}
}

// getRate sums getCount over the leaves of a table and both periods.
func (x *Index) getRate(tableOID uint32, getCount func(period *ratePeriod, leafOID uint32) int) float64 {
	now := x.getTime()
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.rates.advance(now)
	leaves, count := x.rates.leaves[tableOID], 0
	if leaves == nil {
		leaves = []uint32{tableOID}
	}
	for _, leafOID := range leaves {
		count += getCount(x.rates.current, leafOID) + getCount(x.rates.previous, leafOID)
	}
	return float64(count) / max(now.Sub(x.rates.previous.startedAt), rateWindow).Seconds()
}

// GetKeyWriteRate returns the updates and deletes per second of one row over the
// last one to two seconds. The row is given by the text values of its replica
// identity. It can overestimate by a few writes per second. A partitioned table
// is known once a watch has named it.
func (x *Index) GetKeyWriteRate(tableOID uint32, columns, values []string) float64 {
	tuple, indexes := make(changefeed.Tuple, len(values)), make([]int, len(values))
	for index, value := range values {
		tuple[index], indexes[index] = changefeed.Value{Kind: changefeed.ValueText, Text: []byte(value)}, index
	}
	slices.SortFunc(indexes, func(left, right int) int { return strings.Compare(columns[left], columns[right]) })
	return x.getRate(tableOID, func(period *ratePeriod, leafOID uint32) int {
		hash := footprint.HashKey(leafOID, tuple, indexes)
		return int(min(period.keyCounts[0][hash%sketchWidth], period.keyCounts[1][(hash>>32)%sketchWidth]))
	})
}
