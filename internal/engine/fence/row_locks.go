package fence

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
)

// HotRowRate is the number of writes per second from which a row counts towards [IsBusy].
const HotRowRate = 20

// chargedWriteRate is the number of writes per second at which a fence of 10 ms
// delays one of them.
const chargedWriteRate = 100

// A fence waits up to holderWaitTimeout for the holders of its maxAwaitedRowCount busiest
// rows, among those with minAwaitedRate writes per second.
const (
	holderWaitTimeout  = 200 * time.Millisecond
	maxAwaitedRowCount = 200
	minAwaitedRate     = 1
)

// A savepoint gives a row's lock and its update different transaction IDs: see invariant 4.
const (
	savepointSQL = `SAVEPOINT pgland_locked`
	releaseSQL   = `RELEASE SAVEPOINT pgland_locked`
)

// maxEarlyLockCount limits the keys of one query, because the watchdog cannot interrupt their parsing.
const maxEarlyLockCount = 2000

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
	// UsesBarrier makes ClosesGate close the barrier instead. The caller must then validate the commits in progress.
	UsesBarrier bool
	// PassesUnarmedWriters lets ClosesGate succeed while transactions are open that will not pass the gate. The caller must then exclude their tables.
	PassesUnarmedWriters bool
	// SkipsHolderWait omits the wait of [WaitsForHolders], which needs an armed gate.
	SkipsHolderWait bool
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

func (l RowLock) isQuiet() bool { return l.WriteRate < minAwaitedRate }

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

// hasOneAwaitedRow reports whether customers can wait for only one of rows. A fence locks that one last.
func hasOneAwaitedRow(rows []RowLock) bool {
	return len(slices.DeleteFunc(slices.Clone(rows), RowLock.isQuiet)) == 1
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

// rowGroup is an element of the argument row_groups of pgland.lock_rows.
type rowGroup struct {
	TableOID uint32     `json:"table"`
	Columns  []string   `json:"columns"`
	Keys     [][]string `json:"keys"`
	Mode     string     `json:"mode"`
}

func formatRowGroups(groups [][]RowLock) string {
	rowGroups := []rowGroup{}
	for _, rows := range groups {
		group := rowGroup{TableOID: rows[0].TableOID, Columns: rows[0].Columns, Mode: rows[0].Mode}
		for _, row := range rows {
			group.Keys = append(group.Keys, row.Values)
		}
		rowGroups = append(rowGroups, group)
	}
	text, _ := json.Marshal(rowGroups) // These types cannot fail.
	return string(text)
}

// QueueLocks takes locks in one statement, so that one timeout covers every wait. The
// batch can fail with a *MissingRowError.
func (g *Guard) QueueLocks(batch *pgx.Batch, locks Locks) {
	order := lockOrder(g.runner.lockOrder.Load())
	groups := order.groupLocks(locks.Rows)
	var subjects []string
	for _, group := range groups {
		subjects = append(subjects, "rows of "+group[0].TableName)
	}
	sql := `SELECT pgland.lock_rows($1, $2, $3), pg_catalog.to_json(pg_catalog.clock_timestamp())`
	closingColumn := ", NULL"
	if locks.ClosesGate && locks.UsesBarrier {
		closingColumn = `, pgland.close_barrier($1)`
		subjects = append(subjects, "the barrier")
	} else if locks.ClosesGate {
		closingColumn = `, pgland.close_gate($1)`
		if locks.PassesUnarmedWriters {
			closingColumn = `, pgland.close_armed_gate($1)`
		}
		subjects = append(subjects, "the gate")
	}
	if len(subjects) == 0 {
		return
	}
	g.insertHolderWait(batch, locks)
	timeout := g.getLockTimeout(locks)
	// A real wait must follow the polling before the timeout.
	spinTime := min(timeout*3/4, g.runner.Limits.FenceTimeout*2/3)
	g.QueueActivity(batch, "locking "+strings.Join(slices.Compact(subjects), " and "))
	if len(groups) > 0 {
		g.queueRowLockStart(batch)
		defer g.queueRowLockEnd(batch)
	}
	batch.Queue(fmt.Sprintf("SET LOCAL statement_timeout = %d", timeout.Milliseconds()))
	batch.Queue(sql+closingColumn, locks.Secret, formatRowGroups(groups), spinTime).QueryRow(func(row pgx.Row) error {
		var lockedCounts []int
		var lockedAt time.Time
		err := row.Scan(&lockedCounts, &lockedAt, nil)
		if err != nil {
			g.runner.lockOrder.Store(uint32(order) + 1)
			return err
		}
		if g.fence != nil && !g.fence.isExclusive && !g.hasTries && hasOneAwaitedRow(locks.Rows) {
			g.fence.blockingSince = lockedAt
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

// queueRowLockStart precedes row locks. Outside a try, a subtransaction takes them and the work runs at the top
// level. Its rows then have the transaction's own ID, and its error releases the locks without a round trip.
func (g *Guard) queueRowLockStart(batch *pgx.Batch) {
	if !g.hasTries {
		batch.Queue(savepointSQL)
	}
}

// queueRowLockEnd follows row locks. In a try, the work gets the subtransaction instead: see invariant 5.
func (g *Guard) queueRowLockEnd(batch *pgx.Batch) {
	if g.hasTries {
		batch.Queue(savepointSQL)
	} else {
		batch.Queue(releaseSQL)
	}
}

// QueueEarlyLocks locks rows before a statement outside a fence updates them. It waits for their
// holders as that statement would, so only the watchdog limits the wait.
func (g *Guard) QueueEarlyLocks(batch *pgx.Batch, secret string, rows []RowLock) {
	g.queueRowLockStart(batch)
	for _, group := range lockOrder(g.runner.lockOrder.Load()).groupLocks(rows) {
		for chunk := range slices.Chunk(group, maxEarlyLockCount) {
			batch.Queue(`SELECT pgland.lock_rows($1, $2, NULL)`, secret, formatRowGroups([][]RowLock{chunk}))
		}
	}
	g.queueRowLockEnd(batch)
}

// insertHolderWait makes batch wait, before its first lock and its deadline, for a moment
// at which no holder of a busy row can need another. It does nothing if locks can already be held.
func (g *Guard) insertHolderWait(batch *pgx.Batch, locks Locks) {
	index := slices.Index(batch.QueuedQueries, g.firstLocking)
	busyRows := slices.DeleteFunc(slices.Clone(locks.Rows), RowLock.isQuiet)
	if index < 0 || locks.SkipsHolderWait || !WaitsForHolders(busyRows) {
		return
	}
	slices.SortFunc(busyRows, func(a, b RowLock) int { return cmp.Compare(b.WriteRate, a.WriteRate) })
	busyRows = busyRows[:min(len(busyRows), maxAwaitedRowCount)]
	batch.QueuedQueries = slices.Insert(batch.QueuedQueries, index, &pgx.QueuedQuery{
		SQL:       `SELECT pgland.wait_for_committing_holders($1, $2, $3)`,
		Arguments: []any{locks.Secret, formatRowGroups(lockOrder(0).groupLocks(busyRows)), holderWaitTimeout},
	})
}
