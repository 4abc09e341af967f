package bench

import (
	"context"
	"errors"
	"fmt"

	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/testing/workload"
)

const (
	// saturationFactor times Scorecard.Rate is offered to measure the highest throughput.
	saturationFactor = 2
	maxRateStepCount = 3
)

// Capacity is what customers achieve with pgland not installed.
type Capacity struct {
	// Steps has the load at each rate that was tried.
	Steps []workload.LoadResult `json:"steps"`
	// Saturated is the load at saturationFactor times Scorecard.Rate.
	Saturated workload.LoadResult `json:"saturated"`
}

func (r *scorecardRunner) measureCapacity(ctx context.Context) (err error) {
	if err := install.Uninstall(ctx, r.target.AdminURL, true); err != nil {
		return fmt.Errorf("uninstall pgland: %w", err)
	}
	if err := r.createBackgroundTables(ctx); err != nil {
		return err
	}
	var capacity Capacity
	for range maxRateStepCount {
		step, err := r.measureRate(ctx, r.report.Rate)
		if err != nil {
			return err
		}
		capacity.Steps = append(capacity.Steps, step)
		if step.IsSustained() || !r.report.Scorecard.LowersRate {
			break
		}
		r.report.Rate = step.GetFallbackRate()
	}
	capacity.Saturated, err = r.measureRate(ctx, saturationFactor*r.report.Scorecard.Rate)
	if err != nil {
		return err
	}
	r.report.Capacity = &capacity
	return nil
}

// measureRate runs the reference load at rate for one quiet period.
func (r *scorecardRunner) measureRate(ctx context.Context, rate float64) (workload.LoadResult, error) {
	r.scenario.Rate = rate
	stopTraffic, err := r.startTraffic(ctx, nil)
	if err != nil {
		return workload.LoadResult{}, err
	}
	result := r.measureQuietPeriod(ctx)
	return result, errors.Join(stopTraffic(), ctx.Err())
}
