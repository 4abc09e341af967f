package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/testing/workload"
)

// newDistribution returns count latencies of 2 ms, except for slowCount of slowMilliseconds.
func newDistribution(count, slowCount, slowMilliseconds int) (histogram workload.Histogram) {
	for range slowCount {
		histogram.Record(time.Duration(slowMilliseconds) * time.Millisecond)
	}
	for range count - slowCount {
		histogram.Record(2 * time.Millisecond)
	}
	return histogram
}

func TestLatencyRise(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		quiet, busy workload.Histogram
		expected    string
	}{
		"large rise":          {newDistribution(5000, 0, 0), newDistribution(5000, 10, 53), "over the limit"},
		"small rise":          {newDistribution(5000, 0, 0), newDistribution(5000, 10, 51), "less than 50 ms"},
		"above p99.9":         {newDistribution(5000, 0, 0), newDistribution(5000, 4, 900), "less than 50 ms"},
		"slow in both":        {newDistribution(5000, 10, 300), newDistribution(5000, 10, 340), "undecided"},
		"rise above stalls":   {newDistribution(5000, 10, 300), newDistribution(5000, 10, 360), "over the limit"},
		"too few for a p99.9": {newDistribution(999, 0, 0), newDistribution(5000, 10, 900), "undecided"},
	} {
		rise := CompareLatencies("customers", test.quiet, test.busy, DefaultMaxCustomerWait)
		require.Contains(t, rise.String(), test.expected, name)
		require.Equal(t, test.expected == "over the limit", rise.Err() != nil, name)
	}
}
