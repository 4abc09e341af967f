package execution

import (
	"context"
	"crypto/rand"

	"github.com/jackc/pgx/v5"
)

// WarmUp calls pgland.warm_up_session, in one round trip. The session must be outside a transaction.
func (s *Session) WarmUp(ctx context.Context) error {
	defer s.Rollback(ctx)
	batch := &pgx.Batch{}
	batch.Queue(`BEGIN ISOLATION LEVEL READ COMMITTED`)
	batch.Queue(`SELECT pgland.warm_up_session($1, $2)`, rand.Text(), NewWatchKey())
	batch.Queue(`ROLLBACK`)
	return translateError(s.connection.SendBatch(ctx, batch).Close())
}
