package seal_test

import (
	"encoding/json"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/changefeed"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/seal"
	"github.com/pgland/pgland/internal/sql/analyzer"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

const defaultProbeRows = 1000

func TestMain(m *testing.M) { pgtest.Main(m) }

// consumers delivers one feed to several indexes.
type consumers []*seal.Index

func (c consumers) forEach(call func(*seal.Index)) {
	for _, index := range c {
		call(index)
	}
}

func (c consumers) StartCoverage(start changefeed.Position) {
	c.forEach(func(index *seal.Index) { index.StartCoverage(start) })
}

func (c consumers) BeginTransaction(transaction changefeed.Transaction) {
	c.forEach(func(index *seal.Index) { index.BeginTransaction(transaction) })
}

func (c consumers) ApplyChange(change *changefeed.Change) {
	c.forEach(func(index *seal.Index) { index.ApplyChange(change) })
}

func (c consumers) CommitTransaction(transaction changefeed.Transaction) {
	c.forEach(func(index *seal.Index) { index.CommitTransaction(transaction) })
}

func (c consumers) EndCoverage(cause error) {
	c.forEach(func(index *seal.Index) { index.EndCoverage(cause) })
}

// fixture is a database with a running feed. Proposals are executed on that
// database and rolled back, which stands in for a branch.
type fixture struct {
	*installtest.Database
	t testing.TB
	// index keeps every change in full. summaryIndex keeps only the last one.
	index, summaryIndex *seal.Index
	feed                *changefeed.Feed
	customer            *pgx.Conn
	session             *execution.Session
	tables              *catalog.Catalog
	// preliminary is the footprint from the start of the latest rehearsal.
	preliminary *footprint.Footprint
	latest      *footprint.Footprint
	// method is MethodObserved if executions are traced. tracedCount counts the complete traces.
	method      footprint.Method
	tracedCount int
}

func newFixture(t testing.TB, schemaSQL string) *fixture {
	return startFixture(t, installtest.NewDatabase(t, schemaSQL))
}

func startFixture(t testing.TB, database *installtest.Database) *fixture {
	logger := slog.New(slog.DiscardHandler)
	pool, err := primary.Connect(t.Context(), database.ServiceURL, logger)
	require.NoError(t, err)
	f := &fixture{
		Database: database, t: t, customer: pgtest.Connect(t, database.AppURL),
		index: seal.NewIndex(seal.Options{}), summaryIndex: seal.NewIndex(seal.Options{HistoryBytes: 1, KeyBucketCount: 1 << 16}),
	}
	f.feed = changefeed.New(pool, consumers{f.index, f.summaryIndex}, changefeed.Config{}, logger, nil)
	f.index.SetFeed(f.feed)
	f.summaryIndex.SetFeed(f.feed)
	config, err := pgx.ParseConfig(database.RunnerURL)
	require.NoError(t, err)
	f.session, err = execution.Connect(t.Context(), config, installtest.AppRole, "pgland_test")
	require.NoError(t, err)
	f.tables, err = catalog.Load(t.Context(), f.session.GetConnection())
	require.NoError(t, err)

	var feedTask sync.WaitGroup
	feedTask.Go(func() { _ = f.feed.Run(t.Context()) })
	t.Cleanup(func() {
		feedTask.Wait()
		f.session.Close()
		pool.Close()
	})
	_, err = f.feed.WaitForCoverage(t.Context())
	require.NoError(t, err)
	return f
}

func (f *fixture) commit(t require.TestingT, sql string) {
	_, err := f.customer.Exec(f.t.Context(), sql)
	require.NoError(t, err, sql)
}

// getBranchPoint returns the present as an LSN. No customer write may be in progress.
func (f *fixture) getBranchPoint(t require.TestingT) seal.Since {
	position, err := f.feed.Sync(f.t.Context())
	require.NoError(t, err)
	return seal.Since{LSN: position.LSN, Timeline: position.Timeline}
}

// execute runs source and rolls it back. The error is that of the proposal's SQL.
func (f *fixture) execute(t require.TestingT, source string, beforeChange func(*proposal.File, *execution.Transaction) (afterChange func())) (execution.Outcome, error) {
	ctx := f.t.Context()
	file, err := proposal.Parse([]byte(source))
	require.NoError(t, err, source)
	program, err := execution.NewProgram(file, f.tables)
	require.NoError(t, err, source)
	defer f.session.Rollback(ctx)
	transaction, err := f.session.Begin(ctx, program, execution.Options{
		RecordsAccesses: beforeChange != nil, RecordsRows: true, ValidateEffect: func(model.Effect) error { return nil },
	})
	require.NoError(t, err)
	afterChange := func() {}
	if beforeChange != nil {
		afterChange = beforeChange(file, transaction)
	}
	batch := &pgx.Batch{}
	transaction.QueueSteps(batch, program.ListSteps())
	err = transaction.Send(ctx, batch)
	if err == nil {
		afterChange()
	}
	return transaction.GetOutcome(), err
}

// rehearse returns the footprint as it is after storage in JSON.
func (f *fixture) rehearse(t require.TestingT, source string, maxProbeRows int) (*footprint.Footprint, execution.Outcome, error) {
	var stored footprint.Footprint
	outcome, err := f.execute(t, source, func(file *proposal.File, transaction *execution.Transaction) func() {
		analysis, err := analyzer.Analyze(f.t.Context(), f.session.GetConnection(), file, f.tables)
		require.NoError(t, err, source)
		analysis.Limits = analyzer.Limits{MaxProbeRows: maxProbeRows, ProbeTimeout: time.Hour, TotalTimeout: time.Hour}
		require.NoError(t, analysis.RecordBaseline(f.t.Context(), f.session.GetConnection()), source)
		f.preliminary = analysis.Complete(nil, nil)
		if f.method == footprint.MethodObserved {
			require.NoError(t, transaction.StartTrace(f.t.Context(), analysis))
		}
		return func() {
			require.NoError(t, json.Unmarshal([]byte(formatJSON(t, f.finishFootprint(t, transaction, analysis))), &stored))
		}
	})
	return &stored, outcome, err
}

// finishFootprint lets the observed reads decide alone, if there are any.
func (f *fixture) finishFootprint(t require.TestingT, transaction *execution.Transaction, analysis *analyzer.Analysis) *footprint.Footprint {
	result, err := transaction.FinishFootprint(f.t.Context(), analysis)
	require.NoError(t, err)
	if result.IsTraced {
		f.tracedCount++
	}
	result.Reads = slices.DeleteFunc(result.Reads, func(read footprint.Read) bool { return read.Method == footprint.MethodPredicted })
	for index := range result.Reads {
		result.Reads[index].Method = ""
	}
	f.latest = result
	return result
}

func (f *fixture) requireFootprint(source string) *footprint.Footprint {
	result, _, err := f.rehearse(f.t, source, defaultProbeRows)
	require.NoError(f.t, err, source)
	return result
}

func (f *fixture) seal(t require.TestingT, watch *seal.Watch) seal.Result {
	result, err := watch.Seal(f.t.Context())
	require.NoError(t, err)
	return result
}

// sealOnce starts a watch after the commits were delivered, as a long rehearsal does.
func (f *fixture) sealOnce(t require.TestingT, index *seal.Index, target *footprint.Footprint, since seal.Since) seal.Result {
	f.getBranchPoint(t)
	watch := index.Watch(target, since)
	defer watch.Close()
	return f.seal(t, watch)
}

// sealAfter is sealOnce, with the summary, for a rehearsal whose preliminary footprint was watched.
func (f *fixture) sealAfter(t require.TestingT, preliminary *seal.Watch, target *footprint.Footprint, since seal.Since) seal.Result {
	f.getBranchPoint(t)
	watch := f.summaryIndex.ContinueWatch(preliminary, target, since)
	defer watch.Close()
	return f.seal(t, watch)
}

func formatJSON(t require.TestingT, value any) string {
	text, err := json.Marshal(value)
	require.NoError(t, err)
	return string(text)
}
