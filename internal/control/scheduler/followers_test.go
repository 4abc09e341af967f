package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFollowerUsageEnforcesRetentionMemoryAndCount(t *testing.T) {
	t.Parallel()
	var usage followerUsage
	require.ErrorContains(t, usage.addFollower(1, 0), "has waited")
	require.NoError(t, usage.addFollower(maxFollowedBytes-maxFollowerCount, time.Minute))
	require.ErrorContains(t, usage.addFollower(maxFollowerCount+1, time.Minute), "memory")
	for range maxFollowerCount - 1 {
		require.NoError(t, usage.addFollower(1, time.Minute))
	}
	require.ErrorContains(t, usage.addFollower(1, time.Minute), "too many")
}
