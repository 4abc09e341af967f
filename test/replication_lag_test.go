package test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/dev/devcluster/devclustertest"
	"github.com/pgland/pgland/model"
)

func TestAdmittedLandingDoesNotCommitAfterTheStandbysAreCutOff(t *testing.T) {
	t.Parallel()
	h := newConfiguredHarness(t, longFenceTOML+"\nscheduler.max_replication_lag = '1s'", "landing_before_fence=stop")
	rehearsed, err := h.api.Rehearse(h.ctx, client.Submission{Source: creditSource}, nil)
	require.NoError(t, err)
	// The server can stop before it has answered.
	go func() { _, _ = h.api.RequestLanding(h.ctx, rehearsed.ID) }()
	h.waitForFailpoint()
	require.NoError(t, h.Partition([]string{h.Nodes[0].Name}, []string{h.Nodes[1].Name, h.Nodes[2].Name}))
	time.Sleep(2 * time.Second)
	version := h.queryInteger("SELECT version FROM pgland.proposals")
	require.NoError(t, h.Servers[0].Resume())

	// The server either commits or reports the cause of its wait.
	h.waitForSQL("SELECT version > $1 FROM pgland.proposals", version)
	time.Sleep(observationTime)
	require.Zero(t, h.queryInteger("SELECT count(*) FROM pgland.verdicts"), "the landing committed without a majority")
	h.Heal()
	h.waitForSQL("SELECT EXISTS (SELECT FROM pgland.verdicts WHERE confirmed)")
	assert.EqualValues(t, 105, h.queryInteger("SELECT balance FROM accounts WHERE id = 1"))
}

func TestRehearsalOnOldDataSkipsAHostThatLagsByMoreThanTheLimit(t *testing.T) {
	t.Parallel()
	const maxDataAge = 25 * time.Second
	options := devclustertest.NewOptions(t)
	options.BranchHostTOML = "snapshot_interval = '1h'\n" + options.BranchHostTOML
	options.BranchHostCount = 1
	h := startHarness(t, options, longFenceTOML+"\nscheduler.allow_old_data = true")
	_, err := h.api.Rehearse(h.ctx, client.Submission{Source: doubleBalance}, nil)
	require.NoError(t, err)
	h.execute("INSERT INTO accounts VALUES (11, 0)")
	limitReached := time.After(maxDataAge + 200*time.Millisecond)
	// The host stays ready for 10 s without its WAL stream, whose end is less than maxDataAge after its snapshot.
	time.Sleep(maxDataAge - 7*time.Second)
	h.execute("ALTER ROLE pgland NOREPLICATION")
	require.Positive(t, h.queryInteger("SELECT count(pg_terminate_backend(pid, 10000)) FROM pg_stat_replication WHERE application_name LIKE 'pgland_branch%'"))
	<-limitReached

	submitted, err := h.api.Submit(h.ctx, client.Submission{Source: "UPDATE accounts SET balance = balance + 1 WHERE id = 11"})
	require.NoError(t, err)
	time.Sleep(3 * time.Second)
	h.execute("ALTER ROLE pgland REPLICATION")
	h.waitForSQL("SELECT confirmed FROM pgland.rehearsals WHERE proposal_id = $1", submitted.ID)
	rehearsed, err := h.api.GetProposal(h.ctx, submitted.ID)
	require.NoError(t, err)
	require.Equal(t, model.StateRehearsed, rehearsed.State)
	require.Len(t, rehearsed.Rehearsal.Result.Tables, 1, "the rehearsal missed a row that is older than %s", maxDataAge)
	assert.EqualValues(t, 1, rehearsed.Rehearsal.Result.Tables[0].Updated)
}
