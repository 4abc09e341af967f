package test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/model"
)

const doubleBalance = "UPDATE accounts SET balance = balance * 2 WHERE id = 1"

func (h *harness) land(id string) *model.Proposal {
	h.t.Helper()
	proposal, err := h.api.Land(h.ctx, id, nil)
	require.NoError(h.t, err)
	return proposal
}

func listOutcomes(proposal *model.Proposal, stage model.Stage) (outcomes []string) {
	for _, attempt := range proposal.Attempts {
		if attempt.Stage == stage {
			outcomes = append(outcomes, attempt.Outcome)
		}
	}
	return outcomes
}

func TestSealDecidesWhatFollowsAConflict(t *testing.T) {
	t.Parallel()
	const driftNone = "-- pgland:drift none\n" + doubleBalance
	h := newHarness(t)
	h.startChecker(waitTimeout)
	h.waitForSQL("SELECT is_feed_streaming FROM pgland.leader")

	t.Log("A commutative change has no conflict.")
	// Only the seal of `drift none` waits for a slow feed, so only it is asserted exactly.
	id := h.rehearse("-- pgland:drift none\nUPDATE accounts SET balance = balance + 1 WHERE id = 1")
	h.execute("UPDATE accounts SET balance = 10 WHERE id = 1")
	assert.Equal(t, model.StateLanded, h.land(id).State)

	t.Log("A conflict is shown with its key, and the landing uses the current value.")
	id, strictID := h.rehearse(doubleBalance), h.rehearse(driftNone)
	h.execute("UPDATE accounts SET balance = 21 WHERE id = 1")
	assert.Equal(t, []string{"id=1"}, h.land(strictID).Verdict.Refusal.Keys)
	assert.Equal(t, "conflict", listOutcomes(h.land(id), model.StageSeal)[0])
	assert.EqualValues(t, 42, h.queryInteger("SELECT balance FROM accounts WHERE id = 1"))

	t.Log("A schema change leads to a new rehearsal, which does not erase an overwrite.")
	id, blindID := h.rehearse(doubleBalance), h.rehearse("UPDATE accounts SET balance = 105 WHERE id = 2")
	h.execute("UPDATE accounts SET balance = 7 WHERE id = 2; CREATE INDEX ON accounts (balance)")
	assert.Equal(t, []string{"passed", "passed"}, listOutcomes(h.land(id), model.StageRehearsal))
	assert.Equal(t, model.ReasonOverwrite, h.land(blindID).Reason)

	t.Log("A gap in the feed is a conflict, although nothing was committed.")
	id, strictID = h.rehearse(doubleBalance), h.rehearse(driftNone)
	h.restartServer()
	assert.Equal(t, model.ReasonDrift, h.land(strictID).Reason)
	landed := h.land(id)
	assert.Equal(t, model.StateLanded, landed.State)
	assert.Equal(t, []string{"conflict"}, listOutcomes(landed, model.StageSeal))
}

func TestRowThatStaysLockedEndsInARefusalThatNamesTheBlocker(t *testing.T) {
	t.Parallel()
	h := newConfiguredHarness(t, longFenceTOML+"\nscheduler.contention_timeout = '5s'")
	h.startChecker(waitTimeout)
	id := h.rehearse(doubleBalance)
	blocker, err := h.database.Begin(h.ctx)
	require.NoError(t, err)
	defer blocker.Rollback(h.ctx)
	_, err = blocker.Exec(h.ctx, "SET LOCAL application_name = 'nightly-job'; SELECT FROM accounts WHERE id = 1 FOR UPDATE")
	require.NoError(t, err)
	refusal := h.land(id).Verdict.Refusal
	assert.Equal(t, model.ReasonContention, refusal.Reason)
	assert.Contains(t, refusal.Message, "nightly-job")
}

func TestProposalThatIsNeverLandedExpires(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.startChecker(waitTimeout)
	id := h.rehearse(creditSource)
	h.execute("UPDATE pgland.proposals SET deadline = now() WHERE state = 'rehearsed'")
	h.waitForSQL("SELECT EXISTS (SELECT FROM pgland.verdicts WHERE proposal_id = $1 AND confirmed)", id)
	assert.Equal(t, model.ReasonExpired, h.land(id).Reason)
	assert.EqualValues(t, 100, h.queryInteger("SELECT balance FROM accounts WHERE id = 1"))
}
