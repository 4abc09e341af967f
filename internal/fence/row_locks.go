package fence

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
)

// Rows with HotRowRate writes per second are locked after the others, and those
// with veryHotRowRate last, so that they are held for the shortest time.
const (
	HotRowRate     = 20
	veryHotRowRate = 500
)

// chargedWriteRate is the number of writes per second at which a fence of 10 ms
// delays one of them.
const chargedWriteRate = 100

// RowLockDuration is about the time that a fence needs to lock one row that nobody holds.
const RowLockDuration = 10 * time.Microsecond

// RowLock is a lock on the row of a table whose Columns equal Values.
type RowLock struct {
	TableOID  uint32
	TableName string
	Columns   []string
	Values    []string
	// Mode is the lock's strength, as it is written after FOR.
	Mode string
	// IsRequired means that the row must exist.
	IsRequired bool
	// WriteRate is the number of customers' writes of the row per second.
	WriteRate float64
}

// Locks is a set of locks that share one timeout.
type Locks struct {
	// Secret is that of pgland.begin_execution.
	Secret string
	// Rows has each row once, in any order.
	Rows []RowLock
	// ClosesGate closes the gate after the rows are locked. Their holders may be about
	// to commit, and could not once the gate is closed.
	ClosesGate bool
	// WorkDuration is the expected time of the work that follows the locks.
	WorkDuration time.Duration
	// IsRelaxed is as in [Fence].
	IsRelaxed bool
}

// MissingRowError means that a row with RowLock.IsRequired does not exist.
type MissingRowError struct{ TableName string }

func (e *MissingRowError) Error() string {
	return "one of the rows of " + e.TableName + " does not exist, so it cannot be locked"
}

func (l RowLock) getRateClass() int {
	switch {
	case l.WriteRate >= veryHotRowRate:
		return 2
	case l.WriteRate >= HotRowRate:
		return 1
	}
	return 0
}

// IsBusy reports whether customers are likely to wait for a fence that locks rows.
func IsBusy(rows []RowLock) bool {
	var writeRate float64
	for _, row := range rows {
		if row.WriteRate >= HotRowRate {
			writeRate += row.WriteRate
		}
	}
	return writeRate >= chargedWriteRate
}

// compareLockGroups returns 0 for locks that one query can take.
func compareLockGroups(a, b RowLock) int {
	return cmp.Or(cmp.Compare(a.getRateClass(), b.getRateClass()), cmp.Compare(a.TableOID, b.TableOID), slices.Compare(a.Columns, b.Columns),
		cmp.Compare(a.Mode, b.Mode), strings.Compare(strconv.FormatBool(a.IsRequired), strconv.FormatBool(b.IsRequired)))
}

// compareNumerically orders natural numbers by value, which is the order in
// which applications usually lock them.
func compareNumerically(a, b string) int {
	return cmp.Or(cmp.Compare(len(a), len(b)), strings.Compare(a, b))
}

// getLockTimeout returns the time for all waits for locks. After a longer wait the
// work would meet the deadline, which costs the session. With busy rows, so would
// a wait under a relaxed deadline, because customers are waiting too.
func (g *Guard) getLockTimeout(locks Locks) time.Duration {
	timeout := g.timeout
	if locks.IsRelaxed {
		timeout *= relaxedFenceFactor
	}
	if IsBusy(locks.Rows) {
		timeout = min(timeout, g.timeout+2*time.Duration(len(locks.Rows))*RowLockDuration)
	}
	return timeout*9/10 - min(locks.WorkDuration, g.runner.Limits.GetStepBudget()/2)
}

// concatenateColumns returns the argument key_values of lock_rows.
func concatenateColumns(rows []RowLock) (values []string) {
	for columnIndex := range rows[0].Columns {
		for _, row := range rows {
			values = append(values, row.Values[columnIndex])
		}
	}
	return values
}

// QueueLocks takes locks in one statement, so that one timeout covers every wait. The
// batch can fail with a *MissingRowError.
func (g *Guard) QueueLocks(batch *pgx.Batch, locks Locks) {
	groups := groupLocks(locks.Rows)
	timeout := g.getLockTimeout(locks)
	// A real wait must follow the polling before the timeout.
	spinTime := min(timeout*3/4, g.runner.Limits.FenceTimeout*2/3)
	var calls []string
	var subjects []string
	arguments := []any{locks.Secret}
	for _, group := range groups {
		count := len(arguments)
		calls = append(calls, fmt.Sprintf("pgland.lock_rows($1, $%d::pg_catalog.oid, $%d, $%d, $%d, $%d)", count+1, count+2, count+3, count+4, count+5))
		arguments = append(arguments, group[0].TableOID, group[0].Columns, concatenateColumns(group), group[0].Mode, spinTime)
		subjects = append(subjects, "rows of "+group[0].TableName)
	}
	if locks.ClosesGate {
		calls = append(calls, "pg_catalog.num_nulls(pgland.close_gate($1))")
		subjects = append(subjects, "the gate")
	}
	if len(calls) == 0 {
		return
	}
	g.QueueActivity(batch, "locking "+strings.Join(slices.Compact(subjects), " and "))
	batch.Queue(fmt.Sprintf("SET LOCAL statement_timeout = %d", timeout.Milliseconds()))
	// PostgreSQL evaluates an array's elements in order.
	batch.Queue("SELECT ARRAY["+strings.Join(calls, ", ")+"]::pg_catalog.int8[]", arguments...).QueryRow(func(row pgx.Row) error {
		var lockedCounts []int
		err := row.Scan(&lockedCounts)
		if err != nil {
			return err
		}
		for index, group := range groups {
			if group[0].IsRequired && lockedCounts[index] != len(group) {
				return &MissingRowError{TableName: group[0].TableName}
			}
		}
		return nil
	})
	batch.Queue(`SET LOCAL statement_timeout = 0`)
}

// groupLocks orders rows, and divides them into the runs that one call of lock_rows can take.
func groupLocks(rows []RowLock) (groups [][]RowLock) {
	sorted := slices.SortedFunc(slices.Values(rows), func(a, b RowLock) int {
		return cmp.Or(compareLockGroups(a, b), slices.CompareFunc(a.Values, b.Values, compareNumerically))
	})
	for _, row := range sorted {
		lastIndex := len(groups) - 1
		if lastIndex >= 0 && compareLockGroups(groups[lastIndex][0], row) == 0 {
			groups[lastIndex] = append(groups[lastIndex], row)
		} else {
			groups = append(groups, []RowLock{row})
		}
	}
	return groups
}
