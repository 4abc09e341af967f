package test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/base/process"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/model"
)

func TestHostKilledMidRehearsalGivesEachProposalOneVerdict(t *testing.T) {
	t.Parallel()
	const proposalCount = 4
	const sleepOnBranch = "SELECT pg_sleep(5) WHERE current_setting('application_name') = 'pgland_rehearsal'"
	h := newHarness(t)
	h.startChecker(waitTimeout)
	var repeatedCount atomic.Int64
	sources, ids := make([]string, proposalCount), make([]string, proposalCount)
	var submitters sync.WaitGroup
	for index := range proposalCount {
		sources[index] = fmt.Sprintf("UPDATE accounts SET balance = balance + 5 WHERE id = %d; %s", index+1, sleepOnBranch)
		submitters.Go(func() {
			proposal, err := h.api.Rehearse(h.ctx, client.Submission{Source: sources[index]}, h.newRecorder(sources[index]))
			if assert.NoError(t, err) {
				ids[index] = proposal.ID
				repeatedCount.Add(int64(len(listOutcomes(proposal, model.StageRehearsal)) - 1))
			}
		})
	}
	h.waitUntil("a rehearsal is executing", func() bool {
		return slices.ContainsFunc(h.BranchHosts[0].ListTree(), func(member process.Identity) bool {
			title, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", member.PID))
			return strings.Contains(string(title), install.RunnerPrefix) && strings.Contains(string(title), "SELECT")
		})
	})
	require.NoError(t, h.BranchHosts[0].Kill(h.ctx))
	require.NoError(t, h.BranchHosts[0].Start(h.ctx))
	submitters.Wait()
	require.Positive(t, repeatedCount.Load())

	for index, id := range ids {
		h.startLanding(sources[index], id).requireOutcome(t, "")
	}
	assert.EqualValues(t, proposalCount, h.queryInteger("SELECT count(*) FROM accounts WHERE balance = 105"))
	h.requireVerdictOf("", "", "")
}

func TestRehearsalOnOldDataSeesTheAuthorsLandingsAndTheSchema(t *testing.T) {
	t.Parallel()
	h := newConfiguredHarness(t, longFenceTOML+"\nscheduler.allow_old_data = true")
	h.startChecker(waitTimeout)
	landAndCount := func(source string) int64 {
		landed := h.land(h.rehearse(source))
		require.Equal(t, model.StateLanded, landed.State, "%+v", landed.Verdict)
		require.NotEmpty(t, landed.Rehearsal.Result.Tables)
		return landed.Rehearsal.Result.Tables[0].Updated
	}
	for balance := 100; balance < 103; balance++ {
		assert.EqualValues(t, 1, landAndCount(fmt.Sprintf("UPDATE accounts SET balance = balance + 1 WHERE id = 1 AND balance = %d", balance)))
	}

	assert.Zero(t, h.queryInteger("SELECT count(oldest_running_xid) FROM pgland.proposals"), "an old row version must not exempt a write from the overwrite rule")

	t.Log("A refusal is repeated on the present data.")
	h.rehearse(doubleBalance)
	h.execute("INSERT INTO accounts VALUES (11, 0)")
	h.rehearse(doubleBalance + ";\n-- pgland:check has_new_account\nSELECT WHERE NOT EXISTS (SELECT FROM accounts WHERE id = 11)")

	t.Log("So is a rehearsal on an earlier schema.")
	h.execute("INSERT INTO accounts VALUES (12, 0); CREATE INDEX ON totals (amount)")
	assert.EqualValues(t, 1, landAndCount("UPDATE accounts SET balance = balance + 1 WHERE id = 12"))
}
