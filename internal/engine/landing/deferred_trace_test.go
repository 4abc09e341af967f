package landing_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/engine/landing"
	"github.com/pgland/pgland/internal/engine/seal"
	"github.com/pgland/pgland/model"
)

const deferredCheckSQL = `
	CREATE FUNCTION require_day() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
	  PERFORM pg_advisory_xact_lock_shared(77);
	  ASSERT EXISTS (SELECT FROM ledger WHERE day = NEW.account_id % 2 + 1);
	  RETURN NULL;
	END $$;
	CREATE CONSTRAINT TRIGGER require_day AFTER INSERT ON notes INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION require_day();`

func TestTraceCoversDeferredTriggersThatRunEarly(t *testing.T) {
	f := newFixture(t, deferredCheckSQL)
	traced := f.lander.NewLanding(f.prepare(insertNotesSQL+`UPDATE accounts SET balance = balance + 1 WHERE id = 1`, 0))
	traced.RecordSeal(seal.Result{IsGap: true})
	traced.SetConflictRate(1, 1000)
	f.beforeFence = func() { f.write(`DELETE FROM ledger WHERE day = 2`) }
	_, err := traced.Attempt(t.Context())
	requireContention(t, err, landing.ContentionConflict)
}

func TestDeferredTriggersPrecedeTheFencedReplay(t *testing.T) {
	f := newFixture(t, deferredCheckSQL+noteTriggerSQL)
	f.queuesUpdates = true
	queued := f.findDividedReplay(f.prepare(formatLoop(insertNotesSQL), 0), false)
	f.beforeFence = func() {
		assert.Equal(t, "1", f.queryText(`SELECT count(*) FROM pg_locks JOIN pg_database d ON d.oid = database WHERE datname = current_database() AND objid = 77`))
	}
	_, err := queued.Attempt(t.Context())
	require.NoError(t, err)
}

func TestEarlyConstraintCheckKeepsTheTrace(t *testing.T) {
	f := newFixture(t, "")
	traced := f.lander.NewLanding(f.prepare(`INSERT INTO ledger (account_id, amount) VALUES (3, 1);
		DO $$ BEGIN FOR n IN 1..3 LOOP INSERT INTO notes SELECT id, status FROM accounts WHERE id = 10 + 7 * n; END LOOP; END $$`, 0, 1))
	traced.RecordSeal(seal.Result{IsGap: true})
	f.beforeFence = func() { f.write(`INSERT INTO accounts SELECT max(id) + 1, 0 FROM accounts`) }
	outcome, err := traced.Attempt(t.Context())
	require.NoError(t, err)
	assert.Equal(t, model.StrategyOptimistic, outcome.Strategy)
}
