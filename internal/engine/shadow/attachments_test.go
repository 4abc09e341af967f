package shadow_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/testing/pgtest"
)

// Neither write of the open transaction is logged, so staging must not begin before its commit.
func TestLogStartsBesideAnOpenWriter(t *testing.T) {
	f := newFixture(t, "")
	writer := pgtest.Connect(t, f.AppURL+"&application_name=batch")
	request := f.submit("-- pgland:drift 100%\nUPDATE accounts SET points = points + risk FROM customers c WHERE c.id = customer_id")
	pgtest.Execute(t, writer, `BEGIN; UPDATE customers SET risk = 100 WHERE id = 1`)
	f.afterProgress = func(progress string) {
		if strings.Contains(progress, `application "batch") has been writing`) {
			f.afterProgress = nil
			f.write(`SET lock_timeout = 1; UPDATE customers SET risk = 100 WHERE id = 2`)
			pgtest.Execute(t, writer, `UPDATE customers SET risk = 100 WHERE id = 3; COMMIT`)
		}
	}
	f.requireLanded(f.newLanding(request))
	require.Nil(t, f.afterProgress)
	assert.Equal(t, "15", f.queryText(`SELECT count(*) FROM accounts WHERE points = 100`))
}

// The statement fires the log's trigger after that has been removed.
func TestCleanupWaitsForAWriterThatHasTheTrigger(t *testing.T) {
	f := newFixture(t, "")
	current := f.stage(f.submit(addPoint))
	pauser := pgtest.Connect(t, f.AppURL)
	pgtest.Execute(t, pauser, `SELECT pg_advisory_lock(1)`)
	writer := pgtest.Connect(t, f.AppURL+"&application_name=customer")
	written := make(chan error)
	f.startBlocked(func() {
		_, err := writer.Exec(t.Context(), `UPDATE accounts SET balance = 1 WHERE id = 1 RETURNING (`+pauseSQL+`)`)
		written <- err
	})
	current.Close(t.Context())
	f.waitUntil(`NOT EXISTS (TABLE pgland_shadow.jobs) OR NOT EXISTS (TABLE pgland_shadow.attachments)
		AND EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND usename = 'pgland' AND query LIKE '%has been writing%'
		  AND query_start > backend_start + interval '500 ms')`)
	require.NoError(t, pauser.Close(t.Context()))
	require.NoError(t, <-written)
	f.waitForCleanup()
}

func TestUpdatesOfAHotRowLandWithoutBeingLogged(t *testing.T) {
	f := startScenario(t, scenario{schema: `CREATE TABLE items (name text, day date, value int, PRIMARY KEY (name, day));
		INSERT INTO items VALUES ('it''s %s\', '2020-01-02', 0), ('it''s %s\', '2020-02-01', 0);
		CREATE FUNCTION pause(value int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN PERFORM pg_advisory_xact_lock_shared(1); RETURN value; END';
		CREATE INDEX ON items (pause(value));`})
	const updateSQL = `UPDATE items SET value = value + 1 WHERE day = '2020-01-02'`
	current := f.newLanding(f.submit(`UPDATE items SET value = -value`))
	customer := pgtest.Connect(t, f.AppURL)
	pgtest.Execute(t, customer, `SET DateStyle = DMY; SELECT pg_advisory_lock(1)`)
	staged := make(chan error)
	go func() {
		_, err := current.Prepare(t.Context())
		staged <- err
	}()
	updateCount := 0
	require.Eventually(t, func() bool {
		pgtest.Execute(t, customer, updateSQL)
		updateCount++
		return pgtest.QueryValue[bool](t, customer, `SELECT EXISTS (SELECT FROM pg_proc WHERE proname ^@ 'log_1_' AND strpos(prosrc, '2020-01-02') > 0)`)
	}, testTimeout, time.Millisecond)
	pgtest.Execute(t, customer, `SELECT pg_advisory_unlock(1)`)
	require.NoError(t, <-staged)
	f.beforeSwap = func() {
		countSQL := `SELECT count(*) FROM ` + f.queryText(`SELECT own_oid::regclass FROM pgland_shadow.relations WHERE kind = 'log'`)
		entryCount := f.queryText(countSQL)
		pgtest.Execute(t, customer, updateSQL)
		assert.Equal(t, entryCount, f.queryText(countSQL))
		pgtest.Execute(t, customer, `UPDATE items SET name = 'moved' WHERE day = '2020-01-02'; UPDATE items SET day = '2020-01-02' WHERE day = '2020-02-01'; `+updateSQL)
	}
	f.requireLanded(current)
	assert.Equal(t, fmt.Sprintf("{-1,%d}", -updateCount-2), f.queryText(`SELECT array_agg(value ORDER BY name) FROM items`))
}
