package api

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/primary"
)

// listPreparedTransactionProblems describes the oldest prepared transaction that has held the commit gate
// for over 5 seconds. It omits the gid, which can contain the application's data. It reads pg_locks,
// which briefly stops the lock manager, only if a prepared transaction is that old.
func listPreparedTransactionProblems(ctx context.Context, pool *primary.Pool) ([]string, error) {
	rows, _ := pool.Query(ctx, `
		WITH locks AS MATERIALIZED (SELECT virtualtransaction, transactionid, relation FROM pg_locks WHERE pid IS NULL)
		SELECT format('prepared transaction %s has held the commit gate for %s, so no landing can close it: '
		  'find it in pg_prepared_xacts, and have its transaction manager commit it or roll it back', transaction, date_trunc('second', now() - prepared))
		FROM pg_prepared_xacts
		WHERE CASE WHEN database = current_database() AND prepared < now() - interval '5 seconds' THEN transaction = ANY (ARRAY(
		  SELECT own.transactionid FROM locks own JOIN locks gate USING (virtualtransaction) WHERE gate.relation = 'pgland.gate'::regclass)) END
		ORDER BY prepared LIMIT 1`)
	return pgx.CollectRows(rows, pgx.RowTo[string])
}
