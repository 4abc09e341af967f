package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
)

func TestRehearsalsShareASessionUnlessOneLeavesState(t *testing.T) {
	t.Parallel()
	h := newConfiguredHarness(t, longFenceTOML+"\nscheduler.allow_old_data = true")
	getBackendPID := func(prefix string) string {
		rehearsed, err := h.api.Rehearse(h.ctx, client.Submission{Source: prefix + "UPDATE accounts SET balance = pg_backend_pid() WHERE id = 1"}, nil)
		require.NoError(t, err)
		require.NotNil(t, rehearsed.Rehearsal, "%+v", rehearsed.Verdict)
		return *rehearsed.Rehearsal.Result.Tables[0].Samples[0].After["balance"]
	}
	// A rehearsal can also get a server with newer data.
	var sharedPID string
	h.waitUntil("a session is reused by a proposal that defines a setting", func() bool {
		sharedPID = getBackendPID("")
		return getBackendPID("SELECT set_config('custom.value', '1', true);\n") == sharedPID
	})
	require.NotEqual(t, sharedPID, getBackendPID(""))
}
