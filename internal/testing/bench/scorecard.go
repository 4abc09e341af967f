package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/pgland/pgland/internal/testing/workload"
)

// The parts of a scorecard.
const (
	partCapacity = "capacity"
	partSingle   = "single"
	partHotRow   = "hot-row"
	partBurst    = "burst"
	partCredit   = "credit"
	partFailover = "failover"
	partLarge    = "large"
	partBackfill = "backfill"
)

// defaultHotRowRate is 70% of the writes per second that the hot row sustains beside the reports
// and autovacuum, on 32 cores without pgland. The other writes of the reference load are
// sustained there, so they keep their rate. See journal/scorecard.md.
const defaultHotRowRate = 1_600

// Each group of parts runs on a new cluster, so that the bloat and the replay lag
// which one leaves do not affect the next. partFailover is last in its group,
// because the killed node stays down.
var (
	smallParts = []string{partSingle, partHotRow, partBurst, partCredit, partFailover}
	largeParts = []string{partLarge, partBackfill}
	allParts   = slices.Concat([]string{partCapacity}, smallParts, largeParts)
)

// Scorecard describes a run of RunScorecard.
type Scorecard struct {
	// Parts selects the parts. Their order is fixed.
	Parts []string `json:"parts"`
	// Seed determines the datasets, the load and the proposals.
	Seed uint64 `json:"seed"`
	// Rate is in row writes per second, and includes HotRowRate. If that is 0, it is a
	// twelfth of Rate, up to defaultHotRowRate. With LowersRate, the part "capacity"
	// replaces rates that PostgreSQL does not sustain without pgland.
	Rate       float64 `json:"rate"`
	HotRowRate float64 `json:"hot_row_rate"`
	LowersRate bool    `json:"lowers_rate"`
	// IgnoresTimes checks no latency and no lock wait. Every valid proposal must then land.
	IgnoresTimes bool `json:"ignores_times"`

	// AccountCount is the size of the dataset. That of "large" and "backfill" has LargeRowCount accounts.
	AccountCount        int64 `json:"account_count"`
	LargeRowCount       int64 `json:"large_row_count"`
	CreditRowCount      int64 `json:"credit_row_count"`
	SingleProposalCount int   `json:"single_proposal_count"`
	HotRowProposalCount int   `json:"hot_row_proposal_count"`
	BurstSize           int   `json:"burst_size"`

	// QuietDuration is the length of each period without proposals, and of each step of "capacity".
	QuietDuration time.Duration `json:"quiet_ns"`
	// Deadline limits each part, and LargeDeadline the part "large". Open proposals are then cancelled.
	Deadline      time.Duration `json:"deadline_ns"`
	LargeDeadline time.Duration `json:"large_deadline_ns"`
	// SettleTimeout limits the wait after each part for cancellations and the cleanup, and again for the customers' backlog.
	SettleTimeout time.Duration `json:"settle_timeout_ns"`
}

// NewScorecard returns the full scorecard, without a seed.
func NewScorecard() Scorecard {
	return Scorecard{
		Parts:               allParts,
		Rate:                workload.ReferenceRate - workload.ReferenceHotRowRate + defaultHotRowRate,
		LowersRate:          true,
		AccountCount:        200_000,
		LargeRowCount:       2_000_000,
		CreditRowCount:      25_000,
		SingleProposalCount: 30,
		HotRowProposalCount: 120,
		BurstSize:           BurstSize,
		QuietDuration:       5 * time.Second,
		Deadline:            20 * time.Second,
		LargeDeadline:       2 * time.Minute,
		SettleTimeout:       5 * time.Second,
	}
}

// NewSmallScorecard returns a scorecard that verifies results on two cores.
func NewSmallScorecard() Scorecard {
	return Scorecard{
		Parts:               allParts,
		Rate:                600,
		IgnoresTimes:        true,
		AccountCount:        10_000,
		LargeRowCount:       32_000,
		CreditRowCount:      250,
		SingleProposalCount: 3,
		HotRowProposalCount: 3,
		BurstSize:           5,
		QuietDuration:       200 * time.Millisecond,
		Deadline:            5 * time.Minute,
		LargeDeadline:       5 * time.Minute,
		SettleTimeout:       time.Second,
	}
}

func (s Scorecard) validateOptions() error {
	for _, name := range s.Parts {
		if !slices.Contains(allParts, name) {
			return fmt.Errorf("unknown part %q: the parts are %s", name, strings.Join(allParts, ", "))
		}
	}
	switch {
	case len(s.Parts) == 0:
		return fmt.Errorf("no part is selected: the parts are %s", strings.Join(allParts, ", "))
	case !(s.Rate > 0):
		return fmt.Errorf("the rate %v must be positive", s.Rate)
	case !(s.HotRowRate >= 0 && s.HotRowRate < s.Rate):
		return fmt.Errorf("the hot row rate %v must be at least 0 and below the rate %v, which includes it", s.HotRowRate, s.Rate)
	case min(s.QuietDuration, s.Deadline, s.LargeDeadline) <= 0:
		return fmt.Errorf("the quiet duration %s and the deadlines %s and %s must be positive", s.QuietDuration, s.Deadline, s.LargeDeadline)
	}
	return nil
}

func (s Scorecard) selectParts(group []string) []string {
	return slices.DeleteFunc(slices.Clone(group), func(name string) bool { return !slices.Contains(s.Parts, name) })
}

func (s Scorecard) getLargeChange() LargeChange {
	change := NewLargeChange()
	change.RowCount = s.LargeRowCount
	change.Steps = []string{stepLive}
	return change
}

// ClusterRequest describes a cluster that RunScorecard needs.
type ClusterRequest struct {
	Dataset workload.DatasetOptions
	// OmitsServices leaves out the servers, the branch hosts and the node agents.
	OmitsServices bool
}

// ClusterProvider calls use with a new development cluster, and then removes that cluster.
type ClusterProvider func(ctx context.Context, request ClusterRequest, use func(Target) error) error

// RunScorecard runs the selected parts under the reference load, and verifies their
// results. The report is nil only if scorecard is invalid. All other errors are in
// ScorecardReport.Err, because a cluster that fails does not stop the next one.
func RunScorecard(ctx context.Context, useCluster ClusterProvider, scorecard Scorecard, options Options) (*ScorecardReport, error) {
	if err := scorecard.validateOptions(); err != nil {
		return nil, err
	}
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	scorecard.HotRowRate = cmp.Or(scorecard.HotRowRate, min(scorecard.Rate*workload.ReferenceHotRowRate/workload.ReferenceRate, defaultHotRowRate))
	report := &ScorecardReport{Scorecard: scorecard, Rate: scorecard.Rate, HotRowRate: scorecard.HotRowRate, CPUCount: runtime.NumCPU()}
	startTime := time.Now()
	dataset := workload.DatasetOptions{AccountCount: scorecard.AccountCount, Seed: int64(scorecard.Seed), Logger: options.Logger}
	largeDataset := dataset
	largeDataset.AccountCount = scorecard.getLargeChange().GetDatasetOptions().AccountCount

	for _, group := range []struct {
		names   []string
		request ClusterRequest
		run     func(*scorecardRunner, context.Context) error
	}{
		{[]string{partCapacity}, ClusterRequest{Dataset: dataset, OmitsServices: true}, (*scorecardRunner).measureCapacity},
		{smallParts, ClusterRequest{Dataset: dataset}, (*scorecardRunner).runSmallParts},
		{largeParts, ClusterRequest{Dataset: largeDataset}, (*scorecardRunner).runLargeParts},
	} {
		names := scorecard.selectParts(group.names)
		if len(names) == 0 || ctx.Err() != nil {
			continue
		}
		err := useCluster(ctx, group.request, func(target Target) (err error) {
			report.PostgresVersion, err = queryText(ctx, target.AdminURL, "SHOW server_version")
			if err != nil {
				return err
			}
			scenario := Scenario{AccountCount: group.request.Dataset.AccountCount, Rate: report.Rate, HotRowRate: report.HotRowRate, Seed: scorecard.Seed}
			return group.run(&scorecardRunner{runner: runner{Options: options, target: target, scenario: scenario}, report: report, partNames: names}, ctx)
		})
		err = errors.Join(err, ctx.Err())
		if err != nil {
			report.addFailuref("%s: %v", strings.Join(names, ", "), err)
		}
	}
	report.Seconds = time.Since(startTime).Seconds()
	return report, nil
}
