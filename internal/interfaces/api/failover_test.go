package api_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/interfaces/api"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestReportedRecordsStayVisibleAfterTheirConfirmedFlagIsLost(t *testing.T) {
	t.Parallel()
	node := pgtest.NewCluster(t, 0).Primary
	f := serveDatabase(t, installtest.InstallInto(t, node.Database, schemaSQL))
	id := f.storeVerdict(t, nil)
	expectedByPath := map[string]string{
		"/v1/proposals":              `"state":"landed"`,
		"/v1/proposals?state=landed": id,
		"/v1/deliveries":             id,
	}
	for path, expected := range expectedByPath {
		_, body := f.sendRequest(t, http.MethodGet, path, f.token)
		require.Contains(t, body, expected, path)

		// A crash loses the asynchronous commit of the flags. The fixture has no leader that would set them again.
		node.Exec(t, `UPDATE pgland.verdicts SET confirmed = false; UPDATE pgland.rehearsals SET confirmed = false`)
		node.Kill(t)
		node.Start(t)
		f.waitForStatus(t, path, http.StatusOK)
		_, body = f.sendRequest(t, http.MethodGet, path, f.token)
		assert.Contains(t, body, expected, path)
		pgtest.WaitUntilTrue(t, node.Connect(t), `SELECT bool_and(confirmed) FROM pgland.rehearsals`)
	}
}

func TestEndedSessionIsNoDefect(t *testing.T) {
	t.Parallel()
	database := pgtest.NewDatabase(t)
	for sql, expectedStatus := range map[string]int{
		`SET transaction_timeout = 1; SELECT pg_sleep(30)`:    http.StatusServiceUnavailable,
		`SET idle_in_transaction_session_timeout = 1; BEGIN;`: http.StatusServiceUnavailable,
		`SELECT 1 / 0`: http.StatusInternalServerError,
	} {
		connection := database.Connect(t)
		_, err := connection.Exec(t.Context(), sql)
		if err == nil {
			err = connection.PgConn().WaitForNotification(t.Context())
		}
		recorder := httptest.NewRecorder()
		api.WriteError(recorder, fmt.Errorf("run a query: %w", err))
		assert.Equal(t, expectedStatus, recorder.Code, "%s: %v", sql, err)
	}
}
