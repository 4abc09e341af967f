package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestLandingsWaitOnlyAfterStatementsStayInAWrite(t *testing.T) {
	t.Parallel()
	var monitor diskMonitor
	now := time.Now()
	assert.NoError(t, monitor.addSample([]string{"load", "a", "b"}, now))
	assert.NoError(t, monitor.addSample([]string{"load", "c", "d"}, now))
	assert.ErrorIs(t, monitor.addSample([]string{"c", "d"}, now), errDiskStalled)
	assert.ErrorIs(t, monitor.addSample(nil, now.Add(diskRecoveryTime/2)), errDiskStalled)
	assert.NoError(t, monitor.addSample(nil, now.Add(diskRecoveryTime)))
}
