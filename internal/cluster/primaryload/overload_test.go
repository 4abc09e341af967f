package primaryload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestOverloadIsALastingQueueAtALowerRate(t *testing.T) {
	exhaustedPool := Sample{ActiveSessionCount: 96}
	for name, test := range map[string]struct {
		sample          Sample
		rate            float64
		duration        time.Duration
		expectsOverload bool
	}{
		"exhausted pool":    {exhaustedPool, 9000, overloadWindow, true},
		"saturated hot row": {Sample{ActiveSessionCount: 24, QueueLength: 5}, 9700, slowOverloadWindow, true},
		"small loss":        {Sample{ActiveSessionCount: 24, QueueLength: 5}, 9700, 2 * overloadWindow, false},
		"short queue":       {exhaustedPool, 5000, overloadWindow / 2, false},
		"higher demand":     {exhaustedPool, 12_000, time.Minute, false},
		"lower demand":      {Sample{ActiveSessionCount: 10}, 5000, time.Minute, false},
		"stall":             {exhaustedPool, 0, time.Minute, false},
		"failover":          {Sample{ActiveSessionCount: 96, Timeline: "2"}, 5000, time.Minute, false},
	} {
		monitor := NewMonitor(nil, testLimits)
		monitor.history.addSamples(Sample{ActiveSessionCount: 20, QueueLength: 1}, 10_000, time.Minute)
		detector := monitor.NewOverloadDetector()
		hasOverloaded := false
		for range test.duration / SampleInterval {
			monitor.history.addSamples(test.sample, test.rate, SampleInterval)
			hasOverloaded = hasOverloaded || detector.isOverloaded(&monitor.history)
		}
		// Customers then catch up.
		for range overloadWindow / SampleInterval {
			monitor.history.addSamples(test.sample, 15_000, SampleInterval)
			hasOverloaded = hasOverloaded || detector.isOverloaded(&monitor.history)
		}
		assert.Equal(t, test.expectsOverload, hasOverloaded, name)
	}
}

func TestOverloadFromBeforeTheWorkDoesNotCount(t *testing.T) {
	monitor := NewMonitor(nil, testLimits)
	monitor.history.addSamples(Sample{ActiveSessionCount: 20}, 10_000, time.Minute)
	monitor.history.addSamples(Sample{ActiveSessionCount: 96}, 5000, overloadWindow)
	assert.False(t, monitor.NewOverloadDetector().isOverloaded(&monitor.history))
}
