package scripttest_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

// Each script of a file begins with "-- script: NAME". It must land with psql's result, or
// with the line "-- refused: TEXT", be refused with that text and change nothing.
func TestScriptsLandWithTheResultOfPsql(t *testing.T) {
	t.Parallel()
	for _, fileName := range []string{"temporary_objects.sql", "backups.sql", "sequences.sql", "materialized_views.sql", "gset.sql", "truncate.sql"} {
		t.Run(fileName, func(t *testing.T) {
			f := newFixture(t)
			for _, section := range strings.Split(readFile(t, fileName), "-- script: ")[1:] {
				name, script, _ := strings.Cut(section, "\n")
				t.Run(name, func(t *testing.T) { f.compareWithPsql(t, script) })
			}
		})
	}
}

func (f *fixture) compareWithPsql(t *testing.T, script string) {
	t.Helper()
	firstLine, _, _ := strings.Cut(script, "\n")
	expectedMessage, isRefused := strings.CutPrefix(firstLine, "-- refused: ")
	f.resetSchema(t)
	if isRefused {
		expected := f.describeDatabase(t)
		refused := f.rehearse(t, script)
		require.Equal(t, model.StateRefused, refused.State)
		assert.Contains(t, refused.Verdict.Refusal.Message, expectedMessage)
		assert.Equal(t, expected, f.describeDatabase(t))
		return
	}
	f.runPsql(t, script)
	expected := f.describeDatabase(t)
	f.resetSchema(t)
	require.NotEqual(t, expected, f.describeDatabase(t))
	landed := f.land(t, f.rehearse(t, script))
	require.Nil(t, landed.Verdict.Refusal)
	t.Log("strategy:", landed.Strategy)
	assert.Equal(t, expected, f.describeDatabase(t))
}

func TestObjectChanges(t *testing.T) {
	f := newFixture(t)
	t.Run("report and refusal", f.testObjectChangesAreReportedAndEndWithARefusal)
	t.Run("later commits", f.testObjectChangesFollowCommitsAfterTheRehearsal)
	t.Run("concurrent nextval", f.testSequenceNeverMovesBackwardBesideCustomers)
	t.Run("insert after setval", f.testInsertAfterSetvalGetsALaterKey)
}

const objectScript = `
	CREATE TABLE backup.accounts AS SELECT * FROM accounts WHERE id <= 3;
	UPDATE accounts SET balance = balance + 1 WHERE id <= 3;
	REFRESH MATERIALIZED VIEW CONCURRENTLY totals;
	SELECT setval('plans_id_seq', 2000000000);
	-- pgland:check no_debt
	SELECT id FROM pgland_new.accounts WHERE balance < 0`

func (f *fixture) testObjectChangesAreReportedAndEndWithARefusal(t *testing.T) {
	f.resetSchema(t)
	rehearsed := f.rehearse(t, objectScript)
	assert.Equal(t, []model.ObjectChange{
		{Kind: model.ObjectAdvancedSequence, Name: "shop.plans_id_seq", NextValue: new("2000000001")},
		{Kind: model.ObjectCreatedTable, Name: "backup.accounts", RowCount: new(int64(3))},
		{Kind: model.ObjectRefreshedView, Name: "shop.totals"},
	}, rehearsed.Rehearsal.Result.Objects)
	assert.Contains(t, pgtest.QueryValue[string](t, f.Connect(t), `SELECT pgland.get_review_subject($1)::text`, rehearsed.ID), "backup.accounts")

	f.runPsql(t, `UPDATE accounts SET balance = -5 WHERE id = 2`)
	expected := f.describeDatabase(t)
	assert.Equal(t, model.ReasonCheckFailed, f.land(t, rehearsed).Reason)
	assert.Equal(t, expected, f.describeDatabase(t))

	// The overwrite rule refuses only after every statement has run on the primary.
	rehearsed = f.rehearse(t, strings.Replace(objectScript, "balance + 1", "7", 1))
	f.runPsql(t, `UPDATE accounts SET balance = 50 WHERE id = 2`)
	expected = f.describeDatabase(t)
	assert.Equal(t, model.ReasonOverwrite, f.land(t, rehearsed).Reason)
	assert.Equal(t, expected, f.describeDatabase(t))
}

func (f *fixture) testObjectChangesFollowCommitsAfterTheRehearsal(t *testing.T) {
	f.resetSchema(t)
	rehearsed := f.rehearse(t, objectScript)
	reader := f.rehearse(t, "-- pgland:drift none\nUPDATE plans SET code = (SELECT sum(total) FROM totals) WHERE id = 1")
	optional := f.rehearse(t, `CREATE TABLE IF NOT EXISTS backup.accounts AS TABLE accounts`)
	f.runPsql(t, `UPDATE accounts SET balance = 500 WHERE id IN (2, 20)`)
	require.Nil(t, f.land(t, rehearsed).Verdict.Refusal)
	assert.Equal(t, "700|t", f.runPsql(t, `SELECT (SELECT sum(balance) FROM backup.accounts), (SELECT sum(total) FROM totals) = (SELECT sum(balance) FROM accounts)`))
	assert.Equal(t, model.ReasonDrift, f.land(t, reader).Reason, "the change feed reports the refresh")
	assert.Equal(t, model.ReasonDrift, f.land(t, optional).Reason)

	rehearsed = f.rehearse(t, `SELECT setval('invoice_numbers', 1005)`)
	f.runPsql(t, `SELECT nextval('invoice_numbers') FROM generate_series(1, 10)`)
	require.Nil(t, f.land(t, rehearsed).Verdict.Refusal)
	assert.Equal(t, "1010", f.runPsql(t, `SELECT nextval('invoice_numbers')`))
}

func (f *fixture) testSequenceNeverMovesBackwardBesideCustomers(t *testing.T) {
	f.resetSchema(t)
	var isFinished atomic.Bool
	var customers sync.WaitGroup
	for range 2 {
		customer := pgtest.Connect(t, f.AppURL)
		customers.Go(func() {
			for !isFinished.Load() {
				_, err := customer.Exec(t.Context(), `DO $$ DECLARE previous bigint := 0; BEGIN
					FOR i IN 1 .. 2000 LOOP ASSERT nextval('invoice_numbers') > previous; previous := lastval(); END LOOP; END $$`)
				assert.NoError(t, err)
			}
		})
	}
	admin := f.Connect(t)
	for index := range 2000 {
		target := pgtest.QueryValue[int64](t, admin, `SELECT nextval('shop.invoice_numbers')`) + 1<<(index%20)
		pgtest.Execute(t, admin, fmt.Sprintf(`SELECT pgland.advance_sequence('shop.invoice_numbers'::regclass, %d)`, target))
		assert.Greater(t, pgtest.QueryValue[int64](t, admin, `SELECT nextval('shop.invoice_numbers')`), target)
	}
	isFinished.Store(true)
	customers.Wait()
	// With log_cnt 0, the WAL has this very position.
	pgtest.Execute(t, admin, `SELECT pgland.advance_sequence('shop.invoice_numbers'::regclass, 1e15)`)
	assert.Equal(t, "1000000000000000|0", f.runPsql(t, `SELECT last_value, log_cnt FROM invoice_numbers`))
}

func (f *fixture) testInsertAfterSetvalGetsALaterKey(t *testing.T) {
	f.resetSchema(t)
	f.runPsql(t, `ALTER SEQUENCE plans_id_seq CACHE 20; INSERT INTO plans SELECT generate_series(200, 400)`)
	landed := f.land(t, f.rehearse(t, `INSERT INTO plans (code) VALUES ('before'); SELECT setval('plans_id_seq', 400); INSERT INTO plans (code) VALUES ('after')`))
	require.Nil(t, landed.Verdict.Refusal)
	assert.Equal(t, "t", f.runPsql(t, `SELECT id > 400 FROM plans WHERE code = 'after'`))
}
