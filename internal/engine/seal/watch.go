package seal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pgland/pgland/internal/cluster/changefeed"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/footprint/filter"
	"github.com/pgland/pgland/model"
)

// smallReadBytes is the size up to which a read is exempt from Options.MaxWatchBytes.
const smallReadBytes = 1024

// ErrClosed is returned by the seal of a closed watch.
var ErrClosed = errors.New("the watch is closed")

// Result is the outcome of a seal. It passed if Conflicts is empty.
type Result struct {
	Conflicts []model.Conflict
	// ConflictRate estimates the conflicting transactions per second. A single
	// one is no evidence of a rate, so it yields 0.
	ConflictRate float64
	// Origins has that rate for each part of the file with a conflict that a landing's
	// own locks and residuals would not prevent.
	Origins map[footprint.Origin]float64
	// UntracedConflictRate is the rate that a landing would have in addition without a trace.
	UntracedConflictRate float64
	// IsGap is true if some commits are unknown, because the feed was interrupted
	// or does not cover a table. Conflicts is then not empty.
	IsGap bool
}

// Watch tests one footprint against every commit since one state.
type Watch struct {
	index          *Index
	since          Since
	untrackedReads []footprint.UntrackedRead
	// schema has only the footprint's SchemaObjects.
	schema footprint.Footprint

	// The index's mutex guards the remaining fields.
	reads           []*watchedRead
	byteCount       int
	gapCause        string
	hasSchemaChange bool
	// coverage retains the keys of trackedTables.
	coverage      *coverage
	trackedTables []uint32
	// isReplayed is true once the tallies include the history.
	isReplayed bool
}

// Watch starts to test target against the commits after since, beginning with
// those that were already delivered. Its time grows with their number, but it
// does not delay the feed meanwhile. The caller must close the watch.
func (x *Index) Watch(target *footprint.Footprint, since Since) *Watch {
	return x.ContinueWatch(nil, target, since)
}

// ContinueWatch is [Index.Watch] for an execution whose preliminary footprint has
// been watched since the same state. Both footprints must be from one analysis.
// What that watch has seen replaces the past. preliminary may be nil or closed, and stays open.
func (x *Index) ContinueWatch(preliminary *Watch, target *footprint.Footprint, since Since) *Watch {
	watch := &Watch{index: x, since: since, untrackedReads: target.UntrackedReads, schema: footprint.Footprint{SchemaObjects: target.SchemaObjects}}
	for _, read := range target.Reads {
		watch.reads = append(watch.reads, newWatchedRead(read, target.Tables[read.Table], &watch.since))
	}
	chunks, replayed := x.register(watch, target, preliminary)
	// The replay counts into copies, which need no lock.
	replayRouter, hasSchemaChange := newRouter(0), false
	for _, read := range replayed {
		replayRouter.addRead(read)
	}
	var reader chunkReader
	for _, current := range chunks {
		reader.readChanges(current, replayRouter.hasLeaf, func(commit transaction, change *changefeed.Change) {
			if change.Operation != changefeed.OperationSchemaChange {
				replayRouter.routeChange(commit, change)
			} else if since.includes(commit) && target.DependsOnObject(change.RelationOID) {
				hasSchemaChange = true
			}
		})
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	watch.hasSchemaChange, watch.isReplayed = watch.hasSchemaChange || hasSchemaChange, true
	for index, read := range watch.reads {
		read.tally.merge(&replayed[index].tally)
		read.candidates.merge(replayed[index].candidates)
		if read.tally.isSaturated() {
			x.router.removeRead(read)
		}
	}
	return watch
}

// register starts the live tests. It returns the chunks that remain to be
// replayed, and a copy of each read.
func (x *Index) register(watch *Watch, target *footprint.Footprint, preliminary *Watch) (chunks []chunk, copies []*watchedRead) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.watches[watch] = true
	x.rates.registerTables(target.Tables)
	if watch.since.Time.IsZero() {
		watch.since.Time = x.getTime()
	}
	if watch.gapCause = x.findGap(watch.since); watch.gapCause != "" {
		watch.reads = nil
		return nil, nil
	}
	watch.coverage = x.coverage
	watch.trackedTables = target.TrackedTables
	x.coverage.retainKeys(watch.trackedTables)
	past := &x.coverage.history
	startLSN, needsSummary := past.summary.findStart(&watch.since)
	watch.hasSchemaChange = needsSummary && past.summary.hasSchemaChange(target, startLSN)
	earlierReads := preliminary.indexCompleteReads()
	for index, read := range watch.reads {
		earlier := earlierReads[read.Number]
		isSettled := earlier != nil && (earlier.tally.causes == 0 && earlier.candidates.isEmpty() || earlier.hasSameRows(read))
		if isSettled {
			read.tally.merge(&earlier.tally)
			read.candidates.merge(earlier.candidates)
		} else if needsSummary && past.summary.mayConflict(read, startLSN) {
			read.tally.causes |= causeSummary
		}
		x.accountReadBytes(watch, read)
		x.router.addRead(read)
		if copies = append(copies, read.copyDefinition()); isSettled {
			copies[index].Filter = filter.None()
		}
	}
	return past.listChunks(&watch.since), copies
}

// indexCompleteReads returns the reads by number, if every commit so far was tested against them.
func (w *Watch) indexCompleteReads() map[int]*watchedRead {
	if w == nil || w.gapCause != "" || !w.isReplayed {
		return nil
	}
	reads := make(map[int]*watchedRead, len(w.reads))
	for _, read := range w.reads {
		reads[read.Number] = read
	}
	delete(reads, 0)
	return reads
}

func (x *Index) findGap(since Since) string {
	switch {
	case x.coverage == nil:
		return "the change feed is not running"
	case x.coverage.start.Timeline != since.Timeline:
		return fmt.Sprintf("the primary changed from timeline %d to %d", since.Timeline, x.coverage.start.Timeline)
	case x.coverage.start.LSN > since.LSN:
		return fmt.Sprintf("the change feed starts at %s, after %s", x.coverage.start.LSN, since.LSN)
	}
	return ""
}

// accountReadBytes accounts for the memory of read, and coarsens it if that is exhausted.
func (x *Index) accountReadBytes(watch *Watch, read *watchedRead) {
	exceedsLimit := func() bool {
		return read.getByteCount() > smallReadBytes && x.watchBytes+read.getByteCount() > x.options.MaxWatchBytes
	}
	if exceedsLimit() {
		read.Baseline, read.keyBits, read.FallbackReason = nil, nil, "the memory for watches is exhausted"
	}
	if exceedsLimit() {
		read.Columns = slices.Concat(read.Columns, read.Filter.ListColumns())
		read.Filter = filter.All()
	}
	if read.Baseline == nil && read.route.usesBaseline || read.Filter.IsAll() {
		read.route = chooseRoute(read.Read, read.table.Identity)
	}
	watch.byteCount += read.getByteCount()
	x.watchBytes += read.getByteCount()
}

// Seal waits until the feed has delivered every earlier commit, and reports the
// conflicts. Its cost is that of [changefeed.Feed.Sync] plus one step per read.
func (w *Watch) Seal(ctx context.Context) (Result, error) {
	gapCause, err := w.waitForFeed(ctx)
	if err != nil {
		return Result{}, err
	}
	w.index.mutex.Lock()
	defer w.index.mutex.Unlock()
	return w.getOpenResult(gapCause)
}

// waitForFeed returns the cause of a gap that it has found, or "".
func (w *Watch) waitForFeed(ctx context.Context) (gapCause string, err error) {
	x := w.index
	x.mutex.Lock()
	gapCause = w.gapCause
	isOpen := x.watches[w]
	x.mutex.Unlock()
	if !isOpen {
		return "", ErrClosed
	}
	if gapCause != "" {
		return gapCause, nil
	}
	return x.syncFeed(ctx, w.since)
}

// getOpenResult needs the index's mutex.
func (w *Watch) getOpenResult(gapCause string) (Result, error) {
	if !w.index.watches[w] {
		return Result{}, ErrClosed
	}
	return w.buildResult(cmp.Or(w.gapCause, gapCause), w.index.getTime()), nil
}

// GetDeliveredResult is Seal for the commits that the feed has delivered so far.
func (w *Watch) GetDeliveredResult() Result {
	now := w.index.getTime()
	w.index.mutex.Lock()
	defer w.index.mutex.Unlock()
	return w.buildResult(w.gapCause, now)
}

func (w *Watch) buildResult(gapCause string, now time.Time) Result {
	result := Result{IsGap: gapCause != ""}
	if result.IsGap {
		result.Conflicts = append(result.Conflicts, model.Conflict{Cause: gapCause})
	}
	if w.hasSchemaChange {
		result.Conflicts = append(result.Conflicts, model.Conflict{Cause: "the schema changed"})
	}
	for _, read := range w.untrackedReads {
		result.IsGap = true
		result.Conflicts = append(result.Conflicts, model.Conflict{Cause: fmt.Sprintf("the proposal reads %s, which the change feed does not cover", read.Kind)})
	}
	w.addReadConflicts(&result, now)
	return result
}

func (w *Watch) addReadConflicts(result *Result, now time.Time) {
	hasPredictedConflict := w.hasPredictedConflict()
	var tables []string
	tallies := map[string]*tally{}
	for _, read := range w.reads {
		if read.getCauses() == 0 || read.Method == footprint.MethodObserved && !hasPredictedConflict {
			continue
		}
		result.addRate(read.Read, read.tally.getRate(w.since.Time, now))
		if read.Method == footprint.MethodPredicted {
			continue
		}
		result.IsGap = result.IsGap || !read.table.IsCovered
		if tallies[read.table.Name] == nil {
			tables = append(tables, read.table.Name)
			tallies[read.table.Name] = &tally{}
		}
		total := tallies[read.table.Name]
		changeCount := max(total.changeCount, read.tally.changeCount) // One change can conflict with several reads.
		total.merge(&read.tally)
		total.causes |= read.getCauses()
		total.changeCount = changeCount
		total.fallbackReason = cmp.Or(total.fallbackReason, read.FallbackReason)
	}
	for _, name := range tables {
		result.Conflicts = append(result.Conflicts, tallies[name].describe(name))
	}
}

func (w *Watch) hasPredictedConflict() bool {
	return slices.ContainsFunc(w.reads, func(read *watchedRead) bool { return read.Method == footprint.MethodPredicted && read.getCauses() != 0 })
}

// getCauses counts the candidates as conflicts. Only SealInSession can clear them.
func (r *watchedRead) getCauses() cause {
	if !r.table.IsCovered && !r.Filter.IsNone() {
		return r.tally.causes | causeUncovered
	}
	if !r.candidates.isEmpty() {
		return r.tally.causes | causeUnknownUpdate
	}
	return r.tally.causes
}

func (r *Result) addRate(read footprint.Read, rate float64) {
	affectsLanding := !read.IsLocked && !read.IsNarrowerWhenLive
	if read.Method == footprint.MethodPredicted {
		if affectsLanding {
			r.UntracedConflictRate = max(r.UntracedConflictRate, rate)
		}
		return
	}
	r.ConflictRate = max(r.ConflictRate, rate)
	if !affectsLanding {
		return
	}
	if r.Origins == nil {
		r.Origins = map[footprint.Origin]float64{}
	}
	for _, origin := range read.Origins {
		r.Origins[origin] = max(r.Origins[origin], rate)
	}
}

// Close ends the watch and frees its memory. It can be called more than once.
func (w *Watch) Close() {
	x := w.index
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, read := range w.reads {
		x.router.removeRead(read)
	}
	w.coverage.releaseKeys(w.trackedTables)
	w.coverage = nil
	w.trackedTables = nil
	x.watchBytes -= w.byteCount
	w.reads, w.byteCount = nil, 0
	delete(x.watches, w)
}
