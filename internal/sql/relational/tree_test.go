package relational_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func connectToAccounts(t *testing.T) *pgx.Conn {
	connection := pgtest.NewDatabase(t).Connect(t)
	pgtest.Execute(t, connection, `
		CREATE TABLE accounts (id int PRIMARY KEY, balance bigint, updated_at timestamptz);
		CREATE TABLE ledger (id serial PRIMARY KEY, account_id int, amount bigint)`)
	return connection
}

func describeTree(tree *relational.Tree) string {
	var description string
	for _, input := range tree.ListInputs() {
		description += fmt.Sprintf("%s %s%v; ", input.Kind, input.Name, input.ReadColumns)
	}
	if len(tree.ListUntrackedOIDs()) > 0 {
		description += "untracked; "
	}
	if tree.GetTarget() != nil {
		description += "by " + tree.GetTarget().Name + "; "
	}
	crossKeyColumns, _ := tree.ListCrossKeyColumns()
	if len(crossKeyColumns) > 0 {
		description += fmt.Sprintf("across keys %v; ", crossKeyColumns)
	}
	for index, hasProperty := range []bool{tree.IsDivisible(), tree.DependsOnClock(), tree.GetImageTarget() != nil} {
		if hasProperty {
			description += []string{"divisible; ", "clock; ", "by image; "}[index]
		}
	}
	return description
}

func TestTreeProperties(t *testing.T) {
	t.Parallel()
	connection := connectToAccounts(t)
	const bothImages = "new_image public.accounts[id]; old_image public.accounts"
	for sql, expected := range map[string]string{
		`UPDATE accounts SET balance = balance + 1, updated_at = now()`:                                                          "table public.accounts[id]; by public.accounts; divisible; ",
		`DELETE FROM accounts WHERE updated_at < current_date`:                                                                   "table public.accounts[id updated_at]; by public.accounts; divisible; clock; ",
		`INSERT INTO ledger (account_id) SELECT id FROM accounts ORDER BY balance`:                                               "table public.accounts[id balance]; by public.accounts; ",
		`SELECT sum(amount) FROM ledger GROUP BY account_id`:                                                                     "table public.ledger[id account_id amount]; divisible; ",
		`WITH d AS (DELETE FROM accounts RETURNING *) INSERT INTO ledger (amount) SELECT balance FROM d`:                         "table public.accounts[id]; by public.accounts; divisible; ",
		`WITH d AS (DELETE FROM accounts RETURNING *) INSERT INTO ledger (amount) SELECT count(*) FROM d`:                        "table public.accounts[id]; by public.accounts; ",
		`WITH d AS (DELETE FROM accounts RETURNING *) INSERT INTO ledger (amount) SELECT r FROM d, random() r`:                   "table public.accounts[id]; by public.accounts; ",
		`WITH d AS (DELETE FROM accounts RETURNING *) INSERT INTO ledger (amount) SELECT r FROM d, (SELECT random() r)`:          "table public.accounts[id]; by public.accounts; ",
		`WITH d AS (DELETE FROM accounts RETURNING *) INSERT INTO ledger (amount) SELECT length(JSON_ARRAYAGG(id)::text) FROM d`: "table public.accounts[id]; by public.accounts; ",
		`SELECT FROM pgland_new.accounts JOIN pgland_old.accounts USING (id)`:                                                    bothImages + "[id]; by public.accounts; divisible; by image; ",
		`SELECT FROM pgland_new.accounts n WHERE NOT EXISTS (SELECT FROM pgland_old.accounts WHERE id = n.id)`:                   bothImages + "[id]; by public.accounts; divisible; by image; ",
		`SELECT FROM pgland_new.accounts WHERE id IN (SELECT balance FROM pgland_old.accounts)`:                                  bothImages + "[balance]; by public.accounts; divisible; ",
		`WITH d AS (DELETE FROM ledger RETURNING *) UPDATE accounts a SET balance = 0 FROM d WHERE account_id = a.id`:            "table public.ledger[id]; untracked; by public.ledger; ",
		`UPDATE ledger l SET amount = (SELECT count(*) FROM ledger WHERE account_id = l.account_id) WHERE amount IS NULL`:        "table public.ledger[id account_id amount]; by public.ledger; across keys [id account_id]; divisible; ",
		`SELECT max(balance) FROM pgland_new.public.accounts`:                                                                    "new_image public.accounts[balance]; divisible; ",
	} {
		analysis, err := relational.Analyze(t.Context(), connection, sql)
		require.NoError(t, err, sql)
		tree, err := relational.Lower(analysis)
		require.NoError(t, err, sql)
		assert.Equal(t, expected, describeTree(tree), sql)
	}
}

func TestLimitOfCheckIsNotPartOfItsTree(t *testing.T) {
	t.Parallel()
	analysis, err := relational.AnalyzeCheck(t.Context(), connectToAccounts(t), `SELECT id FROM pgland_new.accounts WHERE balance < 0 LIMIT 10`)
	require.NoError(t, err)
	tree, err := relational.Lower(analysis)
	require.NoError(t, err)
	require.NotNil(t, tree.GetImageTarget())
	require.Contains(t, tree.Restrict(relational.State{}, relational.Keys{}), "LIMIT")
}

func TestAnalyzeNamesWhatItCannotFollow(t *testing.T) {
	t.Parallel()
	connection := connectToAccounts(t)
	role := pgtest.NewName("reader")
	pgtest.Execute(t, connection, `
		CREATE FUNCTION has_entries(int) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT EXISTS (SELECT FROM ledger WHERE account_id = $1)';
		CREATE OPERATOR ? (RIGHTARG = int, FUNCTION = has_entries);
		CREATE FUNCTION is_old(timestamptz) RETURNS bool LANGUAGE sql IMMUTABLE RETURN $1 < now();
		CREATE FUNCTION is_expired(timestamptz, timestamptz DEFAULT now()) RETURNS bool LANGUAGE sql STABLE RETURN $1 < $2;
		CREATE FUNCTION assert_positive(bigint) RETURNS bool LANGUAGE plpgsql AS 'BEGIN ASSERT $1 > 0; RETURN true; END';
		CREATE UNLOGGED TABLE sessions (id int);
		CREATE FUNCTION is_online(int) RETURNS bool LANGUAGE sql STABLE AS 'SELECT $1 IN (TABLE sessions)';
		CREATE TABLE notes (id int); ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
		CREATE POLICY visible ON notes USING (id IN (SELECT id FROM accounts));
		ALTER TABLE ledger ENABLE ROW LEVEL SECURITY; CREATE POLICY writable ON ledger FOR UPDATE USING (true);
		CREATE VIEW balances AS SELECT id, balance FROM accounts;
		CREATE ROLE `+role+`; SET ROLE `+role)
	for sql, expected := range map[string]string{
		`SELECT id FROM accounts WHERE is_online(id)`:                          "function is_online",
		`SELECT id FROM accounts WHERE ? id`:                                   "function has_entries",
		`SELECT id FROM accounts WHERE is_old(updated_at)`:                     "function is_old",
		`SELECT id FROM accounts WHERE updated_at > clock_timestamp()`:         "function clock_timestamp",
		`SELECT id FROM accounts ORDER BY random() LIMIT 1`:                    "function random",
		`SELECT id FROM (SELECT id, nextval('ledger_id_seq') FROM ledger) l`:   "function nextval",
		`SELECT id FROM accounts TABLESAMPLE SYSTEM (1)`:                       "TABLESAMPLE",
		`SELECT id FROM accounts WHERE is_expired(updated_at)`:                 "function is_expired",
		`SELECT count(*) FROM (SELECT assert_positive(balance) FROM accounts)`: "function assert_positive",
		`SELECT id FROM accounts FOR SHARE`:                                    "locking clause",
		`SELECT max(ctid) FROM accounts`:                                       "system column ctid",
		`SELECT id FROM sessions`:                                              "unlogged",
		`SELECT id FROM notes`:                                                 "policy",
		`SELECT last_value FROM ledger_id_seq`:                                 "sequence",
		`SELECT oid FROM pg_class`:                                             "system relation",
		`UPDATE ledger SET amount = 0`:                                         "policies differ",
		`UPDATE balances SET balance = 0`:                                      "view",
	} {
		_, err := relational.Analyze(t.Context(), connection, sql)
		var unsupported *relational.UnsupportedError
		require.ErrorAs(t, err, &unsupported, sql)
		assert.ErrorContains(t, err, expected, sql)
	}
}

func TestCheckWithVolatileReaderHasNoTree(t *testing.T) {
	t.Parallel()
	connection := connectToAccounts(t)
	pgtest.Execute(t, connection, `
		CREATE FUNCTION has_entries(int) RETURNS bool LANGUAGE sql VOLATILE AS 'SELECT EXISTS (SELECT FROM ledger WHERE account_id = $1)';
		CREATE FUNCTION is_used(int) RETURNS bool LANGUAGE sql STABLE AS 'SELECT has_entries($1)'`)
	for _, name := range []string{"has_entries", "is_used"} {
		_, err := relational.AnalyzeCheck(t.Context(), connection, `SELECT id FROM accounts WHERE `+name+`(id)`)
		assert.ErrorContains(t, err, "function "+name)
	}
}

func TestAnalysesOfTwoSessionsAreEquivalent(t *testing.T) {
	t.Parallel()
	database := pgtest.NewDatabase(t)
	connections := []*pgx.Conn{database.Connect(t), database.Connect(t), database.Connect(t)}
	pgtest.Execute(t, connections[2], `CREATE TABLE accounts (id int PRIMARY KEY); CREATE TEMPORARY TABLE accounts (id int PRIMARY KEY)`)
	var analyses []*relational.Analysis
	for _, connection := range connections {
		analysis, err := relational.Analyze(t.Context(), connection, `CREATE TEMPORARY TABLE sampled ON COMMIT DROP AS SELECT id + 1 AS id FROM accounts`)
		require.NoError(t, err)
		analyses = append(analyses, analysis)
	}
	assert.NotEqual(t, analyses[0], analyses[1])
	assert.True(t, analyses[0].IsEquivalent(analyses[1]))
	assert.False(t, analyses[0].IsEquivalent(analyses[2]))
}
