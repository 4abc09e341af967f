package landing_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/model"
)

func TestOverwriteRuleFollowsMigrations(t *testing.T) {
	t.Parallel()
	const (
		schema = `
			CREATE TABLE prices (id int, valid_from timestamptz, amount int, PRIMARY KEY (id, valid_from));
			INSERT INTO prices VALUES (1, '2030-01-01 00:00+00', 100);
			CREATE PROCEDURE set_price(new_amount int) LANGUAGE sql AS 'UPDATE prices SET amount = new_amount';
			CREATE FUNCTION run(command text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE btrim(command); END';
			CREATE FUNCTION reopen() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.status := 'open'; RETURN NEW; END $$;`
		setPrice   = `UPDATE prices SET amount = 105`
		raisePrice = `UPDATE prices SET amount = amount + 900`
		addBalance = `UPDATE accounts SET balance = balance + 1 WHERE id = 1`
		addTrigger = `CREATE TRIGGER reopen BEFORE UPDATE OF balance ON accounts FOR EACH ROW EXECUTE FUNCTION reopen()`
		setZone    = `ALTER ROLE CURRENT_USER IN DATABASE %I SET TimeZone = ''Asia/Kolkata''`
		changeZone = `DO $$ BEGIN EXECUTE format('` + setZone + `', current_database()); END $$`
	)
	for name, test := range map[string]struct{ source, customerWrite, migration, expected string }{
		"renamed key": {setPrice, raisePrice, `ALTER TABLE prices RENAME id TO price_id`, "the table's key has changed"},
		"dropped key": {setPrice, raisePrice, `ALTER TABLE prices DROP CONSTRAINT prices_pkey`, "the table's key has changed"},
		"other type": {
			`SELECT run('` + setPrice + `')`, raisePrice, `ALTER TABLE prices ALTER amount TYPE numeric(10, 2)`, "the rehearsal has no comparable value",
		},
		"renamed column": {`CALL set_price(105)`, raisePrice, `ALTER TABLE prices RENAME amount TO cents;
			CREATE OR REPLACE PROCEDURE set_price(new_amount int) LANGUAGE sql AS 'UPDATE prices SET cents = new_amount'`, "prices.cents"},
		"new trigger":                  {addBalance, `UPDATE accounts SET status = 'frozen'`, addTrigger, "accounts.status"},
		"new trigger without a change": {addBalance, addBalance, addTrigger, ""},
		"time zone":                    {setPrice, raisePrice, changeZone, "had '100' and now has '1000'"},
		"time zone without a change":   {setPrice, addBalance, changeZone, ""},
	} {
		for suffix, rehearsesAgain := range map[string]bool{"": false, ", rehearsed again": true} {
			t.Run(name+suffix, func(t *testing.T) {
				f := newFixture(t, schema)
				request := f.prepare(test.source)
				f.write(test.customerWrite)
				f.write(test.migration)
				if rehearsesAgain {
					newest, err := f.rehearse(test.source)
					require.NoError(t, err)
					clear(newest.Evidence.Durations)
					request.Evidence = &newest.Evidence
				}
				if test.expected == "" {
					f.requireLanded(request)
				} else {
					assert.Contains(t, f.requireRefused(request, model.ReasonOverwrite).Message, test.expected)
				}
			})
		}
	}
}

// A condition can begin to match a row that nobody wrote, as one on the time does.
func TestOverwriteRulePassesUnchangedRows(t *testing.T) {
	t.Parallel()
	const schema = `
		CREATE TABLE offers (id int PRIMARY KEY, status text NOT NULL);
		INSERT INTO offers SELECT id, 'open' FROM generate_series(1, 400) id;
		CREATE TABLE cutoff (last_id int PRIMARY KEY);`
	for name, rowCount := range map[string]int{"capture by row": 20, "capture by statement": 300} {
		for suffix, isWritten := range map[string]bool{"": false, ", written": true} {
			t.Run(name+suffix, func(t *testing.T) {
				f := newFixture(t, schema+fmt.Sprintf(`INSERT INTO cutoff VALUES (%d)`, rowCount))
				request := f.prepare(`UPDATE offers SET status = 'expired' WHERE id <= (SELECT last_id FROM cutoff)`)
				// The real value would also count the open transactions of other tests.
				request.OldestRunningXID = f.queryText(`SELECT pg_current_xact_id()`)
				f.write(`UPDATE cutoff SET last_id = last_id + 1`)
				if !isWritten {
					f.requireLanded(request)
					return
				}
				f.write(`UPDATE offers SET status = 'accepted' WHERE id = (SELECT last_id FROM cutoff)`)
				assert.Contains(t, f.requireRefused(request, model.ReasonOverwrite).Message, "has 'accepted'")
			})
		}
	}
}

func TestOverwriteRulePassesRowWithAnotherWrittenColumn(t *testing.T) {
	f := newFixture(t, `
		CREATE TABLE offers (id int PRIMARY KEY, tier text NOT NULL, discount int NOT NULL);
		INSERT INTO offers VALUES (1, 'gold', 0), (2, 'basic', 3)`)
	request := f.prepare("-- pgland:drift max 100\nDO $$ BEGIN UPDATE offers SET discount = discount + 10 WHERE tier = 'gold'; END $$")
	request.OldestRunningXID = f.queryText(`SELECT pg_current_xact_id()`)
	f.write(`UPDATE offers SET tier = 'gold' WHERE id = 2`)
	f.requireLanded(request)
}

// A row version can be older than the submission although the rehearsal did not see it.
func TestOverwriteRuleDistrustsOldRowVersions(t *testing.T) {
	t.Parallel()
	const schema = `
		CREATE TABLE prices (id int PRIMARY KEY, amount int NOT NULL);
		INSERT INTO prices VALUES (1, 100);
		CREATE TABLE new_prices (LIKE prices INCLUDING ALL);
		INSERT INTO new_prices VALUES (2, 9000)`
	const source = `UPDATE prices SET amount = 105`
	t.Run("rehearsal on old data", func(t *testing.T) {
		f := newFixture(t, schema)
		request := f.prepare(source)
		f.write(`UPDATE prices SET amount = 9000`)
		request.OldestRunningXID = f.queryText(`SELECT pg_current_xact_id()`)
		assert.Contains(t, f.requireRefused(request, model.ReasonOverwrite).Message, "now has '9000'")
	})
	t.Run("renamed table", func(t *testing.T) {
		f := newFixture(t, schema)
		request := f.prepare(source)
		request.OldestRunningXID = f.queryText(`SELECT pg_current_xact_id()`)
		f.write(`ALTER TABLE prices RENAME TO old_prices; ALTER TABLE new_prices RENAME TO prices`)
		assert.Contains(t, f.requireRefused(request, model.ReasonOverwrite).Message, "id=2 has '9000'")
	})
}
