package bench

import (
	"context"
	"errors"
	"fmt"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/testing/checker"
)

// The steps of RunLargeChange that land a series. Neither runs by default.
const (
	stepSeries       = "series"
	stepSeriesFaults = "series-faults"
)

// landSeries lands the series of step. Each fault follows an equal share of its rows.
func (r *largeRunner) landSeries(ctx context.Context, step *LargeStep, faults ...func(context.Context) error) error {
	rehearsed := r.takeRehearsal(ctx, step)
	if rehearsed.err != nil {
		return rehearsed.err
	}
	if r.checker != nil {
		r.checker.RecordSeries(checker.ExpectedSeries{ID: rehearsed.id, Table: "public.accounts", KeyColumn: "id", KeyCount: r.RowCount})
	}
	return r.measure(ctx, step, func() error {
		response, err := r.api.RequestLanding(ctx, rehearsed.id)
		faultCount := 0
		for err == nil && !response.State.IsFinal() {
			writeCount := response.Series.Landed.CountWrites()
			r.Logger.InfoContext(ctx, "series", "part_count", response.Series.LandedPartCount, "write_count", writeCount, "fault_count", faultCount)
			if faultCount < len(faults) && writeCount*int64(len(faults)+1) >= r.RowCount*int64(faultCount+1) {
				err = faults[faultCount](ctx)
				faultCount++
			}
			err = errors.Join(err, clock.Sleep(ctx, timelineInterval))
			if err == nil {
				response, err = r.api.GetProposal(ctx, rehearsed.id)
			}
		}
		switch {
		case err != nil:
			return err
		case response.Verdict.Refusal != nil:
			return response.Verdict.Refusal
		}
		r.executionCounts[stepLive]++
		step.Outcome = fmt.Sprintf("%d parts, %d faults,", response.Series.LandedPartCount, faultCount)
		if faultCount < len(faults) {
			return fmt.Errorf("the series ended after %d of %d faults: use more rows", faultCount, len(faults))
		}
		return nil
	})
}
