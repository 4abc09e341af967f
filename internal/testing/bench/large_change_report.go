package bench

import (
	"errors"
	"fmt"
	"strings"

	"github.com/pgland/pgland/internal/testing/checker"
	"github.com/pgland/pgland/internal/testing/workload"
)

// LargeStep is the measurement of one step.
type LargeStep struct {
	Name string `json:"name"`
	// Outcome is the strategy of a landing, or how a baseline ended.
	Outcome          string  `json:"outcome"`
	RehearsalSeconds float64 `json:"rehearsal_s,omitempty"`
	// Seconds runs from the landing request to the verdict, or to a baseline's last commit.
	Seconds           float64         `json:"duration_s"`
	FenceMilliseconds float64         `json:"fence_ms,omitempty"`
	Attempts          []string        `json:"attempts,omitempty"`
	Phases            []*LandingPhase `json:"phases,omitempty"`
	// Load is what customers got meanwhile, and during a landing's cleanup.
	Load workload.LoadResult `json:"load"`
	// LatencyRises compares Load with the quiet step for P5. A baseline has none.
	LatencyRises []checker.LatencyRise `json:"latency_rises,omitempty"`
}

// LargeChangeReport is the result of RunLargeChange.
type LargeChangeReport struct {
	LargeChange LargeChange     `json:"scenario"`
	Steps       []LargeStep     `json:"steps"`
	Checker     *checker.Report `json:"checker"`
}

// getLatencyError is nil unless a landing violated P5 at the client.
func (r *LargeChangeReport) getLatencyError() (err error) {
	for _, step := range r.Steps {
		violations := joinViolations(step.LatencyRises)
		if violations != nil {
			err = errors.Join(err, fmt.Errorf("step %s: %w", step.Name, violations))
		}
	}
	return err
}

func (s LargeStep) format() string {
	return fmt.Sprintf("%-8s %6.1f s  %6.0f writes/s  hot %5.0f/s  p99.9 %6.1f ms (hot %6.1f)  max %7.1f ms  errors %v  %s rehearsal %.1f s  fence %.1f ms  attempts %d",
		s.Name, s.Seconds, s.Load.GetRate(), s.Load.GetHotRowRate(), s.Load.Latency.GetMilliseconds(99.9), s.Load.HotRowLatency.GetMilliseconds(99.9), s.Load.Latency.GetMilliseconds(100),
		s.Load.ErrorCounts, s.Outcome, s.RehearsalSeconds, s.FenceMilliseconds, len(s.Attempts))
}

// FormatText formats the report for a terminal.
func (r *LargeChangeReport) FormatText() string {
	lines := []string{fmt.Sprintf("%d rows, %.0f customer writes/s", r.LargeChange.RowCount, r.LargeChange.Rate)}
	for _, step := range r.Steps {
		lines = append(lines, step.format())
		for _, phase := range step.Phases {
			lines = append(lines, phase.format())
		}
	}
	if r.Checker != nil && r.Checker.LandedCount > 0 {
		lines = append(lines, r.Checker.String())
	} else if r.Checker != nil {
		lines = append(lines, fmt.Sprintf("longest lock wait on a landing: %.1f to %.1f ms; %d over the limit",
			r.Checker.Waits.LowerBoundMilliseconds, r.Checker.Waits.UpperBoundMilliseconds, len(r.Checker.Violations)))
	}
	for _, step := range r.Steps {
		for _, rise := range step.LatencyRises {
			lines = append(lines, fmt.Sprintf("P5 at the client in %s: %s", step.Name, rise))
		}
	}
	return strings.Join(lines, "\n") + "\n"
}
