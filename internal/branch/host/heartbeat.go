package host

import (
	"context"
	"net"
	"slices"
	"time"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/branch/hostapi"
	"github.com/pgland/pgland/internal/branch/replica"
	"github.com/pgland/pgland/internal/branch/storage"
	"github.com/pgland/pgland/model"
)

const (
	// statusPollInterval is how soon a change of state is registered.
	statusPollInterval = 50 * time.Millisecond
	registryTimeout    = 3 * time.Second
	// directHostCount hosts receive WAL from the primary, and each host sends it
	// to peerFanOut others. 21 hosts need three levels. Each stream costs a busy
	// primary about 3% of its CPU time.
	directHostCount = 1
	peerFanOut      = 4
)

func (h *host) getStatus() model.BranchHost {
	replicaStatus := h.replica.GetStatus()
	status := model.BranchHost{
		Name: h.config.Name, URL: h.url, Storage: h.storage.GetKind(),
		State: replicaStatus.State, Detail: replicaStatus.Detail, Upstream: replicaStatus.Upstream, Snapshot: replicaStatus.Snapshot,
		BranchCount: h.branches.getCount(), MaxBranchCount: h.config.MaxBranchCount,
	}
	status.FreeBytes, _ = storage.GetFreeBytes(h.config.DataDirectory) // After an error, the host is full.
	if err := h.checkFreeSpace(); err != nil && status.State == model.BranchHostReady {
		status.Detail = err.Error()
	}
	if h.isStopping.Load() {
		status.State, status.Detail = model.BranchHostDraining, "shutting down"
	}
	return status
}

// sendHeartbeats keeps the host registered until ctx ends, then unregisters it.
func (h *host) sendHeartbeats(ctx context.Context) {
	var sent hostapi.Registration
	var sentAt time.Time
	var lastFailure string
	for ctx.Err() == nil {
		if status := h.getStatus(); status.State != sent.State || time.Since(sentAt) >= hostapi.HeartbeatInterval {
			sent, sentAt = hostapi.Registration{BranchHost: status, TokenSeed: h.tokenSeed}, time.Now()
			err := h.sendHeartbeat(ctx, sent)
			h.isRegistered.Store(err == nil && status.State == model.BranchHostReady)
			if err == nil {
				lastFailure = ""
			} else if err.Error() != lastFailure && ctx.Err() == nil {
				lastFailure = err.Error()
				h.logger.Warn("heartbeat failed", "error", err)
			}
		}
		_ = clock.Sleep(ctx, statusPollInterval)
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	if err := hostapi.Unregister(ctx, h.pool, sent); err != nil {
		h.logger.Warn("cannot unregister; the host will be listed as offline", "error", err)
	}
}

func (h *host) sendHeartbeat(ctx context.Context, registration hostapi.Registration) error {
	ctx, cancel := context.WithTimeout(ctx, registryTimeout)
	defer cancel()
	if h.token.Load() == nil { // It must be known before the row is visible.
		token, err := hostapi.DeriveToken(ctx, h.pool, h.tokenSeed)
		if err != nil {
			return err
		}
		h.token.Store(&token)
	}
	if err := hostapi.Register(ctx, h.pool, registration); err != nil {
		return err
	}
	hosts, err := hostapi.ListRegistrations(ctx, h.pool)
	if err != nil {
		return err
	}
	if index := slices.IndexFunc(hosts, func(other hostapi.Registration) bool { return other.Name == h.config.Name }); index >= 0 {
		h.isDraining.Store(hosts[index].IsDraining)
		h.token.Store(&hosts[index].Token) // The key from which it is derived can change.
	}
	upstream := chooseUpstream(hosts, h.config.Name)
	if upstream == nil {
		h.peer.Store(nil)
		return nil
	}
	config, err := hostapi.NewTunnelConfig(upstream.Name, func(ctx context.Context) (net.Conn, error) {
		return h.client.Dial(ctx, *upstream, "/v1/wal")
	})
	if err == nil {
		h.peer.Store(&replica.Peer{Name: upstream.Name, Config: &config.Config})
	}
	return err
}

// chooseUpstream returns the parent of the host called name in the tree of ready
// hosts, or nil for the primary. hosts is ordered by name. A parent precedes its
// children, so hosts with different views of the registry cannot form a cycle.
func chooseUpstream(hosts []hostapi.Registration, name string) *hostapi.Registration {
	var predecessors []*hostapi.Registration
	for index, other := range hosts {
		if other.Name == name {
			if len(predecessors) < directHostCount {
				return nil
			}
			return predecessors[(len(predecessors)-directHostCount)/peerFanOut]
		}
		if other.State == model.BranchHostReady {
			predecessors = append(predecessors, &hosts[index])
		}
	}
	return nil
}
