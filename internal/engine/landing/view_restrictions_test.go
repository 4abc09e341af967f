package landing_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/engine/landing"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

func TestSlowStatementWaitsForTheRowsOfItsLockingClause(t *testing.T) {
	t.Parallel()
	const condition = ` WHERE md5(id::text) = md5('7')`
	for name, source := range map[string]string{
		"top level":   `INSERT INTO notes SELECT id, '' FROM accounts` + condition + ` FOR UPDATE`,
		"new table":   `CREATE TEMP TABLE target AS SELECT id FROM accounts` + condition + ` FOR SHARE; INSERT INTO notes SELECT id, '' FROM target`,
		"subquery":    `INSERT INTO notes SELECT id, '' FROM (SELECT id FROM accounts` + condition + ` FOR KEY SHARE) locked`,
		"WITH query":  `WITH locked AS (SELECT id FROM accounts` + condition + ` FOR UPDATE) INSERT INTO notes SELECT id, '' FROM locked`,
		"stored view": `INSERT INTO notes SELECT id, '' FROM locked_accounts` + condition,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, `CREATE VIEW locked_accounts AS SELECT id FROM accounts FOR UPDATE;`)
			current := f.lander.NewLanding(f.prepareSlowSearch(source))
			defer current.Close(t.Context())
			current.SetConflictRate(0, 100)
			f.write(`BEGIN; SELECT FROM accounts WHERE id = 7 FOR UPDATE`)
			_, err := current.Attempt(t.Context())
			require.ErrorAs(t, err, new(*landing.ContentionError))
			f.write(`COMMIT`)
			_, err = f.attemptUntilVerdict(current)
			require.NoError(t, err)
			assert.Equal(t, "1", f.queryText(`SELECT count(*) FROM notes WHERE account_id = 7`))
		})
	}
}

func TestSlowStatementReadsCurrentTupleIdentifiers(t *testing.T) {
	f := newFixture(t, `DELETE FROM accounts WHERE id BETWEEN 10 AND 12;`)
	current := f.lander.NewLanding(f.prepareSlowSearch(`UPDATE accounts SET balance = balance + 1
		WHERE ctid IN (SELECT ctid FROM accounts WHERE id % 20 = 0 AND status = 'open' ORDER BY id LIMIT 3)`))
	defer current.Close(t.Context())
	_, err := current.Prepare(t.Context())
	require.NoError(t, err)
	f.Exec(t, `VACUUM FULL accounts`)
	f.write(`UPDATE accounts SET status = 'closed' WHERE id = 20`)
	_, err = f.attemptUntilVerdict(current)
	require.NoError(t, err)
	assert.Equal(t, "{40,60,80}", f.queryText(`SELECT array_agg(id ORDER BY id) FROM accounts WHERE balance > 100`))
}

func TestSlowCheckReadsTheTablesOfAnImmutableFunction(t *testing.T) {
	t.Parallel()
	for name, condition := range map[string]string{
		"called by the check":     `balance > get_limit()`,
		"called by a function":    `exceeds_limit(balance)`,
		"calls a STABLE function": `exceeds_indirect_limit(balance)`,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, `CREATE TABLE limits (id int PRIMARY KEY, amount int); INSERT INTO limits VALUES (1, 1000);
				CREATE FUNCTION get_limit() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT amount FROM limits';
				CREATE FUNCTION read_limit() RETURNS int LANGUAGE sql STABLE AS 'SELECT amount FROM limits';
				CREATE FUNCTION get_indirect_limit() RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN read_limit(); END';
				CREATE FUNCTION exceeds_limit(int) RETURNS bool LANGUAGE plpgsql STABLE AS 'BEGIN RETURN $1 > get_limit(); END';
				CREATE FUNCTION exceeds_indirect_limit(int) RETURNS bool LANGUAGE plpgsql STABLE AS 'BEGIN RETURN $1 > get_indirect_limit(); END';`)
			current := f.lander.NewLanding(f.prepare("INSERT INTO notes VALUES (3, '');\n-- pgland:check within_limit\nSELECT id FROM accounts WHERE "+condition, 1))
			defer current.Close(t.Context())
			_, err := current.Prepare(t.Context())
			require.NoError(t, err)
			// Each session of a view evaluates the function for these writes, and caches its plan.
			for range 5 {
				f.write(`UPDATE accounts SET balance = balance + 1 WHERE id = 90`)
				time.Sleep(100 * time.Millisecond)
			}
			f.write(`UPDATE limits SET amount = 102`)
			_, err = f.attemptUntilVerdict(current)
			requireRefusal(t, err, model.ReasonCheckFailed)
		})
	}
}

func TestViewOfALockedTableFollowsCommits(t *testing.T) {
	f := newFixture(t, pauseSQL+`CREATE FUNCTION lock_ledger() RETURNS void LANGUAGE plpgsql AS 'BEGIN LOCK ledger; END';`)
	request := f.prepareSlowSearch(`SELECT lock_ledger(); INSERT INTO notes SELECT account_id, 'billed' FROM ledger WHERE amount % 10 = 0`)
	require.NotNil(t, request.Evidence.Rewrites[1].Analysis, request.Evidence.Rewrites[1].Restriction)
	for _, relation := range request.Evidence.Rewrites[1].Analysis.Relations {
		assert.EqualValues(t, "table", relation.Kind, relation.Name)
	}
}

// Two statements that do not commute must run in the file's order, and once, for each row.
func TestDividedStatementsIdentifyARowByItsKeyValue(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ keyType, keySQL, setting, customerSQL string }{
		"TimeZone":      {"timestamptz", `timestamptz '0004-01-01 00:00+00 BC' + n * interval '100 days'`, `TimeZone = 'America/New_York'`, ``},
		"bytea_output":  {"bytea", `int4send(n)`, `bytea_output = escape`, ``},
		"IntervalStyle": {"interval", `n * interval '25 hours'`, `IntervalStyle = iso_8601`, ``},
		"array":         {"timestamptz[]", `ARRAY[to_timestamp(n)]`, `TimeZone = 'Asia/Kathmandu'`, ``},
		"numeric scale": {"numeric", `n`, `TimeZone = UTC`, `UPDATE readings SET id = id * 1.0`},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, fmt.Sprintf(`CREATE TABLE readings (id %s PRIMARY KEY, amount int NOT NULL);
				INSERT INTO readings SELECT %s, 1 FROM generate_series(1, 30) n;`, test.keyType, test.keySQL))
			pgtest.Execute(t, f.Connect(t), `ALTER DATABASE `+f.Name+` SET `+test.setting)
			for seed := range uint64(12) {
				f.write(`UPDATE readings SET amount = 1`)
				request := f.prepare(`UPDATE readings SET amount = amount + 7; UPDATE readings SET amount = amount * 2 WHERE amount > 0`, 0, 1)
				f.write(test.customerSQL)
				f.landWithForcedPlan(request, seed)
				require.Equal(t, "{16}", f.queryText(`SELECT array_agg(DISTINCT amount) FROM readings`), "seed %d", seed)
			}
		})
	}
}

func TestMeasurementOfRowAgesCommitsNoEffectOfAPolicy(t *testing.T) {
	f := newFixture(t, `CREATE FUNCTION report_access(id int) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_notify('accesses', id::text); RETURN true; END $$;
		ALTER TABLE accounts ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY reported ON accounts USING (report_access(id));`)
	current := f.lander.NewLanding(f.prepare(`UPDATE accounts SET balance = balance + 1`, 0))
	defer current.Close(t.Context())
	listener := f.Connect(t)
	pgtest.Execute(t, listener, `LISTEN accesses`)
	_, err := current.ChoosePlan(t.Context())
	require.NoError(t, err)
	pgtest.Execute(t, listener, `NOTIFY accesses, 'last'`)
	notification, err := listener.WaitForNotification(t.Context())
	require.NoError(t, err)
	assert.Equal(t, "last", notification.Payload)
}

func TestSlowWriteReturnsWhatPlainSQLDoes(t *testing.T) {
	t.Parallel()
	const (
		tierSQL   = `(SELECT max(t.name) FROM tiers t WHERE t.minimum <= a.balance)`
		updateSQL = `UPDATE accounts a SET balance = balance + amount FROM ledger l WHERE l.account_id = a.id AND amount = 30 RETURNING `
	)
	for name, test := range map[string]struct{ writeSQL, expected string }{
		"subquery":         {updateSQL + tierSQL + ` AS tier`, `{"tier": "gold"}`},
		"inlined function": {updateSQL + `get_tier(a.balance) AS tier`, `{"tier": "gold"}`},
		"MERGE": {`MERGE INTO accounts a USING ledger l ON l.account_id = a.id AND amount = 30
			WHEN MATCHED THEN UPDATE SET balance = balance + amount RETURNING ` + tierSQL + ` AS tier`, `{"tier": "gold"}`},
		"column names": {updateSQL + `l.amount, a.balance`, `{"amount": 30, "balance": 130}`},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, `CREATE TABLE tiers (name text PRIMARY KEY, minimum int); INSERT INTO tiers VALUES ('basic', 0), ('gold', 120);
				CREATE FUNCTION get_tier(int) RETURNS text LANGUAGE sql STABLE AS 'SELECT max(name) FROM tiers WHERE minimum <= $1';`)
			f.requireLanded(f.prepareSlowSearch(`WITH written AS (` + test.writeSQL + `) INSERT INTO notes SELECT 9, to_jsonb(written) FROM written`))
			assert.Equal(t, test.expected, f.queryText(`SELECT note FROM notes WHERE account_id = 9`))
		})
	}
}

func TestSlowStatementKeepsTheDomainOfAnArgument(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ valueSQL, expected string }{
		"overload":    {`describe(p.amount)`, "cents"},
		"operator":    {`@@ p.amount`, "cents"},
		"pg_typeof":   {`pg_typeof(p.amount)::text`, "cents"},
		"polymorphic": {`describe_any(p.amount)`, "cents"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, `CREATE DOMAIN cents AS int; CREATE TABLE prices (id int PRIMARY KEY, amount cents); INSERT INTO prices VALUES (1, 5);
				CREATE FUNCTION describe(cents) RETURNS text LANGUAGE sql IMMUTABLE RETURN 'cents';
				CREATE FUNCTION describe(int) RETURNS text LANGUAGE sql IMMUTABLE RETURN 'integer';
				CREATE FUNCTION describe_cents(cents) RETURNS text LANGUAGE sql IMMUTABLE RETURN 'cents';
				CREATE OPERATOR @@ (RIGHTARG = cents, FUNCTION = describe_cents); CREATE OPERATOR @@ (RIGHTARG = int, FUNCTION = describe);
				CREATE FUNCTION describe_any(anyelement) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN describe($1); END';`)
			f.requireLanded(f.prepareSlowSearch(`UPDATE accounts a SET status = status || ' ' || (` + test.valueSQL + `) FROM prices p WHERE p.id = a.id`))
			assert.Equal(t, "open "+test.expected, f.queryText(`SELECT status FROM accounts WHERE id = 1`))
		})
	}
}

// The change feed prints a key under its own settings, and the proposal's session reads that text.
func TestViewFollowsAKeyWhoseTextDependsOnASetting(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		keyType, keySQL, setting string
		hasView                  bool
	}{
		"interval":  {"interval", `make_interval(days => -n, hours => 2 * (n % 2) - 1)`, `IntervalStyle = sql_standard`, true},
		"regclass":  {"regclass", `'public.accounts'`, `search_path = tenant, public`, true},
		"money":     {"money", `n`, `lc_monetary = 'es_CL.UTF-8'`, false},
		"composite": {"price", `ROW(ARRAY[n::money])::price`, `lc_monetary = 'es_CL.UTF-8'`, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, fmt.Sprintf(`CREATE SCHEMA tenant; CREATE TABLE tenant.accounts (); CREATE TYPE price AS (amounts money[]);
				CREATE TABLE readings (id %s, number int, amount int NOT NULL, PRIMARY KEY (id, number));
				INSERT INTO readings SELECT %s, n, 1 FROM generate_series(1, 30) n;`, test.keyType, test.keySQL))
			// Without that locale, the test shows only that the view is not used.
			f.Exec(t, `DO $$ BEGIN ALTER ROLE `+installtest.AppRole+` IN DATABASE `+f.Name+` SET `+test.setting+`; EXCEPTION WHEN invalid_parameter_value THEN END $$`)
			current := f.lander.NewLanding(f.prepareSlowSearch(`INSERT INTO notes SELECT number, '' FROM readings WHERE amount > 1 OR number = 9`))
			defer current.Close(t.Context())
			f.beforeFence = func() { f.write(`UPDATE readings SET amount = 2 WHERE number IN (7, 8)`) }
			_, err := f.attemptUntilVerdict(current)
			require.NoError(t, err)
			assert.Equal(t, "2", f.queryText(`SELECT count(*) FROM notes WHERE account_id IN (7, 8)`))
			assert.Equal(t, test.hasView, current.HasView(0))
		})
	}
}

func TestSlowStatementLandsIfATriggerSkipsARow(t *testing.T) {
	f := newFixture(t, `CREATE TRIGGER z_skip BEFORE UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();
		INSERT INTO notes SELECT id, '' FROM accounts WHERE id <= 30;`)
	request := f.prepare("-- pgland:overwrite accounts.status\n"+
		`UPDATE accounts SET status = 'noted' WHERE id IN (SELECT account_id FROM notes GROUP BY 1 HAVING max(md5(account_id::text)) > '')`, 0)
	f.write(`UPDATE accounts SET status = 'noted' WHERE id = 7`)
	request.Evidence.Rewrites[0].HasParts = false
	current := f.lander.NewLanding(request)
	defer current.Close(t.Context())
	current.SetConflictRate(0, 100)
	var err error
	for range 8 {
		_, err = current.Attempt(t.Context())
		if _, isContention := errors.AsType[*landing.ContentionError](err); !isContention {
			break
		}
		require.True(t, current.GetPlan().Steps[0].IsEarly())
	}
	require.NoError(t, err)
	assert.Equal(t, "30", f.queryText(`SELECT count(*) FROM accounts WHERE status = 'noted'`))
}
