package landing

import (
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/fence"
	"github.com/pgland/pgland/internal/engine/plan"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/relational"
)

// maxPhaseSavepointCount keeps a try far below the 64 entries of PostgreSQL's subtransaction cache.
const maxPhaseSavepointCount = 6

// addEarlyLocks makes each statement among parts, which run in phase, first lock the rows that it is expected
// to update: see invariant 4 of package fence. The last savepoint also covers the rows of all later statements.
func (a *attempt) addEarlyLocks(parts []execution.Part, phase plan.Phase) {
	var groups []*[]fence.RowLock
	for partIndex, part := range parts {
		if !isStatementPart(part) || (partIndex > 0 && parts[partIndex-1].Step == part.Step) {
			continue
		}
		locks := a.executor.listEarlyLocks(part.Step.Index, phase)
		switch {
		case len(locks) == 0:
		case len(groups) == maxPhaseSavepointCount:
			lastGroup := groups[len(groups)-1]
			*lastGroup = append(*lastGroup, locks...)
		default:
			groups = append(groups, &locks)
			parts[partIndex].QueueLocks = func(batch *pgx.Batch) { a.guard.QueueEarlyLocks(batch, a.transaction.Secret, locks) }
		}
	}
}

// listEarlyLocks returns the rows that the statement at index is expected to update in phase. It omits
// the tables that no foreign key references, because only KEY SHARE locks give an updated row a multixact.
func (e *executor) listEarlyLocks(index int, phase plan.Phase) (locks []fence.RowLock) {
	if index >= len(e.ages.stepRows) {
		return nil
	}
	current := e.steps[index]
	for table, rows := range e.ages.stepRows[index] {
		isOnlyDeleted := current.hasUse(table, footprint.UseDelete) && !current.hasUse(table, footprint.UseUpdate)
		if isOnlyDeleted || !isReferenced(e.program.Catalog, table) {
			continue
		}
		var keys []relational.Row
		if table == current.anchor && e.schedule.Steps[index].UsesView {
			keys = e.phaseKeys[index]
		} else {
			for _, row := range rows {
				if e.getPhase(index, row.level) == phase {
					keys = append(keys, row.key)
				}
			}
		}
		for _, key := range keys {
			if len(key) == len(table.Key) && !slices.Contains(key, nil) {
				locks = append(locks, fence.RowLock{TableOID: table.OID, Columns: table.Key, Values: listKeyValues(key), Mode: string(execution.LockNoKeyUpdate)})
			}
		}
	}
	return locks
}

// isReferenced reports whether a foreign key references root or one of its partitions.
func isReferenced(tables *catalog.Catalog, root *catalog.Table) bool {
	return slices.ContainsFunc(tables.Tables, func(table *catalog.Table) bool {
		return slices.ContainsFunc(table.ForeignKeys, func(key catalog.ForeignKey) bool { return tables.GetRoot(key.ReferencedOID) == root })
	})
}
