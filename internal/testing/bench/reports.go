package bench

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"
)

const reportRestartDelay = time.Second

// startReports calls runReports until stop, which adds its error to report.
func (r *runner) startReports(ctx context.Context, report *Report) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group errgroup.Group
	group.Go(func() error { return r.runReports(ctx) })
	return func() {
		cancel()
		if err := group.Wait(); err != nil {
			report.Failures = append(report.Failures, "the reports stopped: "+err.Error())
		}
	}
}

// runReports runs the reference load's reports and DDL until ctx ends. In a run with faults, an
// error restarts them all. In any other run, it is returned.
func (r *runner) runReports(ctx context.Context) error {
	// Without Cluster, a node that is down is not omitted, so the reports are restarted until it has rejoined.
	target := Target{AdminURL: r.target.AdminURL}
	for {
		group, groupContext := errgroup.WithContext(ctx)
		_, err := startReportsAndDDL(groupContext, group, target, largeReportSQL)
		err = errors.Join(err, group.Wait())
		if ctx.Err() == nil && !r.hasFaults() {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(reportRestartDelay):
			r.Logger.InfoContext(ctx, "restarting the reports", "error", err)
		}
	}
}
