package analyzer_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/sql/analyzer"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// Whether a footprint finds the right conflicts is tested in package seal.

func TestMain(m *testing.M) { pgtest.Main(m) }

const schemaSQL = `
	CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL DEFAULT 0, status text, tags text[], updated_at timestamptz DEFAULT now());
	INSERT INTO accounts SELECT generate_series(1, 20);
	CREATE TABLE ledger (id serial PRIMARY KEY, account_id int REFERENCES accounts ON DELETE CASCADE, amount bigint);
	CREATE TABLE limits (region text, day timestamptz, amount int, PRIMARY KEY (region, day));
	CREATE TABLE history (delta int);
	CREATE TABLE events (id int PRIMARY KEY, kind text) PARTITION BY RANGE (id);
	CREATE TABLE events_all PARTITION OF events DEFAULT;
	CREATE VIEW funds AS SELECT id AS account, balance AS amount FROM accounts;
	CREATE FUNCTION get_balance(account int) RETURNS bigint LANGUAGE sql AS 'SELECT balance FROM accounts WHERE id = account';
	CREATE FUNCTION set_balance(account int, amount bigint) RETURNS void LANGUAGE plpgsql AS 'BEGIN UPDATE accounts SET balance = amount WHERE id = account; END';
	CREATE FUNCTION add_credit(account int, amount bigint) RETURNS void LANGUAGE plpgsql
	  AS 'DECLARE old bigint; BEGIN SELECT balance INTO old FROM accounts WHERE id = account; UPDATE accounts SET balance = old + amount WHERE id = account; END';
	CREATE FUNCTION count_down(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN CASE WHEN n > 0 THEN count_down(3) + count_down(n) END; END'`

type fixture struct {
	*installtest.Database
	t          *testing.T
	connection *pgx.Conn
	tables     *catalog.Catalog
}

func newFixture(t *testing.T, extraSchemaSQL string) *fixture {
	t.Parallel()
	f := &fixture{Database: installtest.NewDatabase(t, schemaSQL+";"+extraSchemaSQL), t: t}
	f.connection = pgtest.Connect(t, f.AppURL)
	var err error
	f.tables, err = catalog.Load(t.Context(), f.connection)
	require.NoError(t, err)
	return f
}

func (f *fixture) analyze(source string) (*analyzer.Analysis, error) {
	file, err := proposal.Parse([]byte(source))
	require.NoError(f.t, err, source)
	return analyzer.Analyze(f.t.Context(), f.connection, file, f.tables)
}

// getFootprint does not execute source, and reports that it wrote no row.
func (f *fixture) getFootprint(source string, observedTables ...uint32) *footprint.Footprint {
	analysis, err := f.analyze(source)
	require.NoError(f.t, err, source)
	transaction, err := f.connection.Begin(f.t.Context())
	require.NoError(f.t, err)
	defer transaction.Rollback(f.t.Context())
	analysis.Limits.ProbeTimeout, analysis.Limits.TotalTimeout = time.Hour, time.Hour
	require.NoError(f.t, analysis.RecordBaseline(f.t.Context(), transaction))
	return analysis.Complete(observedTables, map[uint32]analyzer.WrittenRows{})
}

func (f *fixture) getOID(name string) uint32 { return f.tables.FindTable("", name).OID }

func TestKeyedReads(t *testing.T) {
	f := newFixture(t, "")
	const needsGate = "gate"
	for source, expected := range map[string]string{
		"INSERT INTO ledger (account_id) VALUES (1)":                                                                 "",
		"UPDATE accounts SET balance = get_balance(2) WHERE id IN (1, 3) AND id > 0":                                 "accounts NO KEY UPDATE [[1] [3]]; accounts SHARE [[2]]",
		"SELECT FROM ledger WHERE id = 1; DELETE FROM ledger WHERE id = 1":                                           "ledger UPDATE [[1]]",
		"UPDATE funds SET amount = 0 FROM (VALUES (7)) v (id) WHERE account = v.id":                                  "accounts NO KEY UPDATE [[7]]",
		"INSERT INTO accounts VALUES (1) ON CONFLICT DO NOTHING":                                                     "accounts SHARE [[1]]",
		"UPDATE ledger SET id = 30 WHERE id = 1;\n-- pgland:check c\nSELECT FROM pgland_new.ledger WHERE amount < 0": "ledger UPDATE [[1]]",

		"DELETE FROM accounts WHERE id = 1":                                                                      needsGate,
		"UPDATE accounts SET id = 30 WHERE id = 1":                                                               needsGate,
		"UPDATE accounts SET balance = 0 WHERE id < 3":                                                           needsGate,
		"UPDATE accounts SET balance = 0 WHERE id = 1 OR status = 'x'":                                           needsGate,
		"UPDATE accounts SET balance = 0 WHERE id = (SELECT account_id FROM ledger WHERE id = 1)":                needsGate,
		"UPDATE accounts SET balance = (SELECT sum(amount) FROM ledger WHERE account_id = 1) WHERE id = 1":       needsGate,
		"DELETE FROM limits WHERE region = 'eu'":                                                                 needsGate,
		"DELETE FROM limits WHERE region = 'eu' AND day = now()":                                                 needsGate,
		"DELETE FROM accounts WHERE id IN (1, 1.5)":                                                              needsGate,
		"DELETE FROM accounts WHERE id = 99999999999":                                                            needsGate,
		"DELETE FROM history":                                                                                    needsGate,
		"INSERT INTO history SELECT count(*) FROM pg_locks":                                                      needsGate,
		"DO $$ BEGIN EXECUTE 'SELECT ' || 1; END $$":                                                             needsGate,
		"DO $$ BEGIN INSERT INTO accounts VALUES (1); EXCEPTION WHEN others THEN END $$":                         needsGate,
		"DO $$ DECLARE k int := 1; BEGIN k := k + 1; DELETE FROM accounts WHERE id = k; END $$":                  needsGate,
		"DO $$ DECLARE k int := 1; BEGIN FOR k IN 2..3 LOOP DELETE FROM accounts WHERE id = k; END LOOP; END $$": needsGate,
		"DO $$ DECLARE k int := 1; j ALIAS FOR k; BEGIN j := 2; DELETE FROM accounts WHERE id = k; END $$":       needsGate,
		"SELECT 1;\n-- pgland:check c\nSELECT FROM pgland_new.ledger JOIN accounts a ON a.id = account_id":       needsGate,
	} {
		keyed, ok := f.getFootprint(source).GetKeyedReads()
		actual := []string{needsGate}
		if ok {
			actual = nil
		}
		for _, rows := range keyed {
			actual = append(actual, fmt.Sprint(f.tables.GetTable(rows.Table).Name, " ", rows.LockMode, " ", rows.Keys))
		}
		assert.Equal(t, expected, strings.Join(actual, "; "), source)
	}
}

func TestOverlaps(t *testing.T) {
	f := newFixture(t, "")
	for _, current := range []struct {
		left, right string
		expected    bool
	}{
		{"UPDATE accounts SET balance = balance + 1 WHERE id = 1", "UPDATE accounts SET status = 'x' WHERE id IN (1, 2)", true},
		{"UPDATE accounts SET balance = 0 WHERE id = 1", "DELETE FROM accounts WHERE id > 1", false},
		{"UPDATE accounts SET balance = 0 WHERE id < 5", "DELETE FROM accounts WHERE id BETWEEN 5 AND 9", false},
		{"UPDATE accounts SET status = 'b' WHERE status = 'a'", "SELECT FROM accounts WHERE status = 'b'", true},
		{"INSERT INTO ledger (amount) VALUES (1)", "INSERT INTO ledger (amount) VALUES (1)", false},
		{"INSERT INTO ledger (amount) VALUES (1)", "SELECT FROM ledger WHERE amount < 5", true},
		{"INSERT INTO ledger (amount) VALUES (9)", "SELECT FROM ledger WHERE amount < 5", false},
		{"DELETE FROM events_all", "SELECT FROM events", true},
		{"SELECT FROM accounts", "SELECT FROM accounts", false},
	} {
		left, right := f.getFootprint(current.left), f.getFootprint(current.right)
		assert.Equal(t, current.expected, left.Overlaps(right), current)
		assert.Equal(t, current.expected, right.Overlaps(left), current)
	}
}

func TestUnexpectedTableIsReadByEveryPart(t *testing.T) {
	f := newFixture(t, "")
	result := f.getFootprint("DELETE FROM events_all WHERE id = 1", f.getOID("events"), f.getOID("events_all"), f.getOID("history"), 7)
	_, isKeyed := result.GetKeyedReads()
	assert.False(t, isKeyed)
	assert.Equal(t, []uint32{7, f.getOID("history")}, result.Select(func(footprint.Origin) bool { return false }).ListReadTables())
	assert.False(t, result.Tables[7].IsCovered)
	assert.Equal(t, []uint32{f.getOID("events")}, result.ListWrittenTables())
}

func TestUnseenCodeMakesReadsTableWide(t *testing.T) {
	for name, current := range map[string]struct{ schemaSQL, source string }{
		"operator": {"CREATE OPERATOR ! (RIGHTARG = int, FUNCTION = get_balance)", "SELECT ! 1"},
		"rule":     {"CREATE RULE r AS ON INSERT TO history DO DELETE FROM accounts", "INSERT INTO history VALUES (1)"},
		"search path": {
			"CREATE SCHEMA other; CREATE TABLE other.history ()", "SET search_path = other; DELETE FROM history",
		},
		"temporary table": {"", "CREATE TEMP TABLE w (a int DEFAULT get_balance(1))"},
		"recursion":       {"", "SELECT count_down(1)"},
		"view trigger": {
			`CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
			CREATE TRIGGER skip INSTEAD OF DELETE ON funds FOR EACH ROW EXECUTE FUNCTION skip()`, "DELETE FROM funds WHERE account = 1",
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, current.schemaSQL)
			reads := f.getFootprint(current.source, f.getOID("accounts")).Reads
			last := reads[len(reads)-1]
			assert.True(t, last.Table == f.getOID("accounts") && last.Filter.IsAll() && last.HasAllColumns && last.Baseline == nil, "%+v", last)
			assert.NotEmpty(t, last.FallbackReason)
		})
	}
}

func TestFailedProbeLeavesTransactionUsable(t *testing.T) {
	f := newFixture(t, "REVOKE SELECT ON limits FROM app")
	locker, err := f.Connect(t).Begin(t.Context())
	require.NoError(t, err)
	analysis, err := f.analyze(`SELECT FROM limits WHERE amount = 1; SELECT FROM accounts WHERE balance = 0;
		SELECT FROM events WHERE kind = 'x'; SELECT FROM ledger WHERE amount = 1 / 0`)
	require.NoError(t, err)
	_, err = locker.Exec(t.Context(), "LOCK events")
	require.NoError(t, err)
	analysis.Limits = analyzer.Limits{MaxProbeRows: 5, ProbeTimeout: 3 * time.Second, TotalTimeout: time.Minute}

	transaction, err := f.connection.Begin(t.Context())
	require.NoError(t, err)
	_, err = transaction.Exec(t.Context(), "SET LOCAL timezone = 'Asia/Tokyo'")
	require.NoError(t, err)
	require.NoError(t, analysis.RecordBaseline(t.Context(), transaction))
	var settings string
	require.NoError(t, transaction.QueryRow(t.Context(), "SELECT current_setting('timezone') || current_setting('statement_timeout')").Scan(&settings))
	assert.Equal(t, "Asia/Tokyo0", settings)

	reads := analysis.Complete(nil, nil).Reads
	for index, reason := range []string{"42501", "more than 5 rows", "57014"} {
		assert.Nil(t, reads[index].Baseline)
		assert.Contains(t, reads[index].FallbackReason, reason)
	}
	assert.True(t, reads[3].Filter.IsAll())
	assert.Equal(t, []string{"amount"}, reads[3].Columns)
}

func TestExponentialQueryIsAnalyzedQuickly(t *testing.T) {
	f := newFixture(t, "")
	for _, template := range []string{
		"SELECT *, * FROM c%d", "SELECT * FROM c%d a, c%[1]d b", "SELECT c a, c b FROM c%d c", "SELECT v.* FROM c%d c, LATERAL (VALUES (c.a), (c.a)) v (a)",
	} {
		source := "WITH c0 AS (SELECT 1 a, balance FROM accounts)"
		for index := range 60 {
			source += fmt.Sprintf(", c%d AS ("+fmt.Sprintf(template, index)+")", index+1)
		}
		assert.True(t, f.getFootprint(source+" TABLE c60", f.getOID("accounts")).ReadsTable(f.getOID("accounts")))
	}
}

func TestLargestFileHasBoundedFootprint(t *testing.T) {
	f := newFixture(t, "UPDATE accounts SET status = 'a'; INSERT INTO ledger (amount) SELECT generate_series(1, 50000)")
	var source strings.Builder
	for index := range proposal.MaxStatements - 20 {
		fmt.Fprintf(&source, "UPDATE accounts SET status = 'b', balance = 1 WHERE id = %d AND status = 'a';\n", index)
	}
	for index := range 20 {
		fmt.Fprintf(&source, "SELECT a.status FROM ledger l JOIN accounts a ON a.id = l.id WHERE l.amount > %d;\n", index)
	}
	result := f.getFootprint(source.String())
	text, err := json.Marshal(result)
	require.NoError(t, err)
	assert.Less(t, len(text), analyzer.MaxBytes)
	assert.Less(t, len(result.Reads), 100)
	assert.Equal(t, 20, result.Reads[1].Baseline.CountRows(), "the merged keyed statements keep their baseline")
}
