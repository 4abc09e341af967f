package store_test

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/model"
)

// The execution then refuses the proposal and names the trigger. A failed claim
// would leave it queued with no explanation.
func TestProposalIsClaimedWhileASchemaTriggerIsDisabled(t *testing.T) {
	t.Parallel()
	database, logger := installtest.NewDatabase(t, `CREATE TABLE notes (id int PRIMARY KEY)`), slog.New(slog.DiscardHandler)
	pool, err := primary.Connect(t.Context(), database.ServiceURL, logger)
	require.NoError(t, err)
	defer pool.Close()
	proposals := store.New(pool, logger)
	_, err = proposals.Submit(t.Context(), store.Submission{Submitter: "test", Role: installtest.AppRole, IdempotencyKey: "key", Source: "DELETE FROM notes"})
	require.NoError(t, err)
	database.Exec(t, `ALTER EVENT TRIGGER pgland_drop DISABLE`)

	jobs, err := proposals.ClaimRehearsals(t.Context(), "server", nil, 1, time.Hour)
	require.NoError(t, err)
	require.Len(t, jobs, 1)
	_, schemaVersion, _, err := proposals.GetAuthorPosition(t.Context(), "test")
	require.NoError(t, err)
	require.Equal(t, schemaVersion, jobs[0].SchemaVersion)
}

func TestProposalThatCrashesEveryServerIsRefusedAndOthersContinue(t *testing.T) {
	t.Parallel()
	for _, state := range []string{"queued", "sealing"} {
		t.Run(state, func(t *testing.T) {
			database, logger := installtest.NewDatabase(t, `CREATE TABLE notes (id int PRIMARY KEY)`), slog.New(slog.DiscardHandler)
			pool, err := primary.Connect(t.Context(), database.ServiceURL, logger)
			require.NoError(t, err)
			defer pool.Close()
			proposals := store.New(pool, logger)
			for _, key := range []string{"fatal", "harmless"} {
				_, err = proposals.Submit(t.Context(), store.Submission{Submitter: "test", Role: installtest.AppRole, IdempotencyKey: key, Source: "-- " + key})
				require.NoError(t, err)
			}
			database.Exec(t, `UPDATE pgland.proposals SET state = '`+state+`'`)
			claimOnNewServer := func(serverID string) []store.Job {
				database.Exec(t, `UPDATE pgland.servers SET heartbeat_at = now() - interval '1min'; DELETE FROM pgland.leader`)
				_, _, err := proposals.SendHeartbeat(t.Context(), store.Heartbeat{ServerID: serverID, ServerName: serverID})
				require.NoError(t, err)
				rehearsals, err := proposals.ClaimRehearsals(t.Context(), serverID, nil, 2, time.Hour)
				require.NoError(t, err)
				landings, err := proposals.ClaimLandings(t.Context(), serverID, nil, 2)
				require.NoError(t, err)
				return append(rehearsals, landings...)
			}

			for index := range 10 { // A server that shuts down is no crash.
				require.Len(t, claimOnNewServer(fmt.Sprint("stopped", index)), 2)
				require.NoError(t, proposals.RemoveServer(t.Context(), fmt.Sprint("stopped", index)))
			}
			var jobCounts []int
			var fatalID string
			for index := range 9 {
				jobs := claimOnNewServer(fmt.Sprint("crashed", index))
				jobCounts = append(jobCounts, len(jobs))
				if len(jobs) == 1 {
					fatalID = jobs[0].ProposalID
				}
			}
			require.Equal(t, []int{2, 2, 2, 2, 2, 1, 1, 1, 0}, jobCounts)
			_, err = proposals.Confirm(t.Context(), fatalID)
			require.NoError(t, err)
			refused, err := proposals.GetProposal(t.Context(), fatalID)
			require.NoError(t, err)
			require.Equal(t, model.ReasonInternalError, refused.Reason)
			remaining := claimOnNewServer("last")
			require.Len(t, remaining, 1)
			require.Equal(t, "-- harmless", remaining[0].Source)
		})
	}
}
