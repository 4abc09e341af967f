package test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pgland/pgland/internal/testing/checker"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// P2 across arming: each landing begins with a disarmed gate, beside transactions that wrote before it and commit during it.
// Beside the last ones, a writer of another table stays open.
func TestLandingThatArmsTheGateEqualsExecutionAtItsCommitPoint(t *testing.T) {
	t.Parallel()
	const (
		landingCount = 12
		// batchJobCount of the landings run beside that writer.
		batchJobCount = 4
		customerCount = 3
		source        = "INSERT INTO totals SELECT sum(balance) FROM accounts; DO $$ BEGIN PERFORM pg_sleep(0.002); END $$"
	)
	h := newConfiguredHarness(t, longFenceTOML+"\nscheduler.disarm_timeout = '1ms'\nscheduler.disarm_min_rate = 0")
	batchJob := pgtest.Connect(t, h.GetAppURL())
	pgtest.Execute(t, batchJob, `CREATE TABLE imports (id serial PRIMARY KEY)`)
	h.startChecker(singleProbe)
	ctx, stopCustomers := context.WithCancel(h.ctx)
	defer stopCustomers()
	var customers errgroup.Group
	for index := range customerCount {
		customers.Go(func() (err error) {
			for err == nil && ctx.Err() == nil {
				_, err = h.database.Exec(h.ctx, `
					WITH updated AS (UPDATE accounts SET balance = balance + 1 WHERE id = $1 RETURNING id)
					SELECT set_config('synchronous_commit', 'off', true), pg_sleep(random() * 0.03 * (id - 1)) FROM updated`, index+1)
			}
			return err
		})
	}
	for index := range landingCount {
		id := h.rehearse(source)
		h.waitForSQL(`SELECT NOT pgland.is_gate_armed()`)
		pgtest.Execute(t, batchJob, `BEGIN`)
		if index >= landingCount-batchJobCount {
			pgtest.Execute(t, batchJob, `INSERT INTO imports DEFAULT VALUES`)
		}
		h.startLanding(source, id).requireOutcome(t, "")
		pgtest.Execute(t, batchJob, `COMMIT`)
	}
	stopCustomers()
	require.NoError(t, customers.Wait())
	h.requireVerdictOf("", checker.PromiseSerialResult, "")
}
