package test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/model"
)

const twoApproversTOML = `
[[requirement]]
name = "balances"
tables = ["accounts"]
approvers = 2
group = "owners"

[[group]]
name = "owners"
members = ["lin"]
`

// runAs runs pgland with token, and returns its standard output and error.
func (h *harness) runAs(token string, expectedExitCode int, arguments ...string) string {
	h.t.Helper()
	command := h.newCommand(h.GetOptions().Executable, arguments...)
	command.Env = append(command.Env, "PGLAND_TOKEN="+token)
	output, _ := command.CombinedOutput()
	require.Equal(h.t, expectedExitCode, command.ProcessState.ExitCode(), "%s", output)
	return string(output)
}

func (h *harness) createToken(arguments ...string) string {
	h.t.Helper()
	output, err := h.newCommand(h.GetOptions().Executable, append([]string{"token", "create"}, arguments...)...).Output()
	require.NoError(h.t, err)
	return strings.TrimSpace(string(output))
}

func (h *harness) writeFile(content string) (path string) {
	h.t.Helper()
	path = filepath.Join(h.t.TempDir(), "file")
	require.NoError(h.t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func (h *harness) submitAs(token string, submission client.Submission) (id string) {
	h.t.Helper()
	api, err := client.New(client.Config{URL: h.GetAPIURL(), Token: token, RetryTimeout: waitTimeout})
	require.NoError(h.t, err)
	defer api.Close()
	proposal, err := api.Rehearse(h.ctx, submission, nil)
	require.NoError(h.t, err)
	require.Equal(h.t, model.StateRehearsed, proposal.State, "%+v", proposal.Verdict)
	return proposal.ID
}

func (h *harness) killPrimaryAndFailOver() {
	h.t.Helper()
	require.NoError(h.t, h.Nodes[0].Kill(h.ctx))
	_, err := h.Failover(h.ctx)
	require.NoError(h.t, err)
	h.database.Reset()
}

func TestAgentsProposalNeedsTwoOtherPersonsAcrossAFailover(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	require.Regexp(t, `balances +public.accounts +0 +2 +owners`, h.runAs("", 0, "policy", "set", "--rules", h.writeFile(twoApproversTOML)))
	operator := h.createToken("ada")
	reviewer := h.createToken("grace")
	owner := h.createToken("lin")
	id := h.submitAs(h.createToken("bot", "--kind", "agent", "--for", "ada"), client.Submission{Source: creditSource, Land: true})
	require.Contains(t, h.runAs(reviewer, 0, "approve", id), "NEEDS APPROVAL by a member of owners")

	h.killPrimaryAndFailOver()

	require.Contains(t, h.runAs(operator, 1, "approve", id), "the person for whom that acts")
	require.Regexp(t, `Approvers +grace\n +Requirement +balances needs 1 more approver, including a member of owners \(lin\)`, h.runAs(reviewer, 0, "approve", id))
	require.EqualValues(t, 1000, h.queryInteger("SELECT sum(balance) FROM accounts"))
	h.runAs(owner, 0, "approve", id)
	require.Equal(t, []string{"grace", "lin"}, h.landWithReason(id, "").Approval.Approvers)
	require.EqualValues(t, 1005, h.queryInteger("SELECT sum(balance) FROM accounts"))
}
