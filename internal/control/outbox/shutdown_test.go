package outbox

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/duration"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

func TestShutdownRenewsLeasesUntilAttemptsFinish(t *testing.T) {
	t.Parallel()
	received, released := make(chan struct{}, 10), make(chan struct{})
	destination, keys := startWebhook(t, func(http.ResponseWriter, *http.Request, int) {
		received <- struct{}{}
		select {
		case <-released:
		case <-t.Context().Done():
		}
	})
	destination.Timeout = duration.Duration(time.Hour)
	f := newFixture(t, map[string]Destination{"webhook": destination})
	f.landProposal(t, "a", "webhook", `{}`, 1)
	outbox := f.newOutbox(t)
	stop := runOutbox(t, outbox)
	pgtest.ReceiveValue(t, received)

	stoppedAt := time.Now()
	stopped := make(chan struct{})
	go func() { stop(); close(stopped) }()
	require.Eventually(t, func() bool {
		page, err := outbox.ListDeliveries(t.Context(), Filter{})
		return err == nil && page.Deliveries[0].NextAttemptAt.After(stoppedAt.Add(shutdownTimeout+defaultLeaseDuration))
	}, waitTimeout, testPollInterval, "the lease is renewed for longer than shutdownTimeout")
	close(released)
	pgtest.ReceiveValue(t, stopped)
	waitForCounts(t, outbox, "a", model.DeliveryCounts{Delivered: 1})
	assert.Equal(t, 1, keys.getCount("a-1"))
}
