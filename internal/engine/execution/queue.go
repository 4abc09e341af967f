package execution

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/engine/updatequeue"
)

// replacementWriteCount is the number of pgland's rows that pgland.replace_functions writes.
const replacementWriteCount = 2

// SetQueue makes p, a new program of the result of queue.ExtendFile with the Overwrites.Analysis
// of the original file, use queue. It does nothing if queue is nil.
func (p *Program) SetQueue(queue *updatequeue.Queue) {
	if queue == nil {
		return
	}
	p.Queue = queue
	p.Overwrites.Analysis = p.Overwrites.Analysis.InsertStatements(queue.LastIndex, len(queue.Tables))
	for index := range p.File.Statements {
		step := Step{StepStatement, index}
		bound := p.steps[step]
		if queue.GetReplayedOID(index) != 0 {
			bound.sql = updatequeue.FormatReplay(queue.GetReplayedOID(index), [][]*string{}, true)
		} else if queue.Blocks[index] != "" {
			bound.sql = queue.Blocks[index]
		}
		p.steps[step] = bound
	}
}

// ContinueWith returns an execution of program, which has a queue, in the database
// transaction of t. That must be in its state before the first step.
func (t *Transaction) ContinueWith(ctx context.Context, program *Program) (*Transaction, error) {
	next := &Transaction{Secret: t.Secret, StartedAt: t.StartedAt, session: t.session, program: program, options: t.options, observations: newObservations(program)}
	next.hasDeferrableTriggers = t.hasDeferrableTriggers
	next.options.RecordsRows = true
	next.options.RecordsKeys = true
	batch := &pgx.Batch{}
	next.queueSetup(batch)
	return next, next.Send(ctx, batch)
}

// queueFunctionSwitch replaces the queue's functions if the statement at nextIndex needs
// that and the one at previousIndex did not, and restores them in the opposite case. -1
// stands for the start and the end of a batch. Once every replay has begun, none needs it.
func (t *Transaction) queueFunctionSwitch(batch *pgx.Batch, previousIndex, nextIndex int) {
	queue := t.program.Queue
	if queue == nil || len(t.summedCounts) == len(queue.Tables) {
		return
	}
	if len(t.summedCounts) > 0 && queue.IsFilledBy(nextIndex) {
		batch.Queue(`DO $$ BEGIN RAISE 'a statement fills the update queue after a replay has begun'; END $$`)
	}
	if queue.GetReplayedOID(nextIndex) != 0 {
		t.summedCounts[queue.GetReplayedOID(nextIndex)] += 0 // The entry shows that this replay has begun.
	}
	isEnding := queue.IsFilledBy(previousIndex)
	if isEnding == queue.IsFilledBy(nextIndex) {
		return
	}
	t.tracer.QueueStop(batch)
	step := boundStep{sql: updatequeue.CheckSQL, arguments: []any{isEnding}, description: "the update queue"}
	if queue.CatchesErrors {
		queueStep(batch, step, discardRows)
	}
	switch {
	case len(queue.Functions) == 0:
	case isEnding:
		batch.Queue(`SELECT pgland.restore_functions($1)`, t.Secret)
	default:
		step.sql = `SELECT pgland.replace_functions($1, $2)`
		step.arguments = []any{t.Secret, queue.EncodeFunctions()}
		queueStep(batch, step, func(rows pgx.Rows) error {
			t.audit.protectedWriteCount += replacementWriteCount
			return discardRows(rows)
		})
	}
}

// readStatementResult counts the updates that the statement at index has summed into others.
func (t *Transaction) readStatementResult(index int, rows pgx.Rows) error {
	defer rows.Close()
	oid := t.program.Queue.GetReplayedOID(index)
	if oid == 0 || !rows.Next() {
		return nil
	}
	var summedCount int64
	err := rows.Scan(&summedCount)
	t.summedCounts[oid] += summedCount
	return err
}
