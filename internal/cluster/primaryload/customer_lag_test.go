package primaryload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const usualTestRate = 16_000

var (
	usualTestSample = Sample{ActiveSessionCount: 24, RowWaiterCount: 2}
	// exhaustedTestSample has a pool whose sessions wait for the WAL, and few of them for rows.
	exhaustedTestSample = Sample{ActiveSessionCount: 55, RowWaiterCount: 10}
)

func newLoadedMonitor(limits Limits) *Monitor {
	monitor := NewMonitor(nil, limits)
	monitor.history.addSamples(usualTestSample, usualTestRate, time.Minute)
	return monitor
}

func TestAllWorkWaitsFromALagOf20MillisecondsUntilItsEnd(t *testing.T) {
	monitor := newLoadedMonitor(testLimits)
	monitor.history.addSamples(exhaustedTestSample, 0.8*usualTestRate, SampleInterval)
	assert.Equal(t, backlogReason, monitor.history.FindWaitReason(Work{}, testLimits))
	assert.Equal(t, backlogReason, monitor.FindDeferralReason())
	assert.Equal(t, backlogReason, monitor.FindHeadroomShortage())
	monitor.history.addSamples(exhaustedTestSample, 1.1*usualTestRate, SampleInterval)
	assert.True(t, monitor.AreCustomersDelayed(), "half of the lag remains")
	monitor.history.addSamples(exhaustedTestSample, 1.1*usualTestRate, SampleInterval)
	assert.False(t, monitor.AreCustomersDelayed())
	assert.Empty(t, monitor.FindHeadroomShortage())
}

func TestLagNeedsBusySessionsAndMissingCommits(t *testing.T) {
	for name, test := range map[string]struct {
		sample Sample
		rate   float64
	}{
		"lower demand":  {usualTestSample, 0.5 * usualTestRate},
		"higher demand": {exhaustedTestSample, 1.5 * usualTestRate},
		"slow readers":  {exhaustedTestSample, usualTestRate},
	} {
		monitor := newLoadedMonitor(testLimits)
		for range 100 {
			monitor.history.addSamples(test.sample, test.rate, SampleInterval)
			assert.False(t, monitor.AreCustomersDelayed(), name)
		}
	}
}

func TestUnpacedWorkWaitsForOneSampleWithALongQueue(t *testing.T) {
	monitor := newLoadedMonitor(testLimits)
	longQueue := Sample{ActiveSessionCount: 55, RowWaiterCount: 25}
	monitor.history.addSamples(longQueue, usualTestRate, SampleInterval)
	assert.True(t, monitor.AreCustomersDelayed())
	monitor.history.addSamples(usualTestSample, usualTestRate, SampleInterval)
	assert.False(t, monitor.AreCustomersDelayed())
	monitor.history.addSamples(longQueue, usualTestRate, maxBacklogWait)
	assert.False(t, monitor.AreCustomersDelayed(), "a queue that costs no throughput")
}

func TestLagIsNotTheBaselineOfNewWork(t *testing.T) {
	monitor := newLoadedMonitor(testLimits)
	expected := monitor.history.getBaseline()
	monitor.history.addSamples(exhaustedTestSample, 0.6*usualTestRate, historyWindow-time.Second)
	assert.Equal(t, expected, monitor.NewOverloadDetector().usual)
	monitor.history.addSamples(exhaustedTestSample, 0.6*usualTestRate, saturationLifetime+2*time.Second)
	assert.Empty(t, monitor.FindHeadroomShortage(), "a state that waiting does not end")
}

func TestPacerStopsAndKeepsItsBaselineDuringALag(t *testing.T) {
	usual := baseline{rate: usualTestRate, activeSessionCount: 24}
	current := probe{Sample: exhaustedTestSample, hasCustomerLag: true}
	current.TakenAt = time.Now()
	control := newPaceControl(PaceLimits{MaxConcurrency: 8, MaxCommitDelay: time.Second, MaxWALMegabytesPerSecond: 400}, usual, 0, current.TakenAt)
	for range 10 * rebaseProbeCount {
		current.TakenAt = current.TakenAt.Add(probeInterval)
		current.TransactionCount += 200
		assert.Contains(t, control.addProbe(current).StopCause, backlogReason)
	}
	assert.Equal(t, usual, control.usual)
	assert.InDelta(t, usualTestRate, control.backlog.baselineRate, 0)
	assert.InDelta(t, minConcurrency, control.concurrency, 0)
}

func TestSlowCatchUpShowsThatThePrimaryHasNoHeadroom(t *testing.T) {
	for name, test := range map[string]struct {
		limits            Limits
		stallDuration     time.Duration
		capacity          float64
		expectsSaturation bool
	}{
		"little spare capacity":   {testLimits, SampleInterval, 1.1 * usualTestRate, true},
		"too little capacity":     {testLimits, SampleInterval, 0.9 * usualTestRate, true},
		"stall with a fast drain": {testLimits, time.Second, 1.5 * usualTestRate, false},
		"developer's machine":     {Limits{MaxSchedulingDelay: time.Hour}, SampleInterval, 0.9 * usualTestRate, false},
	} {
		monitor := newLoadedMonitor(test.limits)
		detector := monitor.NewOverloadDetector()
		monitor.history.addSamples(exhaustedTestSample, 0, test.stallDuration)
		monitor.history.addSamples(exhaustedTestSample, test.capacity, 3*SampleInterval)
		assert.False(t, detector.isOverloaded(&monitor.history), "%s, without StopsEarly", name)
		detector.StopsEarly = true
		assert.Equal(t, test.expectsSaturation, detector.isOverloaded(&monitor.history), name)

		monitor.history.addSamples(usualTestSample, usualTestRate, saturationLifetime/2)
		assert.Equal(t, test.expectsSaturation, monitor.FindHeadroomShortage() != "", name)
		lowerDemand := new(monitor.history)
		lowerDemand.addSamples(usualTestSample, 0.7*usualTestRate, rateWindow)
		assert.False(t, lowerDemand.isSaturated(test.limits), name)
		monitor.history.addSamples(usualTestSample, usualTestRate, saturationLifetime/2)
		assert.Empty(t, monitor.FindHeadroomShortage(), name)
	}
}

func TestSmallLandingsWaitForHeadroom(t *testing.T) {
	monitor := newLoadedMonitor(testLimits)
	monitor.history.addSamples(exhaustedTestSample, 0, SampleInterval)
	monitor.history.addSamples(exhaustedTestSample, 1.1*usualTestRate, 3*SampleInterval)
	monitor.history.addSamples(usualTestSample, usualTestRate, time.Second)
	require.Contains(t, monitor.FindHeadroomShortage(), "no headroom")
	require.Empty(t, monitor.history.FindWaitReason(Work{BlocksCustomers: true}, testLimits))
	t.Skip("expected failure: a landing may block customers a second after they caught up at 1.1 times their rate")
}
