package api

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	requestCount   *prometheus.CounterVec
	requestSeconds *prometheus.HistogramVec
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	return &metrics{
		requestCount: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "pgland_api_requests_total", Help: "API requests by operation and HTTP status.",
		}, []string{"operation", "status"}),
		requestSeconds: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "pgland_api_request_duration_seconds", Help: "Duration of API requests, including the wait of a long poll.",
			Buckets: prometheus.ExponentialBuckets(0.001, 4, 9),
		}, []string{"operation"}),
	}
}
