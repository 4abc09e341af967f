package outbox

import (
	"context"
	"time"

	"github.com/pgland/pgland/model"
)

// sender makes delivery attempts to one destination.
type sender interface {
	// sendEffect makes one attempt. If the destination cannot remove duplicates,
	// it calls recordSubmission immediately before the irreversible step, and
	// takes that step only if the call returns nil.
	sendEffect(ctx context.Context, effect model.Effect, recordSubmission func(context.Context) error) outcome
	closeIdleConnections()
}

// outcome is the result of one attempt.
type outcome struct {
	// state is DeliveryPending if another attempt is safe and may succeed.
	state model.DeliveryState
	err   error
	// minRetryDelay is a delay that the destination asked for.
	minRetryDelay time.Duration
}

func newRetryOutcome(err error) outcome { return outcome{state: model.DeliveryPending, err: err} }
