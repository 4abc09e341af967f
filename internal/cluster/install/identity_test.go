package install_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestReplicaIdentityWithAGeneratedColumnKeepsWritesWorking(t *testing.T) {
	t.Parallel()
	const table = `CREATE TABLE users (id int NOT NULL, email text, login text NOT NULL GENERATED ALWAYS AS (lower(email)) STORED);
		INSERT INTO users VALUES (1, 'Ann');`
	for name, test := range map[string]struct {
		identitySQL string
		expected    catalog.Coverage
	}{
		"primary key":     {`ALTER TABLE users ADD PRIMARY KEY (login)`, catalog.CoverageKeyless},
		"part of the key": {`ALTER TABLE users ADD PRIMARY KEY (id, login)`, catalog.CoverageKeyless},
		"identity index":  {`CREATE UNIQUE INDEX by_login ON users (login); ALTER TABLE users REPLICA IDENTITY USING INDEX by_login`, catalog.CoverageKeyless},
		"included column": {`ALTER TABLE users ADD PRIMARY KEY (id) INCLUDE (login)`, catalog.CoverageKeyed},
	} {
		for timing, scripts := range map[string][2]string{"before": {test.identitySQL, ""}, "after": {"", test.identitySQL}} {
			t.Run(name+" "+timing+" the installation", func(t *testing.T) {
				t.Parallel()
				database := installtest.NewDatabase(t, table+scripts[0])
				customer := pgtest.Connect(t, database.AppURL)
				pgtest.Execute(t, customer, scripts[1])
				pgtest.Execute(t, customer, `UPDATE users SET email = 'Bob'; DELETE FROM users`)
				assert.Equal(t, test.expected, loadCatalog(t, database.RunnerURL).FindTable("public", "users").Coverage)
			})
		}
	}
}

func TestConcurrentDropOfAnIdentityIndexNeedsNoServer(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `
		CREATE TABLE users (id int NOT NULL, email text); INSERT INTO users VALUES (1, 'ann');
		CREATE UNIQUE INDEX by_id ON users (id); ALTER TABLE users REPLICA IDENTITY USING INDEX by_id;
		CREATE INDEX by_id_2 ON users (id);
		CREATE TABLE teams (id int NOT NULL); INSERT INTO teams VALUES (1);
		CREATE UNIQUE INDEX "Team's ""key"".1" ON teams (id); ALTER TABLE teams REPLICA IDENTITY USING INDEX "Team's ""key"".1"`)
	customer := pgtest.Connect(t, database.AppURL)
	assert.False(t, pgtest.QueryValue[bool](t, customer, `SELECT pg_relation_is_publishable('pgland.index_drop_tickets')`))
	const restoreIdentity = `CREATE UNIQUE INDEX by_id ON users (id); ALTER TABLE users REPLICA IDENTITY USING INDEX by_id`
	for _, command := range []string{
		`DROP INDEX CONCURRENTLY by_id_2`,
		`DROP INDEX CONCURRENTLY by_id`,
		restoreIdentity,
		"drop/* comment */index\nconcurrently if exists public.BY_ID-- comment",
		restoreIdentity,
		`DROP INDEX by_id /* DROP INDEX CONCURRENTLY "Team's ""key"".1" */`,
		`DROP INDEX CONCURRENTLY "Team's ""key"".1";`,
	} {
		assert.NotEqual(t, catalog.CoverageNone, loadCatalog(t, database.RunnerURL).FindTable("public", "teams").Coverage, "before "+command)
		pgtest.Execute(t, customer, command)
		pgtest.Execute(t, customer, `UPDATE users SET email = 'bob'; UPDATE teams SET id = 2`)
	}
}

func TestUpdatesWorkDuringAConcurrentDropOfAnIdentityIndex(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `CREATE TABLE users (id int NOT NULL); INSERT INTO users VALUES (1);
		CREATE UNIQUE INDEX by_id ON users (id); ALTER TABLE users REPLICA IDENTITY USING INDEX by_id`)
	leader := pgtest.Connect(t, database.ServiceURL)
	reader := pgtest.Connect(t, database.AppURL)
	pgtest.Execute(t, reader, `BEGIN; TABLE users`)
	dropper := pgtest.Connect(t, database.AppURL)
	dropErrors := make(chan error, 1)
	go func() {
		_, err := dropper.Exec(t.Context(), `DROP INDEX CONCURRENTLY by_id`)
		dropErrors <- err
	}()
	pgtest.WaitUntilTrue(t, leader, `SELECT NOT indisvalid FROM pg_index WHERE indexrelid = 'public.by_id'::regclass`)
	pgtest.Execute(t, leader, `SELECT pgland.republish_requested_table()`)
	database.Exec(t, `UPDATE users SET id = 2`)
	pgtest.Execute(t, reader, `COMMIT`)
	require.NoError(t, pgtest.ReceiveValue(t, dropErrors))
	database.Exec(t, `UPDATE users SET id = 3`)
	pgtest.WaitUntilTrue(t, leader, `SELECT coverage <> 'none' FROM pgland.republish_requested_table(), pgland.enrolment`)
	database.Exec(t, `UPDATE users SET id = 4`)
	assert.Equal(t, catalog.CoverageKeyless, loadCatalog(t, database.RunnerURL).FindTable("public", "users").Coverage)
}

func TestKeylessWritesNeedNoPrivilegeOnBuiltinFunctions(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `CREATE TABLE tags (id int); INSERT INTO tags VALUES (1)`)
	database.Exec(t, `REVOKE EXECUTE ON FUNCTION set_config, pg_logical_emit_message(boolean, text, text, boolean) FROM PUBLIC`)
	pgtest.Execute(t, pgtest.Connect(t, database.AppURL), `UPDATE tags SET id = 2; DELETE FROM tags; TRUNCATE tags; ALTER TABLE tags SET UNLOGGED`)
}
