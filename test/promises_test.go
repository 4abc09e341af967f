package test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pgland/pgland/internal/testing/checker"
	"github.com/pgland/pgland/model"
)

const (
	// singleProbe is a probe interval that leaves the failpoints to the test's own proposals.
	singleProbe = time.Hour
	// observationTime is how long a test watches for something that must not happen.
	observationTime = time.Second
)

// P1 and P4: a landing commits on a primary that is cut off from its standbys, and
// the failover discards it. Nobody may have heard of it, and it lands again, once.
func TestUnreplicatedLandingIsNeitherReportedNorReleased(t *testing.T) {
	t.Parallel()
	runWithDefects(t, []string{"defect_no_majority", "defect_early_effect"}, func(h *harness, defect string, failpoints []string) {
		h.startChecker(singleProbe)
		id := h.rehearse(creditSource)
		// No attempt starts while the standbys are silent, so the partition begins during one.
		h.restartServer(append(failpoints, "landing_before_fence=stop")...)
		landing := h.startLanding(creditSource, id)
		h.waitForFailpoint()
		primary := h.Nodes[0]
		require.NoError(h.t, h.Partition([]string{primary.Name}, []string{h.Nodes[1].Name, h.Nodes[2].Name}))
		require.NoError(h.t, h.Servers[0].Resume())
		h.waitForSQL("SELECT EXISTS (SELECT FROM pgland.verdicts WHERE proposal_id = $1)", id)

		switch defect {
		case "defect_no_majority":
			landing.requireOutcome(h.t, "")
		case "defect_early_effect":
			h.waitUntil("the webhook arrives", func() bool { return len(h.listDeliveries()) > 0 })
		}
		time.Sleep(observationTime)
		if defect == "" {
			require.False(h.t, landing.isDone(), "the client got a verdict that only the primary has")
			require.Empty(h.t, h.listDeliveries())
		}

		require.NoError(h.t, primary.Kill(h.ctx))
		_, err := h.Failover(h.ctx)
		require.NoError(h.t, err)
		h.Heal()
		h.database.Reset()
		landing.requireOutcome(h.t, "")
		switch defect {
		case "defect_no_majority":
			h.requireVerdictOf(defect, checker.PromiseOneVerdict, "was reported as landed")
		default:
			h.requireVerdictOf(defect, checker.PromiseEffects, "before a majority")
		}
		if defect == "" {
			require.EqualValues(h.t, 105, h.queryInteger("SELECT balance FROM accounts WHERE id = 1"))
			require.ElementsMatch(h.t, []string{"webhook credit", "email credit"}, h.listDeliveries())
		}
	})
}

// P2: each proposal records a sum over rows that customers keep changing. The
// sum must be the one at its commit point.
func TestLandingEqualsExecutionAtItsCommitPoint(t *testing.T) {
	t.Parallel()
	const landingCount = 12
	const source = "INSERT INTO totals SELECT sum(balance) FROM accounts; DO $$ BEGIN PERFORM pg_sleep(0.002); END $$"
	runWithDefects(t, []string{"defect_no_fence"}, func(h *harness, defect string, _ []string) {
		h.startChecker(singleProbe)
		ctx, stopCustomer := context.WithCancel(h.ctx)
		defer stopCustomer()
		var customer errgroup.Group
		customer.Go(func() (err error) {
			for err == nil && ctx.Err() == nil {
				_, err = h.database.Exec(h.ctx, "SET LOCAL synchronous_commit = off; UPDATE accounts SET balance = balance + 1 WHERE id = 2")
			}
			return err
		})
		for range landingCount {
			h.startLanding(source, h.rehearse(source)).requireOutcome(h.t, "")
		}
		stopCustomer()
		require.NoError(h.t, customer.Wait())
		h.requireVerdictOf(defect, checker.PromiseSerialResult, "new rows of public.totals")
	})
}

// P2: a customer's write between rehearsal and landing is kept.
func TestCustomerWriteIsNeverOverwritten(t *testing.T) {
	t.Parallel()
	const (
		relative = "UPDATE accounts SET balance = balance + 5 WHERE id = 3"
		constant = "UPDATE accounts SET balance = 105 WHERE id = 4;\n-- pgland:effect webhook\nSELECT 'refused' AS idempotency_key, '{}'::jsonb AS payload"
		checked  = "UPDATE accounts SET balance = balance - 100 WHERE id = 5;\n-- pgland:check positive\nSELECT id FROM pgland_new.accounts WHERE balance < 0"
	)
	h := newHarness(t)
	h.startChecker(singleProbe)
	relativeID, constantID, checkedID := h.rehearse(relative), h.rehearse(constant), h.rehearse(checked)
	h.execute("UPDATE accounts SET balance = 70 WHERE id IN (3, 4, 5)")

	h.startLanding(relative, relativeID).requireOutcome(t, "")
	h.startLanding(constant, constantID).requireOutcome(t, model.ReasonOverwrite)
	h.startLanding(checked, checkedID).requireOutcome(t, model.ReasonCheckFailed)
	require.NoError(t, h.finishChecker().Err())
	for id, expected := range map[int]int64{3: 75, 4: 70, 5: 70} {
		require.Equal(t, expected, h.queryInteger("SELECT balance FROM accounts WHERE id = $1", id))
	}
	require.Empty(t, h.listDeliveries())
}

// P3: readers on every node watch the checker's probes land.
func TestReadersSeeAllOfALandingOrNone(t *testing.T) {
	t.Parallel()
	runWithDefects(t, []string{"defect_split_commit"}, func(h *harness, defect string, failpoints []string) {
		h.startChecker(pollInterval)
		h.waitForSQL("SELECT count(*) >= 5 FROM pgland.verdicts WHERE state = 'landed'")
		// A landing that is stopped half way must show nothing for as long as it lasts.
		h.restartServer(append(failpoints, "landing_inside_fence=stop")...)
		h.waitForFailpoint()
		time.Sleep(observationTime)
		require.NoError(h.t, h.Servers[0].Resume())
		h.startLanding(creditSource, h.rehearse(creditSource)).requireOutcome(h.t, "")
		h.requireVerdictOf(defect, checker.PromiseAtomicity, "reader on")
	})
}

// P5: the server is stopped with SIGSTOP while its landing holds a row and the
// gate. PostgreSQL ends the landing, so the customer proceeds without the server.
func TestStoppedServerDoesNotBlockCustomers(t *testing.T) {
	t.Parallel()
	runWithDefects(t, []string{"defect_no_deadline"}, func(h *harness, defect string, failpoints []string) {
		// Only the deadlines may end the landing. The watchdog would also end it
		// before the customer's deadlock check.
		h.execute("ALTER SYSTEM SET deadlock_timeout = '1h'")
		h.execute("SELECT pg_reload_conf()")
		h.startChecker(singleProbe)
		id := h.rehearse(creditSource)
		h.restartServer(append(failpoints, "landing_inside_fence=stop")...)
		landing := h.startLanding(creditSource, id)
		h.waitForFailpoint()

		var customer errgroup.Group
		customer.Go(func() error {
			_, err := h.database.Exec(h.ctx, "UPDATE accounts SET balance = balance + 1 WHERE id = 1")
			return err
		})
		if defect == "" {
			require.NoError(h.t, customer.Wait())
			require.EqualValues(h.t, 101, h.queryInteger("SELECT balance FROM accounts WHERE id = 1"))
			// The other server lands the proposal. The first wakes up with a stale lease.
			h.startServer(h.Servers[1])
			landing.requireOutcome(h.t, "")
		} else {
			h.waitForSQL("SELECT EXISTS (SELECT FROM pg_locks WHERE waitstart < now() - 5 * $1::interval)", maxCustomerWait)
		}
		require.NoError(h.t, h.Servers[0].Resume())
		require.NoError(h.t, customer.Wait())
		landing.requireOutcome(h.t, "")
		h.requireVerdictOf(defect, checker.PromiseCustomerWait, "blocked customer")
		require.EqualValues(h.t, 106, h.queryInteger("SELECT balance FROM accounts WHERE id = 1"))
	})
}

// P1 and P4: the server dies after the commit and before any effect is released.
func TestServerKilledBetweenCommitAndEffectRelease(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.startChecker(singleProbe)
	id := h.rehearse(creditSource)
	h.restartServer("landing_after_commit=kill")
	h.requestLandingUntilFailpoint(id)
	require.EqualValues(t, 105, h.queryInteger("SELECT balance FROM accounts WHERE id = 1"))
	require.Empty(t, h.listDeliveries())

	// No client asks about the proposal, so the other server must act by itself.
	h.startServer(h.Servers[1])
	h.waitUntil("both effects arrive", func() bool { return len(h.listDeliveries()) >= 2 })
	h.startLanding(creditSource, id).requireOutcome(t, "")
	require.NoError(t, h.finishChecker().Err())
	require.EqualValues(t, 105, h.queryInteger("SELECT balance FROM accounts WHERE id = 1"))
	require.ElementsMatch(t, []string{"webhook credit", "email credit"}, h.listDeliveries())
}
