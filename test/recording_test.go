package test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	sdk "github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestRecordSurvivesAFailoverAndTheDeathOfItsServer(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	runProgram := func(expectedExitCode int, arguments ...string) (stdout, stderr string) {
		t.Helper()
		var errorOutput strings.Builder
		command := h.newCommand(h.GetOptions().Executable, arguments...)
		command.Stderr = &errorOutput
		output, _ := command.Output()
		require.Equal(t, expectedExitCode, command.ProcessState.ExitCode(), "%s%s", output, &errorOutput)
		return strings.TrimSpace(string(output)), errorOutput.String()
	}
	url, _ := runProgram(0, "branch", "create", "fees")
	connection := pgtest.Connect(t, url)
	const credit = `UPDATE accounts SET balance = balance + $1 WHERE id = 1`
	_, err := connection.Exec(h.ctx, credit, 1)
	require.NoError(t, err)

	oldPrimary, err := h.FindPrimary(h.ctx)
	require.NoError(t, err)
	require.NoError(t, oldPrimary.Kill(h.ctx))
	_, err = h.Failover(h.ctx)
	require.NoError(t, err)
	expectedBalance := int64(101)
	// The branch closes if the new primary lacks its branch point.
	if _, err = connection.Exec(h.ctx, credit, 10); err == nil {
		expectedBalance += 10
	} else {
		require.ErrorContains(t, err, "branch")
		t.Log(err)
	}
	require.NoError(t, h.Servers[0].Kill(h.ctx))
	_, err = connection.Exec(h.ctx, credit, 100)
	require.Error(t, err)

	h.startServer(h.Servers[1])
	path := filepath.Join(t.TempDir(), "fees.sql")
	runProgram(0, "branch", "propose", "--output", path, "--retry-timeout", waitTimeout.String())
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	_, message := runProgram(2, "branch", "propose", "fees", "--output", path)
	require.Contains(t, message, "exists")
	_, message = runProgram(2, "branch", "propose", "fees", "--omit", "9")
	require.Contains(t, message, "no statement 9")
	report, _ := runProgram(0, "run", path)
	primary := pgtest.Connect(t, h.GetDatabaseURL())
	var balance int64
	require.NoError(t, primary.QueryRow(h.ctx, `SELECT balance FROM accounts WHERE id = 1`).Scan(&balance))
	require.Equal(t, expectedBalance, balance, "%s%s", source, report)

	session, err := sdk.NewClient(&sdk.Implementation{Name: "test"}, nil).
		Connect(h.ctx, &sdk.CommandTransport{Command: h.newCommand(h.GetOptions().Executable, "mcp")}, nil)
	require.NoError(t, err)
	result, err := session.CallTool(h.ctx, &sdk.CallToolParams{Name: "drop_branch", Arguments: map[string]any{"branch": "fees"}})
	require.NoError(t, err)
	require.Equal(t, map[string]any{"name": "fees", "existed": true}, result.StructuredContent)
	require.NoError(t, session.Close())
	list, _ := runProgram(0, "branch", "list", "--json")
	require.JSONEq(t, `{"branches": []}`, list)
}
