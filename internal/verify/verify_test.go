package verify

import (
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/pgtest"
	"github.com/pgland/pgland/internal/receiver"
	"github.com/pgland/pgland/internal/verify/commitlog"
	"github.com/pgland/pgland/internal/verify/nodes"
	"github.com/pgland/pgland/internal/verify/replay"
	"github.com/pgland/pgland/internal/verify/storage"
	"github.com/pgland/pgland/model"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

func TestCheckerImportsNoLandingLogic(t *testing.T) {
	t.Parallel()
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "./...").Output()
	require.NoError(t, err)
	require.Contains(t, string(output), "pgland/client\n")
	for _, name := range []string{"proposal", "footprint", "seal", "changefeed", "execution", "landing", "store", "scheduler", "outbox", "primary", "catalog"} {
		require.NotContains(t, string(output), "pgland/internal/"+name)
	}
}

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
	start(landingApplicationName, "LOCK a IN SHARE MODE", true)
	queued := start("customer", "LOCK b; INSERT INTO a VALUES (1)", true)
	indirect := start("customer", "INSERT INTO b VALUES (1)", true)
	start("customer", "INSERT INTO unrelated VALUES (1)", true)
	start("pgland_server", "INSERT INTO a VALUES (1)", true)
	start(storage.ApplicationName, "INSERT INTO a VALUES (1)", true)

	var sessions []session
	require.NoError(t, streamSamples(ctx, observer.PgConn(), DefaultSampleInterval, func(next sample, _ time.Time) { sessions = next.Sessions }))
	var blocked []int32
	for key := range attributeWaits(sessions) {
		blocked = append(blocked, key.customerPID)
	}
	require.ElementsMatch(t, []int32{queued, indirect}, blocked)
}

func TestWaitBounds(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		// Each sample takes 1 ms. All but the first and the last show the wait.
		sentMilliseconds             []int
		expectedLower, expectedUpper float64
		expectedViolationCount       int
		// The customer's transaction has one statement. Without an end, it is not recorded.
		statementStart, transactionEnd int
	}{
		"one sample":           {[]int{0, 5, 10}, 0, 11, 0, -100, 0},
		"over limit":           {[]int{0, 10, 25, 40, 55, 70, 75}, 59, 76, 1, -100, 80},
		"paused node":          {[]int{0, 5, 10, 900, 905}, 25, 906, 0, -100, 0},
		"gap before the wait":  {[]int{0, 100, 105}, 0, 16, 0, 90, 0},
		"gap after a wait":     {[]int{0, 5, 100}, 0, 40, 0, -100, 40},
		"gap after a fast one": {[]int{0, 5, 100}, 0, 10, 0, 1, 8},
	} {
		sampler, start := newWaitSampler(nodes.Node{}, DefaultSampleInterval), time.Now()
		getTime := func(milliseconds int) time.Time { return start.Add(time.Duration(milliseconds) * time.Millisecond) }
		// The node's clock differs from the checker's.
		getNodeTime := func(milliseconds int) time.Time { return time.UnixMilli(1e12 + int64(milliseconds)) }
		for index, milliseconds := range test.sentMilliseconds {
			sentAt, sessions := getTime(milliseconds), []session{{PID: 1, ApplicationName: landingApplicationName},
				{PID: 2, Blockers: []int32{1}, StatementStart: getNodeTime(test.statementStart), SampledAt: getNodeTime(milliseconds)}}
			if index == 0 || index == len(test.sentMilliseconds)-1 {
				sessions = nil
			}
			sampler.addSample(sessions, sentAt, sentAt.Add(time.Millisecond))
		}
		checker, report := &Checker{config: Config{MaxCustomerWait: DefaultMaxCustomerWait}, waits: []*waitSampler{sampler}}, &Report{}
		if test.transactionEnd > 0 {
			checker.RecordCustomerLatency(2, getTime(test.statementStart), getTime(test.transactionEnd))
		}
		checker.checkWaits(report)
		require.Equal(t, []float64{test.expectedLower, test.expectedUpper}, []float64{report.Waits.LowerBoundMilliseconds, report.Waits.UpperBoundMilliseconds}, name)
		require.Len(t, checker.violations.violations, test.expectedViolationCount, name)
		require.Equal(t, name == "paused node", report.Waits.InterruptedCount == 1, name)
	}
}

func TestSampleDelayIgnoresStepsOfTheNodesClock(t *testing.T) {
	t.Parallel()
	var clock nodeClock
	start := time.Now()
	for index, sample := range []struct{ nodeOffset, delay time.Duration }{
		{time.Hour, 0}, {time.Hour, 80 * time.Millisecond}, {2 * time.Hour, 0}, {2 * time.Hour, time.Second}, {-time.Hour, 0}, {-time.Hour, 5 * time.Millisecond},
	} {
		sentAt := start.Add(time.Duration(index) * time.Second)
		require.InDelta(t, sample.delay, clock.estimateDelay(sentAt.Round(0).Add(sample.nodeOffset), sentAt.Add(sample.delay)), float64(time.Millisecond), index)
	}
}

func TestCheckDeliveries(t *testing.T) {
	t.Parallel()
	early, late := time.Now(), time.Now().Add(time.Minute)
	webhook := receiver.Delivery{Destination: "webhook", IdempotencyKey: "k", Payload: []byte(`{"a":1}`), ReceivedAt: late}
	email := receiver.Delivery{Destination: "email", IdempotencyKey: "k", Payload: []byte(`{"to":"x"}`), ReceivedAt: late}
	facts := &logFacts{effects: map[effectKey]expectedEffect{
		{"webhook", "k"}: {commit: 100, payload: normalizePayload("webhook", []byte(`{"a": 1}`))},
		{"email", "k"}:   {commit: 100, payload: normalizePayload("email", email.Payload)},
	}}
	lagging := &positionLog{samples: []positionSample{{early.Add(time.Second), 99}, {late.Add(time.Second), 100}}}
	silent := &positionLog{samples: []positionSample{{late, unknownPosition}}}
	for expected, deliveries := range map[string][]receiver.Delivery{
		"":                         {webhook, webhook, email},
		"arrived again":            {email, email},
		"no landed proposal":       {{Destination: "webhook", IdempotencyKey: "other", ReceivedAt: late}},
		"arrived with the payload": {{Destination: "webhook", IdempotencyKey: "k", Payload: []byte(`{"a":2}`), ReceivedAt: late}},
		"before a majority":        {{Destination: "webhook", IdempotencyKey: "k", Payload: webhook.Payload, ReceivedAt: early}},
	} {
		checker := &Checker{positions: []*positionLog{silent, lagging, lagging}}
		checker.checkDeliveries(facts, deliveries, &Report{})
		if expected == "" {
			require.Empty(t, checker.violations.violations)
		} else {
			require.Len(t, checker.violations.violations, 1, expected)
			require.Contains(t, checker.violations.violations[0].Message, expected)
		}
	}
}

func TestChangedVerdictAndCustomerErrorsAreViolations(t *testing.T) {
	t.Parallel()
	checker := &Checker{history: newHistory(), config: Config{ExpectedErrorCodes: []string{"57P01"}}}
	for _, state := range []model.State{model.StateLanding, model.StateLanded, model.StateLanded, model.StateRefused} {
		checker.RecordProposal("", &model.Proposal{ID: "p", State: state})
	}
	for _, code := range []string{"40001", "57P01", "40P01", "57014"} {
		checker.RecordCustomerError(code)
	}
	require.Equal(t, map[Promise]int{PromiseOneVerdict: 1, PromiseCustomerWait: 2}, checker.violations.counts)
}

func TestDriftIsCountedByRootTableAndDestination(t *testing.T) {
	t.Parallel()
	rehearsed := newRehearsedCounts(&model.Proposal{DriftPercent: 10, Rehearsal: &model.Rehearsal{Result: model.Result{
		Tables: []model.TableResult{{Table: "root", Updated: 19}}, Effects: []model.EffectResult{{Destination: "webhook", Count: 1}},
	}}})
	describe := func(updateCount, deleteCount, effectCount int) string {
		changes := slices.Concat(slices.Repeat([]commitlog.Change{{Table: "leaf", Operation: commitlog.Update}}, updateCount),
			slices.Repeat([]commitlog.Change{{Table: "leaf", Operation: commitlog.Delete}}, deleteCount))
		effects := slices.Repeat([]replay.Effect{{Destination: "webhook"}}, effectCount)
		return rehearsed.describeDrift(countLanded(changes, effects, func(string) string { return "root" }))
	}
	require.Empty(t, describe(20, 0, 2))
	require.Equal(t, "UPDATE root: 17 landed, 19 rehearsed", describe(17, 0, 1))
	require.Equal(t, "DELETE root: 1 landed, 0 rehearsed", describe(19, 1, 1))
	require.Equal(t, "effect webhook: 0 landed, 1 rehearsed", describe(19, 0, 0))
}

func TestWeakRunFails(t *testing.T) {
	t.Parallel()
	checker := &Checker{config: Config{MinLandingCount: 10, MinCustomerWriteRate: 100}}
	report := &Report{DurationSeconds: 10, LandedCount: 10, CustomerWriteCount: 1000, ProbeLandedCount: 1, PrimaryReadCount: 1, StandbyReadCount: 1, Waits: WaitReport{SampleCount: 1}}
	require.Empty(t, checker.listShortfalls(report))
	report.LandedCount, report.CustomerWriteCount = 9, 990
	report.Shortfalls = checker.listShortfalls(report)
	require.ErrorContains(t, report.Err(), "9 proposals landed, fewer than the minimum of 10")
	require.ErrorContains(t, report.Err(), "customers wrote 99 rows/s")
}
