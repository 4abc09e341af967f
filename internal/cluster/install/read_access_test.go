package install_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

const (
	readAccessProposalSQL = `INSERT INTO pgland.proposals (id, submitter, idempotency_key, role_name, title, encrypted_source, min_lsn, deadline, state)
		VALUES ('p', 'test', 'p', 'app', '', '', '0/0', now(), 'refused');`
	selectLostObjectSQL = `SELECT coalesce(refusal_object, '') FROM pgland.find_lost_access('p')`
)

func TestMigrationKeepsAStoredErrorHiddenAndFollowsLaterRevokes(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, schemaSQL)
	paths, _ := filepath.Glob("migrations/*_read_access.sql")
	migration, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	database.Exec(t, readAccessProposalSQL+`CREATE TABLE cards (number text);
		INSERT INTO pgland.verdicts (proposal_id, state, refusal) VALUES ('p', 'refused', format(
		  '{"error_tables": {"database_identity": "%s", "tables": null, "read_privileges": [{"oid": %s, "qualified_name": "public.cards"}]}}',
		  pgland.get_database_identity(), 'cards'::regclass::oid)::jsonb);
		DROP TABLE pgland.read_access, pgland.proposal_read_access CASCADE; UPDATE pgland.function_set SET checksum = 'other';`+string(migration))
	database.Install(t)
	admin := database.Connect(t)
	assert.Equal(t, "public.cards", pgtest.QueryValue[string](t, admin, selectLostObjectSQL))
	database.Exec(t, `GRANT SELECT ON cards TO app`)
	assert.Empty(t, pgtest.QueryValue[string](t, admin, selectLostObjectSQL))
	database.Exec(t, `ALTER TABLE accounts OWNER TO CURRENT_USER`)
	assert.Equal(t, "public.accounts", pgtest.QueryValue[string](t, admin, selectLostObjectSQL))
}

func TestMaintenanceLosesNoReadAccess(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `CREATE TABLE events (id int PRIMARY KEY) PARTITION BY LIST (id);
		CREATE TABLE events_1 PARTITION OF events FOR VALUES IN (1); CREATE VIEW all_events AS TABLE events;
		CREATE TABLE notes (id int); ALTER TABLE notes ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY positive ON notes USING (id > 0)`)
	admin := database.Connect(t)
	pgtest.Execute(t, admin, readAccessProposalSQL+`SELECT pgland.add_read_access('p', NULL, NULL, false) FROM generate_series(1, 2)`)
	assert.Equal(t, 1, pgtest.QueryValue[int](t, admin, `SELECT count(*) FROM pgland.read_access, pgland.proposal_read_access`))
	for _, command := range []string{`DROP TABLE events_1`, `ALTER TABLE notes ADD note text`, `ALTER TABLE notes RENAME TO remarks`, `VACUUM FULL FREEZE pg_rewrite`} {
		pgtest.Execute(t, admin, command)
		assert.Empty(t, pgtest.QueryValue[string](t, admin, selectLostObjectSQL), command)
	}
}
