package test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

const (
	// alwaysShadow makes a change of a small table land by shadow tables.
	alwaysShadow = "\nscheduler.shadow.min_duration = '0s'"
	walletCount  = 12_000
	walletsSQL   = `CREATE TABLE campaigns (id integer PRIMARY KEY);
		CREATE TABLE wallets (id integer PRIMARY KEY, balance bigint NOT NULL, points bigint NOT NULL); INSERT INTO wallets SELECT generate_series(1, 12000), 0, 0`
	addPointsFormat = `UPDATE wallets SET points = points + 1; INSERT INTO campaigns VALUES (%[1]d);
-- pgland:effect webhook
SELECT 'points-%[1]d-' || id AS idempotency_key, to_jsonb(points) AS payload FROM pgland_new.wallets WHERE id <= 2`
)

// shadowPhases are the failpoints of a shadow landing, in order.
var shadowPhases = []string{
	"shadow_after_setup", "shadow_after_batch", "shadow_before_index_build", "shadow_after_staging", "shadow_before_last_round",
	"landing_before_fence", "shadow_before_swap", "landing_after_commit", "shadow_during_cleanup",
}

// newShadowHarness adds the table wallets, the checker and a customer.
func newShadowHarness(t *testing.T, extraTOML string) (h *harness, stopCustomer func()) {
	h = newConfiguredHarness(t, extraTOML)
	h.execute(walletsSQL)
	require.NoError(t, h.Install(h.ctx))
	h.startChecker(singleProbe)
	return h, h.startWalletCustomer(t)
}

func (h *harness) startWalletCustomer(t *testing.T) (stopCustomer func()) {
	var isStopped atomic.Bool
	var customer sync.WaitGroup
	pool := pgtest.NewPool(t, h.GetAppURL())
	customer.Go(func() {
		for count := 0; !isStopped.Load(); count++ {
			// The checker judges what committed.
			_, _ = pool.Exec(h.ctx, "UPDATE wallets SET balance = balance + 1 WHERE id IN (1, $1)", 2+count*7919%walletCount)
			time.Sleep(pollInterval / 2)
		}
	})
	stopCustomer = func() { isStopped.Store(true); customer.Wait() }
	t.Cleanup(stopCustomer)
	return stopCustomer
}

func (h *harness) waitForShadowCleanup() {
	h.t.Helper()
	h.waitForSQL(`SELECT NOT EXISTS (SELECT FROM pgland_shadow.jobs)
		AND NOT EXISTS (SELECT FROM pg_class WHERE relnamespace = 'pgland_shadow'::regnamespace AND relname ~ '\d')
		AND NOT EXISTS (SELECT FROM pg_statistic_ext WHERE stxnamespace = 'pgland_shadow'::regnamespace)
		AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgname ~ '^pgland_shadow')`)
}

// The server stops at each phase in turn, and the fault strikes there. Each
// proposal must land once, as the checker's re-execution does, and leave nothing.
func TestShadowLandingSurvivesAFaultInEveryPhase(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*harness){
		"server crash": func(h *harness) { h.restartServerAfterKill() },
		"primary crash": func(h *harness) {
			require.NoError(h.t, h.Nodes[0].Kill(h.ctx))
			require.NoError(h.t, h.Nodes[0].Restart(h.ctx))
		},
		"failover": func(h *harness) {
			primary, err := h.WaitForReplication(h.ctx)
			require.NoError(h.t, err)
			require.NoError(h.t, primary.Kill(h.ctx))
			_, err = h.Failover(h.ctx)
			require.NoError(h.t, err)
			require.NoError(h.t, h.Rejoin(h.ctx, primary))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h, stopCustomer := newShadowHarness(t, alwaysShadow)
			for index, phases := 0, shadowPhases; len(phases) > 0; index++ {
				phase := phases[0]
				source := fmt.Sprintf(addPointsFormat, index)
				id := h.rehearse(source)
				h.restartServer(phase + "=stop")
				_, _ = h.api.RequestLanding(h.ctx, id) // startLanding repeats the request.
				landing := h.startLanding(source, id)
				// If the swap's deadline ends its session just after the commit, the server never
				// learns of that commit and skips landing_after_commit. The next proposal gets the fault.
				h.waitUntil("the server reaches "+phase, func() bool { return h.isAtFailpoint() || (phase == "landing_after_commit" && landing.isDone()) })
				if h.isAtFailpoint() {
					injectFault(h)
					phases = phases[1:]
				}
				h.database.Reset()
				require.NoError(t, h.Servers[0].Resume())
				landing.requireOutcome(t, "")
				require.Equal(t, model.StrategyShadow, landing.proposal.Strategy, "%s: %+v", phase, landing.proposal.Attempts)
				h.waitForShadowCleanup()
				require.EqualValues(t, walletCount, h.queryInteger("SELECT count(*) FROM wallets WHERE points = $1", index+1), phase)
			}
			stopCustomer()
			require.NoError(t, h.finishChecker().Err())
		})
	}
}

func (h *harness) restartServerAfterKill() {
	require.NoError(h.t, h.Servers[0].Kill(h.ctx))
	h.restartServer()
}

func TestPausedShadowLandingLetsSmallProposalsLand(t *testing.T) {
	// Not parallel: a swap has the real deadline, which two cores miss beside another cluster.
	h, stopCustomer := newShadowHarness(t, alwaysShadow)
	startPaused := func(source string) (string, *pendingLanding) {
		id := h.rehearse(source)
		_, err := h.api.Pause(h.ctx, id)
		require.NoError(t, err)
		landing := h.startLanding(source, id)
		h.waitForProgress(id, "^staged 0% of about .* rows; paused by ")
		return id, landing
	}
	id, landing := startPaused(fmt.Sprintf(addPointsFormat, 1))
	_, err := h.api.Cancel(h.ctx, id)
	require.NoError(t, err)
	landing.requireOutcome(t, model.ReasonCancelled)
	h.waitForShadowCleanup()
	_, err = h.api.Pause(h.ctx, id)
	require.ErrorContains(t, err, "only an open proposal")

	id, landing = startPaused(fmt.Sprintf(addPointsFormat, 2))
	const smallSource = "UPDATE wallets SET points = points + 10 WHERE id = 5"
	h.startLanding(smallSource, h.rehearse(smallSource)).requireOutcome(t, "")
	const strictSource = "-- pgland:drift none\nINSERT INTO totals SELECT sum(points) FROM wallets WHERE id = 7"
	strictID := h.rehearse(strictSource)
	_, err = h.api.Resume(h.ctx, id)
	require.NoError(t, err)
	landing.requireOutcome(t, "")
	// The swap logs no row change, but the seal must see it.
	h.startLanding(strictSource, strictID).requireOutcome(t, model.ReasonDrift)
	require.EqualValues(t, walletCount+10, h.queryInteger("SELECT sum(points) FROM wallets"))
	stopCustomer()
	require.NoError(t, h.finishChecker().Err())
}

// The customer soon writes one of the rows that a single transaction has locked.
func TestBusyRowsLandOnShadowTables(t *testing.T) {
	// Not parallel: a swap has the real deadline, which two cores miss beside another cluster.
	h, stopCustomer := newShadowHarness(t, "\nscheduler.shadow.min_duration = '1h'")
	const source = "UPDATE wallets SET points = points + length(repeat('x', 50000 + id))"
	landing := h.startLanding(source, h.rehearse(source))
	landing.requireOutcome(t, "")
	require.Equal(t, model.StrategyShadow, landing.proposal.Strategy)
	stopCustomer()
	require.NoError(t, h.finishChecker().Err())
}

func TestRehearsalSaysWhyNoStrategyFits(t *testing.T) {
	t.Parallel()
	h := newConfiguredHarness(t, "\nscheduler.transaction_timeout = '50ms'")
	const source = "\nUPDATE accounts a SET balance = (SELECT avg(balance + n * random()) FROM accounts b, generate_series(1, 300000) n)"
	proposal, err := h.api.Rehearse(h.ctx, client.Submission{Source: source}, nil)
	require.NoError(t, err)
	require.Equal(t, model.ReasonUnsupported, proposal.Reason)
	require.Contains(t, proposal.Verdict.Refusal.Message, "the function random")
	require.Contains(t, proposal.Verdict.Refusal.Message, "cannot be staged key by key")
	require.Contains(t, proposal.Verdict.Refusal.Hint, "Write it as a plain UPDATE")
	require.Equal(t, 2, proposal.Verdict.Refusal.Line)
}

// The change is too slow for customers' transactions, and its rows are not busy.
func TestChangeThatCannotBeMirroredReturnsToLandingInPlace(t *testing.T) {
	// Not parallel: each attempt takes seconds of CPU time and then has the real deadline.
	h, stopCustomer := newShadowHarness(t, alwaysShadow)
	h.execute("CREATE FUNCTION count_wallets() RETURNS bigint STABLE RETURN (SELECT count(*) FROM wallets)")
	h.execute("INSERT INTO wallets SELECT -generate_series(1, 100), 0, 0")
	const source = "UPDATE wallets SET points = points + length(md5(repeat('x', 4000000 + id))) WHERE id < 0"
	landing := h.startLanding(source, h.rehearse(source))
	landing.requireOutcome(t, "")
	require.NotEqual(t, model.StrategyShadow, landing.proposal.Strategy)
	require.Contains(t, fmt.Sprint(landing.proposal.Attempts), "the limit in a customer's transaction")
	stopCustomer()
	h.waitForShadowCleanup()
	require.NoError(t, h.finishChecker().Err())
}
