package client_test

import (
	"encoding/json"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/model"
)

func TestWaitPollsConditionallyAndSometimesInFull(t *testing.T) {
	t.Parallel()
	var conditionalCount atomic.Int64
	url := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("If-None-Match") == `"7-landing"` {
			conditionalCount.Add(1)
			writer.WriteHeader(http.StatusNotModified)
			return
		}
		proposal := model.Proposal{ID: "p1", Version: 7, State: model.StateLanding}
		if conditionalCount.Load() > 0 {
			proposal.State = model.StateLanded
		}
		_ = json.NewEncoder(writer).Encode(proposal)
	})

	var states []model.State
	proposal, err := newClient(t, client.Config{}, url).WaitForVerdict(t.Context(), "p1", func(current *model.Proposal) { states = append(states, current.State) })
	require.NoError(t, err)
	assert.Equal(t, model.StateLanded, proposal.State)
	assert.Equal(t, []model.State{model.StateLanding, model.StateLanded}, states)
	assert.EqualValues(t, 29, conditionalCount.Load())
}
