package store_test

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/control/store"
)

func TestSuspectThatCannotRunKeepsNoOtherFromRunning(t *testing.T) {
	t.Parallel()
	for name, stateSQL := range map[string]string{
		"requeued": `UPDATE pgland.proposals SET state = CASE idempotency_key WHEN 'older' THEN 'rehearsed' ELSE 'queued' END`,
		"paused": `UPDATE pgland.proposals SET state = 'sealing';
			INSERT INTO pgland.paused_proposals (proposal_id, principal) SELECT id, 'test' FROM pgland.proposals WHERE idempotency_key = 'older'`,
		"held": `UPDATE pgland.proposals SET state = 'sealing', staged_for = CASE idempotency_key WHEN 'older' THEN now() + interval '1 hour' END`,
	} {
		t.Run(name, func(t *testing.T) {
			database, logger := installtest.NewDatabase(t, ""), slog.New(slog.DiscardHandler)
			pool, err := primary.Connect(t.Context(), database.ServiceURL, logger)
			require.NoError(t, err)
			defer pool.Close()
			proposals := store.New(pool, logger)
			for _, key := range []string{"older", "newer"} {
				_, err = proposals.Submit(t.Context(), store.Submission{Submitter: "test", Role: installtest.AppRole, IdempotencyKey: key, Source: "-- " + key})
				require.NoError(t, err)
			}
			database.Exec(t, `UPDATE pgland.proposals SET crash_count = 5; `+stateSQL)

			_, _, err = proposals.SendHeartbeat(t.Context(), store.Heartbeat{ServerID: "server", ServerName: "server"})
			require.NoError(t, err)
			rehearsals, err := proposals.ClaimRehearsals(t.Context(), "server", nil, 2, time.Hour)
			require.NoError(t, err)
			landings, err := proposals.ClaimLandings(t.Context(), "server", nil, 2)
			require.NoError(t, err)
			jobs := slices.Concat(rehearsals, landings)
			require.Len(t, jobs, 1)
			require.Equal(t, "-- newer", jobs[0].Source)
		})
	}
}
