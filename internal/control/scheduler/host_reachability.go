package scheduler

import (
	"context"
	"errors"
	"time"

	"github.com/pgland/pgland/internal/branch/hostapi"
)

const (
	hostProbeInterval = 3 * time.Second
	// handoverDuration is how long a server claims no rehearsal after it has released its own.
	handoverDuration = 5 * pollInterval
)

// handOverUnservedRehearsals offers this server's rehearsals to the others for as long as it reaches
// none of the ready branch hosts. It claims those that remain again, so their progress names the cause.
func (s *Scheduler) handOverUnservedRehearsals(ctx context.Context) {
	reachedAt := time.Now()
	s.repeat(ctx, "reach a branch host", hostProbeInterval, nil, func(ctx context.Context) error {
		err := s.Fleet.ProbeHosts(ctx)
		if err == nil {
			reachedAt = time.Now()
		}
		// A host that has died stays ready until its heartbeat times out.
		if time.Since(reachedAt) <= hostapi.HeartbeatTimeout+hostProbeInterval {
			return nil
		}
		s.rehearsals.pauseClaims(handoverDuration)
		leases := s.rehearsals.listLeases()
		s.rehearsals.cancel(leases)
		return errors.Join(err, s.Store.ReleaseLeases(ctx, leases))
	})
}
