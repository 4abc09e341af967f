package scripttest_test

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/control/auth"
	"github.com/pgland/pgland/internal/generate/recording/recordingtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

// fixture is an installation whose schemas shop and backup come from testdata/schema.sql.
type fixture struct {
	*recordingtest.Installation
	api *client.Client
}

func newFixture(t *testing.T) *fixture {
	t.Helper()
	t.Parallel()
	f := &fixture{Installation: recordingtest.NewInstallation(t, readFile(t, "describe.sql"))}
	url, _ := f.StartServer(t, nil)
	f.api = f.NewClient(t, client.Config{URL: url}, auth.TokenRequest{Principal: "author", Kind: auth.KindPerson})
	return f
}

func readFile(t *testing.T, name string) string {
	t.Helper()
	content, err := os.ReadFile("testdata/" + name)
	require.NoError(t, err)
	return string(content)
}

// runPsql runs script as the proposals' role, in one transaction.
func (f *fixture) runPsql(t *testing.T, script string) string {
	t.Helper()
	binaries, err := postgres.FindBinaries()
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), binaries.GetPath("psql"), "-XqAt1", "--set=ON_ERROR_STOP=on", "--file=-", f.AppURL)
	command.Stdin = strings.NewReader(script)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return strings.TrimSpace(string(output))
}

func (f *fixture) resetSchema(t *testing.T) {
	t.Helper()
	f.runPsql(t, readFile(t, "schema.sql"))
}

func (f *fixture) describeDatabase(t *testing.T) string {
	t.Helper()
	return f.runPsql(t, "SELECT public.describe_database()")
}

func (f *fixture) rehearse(t *testing.T, source string) *model.Proposal {
	t.Helper()
	proposal, err := f.api.Rehearse(t.Context(), client.Submission{Source: source, IdempotencyKey: pgtest.NewName("key")}, nil)
	require.NoError(t, err)
	return proposal
}

func (f *fixture) land(t *testing.T, rehearsed *model.Proposal) *model.Proposal {
	t.Helper()
	if rehearsed.Verdict != nil {
		require.Nil(t, rehearsed.Verdict.Refusal)
	}
	proposal, err := f.api.Land(t.Context(), rehearsed.ID, nil)
	require.NoError(t, err)
	return proposal
}
