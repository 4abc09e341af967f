// Package scheduler moves proposals from submission to verdict.
//
// Every server sends heartbeats, rehearses, and confirms records whose writer
// died. One server, the leader, also runs the change feed, seals and lands.
//
//	queued -> rehearsing -> rehearsed -> sealing -> landing -> landed
//	   ^                                    |
//	   +---------- at most twice -----------+         any open state -> refused
//
// Leadership and leases provide only progress. If two servers both act as the
// leader, each landing is still fenced inside the database, and the fencing
// token and the verdict's primary key admit one of them.
package scheduler

import (
	"context"
	"crypto/rand"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pgland/pgland/internal/base/panics"
	"github.com/pgland/pgland/internal/branch"
	"github.com/pgland/pgland/internal/cluster/changefeed"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/cluster/primaryload"
	"github.com/pgland/pgland/internal/control/outbox"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/engine/landing"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/engine/seal"
)

const (
	heartbeatInterval = 200 * time.Millisecond
	// pollInterval is the delay of work whose signal was lost.
	pollInterval    = 200 * time.Millisecond
	shutdownTimeout = 2 * time.Second
)

// Options has a Scheduler's configuration and dependencies.
type Options struct {
	Config     Config
	ServerName string
	Pool       *primary.Pool
	Store      *store.Store
	Fleet      *branch.Fleet
	Effects    outbox.Config
	// WakeOutbox is called after a verdict is confirmed.
	WakeOutbox func()
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Scheduler is one server's share of the work.
type Scheduler struct {
	rehearser
	serverID   string
	metrics    *metrics
	feed       *changefeed.Feed
	index      *seal.Index
	load       *primaryload.Monitor
	isLeader   atomic.Bool
	rehearsals workerSet
	landings   workerSet
	// seriesRehearsals has a *seriesRehearsal for the ID of each series that this server lands.
	seriesRehearsals sync.Map
	// moveGuards has a *series.MoveGuard for the same IDs. It outlasts a job that fails and is claimed again.
	moveGuards sync.Map
}

// New returns a Scheduler that is not yet running.
func New(options Options) *Scheduler {
	scheduler := &Scheduler{
		rehearser: rehearser{Options: options, clock: &landing.TransactionClock{}, catalogs: &rehearsal.CatalogCache{}},
		serverID:  rand.Text(), metrics: newMetrics(options.Registerer),
	}
	options.Store.OnVerdict = func(outcome string) { scheduler.metrics.verdicts.WithLabelValues(outcome).Inc() }
	scheduler.index = seal.NewIndex(seal.Options{})
	scheduler.feed = changefeed.New(options.Pool, scheduler.index, changefeed.Config{
		ReceiveBufferBytes: options.Config.FeedBufferKilobytes << 10,
		IsLeader:           func(ctx context.Context) (bool, error) { return options.Store.IsLeader(ctx, scheduler.serverID) },
	}, options.Logger, options.Registerer)
	scheduler.index.SetFeed(scheduler.feed)
	scheduler.load = primaryload.NewMonitor(options.Pool, primaryload.Limits{
		MaxReplicationLag: options.Config.MaxReplicationLag.Duration(), MaxSchedulingDelay: options.Config.MaxSchedulingDelay.Duration(),
	})
	return scheduler
}

// Run works until ctx ends, then hands its work to the other servers and returns nil.
func (s *Scheduler) Run(ctx context.Context) error {
	var group sync.WaitGroup
	group.Go(func() { s.sendHeartbeats(ctx) })
	group.Go(func() { s.runRehearsals(ctx) })
	group.Go(func() { s.handOverUnservedRehearsals(ctx) })
	group.Go(func() { s.repeat(ctx, "confirm abandoned records", pollInterval, nil, s.confirmAbandoned) })
	group.Go(func() {
		s.repeat(ctx, "sample transaction IDs", landing.ClockSampleInterval, nil, func(ctx context.Context) error { return s.clock.Observe(ctx, s.Pool) })
	})
	group.Go(func() { s.repeat(ctx, "observe the primary", primaryload.SampleInterval, nil, s.observePrimary) })
	group.Wait()

	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	if err := s.Store.RemoveServer(ctx, s.serverID); err != nil {
		s.Logger.Warn("leases will expire instead of being released", "error", err)
	}
	return nil
}

// sendHeartbeats keeps this server's leases, and runs a term as the leader
// whenever the heartbeats say that it is one.
func (s *Scheduler) sendHeartbeats(ctx context.Context) {
	var current *term
	defer func() { current.stop() }()
	var ledAt, renewedAt time.Time
	var renewedLeases []store.Lease
	s.repeat(ctx, "send a heartbeat", heartbeatInterval, nil, func(ctx context.Context) error {
		heartbeatContext, cancel := context.WithTimeout(ctx, store.LeaderTimeout)
		defer cancel()
		leases := slices.Concat(s.rehearsals.listLeases(), s.landings.listLeases())
		isLeader, lost, err := s.Store.SendHeartbeat(heartbeatContext, store.Heartbeat{
			ServerID: s.serverID, ServerName: s.ServerName, IsFeedStreaming: s.feed.IsStreaming(),
			Leases: leases,
		})
		s.rehearsals.cancel(lost)
		s.landings.cancel(lost)
		if err == nil {
			if len(renewedLeases) > 0 && time.Since(renewedAt) > store.LeaderTimeout {
				_ = s.Store.DiscountCrash(heartbeatContext, renewedLeases) // After a failure, the crash stays counted.
			}
			renewedAt, renewedLeases = time.Now(), leases
		}
		if isLeader && err == nil {
			ledAt = time.Now()
		}
		// One failed heartbeat does not end a term, which would cause a gap in the feed.
		if current != nil && (current.hasEnded() || (err == nil && !isLeader) || time.Since(ledAt) > 2*store.LeaderTimeout) {
			current.stop()
			current = nil
		}
		if current == nil && isLeader && err == nil {
			current, err = s.startTerm(ctx)
		}
		return err
	})
}

func (s *Scheduler) observePrimary(ctx context.Context) error {
	return s.load.Observe(ctx, s.isLeader.Load())
}

func (s *Scheduler) confirmAbandoned(ctx context.Context) error {
	hasVerdict, err := s.Store.ConfirmAbandoned(ctx)
	if hasVerdict {
		s.WakeOutbox()
	}
	return err
}

// repeat calls step now, after each interval and after each wake-up, until ctx
// ends. It logs an error only when it differs from the previous one.
func (s *Options) repeat(ctx context.Context, task string, interval time.Duration, wake <-chan struct{}, step func(context.Context) error) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	var lastMessage string
	for {
		if err := panics.Call(func() error { return step(ctx) }); err == nil {
			lastMessage = ""
		} else if ctx.Err() == nil && err.Error() != lastMessage {
			lastMessage = err.Error()
			s.Logger.Warn("a periodic task failed", "task", task, "error", err)
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		case <-wake:
		}
	}
}
