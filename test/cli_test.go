package test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/model"
)

// newCommand returns a command with the variables of `pgland dev env`.
func (h *harness) newCommand(program string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(h.ctx, program, arguments...)
	// With an inherited password, `pgland init` would lock out the cluster's servers.
	command.Env = append(append(os.Environ(), "PGLAND_DATABASE_PASSWORD="), h.GetEnvironment()...)
	return command
}

// runFile runs `pgland run` on source.
func (h *harness) runFile(t *testing.T, source string, environment []string, flags ...string) (exitCode int, stdout, stderr string) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "proposal.sql")
	require.NoError(t, os.WriteFile(path, []byte(source), 0o600))
	command := h.newCommand(h.GetOptions().Executable, append([]string{"run", path}, flags...)...)
	command.Env = append(command.Env, environment...)
	var output, errorOutput bytes.Buffer
	command.Stdout, command.Stderr = &output, &errorOutput
	require.NoError(t, command.Start())
	_ = command.Wait()
	return command.ProcessState.ExitCode(), output.String(), errorOutput.String()
}

func TestBadInputGetsAClearErrorAndChangesNothing(t *testing.T) {
	t.Parallel()
	const update = "UPDATE accounts SET balance = balance + 1 WHERE id = 1;\n"
	h := newHarness(t)
	for _, test := range []struct {
		name, source     string
		environment      []string
		expectedExitCode int
		expectedTexts    []string
	}{
		{"syntax error", update + "UPDAT accounts SET balance = 0;", nil, 2, []string{"proposal.sql:2", `syntax error at or near "UPDAT"`}},
		{"unknown directive", update + "-- pgland:chek positive\nSELECT 1;", nil, 2, []string{"proposal.sql:2", "chek"}},
		{"unknown destination", update + "-- pgland:effect pager\nSELECT 'k' AS idempotency_key, '{}'::jsonb AS payload;", nil, 2, []string{"proposal.sql:3", `unknown effect destination "pager"`, "webhook"}},
		{"transaction control", update + "ROLLBACK;", nil, 2, []string{"proposal.sql:2", "ROLLBACK"}},
		{"oversized file", strings.Repeat(update, 300_000), nil, 2, []string{"proposal.sql", "bytes"}},
		{"bad token", update, []string{"PGLAND_TOKEN=wrong"}, 1, []string{"token"}},
		{"unknown column", creditSource[:len(update)] + "UPDATE accounts SET missing = 0;\n" + creditSource[len(update):], nil, 3, []string{"sql_error", `"missing"`}},
	} {
		exitCode, stdout, stderr := h.runFile(t, test.source, test.environment)
		require.Equal(t, test.expectedExitCode, exitCode, "%s: %s%s", test.name, stdout, stderr)
		for _, text := range test.expectedTexts {
			require.Contains(t, stdout+stderr, text, test.name)
		}
	}
	require.EqualValues(t, 1000, h.queryInteger("SELECT sum(balance) FROM accounts"))
	require.EqualValues(t, 1, h.queryInteger("SELECT count(*) FROM pgland.proposals"), "only the file with the unknown column is a valid submission")
	require.Empty(t, h.listDeliveries())

	exitCode, stdout, stderr := h.runFile(t, update, nil)
	require.Zero(t, exitCode, stdout+stderr)
	require.EqualValues(t, 1001, h.queryInteger("SELECT sum(balance) FROM accounts"))
}

func TestProposalLandsOnPgbenchUnderItsTraffic(t *testing.T) {
	t.Parallel()
	const proposalCount = 3
	const sourceFormat = `
UPDATE pgbench_accounts SET abalance = abalance + 7 WHERE aid = %[1]d;
UPDATE pgbench_tellers SET tbalance = tbalance + 7 WHERE tid = %[1]d;
UPDATE pgbench_branches SET bbalance = bbalance + 7 WHERE bid = %[1]d;
INSERT INTO pgbench_history (tid, bid, aid, delta, mtime, filler) VALUES (%[1]d, %[1]d, %[1]d, 7, now(), 'proposal');
-- pgland:check branches_equal_tellers
SELECT 1 WHERE (SELECT sum(bbalance) FROM pgbench_branches) <> (SELECT sum(tbalance) FROM pgbench_tellers);
`
	h := newHarness(t)
	pgbench := h.GetBinaries().GetPath("pgbench")
	for _, command := range []*exec.Cmd{
		h.newCommand(pgbench, "-i", "-s", "10", "--quiet", h.GetDatabaseURL()),
		h.newCommand(h.GetOptions().Executable, "init"),
	} {
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	h.startChecker(singleProbe)
	var trafficOutput bytes.Buffer
	traffic := h.newCommand(pgbench, "--no-vacuum", "--client", "4", "--rate", "300", "--time", "3600", h.GetDatabaseURL())
	traffic.Stdout, traffic.Stderr = &trafficOutput, &trafficOutput
	require.NoError(t, traffic.Start())

	for number := 1; number <= proposalCount; number++ {
		h.waitForSQL("SELECT count(*) >= $1 FROM pgbench_history", h.queryInteger("SELECT count(*) + 100 FROM pgbench_history"))
		exitCode, stdout, stderr := h.runFile(t, fmt.Sprintf(sourceFormat, number), nil, "--json")
		require.Zero(t, exitCode, stdout+stderr)
		var proposal model.Proposal
		require.NoError(t, json.Unmarshal([]byte(stdout), &proposal))
		require.Equal(t, model.StateLanded, proposal.State)
	}
	require.NoError(t, traffic.Process.Kill())
	require.EqualError(t, traffic.Wait(), "signal: killed")
	require.NotContains(t, trafficOutput.String(), "error")

	require.NoError(t, h.finishChecker().Err())
	require.EqualValues(t, proposalCount, h.queryInteger("SELECT count(*) FROM pgbench_history WHERE filler = 'proposal'"))
	require.EqualValues(t, 1, h.queryInteger(`
		SELECT count(DISTINCT total) FROM (
			SELECT sum(abalance) FROM pgbench_accounts UNION ALL SELECT sum(tbalance) FROM pgbench_tellers
			UNION ALL SELECT sum(bbalance) FROM pgbench_branches UNION ALL SELECT sum(delta) FROM pgbench_history) sums (total)`), "the four sums differ")
}
