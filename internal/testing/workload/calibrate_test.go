package workload

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestFallbackLowersOnlyTheRateThatWasNotSustained(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		ordinaryCount, hotRowCount       int64
		expectedRate, expectedHotRowRate float64
	}{
		{55_000, 3_000, 57_100, 2_100},
		{40_000, 5_000, 33_000, 5_000},
		{40_000, 3_000, 30_100, 2_100},
	} {
		result := LoadResult{DurationSeconds: 1, TargetRate: ReferenceRate, RowWriteCount: test.ordinaryCount + test.hotRowCount, HotRowWriteCount: test.hotRowCount}
		rate, hotRowRate := result.GetFallbackRates(ReferenceHotRowRate)
		assert.InDelta(t, test.expectedRate, rate, 0)
		assert.InDelta(t, test.expectedHotRowRate, hotRowRate, 0)
	}
}
