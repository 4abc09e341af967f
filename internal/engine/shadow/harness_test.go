package shadow_test

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/duration"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/cluster/primaryload"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/fence"
	"github.com/pgland/pgland/internal/engine/landing"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/engine/seal"
	"github.com/pgland/pgland/internal/engine/shadow"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

const (
	accountCount = 5000
	testTimeout  = 2 * time.Minute

	schemaSQL = `
	CREATE TABLE customers (id int PRIMARY KEY, risk int NOT NULL, visits int NOT NULL DEFAULT 0);
	CREATE TABLE accounts (
	  id int PRIMARY KEY, obsolete text, customer_id int NOT NULL REFERENCES customers, balance bigint NOT NULL CHECK (balance > -1e12),
	  points bigint NOT NULL DEFAULT 0, status text NOT NULL DEFAULT 'open', handle int UNIQUE, document text,
	  doubled bigint GENERATED ALWAYS AS (points * 2) STORED, updated_at timestamptz) WITH (fillfactor = 80);
	ALTER TABLE accounts DROP obsolete, ALTER document SET STORAGE EXTERNAL;
	CREATE INDEX ON accounts (customer_id);
	CREATE INDEX ON accounts ((points + 1)) WHERE status <> 'open';
	CREATE TABLE ledger (id bigserial, account_id int NOT NULL REFERENCES accounts, amount bigint NOT NULL, kind text NOT NULL DEFAULT 'payment',
	  day int NOT NULL DEFAULT 1, PRIMARY KEY (day, id)) PARTITION BY LIST (day);
	CREATE TABLE ledger_1 PARTITION OF ledger FOR VALUES IN (1);
	CREATE TABLE ledger_2 (day int NOT NULL, kind text NOT NULL, amount bigint NOT NULL, account_id int NOT NULL, id bigint NOT NULL);
	ALTER TABLE ledger ATTACH PARTITION ledger_2 FOR VALUES IN (2);
	CREATE TABLE audit_log (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, account_id int NOT NULL, balance bigint, created_at timestamptz DEFAULT now());
	-- The deferrable constraint makes a landing swap this table, instead of inserting in place.
	CREATE TABLE markers (name text PRIMARY KEY, UNIQUE (name) DEFERRABLE);
	CREATE VIEW open_accounts AS SELECT id, points FROM accounts WHERE status = 'open';
	INSERT INTO customers SELECT i, i % 5 FROM generate_series(1, 1000) i;
	INSERT INTO accounts (id, customer_id, balance, handle, document)
	  SELECT i, 1 + i % 1000, 100, i, CASE WHEN i % 500 = 0 THEN repeat(md5(i::text), 400) END FROM generate_series(1, 5000) i;
	ALTER TABLE accounts ADD added_later int NOT NULL DEFAULT 7;
	INSERT INTO ledger (account_id, amount, day) SELECT i, 100, 1 + i % 2 FROM generate_series(1, 5000) i;
	CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.updated_at := now(); RETURN NEW; END';
	CREATE TRIGGER touch BEFORE UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION touch();
	CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit_log (account_id, balance) VALUES (NEW.id, NEW.balance); RETURN NULL; END';
	CREATE TRIGGER audit AFTER UPDATE OF status ON accounts FOR EACH ROW EXECUTE FUNCTION audit();
	ANALYZE;`

	addPoint = "UPDATE accounts SET points = points + 1;\n"
)

// fixture is one database with a leader's landing machinery.
type fixture struct {
	*installtest.Database
	t      *testing.T
	config shadow.Config
	store  *store.Store
	pool   *primary.Pool
	logger *slog.Logger
	stager *shadow.Stager
	// stop ends the leader's background tasks.
	stop     func()
	progress atomic.Value
	// comparisonCount is the number of comparisons that landings have requested.
	comparisonCount atomic.Int32
	// onFence, if set, is called inside each fence, after the last repair.
	onFence func()
	// afterMirrorStart and beforeSwap, if set, are called once: right after the start
	// of a mirror, and between the last round and the landing's fence.
	afterMirrorStart, beforeSwap func()
	// beforeFence, if set, is called once, before the next fence of any kind.
	beforeFence func()
	// afterFence, if set, is called once, when a fence has ended.
	afterFence func()
	// afterProgress, if set, receives each report of progress.
	afterProgress func(string)
	// beforeAttempt, if set, is called once, between Prepare and Attempt.
	beforeAttempt func()
}

func acceptEffect(model.Effect) error { return nil }

func newFixture(t *testing.T, extraSchemaSQL string) *fixture {
	t.Helper()
	t.Parallel()
	database := installtest.NewDatabase(t, schemaSQL+extraSchemaSQL)
	return startLeader(t, database, database.ServiceURL)
}

// startLeader uses limits that a busy test machine does not exceed.
func startLeader(t *testing.T, database *installtest.Database, serviceURL string) *fixture {
	t.Helper()
	logger := slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))
	pool, err := primary.Connect(t.Context(), serviceURL, logger)
	require.NoError(t, err)
	f := &fixture{Database: database, t: t, config: shadow.DefaultConfig(), store: store.New(pool, logger)}
	f.pool, f.logger = pool, logger
	lander := landing.NewLander(landing.Options{
		Fences: fence.NewRunner(fence.Options{Limits: fence.Limits{FenceTimeout: 20 * time.Second, FenceShare: 1, TransactionTimeout: time.Minute}, Database: pool, ObserveFence: f.observeFence}),
		Pool:   pool, Index: seal.NewIndex(seal.Options{}), ValidateEffect: acceptEffect,
	})
	f.config.MaxCommitDelay = duration.Duration(time.Minute)
	ctx, cancel := context.WithCancel(t.Context())
	f.stager = shadow.Start(ctx, shadow.Options{Config: f.config, Pool: pool, Lander: lander, Load: primaryload.NewMonitor(pool, primaryload.Limits{}), ValidateEffect: acceptEffect, Logger: logger})
	f.stager.Compare = func(context.Context, landing.Request) error {
		f.comparisonCount.Add(1)
		return nil
	}
	f.stop = func() { cancel(); f.stager.Wait() }
	t.Cleanup(func() {
		f.stop()
		lander.Close()
		lander.Fences.Close()
		pool.Close()
	})
	return f
}

// isMirrorRunningSQL does not open the sequence of an ended job, which the cleanup can be dropping.
const isMirrorRunningSQL = `EXISTS (SELECT FROM (SELECT * FROM pgland_shadow.mirrors ORDER BY job_id DESC LIMIT 1) newest
	WHERE CASE WHEN EXISTS (SELECT FROM pgland_shadow.jobs WHERE id = job_id AND transaction_id IS NULL AND secret_hash <> '')
	  THEN start_id = abs(pg_sequence_last_value(to_regclass('pgland_shadow.state_' || job_id))) END)`

// isReadySQL is true if the newest job's next fence is its swap.
const isReadySQL = isMirrorRunningSQL + ` OR EXISTS (SELECT FROM pgland_shadow.relations JOIN pgland_shadow.jobs ON id = job_id
	WHERE kind = 'table' AND transaction_id IS NULL AND secret_hash <> ''
	  AND NOT EXISTS (SELECT FROM pg_proc WHERE proname ^@ ('log_' || id || '_') AND strpos(prosrc, 'admit_write') > 0))`

// requireMirror creates a function for which every swap needs the mirror.
func (f *fixture) requireMirror() {
	f.Exec(f.t, `CREATE FUNCTION read_any(sql text) RETURNS void LANGUAGE plpgsql STABLE AS 'BEGIN EXECUTE sql; END'`)
}

// observeFence calls the hooks only for a landing's fences, which are all exclusive.
// Those of a rewrite run in background goroutines, concurrently with the test.
func (f *fixture) observeFence(started fence.Fence) (observeEnd func()) {
	if !started.IsExclusive {
		return func() {}
	}
	callOnce := func(hook *func(), condition string) {
		if call := *hook; call != nil && f.queryText(condition) == "true" {
			*hook = nil
			call()
		}
	}
	callOnce(&f.beforeFence, "true")
	callOnce(&f.beforeSwap, isReadySQL)
	return func() {
		callOnce(&f.afterMirrorStart, isMirrorRunningSQL)
		if call := f.afterFence; call != nil {
			f.afterFence = nil
			call()
		}
	}
}

func (f *fixture) connectRunner() *execution.Session {
	config, err := pgx.ParseConfig(f.RunnerURL)
	require.NoError(f.t, err)
	session, err := execution.Connect(f.t.Context(), config, installtest.AppRole, "test")
	require.NoError(f.t, err)
	return session
}

func (f *fixture) newAssessor() shadow.Assessor {
	return shadow.Assessor{Config: f.config, MustCompare: true, Connect: func(context.Context) (*execution.Session, error) { return f.connectRunner(), nil }}
}

// rehearse runs source on the database itself, which a rehearsal leaves unchanged.
// Steps that mention the table markers are made to look fast, and all others slow.
func (f *fixture) rehearse(source string) *rehearsal.Rehearsal {
	f.t.Helper()
	file, err := proposal.Parse([]byte(source))
	require.NoError(f.t, err)
	whole := f.connectRunner()
	defer whole.Close()
	var durations []time.Duration
	rehearsed, err := rehearsal.Run(f.t.Context(), whole, file, acceptEffect, func(rehearsed *rehearsal.Rehearsal) (err error) {
		durations = listDurations(file)
		rehearsed.Evidence.Durations = listDurations(file)
		rehearsed.Evidence.Shadow, err = f.newAssessor().Assess(f.t.Context(), whole, rehearsed)
		return err
	})
	require.NoError(f.t, err)
	rehearsed.Evidence.Durations = durations
	return rehearsed
}

func listDurations(file *proposal.File) (durations []time.Duration) {
	add := func(sql string) {
		if durations = append(durations, time.Minute); strings.Contains(sql, "markers") {
			durations[len(durations)-1] = 0
		}
	}
	for _, statement := range file.Statements {
		add(statement.SQL)
	}
	for _, check := range file.Checks {
		add(check.SQL)
	}
	for _, effect := range file.Effects {
		add(effect.SQL)
	}
	return durations
}

// submit rehearses and claims source.
func (f *fixture) submit(source string) landing.Request {
	f.t.Helper()
	ctx := f.t.Context()
	rehearsed := f.rehearse(source)
	require.Nil(f.t, rehearsed.FailedCheck)
	require.Nil(f.t, rehearsed.Evidence.Shadow.Restriction)
	_, err := f.store.Submit(ctx, store.Submission{Submitter: "test", Role: installtest.AppRole, IdempotencyKey: pgtest.NewName("key"), Source: source})
	require.NoError(f.t, err)
	jobs, err := f.store.ClaimRehearsals(ctx, "server", nil, 1, time.Hour)
	require.NoError(f.t, err)
	require.NoError(f.t, f.store.Update(ctx, jobs[0].Lease, store.Update{State: model.StateLanding}))
	return landing.Request{
		Lease: jobs[0].Lease, Role: installtest.AppRole, File: rehearsed.Program.File,
		AuthorResult: rehearsed.Result, AuthorEvidence: &rehearsed.Evidence, Evidence: &rehearsed.Evidence,
	}
}

func (f *fixture) newLanding(request landing.Request) *shadow.Landing {
	if f.onFence != nil {
		request.VerifyInFence = func(context.Context) error { f.onFence(); return nil }
	}
	return f.stager.NewLanding(request, func(progress string) {
		if f.progress.Store(progress); f.afterProgress != nil {
			f.afterProgress(progress)
		}
	})
}

// stage returns a landing whose rows are staged.
func (f *fixture) stage(request landing.Request) *shadow.Landing {
	f.t.Helper()
	current := f.newLanding(request)
	_, err := current.Prepare(f.t.Context())
	require.NoError(f.t, err)
	return current
}

// finish makes attempts until one commits or is refused, and closes current.
func (f *fixture) finish(current *shadow.Landing) (*model.Result, error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), testTimeout)
	defer cancel()
	defer current.Close(ctx)
	for {
		if result, err := current.Prepare(ctx); err != nil {
			return result, err
		}
		if f.beforeAttempt != nil {
			f.beforeAttempt()
			f.beforeAttempt = nil
		}
		outcome, err := current.Attempt(ctx)
		if _, isRefusal := errors.AsType[*model.Refusal](err); err == nil || isRefusal || errors.Is(err, store.ErrLeaseLost) {
			return outcome.Result, err
		}
		f.t.Log("attempt failed:", err)
	}
}

func (f *fixture) requireLanded(current *shadow.Landing) *model.Result {
	f.t.Helper()
	result, err := f.finish(current)
	require.NoError(f.t, err)
	return result
}

// requireRefused also requires that nothing changed and nothing remains.
func (f *fixture) requireRefused(current *shadow.Landing, reason model.Reason) (*model.Refusal, *model.Result) {
	f.t.Helper()
	before := f.queryText(dumpRowsSQL)
	result, err := f.finish(current)
	var refusal *model.Refusal
	require.ErrorAs(f.t, err, &refusal)
	require.Equal(f.t, reason, refusal.Reason, refusal.Message)
	require.Equal(f.t, before, f.queryText(dumpRowsSQL))
	f.waitForCleanup()
	return refusal, result
}

// dumpRowsSQL leaves out generated values.
const dumpRowsSQL = `SELECT md5(concat(
	(SELECT array_agg(to_jsonb(a) - 'updated_at' ORDER BY id) FROM accounts a),
	(SELECT array_agg(r ORDER BY r) FROM (SELECT account_id, amount, kind, day FROM ledger) r),
	(SELECT array_agg(r ORDER BY r) FROM (SELECT account_id, balance FROM audit_log) r),
	(SELECT array_agg(name ORDER BY name) FROM markers)))`

func (f *fixture) waitUntil(condition string) {
	f.t.Helper()
	for deadline := time.Now().Add(testTimeout); f.queryText(condition) != "true"; time.Sleep(10 * time.Millisecond) {
		require.True(f.t, time.Now().Before(deadline), "timeout waiting for %s", condition)
	}
}

// waitForCleanup also requires that no object of any job remains.
func (f *fixture) waitForCleanup() {
	f.t.Helper()
	f.waitUntil(`NOT EXISTS (SELECT FROM pgland_shadow.jobs)`)
	require.Empty(f.t, f.queryText(`concat(
		(SELECT string_agg(relname, ' ') FROM pg_class WHERE relnamespace = 'pgland_shadow'::regnamespace AND relname ~ '\d'),
		(SELECT string_agg(stxname, ' ') FROM pg_statistic_ext WHERE stxnamespace = 'pgland_shadow'::regnamespace),
		(SELECT string_agg(attname, ' ') FROM pg_attribute WHERE attlen = 3),
		(SELECT string_agg(proname, ' ') FROM pg_proc WHERE pronamespace = 'pgland_shadow'::regnamespace AND proname ~ '\d'),
		(SELECT string_agg(nspname, ' ') FROM pg_namespace WHERE nspname ~ '^pgland_shadow_'),
		(SELECT string_agg(tgname, ' ') FROM pg_trigger WHERE tgname ~ '^pgland_shadow'))`))
}

// write executes sql as a customer.
func (f *fixture) write(sql string) {
	f.t.Helper()
	connection := pgtest.Connect(f.t, f.AppURL)
	_, err := connection.Exec(f.t.Context(), sql)
	require.NoError(f.t, err)
	require.NoError(f.t, connection.Close(f.t.Context()))
}

// queryText returns a query's single value, as the superuser.
func (f *fixture) queryText(sql string) (text string) {
	f.t.Helper()
	connection := f.Connect(f.t)
	if strings.Contains(sql, "decrypted_effects") {
		installtest.DecryptEffects(f.t, connection)
	}
	require.NoError(f.t, connection.QueryRow(f.t.Context(), `SELECT coalesce((`+sql+`)::text, '')`).Scan(&text))
	require.NoError(f.t, connection.Close(f.t.Context()))
	return text
}

// startCustomers runs each function in a loop, in its own session, until stop is
// called. It returns once each has run. Only a retryable error is tolerated.
func (f *fixture) startCustomers(transactions ...func(*pgx.Conn, *rand.Rand) error) (stop func()) {
	var isStopped atomic.Bool
	var running, started sync.WaitGroup
	for index, transaction := range transactions {
		connection, random := pgtest.Connect(f.t, f.AppURL), rand.New(rand.NewPCG(1, uint64(index)))
		started.Add(1)
		markStarted := sync.OnceFunc(started.Done)
		running.Go(func() {
			for ; !isStopped.Load(); time.Sleep(2 * time.Millisecond) {
				err := transaction(connection, random)
				if markStarted(); !errors.Is(err, errRetryable) && !assert.NoError(f.t, err) {
					return
				}
			}
		})
	}
	started.Wait()
	stop = func() { isStopped.Store(true); running.Wait() }
	f.t.Cleanup(stop)
	return stop
}

var errRetryable = errors.New("retryable")
