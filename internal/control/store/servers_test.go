package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestTakeoverIsSlowerAroundAnInterruptionOfOwnHeartbeats(t *testing.T) {
	t.Parallel()
	var history heartbeatHistory
	now := time.Now()
	for range 10 {
		now = now.Add(200 * time.Millisecond)
		history.addHeartbeat(now)
	}
	assert.Equal(t, 2*time.Second, history.getTakeoverTimeout(now))
	now = now.Add(3 * time.Second)
	assert.Equal(t, 4*time.Second, history.getTakeoverTimeout(now))
	history.addHeartbeat(now)
	assert.Equal(t, 4*time.Second, history.getTakeoverTimeout(now))
}
