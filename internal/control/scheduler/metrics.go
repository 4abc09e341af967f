package scheduler

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pgland/pgland/internal/engine/fence"
	"github.com/pgland/pgland/model"
)

type metrics struct {
	isLeader, isIdle                                              prometheus.Gauge
	verdicts, seals, attempts                                     *prometheus.CounterVec
	branchSeconds, rehearsalSeconds, fenceSeconds, landingSeconds prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{"outcome"})
	}
	newHistogram := func(name, help string, buckets []float64) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: buckets})
	}
	wideBuckets := prometheus.ExponentialBuckets(0.005, 2, 20)
	result := &metrics{
		isLeader:         factory.NewGauge(prometheus.GaugeOpts{Name: "pgland_leader", Help: "1 if this server is the leader."}),
		isIdle:           factory.NewGauge(prometheus.GaugeOpts{Name: "pgland_idle", Help: "1 while this server has stopped the change feed after idle_timeout."}),
		verdicts:         newCounter("pgland_verdicts_total", "Verdicts that this server confirmed: landed, or the reason of a refusal."),
		seals:            newCounter("pgland_seals_total", "Seals of rehearsals."),
		attempts:         newCounter("pgland_landing_attempts_total", "Landing attempts."),
		branchSeconds:    newHistogram("pgland_branch_wait_seconds", "Time from requesting a branch to having it.", wideBuckets),
		rehearsalSeconds: newHistogram("pgland_rehearsal_seconds", "Time of a rehearsal, with its wait for a branch.", wideBuckets),
		landingSeconds:   newHistogram("pgland_landing_seconds", "Time from a landing request to its confirmed commit.", wideBuckets),
		fenceSeconds: newHistogram("pgland_fence_seconds", "Time of a fence as the server sees it, committed or not.",
			[]float64{0.001, 0.002, 0.004, 0.006, 0.008, 0.01, 0.015, 0.02, 0.025, 0.03, 0.04, 0.05}),
	}
	// An alert's increase() would miss the refusals in the first sample of this series.
	result.verdicts.WithLabelValues(string(model.ReasonContention))
	return result
}

func (m *metrics) startFenceTimer(fence.Fence) (stop func()) {
	timer := prometheus.NewTimer(m.fenceSeconds)
	return func() { timer.ObserveDuration() }
}
