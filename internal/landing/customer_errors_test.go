package landing_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// exposedRowsQuery lists the accounts on which a customer's UPDATE would fail if it
// met the landing's rollback: their multixact has an updater, and no locker to wait for.
const exposedRowsQuery = `
	SELECT coalesce(array_agg(id ORDER BY id), '{}') FROM accounts WHERE id IN (1, 2) AND NOT (
	  SELECT bool_or(mode = 'nokeyupd') AND bool_or(mode = 'fornokeyupd') FROM pg_get_multixact_members(xmax))`

func TestUpdatedRowsKeepALockerThatOutlastsARollback(t *testing.T) {
	const (
		update     = `UPDATE accounts SET balance = balance + 1 WHERE id IN (1, 2);`
		longUpdate = `UPDATE accounts SET balance = balance + 1 WHERE id > 2;`
		extraSQL   = pauseSQL + `
			INSERT INTO accounts SELECT id, 100 FROM generate_series(101, 2500) id;
			CREATE FUNCTION credit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN ` + update + ` RETURN NULL; END $$;
			CREATE TRIGGER credit AFTER INSERT ON notes EXECUTE FUNCTION credit();`
	)
	for name, test := range map[string]struct {
		change      string
		slowIndexes []int
		isDryRun    bool
	}{
		"keyed fence":                  {change: update},
		"gated fence":                  {change: `UPDATE accounts SET balance = balance + 1 WHERE id < 3;`},
		"trigger":                      {change: `INSERT INTO notes VALUES (3, 'third');`},
		"upsert":                       {change: `INSERT INTO accounts VALUES (1, 0), (2, 0) ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + 1;`},
		"dry run":                      {change: `UPDATE accounts SET balance = balance + 1 WHERE id < 3;`, isDryRun: true},
		"early statement":              {change: update, slowIndexes: []int{0, 1}},
		"early trigger":                {change: `INSERT INTO notes VALUES (3, 'third');`, slowIndexes: []int{0, 1}},
		"second early statement":       {change: longUpdate + update, slowIndexes: []int{0, 1, 2}},
		"fence after a long statement": {change: longUpdate + update, slowIndexes: []int{0}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, extraSQL)
			request := f.prepare(test.change+`SELECT pause()`, test.slowIndexes...)
			if !test.isDryRun {
				f.warm()
				f.lander.WaitForSessionResets()
			}
			pauser := f.Connect(t)
			finished := f.startPausedAttempt(request, pauser)
			f.write(`BEGIN; SELECT FROM accounts WHERE id IN (1, 2) FOR KEY SHARE; COMMIT`)
			var exposedIDs []int
			require.NoError(t, pauser.QueryRow(t.Context(), exposedRowsQuery).Scan(&exposedIDs))
			assert.Empty(t, exposedIDs)
			require.NoError(t, pauser.Close(t.Context()))
			<-finished
		})
	}
}
