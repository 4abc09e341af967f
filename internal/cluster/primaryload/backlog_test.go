package primaryload

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAllLandingsWaitForALastingBacklog(t *testing.T) {
	monitor := NewMonitor(nil, testLimits)
	findWaitReason := func(queueLength int, rate float64, duration time.Duration) string {
		monitor.history.addSamples(Sample{RowWaiterCount: queueLength}, rate, duration)
		reason := monitor.history.FindWaitReason(Work{}, testLimits)
		assert.Equal(t, reason, monitor.history.FindWaitReason(Work{BlocksCustomers: true}, testLimits))
		assert.Equal(t, reason, monitor.FindDeferralReason())
		return reason
	}
	assert.Empty(t, findWaitReason(10, 10_000, 5*time.Second), "the usual queue")
	assert.Empty(t, findWaitReason(50, 10_000, 2*SampleInterval), "the queue of one fence")
	assert.Equal(t, backlogReason, findWaitReason(50, 10_000, time.Second))
	assert.Equal(t, backlogReason, findWaitReason(10, 10_000, SampleInterval), "one sample without a queue")
	assert.Equal(t, backlogReason, findWaitReason(50, 10_000, maxBacklogWait/2))
	assert.Empty(t, findWaitReason(50, 10_000, maxBacklogWait/2), "a queue that costs no throughput")
	assert.Empty(t, findWaitReason(10, 10_000, historyWindow))

	assert.Equal(t, backlogReason, findWaitReason(50, 6_000, historyWindow-time.Second), "a queue that costs throughput")
	assert.Empty(t, findWaitReason(10, 10_000, backlogGap))
	assert.Empty(t, findWaitReason(10, 10_000, historyWindow))
	assert.Empty(t, findWaitReason(50, 6_000, historyWindow+time.Second), "a backlog that waiting does not end")
}

func TestRehearsalsWaitForABacklogInTheSamplesOfANonLeader(t *testing.T) {
	monitor := NewMonitor(nil, testLimits)
	addSample := func(queueLength int) {
		last := monitor.getHistory().getLastSample()
		takenAt := time.Now()
		if !last.TakenAt.IsZero() {
			takenAt = last.TakenAt.Add(nonLeaderInterval)
		}
		monitor.AddSample(Sample{TakenAt: takenAt, RowWaiterCount: queueLength, TransactionCount: last.TransactionCount + 10_000})
	}
	for range historyWindow / nonLeaderInterval {
		addSample(0)
	}
	addSample(50)
	addSample(50)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	err := monitor.WaitForCustomers(ctx, func(progress string) error {
		assert.Contains(t, progress, backlogReason)
		cancel()
		return nil
	})
	require.ErrorIs(t, err, context.Canceled)
	addSample(0)
	require.NoError(t, monitor.WaitForCustomers(ctx, nil))
}
