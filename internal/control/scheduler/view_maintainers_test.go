package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestViewMaintainerUsageEnforcesRetentionMemoryAndCount(t *testing.T) {
	t.Parallel()
	var usage viewMaintainerUsage
	require.ErrorContains(t, usage.addViewMaintainer(1, 0), "has waited")
	require.NoError(t, usage.addViewMaintainer(maxMaintainedBytes-maxViewMaintainerCount, time.Minute))
	require.ErrorContains(t, usage.addViewMaintainer(maxViewMaintainerCount+1, time.Minute), "memory")
	for range maxViewMaintainerCount - 1 {
		require.NoError(t, usage.addViewMaintainer(1, time.Minute))
	}
	require.ErrorContains(t, usage.addViewMaintainer(1, time.Minute), "too many")
}
