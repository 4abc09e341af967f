package fence_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/fence"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

const secret = "secret"

const schemaSQL = `
	CREATE TABLE accounts (id int PRIMARY KEY, balance int NOT NULL);
	CREATE TABLE ledger (account_id int NOT NULL REFERENCES accounts);
	INSERT INTO accounts SELECT id, 100 FROM generate_series(1, 2000) id`

// fixture is a database with a Runner, and the session of a proposal's role.
type fixture struct {
	*installtest.Database
	t          testing.TB
	runner     *fence.Runner
	connection *pgx.Conn
	admin      *pgx.Conn
}

// newFixture returns a fixture whose limits are long enough for a busy machine.
func newFixture(t testing.TB) *fixture {
	t.Helper()
	if test, isTest := t.(*testing.T); isTest {
		test.Parallel()
	}
	return newFixtureOn(t, installtest.NewDatabase(t, schemaSQL))
}

func newFixtureOn(t testing.TB, database *installtest.Database) *fixture {
	database.Exec(t, `ALTER DATABASE `+database.Name+` SET deadlock_timeout = '1h'`)
	pool, err := primary.Connect(t.Context(), database.ServiceURL, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(pool.Close)
	runner := fence.NewRunner(fence.Options{Limits: fence.Limits{FenceTimeout: 3 * time.Second, FenceShare: 1, TransactionTimeout: time.Minute}, Database: pool})
	t.Cleanup(runner.Close)
	f := &fixture{Database: database, t: t, runner: runner, admin: database.Connect(t)}
	f.connect()
	return f
}

// connect opens f.connection.
func (f *fixture) connect() {
	t := f.t
	config, err := pgx.ParseConfig(f.RunnerURL)
	require.NoError(t, err)
	session, err := execution.Connect(t.Context(), config, installtest.AppRole, "pgland_landing")
	require.NoError(t, err)
	t.Cleanup(session.Close)
	f.connection = session.GetConnection()
}

// run guards a transaction like that of a landing.
func (f *fixture) run(body func(context.Context, *fence.Guard) error) error {
	begin := func(ctx context.Context, watchKey int64) error {
		batch := &pgx.Batch{}
		batch.Queue(`BEGIN`)
		batch.Queue(`SELECT pgland.begin_execution($1, $2), set_config('pgland.statement_index', '0', true)`, secret, watchKey)
		return f.connection.SendBatch(ctx, batch).Close()
	}
	return f.runner.Run(f.t.Context(), fence.Transaction{Connection: f.connection, Begin: begin}, body)
}

// executeLocking executes sql outside a fence.
func (f *fixture) executeLocking(ctx context.Context, guard *fence.Guard, expectedDuration time.Duration, sql string) {
	f.t.Helper()
	batch := &pgx.Batch{}
	require.NoError(f.t, guard.BeginLocking(ctx, batch, expectedDuration))
	batch.Queue(sql)
	require.NoError(f.t, f.connection.SendBatch(ctx, batch).Close())
}

// lockAndExecute locks rows and executes sql, outside a fence.
func (f *fixture) lockAndExecute(ctx context.Context, guard *fence.Guard, rows []fence.RowLock, sql string) {
	f.t.Helper()
	batch := &pgx.Batch{}
	require.NoError(f.t, guard.BeginLocking(ctx, batch, 0))
	guard.QueueLocks(batch, fence.Locks{Secret: secret, Rows: rows})
	batch.Queue(sql)
	require.NoError(f.t, f.connection.SendBatch(ctx, batch).Close())
}

// commit executes sql in a fence of one round trip.
func (f *fixture) commit(ctx context.Context, guard *fence.Guard, sql string) error {
	batch := &pgx.Batch{}
	err := guard.StartFence(ctx, batch, fence.Fence{})
	if err != nil {
		return err
	}
	batch.Queue(sql)
	guard.QueueCommit(batch)
	return f.connection.SendBatch(ctx, batch).Close()
}

// startCustomer executes sql in a new session.
func (f *fixture) startCustomer(sql string) <-chan error {
	connection := pgtest.Connect(f.t, f.AppURL)
	finished := make(chan error, 1)
	go func() {
		_, err := connection.Exec(f.t.Context(), sql)
		finished <- err
	}()
	return finished
}

func (f *fixture) queryText(sql string) (text string) {
	f.t.Helper()
	require.NoError(f.t, f.admin.QueryRow(f.t.Context(), `SELECT (`+sql+`)::text`).Scan(&text))
	return text
}

func requireFenceError(t testing.TB, err error, kind fence.ErrorKind) fence.Error {
	t.Helper()
	var fenceError *fence.Error
	require.ErrorAs(t, err, &fenceError)
	require.Equal(t, kind, fenceError.Kind, fenceError.Detail)
	return *fenceError
}
