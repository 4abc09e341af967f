package bench

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/pgland/pgland/internal/testing/workload"
)

const (
	minTimelineInterval = time.Second
	// maxTimelineLength lengthens the interval of a run with a Scenario.Duration.
	maxTimelineLength = 360
	progressInterval  = 10 * time.Second
)

// Sample describes one interval of a run.
type Sample struct {
	// Seconds is the end of the interval, counted from the first submission.
	Seconds float64 `json:"time_s"`

	Rate                     float64 `json:"rate"`
	HotRowRate               float64 `json:"hot_row_rate"`
	CustomerP50Milliseconds  float64 `json:"customer_p50_ms"`
	CustomerP999Milliseconds float64 `json:"customer_p999_ms"`

	Proposals ProposalProgress `json:"proposals"`
	Database  DatabaseFigures  `json:"database"`
	Machine   MachineFigures   `json:"machine"`
	Services  ServiceFigures   `json:"services"`
}

// timeline divides the results of a load and a monitor into samples and phases.
type timeline struct {
	load      *workload.Load
	monitor   *monitor
	machine   *machineSampler
	services  *serviceSampler
	submitter *submitter
	logger    *slog.Logger
	// interval is the time between samples.
	interval time.Duration
	// origin is the time that Sample.Seconds counts from.
	origin time.Time

	samples  []Sample
	loggedAt time.Time
}

// recordUntil takes samples until done is closed, and adds them to phase.
func (t *timeline) recordUntil(ctx context.Context, done <-chan struct{}, phase *Phase) {
	ticker := time.NewTicker(t.interval)
	defer ticker.Stop()
	startTimes := t.machine.readCPUSeconds()
	earlierSeconds := phase.Load.DurationSeconds
	earlierCores := phase.CPUCores
	for isDone := false; !isDone; {
		select {
		case <-done:
			isDone = true
		case <-ticker.C:
		}
		t.takeSample(ctx, phase)
	}
	phase.CPUCores = t.machine.readCPUSeconds()
	for name, seconds := range phase.CPUCores {
		phase.CPUCores[name] = (earlierCores[name]*earlierSeconds + max(seconds-startTimes[name], 0)) / phase.Load.DurationSeconds
	}
}

func (t *timeline) takeSample(ctx context.Context, phase *Phase) {
	load, database := t.load.TakeResult(), t.monitor.takeFigures()
	phase.Load.Append(load)
	phase.Database.merge(database)
	sample := Sample{
		Seconds: time.Since(t.origin).Seconds(), Rate: load.GetRate(), HotRowRate: load.GetHotRowRate(),
		CustomerP50Milliseconds: load.Latency.GetMilliseconds(50), CustomerP999Milliseconds: load.Latency.GetMilliseconds(99.9),
		Proposals: t.submitter.takeProgress(), Database: database, Machine: t.machine.takeFigures(),
		Services: t.services.takeFigures(ctx),
	}
	// The rates of a phase's short remainder would be noise.
	if load.DurationSeconds >= minTimelineInterval.Seconds()/2 {
		t.samples = append(t.samples, sample)
	}
	if time.Since(t.loggedAt) >= progressInterval {
		t.loggedAt = time.Now()
		t.logger.InfoContext(ctx, sample.format())
	}
}

func (s Sample) format() string {
	return fmt.Sprintf("%.0f s: %d ended, %d rehearsing, %d landing; %.0f writes/s, hot row %.0f/s, p99.9 %.0f ms; feed lag %s; CPU %.0f%%, I/O stall %.0f%%",
		s.Seconds, s.Proposals.EndedCount, s.Proposals.RehearsingCount, s.Proposals.LandingCount, s.Rate, s.HotRowRate, s.CustomerP999Milliseconds,
		humanize.Bytes(uint64(s.Database.FeedLagBytes)), 100*s.Machine.CPUShare, 100*s.Machine.IOStallShare)
}
