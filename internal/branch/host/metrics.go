package host

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pgland/pgland/model"
)

type metrics struct {
	openSeconds *prometheus.HistogramVec
	drops       *prometheus.CounterVec
}

func newMetrics(registry *prometheus.Registry, h *host) *metrics {
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(registry)
	addGauge := func(name, help string, getValue func(model.BranchHost) float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return getValue(h.getStatus()) })
	}
	addGauge("pgland_branch_count", "Branches that are open or being opened.",
		func(status model.BranchHost) float64 { return float64(status.BranchCount) })
	addGauge("pgland_branch_free_bytes", "Free space in the file system of data_directory.",
		func(status model.BranchHost) float64 { return float64(status.FreeBytes) })
	addGauge("pgland_branch_snapshot_age_seconds", "Age of the newest ready snapshot, or -1 if there is none.",
		func(status model.BranchHost) float64 {
			if status.Snapshot.Time.IsZero() {
				return -1
			}
			return time.Since(status.Snapshot.Time).Seconds()
		})
	return &metrics{
		openSeconds: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "pgland_branch_open_seconds", Help: "Time to open a branch, by method: spare, snapshot, top_up or reuse.",
			Buckets: prometheus.ExponentialBuckets(1.0/128, 2, 15),
		}, []string{"method"}),
		drops: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "pgland_branch_drops_total", Help: "Branches that were dropped, by cause.",
		}, []string{"cause"}),
	}
}
