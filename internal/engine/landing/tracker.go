package landing

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/pgland/pgland/internal/base/failpoint"
	"github.com/pgland/pgland/internal/engine/incremental"
	"github.com/pgland/pgland/internal/engine/seal"
	"github.com/pgland/pgland/internal/sql/relational"
)

// keyBatchSize limits the changed keys of a table that are decoded and read at once.
const keyBatchSize = 50_000

// expectedCatchUpRounds includes the round that processes the landing's own writes.
const expectedCatchUpRounds = 3

// position is one state of the database, and a way to read it.
type position struct {
	reader incremental.Reader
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
	views    map[int]*incremental.View
	position position
	// watches has the key watches of each view's tables. It is empty on a branch, where
	// nothing commits.
	watches map[int]map[uint32]*seal.KeyWatch
	// durations has the time of each view's last advance.
	durations map[int]time.Duration
	// hasAddedRows is true if a view has uncommitted rows, and so serves only one transaction.
	hasAddedRows bool
	// err is the failure that made the tracker unusable.
	err error
}

func (t *tracker) isExpired() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.err != nil || t.hasAddedRows
}

// hasViews reports whether t is usable and has the views at stepIndexes.
func (t *tracker) hasViews(stepIndexes []int) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.err == nil && !t.hasAddedRows && !slices.ContainsFunc(stepIndexes, func(index int) bool { return t.views[index] == nil })
}

// estimateCatchUp returns the time of the rounds that precede a fence.
func (t *tracker) estimateCatchUp() (total time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, duration := range t.durations {
		total += duration
	}
	return expectedCatchUpRounds * total
}

func newTracker() *tracker {
	return &tracker{views: map[int]*incremental.View{}, watches: map[int]map[uint32]*seal.KeyWatch{}, durations: map[int]time.Duration{}}
}

// addView starts to retain the keys that change after t.position in the tables of view,
// which is in that state or about to be scanned in it.
func (t *tracker) addView(index *seal.Index, stepIndex int, view *incremental.View) {
	watches := map[uint32]*seal.KeyWatch{}
	for _, input := range view.GetTree().ListInputs() {
		if input.Kind == relational.InputTable && watches[input.OID] == nil {
			watches[input.OID] = index.WatchKeys(seal.KeySource{Name: input.Name, Leaves: input.LeafOIDs, Columns: input.KeyColumns}, t.position.since)
		}
	}
	t.watches[stepIndex] = watches
	t.views[stepIndex] = view
}

func (t *tracker) removeViews() {
	for stepIndex := range t.views {
		t.removeView(stepIndex)
	}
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
		switch {
		case errors.Is(err, seal.ErrKeysUnknown):
			tables[oid] = relational.TableChanges{IsUnknown: true}
		case err != nil:
			return nil, err
		case keys.CountKeys() > 0:
			tables[oid] = divideKeys(keys)
		}
	}
	return tables, nil
}

func divideKeys(keys *seal.KeyList) relational.TableChanges {
	decodeBatch := func(firstIndex int) (batch []relational.Row) {
		for _, key := range keys.DecodeKeys(firstIndex, keyBatchSize) {
			batch = append(batch, key)
		}
		return batch
	}
	changes := relational.TableChanges{Keys: decodeBatch(0)}
	for firstIndex := keyBatchSize; firstIndex < keys.CountKeys(); firstIndex += keyBatchSize {
		changes.LaterBatches = append(changes.LaterBatches, func() []relational.Row { return decodeBatch(firstIndex) })
	}
	return changes
}

// countChanges returns the number of keys that the next advance has to process, or
// seal.ErrKeysLost if it would have to repeat a scan.
func (t *tracker) countChanges() (keyCount int, err error) {
	for _, watches := range t.watches {
		for _, watch := range watches {
			keys, err := watch.ListKeys(t.position.since)
			if errors.Is(err, seal.ErrKeysLost) {
				return 0, err
			}
			if err == nil {
				keyCount += keys.CountKeys()
			}
		}
	}
	return keyCount, nil
}

// advanceTo brings every view to next, all of whose commits the feed has delivered.
// inputs has the new clock and locals of some views. After an error, t is unusable.
func (t *tracker) advanceTo(ctx context.Context, next position, inputs map[int]incremental.Changes) (err error) {
	for stepIndex, view := range t.views {
		startedAt := time.Now()
		changes := inputs[stepIndex]
		changes.Tables, err = t.listChanges(stepIndex, t.position.since)
		if len(changes.Tables) > 0 && failpoint.IsEnabled("report_operators") {
			changes.OnAdvance = reportOperators
		}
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

// reportOperators tells a test which operators the commits of other sessions have reached.
func reportOperators(names []string) {
	for _, name := range names {
		failpoint.Inject("operator_" + name)
	}
}
