package bench

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/testing/checker"
	"github.com/pgland/pgland/internal/testing/workload"
	"github.com/pgland/pgland/model"
)

const (
	minMediumRowCount = 100
	minLargeRowCount  = 100_000
	// classUnknown is the size class of a proposal whose rehearsal did not pass.
	classUnknown = "unknown"
	classAll     = "all"
)

// CorpusOutcome is what happened to one proposal of a corpus.
type CorpusOutcome struct {
	Name string `json:"name"`
	// Cause is empty if the proposal landed, and otherwise a refusal's reason or an error's code.
	Cause   string `json:"cause,omitempty"`
	Message string `json:"message,omitempty"`
	// The fields from Class to HasReportedRisk are from the rehearsal.
	Class                 string          `json:"class"`
	RowCount              int64           `json:"row_count"`
	PredictedStrategy     model.Strategy  `json:"predicted_strategy"`
	PredictedChance       float64         `json:"predicted_chance"`
	HasReportedRisk       bool            `json:"has_reported_risk"`
	Strategy              model.Strategy  `json:"strategy"`
	RehearsalMilliseconds int64           `json:"rehearsal_ms"`
	LandMilliseconds      int64           `json:"land_ms"`
	Attempts              []model.Attempt `json:"attempts"`
}

func (o *CorpusOutcome) addRehearsal(proposal *model.Proposal) {
	o.PredictedStrategy = proposal.Strategy
	predicted := proposal.Rehearsal.Plan
	if predicted != nil {
		o.PredictedChance = predicted.Chance
		o.HasReportedRisk = predicted.Risk != nil
	}
	for _, table := range proposal.Rehearsal.Result.Tables {
		o.RowCount += table.Inserted + table.Updated + table.Deleted
	}
	switch {
	case o.RowCount < minMediumRowCount:
		o.Class = "small"
	case o.RowCount < minLargeRowCount:
		o.Class = "medium"
	default:
		o.Class = "large"
	}
}

func (o *CorpusOutcome) addVerdict(proposal *model.Proposal, err error) {
	o.Class = cmp.Or(o.Class, classUnknown)
	if err != nil {
		o.Cause, o.Message = "error", err.Error()
		if failure, ok := errors.AsType[*client.Error](err); ok && failure.Code != "" {
			o.Cause = string(failure.Code)
		}
		return
	}
	o.Strategy, o.Attempts = proposal.Strategy, proposal.Attempts
	if refusal := proposal.Verdict.Refusal; refusal != nil {
		o.Cause, o.Message = string(refusal.Reason), refusal.Message
	}
}

// ApplicationReport is the result of RunApplication.
type ApplicationReport struct {
	Name     string          `json:"name"`
	Outcomes []CorpusOutcome `json:"outcomes"`
	// Customers counts each transaction as one row write.
	Customers workload.LoadResult `json:"customers"`
	Quiet     workload.LoadResult `json:"customers_without_proposals"`
	// LatencyRises compares Quiet with Customers for P5.
	LatencyRises []checker.LatencyRise `json:"latency_rises,omitempty"`
	// Checker is nil if the promises were not checked.
	Checker *checker.Report `json:"checker"`
}

// CorpusReport has one element for each application.
type CorpusReport []ApplicationReport

// Err returns the checker's violations, and those of P5 at the client. A proposal that does not land is no error.
func (r CorpusReport) Err() (err error) {
	for _, application := range r {
		err = errors.Join(err, joinViolations(application.LatencyRises))
		if application.Checker != nil {
			err = errors.Join(err, application.Checker.Err())
		}
	}
	return err
}

// FormatText returns the share that landed by size class and cause, each miss, and
// what each application's customers paid.
func (r CorpusReport) FormatText() string {
	var text strings.Builder
	out := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for _, application := range r {
		application.writeText(out)
	}
	fmt.Fprint(out, "size\tlanded\tas predicted\tland to verdict, p50 / p99 in ms\tstrategies\tcauses of misses\n")
	for _, class := range []string{"small", "medium", "large", classUnknown, classAll} {
		r.writeClass(out, class)
	}
	r.writePlannerFigures(out)
	_ = out.Flush() // A strings.Builder cannot fail.
	return text.String()
}

func (r CorpusReport) writePlannerFigures(out io.Writer) {
	var landedCount, predictedCount, refusedCount, reportedCount int
	var refusalDelays workload.Histogram
	for _, application := range r {
		for _, outcome := range application.Outcomes {
			switch outcome.Cause {
			case "":
				landedCount++
				if outcome.Strategy == outcome.PredictedStrategy {
					predictedCount++
				}
			case string(model.ReasonContention):
				refusedCount++
				refusalDelays.Record(time.Duration(outcome.LandMilliseconds) * time.Millisecond)
				if outcome.HasReportedRisk {
					reportedCount++
				}
			}
		}
	}
	fmt.Fprintf(out, "\nlandings by the predicted plan\t%s\n", formatShare(predictedCount, landedCount))
	if refusedCount > 0 {
		fmt.Fprintf(out, "refusals for contention whose report had a risk\t%s\n", formatShare(reportedCount, refusedCount))
		fmt.Fprintf(out, "their median time after the rehearsal\t%.1f s\n", refusalDelays.GetMilliseconds(50)/1000)
	}
}

func (r CorpusReport) writeClass(out io.Writer, class string) {
	var count, landedCount, predictedCount int
	var latency workload.Histogram
	strategyCounts := map[model.Strategy]int{}
	causeCounts := map[string]int{}
	for _, application := range r {
		for _, outcome := range application.Outcomes {
			if class != classAll && class != outcome.Class {
				continue
			}
			count++
			if outcome.Cause != "" {
				causeCounts[outcome.Cause]++
				continue
			}
			landedCount++
			strategyCounts[outcome.Strategy]++
			latency.Record(time.Duration(outcome.LandMilliseconds) * time.Millisecond)
			if outcome.Strategy == outcome.PredictedStrategy {
				predictedCount++
			}
		}
	}
	if count > 0 {
		fmt.Fprintf(out, "%s\t%s\t%s\t%s\t%s\t%s\n", class, formatShare(landedCount, count), formatShare(predictedCount, count),
			formatLatency(latency), formatCounts(strategyCounts), formatCounts(causeCounts))
	}
}

func (r ApplicationReport) writeText(out io.Writer) {
	fmt.Fprintf(out, "Application %s: %.0f transactions/s, p50 / p99 %s ms, p99.9 %.1f ms, errors %s\n", r.Name, r.Customers.GetRate(),
		formatLatency(r.Customers.Latency), r.Customers.Latency.GetMilliseconds(99.9), formatCounts(r.Customers.ErrorCounts))
	for _, outcome := range r.Outcomes {
		if outcome.Cause != "" {
			fmt.Fprintf(out, "miss\t%s\t%s\t%.300q\n", outcome.Name, outcome.Cause, outcome.Message)
		}
	}
	for _, rise := range r.LatencyRises {
		fmt.Fprintf(out, "P5 at the client: %s\n", rise)
	}
	if r.Checker == nil {
		fmt.Fprint(out, "The promises were not checked.\n\n")
	} else {
		fmt.Fprintf(out, "%s\n", r.Checker)
	}
}
