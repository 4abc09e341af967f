package changefeed

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	changes      prometheus.Counter
	gaps         prometheus.Counter
	streaming    prometheus.Gauge
	lagBytes     prometheus.Gauge
	retainedWAL  prometheus.Gauge
	syncDuration prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	return &metrics{
		changes: factory.NewCounter(prometheus.CounterOpts{
			Name: "pgland_feed_changes_total", Help: "Changes delivered by the change feed.",
		}),
		gaps: factory.NewCounter(prometheus.CounterOpts{
			Name: "pgland_feed_gaps_total", Help: "Times that the change feed's coverage ended.",
		}),
		streaming: factory.NewGauge(prometheus.GaugeOpts{
			Name: "pgland_feed_streaming", Help: "1 while this server's change feed has coverage.",
		}),
		lagBytes: factory.NewGauge(prometheus.GaugeOpts{
			Name: "pgland_feed_lag_bytes", Help: "Flushed WAL that the change feed has not delivered.",
		}),
		retainedWAL: factory.NewGauge(prometheus.GaugeOpts{
			Name: "pgland_feed_retained_wal_bytes", Help: "WAL that the replication slot keeps on the primary.",
		}),
		syncDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "pgland_feed_sync_duration_seconds", Help: "Time for the change feed to catch up on request.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 2, 14),
		}),
	}
}
