package relational

import (
	"errors"
	"fmt"
	"iter"
	"slices"
)

// MaxKeptRows limits the rows that are held in memory for one operator or one input.
const MaxKeptRows = 2_000_000

// ErrTooManyRows means that an intermediate result exceeds [MaxKeptRows].
var ErrTooManyRows = errors.New("an intermediate result has too many rows to keep in memory")

// ReadFunction evaluates queries[0] in the earlier of two database states and
// queries[1] in the later one. It returns the rows of each query.
type ReadFunction func(queries [2][]Query) ([2][][]Row, error)

func (t *transition) read(queries [2][]Query) [2][][]Row {
	if t.err == nil {
		var results [2][][]Row
		results, t.err = t.reader(queries)
		if t.err == nil && slices.ContainsFunc(slices.Concat(results[:]...), func(rows []Row) bool { return len(rows) > MaxKeptRows }) {
			t.err = fmt.Errorf("%w: the limit is %d", ErrTooManyRows, MaxKeptRows)
		}
		if t.err == nil {
			return results
		}
	}
	return [2][][]Row{make([][]Row, len(queries[0])), make([][]Row, len(queries[1]))}
}

func (t *transition) readAfter(queries ...Query) [][]Row { return t.read([2][]Query{nil, queries})[1] }

// readBoth returns, for each state, the results of the queries that newRowQuery returns for
// the rows of source whose columns have keys. Each row is in exactly one query.
func (t *transition) readBoth(source operator, columns []*column, keys []Row, newRowQuery func(*State, selection) Query) [2][]Row {
	parts := [][]Row{keys}
	table := findFilteredScan(source)
	if table != nil && table.input.Kind == InputTable && table.input.relation.IsKeyUnique {
		parts = t.divideKeys(columns, keys)
	}
	var queries [2][]Query
	for side, state := range t.states {
		queries[side] = mapSlice(parts, func(part []Row) Query {
			return newRowQuery(state, source.restrict(state, restrictToKeys(columns, part)))
		})
	}
	results := t.read(queries)
	return [2][]Row{slices.Concat(results[0]...), slices.Concat(results[1]...)}
}

func (t *transition) readState(state *State, query Query) []Row {
	var queries [2][]Query
	queries[state.side] = []Query{query}
	return t.read(queries)[state.side][0]
}

// pendingReads collects, for each state, the queries of one round trip and the consumers of their rows.
type pendingReads struct {
	queries   [2][]Query
	consumers [2][]func([]Row)
}

func (p *pendingReads) add(side int, query Query, consume func([]Row)) {
	p.queries[side] = append(p.queries[side], query)
	p.consumers[side] = append(p.consumers[side], consume)
}

func (t *transition) readPending(pending *pendingReads) {
	for side, results := range t.read(pending.queries) {
		for index, rows := range results {
			pending.consumers[side][index](rows)
		}
	}
}

// formatRowLimit returns a LIMIT clause that lets read detect a result of more than MaxKeptRows.
func formatRowLimit() string { return fmt.Sprintf(" LIMIT %d", MaxKeptRows+1) }

// runInterleaved runs tasks as coroutines, so that their reads share round trips.
func (t *transition) runInterleaved(tasks []func()) {
	read := t.reader
	defer func() { t.reader = read }()
	var pending pendingReads
	var resumptions []func() (struct{}, bool)
	for _, task := range tasks {
		// Every coroutine runs to its end, so none needs to be stopped.
		resume, _ := iter.Pull(func(suspend func(struct{}) bool) {
			t.reader = func(queries [2][]Query) (results [2][][]Row, _ error) {
				for side := range queries {
					for _, query := range queries[side] {
						pending.add(side, query, func(rows []Row) { results[side] = append(results[side], rows) })
					}
				}
				ownReader := t.reader
				suspend(struct{}{})
				t.reader = ownReader
				return results, t.err
			}
			task()
		})
		resumptions = append(resumptions, resume)
	}
	for len(resumptions) > 0 {
		resumptions = filterSlice(resumptions, func(resume func() (struct{}, bool)) bool {
			_, isSuspended := resume()
			return isSuspended
		})
		t.reader = read
		t.readPending(&pending)
		pending = pendingReads{}
	}
}
