package test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pgland/pgland/internal/testing/checker"
)

// P2 across arming: each landing begins with a disarmed gate, beside transactions that wrote before it and commit during it.
func TestLandingThatArmsTheGateEqualsExecutionAtItsCommitPoint(t *testing.T) {
	t.Parallel()
	const (
		landingCount  = 8
		customerCount = 3
		source        = "INSERT INTO totals SELECT sum(balance) FROM accounts; DO $$ BEGIN PERFORM pg_sleep(0.002); END $$"
	)
	h := newConfiguredHarness(t, longFenceTOML+"\nscheduler.disarm_timeout = '1ms'\nscheduler.disarm_min_rate = 0")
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
	for range landingCount {
		id := h.rehearse(source)
		h.waitForSQL(`SELECT NOT pgland.is_gate_armed()`)
		h.startLanding(source, id).requireOutcome(t, "")
	}
	stopCustomers()
	require.NoError(t, customers.Wait())
	h.requireVerdictOf("", checker.PromiseSerialResult, "")
}
