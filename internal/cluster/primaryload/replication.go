package primaryload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/cluster/primary"
)

// ErrReplicationLag means that no recent sample shows a majority of the nodes following the primary.
var ErrReplicationLag = errors.New("a majority of the database nodes lags or does not answer")

// recordReplication advances replicatedAt to the newest sample whose WAL a majority has flushed.
func (h *History) recordReplication() {
	majorityLSN := h.getLastSample().Quorum.MajorityLSN
	for _, sample := range slices.Backward(h.samples) {
		if !sample.TakenAt.After(h.replicatedAt) {
			return
		}
		if sample.Quorum.FlushLSN <= majorityLSN {
			h.replicatedAt = sample.TakenAt
		}
	}
}

// checkReplication returns ErrReplicationLag unless a majority has the WAL that the primary had flushed
// MaxReplicationLag before now. Samples cannot show a shorter lag than primary.SilenceTimeout reliably.
func (h *History) checkReplication(now time.Time, limits Limits) error {
	maxAge := max(limits.MaxReplicationLag, primary.SilenceTimeout)
	if h.getLastSample().Quorum.ClusterSize == 1 || now.Sub(h.replicatedAt) <= maxAge {
		return nil
	}
	return fmt.Errorf("%w: it has not acknowledged the WAL from %s ago", ErrReplicationLag, maxAge)
}

// WaitForReplication precedes a fence. It returns nil when the majority's lag is within its limit,
// and ErrReplicationLag when the majority has acknowledged nothing for primary.SilenceTimeout.
func (m *Monitor) WaitForReplication(ctx context.Context) error {
	var majorityLSN primary.LSN
	advancedAt := time.Now()
	for {
		history := m.getHistory()
		if current := history.getLastSample().Quorum.MajorityLSN; current > majorityLSN {
			majorityLSN, advancedAt = current, time.Now()
		}
		err := history.checkReplication(time.Now(), m.limits)
		if err == nil || time.Since(advancedAt) > primary.SilenceTimeout {
			return err
		}
		if err := clock.Sleep(ctx, drainPollInterval); err != nil {
			return err
		}
	}
}

// CheckReplication precedes a commit, and returns ErrReplicationLag if that must not happen. It allows
// for the time until the next sample, so that a fence after WaitForReplication seldom fails.
func (m *Monitor) CheckReplication() error {
	return m.getHistory().checkReplication(time.Now().Add(-SampleInterval), m.limits)
}
