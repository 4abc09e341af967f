package host

import (
	"context"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/pgland/pgland/internal/branch/hostapi"
	"github.com/pgland/pgland/internal/branch/wal"
)

// The causes of a drop, which label pgland_branch_drops_total.
const (
	causeClosed    = "closed"
	causeLease     = "lease"
	causeIdle      = "idle"
	causeLifetime  = "lifetime"
	causeDisk      = "disk"
	causeCrash     = "crash"
	causeAbandoned = "abandoned"
	causeShutdown  = "shutdown"
)

const maxReservationWait = time.Second

// branch is an open branch.
type branch struct {
	id, principal string
	server        *server
	point         wal.Point
	rollsBack     bool
	// baseline is nil unless the request had HasBaseline.
	baseline *server
	// lifetime ends when the branch is dropped, which closes its tunnels.
	lifetime context.Context
	end      context.CancelFunc

	// The remaining fields are guarded by branchSet.mutex.
	openedAt, renewedAt time.Time
	// idleSince is when the last connection ended.
	idleSince       time.Time
	connectionCount int
	// hasTask exempts the branch from its lease and from the idle timeout.
	hasTask bool
}

// branchSet holds the branches of a host, and counts those being opened.
type branchSet struct {
	config       Config
	servers      *serverPool
	metrics      *metrics
	logger       *slog.Logger
	runningTasks sync.WaitGroup

	mutex    sync.Mutex
	branches map[string]*branch
	// dropReasons explains recent drops to clients that ask afterwards.
	dropReasons     map[string]string
	count           int
	principalCounts map[string]int
	isClosed        bool
	// released is closed and replaced when count falls.
	released chan struct{}
}

func newBranchSet(config Config, servers *serverPool, metrics *metrics, logger *slog.Logger) *branchSet {
	return &branchSet{
		config: config, servers: servers, metrics: metrics, logger: logger,
		branches: map[string]*branch{}, dropReasons: map[string]string{}, principalCounts: map[string]int{}, released: make(chan struct{}),
	}
}

func (s *branchSet) getCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.count
}

// waitAndReserve is reserve, except that it waits up to maxReservationWait at a limit while other requests of
// principal are in progress. Those of a burst end within milliseconds of each other, whereas a client's retries back off.
func (s *branchSet) waitAndReserve(ctx context.Context, principal string) error {
	ctx, cancel := context.WithTimeout(ctx, maxReservationWait)
	defer cancel()
	for {
		released, hasPendingRequest := s.getPendingState(principal)
		err := s.reserve(principal)
		if err == nil || !hasPendingRequest {
			return err
		}
		select {
		case <-released:
		case <-ctx.Done():
			return err
		}
	}
}

func (s *branchSet) getPendingState(principal string) (released <-chan struct{}, hasPendingRequest bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	pendingCount := s.principalCounts[principal]
	for _, current := range s.branches {
		if current.principal == principal {
			pendingCount--
		}
	}
	return s.released, pendingCount > 0
}

// reserve counts a branch that is about to be opened. The caller then calls
// add or cancelReservation.
func (s *branchSet) reserve(principal string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.count >= s.config.MaxBranchCount {
		return hostapi.NewError(http.StatusServiceUnavailable, "the host is full: it has max_branch_count (%d) branches", s.config.MaxBranchCount)
	}
	if s.principalCounts[principal] >= s.config.MaxBranchCountPerPrincipal {
		return hostapi.NewError(http.StatusServiceUnavailable, "principal %q has max_branch_count_per_principal (%d) branches",
			principal, s.config.MaxBranchCountPerPrincipal)
	}
	s.count++
	s.principalCounts[principal]++
	return nil
}

func (s *branchSet) cancelReservation(principal string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.count--
	close(s.released)
	s.released = make(chan struct{})
	if s.principalCounts[principal]--; s.principalCounts[principal] == 0 {
		delete(s.principalCounts, principal)
	}
}

func (s *branchSet) add(added *branch) {
	s.mutex.Lock()
	now := time.Now()
	added.lifetime, added.end = context.WithCancel(context.Background())
	added.openedAt, added.renewedAt, added.idleSince = now, now, now
	s.branches[added.id] = added
	isClosed := s.isClosed
	s.mutex.Unlock()
	if isClosed {
		s.close()
	}
}

// list returns a copy of each branch.
func (s *branchSet) list() []branch {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	branches := make([]branch, 0, len(s.branches))
	for _, current := range s.branches {
		branches = append(branches, *current)
	}
	return branches
}

// find requires the mutex.
func (s *branchSet) find(id string) (*branch, error) {
	if found := s.branches[id]; found != nil {
		return found, nil
	}
	if reason, isKnown := s.dropReasons[id]; isKnown {
		return nil, hostapi.NewError(http.StatusGone, "%s", reason)
	}
	return nil, hostapi.NewError(http.StatusGone, "the host has no such branch")
}

func (s *branchSet) renewLease(id string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	found, err := s.find(id)
	if err == nil {
		found.renewedAt = time.Now()
	}
	return err
}

// connect opens a socket to a branch's server. The caller closes it and calls release.
func (s *branchSet) connect(ctx context.Context, id string, isBaseline bool) (_ net.Conn, release func(), err error) {
	// The mutex keeps the server from being destroyed. A Unix socket connects without waiting.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	found, err := s.find(id)
	if err != nil {
		return nil, nil, err
	}
	target := found.server
	if isBaseline {
		target = found.baseline
	}
	if target == nil {
		return nil, nil, hostapi.NewError(http.StatusUnprocessableEntity, "the branch was opened without has_baseline")
	}
	connection, err := target.Dial(ctx)
	if err != nil {
		return nil, nil, err
	}
	found.connectionCount++
	stopWatching := context.AfterFunc(found.lifetime, func() { _ = connection.Close() })
	return connection, func() {
		stopWatching()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		found.connectionCount--
		found.idleSince = time.Now()
	}, nil
}

// drop ends a branch, if it exists.
func (s *branchSet) drop(id, cause, reason string) {
	s.mutex.Lock()
	dropped := s.branches[id]
	delete(s.branches, id)
	if dropped != nil && cause != causeClosed {
		s.logger.Warn("dropping a branch", "principal", dropped.principal, "reason", reason)
		s.dropReasons[id] = reason
		time.AfterFunc(s.config.LeaseDuration.Duration()+time.Minute, func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			delete(s.dropReasons, id)
		})
	}
	s.mutex.Unlock()
	if dropped == nil {
		return
	}
	dropped.end()
	if cause == causeClosed && dropped.rollsBack {
		s.servers.recycle(context.Background(), dropped.server)
	} else {
		s.servers.discard(dropped.server)
	}
	if dropped.baseline != nil {
		dropped.baseline.destroy()
	}
	s.cancelReservation(dropped.principal)
	s.metrics.drops.WithLabelValues(cause).Inc()
}

func (s *branchSet) waitUntilEmpty(ctx context.Context) {
	for s.getCount() > 0 && ctx.Err() == nil {
		time.Sleep(statusPollInterval)
	}
}

// close drops every branch, and any that is added later.
func (s *branchSet) close() {
	s.mutex.Lock()
	s.isClosed = true
	ids := slices.Collect(maps.Keys(s.branches))
	s.mutex.Unlock()
	for _, id := range ids {
		s.drop(id, causeShutdown, "the host is shutting down")
	}
}
