package landing_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/engine/landing"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// Writers of large objects and roles pass neither the gate nor the change feed.
func TestLandingExcludesWritersOfUntrackedData(t *testing.T) {
	t.Parallel()
	for name, current := range map[string]struct{ value, write string }{
		"large object": {"encode(lo_get(7), 'escape')", "SELECT lo_put(7, 0, 'new')"},
		"database comment": {"(SELECT shobj_description(oid, 'pg_database') FROM pg_database WHERE datname = current_database())",
			"DO $$ BEGIN EXECUTE format('COMMENT ON DATABASE %I IS %L', current_database(), 'new'); END $$"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newIsolatedFixture(t, "SELECT lo_from_bytea(7, 'old')")
			request := f.prepare("UPDATE accounts SET status = coalesce(" + current.value + ", '') WHERE id = 1")
			writer, err := f.Connect(t).Begin(t.Context())
			require.NoError(t, err)
			_, err = writer.Exec(t.Context(), current.write)
			require.NoError(t, err)
			_, err = f.lander.NewLanding(request).Attempt(t.Context())
			require.ErrorAs(t, err, new(*landing.ContentionError))

			require.NoError(t, writer.Commit(t.Context()))
			f.requireLanded(request)
			assert.Equal(t, "new", f.queryText("SELECT status FROM accounts WHERE id = 1"))
		})
	}
}

const dynamicStatusSchema = `SELECT lo_from_bytea(7, 'old');
	CREATE TABLE queries (id int PRIMARY KEY, query text); INSERT INTO queries VALUES (1, 'SELECT status FROM accounts WHERE id = 1');
	CREATE FUNCTION run_query(OUT result text) LANGUAGE plpgsql AS $$ BEGIN EXECUTE (SELECT query FROM queries) INTO result; END $$`

const dynamicStatusSource = `-- pgland:overwrite accounts.status
	UPDATE accounts SET status = run_query() WHERE id = 1`

func TestFenceExcludesWritersOfALargeObjectThatOnlyTheLandingReads(t *testing.T) {
	f := newFixture(t, dynamicStatusSchema)
	request := f.prepare(dynamicStatusSource)
	writer, err := f.Connect(t).Begin(t.Context())
	require.NoError(t, err)
	_, err = writer.Exec(t.Context(), `SELECT lo_put(7, 0, 'new')`)
	require.NoError(t, err)
	f.requireLanded(f.prepare(dynamicStatusSource))

	f.Exec(t, `UPDATE queries SET query = $$SELECT encode(lo_get(7), 'escape')$$`)
	_, err = f.lander.NewLanding(request).Attempt(t.Context())
	require.ErrorAs(t, err, new(*landing.ContentionError))
	require.NoError(t, writer.Commit(t.Context()))
	f.requireLanded(request)
	assert.Equal(t, "new", f.queryText("SELECT status FROM accounts WHERE id = 1"))
}

func TestVerdictNoticesAChangeOfRolesSinceTheStartOfTheFence(t *testing.T) {
	f := newFixture(t, "")
	session := f.Connect(t)
	pgtest.Execute(t, session, `BEGIN; SELECT set_config('pgland.untracked_state', pgland.describe_untracked_state(false), true)`)
	f.Exec(t, `CREATE ROLE `+pgtest.NewName("role"))
	_, err := session.Exec(t.Context(), `SELECT pgland.verify_untracked_state()`)
	assert.ErrorContains(t, err, "is being changed")
}
