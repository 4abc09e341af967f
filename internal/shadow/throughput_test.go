package shadow

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// simulateStaging returns the mean duty, and the customers' mean rate, of one minute.
func simulateStaging(baselineRate float64, getRate func(duty float64) float64) (meanDuty, meanRate float64) {
	const probeCount = int(time.Minute / probeInterval)
	random, sample := rand.New(rand.NewPCG(1, 1)), transactionSample{takenAt: time.Now()}
	estimator, control := backlogEstimator{baselineRate: baselineRate}, dutyControl{duty: initialDuty}
	for range probeCount {
		control.adjustDuty(estimator.isBehind(sample, control.isSlowest()))
		for elapsed := random.ExpFloat64(); elapsed < getRate(control.duty)*probeInterval.Seconds(); elapsed += random.ExpFloat64() {
			sample.count++
		}
		sample.takenAt, meanDuty = sample.takenAt.Add(probeInterval), meanDuty+control.duty/float64(probeCount)
	}
	return meanDuty, float64(sample.count) / time.Minute.Seconds()
}

func TestStagingYieldsOnlyToALossThatItCauses(t *testing.T) {
	duty, rate := simulateStaging(10_000, func(duty float64) float64 { return min(10_000, 11_000-3000*duty) })
	assert.Greater(t, rate, 9600.0)
	assert.Greater(t, duty, 0.25)

	// A small pool of connections loses from the first batch on, and never catches up.
	_, rate = simulateStaging(2500, func(duty float64) float64 { return 2500 - 250*duty })
	assert.Greater(t, rate, 2375.0)

	for _, unaffectedRate := range []float64{0, 50, 7000, 10_000} {
		duty, _ = simulateStaging(10_000, func(float64) float64 { return unaffectedRate })
		assert.Greater(t, duty, 0.85, unaffectedRate)
	}
}
