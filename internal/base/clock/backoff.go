package clock

import (
	"time"

	"github.com/cenkalti/backoff/v5"
)

// maxDoublingCount takes any positive duration to its limit.
const maxDoublingCount = 63

// Backoff is a retry delay that doubles from MinDelay to MaxDelay. Up to a quarter of it is subtracted at random.
type Backoff struct {
	MinDelay time.Duration
	MaxDelay time.Duration
}

// GetDelay returns the delay before a retry that retryCount others have preceded.
func (b Backoff) GetDelay(retryCount int) time.Duration {
	// The library's jitter is symmetric.
	delays := backoff.ExponentialBackOff{
		InitialInterval: min(b.MinDelay, b.MaxDelay) / 8 * 7, MaxInterval: b.MaxDelay / 8 * 7, Multiplier: 2, RandomizationFactor: 1.0 / 7,
	}
	for range min(retryCount, maxDoublingCount) {
		delays.NextBackOff()
	}
	return delays.NextBackOff()
}
