package primary

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/pgland/pgland/internal/base/clock"
)

const (
	// SilenceTimeout is how long a standby may acknowledge nothing while it is behind.
	SilenceTimeout      = time.Second
	silencePollInterval = 10 * time.Millisecond
)

// ProbeQuorum is [Pool.CheckQuorum] without the standbys that are connected but
// silent. The primary lists a partitioned or paused one until wal_sender_timeout.
// The call takes SilenceTimeout if there is such a standby.
func (p *Pool) ProbeQuorum(ctx context.Context) (Quorum, error) {
	first, err := p.GetQuorum(ctx)
	quorum := first
	deadline := time.Now().Add(SilenceTimeout)
	for err == nil && slices.ContainsFunc(quorum.Standbys, first.isSilentSince) && time.Now().Before(deadline) {
		if quorum.awaitsProbe(first.FlushLSN) {
			p.requestReceiverProbes()
		}
		_ = clock.Sleep(ctx, silencePollInterval) // The query reports the end of ctx.
		quorum, err = p.GetQuorum(ctx)
	}
	if err != nil {
		return quorum, err
	}
	return quorum.CheckProgress(first)
}

// isSilentSince reports whether standby was behind in q, and has acknowledged nothing since.
func (q Quorum) isSilentSince(standby Standby) bool {
	return standby.FlushLSN < q.FlushLSN && slices.ContainsFunc(q.Standbys, func(earlier Standby) bool {
		return earlier.Name == standby.Name && earlier.FlushLSN == standby.FlushLSN
	})
}

// CheckProgress returns q without the standbys that have been silent since earlier, and the result of its Check.
// earlier is SilenceTimeout older than q, or the zero Quorum.
func (q Quorum) CheckProgress(earlier Quorum) (Quorum, error) {
	connectedCount := len(q.Standbys)
	q.Standbys = slices.DeleteFunc(slices.Clone(q.Standbys), earlier.isSilentSince)
	err := q.Check()
	if err != nil && len(q.Standbys) < connectedCount {
		err = fmt.Errorf("%w, not counting %d that acknowledged nothing for %s", err, connectedCount-len(q.Standbys), SilenceTimeout)
	}
	return q, err
}
