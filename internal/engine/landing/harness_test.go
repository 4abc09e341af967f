package landing_test

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/panics"
	"github.com/pgland/pgland/internal/cluster/changefeed"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/fence"
	"github.com/pgland/pgland/internal/engine/landing"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/engine/seal"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

const schemaSQL = `
	CREATE TABLE accounts (id int PRIMARY KEY, balance int NOT NULL, status text NOT NULL DEFAULT 'open');
	CREATE TABLE ledger (id serial, account_id int NOT NULL REFERENCES accounts ON DELETE CASCADE, amount int NOT NULL, day int NOT NULL DEFAULT 1,
	  PRIMARY KEY (day, id)) PARTITION BY LIST (day);
	CREATE TABLE ledger_1 PARTITION OF ledger FOR VALUES IN (1);
	CREATE TABLE ledger_2 (day int NOT NULL, amount int NOT NULL, account_id int NOT NULL, id int NOT NULL);
	ALTER TABLE ledger ATTACH PARTITION ledger_2 FOR VALUES IN (2);
	CREATE TABLE notes (account_id int, note text);
	INSERT INTO accounts SELECT id, 100 FROM generate_series(1, 100) id;
	INSERT INTO ledger (account_id, amount, day) VALUES (1, 10, 1), (1, 20, 2), (2, 30, 1);
	INSERT INTO notes VALUES (1, 'first'), (2, 'second');`

// generousLimits keeps a busy test machine from ending fences. Tests of the
// deadline rely only on it passing at all.
var generousLimits = fence.Limits{FenceTimeout: time.Second, FenceShare: 1, TransactionTimeout: time.Hour}

// fixture is one database with a leader's landing machinery.
type fixture struct {
	*installtest.Database
	t        testing.TB
	store    *store.Store
	lander   *landing.Lander
	customer *pgx.Conn
	// rewritesSteps makes rehearsals look for rewrites.
	rewritesSteps bool
	queuesUpdates bool
	// beforeFence is called before each fence.
	beforeFence func()
	// feedPause stops the change feed at its next transaction while it is locked.
	feedPause sync.Locker
}

type pausableConsumer struct {
	changefeed.Consumer
	pause sync.Mutex
}

func (c *pausableConsumer) BeginTransaction(transaction changefeed.Transaction) {
	c.pause.Lock()
	defer c.pause.Unlock()
	c.Consumer.BeginTransaction(transaction)
}

func acceptEffect(model.Effect) error { return nil }

func newFixture(t testing.TB, extraSchemaSQL string) *fixture {
	t.Helper()
	if test, isTest := t.(*testing.T); isTest {
		test.Parallel()
	}
	return startFixture(t, installtest.NewDatabase(t, schemaSQL+extraSchemaSQL))
}

// newIsolatedFixture is newFixture on a server of its own. A landing that reads roles or databases needs
// one, because it must lock the catalogs that other tests' CREATE DATABASE and DROP DATABASE write.
func newIsolatedFixture(t *testing.T, extraSchemaSQL string) *fixture {
	t.Helper()
	t.Parallel()
	return startFixture(t, installtest.InstallInto(t, pgtest.NewCluster(t, 0).Primary.Database, schemaSQL+extraSchemaSQL))
}

func startFixture(t testing.TB, database *installtest.Database) *fixture {
	t.Helper()
	logger := slog.New(slog.DiscardHandler)
	pool, err := primary.Connect(t.Context(), database.ServiceURL, logger)
	require.NoError(t, err)
	index := seal.NewIndex(seal.Options{})
	consumer := &pausableConsumer{Consumer: index}
	feed := changefeed.New(pool, consumer, changefeed.Config{}, logger, nil)
	index.SetFeed(feed)
	var feedTask sync.WaitGroup
	feedTask.Go(func() { _ = feed.Run(t.Context()) })
	_, err = feed.WaitForCoverage(t.Context())
	require.NoError(t, err)
	f := &fixture{Database: database, t: t, store: store.New(pool, logger), customer: pgtest.Connect(t, database.AppURL), beforeFence: func() {}, feedPause: &consumer.pause}
	fences := fence.NewRunner(fence.Options{
		Limits: generousLimits, Database: pool,
		ObserveFence: func(fence.Fence) func() {
			f.beforeFence()
			return func() {}
		},
	})
	f.lander = landing.NewLander(landing.Options{Fences: fences, Pool: pool, Index: index, Clock: &landing.TransactionClock{}, ValidateEffect: acceptEffect})
	f.lander.SetSkipsVerification(true)
	feedTask.Go(func() {
		for f.lander.Clock.Observe(t.Context(), pool) == nil {
			time.Sleep(landing.ClockSampleInterval / 10)
		}
	})
	t.Cleanup(func() {
		feedTask.Wait()
		f.lander.Close()
		fences.Close()
		pool.Close()
	})
	return f
}

func (f *fixture) connectRunner() *execution.Session {
	f.t.Helper()
	config, err := pgx.ParseConfig(f.RunnerURL)
	require.NoError(f.t, err)
	session, err := execution.Connect(f.t.Context(), config, installtest.AppRole, "test")
	require.NoError(f.t, err)
	return session
}

// rehearse runs source on the database itself, which a rehearsal leaves unchanged.
func (f *fixture) rehearse(source string) (*rehearsal.Rehearsal, error) {
	f.t.Helper()
	file, err := proposal.Parse([]byte(source))
	require.NoError(f.t, err)
	session := f.connectRunner()
	defer session.Close()
	tables, err := catalog.Load(f.t.Context(), session.GetConnection())
	require.NoError(f.t, err)
	assess := func(rehearsed *rehearsal.Rehearsal, replay *rehearsal.Replay) error {
		if !f.rewritesSteps {
			return nil
		}
		// With no time for a fence, every proposal is slow enough to be rewritten.
		limits := fence.Limits{FenceTimeout: time.Microsecond, TransactionTimeout: time.Hour}
		return landing.Forecast{Limits: limits, Clock: f.lander.Clock, Primary: f.lander.Pool}.WithColdQueues(f.queuesUpdates).Assess(f.t.Context(), rehearsed, replay)
	}
	return rehearsal.RunWithCatalog(f.t.Context(), session, tables, file, rehearsal.Hooks{ValidateEffect: acceptEffect, Replay: assess})
}

// prepare submits, rehearses and claims source. The steps at slowIndexes are
// made to look too slow for the fence, and all others fast. A statement among them
// stays slow when it is restricted to its keys, and a query does not.
func (f *fixture) prepare(source string, slowIndexes ...int) landing.Request {
	f.t.Helper()
	ctx := f.t.Context()
	f.rewritesSteps = len(slowIndexes) > 0
	rehearsed, err := f.rehearse(source)
	require.NoError(f.t, err)
	clear(rehearsed.Evidence.Durations)
	for _, index := range slowIndexes {
		rehearsed.Evidence.Durations[index] = 10 * generousLimits.FenceTimeout
		if index < min(len(rehearsed.Program.File.Statements), len(rehearsed.Evidence.Rewrites)) {
			rehearsed.Evidence.Rewrites[index].KeyedDuration = rehearsed.Evidence.Durations[index]
		}
	}
	_, err = f.store.Submit(ctx, store.Submission{Submitter: "test", Role: installtest.AppRole, IdempotencyKey: pgtest.NewName("key"), Source: source})
	require.NoError(f.t, err)
	jobs, err := f.store.ClaimRehearsals(ctx, "server", nil, 1, time.Hour)
	require.NoError(f.t, err)
	require.NoError(f.t, f.store.Update(ctx, jobs[0].Lease, store.Update{State: model.StateLanding}))
	return landing.Request{
		Lease: jobs[0].Lease, Role: installtest.AppRole, File: rehearsed.Program.File,
		AuthorResult: rehearsed.Result, AuthorEvidence: &rehearsed.Evidence, Evidence: &rehearsed.Evidence,
	}
}

func (f *fixture) land(request landing.Request) (landing.Outcome, error) {
	return f.attemptUntilVerdict(f.lander.NewLanding(request))
}

// attemptUntilVerdict makes attempts until one ends with something other than contention.
func (f *fixture) attemptUntilVerdict(current *landing.Landing) (landing.Outcome, error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	defer cancel()
	for {
		outcome, err := current.Attempt(ctx)
		if _, isContention := errors.AsType[*landing.ContentionError](err); !isContention && !errors.Is(err, execution.ErrSchemaChanged) {
			return outcome, err
		}
	}
}

func (f *fixture) requireLanded(request landing.Request) model.Proposal {
	f.t.Helper()
	_, err := f.land(request)
	require.NoError(f.t, err)
	_, err = f.store.Confirm(f.t.Context(), request.Lease.ProposalID)
	require.NoError(f.t, err)
	landed, err := f.store.GetProposal(f.t.Context(), request.Lease.ProposalID)
	require.NoError(f.t, err)
	require.Equal(f.t, model.StateLanded, landed.State)
	return landed
}

// requireRefused also requires that the attempt changed nothing.
func (f *fixture) requireRefused(request landing.Request, reason model.Reason) model.Refusal {
	f.t.Helper()
	before := f.dumpRows()
	_, err := f.land(request)
	refusal := requireRefusal(f.t, err, reason)
	require.Equal(f.t, before, f.dumpRows())
	return refusal
}

func requireRefusal(t testing.TB, err error, reason model.Reason) model.Refusal {
	t.Helper()
	var refusal *model.Refusal
	require.ErrorAs(t, err, &refusal)
	require.Equal(t, reason, refusal.Reason, refusal.Message)
	return *refusal
}

func (f *fixture) dumpRows() string {
	f.t.Helper()
	return f.queryText(`SELECT concat_ws(' ', (SELECT array_agg(a ORDER BY id) FROM accounts a), (SELECT array_agg(l ORDER BY id) FROM ledger l),
		(SELECT array_agg(n ORDER BY n) FROM notes n), (SELECT count(*) FROM pgland.effects), (SELECT count(*) FROM pgland.verdicts))`)
}

func (f *fixture) write(sql string) {
	f.t.Helper()
	_, err := f.customer.Exec(f.t.Context(), sql)
	require.NoError(f.t, err)
}

// queryText returns a query's single value, as the superuser.
func (f *fixture) queryText(sql string) (text string) {
	f.t.Helper()
	connection := f.Connect(f.t)
	if strings.Contains(sql, "decrypted_effects") {
		installtest.DecryptEffects(f.t, connection)
	}
	require.NoError(f.t, connection.QueryRow(f.t.Context(), `SELECT (`+sql+`)::text`).Scan(&text))
	require.NoError(f.t, connection.Close(f.t.Context()))
	return text
}

// startPausedAttempt starts an attempt of a proposal that calls pause(), and
// returns once it waits there. Closing pauser, a superuser's connection, lets it continue.
func (f *fixture) startPausedAttempt(request landing.Request, pauser *pgx.Conn) <-chan error {
	f.t.Helper()
	_, err := pauser.Exec(f.t.Context(), `SELECT pg_advisory_lock(1)`)
	require.NoError(f.t, err)
	finished := make(chan error, 1)
	var attemptTask sync.WaitGroup
	f.t.Cleanup(attemptTask.Wait) // The attempt of a failed test must end before the fixture closes its connections.
	attemptTask.Go(func() {
		err := panics.Call(func() error {
			_, err := f.lander.NewLanding(request).Attempt(f.t.Context())
			return err
		})
		if recovered := panics.Find(err); recovered != nil {
			f.t.Errorf("%v\n%s", recovered, recovered.Stack)
		}
		finished <- err
	})
	for isWaiting := false; !isWaiting; time.Sleep(time.Millisecond) {
		if len(finished) > 0 {
			require.FailNow(f.t, "the attempt ended before the pause", "%v", <-finished)
		}
		require.NoError(f.t, pauser.QueryRow(f.t.Context(), `
			SELECT EXISTS (SELECT FROM pg_stat_activity JOIN pg_locks USING (pid)
			  WHERE datname = current_database() AND application_name = $1 AND locktype = 'advisory' AND (classid, objid) = (0, 1) AND NOT granted)`,
			landing.ApplicationName).Scan(&isWaiting))
	}
	return finished
}
