package server

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pgland/pgland/internal/cluster/primary"
)

// majorityCheckTimeout is well below Prometheus's default scrape timeout of 10 s.
const majorityCheckTimeout = 3 * time.Second

// registerMajorityGauge adds a gauge that queries the primary at each scrape.
func registerMajorityGauge(ctx context.Context, registerer prometheus.Registerer, pool *primary.Pool) {
	promauto.With(registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "pgland_database_majority_available",
		Help: "1 if this server reaches a primary that can make a commit durable on a majority of nodes.",
	}, func() float64 {
		ctx, cancel := context.WithTimeout(ctx, majorityCheckTimeout)
		defer cancel()
		if _, err := pool.ProbeQuorum(ctx); err != nil {
			return 0
		}
		return 1
	})
}
