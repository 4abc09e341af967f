package landing

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/relational"
)

const (
	// writeRateInterval is the time between samples. A backend publishes its counters once a second.
	writeRateInterval = 3 * time.Second
	// After a gap of maxWriteRateInterval, a sample leaves the rates as they are, which may have been imported.
	maxWriteRateInterval = time.Minute
)

// writeRates measures how often each table of the primary is written. Unlike the change
// feed, it works on every server. It is safe for concurrent use, and its zero value has no samples.
type writeRates struct {
	mutex     sync.Mutex
	sampledAt time.Time
	// The maps are by the OID of the leaf table. Rates are per second.
	counts       map[uint32]tableWrites
	rates        map[uint32]tableWrites
	earlierRates map[uint32]tableWrites
}

type tableWrites struct{ inserts, all float64 }

// observe takes a sample from querier, which is connected to the primary, if one is due.
// Only one goroutine calls it.
func (w *writeRates) observe(ctx context.Context, querier catalog.Querier) error {
	if time.Since(w.sampledAt) < writeRateInterval {
		return nil
	}
	rows, _ := querier.Query(ctx, `
		SELECT oid, inserts, inserts + pg_stat_get_tuples_updated(oid) + pg_stat_get_tuples_deleted(oid)
		FROM pg_class, pg_stat_get_tuples_inserted(oid) inserts WHERE relkind = 'r'`)
	counts := map[uint32]tableWrites{}
	var oid uint32
	var count tableWrites
	_, err := pgx.ForEachRow(rows, []any{&oid, &count.inserts, &count.all}, func() error {
		counts[oid] = count
		return nil
	})
	if err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	seconds := time.Since(w.sampledAt).Seconds()
	if seconds < maxWriteRateInterval.Seconds() {
		w.earlierRates = w.rates
		w.rates = map[uint32]tableWrites{}
		for oid, earlier := range w.counts {
			w.rates[oid] = tableWrites{max(counts[oid].inserts-earlier.inserts, 0) / seconds, max(counts[oid].all-earlier.all, 0) / seconds}
		}
	}
	w.counts = counts
	w.sampledAt = time.Now()
	return nil
}

// sumRates returns, for leafOIDs, the rate of inserts in the quieter of the last two
// intervals, which leaves out a bulk load, and that of all writes in the busier one.
func (w *writeRates) sumRates(leafOIDs ...uint32) (total tableWrites) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, oid := range leafOIDs {
		total.inserts += min(w.rates[oid].inserts, w.earlierRates[oid].inserts)
		total.all += max(w.rates[oid].all, w.earlierRates[oid].all)
	}
	return total
}

// GetUpdateRate returns the updates and deletes per second in a leaf table of the primary.
func (c *TransactionClock) GetUpdateRate(leafOID uint32) float64 {
	c.tables.mutex.Lock()
	defer c.tables.mutex.Unlock()
	last := c.tables.rates[leafOID]
	earlier := c.tables.earlierRates[leafOID]
	return max(last.all-last.inserts, earlier.all-earlier.inserts)
}

// addInsertConflicts raises the conflict rates of the steps that read whole tables, with
// which every insert conflicts.
func (p *planner) addInsertConflicts(rates *writeRates) {
	if p.evidence.Queue != nil {
		return // That footprint has neither probes nor a trace.
	}
	for _, read := range p.evidence.Footprint.Reads {
		if !read.Filter.IsAll() || read.IsLocked || read.IgnoresInserts || read.IsNarrowerWhenLive || read.Method == footprint.MethodPredicted {
			continue
		}
		rate := 0.0
		for _, leaf := range p.program.Catalog.ListLeaves(read.Table) {
			rate += rates.sumRates(leaf.OID).inserts
		}
		for index, current := range p.steps {
			if rate > 0 && slices.Contains(read.Origins, current.origin) {
				load := &p.load.Steps[index]
				load.ConflictRate = max(load.ConflictRate, rate)
				load.PartConflictRate = max(load.PartConflictRate, rate)
			}
		}
	}
}

// readsWrittenValues is false if customers write none of the tables of the step's tree, or
// if it only looks up the keys of local inputs in them.
func (s *step) readsWrittenValues(rates *writeRates) bool {
	return slices.ContainsFunc(s.tree.ListInputs(), func(input *relational.Input) bool {
		return input.Kind == relational.InputTable && rates.sumRates(input.LeafOIDs...).all > 0 &&
			(!s.readsLocals() || len(input.ReadColumns) > len(input.KeyColumns))
	})
}
