package execution

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/model"
)

// deferredDescription names the deferred triggers in a refusal.
const deferredDescription = "a deferred constraint or trigger"

func (t *Transaction) queueDeferredTriggerSetup(batch *pgx.Batch) {
	batch.Queue(`SELECT pgland.prepare_deferred_triggers()`).QueryRow(func(row pgx.Row) error { return row.Scan(&t.hasDeferrableTriggers) })
}

// queueTimingCheck precedes the proposal's code, or follows it if isEnd, to detect its SET CONSTRAINTS.
func (t *Transaction) queueTimingCheck(batch *pgx.Batch, isEnd bool) {
	if t.hasDeferrableTriggers {
		batch.Queue(`SELECT pgland.track_constraint_timing($1)`, isEnd)
	}
}

// queueDeferredTriggers runs now what COMMIT would run, in the same order, so that the checks see its writes.
func (t *Transaction) queueDeferredTriggers(batch *pgx.Batch) {
	t.hasEndedChange = true
	t.tracer.QueueDeferredTriggers(batch)
	t.queueUserCode(batch, boundStep{sql: `SELECT pgland.run_deferred_triggers()`, description: deferredDescription}, discardRows)
}

// queueEpilogue runs the last of a batch's SQL that can invoke the user's code: the description of
// the changed objects, and the triggers that it or a query has deferred. Neither may write a row.
func (t *Transaction) queueEpilogue(batch *pgx.Batch, hasQueries bool) {
	if t.canChangeObjects {
		t.queueMark(batch, nil, -1)
		t.queueObjectChanges(batch)
	} else if !t.hasEndedChange || !hasQueries {
		return
	}
	if t.hasEndedChange {
		t.queueUserCode(batch, boundStep{sql: `SELECT pgland.fire_pending_triggers()`, description: deferredDescription}, discardRows)
	}
	batch.Queue(markQuery, "-1").QueryRow(func(row pgx.Row) error {
		var writeCount int64
		if err := row.Scan(nil, &writeCount, nil); err != nil || writeCount == t.markWriteCount {
			return err
		}
		return &model.Refusal{
			Reason:  model.ReasonUnsupported,
			Message: "a deferred trigger or an index expression wrote to a table after the end of the change", Hint: "Move the write into the change section.",
		}
	})
}

// QueueLateWriteCheck follows the verdict, and precedes COMMIT. It fails the transaction if a pending trigger writes a row.
func (*Transaction) QueueLateWriteCheck(batch *pgx.Batch) {
	batch.Queue(`SELECT pgland.reject_late_writes()`)
}

// CheckDeferredConstraints checks the deferred foreign keys of the rows written so far, and
// runs the deferred triggers of the root tables rootOIDs. A trace includes their reads.
func (t *Transaction) CheckDeferredConstraints(ctx context.Context, rootOIDs []uint32) error {
	batch := &pgx.Batch{}
	t.tracer.QueueConstraintCheck(batch)
	t.queueUserCode(batch, boundStep{sql: `SELECT pgland.check_deferred_constraints($1)`, arguments: []any{rootOIDs}, description: deferredDescription}, discardRows)
	t.tracer.QueueStop(batch)
	return t.Send(ctx, batch)
}
