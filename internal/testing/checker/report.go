package checker

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/pgland/pgland/model"
)

// maxViolationCount limits the violations that a report lists for each promise.
const maxViolationCount = 20

// Promise names one of pgland's guarantees.
type Promise string

// The promises.
const (
	PromiseOneVerdict   Promise = "P1"
	PromiseSerialResult Promise = "P2"
	PromiseAtomicity    Promise = "P3"
	PromiseEffects      Promise = "P4"
	PromiseCustomerWait Promise = "P5"
)

// Violation is one proven breach of a promise.
type Violation struct {
	Promise Promise `json:"promise"`
	Message string  `json:"message"`
}

// Report is the result of a run. Counts come from the commit log unless noted.
type Report struct {
	// Violations lists the first few for each promise. ViolationCounts counts all.
	Violations      []Violation     `json:"violations"`
	ViolationCounts map[Promise]int `json:"violation_counts"`
	// Corruptions lists physical damage on the nodes, and rows that differ between them.
	Corruptions []string `json:"corruptions"`
	// UncheckedNodes lists the nodes that were down or not streaming at the end.
	UncheckedNodes []string `json:"unchecked_nodes"`
	// Shortfalls says why the run was too weak to prove the promises.
	Shortfalls []string `json:"shortfalls"`

	DurationSeconds   float64 `json:"duration_s"`
	ValidationSeconds float64 `json:"validation_s"`

	LandedCount      int `json:"landed_count"`
	RefusedCount     int `json:"refused_count"`
	ProbeLandedCount int `json:"probe_landed_count"`
	// PartLandedCount counts the landings that are parts of a series, and SeriesKeyCount the distinct keys of recorded series that they updated.
	PartLandedCount int   `json:"part_landed_count"`
	SeriesKeyCount  int64 `json:"series_key_count"`
	// LargeProbeCounts counts the large probes' verdicts by strategy, or by the reason of a refusal.
	LargeProbeCounts map[string]int `json:"large_probe_counts"`
	// StrategyCounts counts all landings, by the strategy that the last server lists.
	StrategyCounts map[model.Strategy]int `json:"strategy_counts"`
	// DriftCheckedCount counts the landings that were held to their drift limit.
	DriftCheckedCount int `json:"drift_checked_count"`
	// GeneratedValueCount counts the landings that were compared without some
	// columns, because those differ from one execution to the next.
	GeneratedValueCount int   `json:"generated_value_landing_count"`
	CustomerWriteCount  int64 `json:"customer_write_count"`
	// AcknowledgedCommitCount counts the customers' commits that were looked up in the log.
	AcknowledgedCommitCount int `json:"acknowledged_commit_count"`

	PrimaryReadCount int64 `json:"primary_read_count"`
	StandbyReadCount int64 `json:"standby_read_count"`
	CopyReadCount    int64 `json:"copy_read_count"`
	// OldSnapshotQueryCount counts the other reads whose snapshot was older than their locks.
	OldSnapshotQueryCount int64 `json:"old_snapshot_query_count"`
	// The next two count the reads that got the documented error, and whose snapshot preceded a swap.
	RejectedCopyCount  int64 `json:"rejected_copy_count"`
	RejectedQueryCount int64 `json:"rejected_query_count"`
	// UndecidedRejectionCount counts those errors after which the node did not answer.
	UndecidedRejectionCount int64 `json:"undecided_rejection_count"`

	EffectCount int `json:"effect_count"`
	// RepeatedWebhookCount counts further deliveries with the same key and payload.
	RepeatedWebhookCount int `json:"repeated_webhook_count"`
	// InDoubtCount counts the emails that pgland shows as in doubt.
	InDoubtCount int `json:"in_doubt_count"`

	Waits WaitReport `json:"waits"`
}

// WaitReport bounds the time for which one landing blocked one customer statement.
type WaitReport struct {
	// ObservedCount is the number of waits that at least one sample showed.
	ObservedCount int `json:"observed_count"`
	// The longest observed wait lasted between these two bounds. The upper one
	// leaves out the waits of InterruptedCount.
	LowerBoundMilliseconds float64 `json:"longest_lower_bound_ms"`
	UpperBoundMilliseconds float64 `json:"longest_upper_bound_ms"`
	// UndecidedCount counts the waits whose bounds lie on both sides of the limit.
	UndecidedCount int `json:"undecided_count"`
	// InterruptedCount instead counts those that were within the limit when a fault
	// paused or ended the node.
	InterruptedCount int `json:"interrupted_count"`
	// SharedStallCount counts the violations during which a customer whom no landing
	// blocked took at least as long. They remain violations.
	SharedStallCount int `json:"shared_stall_count"`
	// LongWaits describes each landing for which a customer may have waited for over
	// 80% of the limit.
	LongWaits   []string `json:"long_waits"`
	SampleCount int64    `json:"sample_count"`
	// LongGapCount counts the gaps between samples that exceed the limit, and that no
	// recorded interruption explains.
	LongGapCount int `json:"long_gap_count"`
	// MaxSampleGapMilliseconds bounds the waits that no sample showed, while the
	// primary answered.
	MaxSampleGapMilliseconds float64 `json:"max_sample_gap_ms"`
}

// String summarizes the evidence for P5.
func (r *WaitReport) String() string {
	return fmt.Sprintf("%d waits observed, the longest between %.1f and %.1f ms; %d undecided, %d interrupted by a fault; %d samples; %d gaps over the limit; %d violations with an equal stall of unblocked customers",
		r.ObservedCount, r.LowerBoundMilliseconds, r.UpperBoundMilliseconds, r.UndecidedCount, r.InterruptedCount, r.SampleCount, r.LongGapCount, r.SharedStallCount)
}

// Err is nil if the run had enough load and broke no promise.
func (r *Report) Err() error {
	var problems []error
	for _, violation := range r.Violations {
		problems = append(problems, fmt.Errorf("%s is violated: %s", violation.Promise, violation.Message))
	}
	for _, corruption := range r.Corruptions {
		problems = append(problems, errors.New("the database is corrupt: "+corruption))
	}
	for _, shortfall := range r.Shortfalls {
		problems = append(problems, errors.New("the run proves too little: "+shortfall))
	}
	return errors.Join(problems...)
}

// String summarizes the evidence for each promise.
func (r *Report) String() string {
	evidence := map[Promise]string{
		PromiseOneVerdict: fmt.Sprintf("%d landed, %d refused, %d probes landed; strategies %v", r.LandedCount, r.RefusedCount, r.ProbeLandedCount, r.StrategyCounts),
		PromiseSerialResult: fmt.Sprintf("%d landings re-executed among %d customer writes; %d held to the drift limit; %d acknowledged commits looked up",
			r.LandedCount+r.ProbeLandedCount, r.CustomerWriteCount, r.DriftCheckedCount, r.AcknowledgedCommitCount),
		PromiseAtomicity: fmt.Sprintf("%d reads on the primary, %d on standbys, %d with COPY (%d failed at a swap), %d with other old snapshots (%d); %d failures undecided; large probes %v",
			r.PrimaryReadCount, r.StandbyReadCount, r.CopyReadCount, r.RejectedCopyCount, r.OldSnapshotQueryCount, r.RejectedQueryCount, r.UndecidedRejectionCount, r.LargeProbeCounts),
		PromiseEffects:      fmt.Sprintf("%d effects, %d repeated webhooks, %d emails in doubt", r.EffectCount, r.RepeatedWebhookCount, r.InDoubtCount),
		PromiseCustomerWait: r.Waits.String(),
	}
	var text strings.Builder
	for _, promise := range slices.Sorted(maps.Keys(evidence)) {
		fmt.Fprintf(&text, "%s  %d violations  %s\n", promise, r.ViolationCounts[promise], evidence[promise])
	}
	for _, description := range r.Waits.LongWaits {
		fmt.Fprintf(&text, "    %s\n", description)
	}
	fmt.Fprintf(&text, "storage  %d corruptions  %d nodes unchecked\n", len(r.Corruptions), len(r.UncheckedNodes))
	return text.String()
}

type violationList struct {
	mutex      sync.Mutex
	violations []Violation
	counts     map[Promise]int
}

func (l *violationList) addf(promise Promise, format string, arguments ...any) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.counts == nil {
		l.counts = map[Promise]int{}
	}
	if l.counts[promise]++; l.counts[promise] <= maxViolationCount {
		l.violations = append(l.violations, Violation{promise, fmt.Sprintf(format, arguments...)})
	}
}

func (l *violationList) getAll() ([]Violation, map[Promise]int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.violations), maps.Clone(l.counts)
}
