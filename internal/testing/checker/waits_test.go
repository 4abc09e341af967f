package checker

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/testing/checker/nodes"
	"github.com/pgland/pgland/internal/testing/checker/storage"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestWaitBehindRequestedLockIsAttributed(t *testing.T) {
	t.Parallel()
	ctx, database := t.Context(), pgtest.NewDatabase(t)
	database.Exec(t, "CREATE TABLE a (id int); CREATE TABLE b (id int); CREATE TABLE unrelated (id int)")
	observer := database.Connect(t)
	start := func(applicationName, sql string, isBlocked bool) int32 {
		connection := pgtest.Connect(t, database.URL+"&application_name="+applicationName)
		pid := int32(connection.PgConn().PID())
		connection.PgConn().Exec(ctx, "BEGIN; "+sql)
		require.Eventually(t, func() bool {
			var hasArrived bool
			return observer.QueryRow(ctx, "SELECT wait_event_type = 'Lock' OR (NOT $2 AND state = 'idle in transaction') FROM pg_stat_activity WHERE pid = $1",
				pid, isBlocked).Scan(&hasArrived) == nil && hasArrived
		}, time.Minute, 5*time.Millisecond)
		t.Cleanup(func() { _ = connection.PgConn().Conn().Close() })
		return pid
	}
	start("customer", "LOCK a IN ROW EXCLUSIVE MODE; LOCK unrelated", false)
	landing := start(landingApplicationName, "LOCK a IN SHARE MODE", true)
	queued := start("customer", "LOCK b; INSERT INTO a VALUES (1)", true)
	indirect := start("customer", "INSERT INTO b VALUES (1)", true)
	start("customer", "INSERT INTO unrelated VALUES (1)", true)
	start("pgland_server", "INSERT INTO a VALUES (1)", true)
	start(storage.ApplicationName, "INSERT INTO a VALUES (1)", true)

	var last sample
	stream := newSampleStream(DefaultSampleInterval, DefaultMaxCustomerWait)
	require.NoError(t, stream.read(ctx, observer.PgConn(), func(next sample, _ time.Time) { last = next }))
	blockedSince := map[int32]time.Time{}
	for key, blocked := range attributeWaits(last) {
		blockedSince[key.customerPID] = blocked.blockedSince
	}
	require.Equal(t, map[int32]time.Time{queued: last.WaitStarts[queued], indirect: last.WaitStarts[indirect]}, blockedSince)
	require.True(t, blockedSince[indirect].After(blockedSince[queued]))
	state, cpuTime := last.Processes[landing].parse()
	require.Contains(t, []string{"S", "R"}, state)
	require.Positive(t, cpuTime)
}

func TestSamplerIsWokenOnlyIfItsClockIsBehind(t *testing.T) {
	t.Parallel()
	ctx, database := t.Context(), pgtest.NewDatabase(t)
	// A sleep of an hour is what a backward step of the clock causes.
	stream, connection, waker := newSampleStream(time.Hour, time.Hour), database.Connect(t), database.Connect(t)
	stream.interval = 0
	sampled, ended := make(chan time.Time, 1), make(chan error, 1)
	go func() {
		ended <- stream.read(ctx, connection.PgConn(), func(next sample, _ time.Time) { sampled <- next.SentAt })
	}()
	sentAt := <-sampled
	require.NoError(t, stream.wakeAfterClockStep(ctx, waker))
	require.NotNil(t, stream.latest.Load(), "a sampler that is merely late must be left alone")
	stream.latest.Store(&streamPosition{pid: connection.PgConn().PID(), dueAt: sentAt.Add(time.Hour)})
	require.NoError(t, stream.wakeAfterClockStep(ctx, waker))
	require.NoError(t, <-ended)
	require.NoError(t, connection.PgConn().Conn().Close())
}

func TestWaitBounds(t *testing.T) {
	t.Parallel()
	// All times are in milliseconds. Each sample takes 1 ms.
	for name, test := range map[string]struct {
		// All samples but the first, the last and those of unblocked show the wait.
		samples, unblocked []int
		// The customer's transaction has one statement. Zero means unknown.
		statementStart, waitStart, transactionEnd, interruption int
		expected                                                string
	}{
		"one sample":              {samples: []int{0, 5, 10}, expected: "0 to 11"},
		"over limit":              {samples: []int{0, 10, 25, 40, 55, 70, 75}, transactionEnd: 80, expected: "59 to 76 violation"},
		"near the limit":          {samples: []int{0, 10, 25, 40, 55, 56}, expected: "44 to 57 undecided"},
		"late start":              {samples: []int{0, 10, 25, 40, 55, 56}, waitStart: 9, expected: "46 to 48"},
		"early start":             {samples: []int{0, 10, 25, 40, 55, 56}, waitStart: 2, expected: "53 to 55 violation"},
		"start of another wait":   {samples: []int{0, 10, 15}, waitStart: -50, expected: "0 to 16"},
		"two waits":               {samples: []int{0, 1, 30, 32, 34, 63, 64}, unblocked: []int{32}, expected: "56 to 66 violation"},
		"stalled node":            {samples: []int{0, 5, 10, 900, 905}, expected: "894 to 906 violation"},
		"paused node":             {samples: []int{0, 5, 10, 900, 905}, interruption: 12, expected: "25 to 0 interrupted"},
		"long wait after a pause": {samples: []int{0, 5, 900, 920, 940, 945}, interruption: 7, expected: "61 to 946 violation"},
		"gap before the wait":     {samples: []int{0, 100, 105}, statementStart: 90, expected: "0 to 16"},
		"wait inside a gap":       {samples: []int{0, 100, 105}, waitStart: 20, expected: "80 to 106 violation"},
		"clock set back":          {samples: []int{0, 5, 10}, statementStart: 3000, waitStart: 3001, expected: "0 to 11"},
		"gap after a wait":        {samples: []int{0, 5, 100}, transactionEnd: 40, expected: "0 to 40"},
		"gap after a fast one":    {samples: []int{0, 5, 100}, statementStart: 1, transactionEnd: 8, expected: "0 to 10"},
	} {
		sampler, start := newWaitSampler(nodes.Node{}, DefaultSampleInterval, DefaultMaxCustomerWait), time.Now()
		getTime := func(milliseconds int) time.Time { return start.Add(time.Duration(milliseconds) * time.Millisecond) }
		// The node's clock differs from the checker's.
		getNodeTime := func(milliseconds int) time.Time { return time.UnixMilli(1e12 + int64(milliseconds)) }
		statementStart := cmp.Or(test.statementStart, -100)
		for index, milliseconds := range test.samples {
			next := sample{StartedAt: getNodeTime(milliseconds), EndedAt: getNodeTime(milliseconds + 1), SentAt: getNodeTime(milliseconds + 1)}
			if index > 0 && index < len(test.samples)-1 && !slices.Contains(test.unblocked, milliseconds) {
				next.Sessions = []session{{PID: 1, ApplicationName: landingApplicationName, TransactionStart: getNodeTime(-100)},
					{PID: 2, Blockers: []int32{1}, StatementStart: getNodeTime(statementStart), SampledAt: getNodeTime(milliseconds)}}
			}
			if test.waitStart != 0 {
				next.WaitStarts = map[int32]time.Time{2: getNodeTime(test.waitStart)}
			}
			sampler.addSample(next, getTime(milliseconds+1))
		}
		checker, report := &Checker{config: Config{MaxCustomerWait: DefaultMaxCustomerWait}, waits: []*waitSampler{sampler}}, &Report{}
		if test.transactionEnd > 0 {
			checker.RecordCustomerLatency(2, getTime(statementStart), getTime(test.transactionEnd))
		}
		if test.interruption > 0 {
			checker.history.interruptions = []interval{{getTime(test.interruption), getTime(test.interruption + 1)}}
		}
		checker.checkWaits(report)
		waits := report.Waits
		require.Equal(t, test.expected, fmt.Sprint(waits.LowerBoundMilliseconds, " to ", waits.UpperBoundMilliseconds)+
			strings.Repeat(" violation", len(checker.violations.violations))+strings.Repeat(" undecided", waits.UndecidedCount)+
			strings.Repeat(" interrupted", waits.InterruptedCount), name)
		require.Equal(t, waits.UpperBoundMilliseconds > 40, len(waits.LongWaits) == 1, name)
	}
}

func TestTimelineShowsMissingCPUTime(t *testing.T) {
	t.Parallel()
	var recorded timeline
	start := time.Now()
	for index, process := range []processState{{"7 (postgres) S 1", "1000000 0 1"}, {"7 (postgres) R 1", "1000000 0 1"}, {"7 (postgres) R 1", "3000000 0 2"}} {
		recorded.addSample(session{Query: "COMMIT", WaitEvent: "ClientRead"}, process, start.Add(time.Duration(index)*10*time.Millisecond))
	}
	recorded.extend(start.Add(30 * time.Millisecond))
	require.Equal(t, `10 ms asleep at ClientRead in "COMMIT", 20 ms runnable (2 on a CPU) at ClientRead`, recorded.String())
}

func TestSampleDelayIgnoresStepsOfTheNodesClock(t *testing.T) {
	t.Parallel()
	var clock nodeClock
	start := time.Now()
	for index, sample := range []struct{ nodeOffset, delay time.Duration }{
		{time.Hour, 0}, {time.Hour, 80 * time.Millisecond}, {2 * time.Hour, 0}, {2 * time.Hour, time.Second}, {-time.Hour, 0}, {-time.Hour, 5 * time.Millisecond},
		{-time.Hour - 2*time.Second, 0},
	} {
		sentAt := start.Add(time.Duration(index) * time.Second)
		require.InDelta(t, sample.delay, clock.estimateDelay(sentAt.Round(0).Add(sample.nodeOffset), sentAt.Add(sample.delay)), float64(time.Millisecond), index)
	}
}
