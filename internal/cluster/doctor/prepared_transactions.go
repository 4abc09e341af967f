package doctor

import (
	"context"

	"github.com/jackc/pgx/v5"
)

// checkPreparedTransactions finds the oldest prepared transaction that has held the commit gate
// for over 5 seconds. It omits the gid, which can contain the application's data. It reads pg_locks,
// which briefly stops the lock manager, only if a prepared transaction is that old.
// It does nothing if an administrator has revoked the access to either view.
func (i *inspection) checkPreparedTransactions(ctx context.Context) error {
	var canRead bool
	err := i.pool.QueryRow(ctx, `SELECT has_table_privilege('pg_prepared_xacts', 'SELECT') AND has_function_privilege('pg_prepared_xact()', 'EXECUTE')
		AND has_table_privilege('pg_locks', 'SELECT') AND has_function_privilege('pg_lock_status()', 'EXECUTE')`).Scan(&canRead)
	if err != nil || !canRead {
		return err
	}
	rows, _ := i.pool.Query(ctx, `
		WITH locks AS MATERIALIZED (SELECT virtualtransaction, transactionid, relation FROM pg_locks WHERE pid IS NULL)
		SELECT format('prepared transaction %s has held the commit gate for %s, so no landing can close it', transaction, date_trunc('second', now() - prepared))
		FROM pg_prepared_xacts
		WHERE CASE WHEN database = current_database() AND prepared < now() - interval '5 seconds' THEN transaction = ANY (ARRAY(
		  SELECT own.transactionid FROM locks own JOIN locks gate USING (virtualtransaction) WHERE gate.relation = 'pgland.gate'::regclass)) END
		ORDER BY prepared LIMIT 1`)
	messages, err := pgx.CollectRows(rows, pgx.RowTo[string])
	for _, message := range messages {
		i.addFinding("prepared_transactions", LevelError, message, "Find it in pg_prepared_xacts, and have its transaction manager commit it or roll it back.")
	}
	return err
}
