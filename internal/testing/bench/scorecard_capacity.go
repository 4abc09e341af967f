package bench

import (
	"context"
	"errors"
	"fmt"

	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/testing/workload"
)

const maxRateStepCount = 3

// Capacity is what customers achieve with pgland not installed.
type Capacity struct {
	// Steps has the load at each rate that was tried.
	Steps []workload.LoadResult `json:"steps"`
	// Saturated is the load with the hot row at workload.ReferenceHotRowRate, which shows that row's capacity.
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
		r.report.CPU.WithoutPgland = CPUUsage{}
		step, err := r.measureRate(ctx, r.report.Rate, r.report.HotRowRate, &r.report.CPU.WithoutPgland)
		if err != nil {
			return err
		}
		capacity.Steps = append(capacity.Steps, step)
		if step.IsSustained() || !r.report.Scorecard.LowersRate {
			break
		}
		r.report.Rate, r.report.HotRowRate = step.GetFallbackRates(r.report.HotRowRate)
	}
	ordinaryRate := r.report.Rate - r.report.HotRowRate
	capacity.Saturated, err = r.measureRate(ctx, ordinaryRate+workload.ReferenceHotRowRate, workload.ReferenceHotRowRate, &CPUUsage{})
	if err != nil {
		return err
	}
	r.report.Capacity = &capacity
	return nil
}

// measureRate runs the reference load at rate, which includes hotRowRate, for one quiet period, which it adds to usage.
func (r *scorecardRunner) measureRate(ctx context.Context, rate, hotRowRate float64, usage *CPUUsage) (workload.LoadResult, error) {
	r.scenario.Rate = rate
	r.scenario.HotRowRate = hotRowRate
	stopTraffic, err := r.startTraffic(ctx, nil)
	if err != nil {
		return workload.LoadResult{}, err
	}
	finish := usage.startMeasurement(r.target.Cluster)
	result := r.measureQuietPeriod(ctx)
	finish()
	return result, errors.Join(stopTraffic(), ctx.Err())
}
