package execution

import (
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/model"
)

// Part is one execution of a step, or of some of its rows.
//
// The parts of one statement must not write a row twice unless the statement
// itself would. The parts of a query add their rows to each other.
type Part struct {
	Step Step
	// SQL is empty for the step as written. Otherwise an error in it is a [*RewriteError].
	SQL string
	// IsSmall says that the part writes at most a few hundred rows, although its statement writes more.
	IsSmall bool
	// IsAuxiliary says that SQL is a query of pgland, and executes nothing of the step.
	IsAuxiliary bool
	// QueueLocks, if set, queues the row locks that precede the part. They are not traced.
	QueueLocks func(*pgx.Batch)
	// ReadRows, if set, receives the result of a statement.
	ReadRows func(pgx.Rows) error
}

// QueueSteps is QueueParts for steps as written. Over all calls, each statement
// comes once and in order.
func (t *Transaction) QueueSteps(batch *pgx.Batch, steps []Step) {
	parts := make([]Part, len(steps))
	for index, step := range steps {
		parts[index] = Part{Step: step}
	}
	t.QueueParts(batch, parts, slices.Contains(steps, Step{StepStatement, len(t.program.File.Statements) - 1}))
}

// QueueParts adds the statements among parts to batch, then the queries, with the
// SQL that observes and audits them. With isEndOfChange, the deferred triggers
// follow the statements. Only one call for each batch can have statements.
func (t *Transaction) QueueParts(batch *pgx.Batch, parts []Part, isEndOfChange bool) {
	if t.isRestored {
		t.isRestored = false
		t.session.queuePlanDiscard(batch)
		t.QueueOwnWrites(batch)
	}
	t.queueTimingCheck(batch, false)
	statements := slices.DeleteFunc(slices.Clone(parts), func(part Part) bool { return part.Step.Kind != StepStatement })
	queries := slices.DeleteFunc(slices.Clone(parts), func(part Part) bool { return part.Step.Kind == StepStatement })
	if len(statements) > 0 || isEndOfChange {
		t.queueStatements(batch, statements, isEndOfChange)
	}
	if len(queries) > 0 {
		t.queueMark(batch, nil, -1)
	}
	for _, part := range queries {
		if part.Step.Kind == StepCheck {
			t.queuePart(batch, part, func(rows pgx.Rows) error { return t.readCheck(part.Step.Index, rows) })
		} else {
			t.queuePart(batch, part, func(rows pgx.Rows) error { return t.readEffects(part.Step, rows) })
		}
		t.queueMark(batch, func() Step { return part.Step }, -1)
	}
	t.tracer.QueueStop(batch)
	t.queueEpilogue(batch, len(queries) > 0)
	t.queueTimingCheck(batch, true)
	t.queueAudit(batch)
}

func (t *Transaction) queueStatements(batch *pgx.Batch, statements []Part, isEndOfChange bool) {
	// The writes of deferred triggers have the index that follows the last statement's.
	getStatementIndex := func(partIndex int) int {
		if partIndex < len(statements) {
			return statements[partIndex].Step.Index
		}
		return len(t.program.File.Statements)
	}
	clear(t.filledImages)
	t.queueMark(batch, nil, getStatementIndex(0))
	previousIndex := -1
	for index, part := range statements {
		t.queueFunctionSwitch(batch, previousIndex, part.Step.Index)
		previousIndex = part.Step.Index
		t.queuePart(batch, part, func(rows pgx.Rows) error { return t.readStatementResult(part.Step.Index, rows) })
		t.queueMark(batch, func() Step { return part.Step }, getStatementIndex(index+1))
	}
	t.queueFunctionSwitch(batch, previousIndex, -1)
	if isEndOfChange {
		t.queueDeferredTriggers(batch)
		// The statement that wrote the most has probably queued the most.
		t.queueMark(batch, t.findSlowestStatement, -1)
	}
	t.tracer.QueueStop(batch)
	t.queueCapture(batch)
}

func (t *Transaction) queuePart(batch *pgx.Batch, part Part, readRows func(pgx.Rows) error) {
	bound := t.program.steps[part.Step]
	if part.SQL == "" {
		t.queueImageTables(batch, bound)
	} else {
		bound.sql = part.SQL
		bound.rewrittenStep = &part.Step
	}
	switch {
	case part.ReadRows != nil:
		readRows = part.ReadRows
	case part.Step.Kind == StepEffect:
		readRows = t.session.limitValues(MaxEffectBytes, readRows)
	default:
		readRows = t.session.limitValues(maxReportedValueBytes, readRows)
	}
	if part.QueueLocks != nil {
		t.tracer.QueueStop(batch)
		part.QueueLocks(batch)
	}
	queueRowCapture := t.queueStatementCapture(batch, part)
	defer queueRowCapture()
	var statement proposal.Statement
	if part.Step.Kind == StepStatement && !part.IsAuxiliary {
		statement = t.program.File.Statements[part.Step.Index]
	}
	if statement.IsInternalDDL && bound.sql == statement.SQL {
		t.tracer.QueueStop(batch)
		t.queueInternalDDL(batch, bound)
		return
	}
	t.tracer.QueueStep(batch, part.Step.GetOrigin(), bound.sql)
	t.queueUserCode(batch, bound, t.countCreatedTableWrites(statement.CreatedTableWrite, readRows))
}

func queueStep(batch *pgx.Batch, bound boundStep, readRows func(pgx.Rows) error) {
	batch.Queue(bound.sql, bound.arguments...).Query(func(rows pgx.Rows) error {
		err := readRows(rows)
		if err != nil {
			return err
		}
		return translateStepError(rows.Err(), bound)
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

// markQuery's counter, unlike the label, is out of the proposal's reach. Its time is an integer, whose text no setting changes.
const markQuery = `SELECT pg_catalog.int8(pg_catalog.float8mul(pg_catalog.date_part('epoch', pg_catalog.clock_timestamp()), 1000000)),
	pg_catalog.pg_stat_get_xact_tuples_inserted('pgland.captured_rows'::pg_catalog.regclass), pg_catalog.set_config('pgland.statement_index', $1, true)`

// queueMark adds the time since the last mark to the step that getFinished
// returns, unless that is nil, and labels the rows that are written next. It
// refuses the proposal if that step is a query and has written a row.
func (t *Transaction) queueMark(batch *pgx.Batch, getFinished func() Step, nextStatementIndex int) {
	batch.Queue(markQuery, strconv.Itoa(nextStatementIndex)).QueryRow(func(row pgx.Row) error {
		var microseconds int64
		previousTime, previousWriteCount := t.markTime, t.markWriteCount
		if err := row.Scan(&microseconds, &t.markWriteCount, nil); err != nil {
			return err
		}
		if t.markTime = time.UnixMicro(microseconds); getFinished == nil {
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
