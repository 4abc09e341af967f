package primaryload

import (
	"context"
	"time"

	"github.com/pgland/pgland/internal/base/clock"
)

const (
	// overloadWindow is long enough for a [Pacer] to reach its slowest pace, and for customers to start catching up.
	overloadWindow = 4 * time.Second
	// slowOverloadWindow finds a backlog that grows slowly.
	slowOverloadWindow = 25 * time.Second
	// Overloaded customers lack more than overloadBacklog of their transactions in one of those windows.
	overloadBacklog = 250 * time.Millisecond
	// A queue for rows that exceeds the usual length by more than overloadQueueMargin has most of a hot row's clients.
	overloadQueueMargin = 2
	// Below stalledShare of their rate, customers wait for a lock, a disk or a standby. No trigger is that slow.
	stalledShare = 0.1
	// maxOverloadDrainWait keeps a queue with another cause from starving a landing.
	maxOverloadDrainWait = 30 * time.Second
)

// OverloadDetector compares customers' state with that before a landing added work to their transactions.
// No pace limits that work, so an overload lasts until the landing removes its triggers.
type OverloadDetector struct {
	// StopsEarly makes a saturation an overload. The caller sets it if its work is cheap to repeat,
	// because a saturation often has another cause.
	StopsEarly bool

	monitor *Monitor
	usual   baseline
	// first is the last sample before that work.
	first Sample
}

// NewOverloadDetector takes customers' usual state from the samples so far.
func (m *Monitor) NewOverloadDetector() *OverloadDetector {
	history := m.getHistory()
	return &OverloadDetector{monitor: m, usual: history.getBaseline(), first: history.getLastSample()}
}

// WaitForOverload returns nil once customers are overloaded, or the error of ctx.
func (d *OverloadDetector) WaitForOverload(ctx context.Context) error {
	return d.waitUntil(ctx, d.isOverloaded)
}

// WaitForDrain returns when customers have processed their backlog, or after maxOverloadDrainWait.
func (d *OverloadDetector) WaitForDrain(ctx context.Context) error {
	startedAt := time.Now()
	return d.waitUntil(ctx, func(history *History) bool {
		return !d.hasLastingQueue(history.listRecentSamples(recoveryWindow)) || time.Since(startedAt) > maxOverloadDrainWait
	})
}

func (d *OverloadDetector) waitUntil(ctx context.Context, condition func(*History) bool) error {
	err := ctx.Err()
	for err == nil && !condition(d.monitor.getHistory()) {
		err = clock.Sleep(ctx, SampleInterval)
	}
	return err
}

func (d *OverloadDetector) isOverloaded(history *History) bool {
	isSaturated := history.isSaturated(d.monitor.limits) && history.saturation.startedAt.After(d.first.TakenAt)
	isExhausted := history.getLastSample().TakenAt.Sub(d.first.TakenAt) >= overloadWindow &&
		isPoolExhausted(history.listRecentSamples(2*overloadWindow), d.monitor.limits) && history.hasExhaustedPool(d.monitor.limits)
	return (d.StopsEarly && isSaturated) || isExhausted || d.isFallingBehind(history, overloadWindow) || d.isFallingBehind(history, slowOverloadWindow)
}

// isFallingBehind requires both a queue and a lower rate. A queue alone is higher demand
// or a shrinking backlog, and a lower rate alone is lower demand.
func (d *OverloadDetector) isFallingBehind(history *History, window time.Duration) bool {
	samples := history.listRecentSamples(window)
	last := history.getLastSample()
	isComparable := last.Timeline == d.first.Timeline && last.TakenAt.Sub(d.first.TakenAt) >= window
	if d.usual.rate < minProtectedRate || !isComparable || !d.hasLastingQueue(samples) {
		return false
	}
	// A paused server has few samples.
	hasEnoughSamples := time.Duration(len(samples))*SampleInterval >= window/2
	isStalled := getQuantile(listIntervalRates(samples), usualQuantile) < stalledShare*d.usual.rate
	// Customers can be catching up already, after a loss at the start of the window.
	rate := max(getRate(samples, 1), getRate(history.listRecentSamples(recoveryWindow), 1))
	return hasEnoughSamples && !isStalled && (d.usual.rate-rate)*window.Seconds() > d.usual.rate*overloadBacklog.Seconds()
}

func (d *OverloadDetector) hasLastingQueue(samples []Sample) bool {
	level := summarizeSamples(samples, usualQuantile)
	return d.usual.isQueueing(level.toSample()) || level.queueLength > d.usual.queueLength+overloadQueueMargin
}
