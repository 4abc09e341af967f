package execution

import (
	"context"

	"github.com/jackc/pgx/v5"
)

// CheckDeferredConstraints checks the deferred foreign keys of the rows written so far, and
// runs the deferred triggers of the root tables rootOIDs. A trace includes their reads.
func (t *Transaction) CheckDeferredConstraints(ctx context.Context, rootOIDs []uint32) error {
	batch := &pgx.Batch{}
	t.tracer.QueueDeferredTriggers(batch)
	queueStep(batch, boundStep{sql: `SELECT pgland.check_deferred_constraints($1)`, arguments: []any{rootOIDs}, description: "a deferred constraint or trigger"}, discardRows)
	t.tracer.QueueStop(batch)
	return t.Send(ctx, batch)
}
