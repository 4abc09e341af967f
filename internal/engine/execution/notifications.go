package execution

import (
	"time"

	"github.com/jackc/pgx/v5"
)

const (
	// maxNotificationBytes of memory take COMMIT up to about 8 ms to write, during which it cannot be interrupted.
	maxNotificationBytes = 4 << 20
	// Steps that have run for less than minNotificationDuration cannot have queued that much.
	minNotificationDuration = 3 * time.Millisecond
)

// QueueNotificationLimit refuses the proposal if the steps that were sent have queued too many notifications.
func (t *Transaction) QueueNotificationLimit(batch *pgx.Batch) {
	var duration time.Duration
	for _, stepDuration := range t.durations {
		duration += stepDuration
	}
	if duration-t.limitedDuration >= minNotificationDuration {
		t.limitedDuration = duration
		batch.Queue(`SELECT pgland.limit_notifications($1, $2)`, t.Secret, maxNotificationBytes)
	}
}
