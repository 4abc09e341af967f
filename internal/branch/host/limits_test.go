package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestLeaseExtensionFollowsTheUseOfAConnectedBranch(t *testing.T) {
	t.Parallel()
	openedAt := time.Now()
	for _, test := range []struct {
		connectionCount   int
		usedFor, expected time.Duration
	}{{1, time.Minute, time.Minute}, {1, time.Hour, 5 * time.Minute}, {0, time.Hour, 0}} {
		current := branch{connectionCount: test.connectionCount, openedAt: openedAt, renewedAt: openedAt.Add(test.usedFor)}
		assert.Equal(t, test.expected, current.getLeaseExtension(), "%+v", test)
	}
}
