package landing

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/execution"
)

// Rows with hotRowRate writes per second are locked after the others, and those
// with veryHotRowRate last, so that they are held for the shortest time.
const (
	hotRowRate     = 20
	veryHotRowRate = 500
)

// chargedWriteRate is the number of writes per second at which a fence of 10 ms
// delays one of them.
const chargedWriteRate = 100

// rowLock is a lock that the fence takes before it runs its steps.
type rowLock struct {
	execution.RowLock
	// isRequired means that the lock replaces the gate, so the row must exist.
	isRequired bool
	writeRate  float64
}

func (l rowLock) getRateClass() int {
	switch {
	case l.writeRate >= veryHotRowRate:
		return 2
	case l.writeRate >= hotRowRate:
		return 1
	}
	return 0
}

// planLocks returns the fence's row locks in the order in which to take them,
// and whether the fence must also close the gate.
func (a *attempt) planLocks() (locks []rowLock, closesGate bool) {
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

	locks = slices.Collect(maps.Values(byRow))
	for index, lock := range locks {
		if rate := a.lander.Index.GetKeyWriteRate(lock.TableOID, lock.Columns, lock.Values); rate >= hotRowRate {
			locks[index].writeRate = rate
		}
	}
	slices.SortFunc(locks, func(a, b rowLock) int {
		return cmp.Or(compareLockGroups(a, b), slices.CompareFunc(a.Values, b.Values, compareNumerically))
	})
	return locks, closesGate
}

// isCharged reports whether customers are likely to wait for a fence.
func isCharged(locks []rowLock, closesGate bool) bool {
	var writeRate float64
	for _, lock := range locks {
		writeRate += lock.writeRate
	}
	return closesGate || writeRate >= chargedWriteRate
}

// compareLockGroups returns 0 for locks that one query can take.
func compareLockGroups(a, b rowLock) int {
	return cmp.Or(cmp.Compare(a.getRateClass(), b.getRateClass()), cmp.Compare(a.TableOID, b.TableOID), slices.Compare(a.Columns, b.Columns),
		cmp.Compare(a.Mode, b.Mode), strings.Compare(fmt.Sprint(a.isRequired), fmt.Sprint(b.isRequired)))
}

// compareNumerically orders natural numbers by value, which is the order in
// which applications usually lock them.
func compareNumerically(a, b string) int {
	return cmp.Or(cmp.Compare(len(a), len(b)), strings.Compare(a, b))
}

// getLockTimeout returns the time for all of the fence's lock waits. After a
// longer wait the steps would meet the deadline, which costs the session. With busy
// rows, so would a wait under a relaxed deadline, because customers are waiting too.
func (a *attempt) getLockTimeout(locks []rowLock) time.Duration {
	timeout := a.getFenceTimeout()
	if isCharged(locks, false) {
		timeout = min(timeout, a.lander.delay.shorten(a.lander.Limits.FenceTimeout)+2*time.Duration(len(locks))*rowLockDuration)
	}
	return applyDeadlineDefect(timeout)*9/10 - min(execution.SumDurations(a.durations), a.lander.Limits.GetStepBudget()/2)
}

// getSpinTime returns how long lock_rows polls. A real wait must follow before the timeout.
func (a *attempt) getSpinTime(locks []rowLock) time.Duration {
	return min(a.getLockTimeout(locks)*3/4, a.lander.Limits.FenceTimeout*2/3)
}

// concatenateColumns returns the argument key_values of lock_rows.
func concatenateColumns(keys [][]string) (values []string) {
	for column := range keys[0] {
		for _, key := range keys {
			values = append(values, key[column])
		}
	}
	return values
}

// queueLocks takes locks in order, and then closes the gate if closesGate. It is
// one statement, so that one timeout covers every wait.
func (a *attempt) queueLocks(batch *pgx.Batch, locks []rowLock, closesGate bool) {
	groups := groupLocks(locks)
	var calls, subjects []string
	arguments := []any{a.transaction.Secret}
	for _, group := range groups {
		var keys [][]string
		for _, lock := range group {
			keys = append(keys, lock.Values)
		}
		count := len(arguments)
		calls = append(calls, fmt.Sprintf("pgland.lock_rows($1, $%d::pg_catalog.oid, $%d, $%d, $%d, $%d)", count+1, count+2, count+3, count+4, count+5))
		arguments = append(arguments, group[0].TableOID, group[0].Columns, concatenateColumns(keys), string(group[0].Mode), a.getSpinTime(locks))
		subjects = append(subjects, "rows of "+a.program.Catalog.GetTable(group[0].TableOID).QualifiedName)
	}
	if closesGate {
		calls, subjects = append(calls, "pg_catalog.num_nulls(pgland.close_gate($1))"), append(subjects, "the gate")
	} else if len(groups) == 0 {
		return
	}
	// PostgreSQL evaluates an array's elements in order.
	sql := "SELECT ARRAY[" + strings.Join(calls, ", ") + "]::pg_catalog.int8[]"
	queueInSubtransaction(batch, func() {
		a.queueActivity(batch, "locking "+strings.Join(slices.Compact(slices.Clone(subjects)), " and "),
			fmt.Sprintf("SET LOCAL statement_timeout = %d", a.getLockTimeout(locks).Milliseconds()))
		batch.Queue(sql, arguments...).QueryRow(func(row pgx.Row) error {
			var lockedCounts []int
			if err := row.Scan(&lockedCounts); err != nil {
				return err
			}
			for index, group := range groups {
				if group[0].isRequired && lockedCounts[index] != len(group) {
					return &ContentionError{Kind: ContentionMissingRows, Detail: "one of the " + subjects[index] + " does not exist, so it cannot be locked"}
				}
			}
			return nil
		})
		batch.Queue(`SET LOCAL statement_timeout = 0`)
	})
}

// groupLocks divides locks into the runs that one call of lock_rows can take.
func groupLocks(locks []rowLock) (groups [][]rowLock) {
	for _, lock := range locks {
		if last := len(groups) - 1; last >= 0 && compareLockGroups(groups[last][0], lock) == 0 {
			groups[last] = append(groups[last], lock)
		} else {
			groups = append(groups, []rowLock{lock})
		}
	}
	return groups
}
