package landing

import (
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/execution"
)

// maxKeysPerEarlyLock keeps each array small: the watchdog cannot interrupt its parsing.
const maxKeysPerEarlyLock = 250

// queueInSubtransaction gives the row locks that queueLocks takes a transaction ID
// other than that of the updates that follow.
//
// PostgreSQL marks a transaction as aborted before it stops being in progress. An
// UPDATE that arrives in between does not wait for an aborted updater in the row's
// multixact, keeps it as a member, and fails with "new multixact has more than one
// updating member". It does wait for a locking member, and a lock remains a member
// of its own only under another ID. See journal/customer-errors.md.
func queueInSubtransaction(batch *pgx.Batch, queueLocks func()) {
	batch.Queue(`SAVEPOINT pgland_row_locks`)
	queueLocks()
	batch.Queue(`RELEASE SAVEPOINT pgland_row_locks`)
}

// prepareEarlyLocks locks the rows that early statements are expected to update,
// just before the first statement that updates their table. It is limited to tables
// that a foreign key references, whose checks create the multixacts. One
// subtransaction per statement could overflow the backend's cache of 64, which
// slows every snapshot, also on standbys.
func (a *attempt) prepareEarlyLocks() {
	keysByTable, firstSteps := map[*catalog.Table][][]string{}, map[*catalog.Table]execution.Step{}
	for _, updated := range a.updatedKeys {
		step, table := execution.Step{Kind: execution.StepStatement, Index: updated.StatementIndex}, a.program.Catalog.GetTable(updated.TableOID)
		if !slices.Contains(a.plan.early, step) || !isReferenced(a.program.Catalog, table) {
			continue
		}
		if first, exists := firstSteps[table]; !exists || step.Index < first.Index {
			firstSteps[table] = step
		}
		keysByTable[table] = append(keysByTable[table], a.omitDeferredKeys(updated)...)
	}
	for table, keys := range keysByTable {
		a.transaction.PrecedeStep(firstSteps[table], func(batch *pgx.Batch) {
			queueInSubtransaction(batch, func() {
				for chunk := range slices.Chunk(keys, maxKeysPerEarlyLock) {
					batch.Queue(`SELECT pgland.lock_rows($1, $2::pg_catalog.oid, $3, $4, $5, $6)`,
						a.transaction.Secret, table.OID, table.Key, concatenateColumns(chunk), string(execution.LockNoKeyUpdate), a.getSpinTime(nil))
				}
			})
		})
	}
}

// omitDeferredKeys returns the keys of updated that a split has not moved into the fence.
func (a *attempt) omitDeferredKeys(updated execution.UpdatedKeys) [][]string {
	if index := updated.StatementIndex; a.plan.program.File.Statements[index].SQL == a.program.File.Statements[index].SQL {
		return updated.Keys
	}
	isDeferred := keySet{}
	for _, lock := range a.plan.deferredRows {
		if lock.TableOID == updated.TableOID {
			isDeferred.add(lock.Values)
		}
	}
	return slices.DeleteFunc(slices.Clone(updated.Keys), func(key []string) bool { return isDeferred[joinKey(key)] != nil })
}

// isReferenced reports whether a foreign key references root or one of its partitions.
func isReferenced(tables *catalog.Catalog, root *catalog.Table) bool {
	return slices.ContainsFunc(tables.Tables, func(table *catalog.Table) bool {
		return slices.ContainsFunc(table.ForeignKeys, func(key catalog.ForeignKey) bool { return tables.GetRoot(key.ReferencedOID) == root })
	})
}
