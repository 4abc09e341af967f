package landing_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/engine/landing"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

const (
	// opaqueSource adds 1 to the balance of account 50, and cannot use the barrier.
	opaqueSource         = `DO $$ BEGIN EXECUTE (SELECT 'UPDATE accounts SET balance = balance + 1 WHERE id = ' || max(id) / 2 FROM accounts); END $$`
	insertLedgerEntrySQL = `INSERT INTO ledger_2 (id, account_id, amount, day) VALUES (100, 1, 5, 2)`
	insertNoteSQL        = `INSERT INTO notes VALUES (3, 'third')`
)

// newDisarmedFixture returns a fixture whose lander knows that the gate is disarmed.
func newDisarmedFixture(t *testing.T) *barrierFixture {
	t.Helper()
	f := newBarrierFixture(t)
	f.lander.SetPrefersBarrier(false)
	f.disarmGate()
	return f
}

func (f *barrierFixture) disarmGate() {
	f.t.Helper()
	require.True(f.t, pgtest.QueryValue[bool](f.t, f.administrator, `SELECT pgland.disarm_gate()`))
}

func (f *barrierFixture) requireUnarmedWriter(current *landing.Landing, expectedDetail string) {
	f.t.Helper()
	_, err := current.Attempt(f.t.Context())
	require.ErrorIs(f.t, err, landing.ErrUnarmedWriter)
	require.ErrorContains(f.t, err, expectedDetail)
}

func TestKeyedLandingLeavesTheGateDisarmed(t *testing.T) {
	f := newDisarmedFixture(t)
	request := f.prepare(`UPDATE accounts SET balance = balance + 1 WHERE id = 50`)
	f.write(`BEGIN; UPDATE accounts SET balance = 0 WHERE id = 2`)
	f.requireLanded(request)
	assert.False(t, pgtest.QueryValue[bool](t, f.administrator, `SELECT pgland.is_gate_armed()`))
}

func TestBusyRowsArmTheGateOnlyAfterAFailedAttempt(t *testing.T) {
	f := newDisarmedFixture(t)
	current := f.lander.NewLanding(f.prepare(`UPDATE accounts SET balance = balance + 1 WHERE id IN (1, 2, 3)`))
	tableOID := pgtest.QueryValue[uint32](t, f.administrator, `SELECT 'accounts'::regclass::oid`)
	makeRowsBusy := func() {
		for f.lander.Index.GetKeyWriteRate(tableOID, []string{"id"}, []string{"2"}) < 10 {
			f.write(`UPDATE accounts SET balance = balance + 1 WHERE id IN (1, 2)`)
		}
	}
	holder := pgtest.Connect(t, f.AppURL)
	pgtest.Execute(t, holder, `BEGIN; SELECT FROM accounts WHERE id = 3 FOR UPDATE`)
	makeRowsBusy()
	_, err := current.Attempt(t.Context())
	require.ErrorAs(t, err, new(*landing.ContentionError))
	assert.False(t, pgtest.QueryValue[bool](t, f.administrator, `SELECT pgland.is_gate_armed()`))

	pgtest.Execute(t, holder, `COMMIT`)
	makeRowsBusy()
	_, err = current.Attempt(t.Context())
	require.NoError(t, err)
	assert.True(t, pgtest.QueryValue[bool](t, f.administrator, `SELECT pgland.is_gate_armed()`))
}

func TestLandingWaitsForARelatedUnarmedWriter(t *testing.T) {
	for name, test := range map[string]struct{ customerSQL, expectedBalance string }{
		"partition":     {insertLedgerEntrySQL, "35"},
		"truncation":    {`TRUNCATE ledger_2`, "10"},
		"schema change": {`CREATE FUNCTION get_zero() RETURNS int LANGUAGE sql RETURN 0`, "30"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newDisarmedFixture(t)
			current := f.lander.NewLanding(f.prepare(ledgerTotalSource))
			_, err := current.Prepare(t.Context())
			require.NoError(t, err)
			pgtest.Execute(t, f.administrator, `BEGIN;`+test.customerSQL)
			f.requireUnarmedWriter(current, "it runs in process")
			pgtest.Execute(t, f.administrator, `COMMIT`)
			f.requireLandedBalance(current, test.expectedBalance)
		})
	}
}

func TestLandingsPassAnUnrelatedUnarmedWriter(t *testing.T) {
	f := newDisarmedFixture(t)
	analyzable := f.lander.NewLanding(f.prepare(ledgerTotalSource))
	opaque := f.lander.NewLanding(f.prepare(opaqueSource))
	withView := f.lander.NewLanding(f.prepareSlowSearch(`UPDATE accounts SET balance = balance + 1 WHERE md5(id::text) = md5('50')`))
	withBarrier := f.prepare(`UPDATE accounts SET balance = (SELECT sum(amount) FROM ledger WHERE account_id = 1) WHERE id = 51`)
	f.write(`BEGIN;` + insertNoteSQL)
	f.requireLandedBalance(analyzable, "30")
	f.requireLandedBalance(opaque, "31")
	f.requireLandedBalance(withView, "32")
	f.lander.SetPrefersBarrier(true)
	outcome, err := f.land(withBarrier)
	require.NoError(t, err)
	assert.Contains(t, outcome.Attempt.Detail, "with the barrier")
}

// The rehearsal does not read the table notes, so only the fence can find the writer.
func TestFenceFindsAnUnexpectedReadOfAnUnarmedWritersTable(t *testing.T) {
	const sourceFormat = `DO $$ DECLARE note_count int := 0; BEGIN
		BEGIN
		  IF (SELECT balance FROM accounts WHERE id = 1) = 0 THEN
		    EXECUTE (SELECT 'SELECT count(*) FROM no' || min('tes') FROM accounts) INTO note_count;
		  END IF;
		  %s;
		EXCEPTION WHEN division_by_zero THEN END;
		UPDATE accounts SET balance = balance + note_count WHERE id = 50;
	END $$`
	for name, lastStatement := range map[string]string{"with its lock": "NULL", "without its lock": "RAISE division_by_zero"} {
		t.Run(name, func(t *testing.T) {
			f := newDisarmedFixture(t)
			current := f.lander.NewLanding(f.prepare(fmt.Sprintf(sourceFormat, lastStatement)))
			f.write(`UPDATE accounts SET balance = 0 WHERE id = 1`)
			f.write(`BEGIN;` + insertNoteSQL)
			f.requireContention(current, "from before the gate was armed")
			f.requireUnarmedWriter(current, "it runs in process")
			f.write(`COMMIT`)
			f.requireLandedBalance(current, "103")
		})
	}
}

// The landing's own session never reads the table of a view's subquery.
func TestFenceFindsAnUnarmedWriterOfAViewsTable(t *testing.T) {
	f := newDisarmedFixture(t)
	current := f.lander.NewLanding(f.prepareSlowSearch(`UPDATE accounts a SET balance = total
		FROM (SELECT account_id + 49 AS id, sum(amount) AS total FROM ledger WHERE account_id = 1 GROUP BY account_id) s WHERE s.id = a.id`))
	pgtest.Execute(t, pgtest.Connect(t, f.AppURL), `BEGIN;`+insertNoteSQL)
	f.beforeFence = func() {
		f.disarmGate()
		f.write(`BEGIN;` + insertLedgerEntrySQL)
		f.Exec(t, `SELECT pgland.arm_gate()`)
		f.Exec(t, `SELECT pgland.arm_gate()`)
	}
	f.requireContention(current, "from before the gate was armed")
	f.beforeFence = func() {}
	f.write(`COMMIT`)
	f.requireLandedBalance(current, "35")
}

func TestUnarmedWriterTakesATicketForAFurtherTable(t *testing.T) {
	f := newDisarmedFixture(t)
	const hasTicketSQL = `SELECT EXISTS (SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND relation = 'pgland.ticket_view'::regclass)`
	f.write(`BEGIN;` + insertNoteSQL)
	require.NoError(t, f.lander.WaitForArmedGate(t.Context(), 0))
	require.False(t, pgtest.QueryValue[bool](t, f.customer, hasTicketSQL))
	f.write(insertLedgerEntrySQL)
	require.True(t, pgtest.QueryValue[bool](t, f.customer, hasTicketSQL))
}

// Another leader can change the state at any time before the fence.
func TestFenceVerifiesTheArming(t *testing.T) {
	for name, test := range map[string]struct {
		prefersBarrier, armsAgain bool
		expectedDetail            string
	}{
		"disarmed gate":                  {false, false, "the gate was not armed"},
		"disarmed barrier":               {true, false, "the gate was not armed"},
		"gate with an unarmed writer":    {false, true, "the gate was not armed"},
		"barrier with an unarmed writer": {true, true, "from before the gate was armed"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newBarrierFixture(t)
			f.lander.SetPrefersBarrier(test.prefersBarrier)
			current := f.lander.NewLanding(f.prepare(ledgerTotalSource))
			f.beforeFence = func() {
				f.disarmGate()
				f.write(`BEGIN;` + insertLedgerEntrySQL)
				if test.armsAgain {
					f.Exec(t, `SELECT pgland.arm_gate()`)
					f.Exec(t, `SELECT pgland.arm_gate()`)
				}
			}
			f.requireContention(current, test.expectedDetail)
			f.beforeFence = func() {}
			f.write(`COMMIT`)
			require.NoError(t, f.lander.ObserveGate(t.Context()))
			f.requireLandedBalance(current, "35")
		})
	}
}

func TestGateIsNotDisarmedDuringAFence(t *testing.T) {
	f := newFixture(t, "")
	holder := f.Connect(t)
	for _, lock := range []string{"pgland.gate IN EXCLUSIVE MODE", "pgland.barrier"} {
		pgtest.Execute(t, holder, `BEGIN; LOCK `+lock)
		assert.False(t, pgtest.QueryValue[bool](t, f.Connect(t), `SELECT pgland.disarm_gate()`), lock)
		pgtest.Execute(t, holder, `ROLLBACK`)
	}
}

func TestLandingWaitsForAnUnarmedPreparedTransaction(t *testing.T) {
	f := newDisarmedFixture(t)
	current := f.lander.NewLanding(f.prepare(ledgerTotalSource))
	f.write(`BEGIN;` + insertLedgerEntrySQL)
	f.requireUnarmedWriter(current, "it runs in process")
	f.write(`PREPARE TRANSACTION 'order'`)
	f.requireUnarmedWriter(current, "it is a prepared transaction")

	// The promotion gives the transaction another virtual ID.
	f.Exec(t, `SELECT pg_logical_emit_message(true, 'flush', '')`)
	f.standby.Promote(t)
	promoted := f.standby.Connect(t)
	require.True(t, pgtest.QueryValue[bool](t, promoted, `SELECT cardinality(pgland.get_unarmed_writer_ids()) = 1`))
	require.True(t, pgtest.QueryValue[bool](t, promoted, `SELECT cardinality(pgland.arm_gate()) = 1`))
}

func TestLandingWaitsForAnUnarmedApplyWorker(t *testing.T) {
	f := newDisarmedFixture(t)
	publisher := pgtest.NewCluster(t, 0).Primary
	publisher.Exec(t, schemaSQL+`CREATE PUBLICATION everything FOR TABLE accounts, ledger`)
	f.Exec(t, `CREATE SUBSCRIPTION everything CONNECTION '`+strings.ReplaceAll(publisher.URL, "'", "''")+`' PUBLICATION everything WITH (copy_data = false)`)
	current := f.lander.NewLanding(f.prepare(ledgerTotalSource))

	f.write(`BEGIN; SELECT FROM accounts WHERE id = 7 FOR UPDATE`)
	publisher.Exec(t, `INSERT INTO ledger (account_id, amount) VALUES (1, 5); UPDATE accounts SET balance = 0 WHERE id = 7`)
	pgtest.WaitUntilTrue(t, f.administrator, `SELECT EXISTS (SELECT FROM pg_locks WHERE locktype = 'transactionid' AND NOT granted)`)
	f.requireUnarmedWriter(current, "it runs in process")
	f.write(`COMMIT`)
	pgtest.WaitUntilTrue(t, f.administrator, `SELECT balance = 0 FROM accounts WHERE id = 7`)
	f.requireLandedBalance(current, "35")
}

// A view's query runs in a security-restricted operation, in which no ticket can be taken.
func TestArmingDoesNotFailARunningRefresh(t *testing.T) {
	f := newFixture(t, "")
	f.write(`
		CREATE FUNCTION add_note() RETURNS int LANGUAGE sql SET search_path = public
		  AS 'SELECT pg_advisory_xact_lock(7); INSERT INTO notes VALUES (3, NULL) RETURNING 1';
		CREATE MATERIALIZED VIEW added AS SELECT add_note() WITH NO DATA`)
	administrator := f.Connect(t)
	pgtest.Execute(t, administrator, `SELECT pg_advisory_lock(7), pgland.disarm_gate()`)
	finished := make(chan error, 1)
	go func() {
		_, err := f.customer.Exec(t.Context(), `REFRESH MATERIALIZED VIEW added`)
		finished <- err
	}()
	pgtest.WaitUntilTrue(t, administrator, `SELECT EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'advisory')`)
	require.NoError(t, f.lander.WaitForArmedGate(t.Context(), 0))
	pgtest.Execute(t, administrator, `SELECT pg_advisory_unlock(7)`)
	require.NoError(t, pgtest.ReceiveValue(t, finished))
}
