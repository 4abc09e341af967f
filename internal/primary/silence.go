package primary

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/pgland/pgland/internal/clock"
)

const (
	// silenceTimeout is how long a standby may acknowledge nothing while it is behind.
	silenceTimeout      = time.Second
	silencePollInterval = 10 * time.Millisecond
)

// ProbeQuorum is [Pool.CheckQuorum] without the standbys that are connected but
// silent. The primary lists a partitioned or paused one until wal_sender_timeout.
// The call takes silenceTimeout if there is such a standby.
func (p *Pool) ProbeQuorum(ctx context.Context) (Quorum, error) {
	first, err := p.GetQuorum(ctx)
	isSilent := func(standby Standby) bool {
		return standby.FlushLSN < first.FlushLSN && slices.ContainsFunc(first.Standbys, func(earlier Standby) bool {
			return earlier.Name == standby.Name && earlier.FlushLSN == standby.FlushLSN
		})
	}
	quorum := first
	deadline := time.Now().Add(silenceTimeout)
	for err == nil && slices.ContainsFunc(quorum.Standbys, isSilent) && time.Now().Before(deadline) {
		_ = clock.Sleep(ctx, silencePollInterval) // The query reports the end of ctx.
		quorum, err = p.GetQuorum(ctx)
	}
	if err != nil {
		return quorum, err
	}
	connectedCount := len(quorum.Standbys)
	quorum.Standbys = slices.DeleteFunc(slices.Clone(quorum.Standbys), isSilent)
	err = quorum.Check()
	if err != nil && len(quorum.Standbys) < connectedCount {
		err = fmt.Errorf("%w, not counting %d that acknowledged nothing for %s", err, connectedCount-len(quorum.Standbys), silenceTimeout)
	}
	return quorum, err
}
