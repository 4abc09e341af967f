package landing

import (
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/fence"
	"github.com/pgland/pgland/internal/sql/footprint"
)

// rowLock is a lock that the fence takes before it runs its steps.
type rowLock struct {
	execution.RowLock
	// isRequired means that the lock replaces the gate, so the row must exist.
	isRequired bool
}

// listFencedLocks returns the locks that the parts in the fence are expected to take.
func (a *attempt) listFencedLocks() []execution.RowLock {
	statementCount := len(a.program.File.Statements)
	locks := slices.DeleteFunc(slices.Clone(a.rowLocks), func(lock execution.RowLock) bool {
		// Deferred triggers have the index after the last statement's.
		return lock.StatementIndex < 0 || a.plan.Steps[min(lock.StatementIndex, statementCount-1)].IsEarly()
	})
	for _, index := range a.executor.listStepIndexes(isFencedStatement) {
		current := a.steps[index]
		if !current.LocksAnchor {
			continue
		}
		mode := execution.LockNoKeyUpdate
		if current.hasUse(current.anchor, footprint.UseDelete) {
			mode = execution.LockUpdate
		}
		for _, key := range a.executor.listFencedKeys(index) {
			locks = append(locks, execution.RowLock{TableOID: current.anchor.OID, Columns: current.anchor.Key, Values: listKeyValues(key), Mode: mode})
		}
	}
	return locks
}

// planLocks returns the row locks of a fence whose steps take expected, and whether the
// fence must also close the gate.
func (l *Landing) planLocks(expected []execution.RowLock, needsGate bool) (locks []fence.RowLock, closesGate bool) {
	byRow := map[string]rowLock{}
	add := func(lock execution.RowLock, isRequired bool) {
		identity := fmt.Sprint(lock.TableOID, " ", lock.FormatKey())
		existing, exists := byRow[identity]
		if exists && existing.Mode.GetStrength() > lock.Mode.GetStrength() {
			lock.Mode = existing.Mode
		}
		byRow[identity] = rowLock{RowLock: lock, isRequired: isRequired || existing.isRequired}
	}
	for _, lock := range expected {
		add(lock, false)
	}
	keyedReads, areAllReadsKeyed := l.request.Evidence.Footprint.GetKeyedReads()
	closesGate = needsGate || l.needsGate || !areAllReadsKeyed || len(l.request.File.TableLocks) > 0
	if !closesGate {
		for _, read := range keyedReads {
			for _, key := range read.Keys {
				add(execution.RowLock{TableOID: read.Table, Columns: read.Columns, Values: key, Mode: execution.LockMode(read.LockMode)}, true)
			}
		}
	}

	for _, lock := range byRow {
		locks = append(locks, fence.RowLock{
			TableOID: lock.TableOID, Columns: lock.Columns, Values: lock.Values, Mode: string(lock.Mode),
			IsRequired: lock.isRequired, WriteRate: l.lander.Index.GetKeyWriteRate(lock.TableOID, lock.Columns, lock.Values),
		})
	}
	return locks, closesGate
}

// isCharged reports whether customers are likely to wait for a fence.
func isCharged(locks []fence.RowLock, closesGate bool) bool { return closesGate || fence.IsBusy(locks) }

// queueLocks takes locks, and then closes the gate if closesGate.
func (a *attempt) queueLocks(batch *pgx.Batch, locks []fence.RowLock, closesGate bool) {
	for index, lock := range locks {
		locks[index].TableName = a.program.Catalog.GetTable(lock.TableOID).QualifiedName
	}
	a.guard.QueueLocks(batch, fence.Locks{
		Secret: a.transaction.Secret, Rows: locks, ClosesGate: closesGate, UsesBarrier: a.barrier != nil,
		WorkDuration: execution.SumDurations(a.request.Evidence.Durations), IsRelaxed: a.hasRelaxedLocks(),
		PassesUnarmedWriters: a.passesUnarmedWriters,
		SkipsHolderWait:      !closesGate && !a.hasContention && !a.lander.arming.isReady.Load(),
	})
}
