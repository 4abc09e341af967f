package bench

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"

	"github.com/pgland/pgland/internal/testing/workload"
)

const (
	maxPrintedMissCount         = 20
	notableSnapshotMilliseconds = 1000
)

// FormatText returns the report for a terminal. listsKinds adds a row for each
// kind of proposal.
func (r *Report) FormatText(listsKinds bool) string {
	var text strings.Builder
	out := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	scenario := r.Scenario
	fmt.Fprintf(out, "Scenario %s, seed %d: %s accounts, %.0f row writes/s, %d CPUs, PostgreSQL %s\n",
		scenario.Name, scenario.Seed, humanize.Comma(scenario.AccountCount), scenario.Rate, r.CPUCount, r.PostgresVersion)
	if r.Overhead != nil {
		r.Overhead.writeText(out)
	} else if r.Busy != nil {
		r.writeProposals(out, listsKinds)
		r.writeStages(out)
		r.writeSlowest(out)
		r.writeBaselines(out)
		r.writeCustomers(out)
		r.writeMisses(out)
		if r.Checker == nil {
			fmt.Fprint(out, "\nThe checker did not run.\n")
		} else {
			fmt.Fprintf(out, "\n%s", r.Checker)
		}
		for _, rise := range r.LatencyRises {
			fmt.Fprintf(out, "P5 at the client: %s\n", rise)
		}
	}
	r.writeTargets(out)
	_ = out.Flush() // A strings.Builder cannot fail.
	return text.String()
}

func (r *Report) writeProposals(out io.Writer, listsKinds bool) {
	fmt.Fprint(out, "\nValid proposals (p50 / p99 in ms)\n")
	fmt.Fprint(out, "\tlanded\tland to verdict\tbare\tsubmit to verdict\tfence\tmax rehearsals\tlanding attempts\tstrategies\trefusals\n")
	for _, class := range workload.Classes {
		r.Classes[class].writeRow(out, string(class))
	}
	if listsKinds {
		for _, kind := range slices.Sorted(maps.Keys(r.Kinds)) {
			r.Kinds[kind].writeRow(out, "  "+kind)
		}
	}
	fmt.Fprintf(out, "\ninvalid proposals\t%d of %d refused for the expected reason\n", r.ExpectedRefusalCount, r.InvalidCount)
	fmt.Fprintf(out, "exclusive pairs\texactly one landed in %d of %d\n", r.ExactlyOneCount, r.GroupCount)
	fmt.Fprintf(out, "time to a usable branch\t%s\n", r.BranchLatency)
	fmt.Fprintf(out, "verdict to effect\t%s\n", r.EffectLatency)
	if len(r.BurstSeconds) > 0 {
		fmt.Fprintf(out, "bursts of %d\tended in %.1f s\n", BurstSize, r.BurstSeconds)
	}
	fmt.Fprintf(out, "all proposals\tended in %.1f s\n", r.Busy.Load.DurationSeconds)
	if r.UnfinishedCount > 0 {
		fmt.Fprintf(out, "unfinished\t%d, which no share includes\n", r.UnfinishedCount)
	}
	for _, event := range r.Events {
		fmt.Fprintf(out, "%s\tafter %.1f s\n", event.Name, event.Seconds)
	}
}

func (r *Report) writeSlowest(out io.Writer) {
	fmt.Fprint(out, "\nSlowest\tkind\tsubmit to verdict in s\tland to verdict in s\tverdict\tattempts\n")
	for _, summary := range r.Slowest {
		attemptCounts := map[string]int{}
		for _, attempt := range summary.Attempts {
			attemptCounts[fmt.Sprint(attempt.Stage, " ", attempt.Outcome)]++
		}
		fmt.Fprintf(out, "%s\t%s\t%.1f\t%.1f\t%.60q\t%s\n", summary.ID, summary.Kind, summary.Seconds, summary.LandSeconds, summary.Verdict, formatCounts(attemptCounts))
	}
}

func (f *Figures) writeRow(out io.Writer, name string) {
	if f == nil || f.Count == 0 {
		return
	}
	fmt.Fprintf(out, "%s\t%s\t%s\t%s\t%s\t%s\t%d\t%d\t%s\t%s\n", name, formatShare(f.LandedCount, f.Count),
		formatLatency(f.LandToVerdict), formatLatency(f.Bare), formatLatency(f.SubmitToVerdict), formatLatency(f.Fence),
		f.MaxRehearsalCount, f.LandingAttemptCount, formatCounts(f.StrategyCounts), formatCounts(f.RefusalCounts))
}

func (r *Report) writeBaselines(out io.Writer) {
	fmt.Fprint(out, "\nWithout pgland\tcommitted\twithin 3 attempts\tp50 / p99 in ms\tcustomers' errors\n")
	for _, baseline := range r.Baselines {
		fmt.Fprintf(out, "%s, up to %d attempts\t%s\t%s\t%s\t%s\n", baseline.Name, baseline.MaxAttempts, formatShare(baseline.CommittedCount, baseline.Count),
			formatShare(baseline.PromptCount, baseline.Count), formatLatency(baseline.Latency), formatCounts(baseline.CustomerErrorCounts))
	}
	fmt.Fprintf(out, "one round trip\t\t\t%s\n", formatLatency(r.RoundTrip))
}

func (r *Report) writeCustomers(out io.Writer) {
	fmt.Fprint(out, "\nCustomers\twithout proposals\twith proposals\n")
	writeRow := func(name string, format func(*Phase) string) {
		fmt.Fprintf(out, "%s\t%s\t%s\n", name, format(r.Quiet), format(r.Busy))
	}
	writeRow("row writes/s (hot row)", func(p *Phase) string { return fmt.Sprintf("%.0f (%.0f)", p.Load.GetRate(), p.Load.GetHotRowRate()) })
	writeRow("p50 / p99 in ms", func(p *Phase) string { return formatLatency(p.Load.Latency) })
	writeRow("p99.9 in ms (hot row)", func(p *Phase) string {
		return fmt.Sprintf("%.1f (%.1f)", p.Load.Latency.GetMilliseconds(99.9), p.Load.HotRowLatency.GetMilliseconds(99.9))
	})
	writeRow("aborts", func(p *Phase) string {
		return fmt.Sprintf("%s of %d", formatCounts(p.Load.ErrorCounts), p.Load.AcknowledgedCount+p.Load.FailedCount+p.Load.UnknownCount)
	})
	writeRow("skipped as overdue", func(p *Phase) string { return humanize.Comma(p.Load.SkippedCount) })
	writeRow("replica lag in ms", func(p *Phase) string { return fmt.Sprintf("%.0f", p.Database.ReplicaLagMilliseconds) })
	writeRow("change feed lag", func(p *Phase) string { return humanize.Bytes(uint64(p.Database.FeedLagBytes)) })
	writeRow("WAL written (retained for pgland)", func(p *Phase) string {
		return fmt.Sprintf("%.1f MB/s (%s)", float64(p.Database.WALBytes)/1e6/p.Load.DurationSeconds, humanize.Bytes(uint64(p.Database.RetainedWALBytes)))
	})
	writeRow("most sampled wait events", func(p *Phase) string { return formatLargest(p.Database.WaitCounts, 3) })
	for _, name := range slices.Sorted(maps.Keys(r.Busy.CPUCores)) {
		writeRow("cores used by "+name, func(p *Phase) string { return fmt.Sprintf("%.1f", p.CPUCores[name]) })
	}
	writeRow("oldest snapshot in ms (pgland's)", func(p *Phase) string {
		return fmt.Sprintf("%.0f (%.0f)", p.Database.OldestSnapshotMilliseconds, p.Database.OldestPglandSnapshotMilliseconds)
	})
	if r.Scenario.RunsVacuum {
		writeRow("vacuums completed", func(p *Phase) string { return humanize.Comma(int64(p.Database.VacuumCount)) })
	}
	if r.Checker != nil {
		fmt.Fprintf(out, "longest wait on a landing in ms\t\t%.1f to %.1f\n", r.Checker.Waits.LowerBoundMilliseconds, r.Checker.Waits.UpperBoundMilliseconds)
	}
	if r.Busy.Database.OldestPglandSnapshotMilliseconds > notableSnapshotMilliseconds {
		fmt.Fprintf(out, "pgland's oldest snapshot belonged to %q\n", r.Busy.Database.OldestPglandSession)
	}
	if !r.Quiet.Load.IsSustained() {
		fmt.Fprint(out, "The database did not sustain the rate even without proposals. Use --calibrate or a lower --rate.\n")
	}
	if lastError := cmp.Or(r.Busy.Database.LastError, r.Quiet.Database.LastError); lastError != "" {
		fmt.Fprintf(out, "Sampling or vacuum failed: %q\n", lastError)
	}
}

func (r *Report) writeMisses(out io.Writer) {
	if len(r.Misses) > 0 {
		fmt.Fprintf(out, "\n%d misses\n", len(r.Misses))
	}
	for _, miss := range r.Misses[:min(len(r.Misses), maxPrintedMissCount)] {
		fmt.Fprintf(out, "%s\t%s\t%.200q\n", miss.ID, miss.Kind, miss.Verdict)
	}
}

func (o *OverheadReport) writeText(out io.Writer) {
	fmt.Fprint(out, "\nCPU time of the primary, in µs per row write\n")
	fmt.Fprint(out, "round\twithout pgland\tinstalled\tpgland's sessions\tdecoding\trow writes/s without\trow writes/s installed\n")
	for round, plain := range o.Plain {
		installed := o.Installed[round]
		fmt.Fprintf(out, "%d\t%.1f\t%.1f\t%.1f\t%.1f\t%.0f\t%.0f\n", round+1, plain.Database, installed.Database, installed.Sessions, installed.Decoding, plain.Rate, installed.Rate)
	}
	fmt.Fprintf(out, "\nMedian overhead without decoding: %+.1f%%\n", 100*(o.Ratio-1))
}

func formatShare(count, total int) string {
	return fmt.Sprintf("%d/%d (%.1f%%)", count, total, 100*float64(count)/float64(max(total, 1)))
}

func formatLatency(histogram workload.Histogram) string {
	if histogram.GetCount() == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1f / %.1f", histogram.GetMilliseconds(50), histogram.GetMilliseconds(99))
}

func formatCounts[K ~string, V int | int64](counts map[K]V) string {
	return formatLargest(counts, len(counts))
}

// formatLargest lists the limit largest counts in descending order.
func formatLargest[K ~string, V int | int64](counts map[K]V, limit int) string {
	keys := slices.SortedFunc(maps.Keys(counts), func(a, b K) int { return cmp.Or(cmp.Compare(counts[b], counts[a]), cmp.Compare(a, b)) })
	var parts []string
	for _, key := range keys[:min(len(keys), limit)] {
		parts = append(parts, fmt.Sprintf("%s: %d", key, counts[key]))
	}
	return cmp.Or(strings.Join(parts, ", "), "none")
}
