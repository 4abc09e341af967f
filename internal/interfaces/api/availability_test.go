package api_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/branch/hostapi"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

func (f *fixture) waitForStatus(t *testing.T, path string, expected int) {
	t.Helper()
	for deadline := time.Now().Add(slowTimeout); ; time.Sleep(10 * time.Millisecond) {
		status, body := f.sendRequest(t, http.MethodGet, path, f.token)
		if status == expected {
			return
		}
		require.True(t, time.Now().Before(deadline), "%s answers %d: %s", path, status, body)
	}
}

func TestDatabaseOutageIsA503AndEndsByItself(t *testing.T) {
	t.Parallel()
	node := pgtest.NewCluster(t, 0).Primary
	f := serveDatabase(t, installtest.InstallInto(t, node.Database, schemaSQL))
	id := f.submitProposal(t, validSource).ID

	node.Pause(t)
	f.waitForStatus(t, "/readyz", http.StatusServiceUnavailable)
	status, body := f.sendRequest(t, http.MethodGet, "/v1/proposals/"+id, f.token)
	assert.Equal(t, http.StatusServiceUnavailable, status)
	assert.JSONEq(t, `{"status": 503, "code": "unavailable", "detail": "the database has no primary"}`, body)
	f.waitForStatus(t, "/healthz", http.StatusOK)

	node.Resume(t)
	_, err := f.client.GetProposal(t.Context(), id)
	require.NoError(t, err)
	f.waitForStatus(t, "/readyz", http.StatusOK)
	_, metrics := f.sendRequest(t, http.MethodGet, "/metrics", "")
	assert.Contains(t, metrics, `pgland_api_requests_total{operation="get-proposal",status="503"}`)
}

func TestWithoutAMajorityNoVerdictIsReportedAndStatusSaysWhy(t *testing.T) {
	t.Parallel()
	cluster := pgtest.NewCluster(t, 1)
	f := serveDatabase(t, installtest.InstallIntoCluster(t, cluster, schemaSQL))
	id := f.submitProposal(t, validSource).ID
	status, err := f.client.GetStatus(t.Context())
	require.NoError(t, err)
	assert.True(t, status.Quorum.Available)
	assert.Len(t, status.Quorum.Standbys, 1)
	assert.Equal(t, map[model.State]int64{model.StateQueued: 1}, status.OpenProposals)
	assert.Equal(t, []string{"no server is the leader, so landings wait", "no branch host is ready, so rehearsals wait"}, status.Problems)

	cluster.Standbys[0].Stop(t)
	for status.Quorum.Available {
		status, err = f.client.GetStatus(t.Context())
		require.NoError(t, err)
	}
	assert.Contains(t, status.Problems[0], "no majority")
	withoutRetries, err := client.New(client.Config{URL: f.url, Token: f.token, RetryTimeout: time.Millisecond, ResponseTimeout: slowTimeout})
	require.NoError(t, err)
	_, err = withoutRetries.Cancel(t.Context(), id)
	assert.Equal(t, model.ErrorUnavailable, client.GetErrorCode(err))
	assert.True(t, client.IsOutcomeUnknown(err))

	cluster.Standbys[0].Start(t)
	cancelled, err := f.client.Cancel(t.Context(), id)
	require.NoError(t, err)
	assert.Equal(t, model.ReasonCancelled, cancelled.Reason)
}

func TestWritesThatWaitForAStandbyLeaveConnectionsForReads(t *testing.T) {
	t.Parallel()
	cluster := pgtest.NewCluster(t, 1)
	f := serveDatabase(t, installtest.InstallIntoCluster(t, cluster, schemaSQL))
	admin := f.Connect(t)
	cluster.Standbys[0].Pause(t)
	const submissionCount = 40 // More than the pool has connections.
	var submitters sync.WaitGroup
	for range submissionCount {
		submitters.Go(func() {
			_, err := f.client.Submit(t.Context(), client.Submission{Source: validSource})
			assert.NoError(t, err)
		})
	}
	for waitingCount := 0; waitingCount == 0; {
		require.NoError(t, admin.QueryRow(t.Context(), `SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'`).Scan(&waitingCount))
	}
	var readers sync.WaitGroup
	for range submissionCount {
		readers.Go(func() {
			status, err := f.client.GetStatus(t.Context())
			if assert.NoError(t, err) {
				assert.Less(t, status.OpenProposals[model.StateQueued], int64(16), "each stored proposal holds a connection")
				assert.False(t, status.Quorum.Available, "the standby is connected but silent")
			}
		})
	}
	readers.Wait()
	cluster.Standbys[0].Resume(t)
	submitters.Wait()
	assert.Equal(t, submissionCount, f.countProposals(t))
}

func TestFormerPrimaryAnswersNothingButItsStatus(t *testing.T) {
	t.Parallel()
	cluster := pgtest.NewCluster(t, 1)
	f := serveDatabase(t, installtest.InstallIntoCluster(t, cluster, schemaSQL))
	id := f.submitProposal(t, validSource).ID
	// The server can no longer log in to the standby, so it cannot see the promotion.
	rulesPath := filepath.Join(cluster.Standbys[0].Instance.DataDirectory, "pg_hba.conf")
	rules, err := os.ReadFile(rulesPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(rulesPath, append([]byte("host all pgland all reject\n"), rules...), 0o600))
	require.NoError(t, cluster.Standbys[0].Instance.Reload())
	pgtest.WaitUntilTrue(t, cluster.Standbys[0].Connect(t), `SELECT count(pg_terminate_backend(pid)) = 0 FROM pg_stat_activity WHERE usename = 'pgland'`)
	cluster.Standbys[0].Exec(t, `SELECT pg_promote()`)
	for _, path := range []string{"/v1/proposals/" + id, "/v1/proposals/aaaaaaaaaaaa", "/v1/proposals", "/v1/identity"} {
		status, body := f.sendRequest(t, http.MethodGet, path, f.token)
		assert.Equal(t, http.StatusServiceUnavailable, status, body)
		assert.Contains(t, body, "majority")
	}
	f.waitForStatus(t, "/v1/status", http.StatusOK)
}

func TestStatusNamesABranchHostThatCannotServe(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, schemaSQL)
	f := serveDatabase(t, database)
	closed := httptest.NewServer(nil)
	closed.Close()
	host := model.BranchHost{Name: "host", URL: closed.URL, State: model.BranchHostReady, Detail: "the host is full"}
	pool := pgtest.NewPool(t, database.AdminURL)
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		require.NoError(c, hostapi.Register(t.Context(), pool, hostapi.Registration{BranchHost: host, TokenSeed: "seed"}))
		status, err := f.client.GetStatus(t.Context())
		require.NoError(c, err)
		assert.Contains(c, strings.Join(status.Problems, "\n"), "min_free_disk_mb")
		assert.Contains(c, strings.Join(status.Problems, "\n"), "advertise_url")
	}, slowTimeout, 10*time.Millisecond)
}
