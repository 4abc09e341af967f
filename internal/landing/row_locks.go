package landing

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/execution"
)

// hotRowRate is the number of writes per second from which a row is locked
// after the others, so that it is held for the shortest time.
const hotRowRate = 20

// rowLock is a lock that the fence takes before it runs its steps.
type rowLock struct {
	execution.RowLock
	// isRequired means that the lock replaces the gate, so the row must exist.
	isRequired bool
	writeRate  float64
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
		return cmp.Or(cmp.Compare(a.writeRate, b.writeRate), compareLockGroups(a, b), slices.CompareFunc(a.Values, b.Values, compareNumerically))
	})
	return locks, closesGate
}

// isCharged reports whether customers are likely to wait for a fence.
func isCharged(locks []rowLock, closesGate bool) bool {
	return closesGate || slices.ContainsFunc(locks, func(lock rowLock) bool { return lock.writeRate > 0 })
}

// compareLockGroups returns 0 for locks that one query can take.
func compareLockGroups(a, b rowLock) int {
	return cmp.Or(cmp.Compare(a.TableOID, b.TableOID), slices.Compare(a.Columns, b.Columns), cmp.Compare(a.Mode, b.Mode),
		strings.Compare(fmt.Sprint(a.isRequired), fmt.Sprint(b.isRequired)))
}

// compareNumerically orders natural numbers by value, which is the order in
// which applications usually lock them.
func compareNumerically(a, b string) int {
	return cmp.Or(cmp.Compare(len(a), len(b)), strings.Compare(a, b))
}

func (a *attempt) queueRowLocks(batch *pgx.Batch, locks []rowLock) {
	for len(locks) > 0 {
		first := locks[0]
		count := slices.IndexFunc(locks, func(lock rowLock) bool { return compareLockGroups(first, lock) != 0 })
		if count < 0 {
			count = len(locks)
		}
		var values []string
		for _, lock := range locks[:count] {
			values = append(values, lock.Values...)
		}
		locks = locks[count:]

		table := a.program.Catalog.GetTable(first.TableOID).QualifiedName
		batch.Queue(`SELECT pgland.lock_rows($1, $2::pg_catalog.oid, $3, $4, $5)`, a.transaction.Secret, first.TableOID, first.Columns, values, string(first.Mode)).
			QueryRow(func(row pgx.Row) error {
				a.activity = "locking rows of " + table
				var lockedCount int
				if err := row.Scan(&lockedCount); err != nil || !first.isRequired || lockedCount == count {
					return err
				}
				return &ContentionError{Kind: ContentionMissingRows, Detail: fmt.Sprintf("a row of %s does not exist, so it cannot be locked", table)}
			})
	}
}
