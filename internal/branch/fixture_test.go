package branch_test

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/branch"
	"github.com/pgland/pgland/internal/branch/branchtest"
	"github.com/pgland/pgland/internal/branch/host"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/interfaces/cli"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "branch-host" {
		os.Exit(cli.Main())
	}
	pgtest.Main(m)
}

const (
	// testTimeout is reached only by a test that fails.
	testTimeout = 3 * time.Minute
	runnerRole  = install.RunnerPrefix + installtest.AppRole
	schemaSQL   = `
		CREATE TABLE accounts (id integer PRIMARY KEY, balance bigint NOT NULL);
		INSERT INTO accounts SELECT id, 0 FROM generate_series(1, 200) id;
		CREATE TABLE transfers (
		  transaction_id bigint NOT NULL DEFAULT pg_current_xact_id()::text::bigint,
		  account_id integer REFERENCES accounts, amount bigint, note text);
		CREATE INDEX ON transfers (account_id)`
)

// fixture is a cluster with pgland installed, and its fleet.
type fixture struct {
	*pgtest.Cluster
	t *testing.T
	// ctx ends after testTimeout.
	ctx        context.Context
	database   *installtest.Database
	serviceURL string
	pool       *primary.Pool
	fleet      *branch.Fleet
}

func newFixture(t *testing.T, standbyCount int, settings ...postgres.Settings) *fixture {
	t.Helper()
	f := &fixture{t: t, Cluster: pgtest.NewCluster(t, standbyCount, settings...)}
	f.database = installtest.InstallInto(t, f.Primary.Database, schemaSQL)
	f.Primary.Exec(t, "CREATE EXTENSION amcheck; CREATE EXTENSION pg_walinspect")
	f.serviceURL = f.GetRoleURL(install.ServiceRole, installtest.Password)
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	t.Cleanup(cancel)
	var err error
	f.ctx = ctx
	f.pool, err = primary.Connect(ctx, f.serviceURL, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(f.pool.Close)
	f.fleet, err = branch.NewFleet(f.pool, branch.DefaultConfig())
	require.NoError(t, err)
	t.Cleanup(f.fleet.Close)
	return f
}

func (f *fixture) newConfig() host.Config { return branchtest.NewConfig(f.t, f.serviceURL) }

func (f *fixture) getFlushLSN() (lsn pglogrepl.LSN) {
	f.t.Helper()
	f.waitUntil("the primary answers", func() bool {
		return f.pool.QueryRow(f.ctx, "SELECT pg_current_wal_flush_lsn()").Scan(&lsn) == nil
	})
	return lsn
}

// getInsertLSN returns a record boundary, which a flush position need not be.
func (f *fixture) getInsertLSN() (lsn pglogrepl.LSN) {
	f.t.Helper()
	f.waitUntil("the primary answers", func() bool {
		return f.pool.QueryRow(f.ctx, "SELECT pg_current_wal_insert_lsn()").Scan(&lsn) == nil
	})
	return lsn
}

// openBranch opens a branch of the present moment.
func (f *fixture) openBranch(loginRole string) *branch.Branch {
	f.t.Helper()
	minLSN := f.getInsertLSN()
	opened, err := f.fleet.Open(f.ctx, branch.Request{Principal: "test", LoginRole: loginRole, MinLSN: minLSN})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = opened.Close(f.ctx) })
	require.GreaterOrEqual(f.t, getLSN(f.t, opened), minLSN)
	return opened
}

func getLSN(t *testing.T, opened *branch.Branch) pglogrepl.LSN {
	lsn, err := pglogrepl.ParseLSN(opened.Point.LSN)
	require.NoError(t, err)
	return lsn
}

func (f *fixture) connect(opened *branch.Branch) *pgx.Conn {
	f.t.Helper()
	connection, err := pgx.ConnectConfig(f.ctx, opened.ConnConfig)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = connection.Close(f.ctx) })
	return connection
}

// waitUntil polls state that belongs to another process.
func (f *fixture) waitUntil(description string, condition func() bool) {
	f.t.Helper()
	for !condition() {
		require.NoError(f.t, f.ctx.Err(), "waiting until %s", description)
		time.Sleep(20 * time.Millisecond)
	}
}

func (f *fixture) waitForHost(name string, matches func(model.BranchHost) bool) (found model.BranchHost) {
	f.t.Helper()
	f.waitUntil("host "+name+" has the expected status", func() bool {
		hosts, _ := f.fleet.ListHosts(f.ctx)
		for _, found = range hosts {
			if found.Name == name && matches(found) {
				return true
			}
		}
		return false
	})
	return found
}

func isReady(status model.BranchHost) bool { return status.State == model.BranchHostReady }

// startTraffic runs transactions that use subtransactions, multixacts, TOAST and
// aborts, and that stay open across snapshots. Each one that commits inserts a
// row into transfers and adds its amount to that account.
func (f *fixture) startTraffic() (stop func()) {
	ctx, cancel := context.WithCancel(f.ctx)
	var writers sync.WaitGroup
	for index := range uint64(4) {
		connection, random := f.Connect(f.t), rand.New(rand.NewPCG(1, index))
		writers.Go(func() {
			for ctx.Err() == nil {
				_, err := connection.Exec(f.ctx, fmt.Sprintf(`BEGIN;
					SELECT FROM accounts WHERE id = 1 FOR KEY SHARE;
					INSERT INTO transfers (account_id, amount, note)
					  SELECT %[1]d, %[2]d, string_agg(md5(random()::text), '') FROM generate_series(1, %[3]d);
					SAVEPOINT kept; UPDATE accounts SET balance = balance + %[2]d WHERE id = %[1]d;
					SAVEPOINT undone; UPDATE accounts SET balance = -1 WHERE id = %[1]d; ROLLBACK TO undone;
					SELECT pg_sleep(%[4]d / 1000.0); %[5]s`,
					1+random.IntN(200), random.IntN(1000), 1+random.IntN(1+400*(random.IntN(10)/9)), 5+random.IntN(1+20*int(index)),
					[]string{"COMMIT", "COMMIT", "COMMIT", "ROLLBACK"}[random.IntN(4)]))
				assert.NoError(f.t, err)
				if err != nil {
					return
				}
			}
		})
	}
	stop = func() { cancel(); writers.Wait() }
	f.t.Cleanup(stop)
	return stop
}

// verifyContents checks a superuser's branch against the primary's WAL, in
// which the commits of all traffic follow startLSN.
func (f *fixture) verifyContents(opened *branch.Branch, startLSN pglogrepl.LSN) {
	f.t.Helper()
	const digestSQL = `SELECT count(*) || ' rows ' || coalesce(md5(string_agg(transfers::text, ',' ORDER BY transaction_id)), '') FROM transfers`
	onPrimary, onBranch := f.Connect(f.t), f.connect(opened)
	defer onPrimary.Close(f.ctx)
	defer onBranch.Close(f.ctx)
	// A commit record precedes the visibility of its transaction.
	lastID := pgtest.QueryValue[int64](f.t, onPrimary, "SELECT pg_current_xact_id()::text::bigint")
	f.waitUntil("earlier transactions have ended", func() bool {
		return pgtest.QueryValue[int64](f.t, onPrimary, "SELECT pg_snapshot_xmin(pg_current_snapshot())::text::bigint") > lastID
	})
	expected := pgtest.QueryValue[string](f.t, onPrimary, digestSQL+` WHERE transaction_id NOT IN (
		SELECT xid::text::bigint FROM pg_get_wal_records_info($1, pg_current_wal_flush_lsn()) WHERE record_type = 'COMMIT' AND end_lsn > $2)
		AND transaction_id < $3`, startLSN, opened.Point.LSN, lastID)
	assert.Equal(f.t, expected, pgtest.QueryValue[string](f.t, onBranch, digestSQL), "transfers at %s", opened.Point.LSN)
	assert.Zero(f.t, pgtest.QueryValue[int](f.t, onBranch, `SELECT count(*) FROM accounts
		WHERE balance <> (SELECT coalesce(sum(amount), 0) FROM transfers WHERE account_id = id)`), "accounts at %s", opened.Point.LSN)
}

// runAmcheck runs pg_amcheck on a superuser's branch, through a forwarded port.
func (f *fixture) runAmcheck(opened *branch.Branch) {
	f.t.Helper()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(f.t, err)
	defer listener.Close()
	config := opened.ConnConfig
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			server, err := config.DialFunc(f.ctx, "", "")
			if !assert.NoError(f.t, err) {
				_ = client.Close()
				return
			}
			go func() { _, _ = io.Copy(server, client); _ = server.Close() }()
			go func() { _, _ = io.Copy(client, server); _ = client.Close() }()
		}
	}()
	address, _ := listener.Addr().(*net.TCPAddr)
	command := exec.CommandContext(f.ctx, f.Primary.Instance.Binaries.GetPath("pg_amcheck"), "--heapallindexed", "--parent-check", "--checkunique",
		"--host", "127.0.0.1", "--port", strconv.Itoa(address.Port), "--username", config.User, config.Database)
	command.Env = append(os.Environ(), "PGPASSWORD="+config.Password, "PGSSLMODE=disable")
	output, err := command.CombinedOutput()
	assert.NoError(f.t, err, "pg_amcheck: %s", output)
}
