package execution

import (
	"cmp"
	"context"
	"crypto/rand"
	"math"
	mathrand "math/rand/v2"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/vault"
	"github.com/pgland/pgland/model"
)

// Options selects what a Transaction observes beyond its result.
type Options struct {
	// RecordsAccesses fills Outcome.AccessedTables. It costs time for each
	// table of the database.
	RecordsAccesses bool
	// RecordsRows fills Outcome.RowLocks and the rows of Outcome.Writes.
	RecordsRows bool
	// RecordsKeys fills Outcome.UpdatedKeys.
	RecordsKeys bool
	// WatchKey, unless it is 0, is an advisory lock to hold until the transaction ends.
	WatchKey int64
	// ValidateEffect returns an error for an effect that cannot be delivered.
	ValidateEffect func(model.Effect) error
	// Cipher encrypts what a landing stores. A rehearsal needs none.
	Cipher *vault.Cipher
}

// NewWatchKey returns a value for Options.WatchKey.
func NewWatchKey() int64 {
	return 1 + mathrand.Int64N(math.MaxInt64)
}

// Transaction is one execution of a Program.
type Transaction struct {
	// Secret authorizes calls of pgland's privileged SQL functions.
	Secret string
	// StartedAt is the value of now().
	StartedAt time.Time

	session *Session
	program *Program
	options Options

	audit        audit
	capture      capture
	images       *ImageRecorder
	effects      effectSet
	checks       map[int]model.CheckResult
	durations    map[Step]time.Duration
	replacements map[Step]boundStep
	preludes     map[Step][]func(*pgx.Batch)
	// queuedEffectCounts is by destination.
	queuedEffectCounts map[string]int
	// markTime and markWriteCount are the database's clock and the number of
	// captured writes at the most recent mark.
	markTime       time.Time
	markWriteCount int64
}

// Begin starts a transaction. It returns ErrSchemaChanged if
// program's catalog is outdated. The caller ends the transaction in any case.
func (s *Session) Begin(ctx context.Context, program *Program, options Options) (*Transaction, error) {
	transaction := &Transaction{
		Secret: rand.Text(), session: s, program: program, options: options, images: NewImageRecorder(program), queuedEffectCounts: map[string]int{},
		checks: map[int]model.CheckResult{}, durations: map[Step]time.Duration{}, replacements: map[Step]boundStep{},
		preludes: map[Step][]func(*pgx.Batch){},
	}
	batch := &pgx.Batch{}
	batch.Queue(`BEGIN ISOLATION LEVEL READ COMMITTED`)
	batch.Queue(`SELECT pgland.begin_execution($1, $2), pg_catalog.now()`, transaction.Secret, cmp.Or(options.WatchKey, NewWatchKey())).
		QueryRow(func(row pgx.Row) error { return row.Scan(nil, &transaction.StartedAt) })
	transaction.queueAuditBaseline(batch)
	return transaction, transaction.Send(ctx, batch)
}

// QueueSteps adds steps to batch, with the queries that observe and audit them.
// Over all calls, each statement comes once and in order. A query that comes
// again adds its rows to those that it has returned.
func (t *Transaction) QueueSteps(batch *pgx.Batch, steps []Step) {
	var statements, queries []Step
	for _, step := range steps {
		if step.Kind == StepStatement {
			statements = append(statements, step)
		} else {
			queries = append(queries, step)
		}
	}
	if len(statements) > 0 {
		t.queueMark(batch, nil, statements[0].Index)
		for _, step := range statements {
			for _, queuePrelude := range t.preludes[step] {
				queuePrelude(batch)
			}
			t.queueStep(batch, step, discardRows)
			t.queueMark(batch, func() Step { return step }, step.Index+1)
			if step.Index == len(t.program.File.Statements)-1 {
				t.queueDeferredTriggers(batch)
				// The statement that wrote the most has probably queued the most.
				t.queueMark(batch, t.findSlowestStatement, step.Index+1)
			}
		}
		t.queueCapture(batch)
	}
	if len(queries) > 0 {
		t.queueMark(batch, nil, -1)
		for _, step := range queries {
			if step.Kind == StepCheck {
				t.queueStep(batch, step, func(rows pgx.Rows) error { return t.readCheck(step.Index, rows) })
			} else {
				t.queueStep(batch, step, func(rows pgx.Rows) error { return t.readEffects(step, rows) })
			}
			t.queueMark(batch, func() Step { return step }, -1)
		}
	}
	t.queueAudit(batch)
}

// QueueWarmUp loads the caches that steps on these tables will need, and runs
// none of the proposal's code.
func (t *Transaction) QueueWarmUp(batch *pgx.Batch, tableOIDs []uint32) {
	batch.Queue(`SELECT pg_catalog.pg_total_relation_size(oid), pg_catalog.pg_relation_is_updatable(oid, true) FROM pg_catalog.unnest($1::pg_catalog.oid[]) oid`, tableOIDs)
	t.queueCapture(batch)
	t.queueAudit(batch)
}

// ReplaceQuery makes later calls of QueueSteps execute sql for a check or an
// effect query.
func (t *Transaction) ReplaceQuery(step Step, sql string, arguments ...any) {
	bound := t.program.steps[step]
	bound.sql, bound.arguments = sql, arguments
	t.replacements[step] = bound
}

// PrecedeStep makes QueueSteps call queuePrelude just before it queues a statement.
// The queries of queuePrelude must write no row.
func (t *Transaction) PrecedeStep(step Step, queuePrelude func(*pgx.Batch)) {
	t.preludes[step] = append(t.preludes[step], queuePrelude)
}

// GetCaptureNumber returns the number of the last write that was sent.
func (t *Transaction) GetCaptureNumber() int64 { return t.capture.lastNumber }

// Send executes batch in one round trip, up to its first error.
func (t *Transaction) Send(ctx context.Context, batch *pgx.Batch) error {
	return translateError(t.translateEffectConflict(t.session.connection.SendBatch(ctx, batch).Close()))
}

func (t *Transaction) queueStep(batch *pgx.Batch, step Step, readRows func(pgx.Rows) error) {
	bound, isReplaced := t.replacements[step]
	if !isReplaced {
		bound = t.program.steps[step]
	}
	batch.Queue(bound.sql, bound.arguments...).Query(func(rows pgx.Rows) error {
		if err := readRows(rows); err != nil {
			return err
		}
		return translateStepError(rows.Err(), bound)
	})
}

// queueDeferredTriggers runs now what COMMIT would run, so that the checks see
// its writes and nothing of the proposal's is left to run after them.
func (t *Transaction) queueDeferredTriggers(batch *pgx.Batch) {
	batch.Queue(`SELECT pgland.run_deferred_triggers()`).Query(func(rows pgx.Rows) error {
		rows.Close()
		return translateStepError(rows.Err(), boundStep{description: "a deferred constraint or trigger"})
	})
}

func (t *Transaction) findSlowestStatement() Step {
	slowest := Step{Kind: StepStatement}
	for step, duration := range t.durations {
		if step.Kind == StepStatement && duration > t.durations[slowest] {
			slowest = step
		}
	}
	return slowest
}

// markQuery's counter, unlike the label, is out of the proposal's reach.
const markQuery = `SELECT pg_catalog.date_part('epoch', pg_catalog.clock_timestamp()),
	pg_catalog.pg_stat_get_xact_tuples_inserted('pgland.captured_rows'::pg_catalog.regclass), pg_catalog.set_config('pgland.statement_index', $1, true)`

// queueMark adds the time since the last mark to the step that getFinished
// returns, unless that is nil, and labels the rows that are written next. It
// refuses the proposal if that step is a query and has written a row.
func (t *Transaction) queueMark(batch *pgx.Batch, getFinished func() Step, nextStatementIndex int) {
	batch.Queue(markQuery, strconv.Itoa(nextStatementIndex)).QueryRow(func(row pgx.Row) error {
		var seconds float64
		previousTime, previousWriteCount := t.markTime, t.markWriteCount
		if err := row.Scan(&seconds, &t.markWriteCount, nil); err != nil {
			return err
		}
		if t.markTime = time.UnixMicro(int64(seconds * 1e6)); getFinished == nil {
			return nil
		}
		step := getFinished()
		t.durations[step] += t.markTime.Sub(previousTime)
		if description, line := t.program.Describe(step); step.Kind != StepStatement && t.markWriteCount != previousWriteCount {
			return &model.Refusal{
				Reason: model.ReasonUnsupported, Line: line,
				Message: description + " called a function that wrote to a table", Hint: "Move the write into the change section.",
			}
		}
		return nil
	})
}

func discardRows(rows pgx.Rows) error {
	rows.Close()
	return nil
}

// StopRecording turns off RecordsAccesses and RecordsRows for later steps.
func (t *Transaction) StopRecording() {
	t.options.RecordsAccesses, t.options.RecordsRows = false, false
}
