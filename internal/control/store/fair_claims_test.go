package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/control/store"
)

func TestClaimsPreferTheSubmitterWithFewestJobs(t *testing.T) {
	t.Parallel()
	const slotCount = 8
	for _, state := range []string{"queued", "sealing"} {
		t.Run(state, func(t *testing.T) {
			f := newSeriesFixture(t)
			_, _, err := f.SendHeartbeat(t.Context(), store.Heartbeat{ServerID: "server"})
			require.NoError(t, err)
			submitProposals := func(submitter string, count int) {
				for range count {
					f.submitProposal(store.Submission{Submitter: submitter}, nil)
				}
				f.database.Exec(t, `UPDATE pgland.proposals SET state = '`+state+`' WHERE state = 'queued'`)
			}
			var activeIDs []string
			claimJobs := func() map[string]int {
				rehearsals, err := f.ClaimRehearsals(t.Context(), "server", activeIDs, slotCount-len(activeIDs), time.Hour)
				require.NoError(t, err)
				landings, err := f.ClaimLandings(t.Context(), "server", activeIDs, slotCount-len(activeIDs))
				require.NoError(t, err)
				counts := map[string]int{}
				for _, job := range append(rehearsals, landings...) {
					activeIDs = append(activeIDs, job.ProposalID)
					counts[job.Submitter]++
				}
				return counts
			}

			submitProposals("agent", 12)
			require.Equal(t, map[string]int{"agent": 6}, claimJobs(), "a quarter of the slots stays free")
			require.Empty(t, claimJobs())
			submitProposals("ada", 3)
			require.Equal(t, map[string]int{"ada": 2}, claimJobs())
			for _, id := range activeIDs[:3] {
				_, err = f.Cancel(t.Context(), id, "agent")
				require.NoError(t, err)
			}
			activeIDs = activeIDs[3:]
			require.Equal(t, map[string]int{"ada": 1}, claimJobs(), "agent has 3 jobs and ada has 2")
		})
	}
}

func TestOpenProposalsAreLimitedForEachSubmitter(t *testing.T) {
	t.Parallel()
	f := newSeriesFixture(t)
	submission := store.Submission{Submitter: "agent", MaxOpenPerSubmitter: 1}
	id := f.submitProposal(submission, nil)
	f.submitProposal(submission, store.ErrSubmitterLimit)
	f.submitProposal(store.Submission{Submitter: "ada", MaxOpenPerSubmitter: 1}, nil)
	_, err := f.Cancel(t.Context(), id, "agent")
	require.NoError(t, err)
	f.submitProposal(submission, nil)
}
