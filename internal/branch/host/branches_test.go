package host

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRequestAtALimitWaitsOnlyBehindPendingRequests(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		branches := newBranchSet(Config{MaxBranchCount: 10, MaxBranchCountPerPrincipal: 1}, nil, nil, nil)
		require.NoError(t, branches.waitAndReserve(t.Context(), "agent"))
		time.AfterFunc(maxReservationWait/2, func() { branches.cancelReservation("agent") })
		require.NoError(t, branches.waitAndReserve(t.Context(), "agent"))
		require.ErrorContains(t, branches.waitAndReserve(t.Context(), "agent"), "max_branch_count_per_principal")

		branches.add(&branch{id: "open", principal: "agent"})
		startedAt := time.Now()
		require.ErrorContains(t, branches.waitAndReserve(t.Context(), "agent"), "max_branch_count_per_principal")
		require.Zero(t, time.Since(startedAt))
	})
}
