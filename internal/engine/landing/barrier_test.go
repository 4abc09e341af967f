package landing_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/engine/landing"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

// ledgerTotalSource reads a range of a partitioned table. Its result is 30 in the initial data.
const ledgerTotalSource = `UPDATE accounts SET balance = (SELECT sum(amount) FROM ledger WHERE account_id = 1) WHERE id = 50`

// barrierFixture has a standby that does not replay, so a commit under remote_apply stays invisible.
type barrierFixture struct {
	*fixture
	administrator *pgx.Conn
	standby       *pgtest.Node
}

func newBarrierFixture(t *testing.T) *barrierFixture {
	t.Helper()
	t.Parallel()
	cluster := pgtest.NewCluster(t, 1, postgres.Settings{"max_prepared_transactions": "2"})
	f := startFixture(t, installtest.InstallIntoCluster(t, cluster, schemaSQL))
	cluster.Standbys[0].Exec(t, `SELECT pg_wal_replay_pause()`)
	pgtest.WaitUntilTrue(t, cluster.Standbys[0].Connect(t), `SELECT pg_get_wal_replay_pause_state() = 'paused'`)
	f.lander.SetPrefersBarrier(true)
	return &barrierFixture{fixture: f, administrator: f.Connect(t), standby: cluster.Standbys[0]}
}

// startInvisibleCommit returns when script waits for the standby. finish ends that wait.
func (f *barrierFixture) startInvisibleCommit(script string) (finish func()) {
	customer := pgtest.Connect(f.t, f.AppURL)
	pid := customer.PgConn().PID()
	pgtest.Execute(f.t, customer, `SET synchronous_commit = remote_apply`)
	finished := make(chan error, 1)
	go func() {
		_, err := customer.Exec(f.t.Context(), script)
		finished <- err
	}()
	pgtest.WaitUntilTrue(f.t, f.administrator, fmt.Sprintf(`SELECT EXISTS (SELECT FROM pg_stat_activity WHERE pid = %d AND wait_event = 'SyncRep')`, pid))
	return func() {
		pgtest.Execute(f.t, f.administrator, fmt.Sprintf(`SELECT pg_cancel_backend(%d)`, pid))
		require.NoError(f.t, pgtest.ReceiveValue(f.t, finished))
	}
}

func (f *barrierFixture) requireContention(current *landing.Landing, expectedDetail string) {
	f.t.Helper()
	_, err := current.Attempt(f.t.Context())
	require.ErrorAs(f.t, err, new(*landing.ContentionError))
	require.ErrorContains(f.t, err, expectedDetail)
}

func (f *barrierFixture) requireLandedBalance(current *landing.Landing, expectedBalance string) {
	f.t.Helper()
	_, err := f.attemptUntilVerdict(current)
	require.NoError(f.t, err)
	require.Equal(f.t, expectedBalance, f.queryText(`SELECT balance FROM accounts WHERE id = 50`))
}

func TestBarrierDoesNotWaitForUnrelatedCommits(t *testing.T) {
	f := newBarrierFixture(t)
	direct := f.lander.NewLanding(f.prepare(ledgerTotalSource))
	withView := f.lander.NewLanding(f.prepareSlowSearch(`UPDATE accounts SET balance = balance + 1 WHERE md5(id::text) = md5('50')`))
	f.requireLanded(f.prepare(`DELETE FROM ledger WHERE account_id = 2`)) // The first use of the feed waits for the gate's holders.
	defer f.startInvisibleCommit(`UPDATE accounts SET balance = 0 WHERE id = 2; INSERT INTO ledger (account_id, amount) VALUES (2, 5)`)()
	f.requireLandedBalance(direct, "30")
	f.requireLandedBalance(withView, "31")
	assert.True(t, withView.GetPlan().Steps[0].UsesView)
}

func TestBarrierDetectsInvisibleConflicts(t *testing.T) {
	f := newBarrierFixture(t)
	for _, test := range []struct{ customerSQL, expectedBalance string }{
		{`INSERT INTO ledger_2 (id, account_id, amount, day) VALUES (100, 1, 5, 2)`, "35"},
		{`UPDATE ledger SET day = 1, amount = 6 WHERE id = 100`, "36"},
		{`UPDATE ledger SET account_id = 2 WHERE id = 100`, "30"},
		{`DELETE FROM ledger WHERE id = 1`, "20"},
	} {
		current := f.lander.NewLanding(f.prepare(ledgerTotalSource))
		var finishCommit func()
		f.beforeFence = func() { finishCommit = f.startInvisibleCommit(test.customerSQL) }
		f.requireContention(current, "a concurrent commit changed data")
		f.beforeFence = func() {}
		finishCommit()
		f.requireLandedBalance(current, test.expectedBalance)
	}
}

func TestBarrierRefusesNothingFromAnOutdatedState(t *testing.T) {
	f := newBarrierFixture(t)
	f.requireLanded(f.prepare(ledgerTotalSource))
	for _, source := range []string{
		ledgerTotalSource + ";\n-- pgland:check has_entries\nSELECT FROM ledger WHERE account_id = 2 HAVING count(*) = 0",
		ledgerTotalSource + " AND 1 / (SELECT count(*) FROM ledger WHERE account_id = 2) = 1",
	} {
		current := f.lander.NewLanding(f.prepare(source))
		f.write(`DELETE FROM ledger WHERE account_id = 2`)
		finishCommit := f.startInvisibleCommit(`INSERT INTO ledger (account_id, amount) VALUES (2, 5)`)
		f.requireContention(current, "a concurrent commit")
		finishCommit()
		f.requireLandedBalance(current, "30")
	}
}

func TestBarrierPassesOnlyUnrelatedPreparedTransactions(t *testing.T) {
	f := newBarrierFixture(t)
	f.requireLanded(f.prepare(`DELETE FROM ledger WHERE account_id = 2`))
	f.write(`BEGIN; INSERT INTO notes VALUES (3, 'third'); PREPARE TRANSACTION 'unrelated'`)
	f.requireLandedBalance(f.lander.NewLanding(f.prepare(ledgerTotalSource)), "30")

	current := f.lander.NewLanding(f.prepare(ledgerTotalSource))
	f.standby.Pause(t) // PREPARE waits only for the standby's flush.
	finishPrepare := f.startInvisibleCommit(`BEGIN; INSERT INTO ledger_2 (id, account_id, amount, day) VALUES (100, 1, 5, 2); PREPARE TRANSACTION 'related'`)
	f.requireContention(current, "a prepared transaction")
	finishPrepare()
	f.standby.Resume(t)
	f.requireContention(current, "a prepared transaction")
	f.write(`COMMIT PREPARED 'related'`)
	f.requireLandedBalance(current, "35")
}

func TestBarrierWaitsForAnApplyWorker(t *testing.T) {
	f := newBarrierFixture(t)
	publisher := pgtest.NewCluster(t, 0).Primary
	publisher.Exec(t, schemaSQL+`CREATE PUBLICATION everything FOR TABLE accounts, ledger`)
	f.Exec(t, `CREATE SUBSCRIPTION everything CONNECTION '`+strings.ReplaceAll(publisher.URL, "'", "''")+`' PUBLICATION everything WITH (copy_data = false)`)
	f.requireLanded(f.prepare(`DELETE FROM ledger WHERE account_id = 2`))
	current := f.lander.NewLanding(f.prepare(ledgerTotalSource))

	// The worker passes the barrier at its first row, and then waits for account 7.
	f.write(`BEGIN; SELECT FROM accounts WHERE id = 7 FOR UPDATE`)
	publisher.Exec(t, `INSERT INTO ledger (account_id, amount) VALUES (1, 5); UPDATE accounts SET balance = 0 WHERE id = 7`)
	pgtest.WaitUntilTrue(t, f.administrator, `SELECT EXISTS (SELECT FROM pg_locks WHERE locktype = 'transactionid' AND NOT granted)`)
	f.requireContention(current, "the barrier")
	f.write(`COMMIT`)
	f.requireLandedBalance(current, "35")
}

func TestOpaqueProposalWaitsForTheGate(t *testing.T) {
	f := newBarrierFixture(t)
	request := f.prepare(`DO $$ BEGIN EXECUTE (SELECT 'UPDATE accounts SET balance = balance + 1 WHERE id = ' || max(id) / 2 FROM accounts); END $$`)
	current := f.lander.NewLanding(request)
	finishCommit := f.startInvisibleCommit(`INSERT INTO notes VALUES (3, 'third')`)
	f.requireContention(current, "the gate")
	finishCommit()
	f.requireLandedBalance(current, "101")
}

func TestGateLandsAProposalWhoseReadsKeepChanging(t *testing.T) {
	f := newFixture(t, "")
	f.lander.SetPrefersBarrier(true)
	request := f.prepare(ledgerTotalSource)
	f.beforeFence = func() { f.write(`INSERT INTO ledger (account_id, amount) VALUES (1, 1)`) }
	outcome, err := f.land(request)
	require.NoError(t, err)
	assert.Equal(t, "strategy "+string(model.StrategyDirect), outcome.Attempt.Detail)
	assert.Equal(t, f.queryText(`SELECT sum(amount) FROM ledger WHERE account_id = 1`), f.queryText(`SELECT balance FROM accounts WHERE id = 50`))
}

func TestBarrierIsNotUsedBesideAWriterFromBeforeTheLeader(t *testing.T) {
	f := newFixture(t, "")
	f.write(`BEGIN; INSERT INTO notes VALUES (3, 'third'); PREPARE TRANSACTION '` + f.Name + `'`)
	defer f.Exec(t, `ROLLBACK PREPARED '`+f.Name+`'`)
	pgtest.WaitUntilTrue(t, f.customer, `SELECT prepared < now() - interval '300ms' FROM pg_prepared_xacts WHERE gid = current_database()`)
	f.write(`BEGIN; INSERT INTO notes VALUES (4, 'fourth')`)
	require.NoError(t, f.lander.ObserveGate(t.Context()))
	assert.False(t, f.lander.PrefersBarrier())
	f.write(`COMMIT`)
	require.Eventually(t, func() bool { return f.lander.ObserveGate(t.Context()) == nil && f.lander.PrefersBarrier() }, time.Minute, time.Millisecond)
}

// The customer has passed the barrier, so only its lock timeout keeps it from committing inside the fence.
func TestBarrierWaitsForAHolderOfTheGateThatCatchesALockTimeout(t *testing.T) {
	f := newFixture(t, "")
	f.lander.SetPrefersBarrier(true)
	f.requireLanded(f.prepare(`DELETE FROM ledger WHERE account_id = 2`))
	current := f.lander.NewLanding(f.prepare(ledgerTotalSource))
	defer current.Close(t.Context())
	f.write(`SELECT pg_advisory_lock(2)`)
	holder := f.Connect(t)
	pgtest.Execute(t, holder, `BEGIN; INSERT INTO ledger (account_id, amount) VALUES (1, 5); LOCK pgland.gate IN ROW SHARE MODE; SET LOCAL lock_timeout = '200ms'`)
	finished := make(chan error, 1)
	go func() {
		_, err := holder.Exec(t.Context(), `DO $$ BEGIN
			WHILE NOT pg_try_advisory_xact_lock(2) LOOP
			  BEGIN PERFORM pg_relation_size('pgland.barrier'), pg_sleep(0.001); EXCEPTION WHEN lock_not_available THEN NULL; END;
			END LOOP; END $$`)
		finished <- err
	}()
	_, err := current.Attempt(t.Context())
	require.ErrorAs(t, err, new(*landing.ContentionError))
	require.ErrorContains(t, err, "the barrier")
	f.write(`SELECT pg_advisory_unlock(2)`)
	require.NoError(t, pgtest.ReceiveValue(t, finished))
	pgtest.Execute(t, holder, `COMMIT`)
	_, err = f.attemptUntilVerdict(current)
	require.NoError(t, err)
	assert.Equal(t, "35", f.queryText(`SELECT balance FROM accounts WHERE id = 50`))
}
