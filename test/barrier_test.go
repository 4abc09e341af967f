package test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pgland/pgland/internal/dev/devcluster/devclustertest"
	"github.com/pgland/pgland/internal/testing/checker"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func (h *harness) executeOnStandbys(sql string) {
	for _, node := range h.Nodes[1:] {
		pgtest.Execute(h.t, pgtest.Connect(h.t, node.GetURL()), sql)
	}
}

// P2 behind the barrier: a proposal records a sum over a partitioned table, while a customer's
// commit to that table is invisible. A prepared transaction holds the gate throughout.
func TestLandingBehindTheBarrierEqualsExecutionAtItsCommitPoint(t *testing.T) {
	t.Parallel()
	const source = "INSERT INTO totals SELECT sum(amount) FROM entries"
	for name, defect := range map[string]string{"correct": "", "without validation": "defect_unvalidated_barrier"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var failpoints []string
			if defect != "" {
				failpoints = []string{defect + "=on"}
			}
			options := devclustertest.NewOptions(t)
			options.Settings["max_prepared_transactions"] = "1"
			h := startHarness(t, options, longFenceTOML, failpoints...)
			h.execute(`CREATE TABLE entries (id integer PRIMARY KEY, amount bigint) PARTITION BY LIST (id);
				CREATE TABLE entries_1 PARTITION OF entries FOR VALUES IN (1); INSERT INTO entries VALUES (1, 0)`)
			h.startChecker(singleProbe)
			h.execute(`BEGIN; UPDATE accounts SET balance = 0 WHERE id = 9; PREPARE TRANSACTION 'unrelated'`)
			h.startLanding(source, h.rehearse(source)).requireOutcome(t, "")

			id := h.rehearse(source)
			h.executeOnStandbys(`SELECT pg_wal_replay_pause()`)
			var customer errgroup.Group
			customer.Go(func() error {
				_, err := h.database.Exec(h.ctx, "SET LOCAL synchronous_commit = remote_apply; UPDATE entries SET amount = amount + 1")
				return err
			})
			h.waitForSQL(`SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query LIKE '%UPDATE entries%')`)
			landing := h.startLanding(source, id)
			h.waitUntil("an attempt has ended", func() bool { return landing.isDone() || strings.Contains(h.getProgress(id), "a concurrent commit") })
			h.executeOnStandbys(`SELECT pg_wal_replay_resume()`)
			landing.requireOutcome(t, "")
			require.NoError(t, customer.Wait())
			h.execute(`COMMIT PREPARED 'unrelated'`)
			h.requireVerdictOf(defect, checker.PromiseSerialResult, "new rows of public.totals")
		})
	}
}
