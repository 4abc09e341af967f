package landing

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/pgland/pgland/internal/relational"
	"github.com/pgland/pgland/internal/repair"
	"github.com/pgland/pgland/internal/seal"
)

// position is one state of the database, and a way to read it.
type position struct {
	reader repair.Reader
	since  seal.Since
}

// viewError is a failure of the view of the step at stepIndex.
type viewError struct {
	stepIndex int
	err       error
}

func (e *viewError) Error() string { return e.err.Error() }
func (e *viewError) Unwrap() error { return e.err }

// errSlowView means that a view needs more time for the latest changes than a fence has.
var errSlowView = errors.New("its changed keys cannot be evaluated in the time of a fence")

// tracker holds the views of a plan in a committed state, without the landing's own writes.
type tracker struct {
	// mutex guards all fields and the connections behind them.
	mutex sync.Mutex
	// views is by the index of the step.
	views    map[int]*repair.View
	position position
	// watches has the key watches of each view's tables. It is empty on a branch, where
	// nothing commits.
	watches map[int]map[uint32]*seal.KeyWatch
	// durations has the time of each view's last advance.
	durations map[int]time.Duration
	// err is the failure that made the tracker unusable.
	err error
}

func (t *tracker) hasFailed() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.err != nil
}

func newTracker() *tracker {
	return &tracker{views: map[int]*repair.View{}, watches: map[int]map[uint32]*seal.KeyWatch{}, durations: map[int]time.Duration{}}
}

// watchInputs starts to retain the keys that change after t.position in the tables of tree.
func (t *tracker) watchInputs(index *seal.Index, stepIndex int, tree *relational.Tree) {
	watches := map[uint32]*seal.KeyWatch{}
	for _, input := range tree.ListInputs() {
		if input.Kind == relational.InputTable && watches[input.OID] == nil {
			watches[input.OID] = index.WatchKeys(seal.KeySource{Name: input.Name, Leaves: input.LeafOIDs, Columns: input.KeyColumns}, t.position.since)
		}
	}
	t.watches[stepIndex] = watches
}

func (t *tracker) removeView(stepIndex int) {
	for _, watch := range t.watches[stepIndex] {
		watch.Close()
	}
	delete(t.watches, stepIndex)
	delete(t.views, stepIndex)
	delete(t.durations, stepIndex)
}

// listChanges returns the keys that the delivered commits after since have changed in
// the tables of the view at stepIndex.
func (t *tracker) listChanges(stepIndex int, since seal.Since) (map[uint32]relational.TableChanges, error) {
	tables := map[uint32]relational.TableChanges{}
	for oid, watch := range t.watches[stepIndex] {
		keys, err := watch.ListKeys(since)
		changes := relational.TableChanges{IsUnknown: errors.Is(err, seal.ErrKeysUnknown)}
		if err != nil && !changes.IsUnknown {
			return nil, err
		}
		for _, key := range keys {
			changes.Keys = append(changes.Keys, key)
		}
		if changes.IsUnknown || len(keys) > 0 {
			tables[oid] = changes
		}
	}
	return tables, nil
}

// countChanges returns the number of keys that the next advance has to process.
func (t *tracker) countChanges() (keyCount int, err error) {
	for stepIndex := range t.views {
		tables, err := t.listChanges(stepIndex, t.position.since)
		if err != nil {
			return 0, err
		}
		for _, changes := range tables {
			keyCount += len(changes.Keys)
		}
	}
	return keyCount, nil
}

// advanceTo brings every view to next, all of whose commits the feed has delivered.
// inputs has the new clock and locals of some views. After an error, t is unusable.
func (t *tracker) advanceTo(ctx context.Context, next position, inputs map[int]repair.Changes) (err error) {
	for stepIndex, view := range t.views {
		startedAt := time.Now()
		changes := inputs[stepIndex]
		changes.Tables, err = t.listChanges(stepIndex, t.position.since)
		if err == nil {
			err = view.Advance(ctx, t.position.reader, next.reader, changes)
		}
		if err != nil {
			return &viewError{stepIndex, fmt.Errorf("bring its keys up to date: %w", err)}
		}
		t.durations[stepIndex] = time.Since(startedAt)
	}
	t.position = next
	return nil
}
