package seal_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/changefeed"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/engine/seal"
	"github.com/pgland/pgland/internal/sql/analyzer"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

const doubleBalance = "UPDATE accounts SET balance = balance * 2 WHERE id IN (1, 2)"

func TestConflictNamesTableKeysAndColumns(t *testing.T) {
	t.Parallel()
	f := newFixture(t, paymentsSchema)
	f.commit(t, "UPDATE accounts SET balance = 50 WHERE id = 1") // before the branch point
	since := f.getBranchPoint(t)
	watch := f.index.Watch(f.requireFootprint(doubleBalance), since)
	assert.Equal(t, seal.Result{}, f.seal(t, watch))

	f.commit(t, "UPDATE accounts SET balance = 1, status = 'x' WHERE id IN (2, 3)")
	assert.Equal(t, seal.Result{Conflicts: []model.Conflict{{
		Table: "public.accounts", Columns: []string{"balance"}, Keys: []string{"id=2"}, ChangeCount: 1,
		Cause: "a value that the proposal uses changed",
	}}}, f.seal(t, watch))

	f.commit(t, "UPDATE accounts SET balance = 2 WHERE id = 2")
	assert.Positive(t, f.seal(t, watch).ConflictRate)

	watch.Close()
	watch.Close()
	_, err := watch.Seal(t.Context())
	assert.ErrorIs(t, err, seal.ErrClosed)
	statistics := f.index.GetStatistics()
	assert.Zero(t, statistics.WatchCount+statistics.WatchBytes)
}

func TestUnknownCommitsAreGap(t *testing.T) {
	t.Parallel()
	f := newFixture(t, paymentsSchema)
	since, target := f.getBranchPoint(t), f.requireFootprint(doubleBalance)
	requireGap := func(result seal.Result, cause string) {
		t.Helper()
		require.True(t, result.IsGap)
		require.Contains(t, result.Conflicts[0].Cause, cause)
	}
	requireGap(f.sealOnce(t, f.index, target, seal.Since{LSN: 1, Timeline: since.Timeline}), "starts at")
	requireGap(f.sealOnce(t, f.index, target, seal.Since{LSN: since.LSN, Timeline: since.Timeline + 1}), "timeline")
	requireGap(f.sealOnce(t, f.index, target, seal.Since{LSN: since.LSN + 1<<40, Timeline: since.Timeline}), "does not follow")
	requireGap(f.sealOnce(t, f.index, f.requireFootprint("DELETE FROM cache"), since), "does not cover")

	watch := f.index.Watch(target, since)
	defer watch.Close()
	f.Exec(t, "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots WHERE database = current_database()")
	require.Eventually(t, func() bool {
		start, err := f.feed.WaitForCoverage(t.Context())
		return err == nil && start.LSN > since.LSN
	}, time.Minute, 10*time.Millisecond)
	requireGap(f.seal(t, watch), "interrupted")
	requireGap(f.sealOnce(t, f.index, target, since), "starts at")
	assert.Empty(t, f.sealOnce(t, f.index, target, f.getBranchPoint(t)).Conflicts)
}

func TestSnapshotSkipsOnlyVisibleCommits(t *testing.T) {
	t.Parallel()
	cluster := pgtest.NewCluster(t, 1)
	f := startFixture(t, installtest.InstallIntoCluster(t, cluster, paymentsSchema))
	getPresent := func() seal.Since {
		_, err := f.summaryIndex.GetPresent(t.Context(), f.session.GetConnection())
		require.NoError(t, err)
		since, err := f.index.GetPresent(t.Context(), f.session.GetConnection())
		require.NoError(t, err)
		return since
	}
	target := f.requireFootprint("UPDATE accounts SET balance = balance + 1 WHERE id IN (1, 2)")
	open, err := pgtest.Connect(t, f.AppURL).Begin(t.Context())
	require.NoError(t, err)
	_, err = open.Exec(t.Context(), "INSERT INTO members VALUES ('open')")
	require.NoError(t, err)
	f.commit(t, "DELETE FROM accounts WHERE id = 1; INSERT INTO history VALUES (1, 1)")
	for _, index := range []*seal.Index{f.index, f.summaryIndex} {
		assert.Empty(t, f.sealOnce(t, index, target, getPresent()).Conflicts, "an old open transaction must not bring visible commits back")
	}

	// This commit is in the WAL and in the feed, but invisible while it waits for the standby.
	cluster.Standbys[0].Pause(t)
	waiting, isDone := pgtest.Connect(t, f.AppURL), make(chan error, 1)
	go func() {
		_, err := waiting.Exec(context.Background(), "DELETE FROM accounts WHERE id = 2; INSERT INTO history VALUES (2, 1)")
		isDone <- err
	}()
	admin := f.Connect(t)
	require.Eventually(t, func() (isWaiting bool) {
		err := admin.QueryRow(t.Context(), "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep')").Scan(&isWaiting)
		return err == nil && isWaiting
	}, time.Minute, 10*time.Millisecond)
	f.getBranchPoint(t)
	since := getPresent()
	for _, index := range []*seal.Index{f.index, f.summaryIndex} {
		assert.NotEmpty(t, f.sealOnce(t, index, target, since).Conflicts)
	}

	// An index whose coverage starts now would never hear of that commit.
	lateIndex := seal.NewIndex(seal.Options{})
	lateIndex.StartCoverage(changefeed.Position{Timeline: since.Timeline, LSN: f.getBranchPoint(t).LSN})
	_, err = lateIndex.GetPresent(t.Context(), f.session.GetConnection())
	require.ErrorIs(t, err, seal.ErrCommitInProgress)
	cluster.Standbys[0].Resume(t)
	require.NoError(t, <-isDone)
	_, err = lateIndex.GetPresent(t.Context(), f.session.GetConnection())
	require.NoError(t, err)
}

func TestSummaryRulesOutOtherKeysAndRanges(t *testing.T) {
	t.Parallel()
	f := newFixture(t, paymentsSchema)
	since := f.getBranchPoint(t)
	target := f.requireFootprint(doubleBalance + `; UPDATE accounts SET balance = balance + 1 WHERE id = 3;
		DELETE FROM cards WHERE id = '80000000-0000-0000-0000-000000000000'; INSERT INTO history SELECT count(*) FROM ledger WHERE amount < 0`)
	f.commit(t, `UPDATE accounts SET balance = 1 WHERE id > 2; INSERT INTO accounts VALUES (30); DELETE FROM accounts WHERE id = 20;
		INSERT INTO ledger (account_id, amount) SELECT 1, generate_series(1, 50); INSERT INTO cards SELECT FROM generate_series(1, 50);
		DELETE FROM members`)
	assert.Empty(t, f.sealOnce(t, f.summaryIndex, target, since).Conflicts)
}

func TestPreliminaryWatchReplacesTheSummary(t *testing.T) {
	t.Parallel()
	f := newFixture(t, paymentsSchema)
	since := f.getBranchPoint(t)
	target := f.requireFootprint(doubleBalance + "; DELETE FROM cards WHERE number = 'c11'; INSERT INTO ledger (account_id, amount) VALUES (3, 1)")
	preliminary := f.summaryIndex.Watch(f.preliminary, since)
	defer preliminary.Close()
	f.commit(t, "UPDATE accounts SET status = 'x'; UPDATE cards SET account_id = 1 WHERE number = 'c12'; DELETE FROM accounts WHERE id = 20; DELETE FROM members")
	assert.NotEmpty(t, f.sealOnce(t, f.summaryIndex, target, since).Conflicts)
	assert.Empty(t, f.sealAfter(t, preliminary, target, since).Conflicts)

	f.commit(t, "UPDATE accounts SET balance = 1 WHERE id = 2; INSERT INTO members VALUES ('b')")
	assert.Equal(t, []model.Conflict{{
		Table: "public.accounts", Columns: []string{"balance"}, Keys: []string{"id=2"}, ChangeCount: 1, Cause: "a value that the proposal uses changed",
	}}, f.sealAfter(t, preliminary, target, since).Conflicts)
	preliminary.Close()
	assert.NotEmpty(t, f.sealAfter(t, preliminary, target, since).Conflicts)
}

func TestSelectedPartsAreSealedSeparately(t *testing.T) {
	t.Parallel()
	f := newFixture(t, paymentsSchema)
	since := f.getBranchPoint(t)
	target := f.requireFootprint("UPDATE accounts SET status = 'x' WHERE id = 5;" + doubleBalance + checkDirective + "SELECT FROM limits WHERE amount > 9")
	f.commit(t, "UPDATE accounts SET balance = 1, status = 'y' WHERE id IN (1, 5)")
	selectOrigin := func(origin footprint.Origin) *footprint.Footprint {
		return target.Select(func(candidate footprint.Origin) bool { return candidate == origin })
	}
	countConflicts := func(part *footprint.Footprint) int { return len(f.sealOnce(t, f.index, part, since).Conflicts) }
	first := selectOrigin(footprint.Origin{Part: footprint.PartChange})
	assert.Equal(t, 1, countConflicts(first))
	assert.Equal(t, 0, countConflicts(first.WithoutLockedReads()), "the row lock orders the two writes")
	assert.Equal(t, 1, countConflicts(selectOrigin(footprint.Origin{Part: footprint.PartChange, Index: 1}).WithoutLockedReads()))
	assert.Equal(t, 0, countConflicts(selectOrigin(footprint.Origin{Part: footprint.PartCheck})))
}

// BenchmarkOnPostgreSQL measures each step on an idle database. Seal includes Feed.Sync.
func BenchmarkOnPostgreSQL(b *testing.B) {
	f := newFixture(b, paymentsSchema+"INSERT INTO ledger (account_id, amount) SELECT 1, generate_series(1, 100000); ANALYZE")
	connection := f.session.GetConnection()
	for name, source := range map[string]string{
		"2 rows": doubleBalance, "100000 rows": "UPDATE ledger SET amount = amount * 2 WHERE kind = 'fee'",
		"1000 statements": strings.Repeat("UPDATE accounts SET status = 'x' WHERE id = 3;", 1000),
	} {
		file, err := proposal.Parse([]byte(source))
		require.NoError(b, err)
		b.Run("parsing of "+name, func(b *testing.B) {
			for b.Loop() {
				_, err := proposal.Parse([]byte(source))
				require.NoError(b, err)
			}
		})
		b.Run("footprint of "+name, func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, pgx.BeginFunc(b.Context(), connection, func(transaction pgx.Tx) error {
					analysis, err := analyzer.Analyze(b.Context(), transaction, file, f.tables)
					require.NoError(b, err)
					return analysis.RecordBaseline(b.Context(), transaction)
				}))
			}
		})
	}
	watch := f.index.Watch(f.requireFootprint(doubleBalance), f.getBranchPoint(b))
	defer watch.Close()
	b.Run("seal", func(b *testing.B) {
		for b.Loop() {
			f.seal(b, watch)
		}
	})
}

func TestWriteRatesIdentifyHotKey(t *testing.T) {
	t.Parallel()
	f := newFixture(t, paymentsSchema)
	limits := f.tables.FindTable("", "limits").OID
	getKeyRate := func(product int) float64 {
		return f.index.GetKeyWriteRate(limits, []string{"region", "product"}, []string{"eu", fmt.Sprint(product)})
	}
	require.Eventually(t, func() bool {
		f.commit(t, "DO $$ BEGIN FOR i IN 1..200 LOOP UPDATE limits SET amount = i WHERE (region, product) = ('eu', 1); END LOOP; END $$")
		f.getBranchPoint(t)
		return getKeyRate(1) > 50
	}, time.Minute, time.Millisecond)
	assert.Zero(t, getKeyRate(2))
}
