package api_test

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/duration"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/interfaces/api"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// More requests wait than there are write slots, and each cancellation needs one.
func TestLandingRequestsWaitForTheirVerdictsWithoutBlockingWrites(t *testing.T) {
	t.Parallel()
	const requestCount = 8
	f := newFixture(t)
	f.Exec(t, `UPDATE pgland.approval_policy SET is_required = false`)
	var requests sync.WaitGroup
	defer requests.Wait()
	var ids []string
	for range requestCount {
		id := f.submitProposal(t, validSource).ID
		ids = append(ids, id)
		f.Exec(t, `UPDATE pgland.proposals SET state = 'rehearsed' WHERE id = '`+id+`'`)
		requests.Go(func() {
			_, body := f.sendRequest(t, http.MethodPost, "/v1/proposals/"+id+"/land?wait_ms=30000", f.token)
			assert.Contains(t, body, `"reason":"cancelled"`)
		})
	}
	pgtest.WaitUntilTrue(t, f.Connect(t), `SELECT bool_and(state = 'sealing') FROM pgland.proposals`)
	for _, id := range ids {
		_, err := f.client.Cancel(t.Context(), id)
		require.NoError(t, err)
	}
}

func TestLandingRequestDoesNotWaitForARehearsal(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	id := f.submitProposal(t, validSource).ID
	startedAt := time.Now()
	status, body := f.sendRequest(t, http.MethodPost, "/v1/proposals/"+id+"/land?wait_ms=30000", f.token)
	assert.Equal(t, http.StatusOK, status)
	assert.Contains(t, body, `"land_requested":true`)
	assert.Less(t, time.Since(startedAt), 30*time.Second)
}

// The standby is connected, so only a confirmation shows that it no longer follows the primary.
func TestUnconfirmedPrimaryNeitherAcceptsNorDeniesALanding(t *testing.T) {
	t.Parallel()
	cluster := pgtest.NewCluster(t, 1)
	submitting := serveDatabase(t, installtest.InstallIntoCluster(t, cluster, schemaSQL))
	f := serveDatabase(t, submitting.Database, func(config *api.Config) { config.DatabaseTimeout = duration.Duration(500 * time.Millisecond) })
	id := submitting.submitProposal(t, validSource).ID
	cluster.Standbys[0].Pause(t)
	defer cluster.Standbys[0].Resume(t)
	for _, request := range []struct{ id, token string }{{id, f.token}, {"aaaaaaaaaaaa", f.token}, {id, "pgland_unknown"}} {
		status, body := f.sendRequest(t, http.MethodPost, "/v1/proposals/"+request.id+"/land", request.token)
		assert.Equal(t, http.StatusServiceUnavailable, status, body)
	}
}
