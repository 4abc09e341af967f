package api_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestStatusNamesRejectedLoginsAndDisabledEventTriggers(t *testing.T) {
	t.Parallel()
	database := installtest.InstallInto(t, pgtest.NewCluster(t, 0).Primary.Database, schemaSQL)
	f := serveDatabase(t, database)
	database.Exec(t, `ALTER ROLE pgland_run_app PASSWORD 'other'; ALTER EVENT TRIGGER pgland_ddl_names DISABLE`)
	status, err := f.client.GetStatus(t.Context())
	require.NoError(t, err)
	problems := strings.Join(status.Problems, "\n")
	assert.Contains(t, problems, "the login pgland_run_app is rejected")
	assert.Contains(t, problems, "pgland_ddl_names")
}

func TestErrorAfterAnUpgradeIsA503(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, schemaSQL)
	f := serveDatabase(t, database)
	database.Exec(t, `SET event_triggers = off; ALTER TABLE pgland.proposals RENAME TO renamed_proposals`)
	status, _ := f.sendRequest(t, http.MethodGet, "/v1/proposals", f.token)
	require.Equal(t, http.StatusInternalServerError, status)
	database.Exec(t, `DELETE FROM pgland.function_set`)
	status, body := f.sendRequest(t, http.MethodGet, "/v1/proposals", f.token)
	assert.Equal(t, http.StatusServiceUnavailable, status, body)
}
