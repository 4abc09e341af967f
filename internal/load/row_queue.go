package load

import (
	"context"
	"time"

	"github.com/pgland/pgland/internal/clock"
)

const (
	// queueLengthSQL counts the statements that wait for a row, except behind a long transaction.
	queueLengthSQL = `count(*) FILTER (WHERE wait_event_type = 'Lock' AND wait_event IN ('transactionid', 'tuple') AND query_start > now() - interval '100ms')`
	queueQuery     = `SELECT ` + queueLengthSQL + ` FROM ` + customerStatementsSQL
	// hasOldWriterSQL omits a transaction that is too old to be expected to end soon.
	hasOldWriterSQL = `EXISTS (SELECT FROM pg_stat_get_activity(NULL) WHERE backend_xid IS NOT NULL AND backend_type = 'client backend'
		AND NOT starts_with(application_name, 'pgland_') AND now() - xact_start BETWEEN interval '200ms' AND interval '2s')`
	// queuePollInterval is shorter than most idle periods of a hot row.
	queuePollInterval = 2 * time.Millisecond
	// Without a queue in the samples of queueWindow, no row is hot enough to build a backlog.
	queueWindow = 2 * time.Second
	// One poll can find a short queue while a client with a backlog lacks a CPU.
	confirmingPollCount = 2
	// A row is hot if the queue's length at hotRowQuantile is not 0.
	hotRowQuantile = 0.85
	// A hot row without a backlog reaches the length at usualQueueQuantile within a few polls.
	usualQueueQuantile = 0.2
)

// WaitForRowQueues returns when customers' queues for rows have their usual minimum length, or after maxDrainWait.
//
// The backlog of a hot row is in its clients, which have few sessions, so no count of sessions shows its size.
// Its queue never empties while there is a backlog, however. Each step of a landing that costs the row
// throughput calls this first, so that their delays do not add up.
func (m *Monitor) WaitForRowQueues(ctx context.Context) error {
	return m.waitForShortQueues(ctx, confirmingPollCount)
}

// waitForShortQueues is WaitForRowQueues, for which pollCount consecutive polls must agree.
func (m *Monitor) waitForShortQueues(ctx context.Context, pollCount int) error {
	history := m.getHistory()
	if getQueueLength(history.listRecentSamples(queueWindow), 1) == 0 {
		return nil
	}
	usualLength := getQueueLength(history.samples, usualQueueQuantile)
	shortCount := 0
	for startedAt := time.Now(); time.Since(startedAt) < maxDrainWait; {
		var length int
		err := m.queryValue(ctx, queueQuery, &length)
		if shortCount++; length > usualLength {
			shortCount = 0
		}
		if err != nil || shortCount == pollCount {
			return ctx.Err() // The caller's own queries report a lost primary.
		}
		err = clock.Sleep(ctx, queuePollInterval+time.Since(startedAt)/100)
		if err != nil {
			return err
		}
	}
	return nil
}

// WaitForOldWriters precedes a long transaction, or DDL. Beside a hot row, it waits up to maxDrainWait while a customer's
// write transaction is unusually old. The watchdog's snapshot would keep that transaction's ID from its start to
// the landing's end, so the row's versions would stay for the sum of both durations.
func (m *Monitor) WaitForOldWriters(ctx context.Context) error {
	history := m.getHistory()
	oldWriterCount := 0
	for _, sample := range history.samples {
		if sample.HasOldWriter {
			oldWriterCount++
		}
	}
	if !m.HasHotRow() || oldWriterCount > len(history.samples)/2 {
		return nil
	}
	for startedAt := time.Now(); time.Since(startedAt) < maxDrainWait; {
		var hasOldWriter bool
		err := m.queryValue(ctx, `SELECT `+hasOldWriterSQL, &hasOldWriter)
		if err != nil || !hasOldWriter {
			return ctx.Err()
		}
		err = clock.Sleep(ctx, drainPollInterval)
		if err != nil {
			return err
		}
	}
	return nil
}

// queryValue ignores the end of ctx, at which pgx would close the connection.
func (m *Monitor) queryValue(ctx context.Context, sql string, value any) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), probeTimeout)
	defer cancel()
	return m.pool.QueryRow(ctx, sql).Scan(value)
}

// HasHotRow reports whether customers often queue for a row. An open transaction then lowers that row's throughput.
func (m *Monitor) HasHotRow() bool {
	return getQueueLength(m.getHistory().listRecentSamples(rateWindow), hotRowQuantile) > 0
}

func getQueueLength(samples []Sample, quantile float64) int {
	lengths := make([]int, len(samples))
	for index, sample := range samples {
		lengths[index] = sample.QueueLength
	}
	return getQuantile(lengths, quantile)
}
