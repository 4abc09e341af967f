package outbox

import (
	"errors"
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestLogOfAFailedDeliveryHasNoRowValue(t *testing.T) {
	t.Parallel()
	destination, _ := startWebhook(t, nil)
	f := newFixture(t, map[string]Destination{"webhook": destination})
	f.landProposal(t, "a", "webhook", `{}`, 1)
	outbox := f.newOutbox(t)
	var log strings.Builder
	outbox.logger = slog.New(slog.NewTextHandler(&log, nil))
	dispatcher, claim := claimEffect(t, outbox)
	dispatcher.collectResult(result{claim: claim, outcome: newRetryOutcome(errors.New("RCPT TO ada@example.com: rejected"))})
	assert.Contains(t, log.String(), "effect not delivered")
	assert.NotContains(t, log.String(), claim.effect.IdempotencyKey)
	assert.NotContains(t, log.String(), "ada@example.com")
}
