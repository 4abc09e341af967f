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
	// TrialDuration is the time for which one trial blocks customers.
	TrialDuration = 15 * time.Millisecond
	// maxTrialDrainDuration is the longest drain of a primary with headroom.
	maxTrialDrainDuration = 40 * time.Millisecond
	// The primary has headroom once the fast drains exceed the slow ones by requiredTrialScore. Drains vary, so
	// repeating a test of one trial would pass any primary in the end. Slow ones count down to minTrialScore.
	requiredTrialScore = 3
	minTrialScore      = -3
	// trialInterval follows a fast drain. slowTrialInterval follows a slow one, once more for each point of a negative score.
	trialInterval     = 200 * time.Millisecond
	slowTrialInterval = 2 * time.Second
	// Below minTrialRate transactions per second, a trial delays too few of them for a measurement.
	minTrialRate = 2000

	trialReason = "measuring the primary's headroom"
)

// HeadroomTrials has the trials before one start of staging. It is not safe for concurrent use.
type HeadroomTrials struct {
	monitor      *Monitor
	blockWriters func(context.Context) error
	score        int
	nextTrialAt  time.Time
	// lastReason describes the trials so far.
	lastReason string
}

// NewHeadroomTrials takes a function that blocks customers for TrialDuration.
func (m *Monitor) NewHeadroomTrials(blockWriters func(context.Context) error) *HeadroomTrials {
	return &HeadroomTrials{monitor: m, blockWriters: blockWriters, lastReason: trialReason}
}

// FindShortage runs the next trial if that is due, and returns why no triggers may be attached yet, or "".
func (t *HeadroomTrials) FindShortage(ctx context.Context) (string, error) {
	history := t.monitor.getHistory()
	usual := history.getBaseline()
	shortage := t.monitor.FindHeadroomShortage()
	switch {
	case shortage != "" || !history.isCurrent() || usual.rate < minTrialRate || !t.monitor.limits.protectsLatency():
		return shortage, nil
	case time.Now().Before(t.nextTrialAt):
		return t.lastReason, nil
	case t.score >= requiredTrialScore:
		return "", nil
	}
	err := t.blockWriters(ctx)
	if err != nil {
		return "", err
	}
	isDrained, err := t.monitor.waitForTrialDrain(ctx, usual)
	t.recordTrial(isDrained, time.Now())
	return t.lastReason, err
}

func (t *HeadroomTrials) recordTrial(isDrained bool, endedAt time.Time) {
	if isDrained {
		t.score++
		t.nextTrialAt = endedAt.Add(trialInterval)
		return
	}
	t.score = max(t.score-1, minTrialScore)
	t.nextTrialAt = endedAt.Add(time.Duration(1+max(-t.score, 0)) * slowTrialInterval)
	t.lastReason = fmt.Sprintf("the primary has no headroom: customers needed more than %s to catch up after a wait of %s", maxTrialDrainDuration, TrialDuration)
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
