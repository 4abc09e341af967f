package landing_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/landing"
	"github.com/pgland/pgland/model"
)

const (
	countNoteSQL   = `CREATE OR REPLACE FUNCTION count_note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE accounts SET balance = balance + 1 WHERE id = 1; RETURN NULL; END';`
	noteTriggerSQL = countNoteSQL + `CREATE TRIGGER count_note AFTER INSERT ON notes FOR EACH ROW EXECUTE FUNCTION count_note();`
	insertNotesSQL = `INSERT INTO notes SELECT generate_series(1, 50);`
)

// landWithQueue lands source until a plan with a queue ends the proposal.
func (f *fixture) landWithQueue(source string, afterRehearsal func()) (*model.Proposal, error) {
	random := rand.New(rand.NewPCG(1, 2))
	for {
		request := f.prepare(source, 0)
		require.NotNil(f.t, request.Evidence.Queued, request.Evidence.QueueRestriction)
		afterRehearsal()
		_, isQueued, err := f.landInBestForm(request, random)
		if isQueued {
			_, _ = f.store.Confirm(f.t.Context(), request.Lease.ProposalID) // A refusal has nothing to confirm.
			stored, loadError := f.store.GetProposal(f.t.Context(), request.Lease.ProposalID)
			require.NoError(f.t, loadError)
			return &stored, err
		}
	}
}

func TestSummedUpdatesAreCountedAndFunctionsRestored(t *testing.T) {
	f := newFixture(t, noteTriggerSQL)
	f.queuesUpdates = true
	const functionsQuery = `SELECT md5(string_agg(p::text, '' ORDER BY oid)) FROM pg_proc p WHERE NOT pg_is_other_temp_schema(pronamespace)`
	expected := f.queryText(functionsQuery)
	landed, err := f.landWithQueue(insertNotesSQL, func() {})
	require.NoError(t, err)
	assert.EqualValues(t, 100, landed.Verdict.Result.CountWrites())
	assert.EqualValues(t, 48, landed.Verdict.Result.SummedUpdateCount)
	assert.Equal(t, expected, f.queryText(functionsQuery))
}

// findDividedReplay returns a Landing whose plan divides the replay that follows the first statement.
func (f *fixture) findDividedReplay(request landing.Request, usesView bool) *landing.Landing {
	for seed := uint64(0); ; seed++ {
		require.Less(f.t, seed, uint64(200), request.Evidence.QueueRestriction)
		plain := f.lander.NewLanding(request)
		plain.ForcePlan(seed)
		queued, chosen, err := plain.ChooseForm(f.t.Context())
		require.NoError(f.t, err)
		if queued != plain && chosen.Steps[0].UsesView == usesView && chosen.Steps[1].IsDivided() {
			return queued
		}
		queued.Close(f.t.Context())
	}
}

func TestRowsThatBeginToMatchFollowTheReplay(t *testing.T) {
	f := newFixture(t, noteTriggerSQL)
	f.queuesUpdates = true
	f.beforeFence = func() { f.write(`INSERT INTO accounts SELECT max(id) + 1, 0 FROM accounts`) }
	request := f.prepare("-- pgland:drift max 1000\nINSERT INTO notes SELECT id FROM accounts WHERE id > 50;", 0)
	_, err := f.findDividedReplay(request, true).Attempt(t.Context())
	require.NoError(t, err)
	assert.Equal(t, f.queryText(`SELECT ARRAY[max(id) + 50, max(id) - 48] FROM accounts`),
		f.queryText(`SELECT ARRAY[balance, (SELECT count(*) FROM notes)] FROM accounts WHERE id = 1`))
}

func TestOverwriteRuleCoversQueuedUpdates(t *testing.T) {
	f := newFixture(t, "")
	f.queuesUpdates = true
	_, err := f.landWithQueue(formatLoop(`UPDATE accounts SET balance = 0 WHERE id = n;`), func() { f.write(`UPDATE accounts SET balance = balance + 1 WHERE id = 3`) })
	requireRefusal(t, err, model.ReasonOverwrite)
}

func TestCodeThatCouldChangeTheQueueGetsNone(t *testing.T) {
	f := newFixture(t, noteTriggerSQL)
	f.queuesUpdates = true
	f.rewritesSteps = true
	for _, source := range []string{
		`DO $$ BEGIN IF false THEN EXECUTE 'SELECT ' || now(); END IF; END $$;` + insertNotesSQL,
		`CREATE OR REPLACE FUNCTION pg_temp.pgland_replay_1(jsonb, boolean) RETURNS bigint LANGUAGE sql AS 'SELECT 0';` + insertNotesSQL,
		`CREATE TEMP TABLE IF NOT EXISTS pgland_queue_1 ();` + insertNotesSQL,
		formatLoop(insertNotesSQL + `IF n = 0 THEN TRUNCATE pg_temp.pgland_queue_1; END IF;`),
		formatLoop(insertNotesSQL + `IF n = 0 THEN DELETE FROM pgland_queue_1; END IF;`),
		formatLoop(insertNotesSQL + `IF n = 0 THEN PERFORM pg_temp.pgland_replay_1('[]', true); END IF;`),
	} {
		rehearsed, err := f.rehearse(source)
		require.NoError(t, err)
		assert.True(t, rehearsed.Evidence.Queued == nil && rehearsed.Evidence.QueueRestriction != "", source)
	}
}

func TestReplacedFunctionCannotBeCommitted(t *testing.T) {
	f := newFixture(t, noteTriggerSQL)
	f.queuesUpdates = true
	f.rewritesSteps = true
	for sql, expected := range map[string]string{
		`SELECT pgland.replace_functions($1, $2)`:    "while a function is replaced",
		`SELECT 1, pgland.replace_functions($1, $2)`: "only pgland",
	} {
		rehearsed, err := f.rehearse(insertNotesSQL)
		require.NoError(t, err)
		program := rehearsed.Queued.Program
		session := f.connectRunner()
		transaction, err := session.Begin(t.Context(), program, execution.Options{})
		require.NoError(t, err)
		_, err = session.GetConnection().Exec(t.Context(), sql, transaction.Secret, program.Queue.EncodeFunctions())
		customerErrors := make(chan error)
		go func() {
			_, err := f.customer.Exec(t.Context(), countNoteSQL)
			customerErrors <- err
		}()
		if err == nil {
			_, err = session.GetConnection().Exec(t.Context(), `COMMIT`)
		}
		session.Close()
		require.NoError(t, <-customerErrors)
		require.ErrorContains(t, err, expected)
	}
}

// The copy has no triggers, so it differs from the real row in every attempt.
func TestQueueIsAbandonedIfATriggerChangesAReadColumn(t *testing.T) {
	f := newFixture(t, `
		CREATE FUNCTION clear_balance() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.balance := 0; RETURN NEW; END';
		CREATE TRIGGER clear_balance BEFORE UPDATE ON accounts FOR EACH ROW WHEN (OLD.status = 'closed') EXECUTE FUNCTION clear_balance();`)
	f.queuesUpdates = true
	request := f.prepare("-- pgland:overwrite accounts.*\n"+formatLoop(`UPDATE accounts SET balance = abs(balance) + 1 WHERE id = n;`), 0)
	require.NotNil(t, request.Evidence.Queued)
	f.write(`UPDATE accounts SET status = 'closed' WHERE id = 3`)
	plain := f.lander.NewLanding(request)
	defer plain.Close(t.Context())
	queuedCount := 0
	for seed := range uint64(100) {
		plain.ForcePlan(seed)
		current, chosen, err := plain.ChooseForm(t.Context())
		require.NoError(t, err)
		if current != plain && chosen.Strategy == model.StrategyOptimistic {
			_, err = current.Attempt(t.Context())
			require.ErrorContains(t, err, "a row changed after a loop")
			require.NotContains(t, err.Error(), "digest")
			queuedCount++
		}
	}
	assert.Equal(t, 5, queuedCount)
	_, err := f.attemptUntilVerdict(plain)
	require.NoError(t, err)
	assert.Equal(t, "{101,0}", f.queryText(`SELECT array_agg(balance ORDER BY id) FROM accounts WHERE id IN (2, 3)`))
}

func TestFileWithCopyDataGetsAQueue(t *testing.T) {
	f := newFixture(t, noteTriggerSQL)
	f.queuesUpdates = true
	_, err := f.landWithQueue("COPY notes (account_id) FROM STDIN;\n"+strings.Repeat("7\n", 50)+"\\.\n", func() {})
	require.NoError(t, err)
	assert.Equal(t, f.queryText(`SELECT 100 + count(*) FROM notes WHERE account_id = 7`), f.queryText(`SELECT balance FROM accounts WHERE id = 1`))
}

// Only the third of five updates of one row assigns the value from sources, and only the row's partition forbids NULL.
func TestSummedUpdatesKeepTheNotNullConstraintOfAPartition(t *testing.T) {
	f := newFixture(t, `CREATE TABLE counters (id int PRIMARY KEY, total int NOT NULL, label text) PARTITION BY RANGE (id);
		CREATE TABLE first_counters PARTITION OF counters (label NOT NULL) DEFAULT;
		INSERT INTO counters VALUES (1, 0, '');
		CREATE TABLE sources (id int PRIMARY KEY, label text); INSERT INTO sources SELECT generate_series(1, 5), 'label';`)
	f.queuesUpdates = true
	request := f.prepare(`DO $$ DECLARE source record; BEGIN FOR source IN SELECT label FROM sources ORDER BY id LOOP
		UPDATE counters SET total = total + 1, label = source.label WHERE id = 1; END LOOP; END $$`, 0)
	require.NotNil(t, request.Evidence.Queued, request.Evidence.QueueRestriction)
	f.write(`UPDATE sources SET label = NULL WHERE id = 3`)
	current := f.lander.NewLanding(request).NewQueuedLanding()
	defer current.Close(t.Context())
	current.ForcePlan(1)
	_, err := current.Attempt(t.Context())
	require.ErrorContains(t, err, "not-null constraint")
	assert.Equal(t, "0", f.queryText(`SELECT total FROM counters`))
}
