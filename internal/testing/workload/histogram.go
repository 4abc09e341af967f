package workload

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const maxRecordedDuration = 24 * time.Hour

// Histogram is a distribution of durations with three significant digits. The
// zero value is empty. Its JSON form has percentiles for people and the encoded
// buckets for merging. It is not safe for concurrent use.
type Histogram struct {
	microseconds *hdrhistogram.Histogram
}

func (h *Histogram) getBuckets() *hdrhistogram.Histogram {
	if h.microseconds == nil {
		h.microseconds = hdrhistogram.New(1, maxRecordedDuration.Microseconds(), 3)
	}
	return h.microseconds
}

// Record adds one value.
func (h *Histogram) Record(duration time.Duration) {
	// The only error is a value out of range.
	_ = h.getBuckets().RecordValue(min(max(duration, 0), maxRecordedDuration).Microseconds())
}

// Merge adds all values of other.
func (h *Histogram) Merge(other Histogram) { h.getBuckets().Merge(other.getBuckets()) }

// GetCount returns the number of values.
func (h Histogram) GetCount() int64 { return h.getBuckets().TotalCount() }

// GetMilliseconds returns the value at a percentile between 0 and 100, or 0 if
// the histogram is empty.
func (h Histogram) GetMilliseconds(percentile float64) float64 {
	return float64(h.getBuckets().ValueAtPercentile(percentile)) / 1000
}

// String formats the usual percentiles.
func (h Histogram) String() string {
	if h.GetCount() == 0 {
		return "no samples"
	}
	return fmt.Sprintf("p50 %.1f, p99 %.1f, p99.9 %.1f, max %.1f ms (n=%d)",
		h.GetMilliseconds(50), h.GetMilliseconds(99), h.GetMilliseconds(99.9), h.GetMilliseconds(100), h.GetCount())
}

type histogramJSON struct {
	Count   int64   `json:"count"`
	P50     float64 `json:"p50_ms"`
	P99     float64 `json:"p99_ms"`
	P999    float64 `json:"p999_ms"`
	Max     float64 `json:"max_ms"`
	Buckets string  `json:"hdr"`
}

// MarshalJSON implements json.Marshaler.
func (h Histogram) MarshalJSON() ([]byte, error) {
	buckets, err := h.getBuckets().Encode(hdrhistogram.V2CompressedEncodingCookieBase)
	if err != nil {
		return nil, err
	}
	return json.Marshal(histogramJSON{
		Count: h.GetCount(), P50: h.GetMilliseconds(50), P99: h.GetMilliseconds(99),
		P999: h.GetMilliseconds(99.9), Max: h.GetMilliseconds(100), Buckets: string(buckets),
	})
}

// UnmarshalJSON implements json.Unmarshaler.
func (h *Histogram) UnmarshalJSON(data []byte) error {
	var decoded histogramJSON
	if err := json.Unmarshal(data, &decoded); err != nil {
		return err
	}
	buckets, err := hdrhistogram.Decode([]byte(decoded.Buckets))
	if err != nil {
		return fmt.Errorf("decode the histogram field hdr: %w", err)
	}
	h.microseconds = buckets
	return nil
}
