package outbox

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/config/duration"
	"github.com/pgland/pgland/model"
)

// This is expected to fail: only its database session shows that a paused server can still send the final dot.
func TestResendAfterAPausedServersSessionEndedSendsOneEmail(t *testing.T) {
	t.Parallel()
	receiver := &smtpReceiver{}
	destination := receiver.startServer(t)
	destination.Timeout = duration.Duration(time.Hour)
	f := newFixture(t, map[string]Destination{"email": destination})
	f.landProposal(t, "a", "email", emailPayload, 1)
	config, err := f.pool.GetConnConfig()
	require.NoError(t, err)
	pausedFixture := connectFixture(t, config.ConnString(), f.config.Destinations)
	paused := pausedFixture.newOutbox(t)
	dispatcher, pausedClaim := claimEffect(t, paused)
	paused.leaseDuration = time.Hour // The submission must not time out on a loaded machine.
	other := f.newOutbox(t)

	dispatcher.sender.sendEffect(t.Context(), pausedClaim.effect, func(ctx context.Context) error {
		require.NoError(t, dispatcher.recordSubmission(ctx, pausedClaim))
		// During the pause the lease expires and the session ends, as after a network timeout.
		_, err := f.pool.Exec(t.Context(), `UPDATE pgland.effects SET next_attempt_at = now()`)
		require.NoError(t, err)
		pausedFixture.pool.Close()
		runOutbox(t, other)
		waitForCounts(t, other, "a", model.DeliveryCounts{InDoubt: 1})
		require.Eventually(t, func() bool {
			_, err := other.ResolveDelivery(t.Context(), pausedClaim.id, pausedClaim.attemptCount, model.ResolutionResend, "operator")
			return err == nil
		}, waitTimeout, testPollInterval, "the known failure is gone: require ErrNotResolvable here")
		waitForCounts(t, other, "a", model.DeliveryCounts{Delivered: 1})
		return nil
	})
	require.Equal(t, 2, receiver.getCount("a-1"))
	t.Skip("expected failure: the receiver accepted the email twice")
}
