package install_test

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// The triggers of a keyless table are replaced after the new schema version has committed.
func TestUpgradeAdmitsServersBesideAKeylessWrite(t *testing.T) {
	t.Parallel()
	installtest.NewDatabase(t, "") // It creates the logins.
	database := newVersion19Database(t)
	admin := database.Connect(t)
	pgtest.Execute(t, admin, `CREATE TABLE visits_0 (page text); CREATE TABLE visits_1 (page text)`)
	writers := []*pgx.Conn{database.Connect(t), database.Connect(t)}
	beginWrite := func(index int) {
		pgtest.Execute(t, writers[index], fmt.Sprintf(`BEGIN; INSERT INTO visits_%d VALUES ('home')`, index))
	}
	// waitForLockRequest returns the index of the table, which matches indexPattern, that the upgrade requests.
	waitForLockRequest := func(indexPattern string) int {
		index := -1
		require.EventuallyWithT(t, func(c *assert.CollectT) {
			assert.NoError(c, admin.QueryRow(t.Context(), `SELECT match[1]::int FROM pg_stat_activity, regexp_matches(query, $1) match
				WHERE datname = current_database() AND application_name = 'pgland_install'`, `LOCK TABLE ONLY public.visits_(`+indexPattern+`)`).Scan(&index))
		}, time.Minute, 10*time.Millisecond)
		return index
	}
	beginWrite(0)
	beginWrite(1)
	result := startCall(func() error {
		_, err := install.Install(t.Context(), database.URL, install.Options{})
		return err
	})
	firstIndex := waitForLockRequest(`\d`)
	secondIndex := 1 - firstIndex
	pgtest.Execute(t, writers[firstIndex], `COMMIT`)
	waitForLockRequest(strconv.Itoa(secondIndex))
	beginWrite(firstIndex) // The upgrade's first step has passed this table.
	pgtest.Execute(t, writers[secondIndex], `COMMIT`)
	waitForLockRequest(strconv.Itoa(firstIndex))
	require.Greater(t, pgtest.QueryValue[int](t, admin, `SELECT max(version) FROM pgland.migrations`), 19)
	assert.NoError(t, install.CheckReady(t.Context(), admin))
	assert.Equal(t, "true none", pgtest.QueryValue[string](t, admin,
		fmt.Sprintf(`SELECT is_enrolled || ' ' || coverage FROM pgland.enrolment WHERE table_name = 'public.visits_%d'`, firstIndex)))
	pgtest.Execute(t, writers[firstIndex], `COMMIT`)
	require.NoError(t, pgtest.ReceiveValue(t, result))
	assert.Zero(t, pgtest.QueryValue[int](t, admin, countUnenrolledSQL))
}

// This is expected to fail: the gate's trigger cannot queue itself again, so it takes the lock before the commit.
func TestRepeatedOrReadOnlyImmediateConstraintsLeaveTheGateFree(t *testing.T) {
	t.Parallel()
	const immediate = `SET CONSTRAINTS ALL IMMEDIATE;`
	for name, script := range map[string]string{"twice in one message": immediate + immediate, "read-only": `SET TRANSACTION READ ONLY;` + immediate} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			database := installtest.NewDatabase(t, gateSchemaSQL)
			customer, landing := pgtest.Connect(t, database.AppURL), database.Connect(t)
			requireGateOnlyAtCommit(t, customer, landing, `SELECT add_note();`+immediate+`SELECT`)
			pgtest.Execute(t, customer, `BEGIN; SELECT add_note();`+script)
			_, err := landing.Exec(t.Context(), `BEGIN; LOCK pgland.gate IN EXCLUSIVE MODE NOWAIT`)
			require.Equal(t, pgerrcode.LockNotAvailable, sqlstate.GetCode(err), err)
			t.Skip("expected failure: the open transaction holds the gate")
		})
	}
}

// This is expected to fail: register_write recognizes a security-restricted operation only by its search_path.
func TestIndexExpressionCanWriteUnderAnotherSearchPath(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1);
		CREATE TABLE calls (id int);
		CREATE FUNCTION store_call(id int) RETURNS int LANGUAGE sql SET search_path = public AS 'INSERT INTO calls VALUES (id) RETURNING id';
		CREATE FUNCTION compute_key(id int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN public.store_call(id); END'`)
	customer := pgtest.Connect(t, database.AppURL)
	pgtest.Execute(t, customer, `CREATE INDEX ON items (compute_key(id))`)
	for _, command := range []string{`ANALYZE items`, `VACUUM FULL items`, `CREATE INDEX CONCURRENTLY ON items (compute_key(id))`} {
		_, err := customer.Exec(t.Context(), command)
		require.ErrorContains(t, err, "cannot fire deferred trigger within security-restricted operation", command)
	}
	t.Skip("expected failure: ANALYZE, VACUUM FULL and CREATE INDEX CONCURRENTLY fail on the gate's deferred trigger")
}
