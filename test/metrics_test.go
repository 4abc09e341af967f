package test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
)

func TestVerdictMetricCountsEveryVerdictOnce(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	rehearse := func() (id string) {
		rehearsed, err := h.api.Rehearse(h.ctx, client.Submission{Source: doubleBalance}, nil)
		require.NoError(t, err)
		return rehearsed.ID
	}
	_, err := h.api.Reject(h.ctx, rehearse(), "wrong amount")
	require.NoError(t, err)
	cancelledID := rehearse()
	for range 2 {
		_, err = h.api.Cancel(h.ctx, cancelledID)
		require.NoError(t, err)
	}
	_, err = h.api.Land(h.ctx, rehearse(), nil)
	require.NoError(t, err)

	var body string
	h.waitUntil("the landing is counted", func() bool {
		body, _ = getResponseBody(http.DefaultClient, h.Servers[0].GetURL()+"/metrics")
		return strings.Contains(body, `pgland_verdicts_total{outcome="landed"}`)
	})
	require.Contains(t, body, `pgland_verdicts_total{outcome="contention"} 0`, "an alert's increase() misses the first value of a series")
	for _, outcome := range []string{"rejected", "cancelled", "landed"} {
		require.Contains(t, body, `pgland_verdicts_total{outcome="`+outcome+`"} 1`+"\n")
	}
}
