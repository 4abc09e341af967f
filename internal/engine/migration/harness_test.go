package migration_test

import (
	"context"
	"log/slog"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/cluster/primaryload"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/engine/fence"
	"github.com/pgland/pgland/internal/engine/migration"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/sql/schemastep"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

const (
	directive = "-- pgland:migration\n"
	schemaSQL = `
		CREATE TYPE state AS ENUM ('open', 'closed');
		CREATE DOMAIN positive AS int CHECK (VALUE > 0);
		CREATE TABLE plans (id int PRIMARY KEY, name text);
		CREATE TABLE accounts (id int PRIMARY KEY, balance int, kind varchar(10), state state, plan_id int, CONSTRAINT known_kind CHECK (kind IN ('a', 'b')));
		CREATE TABLE events (id int, account_id int, amount int);
		CREATE TABLE ledger (id int, day int, account_id int, amount int) PARTITION BY RANGE (day);
		CREATE TABLE ledger_1 PARTITION OF ledger FOR VALUES FROM (0) TO (5);
		CREATE TABLE ledger_2 PARTITION OF ledger FOR VALUES FROM (5) TO (10) PARTITION BY RANGE (day);
		CREATE TABLE ledger_2_a PARTITION OF ledger_2 FOR VALUES FROM (5) TO (10);
		CREATE SCHEMA "Other";
		CREATE TABLE "Other"."Odd ""name""" ("select" int, "B c" text);
		INSERT INTO plans VALUES (1, 'free'), (2, 'paid');
		INSERT INTO accounts SELECT id, 100, 'a', 'open', 1 FROM generate_series(1, 50) id;
		INSERT INTO events SELECT id, id, id FROM generate_series(1, 50) id;
		INSERT INTO ledger SELECT id, id % 10, id, id FROM generate_series(1, 50) id;
		INSERT INTO "Other"."Odd ""name""" VALUES (1, 'x')`
)

// fixture has two equal databases. Steps are planned on branch, and land on primary.
type fixture struct {
	t       *testing.T
	branch  *installtest.Database
	primary *installtest.Database
	admin   *pgx.Conn
	lander  *migration.Lander
}

func newFixture(t *testing.T) *fixture {
	t.Helper()
	t.Parallel()
	f := &fixture{t: t, branch: installtest.NewDatabase(t, schemaSQL), primary: installtest.NewDatabase(t, schemaSQL)}
	f.admin = f.primary.Connect(t)
	pool, err := primary.Connect(t.Context(), f.primary.ServiceURL, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(pool.Close)
	fences := fence.NewRunner(fence.Options{Limits: fence.Limits{FenceTimeout: time.Second, FenceShare: 1, TransactionTimeout: time.Minute}, Database: pool})
	t.Cleanup(fences.Close)
	load := primaryload.NewMonitor(pool, primaryload.Limits{MaxReplicationLag: time.Hour, MaxSchedulingDelay: time.Hour})
	stopped := make(chan struct{})
	t.Cleanup(func() { <-stopped })
	go func() {
		defer close(stopped)
		for clock.Sleep(t.Context(), primaryload.SampleInterval) == nil {
			_ = load.Observe(t.Context(), true)
		}
	}()
	f.lander = &migration.Lander{Pool: pool, Fences: fences, Load: load, ContentionTimeout: time.Minute}
	return f
}

func (f *fixture) newRehearser() *migration.Rehearser {
	config, err := pgx.ParseConfig(f.branch.RunnerURL)
	require.NoError(f.t, err)
	return &migration.Rehearser{Config: config, Role: installtest.AppRole, ProposalID: pgtest.NewName("p")}
}

func (f *fixture) parseMigration(sql string) *proposal.Migration {
	f.t.Helper()
	file, err := proposal.Parse([]byte(directive + sql))
	require.NoError(f.t, err, sql)
	return file.Migration
}

// planStep returns the only step of sql.
func (f *fixture) planStep(sql string) schemastep.Step {
	f.t.Helper()
	steps, err := f.newRehearser().Apply(f.t.Context(), f.parseMigration(sql).Sections[0].SchemaStatements)
	require.NoError(f.t, err)
	require.Len(f.t, steps, 1)
	return steps[0]
}

// newRequest stores a leased part for step.
func (f *fixture) newRequest(step schemastep.Step) migration.Request {
	f.t.Helper()
	id := pgtest.NewName("p")
	_, err := f.admin.Exec(f.t.Context(), `
		INSERT INTO pgland.proposals (id, submitter, idempotency_key, role_name, title, encrypted_source, source_hash, min_lsn, deadline, state, strategy, lease_token)
		VALUES ($1, 'alice', $1, 'app', '', '', '', '0/0', 'infinity', 'landing', 'schema', 1)`, id)
	require.NoError(f.t, err)
	return migration.Request{
		Lease: store.Lease{ProposalID: id, Token: 1}, Role: installtest.AppRole, Step: step,
		ReportProgress: func(context.Context, string, *model.Attempt) error { return nil },
	}
}

// landMigration runs the data change with psql, on both databases.
func (f *fixture) landMigration(sql string) (steps []schemastep.Step) {
	f.t.Helper()
	parsed := f.parseMigration(sql)
	rehearser := f.newRehearser()
	for _, section := range parsed.Sections {
		planned, err := rehearser.Apply(f.t.Context(), section.SchemaStatements)
		require.NoError(f.t, err, sql)
		for _, step := range planned {
			require.NoError(f.t, f.lander.Land(f.t.Context(), f.newRequest(step)), sql)
		}
		steps = append(steps, planned...)
		require.NoError(f.t, rehearser.CheckChange(section.BlockStatements), sql)
		runPsql(f.t, f.branch, section.ChangeSource)
		runPsql(f.t, f.primary, section.ChangeSource)
	}
	return steps
}

func runPsql(t *testing.T, database *installtest.Database, script string) {
	t.Helper()
	if script == "" {
		return
	}
	command := exec.CommandContext(t.Context(), database.Instance.Binaries.GetPath("psql"), "--no-psqlrc", "--set=ON_ERROR_STOP=1", "--dbname="+database.AppURL)
	command.Stdin = strings.NewReader(script)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s\n%s", script, output)
}

// dumpDatabase returns the application's schema and rows, with pgland's triggers and publications.
func dumpDatabase(t *testing.T, database *installtest.Database) string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), database.Instance.Binaries.GetPath("pg_dump"),
		"--exclude-schema=pgland*", "--restrict-key=test", "--dbname="+database.AdminURL).CombinedOutput()
	require.NoError(t, err, "%s", output)
	// The physical order of updated rows depends on when their pages were pruned.
	lines := strings.Split(string(output), "\n")
	for index, line := range lines {
		if strings.HasPrefix(line, "COPY ") && strings.HasSuffix(line, " FROM stdin;") {
			rows := lines[index+1:]
			slices.Sort(rows[:slices.Index(rows, `\.`)])
		}
	}
	return strings.Join(lines, "\n")
}
