// Package trace records what PostgreSQL reports about the statements that a session
// executes, including those of functions, triggers, cascades and dynamic SQL.
//
// The contrib module auto_explain sends each statement's plan as a notice. Its names
// are bound, its views and policies are expanded, and its variables are constants.
// A [Recorder] reduces the plans to a few [Query] values, one for each shape.
//
// A plan is sent when its statement ends. Two kinds of statement do not end, and the
// recorder accounts for them by the session's counters:
//
//  1. A cursor that stays open makes the trace incomplete.
//  2. A statement whose error is caught leaves scans that no plan explains. See [Trace.ScanCounts].
package trace

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

const (
	// maxQueryCount and maxByteCount limit the memory of one trace.
	maxQueryCount = 20_000
	maxByteCount  = 32 << 20
	// ownSubtransactionCount is that of two calls of set_tracing and one of get_trace_counters.
	ownSubtransactionCount = 3
	// recorderKey is the recorder's key in pgconn.PgConn.CustomData.
	recorderKey = "pgland.trace"
	// capturePrefix starts the plan of pgland's own insert for each written row.
	capturePrefix = "{\n  \"Query Text\": \"INSERT INTO pgland.captured_rows "
)

// Trace is what a [Recorder] has recorded.
type Trace struct {
	Queries []*Query
	// Labels holds the labels of the steps that ran to their end.
	Labels map[int]bool
	// Failure says why Queries may omit a read. It is empty otherwise.
	Failure string
	// ScanCounts has, by table OID, the scans that the session's statistics counted. If
	// the Count of the table's scans in Queries adds up to less, then a failed
	// statement, a compiled function or the planner has read the table.
	ScanCounts map[uint32]int64
	// SubtransactionCount counts the blocks that could have caught an error.
	SubtransactionCount int
	// UndoneWriteCounts has, by table OID, the row writes that such a block has rolled back.
	UndoneWriteCounts map[uint32]int64
}

// Recorder traces steps on one connection. It is not safe for concurrent use.
type Recorder struct {
	Trace

	connection *pgconn.PgConn
	secret     string
	// countsScans fills ScanCounts and UndoneWriteCounts. It costs time for each table of the database.
	countsScans bool
	// openBatch is the batch in which tracing was started and not yet stopped.
	openBatch *pgx.Batch
	// step is the step whose plans are arriving, or nil.
	step      *step
	queries   map[string]*Query
	byteCount int
	// subtransactionID is the highest that PostgreSQL has reported. They are consecutive within a transaction.
	subtransactionID int
}

type step struct {
	label int
	sql   string
	// interval is shared by the steps between one start and stop.
	*interval
}

// interval holds what counts only once tracing is stopped. After an error, it never is.
type interval struct {
	initial    counters
	labels     []int
	scanCounts map[*Scan]int64
	// discardingCount is the number of calls of QueueDiscardingSubtransaction.
	discardingCount int
}

// counters is the result of pgland.get_trace_counters.
type counters struct {
	Cursors               []string         `json:"cursors"`
	ScanCounts            map[uint32]int64 `json:"scan_counts"`
	UncapturedWriteCounts map[uint32]int64 `json:"uncaptured_write_counts"`

	subtransactionID int
}

// NewRecorder returns a recorder for the transaction with this secret. The
// connection's OnNotice must be [HandleNotice].
func NewRecorder(connection *pgconn.PgConn, secret string, countsScans bool) *Recorder {
	return &Recorder{
		Trace:      Trace{Labels: map[int]bool{}, ScanCounts: map[uint32]int64{}, UndoneWriteCounts: map[uint32]int64{}},
		connection: connection, secret: secret, countsScans: countsScans, queries: map[string]*Query{},
	}
}

// HandleNotice passes plans to the connection's recorder. RAISE cannot set a notice's source file.
func HandleNotice(connection *pgconn.PgConn, notice *pgconn.Notice) {
	recorder, _ := connection.CustomData()[recorderKey].(*Recorder)
	switch {
	case recorder == nil:
	case notice.File == "auto_explain.c" && recorder.step != nil:
		_, text, _ := strings.Cut(notice.Message, "\n")
		recorder.addPlan(text, notice.Where)
	case notice.File == "xact.c":
		_, numbers, _ := strings.Cut(notice.Message, "xid/subid/cid: ")
		var transactionID, subtransactionID int
		_, _ = fmt.Sscanf(numbers, "%d/%d", &transactionID, &subtransactionID) // Another message leaves 0.
		recorder.subtransactionID = max(recorder.subtransactionID, subtransactionID)
	}
}

// QueueStep attributes the statements that follow in batch to label. sql is the
// text of the step itself. The same batch needs a later call of QueueStop.
func (r *Recorder) QueueStep(batch *pgx.Batch, label int, sql string) {
	if r.openBatch != batch {
		r.openBatch = batch
		r.queueStart(batch)
	}
	// The previous statement ends when this one is bound.
	batch.Queue(`SELECT`).Exec(func(pgconn.CommandTag) error {
		r.step = &step{label: label, sql: sql, interval: r.step.interval}
		r.step.labels = append(r.step.labels, label)
		return nil
	})
}

func (r *Recorder) queueStart(batch *pgx.Batch) {
	batch.Queue(`SELECT`).Exec(func(pgconn.CommandTag) error {
		r.connection.CustomData()[recorderKey] = r
		return nil
	})
	r.queueCounters(batch, func(initial counters) { r.step = &step{interval: &interval{initial: initial}} })
	batch.Queue(`SELECT pgland.set_tracing($1, true)`, r.secret)
}

// QueueDiscardingSubtransaction announces that the current step starts one subtransaction
// of pgland's own, after whose error nothing depends on what it has read.
func (r *Recorder) QueueDiscardingSubtransaction(batch *pgx.Batch) {
	if r.openBatch != batch {
		return
	}
	batch.Queue(`SELECT`).Exec(func(pgconn.CommandTag) error {
		r.step.discardingCount++
		return nil
	})
}

// QueueStop ends the tracing that QueueStep has started in batch, if any.
func (r *Recorder) QueueStop(batch *pgx.Batch) {
	if r.openBatch != batch {
		return
	}
	r.openBatch = nil
	batch.Queue(`SELECT pgland.set_tracing($1, false)`, r.secret)
	r.queueCounters(batch, func(final counters) {
		r.addInterval(r.step.interval, final)
		r.step = nil
		delete(r.connection.CustomData(), recorderKey)
	})
}

func (r *Recorder) queueCounters(batch *pgx.Batch, use func(counters)) {
	batch.Queue(`SELECT pgland.get_trace_counters($1, $2)`, r.secret, r.countsScans).QueryRow(func(row pgx.Row) error {
		var current counters
		err := row.Scan(&current)
		if err == nil {
			current.subtransactionID = r.subtransactionID
			use(current)
		}
		return err
	})
}

func (r *Recorder) addInterval(finished *interval, final counters) {
	initial := finished.initial
	if finished.scanCounts == nil { // QueueStep's own query has a plan.
		r.Failure = "the module auto_explain is not installed"
	}
	if slices.ContainsFunc(final.Cursors, func(name string) bool { return !slices.Contains(initial.Cursors, name) }) {
		r.Failure = "a cursor was left open"
	}
	for _, label := range finished.labels {
		r.Labels[label] = true
	}
	for scan, count := range finished.scanCounts {
		scan.Count += count
	}
	for oid, count := range final.ScanCounts {
		r.ScanCounts[oid] += count - initial.ScanCounts[oid]
	}
	for oid, count := range final.UncapturedWriteCounts {
		r.UndoneWriteCounts[oid] += count - initial.UncapturedWriteCounts[oid]
	}
	subtransactionCount := final.subtransactionID - initial.subtransactionID - ownSubtransactionCount - finished.discardingCount
	r.SubtransactionCount += subtransactionCount
	if subtransactionCount < 0 || subtransactionCount > 0 && !r.countsScans {
		r.Failure = "the subtransactions cannot be accounted for"
	}
}

func (r *Recorder) addPlan(text, callStack string) {
	if r.step.scanCounts == nil {
		r.step.scanCounts = map[*Scan]int64{}
	}
	if r.Failure != "" || len(r.step.labels) == 0 || strings.HasPrefix(text, capturePrefix) {
		return
	}
	query, err := parsePlan(text, callStack, r.step.sql)
	if err != nil {
		r.Failure = err.Error()
		return
	}
	if query == nil {
		return
	}
	query.Label = r.step.label
	merged := r.findShape(query)
	for index, scan := range query.Scans {
		r.step.scanCounts[merged.Scans[index]] += scan.searchCount
	}
	for index, condition := range query.Conditions {
		r.byteCount += merged.Conditions[index].addInstance(condition.literals)
	}
	for index, value := range query.CollidingValues {
		r.byteCount += merged.CollidingValues[index].addInstance(value)
	}
	if len(r.Queries) > maxQueryCount || r.byteCount > maxByteCount {
		r.Failure = "the proposal executes too many different statements"
	}
}

// findShape returns the recorded query that differs from query only in its literals. It records query if there is none.
func (r *Recorder) findShape(query *Query) *Query {
	shape, _ := json.Marshal(query) //nolint:errchkjson // A Query has only strings, integers and booleans.
	if r.queries[string(shape)] == nil {
		r.queries[string(shape)] = query
		r.Queries = append(r.Queries, query)
		r.byteCount += len(shape)
	}
	return r.queries[string(shape)]
}
