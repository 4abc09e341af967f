package landing_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The order of the source differs from that of its values, by which a view sorts its entries.
func TestInsertNumbersRowsInTheOrderOfItsSource(t *testing.T) {
	t.Parallel()
	const (
		schema = `CREATE TABLE invoices (number serial PRIMARY KEY, account_id int); GRANT ALL ON invoices, invoices_number_seq TO PUBLIC;
			CREATE VIEW newest AS SELECT id FROM accounts WHERE id < 4 ORDER BY id DESC; GRANT SELECT ON newest TO PUBLIC;`
		sorted = `SELECT id FROM accounts WHERE id < 4 ORDER BY id DESC;`
	)
	for name, test := range map[string]struct{ preparation, source string }{
		"sorted table":         {`SELECT 1; CREATE TEMP TABLE due AS ` + sorted, `due`},
		"join":                 {`SELECT 1; CREATE TEMP TABLE due AS ` + sorted, `due, (SELECT max(balance) FROM accounts) highest`},
		"copy of sorted table": {`CREATE TEMP TABLE ranked AS ` + sorted + `CREATE TEMP TABLE due AS TABLE ranked;`, `due`},
		"copy of sorted view":  {`SELECT 1; CREATE TEMP TABLE due AS TABLE newest;`, `due`},
		"listed table":         {`CREATE TEMP TABLE due (id int); INSERT INTO due VALUES (3), (2), (1);`, `due`},
		"array":                {`SELECT 1; SELECT 1;`, `unnest(ARRAY[3, 2, 1]) id`},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, schema)
			request := f.prepare(test.preparation+`INSERT INTO invoices (account_id) SELECT id FROM `+test.source+
				` WHERE id < (SELECT min(balance) FROM accounts)`, 2)
			request.Evidence.Rewrites[2].KeyedDuration = 0
			f.requireLanded(request)
			assert.Equal(t, "{3,2,1}", f.queryText(`SELECT array_agg(account_id ORDER BY number) FROM invoices`))
		})
	}
}

func TestTemporaryTableWithoutARelevantOrderKeepsTheView(t *testing.T) {
	f := newFixture(t, "")
	const (
		update = `UPDATE accounts SET balance = balance + 1 WHERE id <= (SELECT cutoff FROM options LIMIT 1) AND status = 'open'`
		insert = `INSERT INTO notes SELECT id, 'due' FROM options WHERE id < (SELECT min(balance) FROM accounts)`
	)
	for source, hasView := range map[string]bool{
		`SELECT 1; CREATE TEMP TABLE options AS SELECT 3 AS cutoff, now();` + update:                                                                  true,
		`SELECT 1; CREATE TEMP TABLE options AS SELECT id AS cutoff FROM accounts ORDER BY 1 LIMIT 1;` + update:                                       true,
		`CREATE TEMP TABLE options (cutoff int); INSERT INTO options VALUES (abs(3));` + update:                                                       true,
		`SELECT 1; CREATE TEMP TABLE options AS SELECT id FROM accounts WHERE id < 4;` + insert:                                                       true,
		`SELECT 1; CREATE TEMP TABLE options AS SELECT id FROM accounts ORDER BY 1 DESC;` + insert:                                                    true,
		`SELECT 1; CREATE TEMP TABLE options AS SELECT id FROM accounts ORDER BY 1 DESC;` + insert + ` AND id NOT IN (SELECT account_id FROM ledger)`: false,
		`CREATE TEMP TABLE options (id int PRIMARY KEY); INSERT INTO options SELECT id FROM accounts ORDER BY 1 DESC;` + insert:                       false,
		`SELECT 1; CREATE TEMP TABLE options AS SELECT generate_series(3, 1, -1) AS cutoff;` + update:                                                 false,
		`CREATE TEMP TABLE options AS SELECT 3 AS cutoff; INSERT INTO options VALUES (1);` + update:                                                   false,
	} {
		request := f.prepare(source, 2)
		request.Evidence.Rewrites[2].KeyedDuration = 0
		current := f.lander.NewLanding(request)
		_, err := f.attemptUntilVerdict(current)
		require.NoError(t, err, source)
		assert.Equal(t, hasView, current.HasView(2), source)
	}
}
