package series_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/changefeed"
	"github.com/pgland/pgland/internal/engine/series"
	"github.com/pgland/pgland/model"
)

func requireDrift(t *testing.T, err error, messageAndArguments ...any) {
	t.Helper()
	var refusal *model.Refusal
	require.ErrorAs(t, err, &refusal, messageAndArguments...)
	require.Equal(t, model.ReasonDrift, refusal.Reason, messageAndArguments...)
}

// The table has several chunks, and a key whose order only PostgreSQL knows.
func TestListCoversEachRemainingKey(t *testing.T) {
	t.Parallel()
	f := newGuardFixture(t, `CREATE TABLE items (tenant text, id int, points int, PRIMARY KEY (tenant, id));
		INSERT INTO items SELECT 'tenant ' || n / 100000, n FROM generate_series(1, 450000) n`)
	startedAt := time.Now()
	f.startSeries("-- pgland:batch items\nUPDATE items SET points = 1")
	t.Logf("the list took %s", time.Since(startedAt))
	require.NoError(t, f.landPart(500))
	f.commit(`DELETE FROM items WHERE id IN (700, 300000); INSERT INTO items VALUES ('tenant 3', 1)`)
	require.NoError(t, f.landPart(500))
	require.NoError(t, f.replaceLeader(`DELETE FROM items WHERE id <= 1001 AND tenant = 'tenant 0';
		INSERT INTO items VALUES ('tenant 9', 1), ('a', 1); UPDATE items SET points = 2 WHERE id = 5000`))
	require.NoError(t, f.guard.SaveFeedPosition(t.Context(), f.pool))
	// Each delete and later insert is harmless unless it adds or removes a remaining key.
	const replaceSQL = `DELETE FROM items WHERE (tenant, id) = %s; COMMIT; INSERT INTO items VALUES %s`
	const landedKey = "('a', 1)"
	for _, key := range []string{"('tenant 0', 1002)", "('tenant 2', 200000)", "('tenant 2', 200001)", "('tenant 3', 1)", "('tenant 4', 450000)"} {
		require.ErrorContains(t, f.replaceLeader(fmt.Sprintf(replaceSQL, key, "('b', 1)")), "remaining keys", key)
		f.commit(fmt.Sprintf(replaceSQL, "('b', 1)", key))
	}
	require.ErrorContains(t, f.replaceLeader(fmt.Sprintf(replaceSQL, landedKey, "('tenant 3', 300000)")), "remaining keys")
	require.NoError(t, f.replaceLeader(`DELETE FROM items WHERE id = 300000 AND tenant = 'tenant 3'`))
}

// The digest is that which an earlier release stored for the keys 3 and 4.
func TestDigestOfAnEarlierReleaseIsVerified(t *testing.T) {
	t.Parallel()
	f := newGuardFixture(t, `CREATE TABLE items (id int PRIMARY KEY, points int); INSERT INTO items SELECT generate_series(1, 4)`)
	f.startSeries("-- pgland:batch items\nUPDATE items SET points = 1")
	require.NoError(t, f.landPart(2))
	digests := &series.KeyDigests{}
	require.NoError(t, f.customer.QueryRow(t.Context(), `SELECT hashtextextended('(3)', 0) # hashtextextended('(4)', 0)`).Scan(&digests.AfterUpper))
	f.parts[0].Range.Digests = digests
	f.Exec(t, `TRUNCATE pgland.series_rows`)
	require.ErrorContains(t, f.replaceLeader(`UPDATE items SET id = 0 WHERE id = 3`), "remaining keys")
	require.NoError(t, f.replaceLeader(`UPDATE items SET id = 3 WHERE id = 0`))
	require.NoError(t, f.landPart(2))
}

func TestFormerLeaderCannotAppendToTheRowLists(t *testing.T) {
	t.Parallel()
	f := newGuardFixture(t, `CREATE TABLE items (id int PRIMARY KEY, points int); INSERT INTO items SELECT generate_series(1, 9)`)
	f.startSeries("-- pgland:batch items\nUPDATE items SET points = 1")
	require.NoError(t, f.landPart(2))
	former := f.guard
	f.guard = series.NewMoveGuard(f.index, f.store.GetSeriesRows(f.seriesID))
	require.NoError(t, f.verifyRows())
	f.commit(`DELETE FROM items WHERE id = 7`)
	_, err := f.feed.Sync(t.Context())
	require.NoError(t, err)
	require.ErrorIs(t, former.SaveRowChanges(t.Context()), changefeed.ErrNotStreaming)
	require.NoError(t, f.guard.SaveRowChanges(t.Context()))
	require.NoError(t, f.replaceLeader())
}

// formatKeyFunction returns get_key, which maps numbers to keys of typeName in their order.
func formatKeyFunction(typeName string) string {
	expression := map[string]string{
		"int": "$1", "text": "lpad($1::text, 5, '0')", "uuid": "lpad($1::text, 32, '0')::uuid",
		"timestamptz": "'2020-01-01 00:00+03'::timestamptz + $1 * interval '1.5 s'",
	}[typeName]
	return fmt.Sprintf(`CREATE FUNCTION get_key(int) RETURNS %s LANGUAGE sql RETURN %s;`, typeName, expression)
}

// Customers move, add and remove rows between parts, with and without a feed. Only the test knows each row's column "tag".
// A series never changes a row twice, and one that completes has changed each row that existed throughout.
func TestRandomMovesNeverRepeatOrMissARow(t *testing.T) {
	t.Parallel()
	const cardColumns = `CREATE TABLE cards (id int NOT NULL, account_id %[1]s, tag int, points int DEFAULT 0, note text`
	for name, test := range map[string]struct {
		typeName, cardsSQL string
		// toleratesTraffic is true if no write stops the series unless it moves a row.
		toleratesTraffic bool
	}{
		"primary key":   {"int", cardColumns + `, PRIMARY KEY (id))`, true},
		"uuid":          {"uuid", cardColumns + `, PRIMARY KEY (id))`, true},
		"text":          {"text", cardColumns + `, PRIMARY KEY (id))`, true},
		"time":          {"timestamptz", cardColumns + `, PRIMARY KEY (id))`, true},
		"key in key":    {"int", cardColumns + `, PRIMARY KEY (id, account_id))`, false},
		"keyless":       {"int", cardColumns + `)`, false},
		"full identity": {"int", cardColumns + `); ALTER TABLE cards REPLICA IDENTITY FULL`, false},
		"partitions": {"int", cardColumns + `, PRIMARY KEY (id)) PARTITION BY HASH (id);
			CREATE TABLE cards_0 PARTITION OF cards FOR VALUES WITH (MODULUS 2, REMAINDER 0);
			CREATE TABLE cards_1 PARTITION OF cards FOR VALUES WITH (MODULUS 2, REMAINDER 1)`, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newGuardFixture(t, formatKeyFunction(test.typeName)+fmt.Sprintf(
				`CREATE TABLE accounts (id %[1]s PRIMARY KEY, tag int, points int DEFAULT 0);`+test.cardsSQL, test.typeName))
			random := rand.New(rand.NewPCG(1, 2))
			var completedCount, stoppedCount int
			for index := range 30 {
				hasMoves := index%3 != 0
				history, err := runRandomSeries(f, random, hasMoves)
				if err == nil {
					completedCount++
				} else {
					stoppedCount++
					requireDrift(t, err, history)
					require.False(t, test.toleratesTraffic && !hasMoves, "%v\n%q", err, history)
				}
				var wrongRows []string
				require.NoError(t, f.customer.QueryRow(t.Context(), `SELECT ARRAY(
					SELECT c::text FROM cards c WHERE points > 1 OR $1 AND points = 0 AND tag <= 40 UNION ALL
					SELECT a::text FROM accounts a WHERE points > 1 OR $1 AND points = 0 AND tag <= 40)`, err == nil).Scan(&wrongRows))
				require.Empty(t, wrongRows, "%q", history)
			}
			t.Logf("%d series completed, and %d stopped", completedCount, stoppedCount)
			require.Positive(t, min(completedCount, stoppedCount), "the cases prove nothing")
		})
	}
}

// runRandomSeries returns the customers' statements, and the refusal if the series has stopped.
func runRandomSeries(f *guardFixture, random *rand.Rand, hasMoves bool) (history []string, err error) {
	// The accounts 1 to 20 have two cards each. The others have none, so that customers can change their keys.
	f.commit(`DELETE FROM accounts; DELETE FROM cards;
		INSERT INTO accounts SELECT get_key(n * 10), n FROM generate_series(1, 20) n UNION ALL SELECT get_key(n * 10 - 205), n FROM generate_series(21, 40) n;
		INSERT INTO cards SELECT n, get_key((n + 1) / 2 * 10), n FROM generate_series(1, 40) n`)
	f.startSeries(batchAccounts + `UPDATE accounts SET points = points + 1; UPDATE cards SET points = cards.points + 1 FROM accounts WHERE accounts.id = account_id`)
	lastTag := 40
	drawWrite := func(isInterrupted bool) string {
		cardTag := 1 + random.IntN(lastTag)
		parent := fmt.Sprintf("get_key(%d)", 10+10*random.IntN(20))
		writes := []string{
			fmt.Sprintf(`UPDATE cards SET note = 'edited' WHERE tag = %d`, cardTag),
			fmt.Sprintf(`DELETE FROM cards WHERE tag = %d`, cardTag),
			fmt.Sprintf(`INSERT INTO cards VALUES (%d, %s, %[1]d)`, lastTag+1, parent),
			fmt.Sprintf(`INSERT INTO accounts VALUES (get_key(%d), %[1]d)`, 1000+lastTag),
		}
		if !isInterrupted {
			writes = append(writes, fmt.Sprintf(`DELETE FROM accounts WHERE tag = %d`, 21+random.IntN(20)))
		}
		if hasMoves && random.IntN(4) == 0 {
			writes = []string{
				fmt.Sprintf(`UPDATE cards SET account_id = %s WHERE tag = %d`, parent, cardTag),
				fmt.Sprintf(`UPDATE cards SET account_id = %s WHERE tag = %d`, parent, lastTag),
				fmt.Sprintf(`UPDATE cards c SET account_id = o.account_id FROM cards o WHERE (c.tag, o.tag) IN ((%d, %d), (%[2]d, %[1]d))`, cardTag, 1+random.IntN(40)),
				fmt.Sprintf(`UPDATE accounts SET id = get_key(%d) WHERE tag = %d AND NOT EXISTS (SELECT FROM accounts WHERE id = get_key(%[1]d))`, 1+10*random.IntN(21), 21+random.IntN(20)),
			}
		}
		write := writes[random.IntN(len(writes))]
		if strings.HasPrefix(write, "INSERT") {
			lastTag++
		}
		history = append(history, write)
		return write
	}
	for err == nil {
		history = append(history, "part")
		err = f.landPart(4 + random.Int64N(10))
		if err != nil || f.isComplete() {
			break
		}
		if random.IntN(4) == 0 {
			history = append(history, "no leader")
			err = f.replaceLeader(drawWrite(true), drawWrite(true))
			history = append(history, "leader")
		}
		for range random.IntN(3) {
			f.commit(drawWrite(false))
		}
	}
	return history, err
}

// The file writes one row for each card. A subquery instead computes a value of the account from its present cards.
func TestMoveOfAJoinedRowThatIsOnlyRead(t *testing.T) {
	t.Parallel()
	f := newGuardFixture(t, `CREATE TABLE accounts (id int PRIMARY KEY, card_count int); CREATE TABLE refunds (card_id int);
		CREATE TABLE cards (id int PRIMARY KEY, account_id int);
		INSERT INTO accounts SELECT generate_series(1, 9); INSERT INTO cards SELECT id, id FROM accounts`)
	for sql, isStopped := range map[string]bool{
		`INSERT INTO refunds SELECT c.id FROM accounts a JOIN cards c ON c.account_id = a.id`:          true,
		`INSERT INTO refunds SELECT c.id FROM accounts a LEFT JOIN cards c ON c.account_id = a.id`:     true,
		`INSERT INTO refunds SELECT id FROM cards WHERE account_id IN (SELECT id FROM accounts)`:       true,
		`UPDATE accounts SET card_count = (SELECT count(*) FROM cards WHERE account_id = accounts.id)`: false,
	} {
		f.commit(`UPDATE cards SET account_id = id`)
		f.startSeries(batchAccounts + sql)
		require.NoError(t, f.landPart(3))
		f.commit(`UPDATE cards SET account_id = 8 WHERE id = 1`)
		if err := f.landPart(9); isStopped {
			requireDrift(t, err, sql)
		} else {
			require.NoError(t, err, sql)
		}
	}
}

func TestJoinedRowsAreListedWithTheFilesSettingsAndPrivileges(t *testing.T) {
	t.Parallel()
	f := newGuardFixture(t, `CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts SELECT generate_series(1, 9);
		CREATE TABLE cards (id int PRIMARY KEY, account_id int, tenant int DEFAULT 1, points int); INSERT INTO cards SELECT id, id FROM accounts;
		CREATE TABLE notes (id int PRIMARY KEY, account_id int, body text); INSERT INTO notes SELECT id, id FROM accounts;
		ALTER TABLE cards ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY own ON cards USING (tenant = current_setting('app.tenant')::int);
		REVOKE SELECT ON notes FROM app; GRANT SELECT (account_id) ON notes TO app`)
	f.startSeries(batchAccounts + `CREATE TEMP TABLE input (id int) ON COMMIT DROP; DELETE FROM accounts WHERE id = 0;
		SET LOCAL app.tenant = 1; UPDATE cards SET points = 1 FROM accounts WHERE accounts.id = account_id`)
	require.NoError(t, f.landPart(3))
	require.NoError(t, f.replaceLeader(`SET LOCAL app.tenant = 1; UPDATE cards SET account_id = 8 WHERE id = 1`))
	err := f.landPart(9)
	requireDrift(t, err)
	require.NotContains(t, err.Error(), "account_id=")

	f.startSeries(batchAccounts + `UPDATE notes SET body = '' FROM accounts WHERE accounts.id = account_id`)
	require.NoError(t, f.landPart(3))
	require.ErrorContains(t, f.replaceLeader(), "cannot read enough")
}

// The change feed has such an update as a delete and an insert, and the row gets another primary key.
func TestJoinedRowThatChangesItsParentAndItsPartition(t *testing.T) {
	t.Parallel()
	f := newGuardFixture(t, `CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts SELECT generate_series(1, 9);
		CREATE TABLE cards (id int, region text DEFAULT 'us', account_id int, points int, PRIMARY KEY (id, region)) PARTITION BY LIST (region);
		CREATE TABLE us_cards PARTITION OF cards FOR VALUES IN ('us'); CREATE TABLE other_cards PARTITION OF cards DEFAULT`)
	for sql, isStopped := range map[string]bool{
		`UPDATE cards SET account_id = 8, region = 'eu' WHERE id = 1`:                                       true,
		`UPDATE cards SET account_id = 1, region = 'eu' WHERE id = 8`:                                       true,
		`UPDATE cards SET account_id = 8, region = 'eu' WHERE id = 20`:                                      true,
		`UPDATE cards SET region = 'eu' WHERE id = 1; COMMIT; UPDATE cards SET account_id = 8 WHERE id = 1`: true,
		`UPDATE cards SET region = 'eu'`:                                                                    false,
		`INSERT INTO cards VALUES (1, 'eu', 8)`:                                                             false,
		`DELETE FROM cards WHERE id = 1; INSERT INTO cards VALUES (30, 'eu', 8)`:                            false,
	} {
		for _, hasLeader := range []bool{true, false} {
			f.commit(`DELETE FROM cards; INSERT INTO cards (id, account_id) SELECT id, id FROM accounts`)
			f.startSeries(batchAccounts + `UPDATE cards SET points = 1 FROM accounts WHERE accounts.id = account_id`)
			f.commit(`INSERT INTO cards VALUES (20, 'us', 2)`)
			require.NoError(t, f.landPart(3))
			if hasLeader {
				f.commit(sql)
			} else {
				require.NoError(t, f.replaceLeader(sql))
			}
			if err := f.landPart(9); isStopped {
				requireDrift(t, err, "%s, leader: %t", sql, hasLeader)
			} else {
				require.NoError(t, err, "%s, leader: %t", sql, hasLeader)
			}
		}
	}
}

// A rewrite with USING changes values without a row in the change feed.
func TestConversionOfAKeyStopsTheSeries(t *testing.T) {
	t.Parallel()
	f := newGuardFixture(t, `CREATE TABLE accounts (id int PRIMARY KEY); CREATE TABLE cards (id int PRIMARY KEY, account_id int, points int)`)
	for sql, isStopped := range map[string]bool{
		`ALTER TABLE cards ALTER account_id TYPE int USING 10 - account_id`: true,
		`ALTER TABLE cards ALTER id TYPE int USING id + 100`:                true,
		`ALTER TABLE accounts ALTER id TYPE int USING 10 - id`:              true,
		`ALTER TABLE cards ALTER points TYPE int USING 0`:                   false,
		`ALTER TABLE cards ALTER account_id SET DEFAULT 1`:                  false,
		`ALTER TABLE cards ALTER account_id SET NOT NULL`:                   false,
		`VACUUM FULL accounts, cards`:                                       false,
	} {
		for _, hasLeader := range []bool{true, false} {
			f.commit(`ALTER TABLE cards ALTER account_id DROP NOT NULL; DELETE FROM cards; DELETE FROM accounts; INSERT INTO accounts SELECT generate_series(1, 9); INSERT INTO cards SELECT id, id FROM accounts`)
			f.startSeries(batchAccounts + `UPDATE cards SET points = 1 FROM accounts WHERE accounts.id = account_id`)
			require.NoError(t, f.landPart(3))
			var err error
			if hasLeader {
				f.commit(sql)
			} else {
				err = f.replaceLeader(sql)
			}
			if err == nil {
				err = f.landPart(9)
			}
			if isStopped {
				require.ErrorContains(t, err, "was altered", "%s, leader: %t", sql, hasLeader)
			} else {
				require.NoError(t, err, "%s, leader: %t", sql, hasLeader)
			}
		}
	}
}
