package bench

import (
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"time"

	"github.com/pgland/pgland/internal/testing/workload"
	"github.com/pgland/pgland/model"
)

// The parts of the client's waits that no attempt covers: queues, pauses between
// attempts, bookkeeping, confirmation and the API.
const (
	beforeReportStage  = "submit to report: outside attempts"
	beforeVerdictStage = "land to verdict: outside attempts"
)

const failureCauseCount = 8

var numberPattern = regexp.MustCompile(`\d+(\.\d+)?`)

// StageFigures summarizes the attempts of one stage that had one outcome.
type StageFigures struct {
	Duration     workload.Histogram `json:"duration"`
	TotalSeconds float64            `json:"total_s"`
	// KindCounts counts the attempts by the kind of their proposal.
	KindCounts map[string]int `json:"kind_counts"`
	// Detail is that of the last attempt.
	Detail string `json:"detail,omitempty"`
}

func (r *Report) addStages(outcome outcome) {
	add := func(name string, duration time.Duration, detail string) {
		if r.Stages == nil {
			r.Stages = map[string]*StageFigures{}
		}
		if r.Stages[name] == nil {
			r.Stages[name] = &StageFigures{KindCounts: map[string]int{}}
		}
		figures := r.Stages[name]
		figures.Duration.Record(duration)
		figures.TotalSeconds += duration.Seconds()
		figures.KindCounts[outcome.proposal.Kind]++
		figures.Detail = detail
	}
	beforeReport, beforeVerdict := outcome.rehearseDuration, outcome.landDuration
	for index, attempt := range outcome.response.Attempts {
		name, duration := fmt.Sprintf("%s: %s", attempt.Stage, attempt.Outcome), convertMilliseconds(attempt.DurationMilliseconds)
		if index < outcome.reportedAttemptCount || outcome.landDuration == 0 {
			beforeReport -= duration
		} else if beforeVerdict -= duration; attempt.Stage == model.StageRehearsal {
			name = "repeated " + name
		}
		add(name, duration, attempt.Detail)
		r.addFailureCause(attempt)
	}
	add(beforeReportStage, beforeReport, "")
	if outcome.landDuration > 0 {
		add(beforeVerdictStage, beforeVerdict, "")
	}
}

func (r *Report) writeStages(out io.Writer) {
	fmt.Fprint(out, "\nStage and outcome\tcount\tp50 / p99 in ms\ttotal in s\tmost frequent kinds\n")
	for _, name := range slices.Sorted(maps.Keys(r.Stages)) {
		figures := r.Stages[name]
		fmt.Fprintf(out, "%s\t%d\t%s\t%.1f\t%s\n", name, figures.Duration.GetCount(), formatLatency(figures.Duration), figures.TotalSeconds, formatLargest(figures.KindCounts, 3))
	}
	r.writeFailureCauses(out)
}

func (r *Report) addFailureCause(attempt model.Attempt) {
	if attempt.Stage != model.StageLanding || attempt.Outcome == "committed" {
		return
	}
	if r.FailureCounts == nil {
		r.FailureCounts = map[string]int{}
	}
	r.FailureCounts[numberPattern.ReplaceAllString(attempt.Detail, "N")]++
}

func (r *Report) writeFailureCauses(out io.Writer) {
	causes := slices.Sorted(maps.Keys(r.FailureCounts))
	slices.SortStableFunc(causes, func(a, b string) int { return r.FailureCounts[b] - r.FailureCounts[a] })
	if len(causes) > 0 {
		fmt.Fprint(out, "\nMost frequent causes of failed landing attempts\n")
	}
	for _, cause := range causes[:min(len(causes), failureCauseCount)] {
		fmt.Fprintf(out, "%7d  %.200s\n", r.FailureCounts[cause], cause)
	}
}
