package primaryload

import (
	"context"
	"fmt"
	"time"

	"github.com/pgland/pgland/internal/base/clock"
)

// A headroom trial blocks the writers of a table for TrialDuration, and times the drain of their queue. Customers whose
// capacity is c times their rate need TrialDuration / (c - 1). CPU time does not show that capacity, because
// the WAL, the busiest rows or a connection pool usually limit it first. See journal/bugs/p5-under-load.md.

const (
	// TrialDuration is below the wait at which the session watchdog terminates a session.
	TrialDuration = 15 * time.Millisecond
	// maxTrialDrainDuration is the longest drain of a primary with headroom.
	maxTrialDrainDuration = 3 * TrialDuration
	// The majority of trialCount trials decides.
	trialCount = 3
	// trialInterval separates two trials, also so that their delays do not add up.
	trialInterval = 300 * time.Millisecond
	// Below minTrialRate transactions per second, a trial delays too few of them for a measurement.
	minTrialRate = 2000
)

// MeasureHeadroom returns why customers' rate leaves no room for triggers, or "". blockWriters blocks for TrialDuration.
func (m *Monitor) MeasureHeadroom(ctx context.Context, blockWriters func(context.Context) error) (shortage string, err error) {
	history := m.getHistory()
	usual := history.getBaseline()
	if !history.isCurrent() || usual.rate < minTrialRate || !m.limits.protectsLatency() {
		return "", nil
	}
	for fastCount, slowCount := 0, 0; slowCount <= trialCount/2; {
		err = blockWriters(ctx)
		if err != nil {
			return "", err
		}
		isDrained, err := m.waitForTrialDrain(ctx, usual)
		if err != nil {
			return "", err
		}
		if isDrained {
			fastCount++
		} else {
			slowCount++
		}
		err = clock.Sleep(ctx, trialInterval)
		shortage = m.FindHeadroomShortage()
		if err != nil || shortage != "" || fastCount > trialCount/2 {
			return shortage, err
		}
	}
	return fmt.Sprintf("the primary has no headroom: customers need more than %s to catch up after a wait of %s", maxTrialDrainDuration, TrialDuration), nil
}

// waitForTrialDrain reports whether a sample within maxTrialDrainDuration has the usual sessions.
func (m *Monitor) waitForTrialDrain(ctx context.Context, usual baseline) (isDrained bool, err error) {
	for deadline := time.Now().Add(maxTrialDrainDuration); time.Now().Before(deadline); {
		sample, err := readSample(ctx, m.pool, false)
		if err != nil {
			return false, err
		}
		// A hot row's queue varies by itself.
		sample.QueueLength = 0
		if usual.isDrained(sample) {
			return true, nil
		}
		err = clock.Sleep(ctx, firstDrainPollInterval)
		if err != nil {
			return false, err
		}
	}
	return false, nil
}
