package server

import (
	"context"
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/control/store"
)

// queryTimeout is well below Prometheus's default scrape timeout of 10 s.
const queryTimeout = 3 * time.Second

// registerApprovalGauge adds a gauge that queries the primary at each scrape.
func registerApprovalGauge(ctx context.Context, registerer prometheus.Registerer, proposals *store.Store) {
	promauto.With(registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "pgland_pending_approvals",
		Help: "Proposals of the whole cluster that need a person's approval. NaN if the database does not answer.",
	}, func() float64 {
		ctx, cancel := context.WithTimeout(ctx, queryTimeout)
		defer cancel()
		count, err := proposals.CountPendingApprovals(ctx)
		if err != nil {
			return math.NaN()
		}
		return float64(count)
	})
}

// registerMajorityGauge adds a gauge that queries the primary at each scrape.
func registerMajorityGauge(ctx context.Context, registerer prometheus.Registerer, pool *primary.Pool) {
	promauto.With(registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "pgland_database_majority_available",
		Help: "1 if this server reaches a primary that can make a commit durable on a majority of nodes.",
	}, func() float64 {
		ctx, cancel := context.WithTimeout(ctx, queryTimeout)
		defer cancel()
		if _, err := pool.ProbeQuorum(ctx); err != nil {
			return 0
		}
		return 1
	})
}
