package series_test

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/changefeed"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/engine/seal"
	"github.com/pgland/pgland/internal/engine/series"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

// guardFixture runs the parts of a series as plain transactions, under a guard with a real change feed and a real log.
type guardFixture struct {
	*installtest.Database
	t        *testing.T
	pool     *primary.Pool
	store    *store.Store
	runner   *pgx.Conn
	customer *pgx.Conn
	lander   *pgx.Conn

	index    *seal.Index
	feed     *changefeed.Feed
	stopFeed func()

	seriesID string
	source   string
	division *series.Division
	guard    *series.MoveGuard
	// parts has the last landed part, if any.
	parts []series.Part
}

func newGuardFixture(t *testing.T, schemaSQL string) *guardFixture {
	t.Helper()
	database := installtest.NewDatabase(t, schemaSQL)
	// Other tests write WAL and force checkpoints while no feed has a slot.
	pgtest.Execute(t, database.Connect(t), `SELECT pg_create_physical_replication_slot(current_database(), true, true)`)
	return connectGuardFixture(t, database)
}

func connectGuardFixture(t *testing.T, database *installtest.Database) *guardFixture {
	t.Helper()
	logger := slog.New(slog.DiscardHandler)
	pool, err := primary.Connect(t.Context(), database.ServiceURL, logger)
	require.NoError(t, err)
	t.Cleanup(pool.Close)
	f := &guardFixture{
		Database: database, t: t, pool: pool, store: store.New(pool, logger), runner: connectRunner(t, database).GetConnection(),
		customer: pgtest.Connect(t, database.AppURL), lander: pgtest.Connect(t, database.AppURL),
	}
	f.startFeed()
	t.Cleanup(func() { f.stopFeed() })
	return f
}

func (f *guardFixture) startFeed() {
	f.index = seal.NewIndex(seal.Options{KeyBucketCount: 1 << 10})
	f.feed = changefeed.New(f.pool, f.index, changefeed.Config{}, slog.New(slog.DiscardHandler), nil)
	f.index.SetFeed(f.feed)
	ctx, cancel := context.WithCancel(f.t.Context())
	feed := f.feed
	var task sync.WaitGroup
	task.Go(func() { _ = feed.Run(ctx) })
	f.stopFeed = func() {
		cancel()
		task.Wait()
	}
	_, err := f.feed.WaitForCoverage(ctx)
	require.NoError(f.t, err)
}

func (f *guardFixture) commit(sql string) {
	f.t.Helper()
	_, err := f.customer.Exec(f.t.Context(), sql)
	require.NoError(f.t, err, sql)
}

func (f *guardFixture) startSeries(source string) {
	f.t.Helper()
	if f.guard != nil {
		f.guard.Close()
		f.Exec(f.t, `TRUNCATE pgland.series_rows`)
	}
	submitted, err := f.store.Submit(f.t.Context(), store.Submission{IdempotencyKey: rand.Text(), Source: source})
	require.NoError(f.t, err)
	f.seriesID = submitted.ID
	f.source = source
	f.parts = nil
	_, err = f.feed.Sync(f.t.Context())
	require.NoError(f.t, err)
	f.guard = series.NewMoveGuard(f.index, f.store.GetSeriesRows(f.seriesID))
	require.NoError(f.t, f.verifyRows())
}

// replaceLeader commits each of customerSQL while no feed runs, and then verifies the rows without the earlier leader's memory.
func (f *guardFixture) replaceLeader(customerSQL ...string) error {
	f.stopFeed()
	for _, sql := range customerSQL {
		f.commit(sql)
	}
	f.startFeed()
	f.guard = series.NewMoveGuard(f.index, f.store.GetSeriesRows(f.seriesID))
	if len(f.parts) > 0 {
		f.guard.SetEnd(f.parts[0].Range.End)
	}
	return f.verifyRows()
}

func (f *guardFixture) verifyRows() (err error) {
	f.division, err = bindSource(f.t, f.runner, f.source)
	if err == nil {
		err = f.guard.SetDivision(f.t.Context(), f.runner, f.division)
	}
	if err != nil {
		return err
	}
	return f.guard.VerifyRows(f.t.Context(), f.pool, f.runner, f.division, f.parts)
}

func (f *guardFixture) isComplete() bool { return len(f.parts) > 0 && f.parts[0].Range.IsLast }

// landPart returns nil or the refusal that stops the series.
func (f *guardFixture) landPart(keyCount int64) error {
	ctx := f.t.Context()
	var previous *series.KeyRange
	if len(f.parts) > 0 {
		previous = f.parts[0].Range
	}
	keyRange, err := f.division.FindNextRange(ctx, f.runner, previous, keyCount)
	require.NoError(f.t, err)
	f.guard.SetEnd(keyRange.End)
	source, err := f.division.FormatPart(keyRange)
	require.NoError(f.t, err)
	file, err := proposal.Parse([]byte(source))
	require.NoError(f.t, err)
	for range 3 {
		err = pgx.BeginFunc(ctx, f.lander, func(transaction pgx.Tx) error {
			for _, statement := range file.Statements {
				_, err := transaction.Exec(ctx, statement.SQL)
				require.NoError(f.t, err, statement.SQL)
			}
			return f.guard.VerifyPart(ctx, transaction, keyRange)
		})
		switch {
		case err == nil:
			f.parts = []series.Part{{Part: store.Part{Verdict: model.StateLanded}, Range: &keyRange}}
			return nil
		case errors.Is(err, changefeed.ErrNotStreaming):
			err = f.verifyRows()
			if err != nil {
				return err
			}
		case !errors.Is(err, series.ErrKeyMoved):
			return err
		}
	}
	require.FailNow(f.t, "three attempts of a part have failed")
	return nil
}
