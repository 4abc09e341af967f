package install_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestSQLFunctionCanSetUnloggedWhileFunctionBodiesAreHidden(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `CREATE TABLE sessions (id int PRIMARY KEY);
		CREATE FUNCTION disable_logging() RETURNS void LANGUAGE sql AS 'ALTER TABLE sessions SET UNLOGGED'`)
	database.Exec(t, `REVOKE SELECT ON pg_proc, pg_language FROM PUBLIC`)
	customer := pgtest.Connect(t, database.AppURL)
	pgtest.Execute(t, customer, `SELECT disable_logging()`)
	assert.True(t, pgtest.QueryValue[bool](t, customer, `SELECT relpersistence = 'u' FROM pg_class WHERE oid = 'sessions'::regclass`))

	database.Exec(t, `REVOKE EXECUTE ON FUNCTION disable_logging FROM PUBLIC`)
	outsider := connectNewRole(t, database, `GRANT USAGE ON SCHEMA public TO %s`)
	assert.Equal(t, "[]", pgtest.QueryValue[string](t, outsider, `SELECT pgland.list_function_commands('disable_logging', 'alter')::text`))
}

// PostgreSQL rejects a deferred event in the security-restricted operation that evaluates the expression.
func TestIndexExpressionCanWrite(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1);
		CREATE TABLE calls (id int);
		CREATE FUNCTION store_call(id int) RETURNS int LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.calls VALUES (id); RETURN id; END';
		CREATE FUNCTION compute_key(id int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN public.store_call(id); END'`)
	customer := pgtest.Connect(t, database.AppURL)
	holdsGate := func() bool {
		return pgtest.QueryValue[bool](t, customer, `SELECT EXISTS (SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND relation = 'pgland.gate'::regclass)`)
	}
	pgtest.Execute(t, customer, `BEGIN; CREATE INDEX ON items (compute_key(id))`)
	assert.False(t, holdsGate(), "an index build must not delay landings")
	pgtest.Execute(t, customer, `COMMIT; BEGIN; ANALYZE items`)
	assert.True(t, holdsGate(), "a write without a ticket must hold the gate")
	pgtest.Execute(t, customer, `COMMIT; BEGIN; SET LOCAL search_path = pg_catalog, pg_temp; INSERT INTO public.calls VALUES (0)`)
	assert.False(t, holdsGate(), "an ordinary write with the same search_path must not delay landings")
	pgtest.Execute(t, customer, `COMMIT`)
	for _, command := range []string{
		`CREATE INDEX CONCURRENTLY ON items (compute_key(id))`, `REINDEX TABLE CONCURRENTLY items`, `VACUUM FULL items`, `ALTER TABLE items ADD value float DEFAULT random()`,
		`ALTER FUNCTION store_call SET search_path = public; COMMIT; CREATE INDEX ON items (compute_key(id))`, `REINDEX TABLE items`,
	} {
		pgtest.Execute(t, customer, `DELETE FROM calls`)
		pgtest.Execute(t, customer, command)
		assert.Positive(t, pgtest.QueryValue[int](t, customer, `SELECT count(*) FROM calls`), command)
	}
}
