package shadow_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
)

const (
	terminateStagingSQL = `SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE application_name = 'pgland_shadow' AND datname = current_database()`
	longCopySchemaSQL   = familySQL + `
		CREATE TABLE receipts (id int PRIMARY KEY, amount int) PARTITION BY RANGE (id); INSERT INTO parents VALUES (0, false);
		CREATE TABLE receipts_1 PARTITION OF receipts FOR VALUES FROM (MINVALUE) TO (500); CREATE TABLE receipts_2 PARTITION OF receipts DEFAULT;
		INSERT INTO receipts SELECT i, -(i % 2) FROM generate_series(1, 1000) i;`
	longCopyChange = `UPDATE parents SET is_old = NOT is_old WHERE id % 3 = 0;
		DELETE FROM receipts WHERE id > 0 AND amount < 0;
		WITH raised AS (UPDATE children c SET value = value + 1 FROM parents p WHERE p.id = parent_id AND p.is_old RETURNING c.id, c.value)
		INSERT INTO receipts SELECT -id, value FROM raised;
		INSERT INTO parents VALUES (-1, true);
		-- pgland:effect webhook
		SELECT 'total' AS idempotency_key, to_jsonb(sum(value)) AS payload FROM pgland_new.children`
)

// generateWrites returns transactions that update, move, delete and insert rows on both sides of any position of the copy.
func generateWrites(random *rand.Rand, transactionCount int) (transactions []string) {
	templates := []string{
		`UPDATE parents SET is_old = NOT is_old WHERE id = %d`,
		`UPDATE children SET value = value * 2 WHERE id = %d`,
		`UPDATE children SET parent_id = 0 WHERE id = %d`,
		`UPDATE children SET id = id + 10000 WHERE id = %d`,
		`UPDATE children SET id = %d WHERE id = (SELECT max(id) FROM children) AND NOT EXISTS (SELECT FROM children WHERE id = %[1]d)`,
		`DELETE FROM children WHERE id BETWEEN %d AND %[1]d + 20`,
		`DELETE FROM parents WHERE id = %d`,
		`INSERT INTO children VALUES (%d, 0, 1), (%[1]d + 20000, 0, 1) ON CONFLICT DO NOTHING`,
		`INSERT INTO receipts VALUES (%d + 1000, -1) ON CONFLICT DO NOTHING`,
		`UPDATE receipts SET id = id + 10000, amount = -1 WHERE id = %d / 5`,
	}
	for range transactionCount {
		var statements []string
		for range 30 {
			statements = append(statements, fmt.Sprintf(templates[random.IntN(len(templates))], 1+random.IntN(4500)))
		}
		transactions = append(transactions, strings.Join(statements, ";")+";")
	}
	return transactions
}

// Customers write between the passes, and the job loses its sessions after two of them. The landing also stores its rows.
func TestLongCopyGivesTheResultOfPlainSQL(t *testing.T) {
	t.Parallel()
	const writtenPassCount = 18
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := scenario{schema: longCopySchemaSQL, change: longCopyChange, overwrites: []string{"receipts.*", "parents.*"}}
			f := startScenario(t, s)
			random := rand.New(rand.NewPCG(seed, 5))
			writes := generateWrites(random, writtenPassCount)
			s.schema += strings.Join(writes, "")
			interruptedPasses := random.Perm(writtenPassCount)[:2]
			passCount := 0
			f.stager.MakeCopiesLong(300, func() {
				if passCount < writtenPassCount {
					f.write(writes[passCount])
				}
				if passCount == interruptedPasses[0] || passCount == interruptedPasses[1] {
					f.Exec(t, terminateStagingSQL)
				}
				passCount++
			})
			f.requireResultOfPlainSQL(s, false)
			assert.Contains(t, f.progress.Load(), "resumed after")
		})
	}
}

func TestLongCopyCountsRowsThatChangeDuringItsCount(t *testing.T) {
	f := startScenario(t, scenario{schema: longCopySchemaSQL})
	f.stager.MakeCopiesLong(50, nil)
	request := f.submit("-- pgland:drift 100%\nUPDATE children SET value = value + 1")
	stopCustomers := f.startCustomers(func(connection *pgx.Conn, random *rand.Rand) error {
		_, err := connection.Exec(t.Context(), `WITH deleted AS (DELETE FROM children WHERE id = $1), moved AS (UPDATE children SET id = -id WHERE abs(id) = $2 AND id <> $1)
			INSERT INTO children SELECT $3, 0, 0 WHERE $3 NOT IN ($1, $2) AND NOT EXISTS (SELECT FROM children WHERE abs(id) = $3)`,
			1+random.IntN(6000), 1+random.IntN(6000), 1+random.IntN(6000))
		return err
	})
	current := f.stage(request)
	stopCustomers()
	f.requireLanded(current)
	assert.Equal(t, "1", f.queryText(`SELECT last_job_id FROM pgland_shadow.counter`), "the row counts differed")
}

func TestLongCopyTrimsItsLogAndExtendsItsDeadline(t *testing.T) {
	t.Parallel()
	// Another test's transaction in the same cluster would delay the trim.
	f, _ := startLeaderOfCluster(t, 0, "")
	request := f.submit(addPoint)
	f.Exec(t, `UPDATE pgland.proposals SET deadline = now() + '1 minute'`)
	logName := "pgland_shadow.log_1_" + f.queryText(`'accounts'::regclass::oid`)
	passCount := 0
	f.stager.MakeCopiesLong(500, func() {
		passCount++
		if passCount == 1 {
			f.write(`UPDATE accounts SET balance = 7 WHERE id IN (1, 5000)`)
			assert.Equal(t, "3", f.queryText(`SELECT count(*) FROM `+logName))
		}
		if passCount == 2 {
			assert.Equal(t, "{7}", f.queryText(`SELECT array_agg(balance) FROM `+strings.Replace(logName, "log_", "copy_", 1)+` WHERE id IN (1, 5000)`))
		}
		if passCount == 5 {
			f.waitUntil(`SELECT count(*) = 1 FROM ` + logName)
		}
	})
	current := f.stage(request)
	require.GreaterOrEqual(t, passCount, 5)
	assert.Equal(t, "true", f.queryText(`SELECT deadline > now() + '50 minutes' FROM pgland.proposals`))
	f.requireLanded(current)
	assert.Equal(t, "2", f.queryText(`SELECT count(*) FROM accounts WHERE balance = 7 AND points = 1`))
}

// The promoted standby lacks the last passes and the customer's write beside them. It is then the cluster's only node.
func TestLongCopyResumesOnAPromotedStandby(t *testing.T) {
	t.Parallel()
	f, cluster := startLeaderOfCluster(t, 2, "")
	f.declareNoIncrementalReaders()
	request := f.submit(addPoint)
	standby := cluster.Standbys[0]
	standby.Exec(t, `ALTER SYSTEM SET synchronous_standby_names = ''`)
	passCount := 0
	f.stager.MakeCopiesLong(400, func() {
		passCount++
		switch passCount {
		case 3:
			f.write(`UPDATE accounts SET balance = 7 WHERE id = 1; INSERT INTO accounts (id, customer_id, balance) VALUES (0, 1, 7)`)
			f.Exec(t, `CHECKPOINT`)
			cluster.Primary.WaitForStandby(t, standby)
			standby.Stop(t)
			f.write(`UPDATE accounts SET balance = 7 WHERE id = 2`)
		case 6:
			cluster.Primary.Kill(t)
			cluster.Standbys[1].Kill(t)
			standby.Start(t)
			standby.Promote(t)
			f.Database = &installtest.Database{Database: standby.Database}
			f.Exec(t, `UPDATE pgland.settings SET cluster_size = 1; UPDATE accounts SET balance = 7 WHERE id = 3`)
		}
	})
	// The swap waits for the lost nodes, until a server no longer lists them.
	ctx, stopServer := context.WithTimeout(t.Context(), testTimeout)
	defer stopServer()
	f.afterProgress = func(progress string) {
		if strings.Contains(progress, "does not answer") {
			stopServer()
		}
	}
	interrupted := f.newLanding(request)
	_, err := interrupted.Prepare(ctx)
	require.ErrorIs(t, err, context.Canceled)
	require.Contains(t, f.progress.Load(), "resumed after")
	interrupted.Close(ctx)
	f.stop()
	f = startLeader(t, f.Database, standby.GetRoleURL(install.ServiceRole, installtest.Password))
	f.stager.MakeCopiesLong(400, nil)
	f.requireLanded(f.newLanding(request))
	assert.Equal(t, "5001 {0,1,3} 1", f.queryText(`SELECT concat_ws(' ', sum(points), array_agg(id ORDER BY id) FILTER (WHERE balance = 7),
		(SELECT last_job_id FROM pgland_shadow.counter)) FROM accounts`))
}

// The job loses its clock transaction between two passes, and again before its swap.
func TestLongCopyGetsANewTimeWithoutBeingRepeated(t *testing.T) {
	t.Parallel()
	const creditSQL = `-- pgland:overwrite accounts.status
		WITH credited AS (UPDATE accounts SET status = 'closed' WHERE balance = 7 OR id % 20 = 0 RETURNING id)
		INSERT INTO ledger (account_id, amount, kind) SELECT id, 5, 'credit' FROM credited;
		-- pgland:effect webhook
		SELECT 'last' AS idempotency_key, to_jsonb(min(updated_at)) AS payload FROM pgland_new.accounts`
	for name, test := range map[string]struct {
		source           string
		expectedJobCount string
	}{
		"time in triggers and defaults": {creditSQL, "1"},
		"time in a condition":           {strings.Replace(creditSQL, "balance = 7", "balance = 7 AND now() > '2000-01-01'", 1), "2"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, "")
			request := f.submit(test.source)
			request.AuthorResult.HasAllRows = false
			var lostAt string
			loseClock := func() {
				f.Exec(t, `SELECT pg_terminate_backend(pid, 60000)`+clockSessionSQL)
				lostAt = f.queryText(`now()`)
			}
			passCount := 0
			f.stager.MakeCopiesLong(1000, func() {
				passCount++
				if passCount == 1 {
					f.write(`UPDATE accounts SET balance = 7 WHERE id = 1`)
				}
				if passCount == 2 {
					loseClock()
				}
			})
			current := f.stage(request)
			if test.expectedJobCount == "1" {
				f.beforeAttempt = loseClock
			}
			f.requireLanded(current)

			assert.Equal(t, test.expectedJobCount, f.queryText(`SELECT last_job_id FROM pgland_shadow.counter`))
			assert.Equal(t, "t 251 251 251 t", f.queryText(`SELECT concat_ws(' ', executed_at > '`+lostAt+`',
				(SELECT count(*) FROM accounts WHERE updated_at = executed_at), (SELECT count(*) FROM audit_log WHERE created_at = executed_at),
				(SELECT count(*) FROM ledger WHERE kind = 'credit'), (SELECT (payload::jsonb #>> '{}')::timestamptz = executed_at FROM decrypted_effects)) FROM pgland.verdicts`))
		})
	}
}

func TestLongCopyCannotOverwriteAWriteBetweenItsPasses(t *testing.T) {
	f := newFixture(t, "")
	request := f.submit(`UPDATE accounts SET status = 'closed' WHERE id % 20 = 0`)
	request.AuthorResult.HasAllRows = false
	f.stager.MakeCopiesLong(1000, sync.OnceFunc(func() { f.write(`UPDATE accounts SET status = 'frozen' WHERE id = 20`) }))
	_, err := f.finish(f.newLanding(request))
	require.ErrorContains(t, err, "the change would overwrite public.accounts.status")
	assert.Equal(t, "frozen", f.queryText(`SELECT status FROM accounts WHERE id = 20`))
}

// The rows are inserted while the index is not ready, so it has no entry for them.
func TestRowsThatTheKeysIndexLacksAreNotDropped(t *testing.T) {
	t.Parallel()
	for name, isLongCopy := range map[string]bool{"short copy": false, "long copy": true} {
		t.Run(name, func(t *testing.T) {
			f := startScenario(t, scenario{schema: itemsSQL + `UPDATE items SET note = repeat('n', 300);`})
			if isLongCopy {
				f.stager.MakeCopiesLong(1000, nil)
			}
			request := f.submit(incrementSQL)
			const setReadySQL = `UPDATE pg_index SET indisready = %t WHERE indrelid = 'items'::regclass; UPDATE pg_class SET relname = relname WHERE oid = 'items'::regclass`
			f.Exec(t, fmt.Sprintf(setReadySQL, false))
			f.write(`INSERT INTO items VALUES (9001), (9002)`)
			f.Exec(t, fmt.Sprintf(setReadySQL, true))
			f.Exec(t, `VACUUM (ANALYZE, INDEX_CLEANUP off) items`)
			_, err := f.finish(f.newLanding(request))

			assert.Regexp(t, `items_pkey lacks a row|differs from the table.s by -2`, err)
			assert.Equal(t, "2", f.queryText(`SELECT count(*) FROM items WHERE value IS NULL`))
		})
	}
}
