package workload

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// Outcome is what a customer knows about one of its transactions.
type Outcome string

const (
	// OutcomeAcknowledged means that COMMIT returned with no error and no warning.
	OutcomeAcknowledged Outcome = "acknowledged"
	// OutcomeFailed means that the transaction certainly did not commit.
	OutcomeFailed Outcome = "failed"
	// OutcomeUnknown means that COMMIT was sent and that the connection was then
	// lost, or that it returned a warning, as a cancelled synchronous commit does.
	OutcomeUnknown Outcome = "unknown"
)

// ErrorCodeConnection stands in for a SQLSTATE when the server sent none.
const ErrorCodeConnection = "connection"

// Transaction is the record of one customer transaction.
type Transaction struct {
	Kind    string  `json:"kind"`
	Outcome Outcome `json:"outcome"`
	// IsSynchronous is false for the hot row's writers, which commit with
	// synchronous_commit=off. A failover may lose their acknowledged commits.
	IsSynchronous bool `json:"synchronous"`
	// TransactionID is the 64-bit ID, or 0 if the client never received it. A new
	// primary reuses the IDs of transactions that it never received.
	TransactionID uint64 `json:"transaction_id,omitempty"`
	// Tag is unique, also across failovers. A synchronous transaction writes it
	// to ledger.tag in at least one row.
	Tag int64 `json:"tag"`
	// Server is the address of the database node, and BackendPID its process.
	Server     string `json:"server,omitempty"`
	BackendPID uint32 `json:"backend_pid,omitempty"`
	// ErrorCode is the SQLSTATE of the error or warning, or ErrorCodeConnection.
	ErrorCode     string `json:"error_code,omitempty"`
	RowWriteCount int64  `json:"row_write_count"`
	// HotRowAmount is what the transaction adds to the hot row's balance.
	HotRowAmount int64 `json:"hot_row_amount,omitempty"`

	ScheduledAt time.Time `json:"scheduled_at"`
	StartedAt   time.Time `json:"started_at"`
	EndedAt     time.Time `json:"ended_at"`
}

// IsDeliberatelySlow reports whether t is one of the one-second write transactions.
func (t *Transaction) IsDeliberatelySlow() bool { return t.Kind == slowKind.name }

// LoadResult summarizes an interval of a load.
type LoadResult struct {
	DurationSeconds float64 `json:"duration_s"`
	// TargetRate is in row writes per second.
	TargetRate float64 `json:"target_rate"`
	// RowWriteCount and HotRowWriteCount count acknowledged writes. The first
	// includes the second.
	RowWriteCount    int64 `json:"row_write_count"`
	HotRowWriteCount int64 `json:"hot_row_write_count"`

	AcknowledgedCount int64 `json:"acknowledged_count"`
	FailedCount       int64 `json:"failed_count"`
	UnknownCount      int64 `json:"unknown_count"`
	// SkippedCount is the number of transactions that were never sent because
	// they were overdue by more than LoadOptions.MaxBacklog.
	SkippedCount int64 `json:"skipped_count"`
	// ErrorCounts has the keys of Transaction.ErrorCode.
	ErrorCounts map[string]int64 `json:"error_counts"`

	// Latency runs from the scheduled time to the acknowledgement. It covers
	// neither the hot row's writers nor the one-second transactions.
	Latency       Histogram `json:"latency"`
	HotRowLatency Histogram `json:"hot_row_latency"`

	// Recoveries covers the whole load. Only [Load.Stop] sets it.
	Recoveries []RateRecovery `json:"recoveries,omitempty"`
}

func newLoadResult(targetRate float64) LoadResult {
	return LoadResult{TargetRate: targetRate, ErrorCounts: map[string]int64{}}
}

// GetRate returns the acknowledged row writes per second.
func (r *LoadResult) GetRate() float64 {
	return float64(r.RowWriteCount) / max(r.DurationSeconds, 1e-9)
}

// GetHotRowRate returns the acknowledged writes per second to the hot row.
func (r *LoadResult) GetHotRowRate() float64 {
	return float64(r.HotRowWriteCount) / max(r.DurationSeconds, 1e-9)
}

// MergeLoadResults combines the results of loads that ran at the same time.
func MergeLoadResults(results ...LoadResult) LoadResult {
	merged := newLoadResult(0)
	for _, result := range results {
		targetRate, durationSeconds := merged.TargetRate+result.TargetRate, max(merged.DurationSeconds, result.DurationSeconds)
		merged.Append(result)
		merged.TargetRate, merged.DurationSeconds = targetRate, durationSeconds
	}
	return merged
}

// Append adds the next interval of the same load. The receiver may be the zero value.
func (r *LoadResult) Append(next LoadResult) {
	if r.ErrorCounts == nil {
		r.ErrorCounts = map[string]int64{}
	}
	r.TargetRate = next.TargetRate
	r.DurationSeconds += next.DurationSeconds
	r.RowWriteCount += next.RowWriteCount
	r.HotRowWriteCount += next.HotRowWriteCount
	r.AcknowledgedCount += next.AcknowledgedCount
	r.FailedCount += next.FailedCount
	r.UnknownCount += next.UnknownCount
	r.SkippedCount += next.SkippedCount
	for code, count := range next.ErrorCounts {
		r.ErrorCounts[code] += count
	}
	r.Latency.Merge(next.Latency)
	r.HotRowLatency.Merge(next.HotRowLatency)
}

func (r *LoadResult) addTransaction(transaction *Transaction) {
	if transaction.ErrorCode != "" {
		r.ErrorCounts[transaction.ErrorCode]++
	}
	switch transaction.Outcome {
	case OutcomeFailed:
		r.FailedCount++
	case OutcomeUnknown:
		r.UnknownCount++
	case OutcomeAcknowledged:
		r.AcknowledgedCount++
		r.RowWriteCount += transaction.RowWriteCount
		latency := transaction.EndedAt.Sub(transaction.ScheduledAt)
		switch transaction.Kind {
		case hotRowKindName:
			r.HotRowWriteCount++
			r.HotRowLatency.Record(latency)
		case slowKind.name:
		default:
			r.Latency.Record(latency)
		}
	}
}

// String formats the result for a terminal, one figure on each line.
func (r *LoadResult) String() string {
	var errorCounts []string
	for _, code := range slices.Sorted(maps.Keys(r.ErrorCounts)) {
		errorCounts = append(errorCounts, fmt.Sprintf("%s: %d", code, r.ErrorCounts[code]))
	}
	var text strings.Builder
	fmt.Fprintf(&text, `throughput     %.0f of %.0f writes/s for %.1f s, hot row %.0f/s
latency        %s
hot row        %s
transactions   %d acknowledged, %d failed, %d unknown, %d skipped
errors         %s
`, r.GetRate(), r.TargetRate, r.DurationSeconds, r.GetHotRowRate(), r.Latency, r.HotRowLatency,
		r.AcknowledgedCount, r.FailedCount, r.UnknownCount, r.SkippedCount, cmp.Or(strings.Join(errorCounts, ", "), "none"))
	for _, recovery := range r.Recoveries {
		fmt.Fprintln(&text, recovery)
	}
	return text.String()
}
