package landing_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/landing"
	"github.com/pgland/pgland/internal/pgtest"
)

func TestLockWaitsForOpenWriters(t *testing.T) {
	t.Parallel()
	const deletion = `DELETE FROM accounts WHERE id > 80 AND NOT EXISTS (SELECT FROM notes WHERE account_id = id);`
	for name, test := range map[string]struct {
		source      string
		slowIndexes []int
	}{
		"direct":       {`BEGIN; LOCK TABLE notes IN SHARE MODE;` + deletion + `COMMIT`, nil},
		"default mode": {`LOCK public.notes;` + deletion, []int{0}},
		"DO block":     {`DO $$ BEGIN LOCK notes IN EXCLUSIVE MODE;` + deletion + `END $$`, nil},
		"search path":  {`SET search_path = public;LOCK notes IN SHARE MODE;` + deletion, nil},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, "")
			request := f.prepare(test.source, test.slowIndexes...)
			writer := f.Connect(t)
			pgtest.Execute(t, writer, `BEGIN; INSERT INTO notes VALUES (90)`)
			_, err := f.lander.NewLanding(request).Attempt(t.Context())
			require.ErrorAs(t, err, new(*landing.ContentionError))
			pgtest.Execute(t, writer, `COMMIT`)
			f.requireLanded(request)
			assert.Equal(t, "{90}", f.queryText(`SELECT array_agg(id) FROM accounts WHERE id > 80`))
		})
	}
}

func TestFirstCommitOfConcurrentDetachPassesTheGate(t *testing.T) {
	f := newFixture(t, "")
	gateHolder, migration := f.Connect(t), f.Connect(t)
	pgtest.Execute(t, gateHolder, `BEGIN; LOCK pgland.gate IN EXCLUSIVE MODE`)
	finished := make(chan error, 1)
	go func() {
		_, err := migration.Exec(t.Context(), `ALTER TABLE ledger DETACH PARTITION ledger_2 CONCURRENTLY`)
		finished <- err
	}()
	pgtest.WaitUntilTrue(t, gateHolder, `SELECT EXISTS (
		SELECT FROM pg_locks JOIN pg_database d ON d.oid = database WHERE datname = current_database() AND relation = 'pgland.gate'::regclass AND NOT granted)`)
	assert.False(t, pgtest.QueryValue[bool](t, gateHolder, `SELECT EXISTS (SELECT FROM pg_inherits WHERE inhdetachpending)`))
	pgtest.Execute(t, gateHolder, `ROLLBACK`)
	require.NoError(t, <-finished)
}
