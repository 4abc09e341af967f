package workload

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRecoveryFollowsTheLastLossOfRate(t *testing.T) {
	t.Parallel()
	var log recoveryLog
	now := time.Now()
	addSeconds := func(server string, rowWriteCounts ...int64) time.Time {
		startedAt := now
		for _, rowWriteCount := range rowWriteCounts {
			log.addTransaction(&Transaction{Outcome: OutcomeAcknowledged, IsSynchronous: true, Server: server, RowWriteCount: rowWriteCount, EndedAt: now})
			log.addTransaction(&Transaction{Outcome: OutcomeUnknown, IsSynchronous: true, Server: "lost", RowWriteCount: 100, EndedAt: now})
			now = now.Add(time.Second)
		}
		return startedAt
	}
	fullRate := slices.Repeat([]int64{90}, recoveredSecondCount+1)
	addSeconds("first", 100)
	secondStart := addSeconds("second", slices.Concat(fullRate, []int64{89}, fullRate)...)
	addSeconds("first", slices.Concat(fullRate, []int64{89, 90})...)
	recoveries := log.listRecoveries(100)
	require.Len(t, recoveries, 2)
	require.Equal(t, secondStart, recoveries[0].StartedAt)
	require.Equal(t, len(fullRate)+1, recoveries[0].Seconds)
	require.True(t, recoveries[0].HasRecovered)
	require.False(t, recoveries[1].HasRecovered)
}
