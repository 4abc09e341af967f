// Package test runs pgland's real processes on a development cluster.
//
// On 8 cores or more, the tests use the default fence and P5's limit of 50 ms. One
// cluster saturates a smaller machine, where they assert only order and state. The
// recovery limits of 2 s and 3 s belong to `pgland-bench faults`.
package test

import (
	"context"
	"fmt"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/dev/devcluster"
	"github.com/pgland/pgland/internal/dev/devcluster/devclustertest"
	"github.com/pgland/pgland/internal/dev/receiver"
	"github.com/pgland/pgland/internal/testing/checker"
	"github.com/pgland/pgland/internal/testing/faults"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

const (
	waitTimeout  = 3 * time.Minute
	pollInterval = 10 * time.Millisecond
	// At their default rate, the checker's readers would starve the landings of two cores.
	readInterval = 100 * time.Millisecond
	// minTimedCPUCount is the least core count on which the tests apply P5's limit.
	minTimedCPUCount = 8
	// longFenceFailpoint makes a test build accept a fence_timeout above 50 ms.
	longFenceFailpoint = "long_fence=on"

	schemaSQL = `
		CREATE TABLE accounts (id integer PRIMARY KEY, balance bigint NOT NULL);
		CREATE TABLE totals (amount bigint NOT NULL);
		INSERT INTO accounts SELECT generate_series(1, 10), 100`
	creditSource = `UPDATE accounts SET balance = balance + 5 WHERE id = 1;
-- pgland:effect webhook
SELECT 'credit' AS idempotency_key, jsonb_build_object('account', id) AS payload FROM pgland_new.accounts;
-- pgland:effect email
SELECT 'credit' AS idempotency_key, jsonb_build_object('to', 'a@example.com', 'subject', 'Credit', 'body', 'Done') AS payload;
`
)

var (
	maxCustomerWait = selectByCPUCount(checker.DefaultMaxCustomerWait, time.Second)
	sampleInterval  = selectByCPUCount(checker.DefaultSampleInterval, 30*time.Millisecond)
	// On two busy cores even one UPDATE can take longer than the default fence.
	longFenceTOML = selectByCPUCount("", "scheduler.fence_timeout = '250ms'")
)

// selectByCPUCount returns timed if the machine has minTimedCPUCount cores.
func selectByCPUCount[T any](timed, untimed T) T {
	if runtime.NumCPU() >= minTimedCPUCount {
		return timed
	}
	return untimed
}

var longFenceEnvironment = map[string][]string{string(devcluster.KindServer): {"PGLAND_FAILPOINTS=" + longFenceFailpoint}}

func TestMain(m *testing.M) { pgtest.Main(m) }

// harness is a cluster with ten accounts, a client and, once started, a checker.
type harness struct {
	*devcluster.Cluster
	t        *testing.T
	ctx      context.Context
	api      *client.Client
	database *pgxpool.Pool
	checker  *checker.Checker
}

// newHarness runs only the first of two servers, with the given PGLAND_FAILPOINTS.
func newHarness(t *testing.T, failpoints ...string) *harness {
	t.Helper()
	return newConfiguredHarness(t, longFenceTOML, failpoints...)
}

func newConfiguredHarness(t *testing.T, serverTOML string, failpoints ...string) *harness {
	t.Helper()
	return startHarness(t, devclustertest.NewOptions(t), serverTOML, failpoints...)
}

func startHarness(t *testing.T, options devcluster.Options, serverTOML string, failpoints ...string) *harness {
	t.Helper()
	options.Partitionable = true
	options.ServerTOML = serverTOML
	if !strings.Contains(serverTOML, "max_replication_lag") {
		// One test needs a landing to commit after the standbys are cut off.
		options.ServerTOML = "scheduler.max_replication_lag = '1h'\n" + serverTOML
	}
	options.Environment = longFenceEnvironment
	cluster := devclustertest.Up(t, options)
	ctx, cancel := context.WithTimeout(t.Context(), 3*waitTimeout)
	t.Cleanup(cancel)
	api, err := client.New(client.Config{URL: cluster.GetAPIURL(), Token: cluster.GetToken(), RetryTimeout: waitTimeout})
	require.NoError(t, err)
	t.Cleanup(api.Close)
	h := &harness{Cluster: cluster, t: t, ctx: ctx, api: api, database: pgtest.NewPool(t, cluster.GetDatabaseURL())}
	t.Cleanup(h.logProposalsOnFailure)
	h.execute(schemaSQL)
	require.NoError(t, checker.CreateProbeTables(ctx, cluster.GetDatabaseURL()))
	require.NoError(t, cluster.Install(ctx))
	require.NoError(t, cluster.Servers[1].Stop(ctx))
	h.restartServer(failpoints...)
	return h
}

// logProposalsOnFailure logs the progress and attempts of the last proposals that did not land.
func (h *harness) logProposalsOnFailure() {
	if !h.t.Failed() {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	rows, _ := h.database.Query(ctx, `SELECT id FROM pgland.proposals WHERE state <> 'landed' ORDER BY sequence_number DESC LIMIT 3`)
	ids, err := pgx.CollectRows(rows, pgx.RowTo[string])
	h.t.Logf("proposals that did not land (error: %v):", err)
	for _, id := range ids {
		proposal, err := h.api.GetProposal(ctx, id)
		if err != nil {
			h.t.Log(id, err)
			continue
		}
		h.t.Log(id, proposal.State, proposal.Progress)
		for _, attempt := range proposal.Attempts {
			h.t.Logf("%.400s", fmt.Sprint(attempt))
		}
	}
}

func (h *harness) getProgress(id string) string {
	h.t.Helper()
	proposal, err := h.api.GetProposal(h.ctx, id)
	require.NoError(h.t, err)
	return proposal.Progress
}

func (h *harness) waitForProgress(id, pattern string) {
	h.t.Helper()
	for expected := regexp.MustCompile(pattern); !expected.MatchString(h.getProgress(id)); {
		time.Sleep(pollInterval)
	}
}

func (h *harness) restartServer(failpoints ...string) {
	h.t.Helper()
	require.NoError(h.t, h.Servers[0].Stop(h.ctx))
	h.startServer(h.Servers[0], failpoints...)
}

func (h *harness) startServer(server *devcluster.Process, failpoints ...string) {
	h.t.Helper()
	require.NoError(h.t, server.Restart(h.ctx, "PGLAND_FAILPOINTS="+strings.Join(append(failpoints, longFenceFailpoint), ",")))
}

// startChecker returns after the first probe has landed and a customer has written.
func (h *harness) startChecker(probeInterval time.Duration) {
	h.t.Helper()
	config := checker.Config{MaxCustomerWait: maxCustomerWait, SampleInterval: sampleInterval, ReadInterval: min(readInterval, probeInterval), ProbeInterval: probeInterval, SettleTimeout: waitTimeout}
	faults.SetAddresses(&config, h.Cluster)
	var err error
	h.checker, err = checker.Start(h.ctx, config)
	require.NoError(h.t, err)
	h.t.Cleanup(func() { require.NoError(h.t, h.checker.Close()) })
	h.waitForSQL("SELECT EXISTS (SELECT FROM pgland.verdicts WHERE confirmed AND state = 'landed')")
	h.execute("UPDATE accounts SET balance = balance + 1 WHERE id = 10")
}

// finishChecker starts every server that is not running, and validates the run.
func (h *harness) finishChecker() *checker.Report {
	h.t.Helper()
	for _, server := range h.Servers {
		require.NoError(h.t, server.Resume())
		if !server.IsRunning() {
			h.startServer(server)
		}
	}
	report, err := h.checker.Finish(h.ctx)
	require.NoError(h.t, err)
	return report
}

// requireVerdictOf requires a clean report without a defect, and with one a
// violation of promise that mentions evidence.
func (h *harness) requireVerdictOf(defect string, promise checker.Promise, evidence string) {
	h.t.Helper()
	report := h.finishChecker()
	if defect == "" {
		require.NoError(h.t, report.Err())
		return
	}
	for _, violation := range report.Violations {
		if violation.Promise == promise && strings.Contains(violation.Message, evidence) {
			h.t.Log(violation.Message)
			return
		}
	}
	require.Failf(h.t, "the checker missed "+defect, "expected a violation of %s with %q, got %v", promise, evidence, report.Violations)
}

func (h *harness) execute(sql string) {
	h.t.Helper()
	_, err := h.database.Exec(h.ctx, sql)
	require.NoError(h.t, err)
}

func (h *harness) queryInteger(sql string, arguments ...any) (value int64) {
	h.t.Helper()
	require.NoError(h.t, h.database.QueryRow(h.ctx, sql, arguments...).Scan(&value))
	return value
}

func (h *harness) waitUntil(description string, isTrue func() bool) {
	h.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !isTrue(); time.Sleep(pollInterval) {
		require.True(h.t, time.Now().Before(deadline), "timed out waiting until %s", description)
	}
}

func (h *harness) waitForSQL(sql string, arguments ...any) {
	h.t.Helper()
	h.waitUntil(sql, func() (isTrue bool) {
		return h.database.QueryRow(h.ctx, sql, arguments...).Scan(&isTrue) == nil && isTrue
	})
}

func (h *harness) waitForFailpoint() {
	h.t.Helper()
	h.waitUntil("the server reaches its failpoint", h.isAtFailpoint)
}

// requestLandingUntilFailpoint does not need the response, which the failpoint of the requested landing can precede.
func (h *harness) requestLandingUntilFailpoint(id string) {
	h.t.Helper()
	ctx, cancel := context.WithCancel(h.ctx)
	var request sync.WaitGroup
	defer request.Wait()
	defer cancel()
	request.Go(func() { _, _ = h.api.RequestLanding(ctx, id) }) // Without the request, the server reaches no failpoint.
	h.waitForFailpoint()
}

func (h *harness) isAtFailpoint() bool {
	main, isRunning := h.Servers[0].GetMainProcess()
	return !isRunning || main.IsPaused()
}

// listDeliveries returns "DESTINATION KEY" for each line of the receivers' log.
func (h *harness) listDeliveries() []string {
	h.t.Helper()
	deliveries, err := receiver.ReadDeliveries(h.GetEffectsPath())
	require.NoError(h.t, err)
	var lines []string
	for _, delivery := range deliveries {
		lines = append(lines, delivery.Destination+" "+delivery.IdempotencyKey)
	}
	return lines
}

func (h *harness) newRecorder(source string) client.ProgressFunc {
	return func(response *model.Proposal) { h.checker.RecordProposal(source, response) }
}

func (h *harness) rehearse(source string) (id string) {
	h.t.Helper()
	proposal, err := h.api.Rehearse(h.ctx, client.Submission{Source: source}, h.newRecorder(source))
	require.NoError(h.t, err)
	require.Equal(h.t, model.StateRehearsed, proposal.State, "%+v", proposal.Verdict)
	return proposal.ID
}

// pendingLanding is a call of Land that runs in the background.
type pendingLanding struct {
	done     chan struct{}
	proposal *model.Proposal
	err      error
}

func (h *harness) startLanding(source, id string) *pendingLanding {
	landing := &pendingLanding{done: make(chan struct{})}
	go func() {
		defer close(landing.done)
		landing.proposal, landing.err = h.api.Land(h.ctx, id, h.newRecorder(source))
	}()
	return landing
}

func (l *pendingLanding) isDone() bool {
	select {
	case <-l.done:
		return true
	default:
		return false
	}
}

// requireOutcome waits for the verdict. An empty reason stands for "landed".
func (l *pendingLanding) requireOutcome(t *testing.T, reason model.Reason) {
	t.Helper()
	<-l.done
	require.NoError(t, l.err)
	require.Equal(t, reason, l.proposal.Reason, "%+v", l.proposal.Verdict.Refusal)
}

// runWithDefects runs scenario on the correct build and once with each defect.
func runWithDefects(t *testing.T, defects []string, scenario func(h *harness, defect string, failpoints []string)) {
	t.Helper()
	t.Run("correct", func(t *testing.T) {
		t.Parallel()
		scenario(newHarness(t), "", nil)
	})
	for _, defect := range defects {
		t.Run(defect, func(t *testing.T) {
			t.Parallel()
			scenario(newHarness(t, defect+"=on"), defect, []string{defect + "=on"})
		})
	}
}
