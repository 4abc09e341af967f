package checker

import (
	"context"

	"github.com/pgland/pgland/internal/testing/checker/nodes"
)

// WatchWaits checks only promise P5, for a database too large to copy and replay.
// finish ends the sampling and returns a report with Waits and Violations.
func WatchWaits(ctx context.Context, adminURL string) (finish func() *Report, err error) {
	list, err := nodes.Split(adminURL)
	if err != nil {
		return nil, err
	}
	c := &Checker{config: Config{MaxCustomerWait: DefaultMaxCustomerWait}}
	var samplers []func(context.Context)
	for _, node := range list {
		c.waits = append(c.waits, newWaitSampler(node, DefaultSampleInterval, DefaultMaxCustomerWait))
		samplers = append(samplers, c.waits[len(c.waits)-1].run)
	}
	stop := startGoroutines(ctx, samplers)
	return func() *Report {
		stop()
		report := &Report{}
		c.checkWaits(report)
		report.Violations, report.ViolationCounts = c.violations.getAll()
		return report
	}, nil
}
