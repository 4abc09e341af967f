package bench

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/internal/testing/workload"
)

const (
	fenceLoadRate         = 10_000
	fenceAccountCount     = 40_000
	fenceBusyAccountCount = 100
	fenceInterval         = 100 * time.Millisecond
	fenceWarmup           = 2 * time.Second

	// Each fence is one statement, so statement_timeout covers waiting and holding.
	fenceSettingsSQL = `SET statement_timeout = '25ms'; SET deadlock_timeout = '2ms'; SET synchronous_commit = off`
	fenceFunctionSQL = `
		CREATE FUNCTION take_fence(target_id bigint) RETURNS void LANGUAGE plpgsql AS $$
		BEGIN
		  %s;
		  PERFORM credit_account(target_id, 1, 'fence');
		END $$`
	lockAccountSQL = `PERFORM FROM accounts WHERE id = target_id FOR NO KEY UPDATE`
)

// fenceMechanism keeps customers from committing writes to accounts and ledger.
type fenceMechanism struct {
	name           string
	installsPgland bool
	setupSQL       string
	lockSQL        string
}

var fenceMechanisms = []fenceMechanism{
	// The control: it protects no predicate.
	{name: "row_lock", lockSQL: lockAccountSQL},
	{name: "lock_table", lockSQL: `LOCK accounts, ledger IN SHARE ROW EXCLUSIVE MODE`},
	{name: "statement_gate", lockSQL: `LOCK gate IN EXCLUSIVE MODE`, setupSQL: `
		CREATE TABLE gate ();
		CREATE FUNCTION pass_gate() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN LOCK gate IN ROW SHARE MODE; RETURN NULL; END';
		CREATE TRIGGER pass_gate BEFORE INSERT OR UPDATE OR DELETE ON accounts EXECUTE FUNCTION pass_gate();
		CREATE TRIGGER pass_gate BEFORE INSERT OR UPDATE OR DELETE ON ledger EXECUTE FUNCTION pass_gate()`},
	{name: "commit_gate", installsPgland: true, lockSQL: lockAccountSQL + `; LOCK pgland.gate IN EXCLUSIVE MODE`},
}

// BenchmarkFence compares the candidate fences for predicates under the
// customers' load. One iteration is one attempt to credit a busy account inside
// a fence. Use -benchtime 100x, which spans one of the load's one-second
// transactions. journal/commit-gate.md has the results.
//
// A manual vacuum, like one that prevents wraparound, never yields its lock.
// PostgreSQL cancels an automatic one that blocks another session. Both are
// throttled, so that one pass over accounts spans many attempts.
func BenchmarkFence(b *testing.B) {
	for _, vacuumMode := range []string{"none", "manual", "automatic"} {
		for _, mechanism := range fenceMechanisms {
			b.Run("vacuum="+vacuumMode+"/"+mechanism.name, func(b *testing.B) { measureFence(b, mechanism, vacuumMode) })
		}
	}
}

func createFenceDatabase(b *testing.B, mechanism fenceMechanism, vacuumMode string) (*pgtest.Database, workload.Layout) {
	database := pgtest.NewCluster(b, 2, postgres.Settings{"autovacuum": "off", "autovacuum_naptime": "1s"}).Primary.Database
	layout, err := workload.CreateDataset(b.Context(), database.URL, workload.DatasetOptions{AccountCount: fenceAccountCount, Parallelism: 2})
	require.NoError(b, err)
	database.Exec(b, mechanism.setupSQL+";"+fmt.Sprintf(fenceFunctionSQL, mechanism.lockSQL))
	if mechanism.installsPgland {
		_, err := install.Install(b.Context(), database.URL, install.Options{})
		require.NoError(b, err)
	}
	if vacuumMode == "automatic" {
		database.Exec(b, `ALTER TABLE accounts SET (autovacuum_vacuum_threshold = 0, autovacuum_vacuum_scale_factor = 0,
			autovacuum_vacuum_cost_delay = 10, autovacuum_vacuum_cost_limit = 5, autovacuum_analyze_threshold = 2000000000)`)
		database.Exec(b, `ALTER SYSTEM SET autovacuum = on`)
		database.Exec(b, `SELECT pg_reload_conf()`)
	}
	return database, layout
}

// startManualVacuum vacuums accounts repeatedly until the benchmark ends.
func startManualVacuum(b *testing.B, database *pgtest.Database) {
	connection := database.Connect(b)
	var worker sync.WaitGroup
	b.Cleanup(worker.Wait)
	worker.Go(func() {
		_, err := connection.Exec(b.Context(), `SET vacuum_cost_delay = 10; SET vacuum_cost_limit = 5`)
		for err == nil {
			_, err = connection.Exec(b.Context(), `VACUUM (TRUNCATE false) accounts`)
		}
		if !errors.Is(b.Context().Err(), context.Canceled) {
			b.Errorf("vacuum accounts: %v", err)
		}
	})
}

func measureFence(b *testing.B, mechanism fenceMechanism, vacuumMode string) {
	ctx := b.Context()
	database, layout := createFenceDatabase(b, mechanism, vacuumMode)
	landing, observer := database.Connect(b), database.Connect(b)
	_, err := landing.Exec(ctx, fenceSettingsSQL)
	require.NoError(b, err)
	countVacuums := func() (count float64) {
		require.NoError(b, observer.QueryRow(ctx,
			`SELECT vacuum_count + autovacuum_count FROM pg_stat_user_tables WHERE relname = 'accounts'`).Scan(&count))
		return count
	}

	load, err := workload.StartLoad(ctx, workload.LoadOptions{DatabaseURL: database.URL, Rate: fenceLoadRate})
	require.NoError(b, err)
	defer load.Stop()
	if vacuumMode == "manual" {
		startManualVacuum(b, database)
	}
	require.NoError(b, clock.Sleep(ctx, fenceWarmup))
	initialVacuumCount := countVacuums()
	load.TakeResult()

	var durations workload.Histogram
	var attemptCount, deadlockCount int64
	ticker := time.NewTicker(fenceInterval)
	defer ticker.Stop()
	for b.Loop() {
		<-ticker.C
		startedAt := time.Now()
		_, err := landing.Exec(ctx, `SELECT take_fence($1)`, layout.GetLiveAccountID(attemptCount%fenceBusyAccountCount))
		attemptCount++
		switch failure, isFromServer := errors.AsType[*pgconn.PgError](err); {
		case isFromServer && failure.Code == pgerrcode.DeadlockDetected:
			deadlockCount++
		case isFromServer && failure.Code == pgerrcode.QueryCanceled:
		default:
			require.NoError(b, err)
			durations.Record(time.Since(startedAt))
		}
	}
	result := load.Stop()

	customerDeadlockCount := result.ErrorCounts[pgerrcode.DeadlockDetected]
	for unit, value := range map[string]float64{
		"ns/op":              0, // The ticker determines it, and zero omits it.
		"%acquired":          100 * float64(durations.GetCount()) / float64(attemptCount),
		"%deadlocked":        100 * float64(deadlockCount) / float64(attemptCount),
		"fence-p50-ms":       durations.GetMilliseconds(50),
		"fence-p99-ms":       durations.GetMilliseconds(99),
		"customer-p99-ms":    result.Latency.GetMilliseconds(99),
		"customer-deadlocks": float64(customerDeadlockCount),
		// The load has serialization failures without any fence.
		"customer-errors": float64(result.FailedCount + result.UnknownCount - customerDeadlockCount - result.ErrorCounts[pgerrcode.SerializationFailure]),
		"vacuums":         countVacuums() - initialVacuumCount,
		"writes/s":        result.GetRate(),
	} {
		b.ReportMetric(value, unit)
	}
	for _, invariant := range workload.Invariants {
		violations, err := queryText(ctx, database.URL, invariant.SQL)
		require.NoError(b, err)
		require.Empty(b, violations, invariant.Name)
	}
}
