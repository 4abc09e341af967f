package shadow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestOnlyLargeSlowRoundsWithoutProgressAreAStall(t *testing.T) {
	t.Parallel()
	const maxKeyCount = 8000
	for name, test := range map[string]struct {
		keyCounts     []int64
		roundDuration time.Duration
		isConfirmed   bool
	}{
		"constant":      {[]int64{20500, 20400, 20600, 20300}, time.Second, true},
		"growing":       {[]int64{9000, 10000, 11000, 12000}, time.Second, true},
		"shrinking":     {[]int64{40000, 38000, 36100, 34300, 32600, 31000, 29400}, time.Minute, false},
		"small":         {[]int64{8000, 8000, 8000, 8000}, time.Minute, false},
		"short":         {[]int64{20000, 20000, 20000, 20000}, 100 * time.Millisecond, false},
		"a single peak": {[]int64{20000, 900000, 30000, 9000}, time.Minute, false},
	} {
		var stall repairStall
		for _, keyCount := range test.keyCounts {
			stall.addRound(keyCount, maxKeyCount, test.roundDuration)
		}
		assert.Equal(t, test.isConfirmed, stall.isConfirmed(), name)
	}
}
