package series_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

const (
	creditItemsSource = "-- pgland:batch items\nUPDATE items SET points = points + 1"
	resetItemsSQL     = `DELETE FROM items; INSERT INTO items (id) SELECT get_key(n) FROM generate_series(1, 9) n`
	exchangeItemsSQL  = `UPDATE items SET id = get_key(0) WHERE id = get_key(1); UPDATE items SET id = get_key(1) WHERE id = get_key(8);
		UPDATE items SET id = get_key(8) WHERE id = get_key(0)`
)

// The keys up to 3 have landed. Under REPLICA IDENTITY FULL, the key follows columns with NULL, padding and an out-of-line value.
func TestMissedCommitStopsASeriesOnlyIfItCanHaveMovedARow(t *testing.T) {
	t.Parallel()
	const tableFormat = `CREATE TABLE items (is_open bool DEFAULT true, note text, body text STORAGE EXTERNAL DEFAULT repeat('x', 3000),
		rank bigint, id %s PRIMARY KEY, points int DEFAULT 0)`
	for name, test := range map[string]struct{ typeName, suffixSQL string }{
		"integer":       {"int", ""},
		"uuid":          {"uuid", ""},
		"full identity": {"text", `; ALTER TABLE items REPLICA IDENTITY FULL`},
		"partitions": {"int", ` PARTITION BY RANGE (id); CREATE TABLE first_items PARTITION OF items FOR VALUES FROM (0) TO (5);
			CREATE TABLE other_items PARTITION OF items DEFAULT`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newGuardFixture(t, formatKeyFunction(test.typeName)+fmt.Sprintf(tableFormat, test.typeName)+test.suffixSQL+`; CREATE INDEX ON items (rank)`)
			for sql, isStopped := range map[string]bool{
				exchangeItemsSQL: true,
				`DO $$ BEGIN ` + exchangeItemsSQL + `; EXCEPTION WHEN division_by_zero THEN END $$`:                                                    true,
				`DELETE FROM items WHERE id IN (get_key(1), get_key(8)); INSERT INTO items (id) VALUES (get_key(8)), (get_key(1))`:                     true,
				`TRUNCATE items; INSERT INTO items (id) SELECT get_key(n) FROM generate_series(1, 9) n`:                                                true,
				`DELETE FROM items WHERE id = get_key(8); INSERT INTO items (id) VALUES (get_key(0))`:                                                  true,
				`DELETE FROM items WHERE id <= get_key(2); INSERT INTO items (id) VALUES (get_key(20)), (get_key(21))`:                                 false,
				`DELETE FROM items WHERE id = get_key(8); COMMIT; UPDATE items SET id = get_key(8) WHERE id = get_key(1)`:                              true,
				`DELETE FROM items WHERE id = get_key(8); COMMIT; DELETE FROM items WHERE id = get_key(1); INSERT INTO items (id) VALUES (get_key(8))`: true,
				`BEGIN; ` + exchangeItemsSQL + `; ROLLBACK`:                                                                                            false,
				`SELECT FROM items FOR UPDATE; UPDATE items SET id = id, note = 'n', rank = 1`:                                                         false,
				`UPDATE items SET note = repeat('n', 200), body = NULL, rank = 2`:                                                                      false,
				`DELETE FROM items WHERE id = get_key(8); INSERT INTO items (id) VALUES (get_key(8))`:                                                  false,
				`DELETE FROM items WHERE id = get_key(8); COMMIT; INSERT INTO items (id) VALUES (get_key(0))`:                                          true,
				`DELETE FROM items WHERE id IN (get_key(7), get_key(8))`:                                                                               false,
			} {
				f.commit(resetItemsSQL)
				f.startSeries(creditItemsSource)
				require.NoError(t, f.landPart(3))
				if err := f.replaceLeader(sql); isStopped {
					requireDrift(t, err, sql)
				} else {
					require.NoError(t, err, sql)
					require.NoError(t, f.landPart(9), sql)
				}
			}
		})
	}
}

const itemsSchemaSQL = `CREATE TABLE items (id int PRIMARY KEY, points int DEFAULT 0, note text);`

func TestStoredPositionSeparatesJudgedCommitsFromOpenTransactions(t *testing.T) {
	t.Parallel()
	f := newGuardFixture(t, formatKeyFunction("int")+itemsSchemaSQL+resetItemsSQL)
	f.startSeries(creditItemsSource)
	f.commit(`UPDATE items SET id = -1 WHERE id = 2; COMMIT; DELETE FROM items WHERE id = 7; COMMIT; INSERT INTO items VALUES (7)`)
	require.NoError(t, f.landPart(3))
	require.NoError(t, f.guard.SaveFeedPosition(t.Context(), f.pool))
	require.NoError(t, f.replaceLeader(`DELETE FROM items WHERE id = 3; INSERT INTO items VALUES (20)`))
	f.commit(`BEGIN; ` + exchangeItemsSQL)
	require.NoError(t, f.guard.SaveFeedPosition(t.Context(), f.pool))
	requireDrift(t, f.replaceLeader(`COMMIT`))
}

func TestJoinedRowThatGetsAnotherPrimaryKeyAndParentWithoutALeader(t *testing.T) {
	t.Parallel()
	f := newGuardFixture(t, `CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts SELECT generate_series(1, 9);
		CREATE TABLE cards (id int PRIMARY KEY, account_id int, points int); INSERT INTO cards SELECT id, id FROM accounts`)
	f.startSeries(batchAccounts + `UPDATE cards SET points = 1 FROM accounts WHERE accounts.id = account_id`)
	require.NoError(t, f.landPart(3))
	requireDrift(t, f.replaceLeader(`UPDATE cards SET id = 20, account_id = 8 WHERE id = 1`))
}

// Each transaction writes 75 MB, of which the feed delivers only the table.
func TestLargeTransactionStopsASeriesOnlyIfItChangesAKey(t *testing.T) {
	t.Parallel()
	const largeUpdateSQL = `UPDATE items SET note = repeat(md5(random()::text), 260000);`
	f := newGuardFixture(t, formatKeyFunction("int")+itemsSchemaSQL+resetItemsSQL)
	f.startSeries(creditItemsSource)
	require.NoError(t, f.landPart(3))
	f.commit(`ALTER TABLE items ALTER note SET STORAGE EXTERNAL`)
	f.commit(largeUpdateSQL)
	require.NoError(t, f.landPart(1))
	f.commit(largeUpdateSQL + exchangeItemsSQL)
	require.ErrorContains(t, f.landPart(1), "changed a key")
}

func TestSeriesWithoutItsWALContinuesOnlyIfNoRemainingRowWasWritten(t *testing.T) {
	t.Parallel()
	cluster := pgtest.NewCluster(t, 0, postgres.Settings{"wal_keep_size": "0"})
	f := connectGuardFixture(t, installtest.InstallIntoCluster(t, cluster, formatKeyFunction("int")+itemsSchemaSQL+resetItemsSQL))
	admin := f.Connect(t)
	f.startSeries(creditItemsSource)
	require.NoError(t, f.landPart(3))
	f.stopFeed()
	pgtest.WaitUntilTrue(t, admin, `SELECT NOT EXISTS (TABLE pg_replication_slots)`)
	pgtest.Execute(t, admin, `SELECT pg_switch_wal(); CHECKPOINT; SELECT pg_switch_wal(); CHECKPOINT`)
	require.NoError(t, f.replaceLeader(`UPDATE items SET note = 'n' WHERE id = 1`))
	require.ErrorContains(t, f.replaceLeader(exchangeItemsSQL), "the primary has removed the segment")
}

// Each write follows a checkpoint, so its record has a compressed image of the page.
func TestMissedCommitsAreReadAcrossACrashWithCompressedWAL(t *testing.T) {
	t.Parallel()
	cluster := pgtest.NewCluster(t, 0, postgres.Settings{"wal_compression": "pglz"})
	database := installtest.InstallIntoCluster(t, cluster, formatKeyFunction("int")+itemsSchemaSQL+resetItemsSQL+`; ALTER TABLE items REPLICA IDENTITY FULL; CREATE INDEX ON items (note)`)
	f := connectGuardFixture(t, database)
	f.startSeries(creditItemsSource)
	require.NoError(t, f.landPart(3))
	for _, sql := range []string{`UPDATE items SET note = 'n'`, exchangeItemsSQL} {
		f.stopFeed()
		f.Exec(t, `CHECKPOINT`)
		f.commit(sql)
		cluster.Primary.Kill(t)
		cluster.Primary.Start(t)
		earlier := f
		f = connectGuardFixture(t, database)
		f.seriesID = earlier.seriesID
		f.source = earlier.source
		f.parts = earlier.parts
		if err := f.replaceLeader(); sql == exchangeItemsSQL {
			require.ErrorContains(t, err, "changed a key")
		} else {
			require.NoError(t, err)
		}
	}
}

func TestStoredPositionOmitsUnchangedPartitions(t *testing.T) {
	t.Parallel()
	f := newGuardFixture(t, formatKeyFunction("int")+`CREATE TABLE items (id int PRIMARY KEY, points int DEFAULT 0) PARTITION BY HASH (id);
		DO $$ BEGIN FOR n IN 0 .. 39 LOOP EXECUTE format('CREATE TABLE items_%s PARTITION OF items FOR VALUES WITH (MODULUS 40, REMAINDER %1$s)', n); END LOOP; END $$;`+resetItemsSQL)
	f.startSeries(creditItemsSource)
	require.NoError(t, f.landPart(3))
	require.NoError(t, f.guard.SaveFeedPosition(t.Context(), f.pool))
	require.Less(t, pgtest.QueryValue[int](t, f.Connect(t), `SELECT length(encrypted_content) FROM pgland.series_rows ORDER BY number DESC LIMIT 1`), 1500)
	require.NoError(t, f.replaceLeader(`DELETE FROM items WHERE id = 7`))
	requireDrift(t, f.replaceLeader(exchangeItemsSQL))
}
