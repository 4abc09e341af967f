package landing

import "github.com/jackc/pgx/v5"

// canObserveSavepoints reports whether the proposal's writes must have the top-level transaction ID, as they do in psql.
func (l *Landing) canObserveSavepoints() bool {
	return l.keepsOrder || l.request.Evidence.Footprint.CanObserveSavepoints()
}

// queueRowLocks calls queueLocks, which can leave a savepoint open, and releases that if the proposal can observe it.
// The locks then keep a subtransaction's ID, which satisfies invariant 4 of package fence.
func (l *Landing) queueRowLocks(batch *pgx.Batch, queueLocks func()) {
	if l.canObserveSavepoints() {
		batch.Queue(`SAVEPOINT pgland_row_locks`)
		defer batch.Queue(`RELEASE SAVEPOINT pgland_row_locks`)
	}
	queueLocks()
}
