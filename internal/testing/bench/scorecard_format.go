package bench

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/pgland/pgland/internal/testing/checker"
	"github.com/pgland/pgland/internal/testing/workload"
)

// The scorecard's targets.
const (
	targetLandP50Milliseconds = 12
	targetLandP99Milliseconds = 50
	// targetBackfillShare is the part "large", from the landing request to the verdict, divided by the backfill.
	targetBackfillShare = 0.5
)

// targetSeconds has the limits from the first submission to the last verdict.
var targetSeconds = map[string]float64{partBurst: 2, partCredit: 6, partFailover: 10}

// FormatText returns one table of figures, targets and what customers paid. It has fewer than 2,000 characters.
func (r *ScorecardReport) FormatText() string {
	var text strings.Builder
	version, _, _ := strings.Cut(r.PostgresVersion, " ")
	fmt.Fprintf(&text, "Scorecard: seed %d, %d CPUs, PostgreSQL %s, %.0f s\n", r.Scorecard.Seed, r.CPUCount, version, r.Seconds)
	fmt.Fprintf(&text, "Load: %.0f writes/s, %.0f on the hot row (reference: %d, %d).\n", r.Rate, r.HotRowRate, workload.ReferenceRate, workload.ReferenceHotRowRate)
	if r.Rate != r.Scorecard.Rate {
		fmt.Fprintf(&text, "PostgreSQL alone did not sustain %.0f writes/s.\n", r.Scorecard.Rate)
	}
	out := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprint(out, "part\tlanded\tfigure\ttarget\twrites/s (hot)\tp99.9 ms (hot)\twait\tP5\n")
	if r.Capacity != nil {
		r.Capacity.writeRows(out)
	}
	for _, group := range r.Groups {
		fmt.Fprintf(out, "quiet\t\t\t%s\t%s\t-\t-\n", formatVerdict(group.Quiet.IsSustained()), formatCustomers(group.Quiet))
		for _, part := range group.Parts {
			fmt.Fprintf(out, "%s\t%s\t%s\t%s\n", part.Name, r.formatFigure(part), formatCustomers(part.Customers), part.formatWaits())
		}
	}
	_ = out.Flush() // A strings.Builder cannot fail.
	r.CPU.writeCores(&text)
	r.writeSummary(&text)
	return text.String()
}

func (c *ScorecardCPU) writeCores(out io.Writer) {
	var cells []string
	for _, period := range []struct {
		name  string
		usage CPUUsage
	}{{"no pgland", c.WithoutPgland}, {"quiet", c.Quiet}, {"parts", c.Busy}} {
		if period.usage.Seconds > 0 {
			cells = append(cells, period.name+" "+period.usage.formatCores())
		}
	}
	if len(cells) > 0 {
		fmt.Fprintf(out, "Cores of %s: %s.\n", strings.Join(cpuClasses, "/"), strings.Join(cells, ", "))
	}
}

func (r *ScorecardReport) writeSummary(out io.Writer) {
	var violatingNames []string
	for _, part := range r.listParts() {
		if part.Name == partSingle && part.Proposals != nil {
			fmt.Fprintf(out, "Time to a branch in single: %s ms.\n", formatLatency(part.Proposals.BranchLatency))
		}
		if part.getCustomerError() != nil {
			violatingNames = append(violatingNames, part.Name)
		}
	}
	if slices.ContainsFunc(r.listParts(), func(part *ScorecardPart) bool { return part.HasInheritedBacklog }) {
		fmt.Fprint(out, "* Began during the previous part's backlog or cleanup.\n")
	}
	if len(violatingNames) > 0 {
		fmt.Fprintf(out, "FAILED: P5 in %s.\n", strings.Join(violatingNames, ", "))
	}
	if err := r.getResultError(); err != nil {
		fmt.Fprintf(out, "FAILED: %.50q\n", err.Error())
	} else if len(r.Groups) > 0 {
		fmt.Fprintf(out, "Verified: verdicts, rows, the hot row, effects and %d commits of customers.\n", r.VerifiedCommitCount)
	}
}

func (c *Capacity) writeRows(out io.Writer) {
	for _, step := range c.Steps {
		fmt.Fprintf(out, "no pgland\t\tat %.0f/s\t%s\t%s\t-\t-\n", step.TargetRate, formatVerdict(step.IsSustained()), formatCustomers(step))
	}
	fmt.Fprintf(out, "no pgland\t\tat %.0f/s\t\t%s\t-\t-\t-\n", c.Saturated.TargetRate, formatRates(c.Saturated))
}

func formatRates(result workload.LoadResult) string {
	return fmt.Sprintf("%.0f (%.0f)", result.GetRate(), result.GetHotRowRate())
}

func formatCustomers(result workload.LoadResult) string {
	return fmt.Sprintf("%s\t%.0f (%.0f)", formatRates(result), result.Latency.GetMilliseconds(99.9), result.HotRowLatency.GetMilliseconds(99.9))
}

func formatVerdict(isMet bool) string {
	if isMet {
		return "met"
	}
	return "MISS"
}

// formatFigure returns the cells of the columns landed, figure and target.
func (r *ScorecardReport) formatFigure(part *ScorecardPart) string {
	figure := fmt.Sprintf("%.1f s", part.Seconds)
	if part.IsUnfinished {
		figure = fmt.Sprintf("over %.0f s", part.Seconds)
	}
	if part.Proposals == nil {
		return "\t" + figure + "\t"
	}
	figures := part.getFigures()
	landing := figures.LandToVerdict
	isComplete := figures.LandedCount == part.ValidCount
	var target string
	switch part.Name {
	case partSingle, partHotRow:
		figure = fmt.Sprintf("%.0f/%.0f ms", landing.GetMilliseconds(50), landing.GetMilliseconds(99))
		if part.IsUnfinished {
			figure += ", deadline"
		}
		isMet := landing.GetMilliseconds(50) <= targetLandP50Milliseconds && landing.GetMilliseconds(99) <= targetLandP99Milliseconds
		target = fmt.Sprintf("%d/%d %s", targetLandP50Milliseconds, targetLandP99Milliseconds, formatVerdict(isComplete && isMet))
	case partLarge:
		for _, summary := range part.Proposals.Slowest {
			figure += fmt.Sprintf(", land %.0f", summary.LandSeconds)
		}
		target = r.formatLargeTarget(isComplete, landing.GetMilliseconds(100)/1000)
	default:
		target = fmt.Sprintf("%.0f s %s", targetSeconds[part.Name], formatVerdict(isComplete && part.Seconds <= targetSeconds[part.Name]))
	}
	return fmt.Sprintf("%d/%d\t%s\t%s", figures.LandedCount, part.ValidCount, figure, target)
}

// formatLargeTarget has no limit to compare landSeconds with unless the backfill finished.
func (r *ScorecardReport) formatLargeTarget(isLanded bool, landSeconds float64) string {
	for _, part := range r.listParts() {
		if part.Name == partBackfill && !part.IsUnfinished {
			limit := targetBackfillShare * part.Seconds
			return fmt.Sprintf("%.1f s %s", limit, formatVerdict(isLanded && landSeconds <= limit))
		}
	}
	if !isLanded {
		return formatVerdict(false)
	}
	return "-"
}

// formatWaits returns the cells of the columns wait and P5.
func (p *ScorecardPart) formatWaits() string {
	footnote := ""
	if p.HasInheritedBacklog {
		footnote = "*"
	}
	verdict := "held"
	switch {
	case p.LockWaits == nil:
		return "-\t-" + footnote
	case p.getCustomerError() != nil:
		verdict = "FAILED"
	case slices.ContainsFunc(p.LatencyRises, checker.LatencyRise.IsUndecided):
		verdict = "undecided"
	}
	return fmt.Sprintf("%.0f\t%s%s", p.LockWaits.Waits.LowerBoundMilliseconds, verdict, footnote)
}
