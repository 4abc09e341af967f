package shadow_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestLargeTableIsTruncatedInStepsBeforeItIsDropped(t *testing.T) {
	// Each snapshot that delays a truncation makes the next step larger. In a shared cluster, the
	// transactions of other databases hold back the xmin of every snapshot, also that of a poll.
	t.Parallel()
	f, _ := startLeaderOfCluster(t, 0, `
		CREATE TABLE documents (id int PRIMARY KEY, version int NOT NULL, body text) WITH (fillfactor = 10);
		INSERT INTO documents SELECT id, 0, repeat('x', 800) FROM generate_series(1, 6000) id`)
	f.Exec(t, `ALTER SYSTEM SET autovacuum = off`) // Its ANALYZE holds a snapshot.
	f.Exec(t, `SELECT pg_reload_conf()`)
	f.Exec(t, `
		ALTER FUNCTION pgland_shadow.drop_job SET event_triggers = on; -- For record_size.
		CREATE SEQUENCE dropped_bytes;
		CREATE FUNCTION record_size() RETURNS event_trigger LANGUAGE plpgsql AS $$
		BEGIN
		  PERFORM setval('public.dropped_bytes', pg_total_relation_size(oid)) FROM pg_class
		  WHERE relnamespace = 'pgland_shadow'::regnamespace AND relkind = 'r' AND pg_total_relation_size(oid) > 1e6;
		END $$;
		CREATE EVENT TRIGGER record_size ON ddl_command_start WHEN TAG IN ('DROP TABLE') EXECUTE FUNCTION record_size()`)
	f.requireLanded(f.newLanding(f.submit(`UPDATE documents SET version = version + 1`)))
	f.waitForCleanup()
	assert.Equal(t, "true", f.queryText(`SELECT last_value BETWEEN pg_size_bytes('8MB') AND pg_size_bytes('32MB') FROM dropped_bytes`),
		"dropped bytes: %s", f.queryText(`SELECT last_value FROM dropped_bytes`))
	assert.Equal(t, "6000", f.queryText(`SELECT sum(version) FROM documents`))

	_, err := pgtest.Connect(t, f.ServiceURL).Exec(t.Context(), `SELECT pgland_shadow.delete_last_pages('public.documents', 1, 0)`)
	require.ErrorContains(t, err, "is not a discarded shadow table")
}

func TestRewriteDoesNotWaitForTheShrinking(t *testing.T) {
	t.Parallel()
	f, _ := startLeaderOfCluster(t, 0, `
		CREATE TABLE documents (id int PRIMARY KEY, version int NOT NULL, body text) WITH (fillfactor = 10);
		INSERT INTO documents SELECT id, 0, repeat('x', 800) FROM generate_series(1, 6000) id`)
	f.Exec(t, `ALTER FUNCTION pgland_shadow.delete_last_pages RENAME TO unavailable_function`)
	f.requireLanded(f.newLanding(f.submit(`UPDATE documents SET version = version + 1 WHERE id <= 3000`)))
	f.waitUntil(`NOT EXISTS (SELECT FROM pgland_shadow.rewrites)`)
	assert.Equal(t, "3000", f.queryText(`SELECT count(*) FROM documents d, pgland_shadow.jobs j WHERE version = 1 AND age(d.xmin) < age(j.transaction_id::xid)`))
	assert.Equal(t, "1", f.queryText(`SELECT count(*) FROM pg_class WHERE starts_with(relname, 'discarded_')`))

	f.Exec(t, `ALTER FUNCTION pgland_shadow.unavailable_function RENAME TO delete_last_pages`)
	f.waitForCleanup()
}
