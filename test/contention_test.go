package test

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/control/scheduler"
	"github.com/pgland/pgland/model"
)

// Proposals that wait for a customer's transaction must not hold up the others.
func TestBlockedProposalsDoNotDelayOthers(t *testing.T) {
	t.Parallel()
	const blockedCount = scheduler.DefaultMaxLandings
	h := newHarness(t)
	h.startChecker(singleProbe)
	var sources, ids []string
	for index := range blockedCount + 1 {
		source := fmt.Sprintf("UPDATE accounts SET balance = balance + 1 WHERE id = %d", index+1)
		sources, ids = append(sources, source), append(ids, h.rehearse(source))
	}
	customer, err := h.database.Begin(h.ctx)
	require.NoError(t, err)
	defer customer.Rollback(h.ctx)
	_, err = customer.Exec(h.ctx, "UPDATE accounts SET balance = balance + 1 WHERE id <= $1", blockedCount)
	require.NoError(t, err)
	var blocked []*pendingLanding
	for index := range blockedCount {
		blocked = append(blocked, h.startLanding(sources[index], ids[index]))
	}
	h.waitForSQL("SELECT count(*) = $1 FROM pgland.proposals WHERE state = 'landing'", blockedCount)

	h.startLanding(sources[blockedCount], ids[blockedCount]).requireOutcome(t, "")
	require.NoError(t, customer.Commit(h.ctx))
	for _, landing := range blocked {
		landing.requireOutcome(t, "")
	}
	require.NoError(t, h.finishChecker().Err())
}

// Every measured delay exceeds a limit of one nanosecond.
func TestOnlyLandingsThatBlockCustomersWaitForCPUTime(t *testing.T) {
	t.Parallel()
	h := newConfiguredHarness(t, longFenceTOML+"\nscheduler.max_scheduling_delay = '1ns'")
	for _, agent := range h.NodeAgents {
		require.NoError(t, agent.Stop(h.ctx))
	}
	rehearse := func(condition string) *model.Proposal {
		proposal, err := h.api.Rehearse(h.ctx, client.Submission{Source: "UPDATE accounts SET balance = balance + 1 WHERE " + condition}, nil)
		require.NoError(t, err)
		return proposal
	}
	gated, keyed := rehearse("abs(id) = 1"), rehearse("id = 1")
	for keyed.Strategy != model.StrategyDirect { // A busy machine can make any rehearsal slow.
		keyed = rehearse("id = 1")
	}
	_, err := h.api.RequestLanding(h.ctx, gated.ID)
	require.NoError(t, err)
	h.waitForProgress(gated.ID, "max_scheduling_delay")
	landed, err := h.api.Land(h.ctx, keyed.ID, nil)
	require.NoError(t, err)
	require.Equal(t, model.StateLanded, landed.State)
	h.waitForProgress(gated.ID, "max_scheduling_delay")
}

func TestWaitForALaggingFeedEndsAtTheContentionTimeout(t *testing.T) {
	t.Parallel()
	h := newConfiguredHarness(t, longFenceTOML+"\nscheduler.contention_timeout = '1s'")
	const source = "UPDATE accounts SET balance = balance + 1 WHERE abs(id) = (SELECT 1 FROM pg_sleep(1))"
	proposal, err := h.api.Rehearse(h.ctx, client.Submission{Source: source}, nil)
	require.NoError(t, err)
	var senderPID int
	require.NoError(t, h.database.QueryRow(h.ctx, "SELECT active_pid FROM pg_replication_slots WHERE slot_type = 'logical' AND active").Scan(&senderPID))
	require.NoError(t, syscall.Kill(senderPID, syscall.SIGSTOP))
	defer func() { require.NoError(t, syscall.Kill(senderPID, syscall.SIGCONT)) }()
	proposal, err = h.api.Land(h.ctx, proposal.ID, nil)
	require.NoError(t, err)
	refusal := proposal.Verdict.Refusal
	require.NotNil(t, refusal)
	require.Contains(t, refusal.Message, "the change feed lagged")
}
