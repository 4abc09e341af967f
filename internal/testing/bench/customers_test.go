package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"pgregory.net/rapid"

	"github.com/pgland/pgland/internal/testing/checker"
	"github.com/pgland/pgland/internal/testing/workload"
)

// newLoadResult returns one second of the reference load with constant latencies.
func newLoadResult(latency, hotRowLatency time.Duration) workload.LoadResult {
	result := workload.LoadResult{
		DurationSeconds: 1, TargetRate: workload.ReferenceRate, RowWriteCount: workload.ReferenceRate, HotRowWriteCount: workload.ReferenceHotRowRate,
	}
	for range 1000 {
		result.Latency.Record(latency)
		result.HotRowLatency.Record(hotRowLatency)
	}
	return result
}

func TestEveryBenchmarkFailsWhenCustomersLatencyRisesByTheLimit(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		rise := time.Duration(rapid.IntRange(0, 20).Draw(t, "rise")) * 7 * time.Millisecond
		hotRowRise := time.Duration(rapid.IntRange(0, 20).Draw(t, "hotRowRise")) * 7 * time.Millisecond
		quietLatency := time.Duration(rapid.IntRange(1, 200).Draw(t, "quietLatency")) * time.Millisecond
		quiet := newLoadResult(quietLatency, quietLatency)
		busy := newLoadResult(quietLatency+rise, quietLatency+hotRowRise)
		rises := Options{}.compareCustomerLatencies(quiet, busy)
		isViolation := max(rise, hotRowRise) >= checker.DefaultMaxCustomerWait

		part := &ScorecardPart{LatencyRises: rises, LockWaits: &checker.Report{}}
		for command, err := range map[string]error{
			"run":          (&Report{LatencyRises: rises}).Err(),
			"corpus":       CorpusReport{{LatencyRises: rises}}.Err(),
			"large-change": (&LargeChangeReport{Steps: []LargeStep{{LatencyRises: rises}}}).getLatencyError(),
			"scorecard":    (&ScorecardReport{Groups: []*ScorecardGroup{{Parts: []*ScorecardPart{part}}}}).Err(),
		} {
			assert.Equal(t, isViolation, err != nil, "%s returned %v", command, err)
		}
		assert.Equal(t, isViolation, hasBacklog(busy, quiet))
	})
}

func TestStalledHotRowIsABacklog(t *testing.T) {
	t.Parallel()
	quiet := newLoadResult(time.Millisecond, time.Millisecond)
	assert.True(t, hasBacklog(workload.LoadResult{Latency: quiet.Latency}, quiet))
}

func TestScorecardFailsOnCustomersErrorsExceptSerializationFailures(t *testing.T) {
	t.Parallel()
	part := ScorecardPart{Name: partLarge, LockWaits: &checker.Report{}}
	part.Customers.ErrorCounts = map[string]int64{"40001": 9, workload.ErrorCodeConnection: 2}
	assert.EqualError(t, part.getCustomerError(), "large: customers had the errors connection: 2")
}
