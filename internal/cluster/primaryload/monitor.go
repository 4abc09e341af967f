package primaryload

import (
	"context"
	"sync"
	"time"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/cluster/primary"
)

const (
	// SampleInterval is the time between the leader's calls of [Monitor.Observe].
	SampleInterval = 100 * time.Millisecond
	// nonLeaderInterval gives a server that becomes the leader at a failover the earlier rate.
	nonLeaderInterval = time.Second
	delayInterval     = 250 * time.Millisecond

	drainPollInterval = 10 * time.Millisecond
	// firstDrainPollInterval is shorter than most idle periods of a hot row.
	firstDrainPollInterval = 2 * time.Millisecond
)

// Monitor samples the primary, across failovers. It is safe for concurrent use.
type Monitor struct {
	pool   *primary.Pool
	limits Limits

	// observation serializes Observe, and guards the next two fields.
	observation     sync.Mutex
	delayMeasuredAt time.Time
	// arePrioritiesReset is true if no backend can have kept the priority of a stopped agent.
	arePrioritiesReset bool

	mutex     sync.Mutex
	history   History
	lastError error
}

// NewMonitor returns a Monitor without samples.
func NewMonitor(pool *primary.Pool, limits Limits) *Monitor {
	return &Monitor{pool: pool, limits: limits}
}

// Observe takes one sample. A server that is not the leader skips most.
func (m *Monitor) Observe(ctx context.Context, isLeader bool) error {
	m.observation.Lock()
	defer m.observation.Unlock()
	last := m.getHistory().getLastSample()
	if !isLeader && time.Since(last.TakenAt) < nonLeaderInterval {
		return nil
	}
	measuresDelay := isLeader && !last.hasPriority() && time.Since(m.delayMeasuredAt) >= delayInterval
	if measuresDelay {
		m.delayMeasuredAt = time.Now()
	}
	sample, err := readSample(ctx, m.pool, measuresDelay)
	if err == nil {
		m.AddSample(sample)
	}
	m.mutex.Lock()
	m.lastError = err
	m.mutex.Unlock()
	if err != nil || !isLeader || sample.hasPriority() {
		m.arePrioritiesReset = false
		return err
	}
	if !m.arePrioritiesReset {
		_, err = m.pool.Exec(ctx, `SELECT pgland.terminate_realtime_runners()`)
		m.arePrioritiesReset = err == nil
	}
	return err
}

// AddSample is that of [History].
func (m *Monitor) AddSample(sample Sample) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.history.AddSample(sample)
}

// getHistory returns a copy that later samples do not change.
func (m *Monitor) getHistory() *History {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return new(m.history)
}

// FindWaitReason returns why work must not start now, or "".
func (m *Monitor) FindWaitReason(work Work) string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.lastError != nil {
		return m.lastError.Error()
	}
	reason := m.history.FindWaitReason(work, m.limits)
	if err := m.history.checkReplication(time.Now(), m.limits); reason == "" && err != nil {
		return err.Error()
	}
	return reason
}

// FindDeferralReason returns why an attempt that has started must not begin to lock now, or "".
func (m *Monitor) FindDeferralReason() string {
	history := m.getHistory()
	switch {
	case history.hasStalledCommits(m.limits):
		return commitStallReason
	case history.hasBacklog():
		return backlogReason
	}
	return ""
}

// ShortenTimeout returns the current deadline of a fence whose configured one is timeout.
func (m *Monitor) ShortenTimeout(timeout time.Duration) time.Duration {
	return m.getHistory().GetFenceTimeout(timeout)
}

// HasHotRow reports whether customers often queue for a row. An open transaction then lowers that row's throughput.
func (m *Monitor) HasHotRow() bool { return m.getHistory().hasHotRow() }

// WaitForRecovery returns when customers are not recovering from a failover. It first
// passes the cause of a wait to report.
func (m *Monitor) WaitForRecovery(ctx context.Context, report func(string)) (err error) {
	if m.getHistory().recovery != nil {
		report("waiting: " + recoveryReason)
	}
	for err == nil && m.getHistory().recovery != nil {
		err = clock.Sleep(ctx, SampleInterval)
	}
	return err
}

// WaitForDrain returns when customers have no backlog, or at deadline. It
// first waits for History.getOverloadPause.
func (m *Monitor) WaitForDrain(ctx context.Context, failureCount int, deadline time.Time) (isDrained bool, err error) {
	startedAt := time.Now()
	for time.Since(startedAt) < m.getHistory().getOverloadPause(failureCount) {
		err := clock.Sleep(ctx, drainPollInterval)
		if err != nil {
			return false, err
		}
	}
	for {
		// pgx would close the connection if ctx ended.
		sampleContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), probeTimeout)
		sample, err := readSample(sampleContext, m.pool, false)
		cancel()
		isDrained = err == nil && m.getHistory().IsDrained(sample)
		if err != nil || isDrained || time.Now().After(deadline) {
			return isDrained, err
		}
		err = clock.Sleep(ctx, min(firstDrainPollInterval+time.Since(startedAt)/10, drainPollInterval))
		if err != nil {
			return false, err
		}
	}
}
