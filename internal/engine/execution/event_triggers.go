package execution

import "github.com/jackc/pgx/v5"

// DisableEventTriggersSQL lets a runner's transaction that is not an execution create pgland's temporary
// objects without firing event triggers. It must be a query of its own, before the transaction's first write.
const DisableEventTriggersSQL = `SELECT pgland.set_event_triggers(NULL, false)`

// queueInternalDDL queues bound, which creates pgland's temporary objects, with event triggers disabled.
func (t *Transaction) queueInternalDDL(batch *pgx.Batch, bound boundStep) {
	const setEventTriggersSQL = `SELECT pgland.set_event_triggers($1, $2)`
	batch.Queue(setEventTriggersSQL, t.Secret, false)
	queueStep(batch, bound, discardRows)
	batch.Queue(setEventTriggersSQL, t.Secret, true)
}
