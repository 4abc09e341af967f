package outbox

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pgland/pgland/model"
)

type panickingSender struct {
	sender
	recordsSubmission bool
}

func (s panickingSender) sendEffect(ctx context.Context, _ model.Effect, recordSubmission func(context.Context) error) outcome {
	if s.recordsSubmission {
		_ = recordSubmission(ctx)
	}
	panic("a defect")
}

func TestPanicOfASenderFailsOnlyItsAttempt(t *testing.T) {
	t.Parallel()
	destination, _ := startWebhook(t, nil)
	f := newFixture(t, map[string]Destination{"webhook": destination})
	f.landProposal(t, "a", "webhook", `{}`, 1)
	dispatcher, claim := claimEffect(t, f.newOutbox(t))
	dispatcher.sender = panickingSender{sender: dispatcher.sender}
	assert.Equal(t, model.DeliveryPending, dispatcher.attemptDelivery(t.Context(), claim).state)
	dispatcher.sender = panickingSender{sender: dispatcher.sender, recordsSubmission: true}
	assert.Equal(t, model.DeliveryInDoubt, dispatcher.attemptDelivery(t.Context(), claim).state)
}
