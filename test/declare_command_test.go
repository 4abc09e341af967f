package test

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/dev/devcluster/devclustertest"
)

func TestDeclarationsAreOneJSONObject(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	listing := exec.CommandContext(h.ctx, devclustertest.NewOptions(t).Executable, "declare", "--json")
	listing.Env = append(os.Environ(), "DATABASE_URL="+h.GetDatabaseURL())
	output, err := listing.Output()
	require.NoError(t, err)
	require.JSONEq(t, `{"declarations": []}`, string(output))
}
