package test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/model"
)

func newRevision(changeKey string, amount int) client.Submission {
	return client.Submission{ChangeKey: changeKey, Source: fmt.Sprintf("UPDATE accounts SET balance = balance + %d WHERE id = 1;\n", amount)}
}

func (h *harness) listRevisions(changeKey string) []model.Proposal {
	h.t.Helper()
	page, err := h.api.ListProposals(h.ctx, client.ListOptions{ChangeKey: changeKey})
	require.NoError(h.t, err)
	return page.Proposals
}

func TestExactlyOneOfConcurrentRevisionsLands(t *testing.T) {
	t.Parallel()
	const changeCount = 6
	h := newHarness(t)
	for index := range changeCount {
		revision := newRevision(fmt.Sprint("credit-", index), 1)
		first, err := h.api.Rehearse(h.ctx, revision, nil)
		require.NoError(t, err)
		revision.Land = true
		_, err = h.api.RequestLanding(h.ctx, first.ID)
		require.NoError(t, err)
		var submitters errgroup.Group
		for range 4 {
			submitters.Go(func() error {
				_, err := h.api.Run(h.ctx, revision, nil)
				if err != nil && strings.Contains(err.Error(), "has already landed") {
					return nil
				}
				return err
			})
		}
		require.NoError(t, submitters.Wait())
		require.EqualValues(t, 1001+index, h.queryInteger("SELECT sum(balance) FROM accounts"))
	}
}

func TestRevisionReplacesALandingInProgressAndSurvivesAFailover(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	first, err := h.api.Rehearse(h.ctx, newRevision("credit", 1), nil)
	require.NoError(t, err)
	holder := h.lockRows("accounts WHERE id = 1")
	_, err = h.api.RequestLanding(h.ctx, first.ID)
	require.NoError(t, err)
	h.waitForSQL("SELECT lease_owner IS NOT NULL FROM pgland.proposals WHERE id = $1", first.ID)
	second, err := h.api.Rehearse(h.ctx, newRevision("credit", 20), nil)
	require.NoError(t, err)
	require.NoError(t, holder.Rollback(h.ctx))

	require.NoError(t, h.Nodes[0].Kill(h.ctx))
	_, err = h.Failover(h.ctx)
	require.NoError(t, err)
	h.database.Reset()

	h.landWithReason(first.ID, model.ReasonSuperseded)
	h.landWithReason(second.ID, "")
	_, err = h.api.Submit(h.ctx, newRevision("credit", 300))
	require.ErrorContains(t, err, "change credit has already landed, as proposal "+second.ID)
	require.EqualValues(t, 1020, h.queryInteger("SELECT sum(balance) FROM accounts"))
}

func TestSeriesWithALandedPartCannotBeRevised(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.createWallets()
	submission := client.Submission{ChangeKey: "points", Source: pointSource}
	series, err := h.api.Rehearse(h.ctx, submission, nil)
	require.NoError(t, err)
	h.execute("UPDATE wallets SET status = 'frozen' WHERE id = 1999")
	require.True(t, h.landWithReason(series.ID, model.ReasonCheckFailed).HasLandedParts())
	_, err = h.api.Submit(h.ctx, submission)
	require.ErrorContains(t, err, "has already landed in part")
}

func TestPipelineExampleLandsTheLastPushOnce(t *testing.T) {
	t.Parallel()
	const title = "``` @everyone <img src=x> [a](b)"
	h := newHarness(t)
	script, err := filepath.Abs("../examples/ci/pull_request.sh")
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, os.Symlink(h.GetOptions().Executable, filepath.Join(directory, "pgland")))
	path := "credit.sql"
	runJob := func(event, source string, expectedExitCode int) string {
		require.NoError(t, os.WriteFile(filepath.Join(directory, path), []byte("-- pgland:title "+title+"\n"+source), 0o600))
		command := h.newCommand(script, event, path, "https://git.example.com/pull/7")
		command.Dir = directory
		command.Env = append(command.Env, "PATH="+directory+":"+os.Getenv("PATH"))
		var stderr bytes.Buffer
		command.Stderr = &stderr
		comment, _ := command.Output()
		require.Equal(t, expectedExitCode, command.ProcessState.ExitCode(), stderr.String())
		return string(comment)
	}

	require.Empty(t, runJob("push", "UPDAT accounts", 2))
	comment := runJob("push", "UPDATE accounts SET balance = ('secret' || id)::int", 3)
	require.Contains(t, comment, "refused (`sql_error`)")
	require.NotContains(t, comment, "secret")
	// A cancelled job has left this revision in its rehearsal.
	const slowSource = "UPDATE accounts SET balance = balance / (id - 1) WHERE id = 1 AND pg_sleep(3) IS NOT NULL"
	_, err = h.api.Submit(h.ctx, client.Submission{Source: "-- pgland:title " + title + "\n" + slowSource, ChangeKey: "slow.sql"})
	require.NoError(t, err)
	path = "slow.sql"
	require.Contains(t, runJob("push", slowSource, 3), "refused (`sql_error`)")
	path = "credit.sql"
	runJob("push", newRevision("", 5).Source, 0)
	reviewedSource := newRevision("", 987654221).Source
	const newBalance = "987654321"
	comment = runJob("push", reviewedSource, 0)
	require.Contains(t, comment, "credit.sql, revision 3")
	require.Contains(t, comment, "https://git.example.com/pull/7")
	require.Contains(t, comment, title)
	require.Regexp(t, "^### pgland proposal `\\w+`: rehearsed\n\n(    .*\n)+$", comment)
	require.NotContains(t, comment, newBalance)
	require.NotContains(t, comment, "WARNING")
	require.Contains(t, runJob("push", reviewedSource, 0), "revision 3")

	runJob("merge", newRevision("", 6).Source, 1)
	for range 2 {
		require.Contains(t, runJob("merge", reviewedSource, 0), "LANDED")
	}
	runJob("push", newRevision("", 7).Source, 1)
	require.Equal(t, newBalance, fmt.Sprint(h.queryInteger("SELECT balance FROM accounts WHERE id = 1")))
	revisions := h.listRevisions("credit.sql")
	require.Len(t, revisions, 3)
	require.Empty(t, h.listRevisions("other.sql"))
	withValues, err := h.newCommand(h.GetOptions().Executable, "show", revisions[0].ID, "--format", "markdown", "--values").Output()
	require.NoError(t, err)
	require.Contains(t, string(withValues), newBalance)
}
