package bench

import (
	"fmt"
	"io"
	"slices"

	"github.com/pgland/pgland/internal/testing/workload"
	"github.com/pgland/pgland/model"
)

// TargetResult compares one figure of a run with the project's target for it.
type TargetResult struct {
	Name   string  `json:"name"`
	Figure float64 `json:"figure"`
	Limit  float64 `json:"limit"`
	// IsMinimum is true if Figure must be at least Limit, and false if at most.
	IsMinimum bool `json:"is_minimum"`
	IsMet     bool `json:"met"`
	// Basis says how a limit that depends on the run was computed.
	Basis string `json:"basis,omitempty"`
}

func (r *Report) addMaximum(name string, figure, limit float64, basis string) {
	r.Targets = append(r.Targets, TargetResult{Name: name, Figure: figure, Limit: limit, IsMet: figure <= limit, Basis: basis})
}

func (r *Report) addMinimum(name string, figure, limit float64) {
	r.Targets = append(r.Targets, TargetResult{Name: name, Figure: figure, Limit: limit, IsMinimum: true, IsMet: figure >= limit})
}

// evaluateTargets lists the targets for which the run has a figure.
func (r *Report) evaluateTargets() {
	r.Targets = nil
	if r.Overhead != nil {
		r.addMaximum("idle cost, % of the primary's CPU time", 100*(r.Overhead.Ratio-1), 5, "")
	}
	if r.Busy == nil {
		return
	}
	for _, class := range workload.Classes {
		r.evaluateClass(class)
	}
	steady := measureSteadyLatency(r.Proposals, r.Events)
	if r.Scenario.Duration > 0 && steady.GetCount() > 0 {
		basis := fmt.Sprintf("%d proposals, p50 %.0f", steady.GetCount(), steady.GetMilliseconds(50))
		r.addMaximum("small, outside faults and bursts: submit to verdict, p99 in ms", steady.GetMilliseconds(99), 1000, basis)
	}
	if len(r.BurstSeconds) > 0 && r.Scenario.ProposalCount == 0 {
		r.addMaximum("slowest burst, s", slices.Max(r.BurstSeconds), 10, "")
	}
	if r.Scenario.Name == dayScenario && r.Scenario.Duration == 0 && r.UnfinishedCount == 0 {
		r.addMaximum("all proposals ended, s", r.Busy.Load.DurationSeconds, 300, "")
	}
	if r.EffectLatency.GetCount() > 0 {
		r.addMaximum("verdict to effect, p99 in ms", r.EffectLatency.GetMilliseconds(99), 100, "")
	}
	if r.Scenario.MaxLandDuration > 0 {
		r.evaluateScale()
	}
	quiet, busy := &r.Quiet.Load, &r.Busy.Load
	r.addMinimum("customers' throughput, % of that without proposals", 100*busy.GetRate()/max(min(quiet.GetRate(), quiet.TargetRate), 1), 95)
	r.addMaximum("customers' p99.9 in ms", busy.Latency.GetMilliseconds(99.9), quiet.Latency.GetMilliseconds(99.9)+25, "without proposals + 25")
	r.addMaximum("customers' deadlocks and cancellations", float64(busy.ErrorCounts["40P01"]+busy.ErrorCounts["57014"]), 0, "")
	if r.Checker != nil {
		r.addMaximum("longest wait on a landing, upper bound in ms", r.Checker.Waits.UpperBoundMilliseconds, 50, "")
	}
}

// evaluateScale lists the targets which show that a landing's cost does not follow its tables' size.
func (r *Report) evaluateScale() {
	slowestMilliseconds := 0.0
	copyCount := 0
	for _, figures := range r.Classes {
		slowestMilliseconds = max(slowestMilliseconds, figures.LandToVerdict.GetMilliseconds(100))
		copyCount += figures.StrategyCounts[model.StrategyShadow]
	}
	r.addMaximum("slowest land to verdict, ms", slowestMilliseconds, model.ToMilliseconds(r.Scenario.MaxLandDuration), "")
	r.addMaximum("landings that copied a table", float64(copyCount), 0, "")
	r.addMaximum("oldest pgland snapshot on the primary, ms", r.Busy.Database.OldestPglandSnapshotMilliseconds, 1000, "")
	r.addMinimum("hot row's rate, % of that without proposals", 100*r.Busy.Load.GetHotRowRate()/max(r.Quiet.Load.GetHotRowRate(), 1), 95)
}

func (r *Report) evaluateClass(class workload.Class) {
	figures := r.Classes[class]
	if figures == nil || figures.Count == 0 {
		return
	}
	minPercent := 99.9
	if r.Scenario.Name == hotRowScenario || class != workload.ClassSmall && class != workload.ClassMedium {
		minPercent = 100
	}
	r.addMinimum(fmt.Sprintf("%s: landed, %%", class), 100*float64(figures.LandedCount)/float64(figures.Count), minPercent)
	if figures.LandedCount == 0 {
		return
	}
	name, landing, bare := fmt.Sprintf("%s: land to verdict, p99 in ms", class), figures.LandToVerdict.GetMilliseconds(99), figures.Bare.GetMilliseconds(99)
	if r.Scenario.Name == hotRowScenario {
		r.addMaximum(name, landing, 250, "")
		r.addMaximum("most rehearsals of one proposal", float64(figures.MaxRehearsalCount), maxSealAttempts, "")
	}
	switch {
	case figures.Bare.GetCount() == 0:
	case class == workload.ClassSmall:
		r.addMaximum(name, landing, 2*bare, "2 × bare")
		r.addMaximum("small: submit to verdict, p99 in ms", figures.SubmitToVerdict.GetMilliseconds(99), 1000, "")
	case class == workload.ClassMedium:
		r.addMaximum(name, landing, 2*bare+100, "2 × bare + 100")
	}
}

func (r *Report) writeTargets(out io.Writer) {
	fmt.Fprint(out, "\nTarget\tfigure\tlimit\n")
	for _, target := range r.Targets {
		relation, verdict := "at most", "MISSED"
		if target.IsMinimum {
			relation = "at least"
		}
		if target.IsMet {
			verdict = "met"
		}
		fmt.Fprintf(out, "%s\t%.1f\t%s %.1f\t%s\t%s\n", target.Name, target.Figure, relation, target.Limit, verdict, target.Basis)
	}
}
