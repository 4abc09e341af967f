package clock_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/pgland/pgland/internal/base/clock"
)

func TestBackoffDoublesUpToItsLimit(t *testing.T) {
	t.Parallel()
	backoff := clock.Backoff{MinDelay: 250 * time.Millisecond, MaxDelay: time.Minute}
	for retryCount, expected := range map[int]time.Duration{0: 250 * time.Millisecond, 3: 2 * time.Second, 8: time.Minute, 1 << 30: time.Minute} {
		delay := backoff.GetDelay(retryCount)
		assert.LessOrEqual(t, delay, expected)
		assert.GreaterOrEqual(t, delay, expected*3/4)
	}
}
