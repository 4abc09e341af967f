package shadow_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/duration"
	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

const (
	// markedChange writes two tables, so that a reader can see half of it.
	markedChange = addPoint + `INSERT INTO markers VALUES ('landed')`
)

func (f *fixture) runDump(url string, arguments ...string) (string, error) {
	binaries, err := postgres.FindBinaries()
	require.NoError(f.t, err)
	output, err := exec.CommandContext(f.t.Context(), binaries.GetPath("pg_dump"), append(arguments, "--restrict-key=test", "--dbname="+url)...).CombinedOutput()
	return string(output), err
}

func (f *fixture) dump(url string, arguments ...string) string {
	output, err := f.runDump(url, arguments...)
	require.NoError(f.t, err, output)
	return output
}

// landBeside calls open inside each fence, which is the last moment for an older snapshot.
func (f *fixture) landBeside(source string, open func()) {
	f.onFence = open
	f.requireLanded(f.newLanding(f.submit(source)))
}

func TestOlderSnapshotsGetASerializationFailure(t *testing.T) {
	f := newFixture(t, "")
	statements := []string{
		`SELECT sum(points) FROM accounts`, `SELECT * FROM open_accounts`, `EXECUTE cached`, `COPY (SELECT * FROM accounts) TO STDOUT`,
		`UPDATE accounts SET balance = 1 WHERE id = 1`, `DELETE FROM accounts WHERE id = -1`, `SELECT FROM accounts WHERE id = 1 FOR UPDATE`,
		`INSERT INTO accounts (id, customer_id, balance) VALUES (-1, 1, 1)`, `INSERT INTO ledger (account_id, amount) VALUES (1, 1)`,
	}
	var sessions []*pgx.Conn
	for range 2 * len(statements) {
		sessions = append(sessions, pgtest.Connect(t, f.AdminURL))
		_, err := sessions[len(sessions)-1].Exec(t.Context(), `PREPARE cached AS SELECT sum(points) FROM accounts; EXECUTE cached`)
		require.NoError(t, err)
	}
	f.landBeside(markedChange, func() {
		for index, session := range sessions {
			_, err := session.Exec(t.Context(), `ROLLBACK; BEGIN ISOLATION LEVEL `+[]string{"REPEATABLE READ", "SERIALIZABLE"}[index%2]+`; SELECT count(*) FROM customers`)
			require.NoError(t, err)
		}
	})
	for index, session := range sessions {
		assert.Equal(t, "2", f.queryText(`SELECT count(*) FROM pg_statistic_ext`), "the guard outlasts every older snapshot")
		_, err := session.Exec(t.Context(), statements[index/2])
		assert.Equal(t, pgerrcode.SerializationFailure, sqlstate.GetCode(err), "%s: %v", statements[index/2], err)
		_, err = session.Exec(t.Context(), `ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; `+statements[index/2]+`; ROLLBACK`)
		assert.NoError(t, err, "the retry of %s", statements[index/2])
	}
	f.waitForCleanup()
}

// Each statement takes its snapshot inside the fence and waits for a table's lock.
func TestReadCommittedStatementsInFlight(t *testing.T) {
	f := newFixture(t, `
		CREATE FUNCTION read_stable() RETURNS bigint LANGUAGE plpgsql STABLE AS 'BEGIN RETURN (SELECT points FROM accounts WHERE id = 1); END';
		CREATE FUNCTION count_stable() RETURNS bigint LANGUAGE plpgsql STABLE AS 'BEGIN RETURN (SELECT count(*) FROM markers); END';
		CREATE FUNCTION read_in_sql() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT points FROM accounts WHERE id = 1';
		CREATE FUNCTION read_volatile() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT points FROM accounts WHERE id = 1); END'`)
	// Each result is 2 if it sees both halves of the landing.
	statements := []string{
		`SELECT points + (SELECT count(*) FROM markers) FROM accounts WHERE id = 1`,
		`UPDATE accounts SET balance = 1 WHERE id = 2 RETURNING points + (SELECT count(*) FROM markers)`,
		`INSERT INTO ledger (account_id, amount) VALUES (3, 2) RETURNING amount`,
		`SELECT read_volatile() + count_stable()`, `SELECT read_stable() + count_stable()`, `SELECT read_in_sql() + (SELECT count(*) FROM markers)`,
		`SELECT read_volatile() * read_stable() + count_stable()`, `EXECUTE cached`,
	}
	results := make(chan [2]string, 2*len(statements))
	var readers []func()
	for _, sql := range statements {
		for _, mode := range []pgx.QueryExecMode{pgx.QueryExecModeSimpleProtocol, pgx.QueryExecModeExec} {
			connection := pgtest.Connect(t, f.AppURL+"&application_name=customer")
			_, err := connection.Exec(t.Context(), `PREPARE cached AS `+statements[0]+`; EXECUTE cached`)
			require.NoError(t, err)
			readers = append(readers, func() {
				var value string
				err := connection.QueryRow(t.Context(), sql, mode).Scan(&value)
				results <- [2]string{sql, value + sqlstate.GetCode(err)}
			})
		}
	}
	f.landBeside(markedChange, func() { f.startBlocked(readers...) })
	for range cap(results) {
		result := <-results
		assert.Equal(t, "2", result[1], result[0])
	}
}

// startBlocked starts each statement in the background, and returns when all wait for a lock.
func (f *fixture) startBlocked(statements ...func()) {
	const countSQL = `SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND application_name = 'customer' AND wait_event_type = 'Lock'`
	require.Equal(f.t, "0", f.queryText(countSQL), "the first fence failed")
	for _, run := range statements {
		go run()
	}
	f.waitUntil(fmt.Sprintf(`(%s) = %d`, countSQL, len(statements)))
}

// These statements keep the snapshot from before their wait. The fence rewrites
// their rows, which they must follow.
func TestWritersWithAnOlderSnapshotLoseNoWrite(t *testing.T) {
	f := newFixture(t, "")
	f.requireMirror()
	var writers []func()
	var finished sync.WaitGroup
	for index, format := range []string{`EXPLAIN ANALYZE %s`, `/* comment */ COPY (%s) TO STDOUT`, `CREATE TEMP TABLE written AS WITH w AS (%s) TABLE w`} {
		connection := pgtest.Connect(t, f.AppURL+"&application_name=customer")
		finished.Add(1)
		writers = append(writers, func() {
			defer finished.Done()
			_, err := connection.Exec(t.Context(), fmt.Sprintf(format, fmt.Sprintf(`UPDATE accounts SET balance = balance + 1 WHERE id = %d RETURNING id`, index+1)))
			assert.NoError(t, err)
		})
	}
	f.beforeSwap = func() { f.write(`UPDATE accounts SET balance = 1000 WHERE id <= 3`) }
	f.landBeside(`UPDATE accounts SET points = points + 1 + (random() * 1e9)::bigint`, func() { f.startBlocked(writers...) })
	finished.Wait()
	assert.Equal(t, "3", f.queryText(`SELECT count(*) FROM accounts WHERE balance = 1001 AND points > 0`))
}

// beginBareSnapshot reads no table, and so holds no lock for which the swap would wait.
func beginBareSnapshot(t *testing.T, url string) *pgx.Conn {
	t.Helper()
	connection := pgtest.Connect(t, url)
	_, err := connection.Exec(t.Context(), `BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1`)
	require.NoError(t, err)
	return connection
}

// With a snapshot from before the swap, a STABLE function must show the whole
// change, applied to the customers' writes up to that snapshot.
func TestStableFunctionWithAnOlderSnapshotSeesTheWholeLanding(t *testing.T) {
	const digestSQL = `SELECT md5(concat(ARRAY(SELECT r FROM (SELECT id, customer_id, balance, points, status, handle, document, added_later FROM accounts) r ORDER BY id),
		ARRAY(SELECT (account_id, amount, kind, day) FROM ledger ORDER BY 1), ARRAY(SELECT (account_id, balance) FROM audit_log ORDER BY 1), ARRAY(SELECT name FROM markers ORDER BY 1)))`
	t.Parallel()
	for name, change := range changes {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, `CREATE FUNCTION read_digest() RETURNS text LANGUAGE plpgsql STABLE AS 'BEGIN RETURN (`+digestSQL+`); END';`)
			serial := &fixture{Database: installtest.NewDatabase(t, schemaSQL), t: t}
			random := rand.New(rand.NewPCG(9, uint64(len(name))))
			// A table that the change only reads counts as of an earlier repair.
			writes := slices.DeleteFunc(listWrites(random, 0, 150), func(sql string) bool {
				return strings.Contains(sql, "UPDATE customers") || (name == "insert select" && strings.Contains(sql, " accounts ") && !strings.Contains(sql, "INTO ledger"))
			})
			current := f.stage(f.submit("-- pgland:drift 100%\n" + change))
			parts := slices.Collect(slices.Chunk(writes, len(writes)/4+1))
			writeMirrored(parts[0], f, serial)
			f.afterMirrorStart = func() { writeMirrored(parts[1], f, serial) }
			pauser := pgtest.Connect(t, f.AppURL)
			pgtest.Execute(t, pauser, `SELECT pg_advisory_lock(1)`)
			var readers sync.WaitGroup
			f.beforeSwap = func() {
				for index, part := range parts[2:] {
					oracle := beginBareSnapshot(t, serial.AppURL)
					_, err := oracle.Exec(t.Context(), change)
					require.NoError(t, err)
					expected := pgtest.QueryValue[string](t, oracle, digestSQL)
					reader := pgtest.Connect(t, f.AppURL)
					readers.Go(func() {
						var digest string
						assert.NoError(t, reader.QueryRow(t.Context(), pauseSQL+`, read_digest()`).Scan(nil, &digest))
						assert.Equal(t, expected, digest)
					})
					f.waitUntil(fmt.Sprintf(`SELECT count(*) > %d FROM pg_stat_activity WHERE %d = ANY (pg_blocking_pids(pid))`, index, pauser.PgConn().PID()))
					_, err = oracle.Exec(t.Context(), `ROLLBACK`)
					require.NoError(t, err)
					writeMirrored(part, f, serial)
				}
				require.Equal(t, "true", f.queryText(isMirrorRunningSQL), f.queryText(`SELECT min(cause) FROM pgland_shadow.mirror_failures`))
			}
			f.requireLanded(current)
			f.stop()
			require.Nil(t, f.beforeSwap)
			require.NoError(t, pauser.Close(t.Context()))
			readers.Wait()
			serial.write(change)
			assert.Equal(t, serial.queryText(dumpRowsSQL), f.queryText(dumpRowsSQL))
		})
	}
}

// The reader has seen the table without the landing, so the swap must wait for it.
func TestSwapWaitsForAReaderOfAnyWrittenTable(t *testing.T) {
	f := newFixture(t, "")
	finished := make(chan struct{})
	f.beforeSwap = func() {
		reader := beginBareSnapshot(t, f.AppURL)
		_, err := reader.Exec(t.Context(), `TABLE markers`)
		require.NoError(t, err)
		go func() {
			defer close(finished)
			for progress := ""; !strings.Contains(progress, "waiting: process") && t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
				progress, _ = f.progress.Load().(string)
			}
			var points strings.Builder
			_, err := reader.PgConn().CopyTo(t.Context(), &points, `COPY accounts (points) TO STDOUT`)
			assert.NoError(t, errors.Join(err, reader.Close(t.Context())))
			assert.Equal(t, strings.Repeat("0\n", accountCount), points.String())
		}()
	}
	f.requireLanded(f.newLanding(f.submit(markedChange)))
	<-finished
}

func TestLongSnapshotLeadsToARefusalThatNamesIt(t *testing.T) {
	f := newFixture(t, "")
	f.stager.Config.SnapshotTimeout = duration.Duration(3 * time.Second)
	request := f.submit(addPoint)
	beginBareSnapshot(t, f.AppURL+"&application_name=report")
	refusal, _ := f.requireRefused(f.newLanding(request), model.ReasonContention)
	assert.Contains(t, refusal.Message, `application "report"`)
}

// The leader stops right after the swap.
func TestOlderSnapshotsOnThePrimaryAndAStandby(t *testing.T) {
	t.Parallel()
	f, cluster := startLeaderOfCluster(t, 2, "")
	onStandby := &fixture{Database: &installtest.Database{Database: cluster.Standbys[0].Database}, t: t}
	request := f.submit(markedChange)

	// This snapshot is older than the markers, and only its standby knows of it.
	var early *pgx.Conn
	f.afterProgress = func(progress string) {
		if progress == "repairing the last rows" && early == nil {
			f.waitForReplay(cluster.Standbys[1])
			early = beginBareSnapshot(t, cluster.Standbys[1].URL)
		}
	}
	current := f.stage(request)
	f.write(`UPDATE accounts SET balance = 8 WHERE id = 8`)

	snapshotNames := map[string]string{}
	readers, holder := map[string][]*pgx.Conn{}, pgtest.Connect(t, cluster.Standbys[0].URL)
	f.beforeSwap = func() {
		f.write(`UPDATE accounts SET balance = 7 WHERE id = 7; UPDATE customers SET visits = 7 WHERE id = 7`)
		onStandby.waitUntil(`SELECT visits = 7 FROM customers WHERE id = 7`)
		for _, url := range []string{f.AdminURL, cluster.Standbys[0].URL} {
			readers[url] = []*pgx.Conn{beginBareSnapshot(t, url), beginBareSnapshot(t, url)}
			snapshotNames[url] = pgtest.QueryValue[string](t, readers[url][1], exportSnapshotSQL)
		}
		_, err := holder.Exec(t.Context(), `BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE markers`)
		require.NoError(t, err)
		f.write(`UPDATE accounts SET balance = 9 WHERE id = 7`)
	}
	f.requireLanded(current)
	f.stop()
	// It has seen one table without the landing, so replay waits for it or ends it.
	onStandby.waitUntil(`EXISTS (SELECT FROM pg_stat_activity WHERE backend_type = 'startup' AND wait_event_type = 'Lock')`)
	var points strings.Builder
	if _, err := holder.PgConn().CopyTo(t.Context(), &points, `COPY accounts (points) TO STDOUT`); err != nil {
		assert.Contains(t, []string{pgerrcode.SerializationFailure, "40P01"}, sqlstate.GetCode(err), err)
	}
	assert.NotContains(t, points.String(), "1")
	require.NoError(t, holder.Close(t.Context()))
	onStandby.waitUntil(`SELECT count(*) = 1 FROM markers`)
	points.Reset()
	require.NoError(t, sendScript(t, early, copyPointsSQL, &points))
	assert.Equal(t, strings.Repeat("0\n", accountCount), points.String(), "replay waits for the early snapshot")
	require.NoError(t, early.Close(t.Context()))

	for url, sessions := range readers {
		_, err := sessions[0].Exec(t.Context(), `SELECT sum(points) FROM accounts`)
		assert.Equal(t, pgerrcode.SerializationFailure, sqlstate.GetCode(err), err)

		snapshotName := snapshotNames[url]
		output, err := f.runDump(url, "--snapshot="+snapshotName)
		require.Error(t, err, "a whole dump would lack the verdict")
		assert.Contains(t, output, "does not exist")
		output, err = f.runDump(url, "--snapshot="+snapshotName, "--data-only", "--table=accounts", "--table=markers")
		require.Error(t, err)
		assert.Contains(t, output, "unsupported byval length: 3")
		require.NoError(t, errors.Join(sessions[0].Close(t.Context()), sessions[1].Close(t.Context())))
	}
	startLeader(t, f.Database, cluster.GetRoleURL(install.ServiceRole, installtest.Password)).waitForCleanup()
	onStandby.waitForCleanup()
	assert.Equal(t, f.queryText(dumpRowsSQL), onStandby.queryText(dumpRowsSQL))
}

func TestNoWriteIsLostAndNoReaderSeesHalfUnderLoad(t *testing.T) {
	f := newFixture(t, "")
	request := f.submit(`WITH credited AS (UPDATE accounts SET balance = balance + 5, points = points + 1 RETURNING id)
		INSERT INTO ledger (account_id, amount, kind) SELECT id, 5, 'credit' FROM credited; INSERT INTO markers VALUES ('landed')`)
	var depositCount atomic.Int64
	inTransaction := func(isolation pgx.TxIsoLevel, body func(pgx.Tx, *rand.Rand) error) func(*pgx.Conn, *rand.Rand) error {
		return func(connection *pgx.Conn, random *rand.Rand) error {
			err := pgx.BeginTxFunc(t.Context(), connection, pgx.TxOptions{IsoLevel: isolation}, func(transaction pgx.Tx) error { return body(transaction, random) })
			if isolation != pgx.ReadCommitted && sqlstate.GetCode(err) == pgerrcode.SerializationFailure {
				return errRetryable
			}
			return err
		}
	}
	deposit := func(isolation pgx.TxIsoLevel, lock string, idCount int) func(*pgx.Conn, *rand.Rand) error {
		run := inTransaction(isolation, func(transaction pgx.Tx, random *rand.Rand) error {
			id, balance := 1+random.IntN(idCount), 0
			if err := transaction.QueryRow(t.Context(), `SELECT balance FROM accounts WHERE id = $1 `+lock, id).Scan(&balance); err != nil {
				return err
			}
			_, err := transaction.Exec(t.Context(), `WITH entry AS (INSERT INTO ledger (account_id, amount) VALUES ($1, 1)) UPDATE accounts SET balance = $2 WHERE id = $1`, id, balance+1)
			return err
		})
		return func(connection *pgx.Conn, random *rand.Rand) error {
			err := run(connection, random)
			if err == nil {
				depositCount.Add(1)
			}
			return err
		}
	}
	read := inTransaction(pgx.RepeatableRead, func(transaction pgx.Tx, random *rand.Rand) error {
		var markerCount, points int
		if err := transaction.QueryRow(t.Context(), `SELECT count(*) FROM markers`).Scan(&markerCount); err != nil {
			return err
		}
		err := transaction.QueryRow(t.Context(), `SELECT points FROM accounts WHERE id = $1`, 1+random.IntN(accountCount)).Scan(&points)
		if err == nil {
			assert.Equal(t, markerCount, points)
		}
		return err
	})
	stop := f.startCustomers(deposit(pgx.ReadCommitted, "FOR NO KEY UPDATE", 1), deposit(pgx.ReadCommitted, "FOR NO KEY UPDATE", accountCount),
		deposit(pgx.RepeatableRead, "", accountCount), read)
	f.requireLanded(f.newLanding(request))
	f.waitForCleanup()
	stop()

	require.Greater(t, depositCount.Load(), int64(20))
	assert.Equal(t, "true", f.queryText(`SELECT bool_and(points = 1 AND balance = total) AND count(*) = 5000
		FROM accounts JOIN (SELECT account_id AS id, sum(amount) AS total FROM ledger GROUP BY 1) entries USING (id)`))
	assert.Equal(t, f.queryText(`SELECT sum(balance) - 105 * 5000 FROM accounts`), strconv.FormatInt(depositCount.Load(), 10))
	f.requireValidIndexes()
}
