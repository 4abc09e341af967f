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

// A planner that calls a guard would wait for the transaction that drops the schemas, and then fail.
func TestUninstallDropsGuardsBeforeTheSchemas(t *testing.T) {
	t.Parallel()
	f, _ := startLeaderOfCluster(t, 0, "")
	require.NoError(t, f.landAndStop(addPoint).Close(t.Context()))
	f.declareNoIncrementalReaders()
	f.write(`CREATE STATISTICS own_statistics ON customer_id, balance FROM accounts`)
	require.Equal(t, "2", f.queryText(`SELECT count(*) FROM pg_statistic_ext WHERE stxrelid = 'accounts'::regclass`))
	holder := f.Connect(t)
	pgtest.Execute(t, holder, `BEGIN; LOCK pgland.audit_events IN ACCESS SHARE MODE`)

	result := make(chan error, 1)
	go func() { result <- install.Uninstall(t.Context(), f.AdminURL, true) }()
	f.waitUntil(`SELECT array_agg(stxname) = '{own_statistics}' FROM pg_statistic_ext WHERE stxrelid = 'accounts'::regclass`)
	require.Equal(t, "true", f.queryText(`to_regnamespace('pgland_shadow') IS NOT NULL`))
	f.write(addPoint)
	pgtest.Execute(t, holder, `ROLLBACK`)
	require.NoError(t, <-result)
}
