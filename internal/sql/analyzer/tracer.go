package analyzer

// This file combines the predicted reads with those that a trace has observed.
//
// Each of the two sets is complete by itself. A prediction costs no time under row
// locks, and a trace is precise where values are computed at run time. See
// journal/observed-reads.md.

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/sql/analyzer/trace"
	"github.com/pgland/pgland/internal/sql/footprint"
)

const (
	// snapshotCursorCount allows for probes that fail, because an error ends a cursor.
	snapshotCursorCount = 8
	// deferredLabel is the trace's label for the triggers that run after the last statement.
	deferredLabel = -1
)

// Tracer observes the steps of one execution. Its methods accept nil, and then do nothing.
type Tracer struct {
	recorder *trace.Recorder
	// origins lists the parts that are traced. An index into it is a label of the trace.
	origins []footprint.Origin
	// cursorNames lists cursors whose snapshots precede the first step.
	cursorNames []string
}

// StartTrace prepares to observe the parts of the file that run procedural code. It
// returns nil if there is none. Call it after RecordBaseline and outside any
// savepoint, with the secret of the transaction. A traced statement costs about 70 µs more.
func (a *Analysis) StartTrace(ctx context.Context, connection *pgx.Conn, secret string) (*Tracer, error) {
	origins := a.listTraceableOrigins()
	if len(origins) == 0 {
		return nil, nil //nolint:nilnil // A nil Tracer is valid.
	}
	a.tracer = &Tracer{recorder: trace.NewRecorder(connection.PgConn(), secret, a.catchesErrors || a.IsOpaque()), origins: origins}
	batch := &pgx.Batch{}
	for range snapshotCursorCount {
		name := "pgland_" + strings.ToLower(rand.Text())
		a.tracer.cursorNames = append(a.tracer.cursorNames, name)
		batch.Queue(`DECLARE ` + name + ` NO SCROLL CURSOR FOR SELECT pgland.evaluate_stored_query() FROM (SELECT pg_catalog.generate_series(1, 1000000000)) probes`)
	}
	err := connection.SendBatch(ctx, batch).Close()
	if err != nil {
		return nil, fmt.Errorf("open the trace's snapshots: %w", err)
	}
	return a.tracer, nil
}

// listTraceableOrigins returns the opaque parts, and those with a nested read that
// neither literal keys nor the written rows bound.
func (a *Analysis) listTraceableOrigins() []footprint.Origin {
	a.plan(nil)
	origins := slices.Clone(a.opaqueOrigins)
	for _, read := range a.reads {
		first := read.first
		isBounded := len(read.pendingTerms) > 0 || isBoundedByKey(first.getLiteralFilter(), first.table)
		if first.isNested && !isBounded && (first.kind == accessScan && !first.isInline || first.site.catchesErrors) {
			origins = append(origins, read.Origins...)
		}
	}
	return slices.DeleteFunc(compactOrigins(origins), func(origin footprint.Origin) bool { return a.IsLivePart != nil && !a.IsLivePart(origin) })
}

// QueueStep must precede, in batch, each execution of the part origin. sql is its text.
func (t *Tracer) QueueStep(batch *pgx.Batch, origin footprint.Origin, sql string) {
	if t == nil {
		return
	}
	label, isTraced := slices.BinarySearchFunc(t.origins, origin, compareOrigins)
	if isTraced {
		t.recorder.QueueStep(batch, label, sql)
	} else {
		t.recorder.QueueStop(batch)
	}
}

// QueueDeferredTriggers must precede the execution of the deferred triggers in batch.
func (t *Tracer) QueueDeferredTriggers(batch *pgx.Batch) {
	if t != nil && t.origins[0].Part == footprint.PartChange {
		t.recorder.QueueStep(batch, deferredLabel, "")
	}
}

// QueueConstraintCheck must precede pgland.check_deferred_constraints in batch. The triggers
// that its EXCEPTION clause rolls back run again later.
func (t *Tracer) QueueConstraintCheck(batch *pgx.Batch) {
	if t != nil {
		t.QueueDeferredTriggers(batch)
		t.recorder.QueueDiscardingSubtransaction(batch)
	}
}

// QueueStop must follow the last step in batch.
func (t *Tracer) QueueStop(batch *pgx.Batch) {
	if t != nil {
		t.recorder.QueueStop(batch)
	}
}

// listFinishedOrigins returns the traced parts that have run.
func (t *Tracer) listFinishedOrigins() (origins []footprint.Origin) {
	for label, origin := range t.origins {
		if t.recorder.Labels[label] {
			origins = append(origins, origin)
		}
	}
	return origins
}

// Finish is [Analysis.Complete] with what only the session can tell: the reads of a
// trace, and the untracked data that opaque code has used. session must still be in the
// execution's transaction. Finish can be called again after further steps.
func (a *Analysis) Finish(ctx context.Context, session Session, observedTables []uint32, written map[uint32]WrittenRows) (*footprint.Footprint, error) {
	result := a.Complete(observedTables, written)
	var untrackedKinds []footprint.UntrackedKind
	if a.tracer != nil && len(a.tracer.listFinishedOrigins()) > 0 {
		observed, err := a.analyzeTrace(ctx, session, written)
		if err != nil {
			return nil, fmt.Errorf("analyze the trace: %w", err)
		}
		a.addObservation(result, observed)
		addTracedRowLockReads(result, a.tracer.recorder.Queries)
		untrackedKinds = observed.untrackedKinds
	}
	a.describeTracedScans(result)
	if !a.IsOpaque() {
		return result, nil
	}
	return result, a.addHiddenUntrackedReads(ctx, session, result, untrackedKinds)
}

// addObservation adds the observed reads to result, and marks the reads that they replace.
func (a *Analysis) addObservation(result *footprint.Footprint, observed *observation) {
	if observed.failure != "" {
		for index, read := range result.Reads {
			if read.FallbackReason != "" {
				result.Reads[index].FallbackReason += ", and " + observed.failure
			}
		}
		return
	}
	traced := a.tracer.listFinishedOrigins()
	isTraced := func(origin footprint.Origin) bool {
		_, isFound := slices.BinarySearchFunc(traced, origin, compareOrigins)
		return isFound
	}
	isRequired := a.findRequiredAccesses(isTraced)
	var reads []footprint.Read
	for _, read := range result.Reads {
		var first *access
		if read.Number > 0 {
			first = a.reads[read.Number-1].first
		}
		isReplaced := func(origin footprint.Origin) bool {
			return !isRequired[first] && isTraced(origin) && a.isObservable(first, origin)
		}
		predicted := read
		predicted.Method = footprint.MethodPredicted
		predicted.Origins = slices.DeleteFunc(slices.Clone(read.Origins), func(origin footprint.Origin) bool { return !isReplaced(origin) })
		read.Origins = slices.DeleteFunc(slices.Clone(read.Origins), isReplaced)
		if len(predicted.Origins) > 0 {
			reads = append(reads, predicted)
			result.IsTraced = true
		}
		if len(predicted.Origins) == 0 || len(read.Origins) > 0 {
			reads = append(reads, read)
		}
	}
	for _, read := range observed.footprint.Reads {
		read.Number = 0
		read.Method = footprint.MethodObserved
		reads = append(reads, read)
	}
	result.Reads = reads
	maps.Copy(result.Tables, observed.footprint.Tables)
	hasUntracedPart := func(origins []footprint.Origin) bool {
		return slices.ContainsFunc(origins, func(origin footprint.Origin) bool {
			return !isTraced(origin) && (a.IsLivePart == nil || a.IsLivePart(origin))
		})
	}
	hasUntracedScan := slices.ContainsFunc(a.catalogSites, func(current *site) bool { return hasUntracedPart(current.origins) })
	if observed.schemaObjects != nil && !a.looksUpObjects && !hasUntracedScan && !hasUntracedPart(a.opaqueOrigins) {
		result.SchemaObjects = a.listSchemaObjects(result, observed.schemaObjects)
	}
}

// isObservable reports whether a trace of the part origin covers current, which is nil for a table-wide read.
func (a *Analysis) isObservable(current *access, origin footprint.Origin) bool {
	if current != nil && current.site.runsInHandledPart {
		return false
	}
	return a.isOpaquePart(origin) || current != nil && current.isNested
}

func (a *Analysis) isOpaquePart(origin footprint.Origin) bool {
	_, isOpaque := slices.BinarySearchFunc(a.opaqueOrigins, origin, compareOrigins)
	return isOpaque
}

// findRequiredAccesses returns the accesses whose probes gave values to an access that
// no trace replaces. By invariant 2 of resolve.go, a live execution must still validate them.
func (a *Analysis) findRequiredAccesses(isTraced func(footprint.Origin) bool) map[*access]bool {
	if a.IsLivePart == nil {
		return nil
	}
	queue := slices.DeleteFunc(slices.Clone(a.accesses), func(current *access) bool {
		return a.isSkipped(current) || !slices.ContainsFunc(current.site.origins, func(origin footprint.Origin) bool {
			return a.IsLivePart(origin) && (!isTraced(origin) || !a.isObservable(current, origin))
		})
	})
	isRequired := map[*access]bool{}
	for ; len(queue) > 0; queue = queue[1:] {
		for _, source := range (resolver{Analysis: a}).listSources(queue[0]) {
			if !isRequired[source] && !queue[0].rows.IsAll() {
				isRequired[source] = true
				queue = append(queue, source)
			}
		}
	}
	return isRequired
}
