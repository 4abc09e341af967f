package primary

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"
)

// ConfirmAwaitedWrite executes batch and proves it durable, but commits it only if the caller still waits for
// it then. A batch that a partition has delayed therefore cannot revert what its user has since done through
// another server. Nor can a delayed COMMIT, because the later write waits for its row locks.
func (p *Pool) ConfirmAwaitedWrite(ctx context.Context, batch *pgx.Batch) error {
	connection, err := p.Acquire(ctx)
	if err != nil {
		return err
	}
	defer connection.Release()
	queries := slices.Concat([]*pgx.QueuedQuery{{SQL: `SET LOCAL synchronous_commit = off`}}, batch.QueuedQueries)
	err = pgx.BeginFunc(ctx, connection, func(transaction pgx.Tx) error {
		return transaction.SendBatch(ctx, &pgx.Batch{QueuedQueries: queries}).Close()
	})
	if err != nil {
		return err
	}
	return p.Confirm(ctx, connection.Conn())
}
