package primaryload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/pgland/pgland/internal/cluster/nodeagent"
	"github.com/pgland/pgland/internal/cluster/primary"
)

var testLimits = Limits{MaxReplicationLag: time.Second, MaxSchedulingDelay: 20 * time.Millisecond}

// addSamples adds copies of sample for duration, in which customers commit at rate.
func (h *History) addSamples(sample Sample, rate float64, duration time.Duration) {
	for range duration / SampleInterval {
		last := h.getLastSample()
		if last.TakenAt.IsZero() {
			last.TakenAt = time.Now()
		}
		sample.TakenAt = last.TakenAt.Add(SampleInterval)
		sample.TransactionCount = last.TransactionCount + int64(rate*SampleInterval.Seconds())
		h.AddSample(sample)
	}
}

func TestLandingsWaitOnlyAfterStatementsStayInAWrite(t *testing.T) {
	var history History
	findWaitReason := func(duration time.Duration, statements ...string) string {
		history.addSamples(Sample{WritingStatements: statements}, 0, duration)
		return history.FindWaitReason(Work{}, testLimits)
	}
	assert.Empty(t, findWaitReason(SampleInterval, "load", "a", "b"))
	assert.Empty(t, findWaitReason(SampleInterval, "load", "c", "d"))
	assert.Contains(t, findWaitReason(SampleInterval, "c", "d"), "disk")
	assert.Contains(t, findWaitReason(diskRecoveryTime/2), "disk")
	assert.Empty(t, findWaitReason(diskRecoveryTime/2))
}

func TestDeadlineShrinksWhileThePrimaryIsShortOfCPUTime(t *testing.T) {
	var history History
	getTimeout := func(delayMilliseconds ...int) int64 {
		for _, delay := range delayMilliseconds {
			history.addSamples(Sample{SchedulingDelay: new(time.Duration(delay) * time.Millisecond)}, 0, SampleInterval)
		}
		return history.GetFenceTimeout(36 * time.Millisecond).Milliseconds()
	}
	assert.EqualValues(t, 30, getTimeout())
	assert.EqualValues(t, 30, getTimeout(0, 1, 4, 80), "a single pause")
	assert.EqualValues(t, 25, getTimeout(13))
	assert.EqualValues(t, 20, getTimeout(60), "the lower limit")
	assert.EqualValues(t, 30, getTimeout(make([]int, delaySampleCount-1)...), "after the shortage")

	getTimeout(60, 60)
	assert.Contains(t, history.FindWaitReason(Work{BlocksCustomers: true}, testLimits), "no node agent")
	assert.Empty(t, history.FindWaitReason(Work{}, testLimits))
	history.addSamples(Sample{Agent: &nodeagent.Report{Problem: "no privilege"}}, 0, SampleInterval)
	assert.Contains(t, history.FindWaitReason(Work{BlocksCustomers: true}, testLimits), "no privilege")
	history.addSamples(Sample{Agent: &nodeagent.Report{}}, 0, SampleInterval)
	assert.Empty(t, history.FindWaitReason(Work{BlocksCustomers: true}, testLimits))
	assert.EqualValues(t, 36, getTimeout())
	history.addSamples(Sample{Agent: &nodeagent.Report{CPUPressure: 90}}, 0, SampleInterval)
	assert.EqualValues(t, 30, getTimeout())
}

func TestSlowWorkYieldsAfterAFailover(t *testing.T) {
	for name, test := range map[string]struct {
		rate           float64
		activeCount    int
		duration       time.Duration
		expectsToYield bool
	}{
		"reconnecting":  {rate: 0, duration: 3 * time.Second, expectsToYield: true},
		"cold cache":    {rate: 4000, activeCount: 100, duration: 2 * time.Minute, expectsToYield: true},
		"catching up":   {rate: 14_000, activeCount: 100, duration: 20 * time.Second, expectsToYield: true},
		"recovered":     {rate: 10_000, activeCount: 12, duration: 1200 * time.Millisecond},
		"lower demand":  {rate: 4000, activeCount: 4, duration: 11 * time.Second},
		"lasting queue": {rate: 4000, activeCount: 100, duration: 6 * time.Minute},
	} {
		var history History
		history.addSamples(Sample{Timeline: "1", ActiveSessionCount: 10}, 10_000, 10*time.Second)
		assert.Empty(t, history.FindWaitReason(Work{Duration: time.Second}, testLimits), name)
		history.addSamples(Sample{Timeline: "2", ActiveSessionCount: test.activeCount}, test.rate, test.duration)
		assert.Equal(t, test.expectsToYield, history.FindWaitReason(Work{Duration: time.Second}, testLimits) != "", name)
		assert.Empty(t, history.FindWaitReason(Work{BlocksCustomers: true}, testLimits), name)
	}
}

func TestBacklogIsMeasuredAgainstTheUsualState(t *testing.T) {
	var history History
	history.addSamples(Sample{ActiveSessionCount: 10, RowWaiterCount: 2}, 0, time.Minute)
	assert.True(t, history.IsDrained(Sample{ActiveSessionCount: 16, RowWaiterCount: 6}))
	assert.False(t, history.IsDrained(Sample{ActiveSessionCount: 24}))
	queued := Sample{ActiveSessionCount: 20, RowWaiterCount: 18}
	assert.False(t, history.IsDrained(queued))
	history.addSamples(queued, 0, time.Minute)
	assert.True(t, history.IsDrained(queued), "the queue has become usual")
}

func TestIdlePeriodIsNotTheUsualStateOfAHigherDemand(t *testing.T) {
	var history History
	history.addSamples(Sample{}, 20, time.Minute)
	busy := Sample{ActiveSessionCount: 30, RowWaiterCount: 3, QueueLength: 3}
	history.addSamples(busy, 10_000, time.Second)
	assert.True(t, history.IsDrained(busy))

	queued := Sample{ActiveSessionCount: 96, RowWaiterCount: 40, QueueLength: 40}
	history.addSamples(queued, 9000, 2*time.Second)
	assert.False(t, history.IsDrained(queued))
}

func TestLandingsWaitAfterAStallOfCommits(t *testing.T) {
	var history History
	findWaitReason := func(duration time.Duration, statements ...string) string {
		history.addSamples(Sample{CommittingStatements: statements}, 0, duration)
		return history.FindWaitReason(Work{}, testLimits)
	}
	assert.Empty(t, findWaitReason(SampleInterval, "a", "b"))
	assert.Empty(t, findWaitReason(SampleInterval, "c", "d"))
	assert.Contains(t, findWaitReason(SampleInterval, "c", "d"), "ProcArrayLock")
	assert.NotEmpty(t, findWaitReason(commitRecoveryTime/2))
	assert.Empty(t, findWaitReason(commitRecoveryTime/2))
}

func TestOnlyRepeatedFailuresOnASaturatedPrimaryCauseAPause(t *testing.T) {
	var history History
	history.addSamples(Sample{Agent: &nodeagent.Report{CPUPressure: 95}}, 0, time.Second)
	assert.Zero(t, history.getOverloadPause(1))
	assert.Equal(t, 2*time.Second, history.getOverloadPause(5))
	history.addSamples(Sample{Agent: &nodeagent.Report{CPUPressure: 70}}, 0, time.Second)
	assert.Zero(t, history.getOverloadPause(5))
}

func TestLandingsWaitWhileTheStandbysAreSilent(t *testing.T) {
	var history History
	findWaitReason := func(duration time.Duration, standbyLSN primary.LSN) string {
		history.addSamples(Sample{Quorum: primary.Quorum{
			ClusterSize: 3, SynchronousStandbyNames: "ANY 1 (node2, node3)", FlushLSN: 100,
			Standbys: []primary.Standby{{Name: "node2", FlushLSN: standbyLSN}, {Name: "node3", FlushLSN: 50}},
		}}, 0, duration)
		return history.FindWaitReason(Work{}, testLimits)
	}
	assert.Empty(t, findWaitReason(primary.SilenceTimeout/2, 60))
	assert.Contains(t, findWaitReason(primary.SilenceTimeout, 60), "no majority")
	assert.Empty(t, findWaitReason(SampleInterval, 70))
	assert.Empty(t, findWaitReason(2*primary.SilenceTimeout, 100))
}

func TestEvidenceOfAMajorityExpires(t *testing.T) {
	var history History
	addSamples := func(duration time.Duration, flushLSN, majorityLSN primary.LSN) error {
		history.addSamples(Sample{Quorum: primary.Quorum{ClusterSize: 3, FlushLSN: flushLSN, MajorityLSN: majorityLSN}}, 0, duration)
		return history.checkReplication(history.getLastSample().TakenAt, testLimits)
	}
	assert.NoError(t, addSamples(2*time.Second, 100, 100))
	assert.ErrorIs(t, history.checkReplication(history.getLastSample().TakenAt.Add(2*time.Second), testLimits), ErrReplicationLag, "without new samples")
	assert.NoError(t, addSamples(time.Second, 200, 100))
	assert.ErrorIs(t, addSamples(SampleInterval, 300, 150), ErrReplicationLag, "standbys that advance, but lag")
	assert.NoError(t, addSamples(SampleInterval, 400, 200))
	assert.ErrorIs(t, addSamples(time.Second, 400, 0), ErrReplicationLag, "disconnected standbys")
}

func TestOnlyFrequentAndSlowPageReadsNeedADryRun(t *testing.T) {
	for name, test := range map[string]struct {
		accessesPerSample, readsPerSample int64
		waiterCount                       int
		expected                          bool
	}{
		"idle":                   {0, 0, 0, false},
		"rare reads":             {100_000, 50, 1, false},
		"reads from the kernel":  {100_000, 2000, 0, false},
		"reads from a disk":      {100_000, 2000, 4, true},
		"too few reads to judge": {1000, 10, 0, true},
	} {
		var history History
		for index := range int64(pageReadWindow / SampleInterval) {
			sample := Sample{PageAccessCount: index * test.accessesPerSample, PageReadCount: index * test.readsPerSample, PageWaiterCount: test.waiterCount}
			history.addSamples(sample, 0, SampleInterval)
		}
		assert.Equal(t, test.expected, history.hasSlowPageReads(), name)
	}
}
