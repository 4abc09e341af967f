// Package load observes the primary, and decides how much work pgland may give it.
package load

import (
	"time"

	"github.com/pgland/pgland/internal/primary"
)

// Monitor holds the recent samples of one primary.
type Monitor struct {
	Pool   *primary.Pool
	delay  delayMonitor
	queues queueMonitor
}

// ShortenTimeout returns timeout less the time that a backend may wait for a CPU.
func (l *Monitor) ShortenTimeout(timeout time.Duration) time.Duration {
	return l.delay.shorten(timeout)
}
