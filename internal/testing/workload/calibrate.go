package workload

import (
	"context"
	"math"
	"time"

	"github.com/pgland/pgland/internal/base/clock"
)

const (
	// A rate is sustained if the load achieves this share of it with a p99 below
	// maxSustainedMilliseconds. A backlog that grows violates both.
	minSustainedShare        = 0.97
	maxSustainedMilliseconds = 250
	bisectionCount           = 4
	// fallbackShare is the share of the sustained rate at which to measure when
	// the machine cannot sustain the requested rate.
	fallbackShare = 0.7
)

// Calibration is the result of Calibrate.
type Calibration struct {
	// SustainedRate is the highest rate that was tried and sustained, or 0.
	SustainedRate float64 `json:"sustained_rate"`
	// RecommendedRate is the requested rate if that was sustained, and otherwise
	// 70% of SustainedRate.
	RecommendedRate float64      `json:"recommended_rate"`
	Steps           []LoadResult `json:"steps"`
}

// IsSustained reports whether the database kept up with the schedule.
func (r *LoadResult) IsSustained() bool {
	return r.GetRate() >= minSustainedShare*r.TargetRate &&
		max(r.Latency.GetMilliseconds(99), r.HotRowLatency.GetMilliseconds(99)) <= maxSustainedMilliseconds
}

// GetFallbackRates returns the rates at which to measure if TargetRate, which includes
// targetHotRowRate, was not sustained. The ordinary transactions and the hot row each
// keep a rate that they sustained, and otherwise get 70% of what they achieved.
func (r *LoadResult) GetFallbackRates(targetHotRowRate float64) (rate, hotRowRate float64) {
	hotRowRate = getFallbackRate(targetHotRowRate, r.GetHotRowRate(), r.HotRowLatency)
	ordinaryRate := getFallbackRate(r.TargetRate-targetHotRowRate, r.GetRate()-r.GetHotRowRate(), r.Latency)
	return ordinaryRate + hotRowRate, hotRowRate
}

func getFallbackRate(targetRate, achievedRate float64, latency Histogram) float64 {
	if achievedRate >= minSustainedShare*targetRate && latency.GetMilliseconds(99) <= maxSustainedMilliseconds {
		return targetRate
	}
	return max(math.Round(fallbackShare*min(targetRate, achievedRate)), 1)
}

// RunLoad runs a load for warmup and then for duration, and returns the result
// of the second interval. If ctx ends earlier, so does the interval.
func RunLoad(ctx context.Context, options LoadOptions, warmup, duration time.Duration) (LoadResult, error) {
	load, err := StartLoad(ctx, options)
	if err != nil {
		return LoadResult{}, err
	}
	if warmup > 0 && clock.Sleep(ctx, warmup) == nil {
		load.TakeResult()
	}
	_ = clock.Sleep(ctx, duration)
	return load.Stop(), nil
}

// Calibrate tries options.Rate for stepDuration and, if the database does not
// sustain it, searches for the highest rate that it does. The hot row always
// takes its default share.
func Calibrate(ctx context.Context, options LoadOptions, stepDuration time.Duration) (Calibration, error) {
	var calibration Calibration
	requestedRate, lowestFailedRate := options.Rate, options.Rate
	options.HotRowRate = 0
	for range 1 + bisectionCount {
		result, err := RunLoad(ctx, options, stepDuration/5, stepDuration)
		if err != nil {
			return Calibration{}, err
		}
		if ctx.Err() != nil {
			return Calibration{}, ctx.Err()
		}
		calibration.Steps = append(calibration.Steps, result)
		if result.IsSustained() {
			calibration.SustainedRate = options.Rate
		} else {
			lowestFailedRate = options.Rate
		}
		if calibration.SustainedRate == requestedRate {
			calibration.RecommendedRate = requestedRate
			return calibration, nil
		}
		options.Rate = (calibration.SustainedRate + lowestFailedRate) / 2
		if calibration.SustainedRate == 0 {
			options.Rate = max(min(options.Rate, fallbackShare*result.GetRate()), 1)
		}
	}
	calibration.RecommendedRate = fallbackShare * calibration.SustainedRate
	return calibration, nil
}
