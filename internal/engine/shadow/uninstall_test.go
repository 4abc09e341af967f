package shadow_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// Customers lock their table and then the job's log. DROP SCHEMA would lock both in the opposite order.
func TestUninstallDropsStagingTriggersBeforeTheSchemas(t *testing.T) {
	t.Parallel()
	f, _ := startLeaderOfCluster(t, 0, "")
	f.stage(f.submit(addPoint))
	const hasTriggerSQL = `EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'accounts'::regclass AND starts_with(tgname, 'pgland_shadow_'))`
	require.Equal(t, "true", f.queryText(hasTriggerSQL))
	holder := f.Connect(t)
	pgtest.Execute(t, holder, `BEGIN; LOCK pgland.audit_events IN ACCESS SHARE MODE`)

	result := make(chan error, 1)
	go func() { result <- install.Uninstall(t.Context(), f.AdminURL, true) }()
	f.waitUntil(`NOT ` + hasTriggerSQL)
	require.Equal(t, "true", f.queryText(`to_regnamespace('pgland_shadow') IS NOT NULL`))
	pgtest.Execute(t, holder, `ROLLBACK`)
	require.NoError(t, <-result)
}
