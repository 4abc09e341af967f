package outbox

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/model"
)

const backlogInterval = 15 * time.Second

type metrics struct {
	attempts        *prometheus.CounterVec
	attemptDuration *prometheus.HistogramVec
	backlog         *prometheus.GaugeVec
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	return &metrics{
		attempts: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "pgland_outbox_attempts_total", Help: "Delivery attempts of this server, by the state that they resulted in.",
		}, []string{"destination", "state"}),
		attemptDuration: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "pgland_outbox_attempt_duration_seconds", Help: "Duration of delivery attempts.",
		}, []string{"destination"}),
		backlog: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "pgland_outbox_undelivered_effects", Help: "Effects of the whole cluster that are not delivered, by state.",
		}, []string{"state"}),
	}
}

// reportBacklog refreshes the backlog gauge until ctx ends. It keeps the last
// values while the database is unavailable.
func (o *Outbox) reportBacklog(ctx context.Context) {
	for {
		if counts, err := o.CountDeliveries(ctx, ""); err == nil {
			o.metrics.backlog.WithLabelValues(string(model.DeliveryPending)).Set(float64(counts.Pending))
			o.metrics.backlog.WithLabelValues(string(model.DeliveryInDoubt)).Set(float64(counts.InDoubt))
			o.metrics.backlog.WithLabelValues(string(model.DeliveryFailed)).Set(float64(counts.Failed))
		}
		if clock.Sleep(ctx, backlogInterval) != nil {
			return
		}
	}
}
