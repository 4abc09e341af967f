package differential

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/assert"

	"github.com/pgland/pgland/internal/base/failpoint"
	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/testing/differential/grammartest"
	"github.com/pgland/pgland/model"
)

const (
	beforeFencePoint = "landing_before_fence"
	insideFencePoint = "landing_inside_fence"
	// pausedLockTimeout ends a wait for a landing that is paused at a failpoint.
	pausedLockTimeout = 3 * time.Millisecond
	// maxOpenDuration is how long an open transaction waits for the landing's next failpoint.
	maxOpenDuration = 40 * time.Millisecond
	// lockHoldDuration lets a landing that ignores the locks of a transaction with HoldsLocks commit first.
	lockHoldDuration = 2 * time.Second
)

// controller is the server's failpoint controller.
type controller struct {
	plan atomic.Pointer[failpoint.ForcedPlan]
	// interleaving is nil unless a landing is in progress.
	interleaving atomic.Pointer[interleaving]
	// reachedNames has the name of every failpoint that the server has reached.
	reachedNames sync.Map
}

// precedesCommit reports whether a landing that is paused at the failpoint called name is still uncommitted.
func precedesCommit(name string) bool {
	stage, _, _ := strings.Cut(name, "_")
	isAfterCommit := slices.ContainsFunc([]string{"_after_commit", "_after_confirm", "_cleanup"}, func(suffix string) bool { return strings.HasSuffix(name, suffix) })
	return slices.Contains([]string{"landing", "repair", "shadow"}, stage) && !isAfterCommit
}

func (c *controller) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	name, isPoint := strings.CutPrefix(request.URL.Path, failpoint.PointPath)
	c.reachedNames.Store(name, true)
	current := c.interleaving.Load()
	if isPoint && current != nil && precedesCommit(name) {
		select {
		case current.reachedPoints <- name:
			<-current.resumed
		case <-current.ended:
		}
	}
	_ = json.NewEncoder(writer).Encode(c.plan.Load()) // The server logs a failed request.
}

// interleaving runs a case's transactions one at a time, at the failpoints of its landing.
// None is open when the landing leaves insideFencePoint, so all precede its commit.
type interleaving struct {
	database *database
	strategy model.Strategy
	caseName string
	pending  []grammartest.Transaction
	// open has run its statements, and is not yet committed.
	open *transactionRecord
	// openUntil is the time before which only the end of the landing commits open.
	openUntil time.Time
	// hidesCommit keeps the last commit before a fence invisible until commitOpen. hiddenCommit is closed when it has returned.
	hidesCommit  bool
	hiddenCommit chan struct{}
	// pointNames are the failpoints that the landing has passed.
	pointNames []string
	// retryCause is that of the case until holdGate has been called.
	retryCause grammartest.RetryCause
	gateHolder sync.WaitGroup
	// failsSwap is true until failSwap has been called.
	failsSwap bool
	// swapCursor is the ID up to which a consumer that polls by xmin had read at the last beforeSwapPoint, if hasPollingConsumer is true.
	hasPollingConsumer bool
	swapCursor         string
	// records is in commit order. It omits the transactions that the landing blocked.
	records []*transactionRecord

	reachedPoints chan string
	resumed       chan struct{}
	// ended is closed once the landing has a verdict or has timed out.
	ended chan struct{}
}

// runUntilEnd serves the landing's failpoints.
func (i *interleaving) runUntilEnd() {
	defer close(i.resumed)
	defer func() {
		i.openUntil = time.Time{}
		i.commitOpen()
	}()
	defer i.gateHolder.Wait()
	for {
		select {
		case name := <-i.reachedPoints:
			i.runPending(name, func(candidate grammartest.Transaction) bool {
				if name == insideFencePoint {
					return candidate.Phase == grammartest.PhaseInsideFence
				}
				return candidate.Phase == grammartest.PhaseBeforeFence && (i.hasReachedPoint(candidate, name) && !i.hidesCommit || name == beforeFencePoint)
			})
			i.pointNames = append(i.pointNames, name)
			if name == beforeFencePoint && i.retryCause != "" {
				i.holdGate(i.retryCause)
				i.retryCause = ""
			}
			if name == beforeSwapPoint && i.hasPollingConsumer {
				i.swapCursor = string(i.database.queryRows(i.database.getSession(true), `SELECT pg_snapshot_xmin(pg_current_snapshot())`)[0][0])
			}
			if name == beforeSwapPoint && i.failsSwap {
				i.failSwap()
				i.failsSwap = false
			}
			i.resumed <- struct{}{}
		case <-time.After(maxOpenDuration):
			i.commitOpen()
		case <-i.ended:
			return
		}
	}
}

// holdGateSQL returns once a request for the gate has ended, or after about 300 ms. With its argument true,
// it meanwhile waits for a table that the landing has written, so that the watchdog interrupts a deadlock.
const holdGateSQL = `DO $$ DECLARE landing_pid integer; has_waited boolean := false; BEGIN
	FOR poll_index IN 1..150 LOOP
		landing_pid := (SELECT min(pid) FROM pg_locks WHERE relation = 'pgland.gate'::regclass AND mode = 'ExclusiveLock' AND NOT granted);
		EXIT WHEN has_waited AND landing_pid IS NULL;
		has_waited := landing_pid IS NOT NULL;
		PERFORM pg_sleep(0.002);
		IF has_waited AND %t THEN
			SET LOCAL lock_timeout = 200;
			EXECUTE coalesce((SELECT format('LOCK %%s IN SHARE MODE', oid::regclass) FROM pg_locks JOIN pg_class ON oid = relation
				WHERE pid = landing_pid AND mode = 'RowExclusiveLock' AND relkind = 'r' AND relnamespace IN ('public'::regnamespace, 'other'::regnamespace)
				ORDER BY oid LIMIT 1), '');
			RETURN;
		END IF;
	END LOOP;
EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
END $$`

// holdGate imitates a customer's slow commit, so that the landing rolls back to its savepoint. It writes nothing.
func (i *interleaving) holdGate(cause grammartest.RetryCause) {
	holder := i.database.connect(i.database.superuserURL)
	i.database.queryRows(holder, "BEGIN; SET LOCAL search_path = pg_catalog; LOCK pgland.gate IN ROW SHARE MODE")
	i.gateHolder.Go(func() {
		defer closeConnection(holder)
		_, err := i.database.execute(holder, fmt.Sprintf(holdGateSQL, cause == grammartest.RetryAfterInterrupt))
		assert.NoError(i.database.t, err)
	})
}

// hasReachedPoint takes the name of the current failpoint.
func (i *interleaving) hasReachedPoint(transaction grammartest.Transaction, name string) bool {
	isIgnored := func(passed string) bool { return transaction.PointName != "" && passed != transaction.PointName }
	return !isIgnored(name) && transaction.PointIndex <= len(slices.DeleteFunc(slices.Clone(i.pointNames), isIgnored))
}

func (i *interleaving) runPhase(phase grammartest.Phase) {
	i.runPending("", func(candidate grammartest.Transaction) bool { return candidate.Phase == phase })
}

// runPending runs the transactions that isDue accepts. pointName is empty outside a landing.
func (i *interleaving) runPending(pointName string, isDue func(grammartest.Transaction) bool) {
	i.commitOpen()
	for _, transaction := range i.pending {
		if !isDue(transaction) {
			continue
		}
		i.commitOpen()
		var lockTimeout time.Duration
		if pointName != "" || transaction.StaysOpen {
			lockTimeout = pausedLockTimeout
		}
		i.open = i.database.beginTransaction(transaction, fmt.Sprintf("transaction %d of %s", len(i.records)+1, i.caseName), lockTimeout)
		i.open.failpoint = pointName
		if transaction.HoldsLocks {
			i.openUntil = time.Now().Add(lockHoldDuration)
		}
		if i.hidesCommit && pointName == beforeFencePoint && !transaction.IsMaintenance {
			i.startHiddenCommit()
		} else if !transaction.StaysOpen {
			i.commitOpen()
		}
	}
	i.pending = slices.DeleteFunc(i.pending, isDue)
}

func (i *interleaving) commitOpen() {
	record := i.open
	if record == nil || time.Now().Before(i.openUntil) {
		return
	}
	i.open = nil
	if i.hiddenCommit != nil {
		i.finishHiddenCommit()
	} else {
		i.database.endTransaction(record)
	}
	code := sqlstate.GetCode(record.err)
	// docs/design/large-changes.md allows this error for a snapshot that is older than the mirror or the swap.
	hasOldSnapshot := code == pgerrcode.SerializationFailure && i.strategy == model.StrategyShadow && record.StaysOpen && record.Isolation != ""
	if code != pgerrcode.LockNotAvailable && !hasOldSnapshot {
		i.records = append(i.records, record)
	}
}
