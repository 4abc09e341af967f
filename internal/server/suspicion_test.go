package server_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/install/installtest"
)

// The server has no current history, as after a pause, and the server that ran last has not returned yet.
func TestRunningServerWaitsWhileARestoreIsOnlySuspected(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, "")
	running := startServer(t, database.ServiceURL)
	running.waitForResponse(t, "/readyz", "ready")

	database.Exec(t, `UPDATE pgland.origin SET first_confirmation = first_confirmation * 2, restore_cause = 'no server has seen it since the restart'`)
	running.waitForResponse(t, "/readyz", "no primary")
	select {
	case <-running.stopped:
		require.FailNow(t, "the server exited", running.err)
	case <-time.After(6 * time.Second): // A version check starts every 2 s, and waits 2 s for a primary.
	}
	database.Exec(t, `UPDATE pgland.origin SET first_confirmation = first_confirmation / 2, restore_cause = NULL`)
	running.waitForResponse(t, "/readyz", "ready")
}
