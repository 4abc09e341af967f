package outbox

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/config/duration"
	"github.com/pgland/pgland/internal/pgtest"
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

func TestResendIsRefusedWhileAPausedServerCanSendTheFinalDot(t *testing.T) {
	t.Parallel()
	receiver := &smtpReceiver{}
	f := newEmailFixture(t, receiver, emailPayload)
	f.landProposal(t, "b", "email", emailPayload, 1)
	config, err := f.pool.GetConnConfig()
	require.NoError(t, err)
	pausedFixture := connectFixture(t, config.ConnString(), f.config.Destinations)
	paused := pausedFixture.newOutbox(t)
	dispatcher, resumedClaim := claimEffect(t, paused)
	_, killedClaim := claimEffect(t, paused)
	other := f.newOutbox(t)
	resend := func(claim *claim) error {
		_, err := other.ResolveDelivery(t.Context(), claim.id, claim.attemptCount, model.ResolutionResend, "operator")
		return err
	}

	outcome := dispatcher.sender.sendEffect(t.Context(), resumedClaim.effect, func(ctx context.Context) error {
		require.NoError(t, dispatcher.recordSubmission(ctx, resumedClaim))
		require.NoError(t, dispatcher.recordSubmission(ctx, killedClaim))
		runOutbox(t, other)
		waitForCounts(t, other, "", model.DeliveryCounts{InDoubt: 2})
		err := resend(resumedClaim)
		require.ErrorIs(t, err, ErrNotResolvable)
		require.ErrorContains(t, err, "is still connected")
		return nil
	})
	recordResult(t, dispatcher, result{claim: resumedClaim, outcome: outcome})
	pausedFixture.pool.Close()
	require.Eventually(t, func() bool { return resend(killedClaim) == nil }, waitTimeout, testPollInterval)
	for _, proposalID := range []string{"a", "b"} {
		waitForCounts(t, other, proposalID, model.DeliveryCounts{Delivered: 1})
		assert.Equal(t, 1, receiver.getCount(proposalID+"-1"))
	}
}
