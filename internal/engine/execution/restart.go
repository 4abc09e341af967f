package execution

import (
	"context"

	"github.com/jackc/pgx/v5"
)

// Restart rolls t back, and makes it a new execution of its program, which has a later now(). It
// replaces a savepoint for a program that can observe one.
func (t *Transaction) Restart(ctx context.Context) error {
	t.session.Rollback(ctx)
	restarted, err := t.session.Begin(ctx, t.program, t.options)
	if err != nil {
		return err
	}
	*t = *restarted
	if !t.options.IsRehearsal {
		return nil
	}
	batch := &pgx.Batch{}
	t.QueuePermissions(batch, t.program.isOpaque())
	return t.Send(ctx, batch)
}
