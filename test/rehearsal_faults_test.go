package test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/dev/devcluster"
)

// startLongRehearsal returns once the first server has rehearsed a proposal for 12 of its 18 seconds. The second server runs too.
func (h *harness) startLongRehearsal() (id string) {
	h.t.Helper()
	submitted, err := h.api.Submit(h.ctx, client.Submission{Source: "DO 'BEGIN PERFORM pg_sleep_until(now() + interval ''18s''); END';\n" + creditSource})
	require.NoError(h.t, err)
	h.waitForSQL(`SELECT lease_owner IS NOT NULL FROM pgland.proposals`)
	h.startServer(h.Servers[1])
	h.waitForSQL(`SELECT rehearsal_started_at < now() - interval '12s' FROM pgland.proposals`)
	return submitted.ID
}

// requireRehearsalOutcomes waits for the end of the rehearsal.
func (h *harness) requireRehearsalOutcomes(id string, expected ...string) {
	h.t.Helper()
	h.waitForSQL(`SELECT confirmed FROM pgland.rehearsals`)
	proposal, err := h.api.GetProposal(h.ctx, id)
	require.NoError(h.t, err)
	var outcomes []string
	for _, attempt := range proposal.Attempts {
		outcomes = append(outcomes, attempt.Outcome)
	}
	require.Equal(h.t, expected, outcomes, "%+v", proposal.Attempts)
	require.EqualValues(h.t, len(expected), h.queryInteger(`SELECT lease_token FROM pgland.proposals`))
}

func TestRehearsalSurvivesAPauseOfItsServer(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	id := h.startLongRehearsal()
	require.NoError(t, h.Servers[0].Pause())
	h.waitForSQL(`SELECT bool_or(heartbeat_at < now() - interval '5s') FROM pgland.servers`)
	require.NoError(t, h.Servers[0].Resume())
	h.requireRehearsalOutcomes(id, "passed")
}

func TestRehearsalSurvivesARestartOfThePrimary(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	id := h.startLongRehearsal()
	require.NoError(t, h.Nodes[0].Stop(h.ctx))
	// The outage must outlast the rehearsal's SQL and the pool's own wait for a primary.
	require.NoError(t, clock.Sleep(h.ctx, 10*time.Second))
	require.NoError(t, h.Nodes[0].Restart(h.ctx))
	h.requireRehearsalOutcomes(id, "passed")
}

func TestRehearsalSurvivesARestartOfItsServer(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(*devcluster.Process, context.Context) error{"SIGKILL": (*devcluster.Process).Kill, "SIGTERM": (*devcluster.Process).Stop} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := newHarness(t)
			id := h.startLongRehearsal()
			require.NoError(t, stop(h.Servers[0], h.ctx))
			h.startServer(h.Servers[0])
			h.requireRehearsalOutcomes(id, "passed")
		})
	}
}

func TestRehearsalSurvivesTheLossOfAllServersAndACrashOfThePrimary(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	id := h.startLongRehearsal()
	for _, target := range []*devcluster.Process{h.Servers[0], h.Servers[1], h.Nodes[0]} {
		require.NoError(t, target.Kill(h.ctx))
	}
	// The outage must outlast the rehearsal's SQL and the timeout of the host's heartbeat.
	require.NoError(t, clock.Sleep(h.ctx, 11*time.Second))
	require.NoError(t, h.Nodes[0].Restart(h.ctx))
	h.startServer(h.Servers[1])
	h.requireRehearsalOutcomes(id, "passed")
}

func TestRehearsalOfARestartedHostAndServerIsListedAsInterrupted(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	id := h.startLongRehearsal()
	require.NoError(t, h.Servers[0].Stop(h.ctx))
	require.NoError(t, h.BranchHosts[0].Restart(h.ctx))
	h.requireRehearsalOutcomes(id, "interrupted", "passed")
}

func TestHostEndsTheRehearsalOfACancelledProposalWithoutItsServer(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	submitted, err := h.api.Submit(h.ctx, client.Submission{Source: `SELECT pg_sleep(86400)`})
	require.NoError(t, err)
	h.waitForSQL(`SELECT rehearsal_host_seed IS NOT NULL FROM pgland.proposals`)
	h.restartServer()
	h.waitForSQL(`SELECT (status->>'branch_count')::int = 1 FROM pgland.branch_hosts`)
	_, err = h.api.Cancel(h.ctx, submitted.ID)
	require.NoError(t, err)
	h.waitForSQL(`SELECT (status->>'branch_count')::int = 0 FROM pgland.branch_hosts`)
}

func TestRehearsalSurvivesAFailover(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	id := h.startLongRehearsal()
	h.killPrimaryAndFailOver()
	h.requireRehearsalOutcomes(id, "passed")
}

func TestRehearsalSurvivesAPartitionBetweenItsHostAndTheServers(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	// The rehearsal outlasts the time after which a server gives up its branch, and offers its rehearsals to the others.
	submitted, err := h.api.Submit(h.ctx, client.Submission{Source: "DO 'BEGIN PERFORM pg_sleep_until(now() + interval ''25s''); END';\n" + creditSource})
	require.NoError(t, err)
	h.waitForSQL(`SELECT rehearsal_host_seed IS NOT NULL FROM pgland.proposals`)
	require.NoError(t, h.Partition([]string{h.Servers[0].Name, h.Servers[1].Name}, []string{h.BranchHosts[0].Name}))
	h.requireRehearsalOutcomes(submitted.ID, "passed")
}

// A failover can keep a host's registration of a rehearsal, and discard both its outcome and its removal.
func TestIdleHostRemovesARegistrationThatAFailoverRevived(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	id := h.submitAs(h.GetToken(), client.Submission{Source: creditSource})
	require.NoError(t, clock.Sleep(h.ctx, 3*time.Second)) // The host has then removed any registration of its own.
	h.execute(`UPDATE pgland.proposals SET state = 'rehearsing', lease_owner = 'former',
		rehearsal_host_seed = (SELECT token_seed FROM pgland.branch_hosts)`)
	h.waitForSQL(`SELECT state = 'rehearsed' FROM pgland.proposals WHERE id = $1`, id)
}
