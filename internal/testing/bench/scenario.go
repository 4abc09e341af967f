// Package bench runs named scenarios against a pgland cluster and reports the
// share of valid proposals that land, how long they take, and what customers pay.
//
// A scenario has up to three phases, each under the customers' load:
//
//  1. Baselines: the same proposals as plain transactions, without pgland.
//  2. Quiet: no proposals, which gives the customers' figures for comparison.
//  3. Proposals, through the public client.
//
// Phases 2 and 3 alternate up to three times, unless the run has faults or a Duration.
//
// Package checker records phases 2 and 3 and judges the promises. This package
// only measures, and compares verdicts with the generator's labels.
package bench

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pgland/pgland/internal/testing/workload"
)

// Scenario describes one benchmark. Callers may change the numbers.
type Scenario struct {
	Name        string `json:"name"`
	Description string `json:"-"`
	// AccountCount is the size of the dataset, unless the database has one.
	AccountCount int64 `json:"account_count"`
	// Rate is the customers' rate in row writes per second.
	Rate float64 `json:"rate"`
	// HotRowRate is the hot row's part of Rate. With 0, it is a twelfth.
	HotRowRate float64 `json:"hot_row_rate,omitempty"`
	// The customers' session counts: see workload.LoadOptions.
	ConnectionCount       int `json:"connection_count,omitempty"`
	HotRowConnectionCount int `json:"hot_row_connection_count,omitempty"`
	// Seed determines the dataset, the load and the proposals.
	Seed uint64 `json:"seed"`
	// QuietDuration is the length of each period without proposals.
	QuietDuration time.Duration `json:"-"`

	// Kinds restricts the generator. Empty means every small and medium kind.
	Kinds        []string `json:"kinds,omitempty"`
	SkippedKinds []string `json:"skipped_kinds,omitempty"`
	// ExtraKinds adds one proposal of each kind. They are spread over the first half of the run.
	ExtraKinds []string `json:"extra_kinds,omitempty"`
	// LargeRowCount is workload.GeneratorOptions.LargeRowCount.
	LargeRowCount int64 `json:"large_row_count,omitempty"`
	// SearchCost is workload.GeneratorOptions.SearchCost.
	SearchCost int `json:"search_cost,omitempty"`
	// ProposalCount is the number of proposals outside bursts.
	ProposalCount int `json:"proposal_count"`
	// SubmitterCount is the number of clients. Each rehearses a proposal, waits
	// for ReviewDuration, lands it and then starts the next.
	SubmitterCount int           `json:"submitter_count"`
	ReviewDuration time.Duration `json:"review_ns"`
	// BurstCount is the number of bursts of BurstSize overlapping proposals. They
	// are spread evenly among the other proposals.
	BurstCount int `json:"burst_count"`
	// ProposalTimeout limits the wait for one verdict.
	ProposalTimeout time.Duration `json:"-"`

	// Duration spreads the submissions evenly over this time. With 0, each follows
	// as soon as a submitter is free.
	Duration time.Duration `json:"duration_ns"`
	// Deadline, unless it is 0, limits the phase with proposals. Those that are
	// then open are cancelled, and the run fails with the figures that it has.
	Deadline time.Duration `json:"-"`
	// ServerKillDelay and FailoverDelay, unless they are 0, are the times after the
	// first submission at which the leading server and then the primary are killed.
	ServerKillDelay time.Duration `json:"server_kill_ns"`
	FailoverDelay   time.Duration `json:"failover_ns"`
	// PartitionDelay, unless it is 0, is the time at which the leading server and a standby are
	// cut off for partitionDuration. It needs devcluster.Options.Partitionable.
	PartitionDelay time.Duration `json:"partition_ns"`

	// RunsReports adds the reference load's reports on every node, and its DDL.
	RunsReports bool `json:"reports"`
	// RunsVacuum keeps a vacuum running on accounts and on ledger.
	RunsVacuum bool `json:"vacuum"`
	// ComparesRetries adds the seal-and-retry and SERIALIZABLE baselines.
	ComparesRetries bool `json:"-"`
	// SkipsBaselines is for proposals that, without pgland, would slow customers for the rest of the run.
	SkipsBaselines bool `json:"-"`
	// MaxLandDuration, unless it is 0, is the target for the slowest landing, whatever the dataset's size.
	MaxLandDuration time.Duration `json:"-"`
	// MeasuresOverhead replaces the three phases: see OverheadReport.
	MeasuresOverhead bool `json:"-"`
}

// The scenarios that have targets of their own.
const (
	hotRowScenario = "hot-row"
	dayScenario    = "day"
)

// BurstSize is the number of proposals that a burst submits at once.
const BurstSize = 50

// ListScenarios returns the scenarios with their default sizes.
func ListScenarios() []Scenario {
	scenarios := []Scenario{
		{
			Name: "smoke", Description: "a short mixed run on a small dataset, at a low rate",
			AccountCount: 10_000, Rate: 2_000, QuietDuration: 2 * time.Second, ProposalCount: 60, SubmitterCount: 4,
		},
		{
			Name: "mixed", Description: "small and medium proposals of every kind, valid and invalid",
			ProposalCount: 1_000, SubmitterCount: 8,
		},
		{
			Name: hotRowScenario, Description: "proposals that read or write the hot row, beside two retry baselines",
			ProposalCount: 1_000, SubmitterCount: 8, ComparesRetries: true,
			Kinds: listHotRowKinds(),
		},
		{
			Name: "burst", Description: "three bursts of fifty overlapping proposals, one after another",
			BurstCount: 3, SubmitterCount: 1,
		},
		{
			Name: "vacuum", Description: "mixed, with a vacuum running on the two busiest tables",
			ProposalCount: 1_000, SubmitterCount: 8, RunsVacuum: true,
		},
		{
			Name: dayScenario, Description: "a day's 3,000 proposals from 200 submitters, with bursts",
			ProposalCount: 2_700, BurstCount: 6, SubmitterCount: 200,
		},
		{
			Name: "soak", Description: "a day's proposals, spread over 30 minutes",
			ProposalCount: 2_700, BurstCount: 6, SubmitterCount: 200, Duration: 30 * time.Minute,
		},
		{
			Name: "large", Description: "proposals that write 100,000 cold or live rows",
			ProposalCount: 6, SubmitterCount: 1, Kinds: []string{"large_cold", "large_live"},
		},
		{
			Name: "staging", Description: "customers' commits beside the WAL of changes to 1.2 million rows",
			AccountCount: 1_250_000, Rate: 2_000, QuietDuration: 20 * time.Second,
			ProposalCount: 3, SubmitterCount: 1, Kinds: []string{"large_live"}, LargeRowCount: 1_200_000,
		},
		{
			Name: "live-table", Description: "proposals that read the hot row and update 2,500 live rows of 10,000",
			AccountCount: 10_000, Rate: 6_000, HotRowRate: workload.ReferenceHotRowRate, QuietDuration: 10 * time.Second,
			ProposalCount: 6, SubmitterCount: 1, Kinds: []string{"bulk_live_hot_read"},
		},
		{
			Name: "ledger-check", Description: "credits with a check that sums the whole ledger and all balances",
			ProposalCount: 20, SubmitterCount: 2, Kinds: []string{"ledger_check"}, SkipsBaselines: true, MaxLandDuration: 5 * time.Second,
		},
		{
			Name: "long-search", Description: "one proposal that hashes every ledger entry to find its rows",
			ProposalCount: 1, SubmitterCount: 1, Kinds: []string{"long_search"}, SearchCost: 500, SkipsBaselines: true, MaxLandDuration: 5 * time.Second,
		},
		{
			Name: "live-credit", Description: "credits of 10,000 live accounts, with their ledger entries",
			ProposalCount: 12, SubmitterCount: 1, Kinds: []string{"live_credit"}, SkipsBaselines: true, MaxLandDuration: 3 * time.Second,
		},
		{
			Name: "idle-overhead", Description: "the primary's CPU time per write, with and without pgland installed",
			MeasuresOverhead: true,
		},
	}
	for index := range scenarios {
		scenario := &scenarios[index]
		scenario.Seed, scenario.ProposalTimeout = 1, 5*time.Minute
		if scenario.AccountCount == 0 {
			scenario.AccountCount, scenario.Rate, scenario.QuietDuration = 200_000, workload.ReferenceRate, 10*time.Second
		}
	}
	return scenarios
}

func listHotRowKinds() []string {
	return workload.SelectKinds(func(kind workload.Kind) bool {
		return kind.UsesHotRow && kind.Class == workload.ClassSmall && kind.Expected == workload.ExpectLanded
	})
}

// GetScenario returns the scenario with the given name.
func GetScenario(name string) (Scenario, error) {
	scenarios := ListScenarios()
	if index := slices.IndexFunc(scenarios, func(scenario Scenario) bool { return scenario.Name == name }); index >= 0 {
		return scenarios[index], nil
	}
	var names []string
	for _, scenario := range scenarios {
		names = append(names, scenario.Name)
	}
	return Scenario{}, fmt.Errorf("unknown scenario %q: the scenarios are %s", name, strings.Join(names, ", "))
}

// Validate returns an error if the scenario cannot run.
func (s *Scenario) Validate() error {
	switch {
	case !(s.Rate > 0):
		return fmt.Errorf("the rate %v must be positive", s.Rate)
	case s.QuietDuration <= 0 || s.ProposalTimeout <= 0:
		return fmt.Errorf("the quiet duration %s and the proposal timeout %s must be positive", s.QuietDuration, s.ProposalTimeout)
	case s.MeasuresOverhead:
		return nil
	case s.ProposalCount < 0 || s.BurstCount < 0 || s.ProposalCount+s.BurstCount == 0:
		return fmt.Errorf("the proposal count %d and the burst count %d must not be negative, and one must be positive", s.ProposalCount, s.BurstCount)
	case min(s.Duration, s.Deadline, s.ServerKillDelay, s.FailoverDelay) < 0:
		return fmt.Errorf("the duration %s, the deadline %s and the delays of faults %s and %s must not be negative", s.Duration, s.Deadline, s.ServerKillDelay, s.FailoverDelay)
	case s.FailoverDelay > 0 && s.FailoverDelay < s.ServerKillDelay:
		return fmt.Errorf("the failover at %s must not precede the server's kill at %s", s.FailoverDelay, s.ServerKillDelay)
	case s.PartitionDelay != 0 && s.PartitionDelay < max(s.ServerKillDelay, s.FailoverDelay):
		return fmt.Errorf("the partition at %s must not precede the server's kill at %s or the failover at %s", s.PartitionDelay, s.ServerKillDelay, s.FailoverDelay)
	case s.SubmitterCount < 1:
		return fmt.Errorf("the submitter count %d must be positive", s.SubmitterCount)
	}
	return nil
}

// generateBatches returns groups of proposals that are submitted at one moment.
// With another runID they are the same proposals under other names.
func (s *Scenario) generateBatches(layout workload.Layout, runID string) ([][]workload.Proposal, error) {
	generator, err := workload.NewGenerator(layout, workload.GeneratorOptions{Seed: s.Seed, RunID: runID, Kinds: s.Kinds, SkippedKinds: s.SkippedKinds, LargeRowCount: s.LargeRowCount, SearchCost: s.SearchCost})
	if err != nil {
		return nil, err
	}
	var batches [][]workload.Proposal
	proposalCount := 0
	for part := range s.BurstCount + 1 {
		if part > 0 {
			batches = append(batches, generator.GenerateBurst(BurstSize))
		}
		for proposalCount < s.ProposalCount*(part+1)/(s.BurstCount+1) {
			batch := generator.GenerateNext()
			batches, proposalCount = append(batches, batch), proposalCount+len(batch)
		}
	}
	return batches, nil
}

// insertExtraProposals returns batches with one proposal of each of ExtraKinds.
func (s *Scenario) insertExtraProposals(layout workload.Layout, runID string, batches [][]workload.Proposal) ([][]workload.Proposal, error) {
	for index, kind := range s.ExtraKinds {
		generator, err := workload.NewGenerator(layout, workload.GeneratorOptions{
			Seed: s.Seed, RunID: fmt.Sprintf("%sx%d", runID, index), Kinds: []string{kind}, LargeRowCount: s.LargeRowCount, SearchCost: s.SearchCost,
		})
		if err != nil {
			return nil, err
		}
		batches = slices.Insert(batches, len(batches)*index/(2*len(s.ExtraKinds)), generator.GenerateNext())
	}
	return batches, nil
}

func (s *Scenario) injectsFaults() bool {
	return s.ServerKillDelay+s.FailoverDelay+s.PartitionDelay > 0
}

func (s *Scenario) getWarmupDuration() time.Duration { return s.QuietDuration / 4 }
