package incremental

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// A customer's transaction commits after the execution has taken its snapshot, while it waits for a row.
func TestCommitDuringExecutionIsStaleOnlyIfItChangesTheResult(t *testing.T) {
	t.Parallel()
	const (
		credit     = `UPDATE accounts a SET balance = balance + r.rate FROM rates r WHERE r.tier = a.tier AND a.balance > 0`
		bySubquery = `UPDATE accounts a SET balance = balance + (SELECT rate FROM rates r WHERE r.tier = a.tier)`
		merge      = `MERGE INTO accounts a USING rates r ON r.tier = a.tier WHEN MATCHED THEN UPDATE SET balance = balance + r.rate`
		deposit    = `UPDATE accounts SET balance = 200`
		reinsert   = `DELETE FROM accounts; INSERT INTO accounts VALUES (1, 1, 100)`
	)
	for name, testCase := range map[string]struct {
		sql         string
		customerSQL string
		isStale     bool
	}{
		"relative update":          {credit, deposit, false},
		"relative merge":           {merge, deposit, false},
		"relative subquery":        {bySubquery, deposit, false},
		"row stops qualifying":     {credit, `UPDATE accounts SET balance = 0`, true},
		"row joins another":        {credit, `UPDATE accounts SET tier = 2`, true},
		"subquery finds another":   {bySubquery, `UPDATE accounts SET tier = 2`, true},
		"joined value changes":     {credit, deposit + `; UPDATE rates SET rate = 7`, true},
		"row is replaced":          {credit, reinsert, true},
		"row is replaced in merge": {merge, reinsert, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			database := pgtest.NewDatabase(t)
			database.Exec(t, `
				CREATE TABLE accounts (id int PRIMARY KEY, tier int, balance int); INSERT INTO accounts VALUES (1, 1, 100);
				CREATE TABLE rates (tier int PRIMARY KEY, rate int); INSERT INTO rates VALUES (1, 5), (2, 6)`)
			landing := database.Connect(t)
			customer := database.Connect(t)
			analysis, err := relational.Analyze(t.Context(), landing, testCase.sql)
			require.NoError(t, err)
			view := NewView(lowerStored(t, analysis), time.Now())
			require.NoError(t, view.Scan(t.Context(), NewSessionReader(customer)))

			pgtest.Execute(t, customer, "BEGIN; "+testCase.customerSQL)
			pgtest.Execute(t, landing, "BEGIN")
			isWaitingQuery := fmt.Sprintf("SELECT pg_blocking_pids(%d) <> '{}'", landing.PgConn().PID())
			var executed Result
			finished := make(chan error, 1)
			go func() {
				rows, _ := landing.Query(t.Context(), view.FormatExecution(view.ListKeys()))
				entries, err := CollectRows(rows)
				executed.Add(entries)
				finished <- err
			}()
			pgtest.WaitUntilTrue(t, customer, isWaitingQuery)
			pgtest.Execute(t, customer, "COMMIT")
			require.NoError(t, pgtest.ReceiveValue(t, finished))

			require.NoError(t, view.Scan(t.Context(), NewSessionReader(customer)))
			missing, stale := view.Compare(executed)
			require.Empty(t, missing)
			require.Equal(t, testCase.isStale, len(stale) > 0)
			if !testCase.isStale {
				require.Equal(t, 205, pgtest.QueryValue[int](t, landing, "SELECT balance FROM accounts"))
			}
		})
	}
}

// MERGE does not lock a row to which no action applies, so a customer can change that row back before the commit.
func TestMergeIsStaleAfterARowChangesAndChangesBack(t *testing.T) {
	t.Parallel()
	const merge = `MERGE INTO accounts a USING rates r ON r.tier = a.tier `
	for name, testCase := range map[string]struct{ clause, firstSQL, secondSQL string }{
		"matched":     {`WHEN MATCHED AND balance > 0 THEN UPDATE SET balance = balance + rate`, `UPDATE accounts SET balance = 0`, `UPDATE accounts SET balance = 100`},
		"not matched": {`WHEN NOT MATCHED THEN INSERT VALUES (r.tier, r.tier, rate)`, `INSERT INTO accounts VALUES (2, 2, 0)`, `DELETE FROM accounts WHERE id = 2`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			database := pgtest.NewDatabase(t)
			database.Exec(t, `
				CREATE TABLE accounts (id int PRIMARY KEY, tier int, balance int); INSERT INTO accounts VALUES (1, 1, 100);
				CREATE TABLE rates (tier int PRIMARY KEY, rate int); INSERT INTO rates VALUES (1, 5), (2, 6)`)
			landing := database.Connect(t)
			customer := database.Connect(t)
			analysis, err := relational.Analyze(t.Context(), landing, merge+testCase.clause)
			require.NoError(t, err)
			view := NewView(lowerStored(t, analysis), time.Now())
			require.NoError(t, view.Scan(t.Context(), NewSessionReader(customer)))

			pgtest.Execute(t, customer, testCase.firstSQL)
			rows, _ := landing.Query(t.Context(), view.FormatExecution(view.ListKeys()))
			entries, err := CollectRows(rows)
			require.NoError(t, err)
			pgtest.Execute(t, customer, testCase.secondSQL)

			var executed Result
			executed.Add(entries)
			require.NoError(t, view.Scan(t.Context(), NewSessionReader(customer)))
			missing, stale := view.Compare(executed)
			require.Positive(t, len(missing)+len(stale))
		})
	}
}

// An update of an unread column reorders the tied rows, but must not make the restricted statement spare all of them.
func TestTiesAreBrokenAlikeInEveryEvaluation(t *testing.T) {
	t.Parallel()
	connection := connectWithChangeLog(t, `CREATE TABLE users (id int PRIMARY KEY, email text, score int, note text); INSERT INTO users VALUES (1, 'a', 0), (2, 'a', 0)`)
	for name, condition := range map[string]string{
		"window":    `id IN (SELECT id FROM (SELECT id, row_number() OVER (PARTITION BY email ORDER BY score) n FROM users) ranked WHERE n > 1)`,
		"distinct":  `id NOT IN (SELECT DISTINCT ON (email) id FROM users)`,
		"limit":     `id <> (SELECT id FROM users WHERE email = u.email LIMIT 1)`,
		"aggregate": `id IN (SELECT unnest((array_agg(id))[2:]) FROM users GROUP BY email)`,
	} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t, connection, "DELETE FROM users u WHERE "+condition, defaultThresholds.MinTotalledRows)
			pgtest.Execute(t, connection, "UPDATE users SET note = 'moved' WHERE id = 1")
			h.advance()
			pgtest.Execute(t, connection, h.view.Restrict(h.view.ListKeys()))
			require.Equal(t, 1, pgtest.QueryValue[int](t, connection, "SELECT count(*) FROM users"))
		})
	}
}

// The rows of each source have an order, although the query that depends on it has no ORDER BY.
func TestOrderOfASubqueryIsKept(t *testing.T) {
	t.Parallel()
	connection := connectWithChangeLog(t, `CREATE TABLE players (id int PRIMARY KEY, score int, tags int[], result text);
		INSERT INTO players SELECT id, id, ARRAY[id, id + 1] FROM generate_series(1, 9) id;
		CREATE TABLE overrides (id int PRIMARY KEY, score int);
		CREATE VIEW leaderboard AS SELECT id, score FROM players ORDER BY score DESC`)
	const preferOverride = `(SELECT score FROM overrides WHERE id = %s UNION ALL SELECT 0) candidates`
	for name, test := range map[string]struct {
		clauses    string
		isRejected bool
	}{
		"limit of a view":     {clauses: `'x' WHERE id IN (SELECT id FROM leaderboard LIMIT 3)`},
		"limit of a CTE":      {clauses: `'x' WHERE id IN (WITH ranked AS (SELECT id FROM players ORDER BY score DESC) SELECT id FROM ranked WHERE id > 1 LIMIT 3)`},
		"limit of a window":   {clauses: `number FROM (SELECT id, row_number() OVER (ORDER BY score DESC) AS number FROM players LIMIT 3) r WHERE r.id = p.id`},
		"limit of a union":    {clauses: `(SELECT score FROM ` + fmt.Sprintf(preferOverride, "2") + ` LIMIT 1)`},
		"first element":       {clauses: `(SELECT tag + (SELECT count(*) FROM overrides) FROM unnest(tags) tag LIMIT 1)`},
		"aggregated elements": {clauses: `(SELECT array_agg(tag + (SELECT count(*) FROM overrides)) FROM unnest(tags) tag WHERE tag > 0)`},
		"filtered elements":   {clauses: `(SELECT array_agg(tag) FROM unnest(tags) tag WHERE tag NOT IN (SELECT score FROM overrides))`, isRejected: true},
		"filtered view":       {clauses: `'x' WHERE id IN (SELECT id FROM leaderboard WHERE id NOT IN (SELECT id FROM overrides) LIMIT 3)`, isRejected: true},
		"array of a union":    {clauses: `ARRAY(SELECT score FROM ` + fmt.Sprintf(preferOverride, "2") + `)`, isRejected: true},
		"correlated union":    {clauses: `(SELECT score FROM ` + fmt.Sprintf(preferOverride, "p.id") + ` LIMIT 1)`, isRejected: true},
		"aggregated union":    {clauses: `(SELECT array_agg(score) FROM ` + fmt.Sprintf(preferOverride, "2") + `)`, isRejected: true},
	} {
		t.Run(name, func(t *testing.T) {
			sql := "UPDATE players p SET result = " + test.clauses
			if test.isRejected {
				analysis, err := relational.Analyze(t.Context(), connection, sql)
				if err == nil {
					_, err = relational.Lower(analysis)
				}
				require.ErrorAs(t, err, new(*relational.UnsupportedError))
				return
			}
			h := startHarness(t, connection, sql, defaultThresholds.MinTotalledRows)
			pgtest.Execute(t, connection, "UPDATE players SET score = 99, tags = '{7, 3, 5}' WHERE id = 2; INSERT INTO overrides VALUES (2, 40)")
			h.advance()
			h.requireOutcomeOfOriginal("TABLE players")
		})
	}
}

// The change feed prints times in UTC, and the view's keys are in the session's time zone.
func TestRowsOfKeylessTableMayHaveAnotherTimeZone(t *testing.T) {
	t.Parallel()
	connection := connectWithChangeLog(t, `CREATE TABLE events (created_at timestamptz); INSERT INTO events VALUES ('2020-01-01 00:00:00+00')`)
	pgtest.Execute(t, connection, "SET TimeZone = 'Asia/Tokyo'")
	h := startHarness(t, connection, "SELECT created_at FROM events", defaultThresholds.MinTotalledRows)
	pgtest.Execute(t, connection, "DELETE FROM events")
	tables := map[uint32]relational.TableChanges{h.tree.ListInputs()[0].OID: {Keys: []relational.Row{{new("2020-01-01 00:00:00+00")}}}}
	require.NoError(t, h.view.Advance(t.Context(), h.cursor, h.openCursor(), Changes{Tables: tables}))
	require.Empty(t, h.view.ListKeys())
}

// The emptied table shows whether the statement reads its source again.
func TestWriteUsesTheEntriesOfItsView(t *testing.T) {
	t.Parallel()
	connection := pgtest.NewDatabase(t).Connect(t)
	pgtest.Execute(t, connection, `
		CREATE TABLE rates (id int PRIMARY KEY, code char(3), note text, rate float8); INSERT INTO rates VALUES (1, 'a', '("\,', 0.1), (2, 'a', '', 0.2);
		CREATE TABLE totals (code bpchar, notes text[], first_note text, missing_note text, rate float8)`)
	const sql = `INSERT INTO totals SELECT code, array_agg(note ORDER BY id), min(note), max(note) FILTER (WHERE id > 2), sum(rate) FROM rates GROUP BY 1`
	analysis, err := relational.Analyze(t.Context(), connection, sql)
	require.NoError(t, err)
	view := NewView(lowerStored(t, analysis), time.Now())
	require.NoError(t, view.Scan(t.Context(), NewSessionReader(connection)))
	pgtest.Execute(t, connection, sql+"; DELETE FROM rates; "+view.Restrict(view.ListKeys()))
	require.Equal(t, 2, pgtest.QueryValue[int](t, connection, `SELECT count(*) FROM totals GROUP BY totals::text`))
}
