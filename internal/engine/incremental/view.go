package incremental

import (
	"context"
	"maps"
	"time"

	"github.com/pgland/pgland/internal/sql/relational"
)

// defaultThresholds keeps the totals of a group that takes over 1 ms to read.
var defaultThresholds = relational.Thresholds{MinTotalledRows: 1000, MaxUnindexedTotals: 2500, SpareCandidateCount: 100, MinIndexedRows: 10_000}

// Locals has copies of the temporary tables and row images that a view reads.
type Locals map[*relational.Input][]relational.Row

// Changes covers the differences between two states.
type Changes struct {
	// Tables is by [relational.Input.OID]. A table without an entry is unchanged.
	Tables map[uint32]relational.TableChanges
	// Now is the later state's now(). The zero value means that it is unchanged.
	Now time.Time
	// Locals has the later state's local inputs. One without an entry is unchanged.
	Locals Locals
	// RecomputedKeys lists keys to evaluate in the later state even if nothing affects them.
	RecomputedKeys []relational.Row
	// OnAdvance is [relational.State.OnAdvance].
	OnAdvance func(operatorNames []string)
}

// View is the result of a tree in one database state. It is not safe for concurrent use.
type View struct {
	tree   *relational.Tree
	state  relational.State
	result Result
	// addedSources is set by AddRows.
	addedSources map[*relational.Input]string
	// uncertainKeys has the keys that differed in the last comparison or have changed since. nil means all.
	uncertainKeys map[string]bool
}

// NewView returns a view that has not been scanned. Its local inputs are empty,
// and now is its value of now().
func NewView(tree *relational.Tree, now time.Time) *View {
	view := &View{tree: tree, state: relational.State{Now: now, Locals: Locals{}, Thresholds: defaultThresholds}}
	for _, input := range tree.ListInputs() {
		if input.Kind != relational.InputTable {
			view.state.Locals[input] = nil
		}
	}
	return view
}

// Clone returns a view that advances independently of v.
func (v *View) Clone() *View {
	copied := &View{tree: v.tree, state: v.state, result: v.result, addedSources: v.addedSources}
	copied.result.groups = maps.Clone(v.result.groups)
	return copied
}

// GetTree returns the tree whose result v is.
func (v *View) GetTree() *relational.Tree { return v.tree }

// ReadLocals copies the view's local inputs from reader, which is in the proposal's
// session. formatImage returns the FROM item, without an alias, for a row image.
func (v *View) ReadLocals(ctx context.Context, reader Reader, formatImage func(*relational.Input) string) (Locals, error) {
	var inputs []*relational.Input
	var queries []relational.Query
	for input := range v.state.Locals {
		source := input.Name
		if input.Kind != relational.InputTemporary {
			source = formatImage(input)
		}
		inputs = append(inputs, input)
		queries = append(queries, input.FormatContents(source))
	}
	results, err := readStates(ctx, [2]Reader{nil, reader}, [2][]relational.Query{nil, queries}, v.tree.GetAnalysis().Settings)
	if err != nil {
		return nil, err
	}
	locals := Locals{}
	for index, input := range inputs {
		if len(results[1][index]) > relational.MaxKeptRows {
			return nil, relational.ErrTooManyRows
		}
		locals[input] = results[1][index]
	}
	return locals, nil
}

// SetLocals sets the local inputs with which the view is scanned. Any contents are
// correct, but the closer they are to the landing's, the less is left for Advance.
func (v *View) SetLocals(locals Locals) { v.state.Locals = v.mergeLocals(locals) }

func (v *View) mergeLocals(locals Locals) Locals {
	merged := maps.Clone(v.state.Locals)
	maps.Copy(merged, locals)
	return merged
}

// Scan computes the view from the state of reader.
func (v *View) Scan(ctx context.Context, reader Reader) error {
	state := v.state
	state.Sources = v.listSources(reader)
	entries, err := v.tree.Scan(&state, v.newReadFunction(ctx, nil, reader))
	if err != nil {
		return err
	}
	v.setState(state, relational.Update{IsReplacement: true, Entries: entries}, false)
	return nil
}

// Advance brings the view from the state of before, in which it is, to that of after.
func (v *View) Advance(ctx context.Context, before, after Reader, changes Changes) error {
	earlier := v.state
	earlier.Sources = v.listSources(before)
	later := v.state
	later.Sources = v.listSources(after)
	later.OnAdvance = changes.OnAdvance
	later.Locals = v.mergeLocals(changes.Locals)
	later.RecomputedKeys = changes.RecomputedKeys
	if !changes.Now.IsZero() {
		later.Now = changes.Now
	}
	update, err := v.tree.Advance(&earlier, &later, changes.Tables, v.ListKeys, v.newReadFunction(ctx, before, after))
	if err != nil {
		return err
	}
	v.setState(later, update, len(changes.Locals) == 0 && changes.Now.IsZero())
	return nil
}

// RenewClockRanges makes a change of now() cheap for [relational.ClockRangeDuration] after
// the view's own time. It reads the tables of unindexed comparisons with the clock.
func (v *View) RenewClockRanges(ctx context.Context, reader Reader) error {
	state := v.state
	err := v.tree.RenewClockRanges(&state, v.newReadFunction(ctx, nil, reader))
	if err == nil {
		v.state = state
	}
	return err
}

// Finish is [View.Advance] for a fence. It does nothing that only speeds up later calls.
func (v *View) Finish(ctx context.Context, before, after Reader, changes Changes) error {
	v.state.IsUrgent = true
	defer func() { v.state.IsUrgent = false }()
	return v.Advance(ctx, before, after, changes)
}

func (v *View) setState(state relational.State, update relational.Update, isFromCommits bool) {
	state.Sources = nil
	v.state = state
	if update.IsReplacement {
		v.uncertainKeys = nil
	}
	v.result.applyUpdate(update, isFromCommits)
	if v.uncertainKeys == nil {
		return
	}
	for _, key := range update.RemovedKeys {
		v.uncertainKeys[key.Encode()] = true
	}
	for _, entry := range update.Entries {
		v.uncertainKeys[entry[:len(entry)-1].Encode()] = true
	}
}

// SubstitutingReader is a Reader in whose state some tables have the rows of other FROM items.
type SubstitutingReader struct {
	Reader
	Sources map[*relational.Input]string
}

func (v *View) newReadFunction(ctx context.Context, before, after Reader) relational.ReadFunction {
	return func(queries [2][]relational.Query) ([2][][]relational.Row, error) {
		return readStates(ctx, [2]Reader{before, after}, queries, v.tree.GetAnalysis().Settings)
	}
}

// ListKeys returns the keys that have output. A check passes if there are none.
func (v *View) ListKeys() []relational.Row { return v.result.listKeys() }

// HasKey reports whether key has output.
func (v *View) HasKey(key relational.Row) bool {
	_, hasKey := v.result.groups[key.Encode()]
	return hasKey
}

// CountKeys returns the number of keys that have output.
func (v *View) CountKeys() int { return len(v.result.groups) }

// SampleKeys returns up to maxCount arbitrary keys that have output, in time that does not depend on the others.
func (v *View) SampleKeys(maxCount int) (keys []relational.Row) {
	for _, current := range v.result.groups {
		if len(keys) == maxCount {
			break
		}
		keys = append(keys, current.key)
	}
	return keys
}

// Restrict returns the statement for only the given keys. See [relational.Tree.Restrict].
func (v *View) Restrict(keys []relational.Row) string {
	return v.tree.Restrict(v.state, v.selectKeys(keys))
}

// FormatExecution is [View.Restrict] for a write, as a query whose rows go to [Result.Add].
func (v *View) FormatExecution(keys []relational.Row) string {
	return v.tree.FormatExecution(v.state, v.selectKeys(keys))
}

// Compare returns the keys that have output and that executed lacks, and those for
// which executed has used other values than the view has. The view's state must not
// include the writes of that execution.
func (v *View) Compare(executed Result) (missing, stale []relational.Row) {
	v.uncertainKeys = make(map[string]bool, len(v.result.groups))
	for _, groups := range []map[string]group{v.result.groups, executed.groups} {
		for encoded := range groups {
			v.uncertainKeys[encoded] = true
		}
	}
	return v.CompareChanges(executed)
}

// CompareChanges returns what [View.Compare] would, in time that follows the changes
// since the last comparison. Since then, executed may have gained only missing keys.
func (v *View) CompareChanges(executed Result) (missing, stale []relational.Row) {
	if v.uncertainKeys == nil {
		return v.Compare(executed)
	}
	differentKeys := map[string]bool{}
	for encoded := range v.uncertainKeys {
		current := v.result.groups[encoded]
		used, isExecuted := executed.groups[encoded]
		if used.hasDigestsOf(current) {
			continue
		}
		differentKeys[encoded] = true
		if isExecuted {
			stale = append(stale, used.key)
		} else {
			missing = append(missing, current.key)
		}
	}
	v.uncertainKeys = differentKeys
	return missing, stale
}
