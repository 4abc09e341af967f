package landing

import (
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/internal/fence"
)

// rowLock is a lock that the fence takes before it runs its steps.
type rowLock struct {
	execution.RowLock
	// isRequired means that the lock replaces the gate, so the row must exist.
	isRequired bool
	writeRate  float64
}

// planLocks returns the fence's row locks, and whether the fence must also close the gate.
func (a *attempt) planLocks() (locks []fence.RowLock, closesGate bool) {
	byRow := map[string]rowLock{}
	add := func(lock execution.RowLock, isRequired bool) {
		identity := fmt.Sprint(lock.TableOID, " ", lock.FormatKey())
		existing, exists := byRow[identity]
		if exists && existing.Mode.GetStrength() > lock.Mode.GetStrength() {
			lock.Mode = existing.Mode
		}
		byRow[identity] = rowLock{RowLock: lock, isRequired: isRequired || existing.isRequired}
	}
	for _, lock := range a.plan.rowLocks {
		add(lock, false)
	}
	keyedReads, areAllReadsKeyed := a.request.Evidence.Footprint.GetKeyedReads()
	if a.plan.isStaged {
		closesGate = a.request.VerifyInFence != nil || a.request.Staged.NeedsGate()
	} else if closesGate = a.needsGate || a.early != nil || !areAllReadsKeyed; !closesGate {
		for _, read := range keyedReads {
			for _, key := range read.Keys {
				add(execution.RowLock{TableOID: read.Table, Columns: read.Columns, Values: key, Mode: execution.LockMode(read.LockMode)}, true)
			}
		}
	}

	for _, lock := range byRow {
		locks = append(locks, fence.RowLock{
			TableOID: lock.TableOID, Columns: lock.Columns, Values: lock.Values, Mode: string(lock.Mode),
			IsRequired: lock.isRequired, WriteRate: a.lander.Index.GetKeyWriteRate(lock.TableOID, lock.Columns, lock.Values),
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
		Secret: a.transaction.Secret, Rows: locks, ClosesGate: closesGate, WorkDuration: execution.SumDurations(a.durations), IsRelaxed: a.isRelaxed(),
	})
}
