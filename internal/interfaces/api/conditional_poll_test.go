package api_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

func (f *fixture) pollWithTag(t *testing.T, id, token string, version int64, state model.State, waitMilliseconds int) (status int) {
	url := fmt.Sprintf("%s/v1/proposals/%s?version=%d&wait_ms=%d", f.url, id, version, waitMilliseconds)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	if !assert.NoError(t, err) {
		return 0
	}
	request.Header.Set("Authorization", "Bearer "+token)
	request.Header.Set("If-None-Match", model.FormatProposalTag(version, state))
	response, err := http.DefaultClient.Do(request)
	if !assert.NoError(t, err) {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

func TestConditionalPollOmitsOnlyAnUnchangedOpenRecord(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	outsiderRole := pgtest.NewName("outsider")
	f.Exec(t, `CREATE ROLE `+outsiderRole)
	f.Install(t, outsiderRole)
	queued := f.submitProposal(t, validSource)

	assert.Equal(t, http.StatusNotModified, f.pollWithTag(t, queued.ID, f.token, queued.Version, model.StateQueued, 1))
	assert.Equal(t, http.StatusNotModified, f.pollWithTag(t, queued.ID, f.createToken(t, "alan", outsiderRole), queued.Version, model.StateQueued, 1))
	assert.Equal(t, http.StatusOK, f.pollWithTag(t, queued.ID, f.token, queued.Version+1, model.StateQueued, 1))
	assert.Equal(t, http.StatusOK, f.pollWithTag(t, queued.ID, f.token, queued.Version, model.StateLanding, 1))
	assert.Equal(t, http.StatusNotFound, f.pollWithTag(t, "aaaaaaaaaaaa", f.token, 1, model.StateQueued, 1))
	assert.Equal(t, http.StatusUnauthorized, f.pollWithTag(t, queued.ID, "unknown", queued.Version, model.StateQueued, 1))

	statuses := make(chan int, 1)
	go func() { statuses <- f.pollWithTag(t, queued.ID, f.token, queued.Version, model.StateQueued, 30_000) }()
	cancelled, err := f.client.Cancel(t.Context(), queued.ID)
	require.NoError(t, err)
	assert.Equal(t, http.StatusOK, <-statuses)
	assert.Equal(t, http.StatusOK, f.pollWithTag(t, queued.ID, f.token, cancelled.Version, model.StateRefused, 1))
}
