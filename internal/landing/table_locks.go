package landing

import "github.com/jackc/pgx/v5"

// queueFileLocks takes the locks of the file's LOCK statements. The gate waits only for transactions
// that are committing. These locks also wait for the open ones, as they would in psql.
func (a *attempt) queueFileLocks(batch *pgx.Batch) {
	if len(a.request.File.TableLocks) == 0 {
		return
	}
	// PostgreSQL cancels an autovacuum in the deadlock check of the session that it blocks.
	const detectionSQL = `SELECT pgland.set_deadlock_detection($1, $2)`
	batch.Queue(detectionSQL, a.transaction.Secret, true)
	for _, lock := range a.request.File.TableLocks {
		schemaNames := a.program.Catalog.SearchPath
		if lock.Schema != "" {
			schemaNames = []string{lock.Schema}
		} else if a.request.Evidence.Footprint.ChangesMeaning {
			schemaNames = nil
		}
		a.guard.QueueActivity(batch, "taking the lock of LOCK TABLE")
		batch.Queue(`SELECT pgland.lock_named_table($1, $2, $3, $4)`, schemaNames, lock.Table, lock.IncludesChildren, lock.Mode)
	}
	batch.Queue(detectionSQL, a.transaction.Secret, false)
}
