package load

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestDeadlineShrinksWhileThePrimaryIsShortOfCPUTime(t *testing.T) {
	var monitor delayMonitor
	addSamples := func(milliseconds ...int) int64 {
		for _, sample := range milliseconds {
			monitor.addSample(time.Duration(sample) * time.Millisecond)
		}
		return monitor.shorten(30 * time.Millisecond).Milliseconds()
	}
	assert.EqualValues(t, 30, addSamples())
	assert.EqualValues(t, 30, addSamples(0, 1, 4, 80), "a single pause")
	assert.EqualValues(t, 25, addSamples(13))
	assert.EqualValues(t, 20, addSamples(60), "the lower limit")
	assert.EqualValues(t, 30, addSamples(make([]int, delaySampleCount-1)...), "after the shortage")
}
