package workload

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// The reference load, in writes per second.
const (
	ReferenceRate       = 60_000
	ReferenceHotRowRate = 5_000
)

// Defaults of LoadOptions.
const (
	DefaultSlowInterval = 10 * time.Second
	DefaultTimeout      = 10 * time.Second
	DefaultMaxBacklog   = 10 * time.Second
)

// ApplicationName is the application_name of the customers' sessions.
const ApplicationName = "customer"

const (
	// The default session counts grow with the rate, and reach their maximum at a
	// third of the reference rate. With fewer, the sessions become the bottleneck
	// as soon as commits slow down.
	maxConnectionCount       = 96
	maxHotRowConnectionCount = 6
	minConnectionCount       = 8

	maxRate        = 10_000_000
	connectTimeout = 2 * time.Second
)

// LoadOptions configures a Load. A zero field means its default.
type LoadOptions struct {
	// DatabaseURL may list several hosts. The load follows the primary.
	DatabaseURL string
	// Rate is in row writes per second, and includes HotRowRate. It is required.
	Rate float64
	// HotRowRate defaults to the reference load's share of Rate, one twelfth. A
	// negative value leaves the hot row alone.
	HotRowRate float64
	// ConnectionCount is the number of sessions for the ordinary transactions.
	// The default grows with Rate from 8 to 96. The one-second transactions
	// have one more.
	ConnectionCount int
	// HotRowConnectionCount is the number of further sessions that write the hot
	// row. The default grows with HotRowRate from 1 to 6.
	HotRowConnectionCount int
	// Seed determines the kind, keys and amounts of every transaction. Give each
	// process of a distributed load its own.
	Seed uint64
	// SlowInterval is the time between one-second write transactions. A negative
	// value disables them.
	SlowInterval time.Duration
	// Timeout limits one transaction. The session is then closed and replaced.
	Timeout time.Duration
	// MaxBacklog is how late a transaction can be before it is skipped. It bounds
	// the burst that follows an outage.
	MaxBacklog time.Duration
	// OnTransaction is called after each transaction, from many goroutines.
	OnTransaction func(Transaction)
	// SelectsTransactionIDs sets Transaction.TransactionID for synchronous
	// transactions. It costs one more packet from the server for each.
	SelectsTransactionIDs bool
}

// Load is running customer traffic.
type Load struct {
	options    LoadOptions
	layout     Layout
	connConfig *pgconn.Config
	lastTag    atomic.Int64
	cancel     context.CancelFunc
	workers    sync.WaitGroup
	// hotRowPause is held in shared mode during each batch of the hot row.
	hotRowPause sync.RWMutex

	mutex         sync.Mutex
	result        LoadResult
	intervalStart time.Time
	recoveries    recoveryLog
}

// stream is a schedule of transactions that several sessions share. Transaction
// N is due at startTime + N/rate, however long the earlier ones take.
type stream struct {
	// rate is in transactions per second.
	rate            float64
	kinds           []transactionKind
	connectionCount int
	// isSynchronous is false only for the hot row's stream, which has no kinds.
	isSynchronous bool
	startTime     time.Time
	lastNumber    atomic.Uint64
}

func (s *stream) getDueTime(number uint64) time.Time {
	return s.startTime.Add(time.Duration(float64(number) / s.rate * float64(time.Second)))
}

// StartLoad connects every session and starts the traffic. It runs until ctx
// ends or Stop is called. After the start, errors are counted and not returned.
func StartLoad(ctx context.Context, options LoadOptions) (*Load, error) {
	if err := options.applyDefaults(); err != nil {
		return nil, err
	}
	layout, err := ReadLayout(ctx, options.DatabaseURL)
	if err != nil {
		return nil, err
	}
	config, err := parsePrimaryConfig(options.DatabaseURL)
	if err != nil {
		return nil, err
	}
	config.ConnectTimeout = cmp.Or(config.ConnectTimeout, connectTimeout)
	config.RuntimeParams["application_name"] = ApplicationName

	load := &Load{options: options, layout: layout, connConfig: &config.Config, result: newLoadResult(options.Rate)}
	// Tags do not depend on the seed, because two runs can share one.
	load.lastTag.Store(rand.Int64N(1 << 62))

	streams := options.listStreams()
	sessions, err := load.connectSessions(ctx, streams)
	if err != nil {
		return nil, err
	}
	load.intervalStart = time.Now()
	for _, stream := range streams {
		stream.startTime = load.intervalStart
	}
	ctx, load.cancel = context.WithCancel(ctx)
	for _, session := range sessions {
		load.workers.Go(func() { session.runTransactions(ctx) })
	}
	return load, nil
}

func (o *LoadOptions) applyDefaults() error {
	o.HotRowRate = max(cmp.Or(o.HotRowRate, o.Rate*ReferenceHotRowRate/ReferenceRate), 0)
	o.ConnectionCount = cmp.Or(o.ConnectionCount, max(scaleCount(maxConnectionCount, o.Rate/ReferenceRate), minConnectionCount))
	o.HotRowConnectionCount = cmp.Or(o.HotRowConnectionCount, scaleCount(maxHotRowConnectionCount, o.HotRowRate/ReferenceHotRowRate))
	o.SlowInterval = cmp.Or(o.SlowInterval, DefaultSlowInterval)
	o.Timeout = cmp.Or(o.Timeout, DefaultTimeout)
	o.MaxBacklog = cmp.Or(o.MaxBacklog, DefaultMaxBacklog)
	switch {
	case !(o.Rate > 0 && o.Rate <= maxRate):
		return fmt.Errorf("the rate %v must be above 0 and at most %d row writes/s", o.Rate, maxRate)
	case !(o.HotRowRate <= o.Rate):
		return fmt.Errorf("the hot row rate %v exceeds the rate %v, which includes it", o.HotRowRate, o.Rate)
	case min(o.ConnectionCount, o.HotRowConnectionCount) < 0 || o.Timeout < 0 || o.MaxBacklog < 0:
		return fmt.Errorf("the connection count %d, timeout %s and maximum backlog %s must not be negative", min(o.ConnectionCount, o.HotRowConnectionCount), o.Timeout, o.MaxBacklog)
	}
	return nil
}

func scaleCount(maxCount int, referenceShare float64) int {
	return int(math.Ceil(float64(maxCount) * min(3*referenceShare, 1)))
}

func (o *LoadOptions) listStreams() []*stream {
	return []*stream{
		{rate: (o.Rate - o.HotRowRate) / getMeanRowWriteCount(ordinaryKinds), kinds: ordinaryKinds, connectionCount: o.ConnectionCount, isSynchronous: true},
		// One row cannot take 5,000 synchronous commits a second: each holds the
		// row lock during a flush and a round trip to a standby.
		{rate: o.HotRowRate, connectionCount: o.HotRowConnectionCount},
		{rate: 1 / o.SlowInterval.Seconds(), kinds: []transactionKind{slowKind}, connectionCount: 1, isSynchronous: true},
	}
}

func (l *Load) connectSessions(ctx context.Context, streams []*stream) ([]*session, error) {
	var sessions []*session
	for _, stream := range streams {
		if stream.rate <= 0 {
			continue
		}
		for range stream.connectionCount {
			session := newSession(l, stream)
			if err := session.connect(ctx); err != nil {
				for _, opened := range sessions {
					opened.disconnect()
				}
				return nil, fmt.Errorf("open customer session %d: %w", len(sessions)+1, err)
			}
			sessions = append(sessions, session)
		}
	}
	return sessions, nil
}

// TakeResult returns the result since the start or the previous call.
func (l *Load) TakeResult() LoadResult {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	result := l.result
	result.DurationSeconds = now.Sub(l.intervalStart).Seconds()
	l.result, l.intervalStart = newLoadResult(l.options.Rate), now
	return result
}

// Stop waits for the transactions in flight, closes the sessions and returns
// the result since the start or the last TakeResult. It may be called again.
func (l *Load) Stop() LoadResult {
	stopTime := time.Now()
	l.cancel()
	l.workers.Wait()
	drainTime := time.Since(stopTime)
	result := l.TakeResult()
	result.DurationSeconds = max(result.DurationSeconds-drainTime.Seconds(), 0)
	result.Recoveries = l.recoveries.listRecoveries(l.options.Rate)
	return result
}

func (l *Load) recordTransaction(transaction *Transaction) {
	l.mutex.Lock()
	l.result.addTransaction(transaction)
	l.recoveries.addTransaction(transaction)
	l.mutex.Unlock()
	if l.options.OnTransaction != nil {
		l.options.OnTransaction(*transaction)
	}
}

func (l *Load) recordSkip() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.result.SkippedCount++
}
