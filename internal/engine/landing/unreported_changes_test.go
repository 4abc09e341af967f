package landing_test

import (
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

// startDetach leaves the concurrent detach of ledger_2 after its first commit.
func (f *fixture) startDetach() {
	reader, migration := f.Connect(f.t), f.Connect(f.t)
	pgtest.Execute(f.t, reader, `BEGIN; SELECT FROM ledger`)
	pid := pgtest.QueryValue[int32](f.t, migration, `SELECT pg_backend_pid()`)
	finished := make(chan error, 1)
	go func() {
		_, err := migration.Exec(f.t.Context(), `ALTER TABLE ledger DETACH PARTITION ledger_2 CONCURRENTLY`)
		finished <- err
	}()
	for !pgtest.QueryValue[bool](f.t, reader, `SELECT EXISTS (SELECT FROM pg_inherits WHERE inhdetachpending)`) {
		require.Empty(f.t, finished)
	}
	pgtest.QueryValue[bool](f.t, reader, `SELECT pg_cancel_backend($1)`, pid)
	require.Error(f.t, <-finished)
	pgtest.Execute(f.t, reader, `ROLLBACK`)
}

// runForEachUnreportedChange calls test with a query, and a change that makes its result 40 instead of 60 and fires no event trigger.
func runForEachUnreportedChange(t *testing.T, test func(f *fixture, sumQuery string, applyChange func())) {
	t.Parallel()
	for name, change := range map[string]string{
		"pending detach":      "",
		"owner of a function": `REASSIGN OWNED BY viewer TO outsider`,
		"attribute of a role": `ALTER ROLE viewer NOBYPASSRLS`,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, pauseSQL)
			roles := strings.NewReplacer("viewer", pgtest.NewName("viewer"), "outsider", pgtest.NewName("outsider"))
			if change == "" {
				test(f, `SELECT sum(amount) FROM ledger`, f.startDetach)
				return
			}
			pgtest.Execute(t, f.Connect(t), roles.Replace(`
				CREATE ROLE viewer BYPASSRLS; CREATE ROLE outsider; GRANT SELECT ON ledger TO PUBLIC;
				ALTER TABLE ledger ENABLE ROW LEVEL SECURITY; CREATE POLICY first_day ON ledger USING (day = 1);
				CREATE FUNCTION sum_entries() RETURNS bigint LANGUAGE sql STABLE SECURITY DEFINER AS 'SELECT sum(amount) FROM ledger';
				ALTER FUNCTION sum_entries OWNER TO viewer`))
			test(f, `SELECT sum_entries()`, func() { pgtest.Execute(t, f.Connect(t), roles.Replace(change)) })
		})
	}
}

func TestDriftNoneRefusesAfterUnreportedChange(t *testing.T) {
	runForEachUnreportedChange(t, func(f *fixture, sumQuery string, applyChange func()) {
		request := f.prepare("-- pgland:drift none\nINSERT INTO notes VALUES ((" + sumQuery + "), 'sum')")
		applyChange()
		f.requireRefused(request, model.ReasonDrift)
	})
}

func TestEarlyStepIsRepeatedAfterUnreportedChange(t *testing.T) {
	runForEachUnreportedChange(t, func(f *fixture, sumQuery string, applyChange func()) {
		request := f.prepare("INSERT INTO notes VALUES (("+sumQuery+"), 'sum'); SELECT pause()", 0, 1)
		pauser := f.Connect(f.t)
		finished := f.startPausedAttempt(request, pauser)
		applyChange()
		require.NoError(f.t, pauser.Close(f.t.Context()))
		require.Error(f.t, <-finished)
		f.requireLanded(request)
		assert.Equal(f.t, "40", f.queryText(`SELECT account_id FROM notes WHERE note = 'sum'`))
	})
}

func TestFenceWithoutAStepNoticesAnUnreportedChange(t *testing.T) {
	runForEachUnreportedChange(t, func(f *fixture, sumQuery string, applyChange func()) {
		request := f.prepare("INSERT INTO notes VALUES (("+sumQuery+"), 'sum')", 0)
		request.Evidence.Rewrites = nil // The statement then runs whole, before the fence.
		f.beforeFence = sync.OnceFunc(applyChange)
		f.requireLanded(request)
		assert.Equal(f.t, "40", f.queryText(`SELECT account_id FROM notes WHERE note = 'sum'`))
	})
}

func TestDriftNoneRefusesAfterChangedSetting(t *testing.T) {
	f := newFixture(t, "")
	request := f.prepare("-- pgland:drift none\nUPDATE accounts SET balance = balance - coalesce(current_setting('billing.fee', true)::int, 1) WHERE id = 1")
	pgtest.Execute(t, f.Connect(t), `ALTER DATABASE `+f.queryText(`SELECT quote_ident(current_database())`)+` SET billing.fee = 50`)
	f.requireRefused(request, model.ReasonDrift)
}

func TestTableWithoutEventTriggerIsNotUsed(t *testing.T) {
	f := newFixture(t, "")
	var catalogs rehearsal.CatalogCache
	session := f.connectRunner()
	defer session.Close()
	outdated, err := catalogs.Load(t.Context(), session.GetConnection(), "app", 1)
	require.NoError(t, err)
	f.write(`EXPLAIN ANALYZE CREATE TABLE balances AS SELECT 1 AS amount`)
	file, err := proposal.Parse([]byte(`UPDATE balances SET amount = 0`))
	require.NoError(t, err)
	_, err = rehearsal.RunWithCatalog(t.Context(), session, outdated, file, rehearsal.Hooks{})
	require.ErrorIs(t, err, execution.ErrSchemaChanged)

	current, err := catalogs.Load(t.Context(), session.GetConnection(), "app", 1)
	require.NoError(t, err)
	_, err = rehearsal.RunWithCatalog(t.Context(), session, current, file, rehearsal.Hooks{})
	assert.Contains(t, requireRefusal(t, err, model.ReasonUnsupported).Message, "not enrolled")
}

func TestWritesInSchemaWithReservedPrefixAreCounted(t *testing.T) {
	f := newFixture(t, `CREATE SCHEMA pgland_shadow_copy; CREATE TABLE pgland_shadow_copy.items (id int PRIMARY KEY);`)
	request := f.prepare(`INSERT INTO pgland_shadow_copy.items VALUES (1)`)
	assert.EqualValues(t, 1, request.AuthorResult.CountWrites())
}
