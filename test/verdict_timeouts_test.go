package test

import (
	"context"
	"fmt"
	"regexp"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/dev/devcluster/devclustertest"
	"github.com/pgland/pgland/model"
)

// slowStatementSQL exceeds the fence of longFenceTOML on any machine, so its proposal is `optimistic`.
const slowStatementSQL = "SELECT pg_sleep(0.5);\n"

func (h *harness) requestLanding(id string) {
	h.t.Helper()
	_, err := h.api.RequestLanding(h.ctx, id)
	require.NoError(h.t, err)
}

func (h *harness) waitUntilProgressMatches(id, pattern string) {
	h.t.Helper()
	expected := regexp.MustCompile(pattern)
	h.waitUntil("the progress "+pattern, func() bool { return expected.MatchString(h.getProgress(id)) })
}

func TestWaitingLandingsReleaseTheirConnectionSlots(t *testing.T) {
	t.Parallel()
	const slotCount = 3
	for _, cause := range []string{"row lock", "unarmed writer"} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			options := devclustertest.NewOptions(t)
			options.Settings = postgres.Settings{"max_connections": "100"}
			configuration := longFenceTOML + "\nscheduler.contention_timeout = '1h'\nscheduler.shadow.enabled = false"
			if cause == "unarmed writer" {
				configuration += "\nscheduler.disarm_min_rate = 0"
			}
			h := startHarness(t, options, configuration)
			h.execute(`CREATE TABLE jobs (id int PRIMARY KEY, run_count int NOT NULL DEFAULT 0); INSERT INTO jobs SELECT generate_series(0, 10);
				CREATE TABLE coupons (id int PRIMARY KEY)`)
			var waitingIDs []string
			for index := range slotCount {
				waitingIDs = append(waitingIDs, h.rehearseAfter("", fmt.Sprintf(slowStatementSQL+"UPDATE jobs SET run_count = run_count + 1 WHERE id + 0 = %d", index+1)).ID)
			}
			otherID := h.rehearseAfter("", slowStatementSQL+"INSERT INTO coupons VALUES (1)").ID
			if cause == "unarmed writer" {
				h.waitForSQL(`SELECT NOT pgland.is_gate_armed()`)
			}
			customer := h.lockRows("jobs")
			_, err := customer.Exec(h.ctx, `UPDATE jobs SET run_count = 0 WHERE id = 0`)
			require.NoError(t, err)
			for _, id := range waitingIDs {
				h.requestLanding(id)
				h.waitUntilProgressMatches(id, "trying again|before the gate was armed")
				if cause == "unarmed writer" {
					h.waitUntilProgressMatches(id, "before the gate was armed")
				}
			}

			h.requestLanding(otherID)
			h.waitForSQL(`SELECT EXISTS (TABLE coupons)`)
			require.Equal(t, model.StrategyOptimistic, h.landWithReason(otherID, "").Strategy)
			require.NoError(t, customer.Rollback(h.ctx))
			for _, id := range waitingIDs {
				require.Equal(t, model.StrategyOptimistic, h.landWithReason(id, "").Strategy)
			}
			require.EqualValues(t, slotCount, h.queryInteger(`SELECT sum(run_count) FROM jobs`))
		})
	}
}

// The first landing sleeps on the primary, and so keeps its admission.
func TestLandingBehindAnotherNamesItsWait(t *testing.T) {
	t.Parallel()
	h := newConfiguredHarness(t, longFenceTOML+"\nscheduler.max_landings = 1\nscheduler.shadow.enabled = false")
	// A branch has no TCP port.
	slowID := h.rehearseAfter("", "SELECT pg_sleep(CASE WHEN inet_server_port() IS NULL THEN 0.5 ELSE 86400 END);\nINSERT INTO totals VALUES (1)").ID
	id := h.rehearseAfter("", doubleBalance).ID
	h.requestLanding(slowID)
	h.waitForSQL(`SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query LIKE '%86400%' AND query_start < now() - interval '1s')`)
	h.requestLanding(id)
	h.waitUntilProgressMatches(id, "^waiting for other landings that use the same data, or that fill max_landings$")
	_, err := h.api.Cancel(h.ctx, slowID)
	require.NoError(t, err)
	h.landWithReason(id, "")
}

// The first leader stores its contended time, and the second one reaches the timeout of an hour only by adding its own to the stored value.
func TestContentionTimeoutContinuesUnderANewLeader(t *testing.T) {
	t.Parallel()
	for name, source := range map[string]string{"data change": "UPDATE wallets SET points = points + 1 WHERE id = 1", "schema step": "-- pgland:migration\nALTER TABLE wallets ADD note text"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := newConfiguredHarness(t, longFenceTOML+"\nscheduler.contention_timeout = '1h'")
			h.createOwnedWallets()
			id := h.rehearseAfter("", source).ID
			h.lockRows("wallets WHERE id = 1")
			h.requestLanding(id)
			h.waitForSQL(`SELECT bool_or(contended_duration > '2s' AND failed_attempt_count > 0) FROM pgland.proposals`)
			require.NoError(t, h.Servers[0].Kill(h.ctx))
			h.execute(`UPDATE pgland.proposals SET contended_duration = contended_duration + '59min 58s', failed_attempt_count = 1000, lease_token = lease_token + 1
				WHERE failed_attempt_count > 0`)
			h.startServer(h.Servers[0])
			h.waitForSQL(`SELECT state = 'refused' FROM pgland.proposals WHERE id = $1`, id)
			require.Contains(t, h.landWithReason(id, model.ReasonContention).Verdict.Refusal.Message, "1001 attempts")
		})
	}
}

// Each write of the customer moves the last wallet to the first index of the loop's order, so each round repairs all iterations.
func TestLoopWhoseRepairsDoNotShrinkGetsAVerdict(t *testing.T) {
	t.Parallel()
	h := newConfiguredHarness(t, alwaysShadow+"\nscheduler.contention_timeout = '1s'")
	h.execute(`CREATE TABLE wallets (id int PRIMARY KEY, balance bigint NOT NULL DEFAULT 1000);
		INSERT INTO wallets SELECT generate_series(1, 20000);
		CREATE TABLE ledger (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, wallet_id int NOT NULL, balance_after bigint NOT NULL);
		CREATE INDEX ON ledger (wallet_id);
		CREATE FUNCTION post_entry(target_id int, delta bigint) RETURNS void LANGUAGE plpgsql AS $$
		DECLARE new_balance bigint;
		BEGIN
		  UPDATE wallets SET balance = balance + delta WHERE id = target_id RETURNING balance INTO new_balance;
		  INSERT INTO ledger (wallet_id, balance_after) VALUES (target_id, new_balance);
		END $$;
		ANALYZE wallets`)
	require.NoError(t, h.Install(h.ctx))
	id := h.rehearseAfter("", `DO $$ DECLARE wallet record; BEGIN
		FOR wallet IN SELECT id FROM wallets ORDER BY balance LOOP PERFORM post_entry(wallet.id, 25); END LOOP; END $$`).ID
	customerContext, stopCustomer := context.WithCancel(h.ctx)
	var customer sync.WaitGroup
	defer customer.Wait()
	defer stopCustomer()
	customer.Go(func() {
		for index := 0; clock.Sleep(customerContext, 5*time.Millisecond) == nil; index++ {
			_, err := h.database.Exec(h.ctx, `UPDATE wallets SET balance = $1 WHERE id = $2`, -index, 20000-index%20000)
			assert.NoError(t, err)
		}
	})
	refusal := h.landWithReason(id, model.ReasonContention).Verdict.Refusal
	require.Contains(t, refusal.Message, "the repairs do not catch up")
	require.Zero(t, h.queryInteger(`SELECT count(*) FROM ledger`))
}

func TestRehearsalLeavesAHostThatCannotReachThePrimary(t *testing.T) {
	t.Parallel()
	options := devclustertest.NewOptions(t)
	options.BranchHostCount = 2
	h := startHarness(t, options, longFenceTOML)
	require.NoError(t, h.BranchHosts[1].Stop(h.ctx))
	submitted, err := h.api.Submit(h.ctx, client.Submission{Source: "SELECT pg_sleep(10);\n" + creditSource})
	require.NoError(t, err)
	h.waitForSQL(`SELECT rehearsal_host_seed IS NOT NULL FROM pgland.proposals`)
	var nodeNames []string
	for _, node := range h.Nodes {
		nodeNames = append(nodeNames, node.Name)
	}
	require.NoError(t, h.Partition(nodeNames, []string{h.BranchHosts[0].Name}))
	require.NoError(t, h.BranchHosts[1].Restart(h.ctx))
	h.waitForSQL(`SELECT EXISTS (SELECT FROM pgland.rehearsals WHERE confirmed)`)
	rehearsed, err := h.api.GetProposal(h.ctx, submitted.ID)
	require.NoError(t, err)
	require.Equal(t, []string{"error", "passed"}, listOutcomes(rehearsed, model.StageRehearsal))
	require.Contains(t, rehearsed.Attempts[0].Detail, "has lost contact with the primary")
}
