package bench

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgerrcode"

	"github.com/pgland/pgland/internal/testing/checker"
	"github.com/pgland/pgland/internal/testing/workload"
)

// ScorecardReport is the result of RunScorecard.
type ScorecardReport struct {
	Scorecard Scorecard `json:"scorecard"`
	// Rate and HotRowRate are those of Scorecard, unless the part "capacity" lowered them.
	Rate            float64 `json:"rate"`
	HotRowRate      float64 `json:"hot_row_rate"`
	CPUCount        int     `json:"cpu_count"`
	PostgresVersion string  `json:"postgres_version"`
	Seconds         float64 `json:"duration_s"`

	Capacity *Capacity         `json:"capacity,omitempty"`
	Groups   []*ScorecardGroup `json:"groups"`
	CPU      ScorecardCPU      `json:"cpu"`
	// VerifiedCommitCount counts the customers' acknowledged commits that were found in the database.
	VerifiedCommitCount int `json:"verified_commit_count"`
	// Failures lists wrong rows and effects, and the errors that ended a group early.
	Failures []string `json:"failures"`
}

// ScorecardCPU has the CPU usage at the scorecard's rate.
type ScorecardCPU struct {
	WithoutPgland CPUUsage `json:"without_pgland"`
	// Quiet sums the periods without proposals, and Busy the parts other than "failover" and "backfill".
	Quiet CPUUsage `json:"without_proposals"`
	Busy  CPUUsage `json:"with_proposals"`
}

// ScorecardGroup has the parts that ran on one cluster.
type ScorecardGroup struct {
	// Quiet sums the periods without proposals.
	Quiet workload.LoadResult `json:"customers_without_proposals"`
	Parts []*ScorecardPart    `json:"parts"`
}

// ScorecardPart is the measurement of one part.
type ScorecardPart struct {
	Name string `json:"name"`
	// Seconds runs from the first submission to the last verdict, or to the deadline if IsUnfinished.
	Seconds      float64 `json:"duration_s"`
	IsUnfinished bool    `json:"is_unfinished"`
	// ValidCount includes the valid proposals that were open, or not yet submitted, at the deadline.
	ValidCount int `json:"valid_count"`
	// Proposals has only the figures that come from verdicts. It is nil for the backfill.
	Proposals *Report `json:"proposals,omitempty"`

	Customers workload.LoadResult `json:"customers"`
	// HasInheritedBacklog is true if the previous part's backlog or cleanup had not ended when this one began.
	HasInheritedBacklog bool `json:"has_inherited_backlog"`
	// HasPendingCleanup is true if a cancellation or a cleanup outlasted Scorecard.SettleTimeout.
	HasPendingCleanup bool `json:"has_pending_cleanup"`
	// LatencyRises and LockWaits are the evidence for P5. They are nil if it was not checked.
	LatencyRises []checker.LatencyRise `json:"latency_rises,omitempty"`
	LockWaits    *checker.Report       `json:"lock_waits,omitempty"`
}

func (r *ScorecardReport) addFailuref(format string, arguments ...any) {
	r.Failures = append(r.Failures, fmt.Sprintf(format, arguments...))
}

func (r *ScorecardReport) listParts() (parts []*ScorecardPart) {
	for _, group := range r.Groups {
		parts = append(parts, group.Parts...)
	}
	return parts
}

// Err is nil if every result was right and P5 held. A missed target is not an error.
func (r *ScorecardReport) Err() error {
	err := r.getResultError()
	for _, part := range r.listParts() {
		err = errors.Join(err, part.getCustomerError())
	}
	return err
}

// getResultError returns the failures that do not concern P5.
func (r *ScorecardReport) getResultError() (err error) {
	failures := slices.Clone(r.Failures)
	for _, part := range r.listParts() {
		if part.Proposals == nil {
			continue
		}
		failures = append(failures, part.Proposals.Failures...)
		landedCount := part.getFigures().LandedCount
		if r.Scorecard.IgnoresTimes && (part.IsUnfinished || landedCount < part.ValidCount) {
			failures = append(failures, fmt.Sprintf("%s: %d of %d valid proposals landed, and %d were unfinished", part.Name, landedCount, part.ValidCount, part.Proposals.UnfinishedCount))
		}
	}
	for _, failure := range failures {
		err = errors.Join(err, errors.New(failure))
	}
	return err
}

// getCustomerError returns the violations of P5, and the errors that customers would not have had without proposals.
func (p *ScorecardPart) getCustomerError() error {
	if p.LockWaits == nil {
		return nil
	}
	err := errors.Join(joinViolations(p.LatencyRises), p.LockWaits.Err())
	errorCounts := maps.Clone(p.Customers.ErrorCounts)
	delete(errorCounts, pgerrcode.SerializationFailure)
	if len(errorCounts) > 0 {
		err = errors.Join(err, fmt.Errorf("customers had the errors %s", formatCounts(errorCounts)))
	}
	if err != nil {
		return fmt.Errorf("%s: %w", p.Name, err)
	}
	return nil
}

func (p *ScorecardPart) addOutcomes(batches [][]workload.Proposal, outcomes []outcome) {
	p.Proposals = &Report{UnfinishedCount: len(slices.Concat(batches...)) - len(outcomes)}
	p.Proposals.addOutcomes(outcomes)
	p.ValidCount = len(listValidProposals(batches))
	p.IsUnfinished = p.Proposals.UnfinishedCount > 0
}

// getFigures returns those of the valid proposals, which have one size class in each part.
func (p *ScorecardPart) getFigures() *Figures {
	for _, figures := range p.Proposals.Classes {
		return figures
	}
	return &Figures{}
}
