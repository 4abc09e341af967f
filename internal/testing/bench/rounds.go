package bench

import (
	"cmp"
	"context"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/testing/checker"
	"github.com/pgland/pgland/internal/testing/workload"
)

const (
	defaultRoundCount = 3
	// maxDrainSampleCount limits the wait for the customers' backlog after a busy period.
	maxDrainSampleCount = 30
)

func (r *runner) hasFaults() bool {
	return r.ExpectsFaults || r.scenario.injectsFaults()
}

// countRounds returns 1 for a run with a schedule, which quiet periods would interrupt.
func (r *runner) countRounds(batchCount int) int {
	if r.hasFaults() || r.scenario.Duration > 0 {
		return 1
	}
	// Each round has a batch for every submitter.
	return max(min(defaultRoundCount, batchCount/r.scenario.SubmitterCount), 1)
}

// measureProposals runs rounds of a quiet period and a share of batches, under one
// load. checker may be nil.
func (r *runner) measureProposals(ctx context.Context, report *Report, loadOptions workload.LoadOptions, submitter *submitter,
	checker *checker.Checker, batches [][]workload.Proposal,
) ([]outcome, error) {
	workDirectory := cmp.Or(r.WorkDirectory, os.TempDir())
	// The writeback of the dataset and the checker's copy would stall the first quiet period.
	err := flushFileSystem(workDirectory)
	if err != nil {
		return nil, err
	}
	// An interrupt ends the proposals first, so that the last sample is a loaded one.
	load, err := workload.StartLoad(context.WithoutCancel(ctx), loadOptions)
	if err != nil {
		return nil, err
	}
	defer load.Stop()
	if r.scenario.RunsReports {
		defer r.startReports(ctx, report)()
	}
	monitor := startMonitor(ctx, r.target.AdminURL, r.scenario.RunsVacuum)
	defer monitor.stop()

	_ = clock.Sleep(ctx, r.scenario.getWarmupDuration())
	recorder := &timeline{
		load: load, monitor: monitor, submitter: submitter, logger: r.Logger,
		interval: max(minTimelineInterval, r.scenario.Duration/maxTimelineLength),
		machine:  newMachineSampler(r.target.Cluster, workDirectory),
		services: &serviceSampler{api: submitter.api, serverURLs: strings.Split(r.target.Client.URL, ",")},
	}
	report.Quiet = &Phase{}
	report.Busy = &Phase{}
	var outcomes []outcome
	roundCount := r.countRounds(len(batches))
	isDrained := true
	for round := range roundCount {
		if isDrained {
			r.recordQuietPeriod(ctx, report, recorder, checker)
		}
		roundOutcomes, isStopped := r.recordBusyPeriod(ctx, report, recorder, batches[len(batches)*round/roundCount:len(batches)*(round+1)/roundCount])
		outcomes = append(outcomes, roundOutcomes...)
		if isStopped {
			break
		}
		isDrained = recordBacklog(ctx, report, recorder)
	}
	report.Timeline = recorder.samples
	if r.ExpectsFaults {
		report.Events = listRoleChanges(report.Timeline)
	}
	if !r.hasFaults() {
		report.LatencyRises = r.compareCustomerLatencies(report.Quiet.Load, report.Busy.Load)
	}
	return outcomes, nil
}

func flushFileSystem(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	defer directory.Close()
	return unix.Syncfs(int(directory.Fd()))
}

func (r *runner) recordQuietPeriod(ctx context.Context, report *Report, recorder *timeline, checker *checker.Checker) {
	r.Logger.InfoContext(ctx, "measuring customers without proposals", "rate", r.scenario.Rate)
	if checker != nil {
		resumeProbes := checker.PauseProbes()
		defer resumeProbes()
	}
	recorder.load.TakeResult()
	recorder.monitor.takeFigures()
	endTime := time.Now().Add(r.scenario.QuietDuration)
	recorder.origin = cmp.Or(recorder.origin, endTime)
	quietContext, cancel := context.WithDeadline(ctx, endTime)
	defer cancel()
	recorder.recordUntil(ctx, quietContext.Done(), report.Quiet)
}

// recordBusyPeriod submits batches. isStopped is true after an interrupt or Scenario.Deadline.
func (r *runner) recordBusyPeriod(ctx context.Context, report *Report, recorder *timeline, batches [][]workload.Proposal) (outcomes []outcome, isStopped bool) {
	r.Logger.InfoContext(ctx, "submitting proposals", "submitter_count", r.scenario.SubmitterCount)
	busyContext, endPeriod := context.WithCancel(ctx)
	defer endPeriod()
	if r.scenario.Deadline > 0 {
		elapsed := time.Duration(report.Busy.Load.DurationSeconds * float64(time.Second))
		defer time.AfterFunc(r.scenario.Deadline-elapsed, endPeriod).Stop()
	}
	var group sync.WaitGroup
	group.Go(func() { r.injectFaults(busyContext, report) })
	group.Go(func() {
		defer endPeriod()
		outcomes = recorder.submitter.submitBatches(busyContext, batches)
		isStopped = busyContext.Err() != nil
	})
	recorder.recordUntil(ctx, busyContext.Done(), report.Busy)
	group.Wait()
	return outcomes, isStopped
}

// recordBacklog adds latencies to report.Busy until customers have caught up. In a
// quiet period they would hide the rise that the proposals caused.
func recordBacklog(ctx context.Context, report *Report, recorder *timeline) (isDrained bool) {
	for range maxDrainSampleCount {
		if clock.Sleep(ctx, minTimelineInterval) != nil {
			return false
		}
		var drain Phase
		recorder.takeSample(ctx, &drain)
		report.Busy.Load.Latency.Merge(drain.Load.Latency)
		report.Busy.Load.HotRowLatency.Merge(drain.Load.HotRowLatency)
		if !hasBacklog(drain.Load, report.Quiet.Load) {
			return true
		}
	}
	return false
}
