package test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/testing/checker"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

const (
	waitSampleInterval = 2 * time.Millisecond
	// maxCountedGap limits what one pair of samples adds to a wait, because no sample describes the time between them.
	maxCountedGap = 10 * time.Millisecond

	backendsQuery = `
		SELECT pid, application_name, coalesce(query_start, backend_start), coalesce(xact_start, backend_start), coalesce(wait_event_type, ''), left(query, 80),
		  pid IN (SELECT pid FROM pg_locks JOIN pg_class c ON c.oid = relation WHERE relnamespace = 'public'::regnamespace),
		  CASE WHEN wait_event_type = 'Lock' THEN pg_blocking_pids(pid) END
		FROM pg_stat_activity WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()`
)

// backend is one row of backendsQuery.
type backend struct {
	PID              int32
	ApplicationName  string
	StatementStart   time.Time
	TransactionStart time.Time
	WaitEventType    string
	Query            string
	HasTableLock     bool
	BlockerPIDs      []int32
}

func (b backend) isProduct() bool { return strings.HasPrefix(b.ApplicationName, "pgland_") }

func (b backend) isWatchdog() bool { return strings.HasSuffix(b.ApplicationName, "_watchdog") }

// schedulerState is what Linux reports about a process. queueTime omits a wait for a CPU that has not ended.
type schedulerState struct {
	state              byte
	cpuTime, queueTime time.Duration
}

func readSchedulerState(pid int32) (current schedulerState) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid)) // An exited process has the zero state.
	times, _ := os.ReadFile(fmt.Sprintf("/proc/%d/schedstat", pid))
	_, rest, _ := strings.Cut(string(status), ") ")
	if _, err := fmt.Sscan(string(times), &current.cpuTime, &current.queueTime); err == nil && rest != "" {
		current.state = rest[0]
	}
	return current
}

// getSchedulingDelay returns the part of gap, the time from previous to s, for which the process could not run.
func (s schedulerState) getSchedulingDelay(previous schedulerState, gap time.Duration) time.Duration {
	switch {
	case s.state == 'D' || s.state == 0 || previous.state == 0:
		return gap
	case s.state == 'R':
		return max(s.queueTime-previous.queueTime, gap-(s.cpuTime-previous.cpuTime))
	}
	return s.queueTime - previous.queueTime
}

// attributedWait identifies a customer's statement, and a transaction of pgland that blocks it directly or through others.
type attributedWait struct {
	customerPID, blockerPID          int32
	statementStart, transactionStart int64
}

// lockWaitSampler measures each attributedWait, less the time for which its blocker or a watchdog
// lacked a CPU or waited for a process that may have. P5's limit therefore applies on any machine.
type lockWaitSampler struct {
	// lockingSampleCount counts the samples in which a landing or a staging session had a lock on a user's table.
	lockingSampleCount atomic.Int64
	// blockingSampleCount counts those with an attributedWait.
	blockingSampleCount atomic.Int64

	mutex        sync.Mutex
	durations    map[attributedWait]time.Duration
	descriptions map[attributedWait]string

	sampledAt time.Time
	openWaits []attributedWait
	states    map[int32]schedulerState
}

// startLockWaitSampler samples until the test ends. connection is a superuser's, on this machine.
func startLockWaitSampler(t *testing.T, connection *pgx.Conn) *lockWaitSampler {
	sampler := &lockWaitSampler{durations: map[attributedWait]time.Duration{}, descriptions: map[attributedWait]string{}}
	var task sync.WaitGroup
	t.Cleanup(task.Wait)
	task.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(waitSampleInterval) {
			startedAt := time.Now()
			rows, _ := connection.Query(context.Background(), backendsQuery)
			backends, err := pgx.CollectRows(rows, pgx.RowToStructByPos[backend])
			if !assert.NoError(t, err) {
				return
			}
			sampler.addSample(backends, startedAt)
		}
	})
	return sampler
}

// addSample takes the result of a query that began at startedAt.
func (s *lockWaitSampler) addSample(backends []backend, startedAt time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	gap := startedAt.Sub(s.sampledAt)
	states := map[int32]schedulerState{}
	var openWaits []attributedWait
	for _, blocker := range backends {
		if blocker.HasTableLock && (blocker.ApplicationName == "pgland_landing" || blocker.ApplicationName == "pgland_shadow") {
			s.lockingSampleCount.Add(1)
		}
		if !blocker.isProduct() {
			continue
		}
		for _, customer := range listBlockedCustomers(backends, blocker) {
			wait := attributedWait{customer.PID, blocker.PID, customer.StatementStart.UnixMicro(), blocker.TransactionStart.UnixMicro()}
			delay := s.getSchedulingDelay(backends, blocker, states, gap)
			if slices.Contains(s.openWaits, wait) {
				s.durations[wait] += min(max(gap-delay, 0), maxCountedGap)
				s.descriptions[wait] = fmt.Sprintf("%q waited for %s in %q", customer.Query, blocker.ApplicationName, blocker.Query)
			}
			openWaits = append(openWaits, wait)
		}
	}
	s.blockingSampleCount.Add(min(int64(len(openWaits)), 1))
	s.sampledAt, s.openWaits, s.states = startedAt, openWaits, states
}

// getSchedulingDelay returns the longest delay of blocker or a watchdog since the last sample, and adds their states to states.
func (s *lockWaitSampler) getSchedulingDelay(backends []backend, blocker backend, states map[int32]schedulerState, gap time.Duration) (delay time.Duration) {
	for _, current := range backends {
		if current.PID != blocker.PID && !current.isWatchdog() {
			continue
		}
		if _, isRead := states[current.PID]; !isRead {
			states[current.PID] = readSchedulerState(current.PID)
		}
		delay = max(delay, states[current.PID].getSchedulingDelay(s.states[current.PID], gap))
		if current.WaitEventType == "LWLock" {
			delay = gap
		}
	}
	return delay
}

func listBlockedCustomers(backends []backend, blocker backend) []backend {
	blocked := []backend{blocker}
	for index := 0; index < len(blocked); index++ {
		for _, waiter := range backends {
			if slices.Contains(waiter.BlockerPIDs, blocked[index].PID) && !slices.ContainsFunc(blocked, func(other backend) bool { return other.PID == waiter.PID }) {
				blocked = append(blocked, waiter)
			}
		}
	}
	return slices.DeleteFunc(blocked, backend.isProduct)
}

// findLongestWait also returns the number of waits that two consecutive samples have shown.
func (s *lockWaitSampler) findLongestWait() (longest time.Duration, description string, waitCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for wait, duration := range s.durations {
		if duration >= longest {
			longest, description = duration, s.descriptions[wait]
		}
	}
	return longest, description, len(s.durations)
}

func TestLockWaitSamplerFindsAnIdleAndABusyBlocker(t *testing.T) {
	for name, sql := range map[string]string{"idle": `SELECT`, "busy": `DO $$ BEGIN LOOP END LOOP; END $$`} {
		t.Run(name, func(t *testing.T) {
			database := pgtest.NewCluster(t, 0).Primary.Database
			database.Exec(t, `CREATE TABLE accounts AS SELECT 1 AS balance`)
			blocker, customer, admin := database.Connect(t), database.Connect(t), database.Connect(t)
			sampler := startLockWaitSampler(t, database.Connect(t))
			pgtest.Execute(t, blocker, `SET application_name = pgland_landing; BEGIN; UPDATE accounts SET balance = 2`)
			var tasks sync.WaitGroup
			defer tasks.Wait()
			defer pgtest.Execute(t, admin, fmt.Sprintf(`SELECT pg_terminate_backend(%d)`, blocker.PgConn().PID()))
			tasks.Go(func() { _, _ = blocker.Exec(t.Context(), sql) })
			tasks.Go(func() { _, _ = customer.Exec(t.Context(), `UPDATE accounts SET balance = 3`) })
			require.Eventually(t, func() bool {
				longest, _, _ := sampler.findLongestWait()
				return longest > checker.DefaultMaxCustomerWait
			}, waitTimeout, pollInterval)
		})
	}
}
