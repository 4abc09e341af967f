package landing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestArmingPolicy(t *testing.T) {
	policy := ArmingPolicy{DisarmTimeout: 5 * time.Second, MinTransactionRate: 1000}
	now := time.Now()
	for name, test := range map[string]struct {
		transactionRate          int64
		unusedDuration           time.Duration
		holderCount              int
		isArmed, expectedIsArmed bool
	}{
		"busy and unused":           {1000, 5 * time.Second, 0, true, false},
		"busy and recently used":    {1000, 4 * time.Second, 0, true, true},
		"busy and held":             {1000, time.Hour, 1, true, true},
		"armed below the rate":      {999, time.Hour, 0, true, true},
		"disarmed at half the rate": {500, time.Hour, 0, false, false},
		"disarmed below that":       {499, time.Hour, 0, false, true},
	} {
		arming := gateArming{holderCount: test.holderCount, neededAt: now.Add(-test.unusedDuration)}
		arming.recordTransactionID(7000, now.Add(-2*time.Second))
		arming.recordTransactionID(7000+2*test.transactionRate, now)
		assert.Equal(t, test.expectedIsArmed, arming.shouldBeArmed(policy, test.isArmed, now), name)
		assert.True(t, arming.shouldBeArmed(ArmingPolicy{}, test.isArmed, now), name)
	}
}
