package seal

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/pgland/pgland/internal/base/panics"
	"github.com/pgland/pgland/internal/sql/footprint"
)

// RemovalWatch finds deletes, and updates of some columns, in the commits since one state. It watches a table from the first test of it.
type RemovalWatch struct {
	index *Index
	since Since

	mutex   sync.Mutex
	watches map[string]*startingWatch
	starts  panics.WaitGroup
}

// startingWatch has a watch once started is closed, unless its start has panicked.
type startingWatch struct {
	started chan struct{}
	watch   *Watch
}

// WatchRemovals costs nothing before the first call of [RemovalWatch.MayHaveRemoval]. The caller must close the result.
func (x *Index) WatchRemovals(since Since) *RemovalWatch {
	return &RemovalWatch{index: x, since: since, watches: map[string]*startingWatch{}}
}

// MayHaveRemoval waits for the feed. It returns false only if no earlier commit has deleted a row of table, changed one in
// columnNames, or changed the table's definition. The replay of the history continues if ctx ends first.
func (w *RemovalWatch) MayHaveRemoval(ctx context.Context, table footprint.Table, columnNames []string) (bool, error) {
	starting := w.startWatch(table, columnNames)
	select {
	case <-starting.started:
	case <-ctx.Done():
		return true, ctx.Err()
	}
	if starting.watch == nil || len(starting.watch.GetDeliveredResult().Conflicts) > 0 {
		return true, nil
	}
	result, err := starting.watch.Seal(ctx)
	return err != nil || len(result.Conflicts) > 0, err
}

func (w *RemovalWatch) startWatch(table footprint.Table, columnNames []string) *startingWatch {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	name := fmt.Sprintf("%d %q", table.RootOID, columnNames)
	if w.watches[name] != nil {
		return w.watches[name]
	}
	target := &footprint.Footprint{
		Tables:        map[uint32]footprint.Table{table.RootOID: table},
		Reads:         []footprint.Read{{Table: table.RootOID, Columns: columnNames, IgnoresInserts: true}},
		SchemaObjects: slices.Sorted(slices.Values(append([]uint32{table.RootOID}, table.Leaves...))),
	}
	starting := &startingWatch{started: make(chan struct{})}
	w.watches[name] = starting
	w.starts.Go(func() {
		defer close(starting.started)
		starting.watch = w.index.Watch(target, w.since)
	})
	return starting
}

// Close must follow the last call of [RemovalWatch.MayHaveRemoval].
func (w *RemovalWatch) Close() {
	w.starts.Wait()
	for _, starting := range w.watches {
		if starting.watch != nil {
			starting.watch.Close()
		}
	}
}
