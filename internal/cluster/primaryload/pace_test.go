package primaryload

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

const (
	simulatedWorkerCount = 8
	simulatedIdleLatency = 5 * time.Millisecond
)

// simulation is a primary whose state depends on the share of the workers that work.
type simulation struct {
	baselineRate float64
	getRate      func(share float64) float64
	getDelay     func(share float64) time.Duration
}

// run returns the mean share, and the customers' mean rate, of one minute.
func (s simulation) run() (meanShare, meanRate float64) {
	const probeCount = int(time.Minute / probeInterval)
	random := rand.New(rand.NewPCG(1, 1))
	current := probe{Sample: Sample{TakenAt: time.Now()}, commitLatency: simulatedIdleLatency}
	limits := PaceLimits{MaxConcurrency: simulatedWorkerCount, MaxCommitDelay: 15 * time.Millisecond, MaxWALMegabytesPerSecond: 400}
	control := newPaceControl(limits, baseline{rate: s.baselineRate}, simulatedIdleLatency, current.TakenAt)
	for range probeCount {
		share := control.addProbe(current).Concurrency / simulatedWorkerCount
		if s.getRate != nil {
			for elapsed := random.ExpFloat64(); elapsed < s.getRate(share)*probeInterval.Seconds(); elapsed += random.ExpFloat64() {
				current.TransactionCount++
			}
		}
		if s.getDelay != nil {
			current.commitLatency = simulatedIdleLatency + s.getDelay(share)
		}
		current.TakenAt = current.TakenAt.Add(probeInterval)
		meanShare += share / float64(probeCount)
	}
	return meanShare, float64(current.TransactionCount) / time.Minute.Seconds()
}

func TestBulkWorkYieldsOnlyToALossThatItCauses(t *testing.T) {
	share, rate := simulation{baselineRate: 10_000, getRate: func(share float64) float64 { return min(10_000, 11_000-3000*share) }}.run()
	assert.Greater(t, rate, 9600.0)
	assert.Greater(t, share, 0.25)

	// A small pool of connections loses from the first batch on, and never catches up.
	_, rate = simulation{baselineRate: 2500, getRate: func(share float64) float64 { return 2500 - 250*share }}.run()
	assert.Greater(t, rate, 2375.0)

	for _, unaffectedRate := range []float64{0, 50, 7000, 10_000} {
		share, _ = simulation{baselineRate: 10_000, getRate: func(float64) float64 { return unaffectedRate }}.run()
		assert.Greater(t, share, 0.85, unaffectedRate)
	}
	share, _ = simulation{getDelay: func(float64) time.Duration { return 40 * time.Millisecond }}.run()
	assert.Greater(t, share, 0.85, "commits that are slow for another reason")
}

func TestBulkWorkYieldsToCustomersQueues(t *testing.T) {
	limits := PaceLimits{MaxConcurrency: simulatedWorkerCount, MaxCommitDelay: time.Second, MaxWALMegabytesPerSecond: 400}
	now := time.Now()
	control := newPaceControl(limits, baseline{activeSessionCount: 20, queueLength: 1}, 0, now)
	addProbes := func(sample Sample, count int) (pace Pace) {
		for range count {
			now = now.Add(probeInterval)
			sample.TakenAt = now
			pace = control.addProbe(probe{Sample: sample})
		}
		return pace
	}
	usual := Sample{ActiveSessionCount: 20, QueueLength: 1}
	assert.Equal(t, Pace{Concurrency: simulatedWorkerCount}, addProbes(usual, 100))
	assert.Equal(t, Pace{Concurrency: simulatedWorkerCount, isHeld: true}, addProbes(Sample{ActiveSessionCount: 60}, 1))
	assert.Equal(t, Pace{Concurrency: simulatedWorkerCount}, addProbes(usual, 1))
	assert.Equal(t, "customers' latency", addProbes(Sample{ActiveSessionCount: 22, QueueLength: 3}, probeWindow).SlowCause)
	assert.Equal(t, Pace{Concurrency: simulatedWorkerCount}, addProbes(Sample{ActiveSessionCount: 60, QueueLength: 5}, 1000), "a queue with another cause")
}

func TestWALDoesNotQueueOnASlowLink(t *testing.T) {
	for _, linkShare := range []float64{0.05, 0.2, 0.6} {
		var delay time.Duration
		var maxDelay time.Duration
		share, _ := simulation{getDelay: func(share float64) time.Duration {
			delay = max(delay+time.Duration((share/linkShare-1)*float64(probeInterval)), 0)
			maxDelay = max(maxDelay, delay)
			return delay
		}}.run()
		assert.Less(t, maxDelay, 50*time.Millisecond, linkShare)
		assert.Greater(t, share, 0.8*linkShare)
	}
}

func TestCommitsThatScatterWithoutTheWorkDoNotStarveIt(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	share, _ := simulation{getDelay: func(float64) time.Duration {
		return time.Duration(random.ExpFloat64() * float64(12*time.Millisecond))
	}}.run()
	assert.Greater(t, share, 0.5)
}
