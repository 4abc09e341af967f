package shadow_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/testing/pgtest"
)

const (
	partitionedInvoicesSQL = `
		CREATE TABLE invoices (id int PRIMARY KEY, amount int NOT NULL, fee int NOT NULL DEFAULT 0) PARTITION BY RANGE (id);
		CREATE INDEX ON invoices (amount);
		CREATE TABLE invoices_1 PARTITION OF invoices FOR VALUES FROM (0) TO (2000);
		CREATE TABLE invoices_2 PARTITION OF invoices FOR VALUES FROM (2000) TO (4000);
		CREATE TABLE invoices_3 PARTITION OF invoices FOR VALUES FROM (4000) TO (6000);
		INSERT INTO invoices SELECT id, id FROM generate_series(1, 3000) id; ANALYZE invoices`
	addFeeSQL = "-- pgland:drift 100%\nUPDATE invoices SET fee = fee + amount;\n"
	// isExchangingSQL is true while another transaction has updated a partition's row in pg_class.
	isExchangingSQL = `SELECT xmax::text IN (SELECT backend_xid::text FROM pg_stat_activity) FROM pg_class WHERE oid = 'invoices_1'::regclass`
)

// newExchangeFixture lets the fence wait for the last round, however busy the machine is.
func newExchangeFixture(t *testing.T) *fixture {
	f := newFixture(t, partitionedInvoicesSQL)
	f.stager.ExchangeEarly()
	f.Exec(t, `ALTER FUNCTION pgland_shadow.lock_tables SET lock_timeout = '20s'`)
	return f
}

// writeAfterExchange executes sql between the exchange and the first fence. The function returns whether that fence has committed.
func (f *fixture) writeAfterExchange(sql string) (hasCommitted func() bool) {
	var isSwapped bool
	f.beforeSwap = func() {
		assert.Equal(f.t, "true", f.queryText(isExchangingSQL))
		f.Exec(f.t, sql)
	}
	f.afterFence = func() { isSwapped = f.queryText(`SELECT transaction_id IS NOT NULL FROM pgland_shadow.jobs`) == "true" }
	return func() bool { return isSwapped }
}

// formatUnmarkedID returns a query for the least ID from firstID on whose staged row is not the marked one, which the exchange locks.
func (f *fixture) formatUnmarkedID(firstID string) string {
	return `(SELECT min(id) FROM pgland_shadow.copy_1_` + f.queryText(`'invoices'::regclass::oid`) + ` WHERE pgland_marker IS NULL AND id >= ` + firstID + `)`
}

func TestWritesAfterAnEarlyExchangeAreRepairedByAWorker(t *testing.T) {
	f := newExchangeFixture(t)
	current := f.stage(f.submit(addFeeSQL + `-- pgland:effect webhook
		SELECT 'total' AS idempotency_key, to_jsonb(sum(fee)) AS payload FROM pgland_new.invoices`))
	hasCommitted := f.writeAfterExchange(`UPDATE invoices SET amount = -7 WHERE id = ` + f.formatUnmarkedID("1") + `;
		DELETE FROM invoices WHERE id = ` + f.formatUnmarkedID("2000") + `; INSERT INTO invoices VALUES (3500, 9)`)
	result := f.requireLanded(current)

	assert.True(t, hasCommitted())
	assert.Equal(t, int64(3000), result.Tables[0].Updated)
	assert.Equal(t, "3000", f.queryText(`SELECT count(*) FROM invoices WHERE fee = amount`))
	assert.Equal(t, "2", f.queryText(`SELECT count(*) FROM invoices WHERE amount IN (-7, 9) AND amount <> id`))
	assert.Equal(t, f.queryText(`SELECT sum(amount) FROM invoices`), string(result.Effects[0].Samples[0].Payload))
}

func TestFenceAfterAnEarlyExchangeFailsIfTheLastRoundMissedAWrite(t *testing.T) {
	f := newExchangeFixture(t)
	current := f.stage(f.submit(addFeeSQL))
	customer := pgtest.Connect(t, f.AdminURL)
	committed := make(chan error)
	copyName := "pgland_shadow.copy_1_" + f.queryText(`'invoices'::regclass::oid`)
	f.beforeSwap = func() {
		f.Exec(t, `INSERT INTO invoices VALUES (3500, 9)`)
		pgtest.Execute(t, customer, `SET track_activities = off; BEGIN; UPDATE invoices SET amount = -7 WHERE id = 1500`)
		sql := `DO $$BEGIN WHILE NOT EXISTS (SELECT FROM ` + copyName + ` WHERE id = 3500) LOOP END LOOP; END$$; COMMIT`
		go func() {
			_, err := customer.Exec(t.Context(), sql)
			committed <- err
		}()
	}
	f.requireLanded(current)
	require.NoError(t, <-committed)

	assert.Equal(t, "-7 -7", f.queryText(`SELECT amount || ' ' || fee FROM invoices WHERE id = 1500`))
}

func TestFirstRowOfAPartitionAfterAnEarlyExchangeFailsTheFence(t *testing.T) {
	f := newExchangeFixture(t)
	current := f.stage(f.submit("-- pgland:drift 100%\n-- pgland:overwrite invoices.*\nDELETE FROM invoices WHERE id % 2 = 0"))
	// The change deletes the row, so the partition's copy stays empty, and has no marker.
	hasCommitted := f.writeAfterExchange(`INSERT INTO invoices VALUES (5000, 9)`)
	f.requireLanded(current)

	assert.False(t, hasCommitted())
	assert.Equal(t, "1500", f.queryText(`SELECT count(*) FROM invoices`))
}

func TestEarlyExchangeFindsAPartitionThatWasRewritten(t *testing.T) {
	f := newExchangeFixture(t)
	f.Exec(t, `ALTER FUNCTION pgland_shadow.reserve_tables SET lock_timeout = '20s'`)
	current := f.stage(f.submit(addFeeSQL))
	// The job's row stops the landing after its dry runs, which would find the new file too.
	holder := pgtest.Connect(t, f.AdminURL)
	pgtest.Execute(t, holder, `BEGIN; SELECT FROM pgland_shadow.jobs FOR SHARE`)
	attempted := make(chan error)
	go func() {
		_, err := current.Attempt(t.Context())
		attempted <- err
	}()
	f.waitUntil(`EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND wait_event_type = 'Lock' AND query LIKE '%reserve_tables%')`)
	f.Exec(t, `VACUUM FULL invoices_1`)
	pgtest.Execute(t, holder, `COMMIT`)

	require.ErrorContains(t, <-attempted, "invoices_1 was truncated or rewritten")
	f.requireLanded(current)
	assert.Equal(t, "3000", f.queryText(`SELECT count(*) FROM invoices WHERE fee = amount`))
}
