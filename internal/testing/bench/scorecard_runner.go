package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sync/errgroup"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/testing/checker"
	"github.com/pgland/pgland/internal/testing/workload"
)

// scorecardRunner runs one group of a scorecard's parts on its cluster.
type scorecardRunner struct {
	runner
	report    *ScorecardReport
	partNames []string
	api       *client.Client
	meter     customerMeter
	// stopBackground ends the reports and the DDL, and returns their first error.
	stopBackground func() error
	customerDelay  customerDelay
	commits        commitRecord
	hotRow         hotRowRecord
	outcomes       []outcome
}

func (r *scorecardRunner) createBackgroundTables(ctx context.Context) error {
	_, err := queryText(ctx, r.target.AppURL, "SELECT ''", backgroundTablesSQL)
	return err
}

func (r *scorecardRunner) runSmallParts(ctx context.Context) error {
	if err := r.createBackgroundTables(ctx); err != nil {
		return err
	}
	return r.runParts(ctx)
}

func (r *scorecardRunner) runLargeParts(ctx context.Context) error {
	large := &largeRunner{runner: r.runner, LargeChange: r.report.Scorecard.getLargeChange()}
	if err := large.createAccounts(ctx); err != nil {
		return fmt.Errorf("create %d accounts: %w", large.RowCount, err)
	}
	return r.runParts(ctx)
}

func (r *scorecardRunner) runParts(ctx context.Context) (err error) {
	r.layout, err = workload.ReadLayout(ctx, r.target.AppURL)
	if err != nil {
		return err
	}
	r.api, err = client.New(r.target.Client)
	if err != nil {
		return err
	}
	defer r.api.Close()
	if err := waitForFirstBranch(ctx, r.api, datasetWarmUpSQL, firstBranchTimeout); err != nil {
		return err
	}
	r.hotRow.initialBalance, err = r.readHotRowWithoutProposals(ctx)
	if err != nil {
		return err
	}
	stopTraffic, err := r.startTraffic(ctx, func(transaction workload.Transaction) {
		r.customerDelay.recordTransaction(transaction)
		r.commits.recordTransaction(transaction)
		r.hotRow.recordTransaction(transaction)
	})
	if err != nil {
		return err
	}
	err = r.measureParts(ctx)
	err = errors.Join(err, stopTraffic())
	r.Logger.InfoContext(ctx, "verifying the results")
	return errors.Join(err, r.verifyResults(ctx))
}

// startTraffic starts the reference load with its reports and DDL, and lets it warm up.
func (r *scorecardRunner) startTraffic(ctx context.Context, onTransaction func(workload.Transaction)) (stop func() error, err error) {
	// The writeback of the dataset would stall the first quiet period.
	if err := flushFileSystem(cmp.Or(r.WorkDirectory, os.TempDir())); err != nil {
		return nil, err
	}
	options := r.getLoadOptions()
	options.OnTransaction = onTransaction
	load, err := workload.StartLoad(ctx, options)
	if err != nil {
		return nil, err
	}
	if err := r.startBackground(ctx); err != nil {
		load.Stop()
		return nil, err
	}
	r.meter = customerMeter{load: load, logger: r.Logger}
	// The hot row is slowest once the first report's snapshot has reached its full age.
	r.measureQuietPeriod(ctx)
	return func() error {
		load.Stop()
		return r.stopBackground()
	}, nil
}

// startBackground starts the reports on every running node, and the DDL on the current primary.
func (r *scorecardRunner) startBackground(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var group errgroup.Group
	r.stopBackground = func() error {
		cancel()
		err := group.Wait()
		// A report's login can time out on a saturated machine.
		if r.report.Scorecard.IgnoresTimes && errors.Is(err, context.DeadlineExceeded) {
			return nil
		}
		return err
	}
	_, err := startReportsAndDDL(ctx, &group, r.target, largeReportSQL)
	return err
}

func (r *scorecardRunner) measureQuietPeriod(ctx context.Context) workload.LoadResult {
	r.Logger.InfoContext(ctx, "measuring customers without proposals", "rate", r.scenario.Rate)
	result, _ := r.meter.measureLoad(ctx, func() error { return clock.Sleep(ctx, r.report.Scorecard.QuietDuration) })
	return result
}

// measureParts alternates quiet periods and parts. It omits the quiet period after a
// part whose backlog remains, because that would hide the rise which the part caused.
func (r *scorecardRunner) measureParts(ctx context.Context) (err error) {
	group := &ScorecardGroup{}
	r.report.Groups = append(r.report.Groups, group)
	isDrained := true
	for _, name := range r.partNames {
		if isDrained {
			finish := r.report.CPU.Quiet.startMeasurement(r.target.Cluster)
			group.Quiet.Append(r.measureQuietPeriod(ctx))
			finish()
		}
		part := &ScorecardPart{Name: name, HasInheritedBacklog: !isDrained}
		group.Parts = append(group.Parts, part)
		err = cmp.Or(r.measurePart(ctx, part), ctx.Err())
		if err != nil {
			err = fmt.Errorf("run the part %s: %w", name, err)
			break
		}
		isDrained = r.meter.drainBacklog(ctx, &part.Customers, group.Quiet, r.report.Scorecard.SettleTimeout) && !part.HasPendingCleanup
	}
	for _, part := range group.Parts {
		if r.checksCustomerWaits(part.Name) {
			part.LatencyRises = r.compareCustomerLatencies(group.Quiet, part.Customers)
		}
	}
	return err
}

// checksCustomerWaits is false for the parts in which customers' delays are not due to a landing.
func (r *scorecardRunner) checksCustomerWaits(partName string) bool {
	return !r.report.Scorecard.IgnoresTimes && partName != partFailover && partName != partBackfill
}

// measurePart measures customers from the first submission until the cleanup has ended.
func (r *scorecardRunner) measurePart(ctx context.Context, part *ScorecardPart) (err error) {
	r.Logger.InfoContext(ctx, "running a part", "name", part.Name)
	if part.Name == partFailover {
		resume := r.meter.load.PauseHotRow()
		err = r.verifyHotRow(ctx)
		resume()
		if err != nil {
			return err
		}
		r.hotRow.mayLoseCommits = true
	}
	if r.checksCustomerWaits(part.Name) {
		finishWatching, err := checker.WatchWaits(ctx, r.target.AdminURL)
		if err != nil {
			return err
		}
		defer func() { part.LockWaits = finishWatching() }()
	}
	if part.Name != partFailover && part.Name != partBackfill {
		defer r.report.CPU.Busy.startMeasurement(r.target.Cluster)()
	}
	part.Customers, err = r.meter.measureLoad(ctx, func() error {
		if part.Name == partBackfill {
			return r.runBackfill(ctx, part)
		}
		return r.runProposals(ctx, part)
	})
	return err
}
