package workload_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/internal/testing/workload"
)

const (
	waitTimeout  = 90 * time.Second
	pollInterval = 20 * time.Millisecond
)

type transactionLog struct {
	mutex        sync.Mutex
	transactions []workload.Transaction
}

func startLoad(t *testing.T, options workload.LoadOptions) (*workload.Load, *transactionLog) {
	log := &transactionLog{}
	options.ConnectionCount, options.Timeout = 4, waitTimeout
	options.SelectsTransactionIDs = true
	options.OnTransaction = func(transaction workload.Transaction) {
		log.mutex.Lock()
		defer log.mutex.Unlock()
		log.transactions = append(log.transactions, transaction)
	}
	load, err := workload.StartLoad(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(func() { load.Stop() })
	return load, log
}

// waitForTransaction returns the first transaction for which isExpected is true.
func (l *transactionLog) waitForTransaction(t *testing.T, isExpected func(workload.Transaction) bool) (found workload.Transaction) {
	require.Eventually(t, func() bool {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		index := slices.IndexFunc(l.transactions, isExpected)
		if index >= 0 {
			found = l.transactions[index]
		}
		return index >= 0
	}, waitTimeout, pollInterval)
	return found
}

func (l *transactionLog) listTags(outcome workload.Outcome) []int64 {
	var tags []int64
	for _, transaction := range l.transactions {
		if transaction.IsSynchronous && transaction.Outcome == outcome {
			tags = append(tags, transaction.Tag)
		}
	}
	return tags
}

const missingTagsSQL = "SELECT unnest($1::bigint[]) EXCEPT SELECT tag FROM ledger"

func TestLoadReportsWhatItWrote(t *testing.T) {
	t.Parallel()
	database := pgtest.NewDatabase(t)
	createDataset(t, database.URL)
	load, log := startLoad(t, workload.LoadOptions{DatabaseURL: database.URL, Rate: 2000, SlowInterval: time.Second})
	for _, kind := range []string{"transfer", "payment", "order", "for_update", "repeatable_read", "settlement", "hot_row", "slow"} {
		log.waitForTransaction(t, func(transaction workload.Transaction) bool {
			return transaction.Kind == kind && transaction.Outcome == workload.OutcomeAcknowledged
		})
	}
	result := load.Stop()

	conn := database.Connect(t)
	assertInvariants(t, conn)
	delete(result.ErrorCounts, "40001")
	assert.Empty(t, result.ErrorCounts)
	assert.EqualValues(t, len(log.transactions), result.AcknowledgedCount+result.FailedCount)
	assert.Empty(t, queryColumn[int64](t, conn, missingTagsSQL, log.listTags(workload.OutcomeAcknowledged)))
	assert.Len(t, queryColumn[int64](t, conn, missingTagsSQL, log.listTags(workload.OutcomeFailed)), int(result.FailedCount))
	assert.Empty(t, queryColumn[int64](t, conn, "SELECT account_id FROM ledger WHERE tag IS NOT NULL AND account_id > 1000"), "cold accounts")

	transfer := log.waitForTransaction(t, func(transaction workload.Transaction) bool { return transaction.Kind == "transfer" })
	assert.EqualValues(t, 4, transfer.RowWriteCount)
	assert.Equal(t, []uint64{transfer.TransactionID}, queryColumn[uint64](t, conn, "SELECT DISTINCT xmin::text::bigint FROM ledger WHERE tag = $1", transfer.Tag))
}

func TestLoadCountsLatencyFromScheduledTime(t *testing.T) {
	t.Parallel()
	database := pgtest.NewDatabase(t)
	createDataset(t, database.URL)
	load, log := startLoad(t, workload.LoadOptions{DatabaseURL: database.URL, Rate: 400, HotRowRate: -1, SlowInterval: -1, MaxBacklog: waitTimeout})
	database.Exec(t, "BEGIN; LOCK TABLE accounts; SELECT pg_sleep(1); COMMIT")
	unlockTime := time.Now()
	log.waitForTransaction(t, func(transaction workload.Transaction) bool { return transaction.ScheduledAt.After(unlockTime) })

	// A closed loop would record only one slow transaction for each connection.
	result := load.Stop()
	assert.Greater(t, result.Latency.GetMilliseconds(100*(1-20/float64(result.Latency.GetCount()))), 500.0)
	assert.Zero(t, result.HotRowWriteCount)
}

func TestLoadDoesNotAcknowledgeCancelledSynchronousCommit(t *testing.T) {
	t.Parallel()
	cluster := pgtest.NewCluster(t, 1)
	createDataset(t, cluster.URL)
	cluster.Standbys[0].Stop(t)
	_, log := startLoad(t, workload.LoadOptions{DatabaseURL: cluster.Primary.URL, Rate: 100, HotRowRate: -1, SlowInterval: -1})

	conn := cluster.Primary.Connect(t)
	require.Eventually(t, func() bool {
		return len(queryColumn[bool](t, conn, "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")) > 0
	}, waitTimeout, pollInterval)
	transaction := log.waitForTransaction(t, func(transaction workload.Transaction) bool { return transaction.Outcome != workload.OutcomeFailed })
	assert.Equal(t, workload.OutcomeUnknown, transaction.Outcome)
	assert.Equal(t, "01000", transaction.ErrorCode)
	assert.NotZero(t, transaction.TransactionID)
	cluster.Primary.Kill(t)
}

func TestLoadFollowsFailover(t *testing.T) {
	t.Parallel()
	cluster := pgtest.NewCluster(t, 1)
	createDataset(t, cluster.URL)
	load, log := startLoad(t, workload.LoadOptions{DatabaseURL: cluster.URL, Rate: 1000})
	waitForCommit := func(node *pgtest.Node) {
		log.waitForTransaction(t, func(transaction workload.Transaction) bool {
			return transaction.IsSynchronous && transaction.Outcome == workload.OutcomeAcknowledged && transaction.Server == node.Instance.GetAddress()
		})
	}
	waitForCommit(cluster.Primary)
	cluster.Primary.Kill(t)
	successor := cluster.Standbys[0]
	successor.Promote(t)
	successor.Exec(t, "ALTER SYSTEM SET synchronous_standby_names = ''")
	successor.Exec(t, "SELECT pg_reload_conf()")
	waitForCommit(successor)
	result := load.Stop()

	assert.Positive(t, result.UnknownCount)
	assert.Empty(t, queryColumn[int64](t, successor.Connect(t), missingTagsSQL, log.listTags(workload.OutcomeAcknowledged)))
	assertInvariants(t, successor.Connect(t))
}

func TestStartLoadRejectsBadOptions(t *testing.T) {
	t.Parallel()
	for expected, options := range map[string]workload.LoadOptions{
		"rate 0 must be above 0":    {},
		"hot row rate 11 exceeds":   {Rate: 10, HotRowRate: 11},
		"connection count -1":       {Rate: 10, ConnectionCount: -1},
		"the database URL is empty": {Rate: 10},
	} {
		_, err := workload.StartLoad(t.Context(), options)
		assert.ErrorContains(t, err, expected)
	}
}

func TestMergeLoadResultsAfterJSON(t *testing.T) {
	t.Parallel()
	results := make([]workload.LoadResult, 2)
	for index, sampleCount := range []int{99, 1} {
		result := workload.LoadResult{DurationSeconds: 2, RowWriteCount: 10, ErrorCounts: map[string]int64{"40001": 1}}
		for range sampleCount {
			result.Latency.Record(time.Duration(index+1) * time.Millisecond)
		}
		data, err := json.Marshal(result)
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(data, &results[index]))
	}
	merged := workload.MergeLoadResults(results...)
	assert.InDelta(t, 10, merged.GetRate(), 1e-9)
	assert.Equal(t, map[string]int64{"40001": 2}, merged.ErrorCounts)
	assert.InDelta(t, 1, merged.Latency.GetMilliseconds(99), 0.01)
	assert.InDelta(t, 2, merged.Latency.GetMilliseconds(100), 0.01)
}

func TestCalibrateLowersUnsustainableRate(t *testing.T) {
	t.Parallel()
	database := pgtest.NewDatabase(t)
	createDataset(t, database.URL)
	options := workload.LoadOptions{DatabaseURL: database.URL, Rate: 5e6, ConnectionCount: 1, SlowInterval: -1}
	calibration, err := workload.Calibrate(t.Context(), options, 300*time.Millisecond)
	require.NoError(t, err)
	assert.False(t, calibration.Steps[0].IsSustained())
	assert.Less(t, calibration.Steps[1].TargetRate, options.Rate/2)
	assert.InDelta(t, 0.7*calibration.SustainedRate, calibration.RecommendedRate, 1e-6)
}

func TestRunScriptsCountsTransactions(t *testing.T) {
	t.Parallel()
	database := pgtest.NewDatabase(t)
	database.Exec(t, "CREATE TABLE visits (page int)")
	script := filepath.Join(t.TempDir(), "visit.sql")
	require.NoError(t, os.WriteFile(script, []byte("\\set page random(1, 9)\nINSERT INTO visits VALUES (:page);\n"), 0o600))
	binaries, err := postgres.FindBinaries()
	require.NoError(t, err)
	options := workload.ScriptOptions{
		PgbenchPath: binaries.GetPath("pgbench"), DatabaseURL: database.URL, Scripts: []string{script},
		Rate: 100, ConnectionCount: 2, Duration: 2 * time.Second,
	}

	result, err := workload.RunScripts(t.Context(), options)
	require.NoError(t, err)
	assert.Positive(t, result.Latency.GetCount())
	assert.Equal(t, []int64{result.AcknowledgedCount}, queryColumn[int64](t, database.Connect(t), "SELECT count(*) FROM visits"))

	database.Exec(t, "DROP TABLE visits")
	_, err = workload.RunScripts(t.Context(), options)
	assert.ErrorContains(t, err, `relation "visits" does not exist`)
}
