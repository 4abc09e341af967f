package migration_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

func requireRefusal(t *testing.T, err error, reason model.Reason) *model.Refusal {
	t.Helper()
	refusal, isRefusal := errors.AsType[*model.Refusal](err)
	require.True(t, isRefusal, "%v", err)
	require.Equal(t, reason, refusal.Reason, refusal.Message)
	return refusal
}

func TestRehearsalRefusesAStatementWithItsLine(t *testing.T) {
	f := newFixture(t)
	f.branch.Exec(t, `CREATE TABLE foreign_owned (id int); GRANT ALL ON foreign_owned TO app`)
	initial := dumpDatabase(t, f.branch)
	for sql, message := range map[string]string{
		`ALTER TABLE accounts ADD token uuid DEFAULT gen_random_uuid()`: "volatile function gen_random_uuid",
		`ALTER TABLE accounts ADD level positive DEFAULT 1`:             "would rewrite the table public.accounts",
		`ALTER TABLE plans DROP CONSTRAINT plans_pkey`:                  "would remove plans_pkey",
		`ALTER TABLE accounts ALTER balance TYPE bigint`:                "would rewrite the table public.accounts",
		`ALTER TABLE accounts ALTER kind TYPE text`:                     "while it verifies a constraint",
		`DROP TABLE IF EXISTS events`:                                   "would remove public.events",
		`REVOKE USAGE ON TYPE positive FROM PUBLIC`:                     "privileges on public.positive",
		`GRANT SELECT ON accounts TO PUBLIC`:                            "privileges on public.accounts",
		`GRANT SELECT (balance) ON accounts TO PUBLIC`:                  "privileges on balance of public.accounts",
		`ALTER TABLE foreign_owned ADD note text`:                       "must be owner",
		`ALTER TABLE accounts ADD CHECK (balance < 0)`:                  "is violated by some row",
	} {
		_, err := f.newRehearser().Apply(t.Context(), f.parseMigration("\n" + sql).Sections[0].SchemaStatements)
		refusal, isRefusal := errors.AsType[*model.Refusal](err)
		require.True(t, isRefusal, "%s: %v", sql, err)
		require.Contains(t, refusal.Message, message)
		require.Equal(t, 3, refusal.Line)
	}
	require.Equal(t, initial, dumpDatabase(t, f.branch))
}

func TestRehearsalRefusesStepsThatDifferFromTheStatement(t *testing.T) {
	f := newFixture(t)
	f.branch.Exec(t, `
		CREATE FUNCTION react() RETURNS event_trigger LANGUAGE plpgsql SET event_triggers = off AS $$ BEGIN
		  IF current_query() LIKE '%VALIDATE%' THEN ALTER TABLE public.plans ALTER name SET DEFAULT 'x'; END IF;
		  IF TG_TAG = 'CREATE INDEX' THEN DELETE FROM public.events; END IF;
		END $$ SECURITY DEFINER;
		CREATE EVENT TRIGGER react ON ddl_command_end EXECUTE FUNCTION react()`)
	_, err := f.newRehearser().Apply(t.Context(), f.parseMigration(`ALTER TABLE accounts ADD CHECK (balance > 0)`).Sections[0].SchemaStatements)
	require.Contains(t, requireRefusal(t, err, model.ReasonUnsupported).Message, "another schema: name of public.plans")
	_, err = f.newRehearser().Apply(t.Context(), f.parseMigration(`CREATE INDEX ON accounts (balance)`).Sections[0].SchemaStatements)
	require.Contains(t, requireRefusal(t, err, model.ReasonUnsupported).Message, "it writes rows")
}

func TestFencedStatementsScanNoTable(t *testing.T) {
	f := newFixture(t)
	steps, err := f.newRehearser().Apply(t.Context(), f.parseMigration(`
		ALTER TABLE accounts ADD code int UNIQUE CHECK (code > 0) REFERENCES plans, ALTER balance SET NOT NULL;
		ALTER TABLE ledger ADD PRIMARY KEY (id, day), ADD FOREIGN KEY (account_id) REFERENCES accounts, ADD CHECK (amount > 0);
		CREATE INDEX ON ledger (amount)`).Sections[0].SchemaStatements)
	require.NoError(t, err)
	const countScansSQL = `SELECT sum(seq_scan + coalesce(idx_scan, 0))::int FROM pg_stat_xact_user_tables WHERE schemaname = 'public'`
	runTransaction := func(statements []string) {
		pgtest.Execute(t, f.admin, "BEGIN")
		scanCount := pgtest.QueryValue[int](t, f.admin, countScansSQL)
		pgtest.Execute(t, f.admin, strings.Join(statements, ";"))
		require.Equal(t, scanCount, pgtest.QueryValue[int](t, f.admin, countScansSQL), statements)
		pgtest.Execute(t, f.admin, "COMMIT")
	}
	for _, step := range steps {
		for _, build := range step.Builds {
			runTransaction(build.Add.Statements)
			pgtest.Execute(t, f.admin, build.Scan)
		}
		runTransaction(step.Commit.Statements)
	}
}

func TestRefusedStepLeavesNothing(t *testing.T) {
	f := newFixture(t)
	f.primary.Exec(t, `INSERT INTO ledger VALUES (9, 9, 999, NULL); ALTER TABLE accounts ADD CONSTRAINT taken CHECK (id > 0) NOT VALID; CREATE INDEX taken ON plans (name)`)
	initial := dumpDatabase(t, f.primary)
	for sql, code := range map[string]string{
		`ALTER TABLE ledger ALTER amount SET NOT NULL`:                        pgerrcode.CheckViolation,
		`ALTER TABLE ledger ADD FOREIGN KEY (account_id) REFERENCES accounts`: pgerrcode.ForeignKeyViolation,
		`ALTER TABLE ledger ADD UNIQUE (id, day)`:                             pgerrcode.UniqueViolation,
		`ALTER TABLE accounts ADD CONSTRAINT taken CHECK (balance > 0)`:       "",
		`CREATE INDEX taken ON accounts (balance)`:                            "",
	} {
		f.branch = installtest.NewDatabase(t, schemaSQL) // The primary has none of the earlier steps.
		request := f.newRequest(f.planStep(sql))
		reason := model.ReasonSQLError
		if code == "" { // The name was free in the rehearsal.
			reason = model.ReasonDrift
		}
		require.Equal(t, code, requireRefusal(t, f.lander.Land(t.Context(), request), reason).SQLState, sql)
		require.NoError(t, f.lander.CleanUp(t.Context(), request))
		require.Equal(t, initial, dumpDatabase(t, f.primary), sql)
		require.Zero(t, pgtest.QueryValue[int](t, f.admin, `SELECT count(*) FROM pg_index WHERE NOT indisvalid`), sql)
	}
	require.Zero(t, pgtest.QueryValue[int](t, f.admin, `SELECT count(*) FROM pgland.verdicts`))
}

func TestStepCommitsOnlyUnderItsLeaseAndOnlyOnce(t *testing.T) {
	f := newFixture(t)
	request := f.newRequest(f.planStep(`ALTER TABLE accounts ADD CHECK (balance > 0)`))
	outdated := request
	outdated.Token = 0
	require.ErrorIs(t, f.lander.Land(t.Context(), outdated), store.ErrLeaseLost)
	f.primary.Exec(t, `UPDATE pgland.proposals SET land_at = now() + interval '1 day'`)
	require.Equal(t, sqlstate.Held, sqlstate.GetCode(f.lander.Land(t.Context(), request)))
	require.NotContains(t, dumpDatabase(t, f.primary), "accounts_balance_check")
	f.primary.Exec(t, `UPDATE pgland.proposals SET land_at = NULL`)
	require.NoError(t, f.lander.Land(t.Context(), request))
	landed := dumpDatabase(t, f.primary)
	require.NotContains(t, landed, "COMMENT ON CONSTRAINT")
	require.NoError(t, f.lander.CleanUp(t.Context(), request))
	require.Equal(t, landed, dumpDatabase(t, f.primary))
	require.Equal(t, 1, pgtest.QueryValue[int](t, f.admin, `SELECT count(*) FROM pgland.verdicts`))
}

func TestStepYieldsToACustomerBehindAReader(t *testing.T) {
	f := newFixture(t)
	request := f.newRequest(f.planStep(`ALTER TABLE accounts ADD note text`))
	reader := f.primary.Connect(t)
	pgtest.Execute(t, reader, `BEGIN; SELECT FROM accounts`)
	landed := make(chan error)
	go func() { landed <- f.lander.Land(t.Context(), request) }()
	pgtest.WaitUntilTrue(t, f.admin, `SELECT EXISTS (SELECT FROM pg_locks WHERE relation = 'accounts'::regclass AND NOT granted)`)
	pgtest.Execute(t, f.admin, `UPDATE accounts SET balance = 1 WHERE id = 1`)
	pgtest.Execute(t, reader, `COMMIT`)
	require.NoError(t, pgtest.ReceiveValue(t, landed))
}

func TestScanIsCancelledWhileCustomersQueueForARow(t *testing.T) {
	const waiterCount = 8
	f := newFixture(t)
	request := f.newRequest(f.planStep(`CREATE INDEX by_balance ON accounts (balance)`))
	holder := f.primary.Connect(t) // The build waits for its transaction.
	pgtest.Execute(t, holder, `BEGIN; UPDATE accounts SET balance = 1 WHERE id = 1`)
	details := make(chan string, 100)
	request.ReportProgress = func(_ context.Context, _ string, failed *model.Attempt) error {
		if failed != nil {
			details <- failed.Detail
		}
		return nil
	}
	landed := make(chan error)
	go func() { landed <- f.lander.Land(t.Context(), request) }()
	const isBuildingSQL = `EXISTS (SELECT FROM pg_stat_progress_create_index WHERE datname = current_database())`
	pgtest.WaitUntilTrue(t, f.admin, `SELECT `+isBuildingSQL)
	var waiters sync.WaitGroup
	var isStopped atomic.Bool
	for range waiterCount {
		waiter := f.primary.Connect(t)
		waiters.Go(func() {
			for !isStopped.Load() && t.Context().Err() == nil {
				_, _ = waiter.Exec(t.Context(), `UPDATE plans SET name = name WHERE id = 1; SELECT pg_sleep(0.002)`)
			}
		})
	}
	pgtest.WaitUntilTrue(t, f.admin, `SELECT NOT `+isBuildingSQL)
	pgtest.Execute(t, holder, `COMMIT`)
	isStopped.Store(true)
	waiters.Wait()
	require.Contains(t, pgtest.ReceiveValue(t, details), "its scan was cancelled")
	require.NoError(t, pgtest.ReceiveValue(t, landed))
	require.Equal(t, "accounts_pkey by_balance", pgtest.QueryValue[string](t, f.admin,
		`SELECT string_agg(indexrelid::regclass::text, ' ' ORDER BY indexrelid) FROM pg_index WHERE indrelid = 'accounts'::regclass`))
}

func TestOnlyANewRunnerSessionCanBecomeASchemaSession(t *testing.T) {
	f := newFixture(t)
	application := pgtest.Connect(t, f.primary.AppURL)
	runner := pgtest.Connect(t, f.primary.RunnerURL)
	_, err := application.Exec(t.Context(), `SELECT pgland.begin_schema_session($1)`, "secret")
	require.Equal(t, pgerrcode.InsufficientPrivilege, sqlstate.GetCode(err))
	_, err = application.Exec(t.Context(), `SELECT pgland.prepare_schema_verdict('secret', 'id', 1)`)
	require.Equal(t, pgerrcode.InsufficientPrivilege, sqlstate.GetCode(err))
	pgtest.Execute(t, runner, `BEGIN; SELECT pg_current_xact_id()`)
	_, err = runner.Exec(t.Context(), `SELECT pgland.begin_schema_session($1)`, "secret")
	require.Equal(t, pgerrcode.InsufficientPrivilege, sqlstate.GetCode(err))
}

func TestSchemaSessionRunsNoFunctionOfTheFile(t *testing.T) {
	f := newFixture(t)
	runPsql(t, f.branch, `CREATE FUNCTION fold(text) RETURNS text IMMUTABLE RETURN lower($1); CREATE INDEX ON plans (fold(name))`)
	const definition = "CREATE OR REPLACE FUNCTION score(accounts) RETURNS int IMMUTABLE RETURN 1;\n"
	for sql, message := range map[string]string{
		`CREATE OR REPLACE FUNCTION fold(text) RETURNS text IMMUTABLE RETURN upper($1)`: "index public.plans_fold_idx relies on",
		`CREATE EXTENSION IF NOT EXISTS citext`:                                         "citext is not installed",
		definition + `CREATE INDEX ON accounts ((accounts.score))`:                      "would evaluate score",
		definition + `ALTER TABLE plans ADD CHECK (fold(name) <> '')`:                   "would evaluate fold",
	} {
		_, err := f.newRehearser().Apply(t.Context(), f.parseMigration(sql).Sections[0].SchemaStatements)
		require.Contains(t, requireRefusal(t, err, model.ReasonUnsupported).Message, message)
	}
}

func TestRenamedObjectIsStillTheExistingOne(t *testing.T) {
	f := newFixture(t)
	rehearser := f.newRehearser()
	_, err := rehearser.Apply(t.Context(), f.parseMigration(`ALTER TABLE plans RENAME TO offers; ALTER TABLE offers RENAME name TO label`).Sections[0].SchemaStatements)
	require.NoError(t, err)
	require.Equal(t, []string{"public.offers", "public.plans"}, rehearser.ChangedTables)

	// The rows of a new child are rows of its ancestors.
	for _, name := range []string{"offers", "child_of_offers"} {
		rehearser.ChangedTables = nil
		_, err = rehearser.Apply(t.Context(), f.parseMigration(fmt.Sprintf(`CREATE TABLE child_of_%s () INHERITS (%[1]s)`, name)).Sections[0].SchemaStatements)
		require.NoError(t, err)
		require.Subset(t, rehearser.ChangedTables, []string{"public.offers", "public.child_of_" + name})
	}
	for _, sql := range []string{`GRANT SELECT ON offers TO PUBLIC`, `GRANT SELECT (label) ON offers TO PUBLIC`} {
		_, err = rehearser.Apply(t.Context(), f.parseMigration(sql).Sections[0].SchemaStatements)
		require.Contains(t, requireRefusal(t, err, model.ReasonUnsupported).Message, "would change the privileges")
	}
}

// A step that held a weaker lock on the table while it waits would make PostgreSQL fail the reader at once.
func TestReaderWinsTheDeadlockWithAStep(t *testing.T) {
	const triggerSQL = `CREATE TRIGGER skip_equal BEFORE UPDATE ON plans FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();`
	for name, test := range map[string]struct{ stepSQL, readerSQL string }{
		"lock":                  {`ALTER TABLE plans ADD note text`, `LOCK plans`},
		"write beside two":      {`BEGIN; ` + triggerSQL + `ALTER TABLE plans ADD note text; COMMIT`, `UPDATE plans SET name = 'basic' WHERE id = 1`},
		"dropped trigger":       {`DROP TRIGGER keep_row ON plans`, `LOCK plans`},
		"lock beside a new key": {`ALTER TABLE plans ADD UNIQUE (name)`, `LOCK plans`},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.runPsqlOnBoth(strings.Replace(triggerSQL, "skip_equal", "keep_row", 1))
			request := f.newRequest(f.planStep(test.stepSQL))
			reader := pgtest.Connect(t, f.primary.AppURL)
			pgtest.Execute(t, reader, `BEGIN; SELECT FROM plans`)
			landed := make(chan error, 1)
			go func() { landed <- f.lander.Land(t.Context(), request) }()
			f.waitForLockRequest()
			_, err := reader.Exec(t.Context(), test.readerSQL)
			pgtest.Execute(t, reader, `ROLLBACK`)
			require.NoError(t, <-landed)
			require.NoError(t, err)
		})
	}
}

// waitForLockRequest returns once a session waits for a lock on plans.
func (f *fixture) waitForLockRequest() {
	for !pgtest.QueryValue[bool](f.t, f.admin, `SELECT EXISTS (SELECT FROM pg_locks WHERE relation = 'plans'::regclass AND NOT granted
		AND database = (SELECT oid FROM pg_database WHERE datname = current_database()))`) {
		time.Sleep(time.Millisecond)
	}
}

// The reader alters the table after the step has verified it, and before the step gets its lock.
func TestStepIsRefusedForAChangeWhileItWaits(t *testing.T) {
	for _, readerSQL := range []string{
		`ALTER TABLE plans RENAME name TO title; ALTER TABLE plans ADD name int`,
		`ALTER TABLE plans RENAME TO old_plans; CREATE TABLE plans (id int, name int)`,
	} {
		t.Run(readerSQL, func(t *testing.T) {
			f := newFixture(t)
			request := f.newRequest(f.planStep(`ALTER TABLE plans RENAME name TO label`))
			reader := pgtest.Connect(t, f.primary.AppURL)
			pgtest.Execute(t, reader, `BEGIN; SELECT FROM plans`)
			landed := make(chan error, 1)
			go func() { landed <- f.lander.Land(t.Context(), request) }()
			f.waitForLockRequest()
			pgtest.Execute(t, reader, readerSQL+`; COMMIT`)
			require.Contains(t, requireRefusal(t, <-landed, model.ReasonDrift).Message, "plans")
		})
	}
}

// The reader's snapshot keeps the index ready but invalid. PostgreSQL enforces a unique one then, and does not use it as an arbiter.
func TestImpliedUniqueBuildFailsNoUpsert(t *testing.T) {
	const upsertSQL = `INSERT INTO events VALUES (extract(epoch FROM clock_timestamp())::numeric * 500 % 1000000000, 1, 1)
		ON CONFLICT (id) WHERE amount > 0 DO UPDATE SET account_id = events.account_id + 1`
	for name, sql := range map[string]string{
		"stricter predicate": `CREATE UNIQUE INDEX by_active_id ON events (id) WHERE amount > 0`,
		"constraint":         `ALTER TABLE events ADD UNIQUE (id)`,
		"replacement":        `BEGIN; DROP INDEX by_id; CREATE UNIQUE INDEX by_id ON events (id) WHERE amount > 0; COMMIT`,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.runPsqlOnBoth(`CREATE UNIQUE INDEX by_id ON events (id)`)
			request := f.newRequest(f.planStep(sql))
			reader := pgtest.Connect(t, f.primary.AppURL)
			pgtest.Execute(t, reader, `BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1`)
			landed := make(chan error, 1)
			go func() { landed <- f.lander.Land(t.Context(), request) }()
			for !pgtest.QueryValue[bool](t, f.admin, `SELECT EXISTS (SELECT FROM pgland.list_step_builds() JOIN pg_index ON indexrelid = object_oid WHERE indisready)`) {
				time.Sleep(10 * time.Millisecond)
			}
			var customers errgroup.Group
			var hasLanded atomic.Bool
			for range 4 {
				customer := pgtest.Connect(t, f.primary.AppURL)
				pgtest.Execute(t, customer, `SET synchronous_commit = off`)
				customers.Go(func() (err error) {
					for err == nil && !hasLanded.Load() {
						_, err = customer.Exec(t.Context(), upsertSQL)
					}
					return err
				})
			}
			time.Sleep(2 * time.Second)
			pgtest.Execute(t, reader, `COMMIT`)
			err := <-landed
			hasLanded.Store(true)
			require.NoError(t, errors.Join(err, customers.Wait()))
			if name != "replacement" {
				pgtest.Execute(t, reader, `DROP INDEX by_id`)
			}
			_, err = reader.Exec(t.Context(), `INSERT INTO events VALUES (1, 1, 1)`)
			require.Equal(t, pgerrcode.UniqueViolation, sqlstate.GetCode(err))
		})
	}
}

func TestImpliedUniqueIndexLandsBesideAnOpenReader(t *testing.T) {
	f := newFixture(t)
	f.lander.ContentionTimeout = 10 * time.Second
	f.runPsqlOnBoth(`CREATE UNIQUE INDEX by_id ON events (id)`)
	request := f.newRequest(f.planStep(`CREATE UNIQUE INDEX CONCURRENTLY by_active_id ON events (id) WHERE amount > 0`))
	reader := pgtest.Connect(t, f.primary.AppURL)
	pgtest.Execute(t, reader, `BEGIN; SELECT FROM events WHERE id = 1 AND amount > 0`)
	require.NoError(t, f.lander.Land(t.Context(), request))
	_, err := reader.Exec(t.Context(), `DROP INDEX by_id; INSERT INTO events VALUES (1, 1, 1)`)
	require.ErrorContains(t, err, "by_active_id")
}

// The changed function fails the step unless it still has the advisory lock of its table at its verdict.
func TestStepKeepsItsTableAfterAProofOfItsCode(t *testing.T) {
	f := newFixture(t)
	f.runPsqlOnBoth(`CREATE FUNCTION is_valid(id int) RETURNS boolean IMMUTABLE LANGUAGE sql RETURN id IS NOT NULL`)
	request := f.newRequest(f.planStep(`ALTER TABLE plans ADD CHECK (is_valid(id))`))
	f.primary.Exec(t, `SET event_triggers = off;
		UPDATE pg_proc SET prosrc = replace(prosrc, 'BEGIN', 'BEGIN ASSERT EXISTS (SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND classid = 1885826173);')
		WHERE oid = 'pgland.insert_schema_verdict'::regproc`)
	request.ReportProgress = func(_ context.Context, _ string, failed *model.Attempt) error {
		if failed != nil && strings.Contains(failed.Detail, "assertion") {
			return errors.New(failed.Detail)
		}
		return nil
	}
	require.NoError(t, f.lander.Land(t.Context(), request))
}

// The table's name is also that of its row type, which has no code.
func TestPlainValidationDoesNotWaitForAnUnrelatedFunction(t *testing.T) {
	f := newFixture(t)
	request := f.newRequest(f.planStep(`ALTER TABLE plans ADD CHECK (id IS NOT NULL)`))
	customer := pgtest.Connect(t, f.primary.AppURL)
	pgtest.Execute(t, customer, `BEGIN; CREATE FUNCTION pg_temp.get_one() RETURNS int LANGUAGE sql RETURN 1`)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	require.NoError(t, f.lander.Land(ctx, request))
}
