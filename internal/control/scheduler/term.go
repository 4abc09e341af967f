package scheduler

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/cluster/primaryload"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/fence"
	"github.com/pgland/pgland/internal/engine/landing"
	"github.com/pgland/pgland/internal/engine/shadow"
	"github.com/pgland/pgland/internal/sql/footprint"
)

const (
	// maxLandingJobs is the number of proposals that wait for admission or land
	// at once. Later requests stay in the database, in order.
	maxLandingJobs      = 256
	maintenanceInterval = time.Second
	dumpMembersInterval = 10 * time.Second
	// minPreparationInterval limits the logins for a role whose sessions cannot be opened or kept.
	minPreparationInterval = 50 * time.Millisecond
)

// term is a period in which this server is the leader on one primary.
type term struct {
	*Scheduler
	fences          *fence.Runner
	lander          *landing.Lander
	stager          *shadow.Stager
	watches         *watchRegistry
	viewMaintainers viewMaintainerRegistry
	connections     connectionSlots
	admission       *admissionQueue[*footprint.Footprint]
	// runningCleanups has the IDs of the schema steps whose cleanup is running.
	runningCleanups sync.Map

	done   <-chan struct{}
	cancel context.CancelFunc
	tasks  sync.WaitGroup
}

func (s *Scheduler) startTerm(ctx context.Context) (*term, error) {
	if err := s.Store.TerminateLandingSessions(ctx, s.serverID); err != nil {
		return nil, err
	}
	connections, err := s.loadConnectionSlots(ctx)
	if err != nil {
		return nil, err
	}
	ctx, cancel, err := s.Pool.WatchPrimary(ctx)
	if err != nil {
		return nil, err
	}
	t := &term{
		Scheduler: s, connections: connections, done: ctx.Done(), cancel: cancel, viewMaintainers: viewMaintainerRegistry{entries: map[string]*viewMaintainerEntry{}},
		watches: newWatchRegistry(s.Store, s.index), admission: &admissionQueue[*footprint.Footprint]{capacity: s.Config.MaxLandings},
	}
	t.fences = fence.NewRunner(fence.Options{Limits: s.Config.getLandingLimits(), Database: s.Pool, Load: t.load, ObserveFence: s.metrics.startFenceTimer})
	t.lander = landing.NewLander(landing.Options{
		Fences: t.fences, Pool: s.Pool, Index: s.index, Clock: s.clock, ValidateEffect: s.Effects.ValidateEffect, Load: s.load,
		Arming: landing.ArmingPolicy{DisarmTimeout: s.Config.DisarmTimeout.Duration(), MinTransactionRate: float64(s.Config.DisarmMinRate)},
	})
	t.stager = shadow.Start(ctx, shadow.Options{
		Config: s.Config.Shadow, Compare: s.compareShadow, Pool: s.Pool, Lander: t.lander, Load: s.load, ValidateEffect: s.Effects.ValidateEffect, Logger: s.Logger,
	})
	s.Logger.Info("this server is the leader")
	s.metrics.isLeader.Set(1)
	s.isLeader.Store(true)
	t.tasks.Go(func() { t.runFeed(ctx) })
	t.tasks.Go(func() { t.prepareSessions(ctx) })
	t.tasks.Go(func() {
		rehearsed, unsubscribe := s.Store.Subscribe(store.SignalLandingWork)
		defer unsubscribe()
		s.repeat(ctx, "watch open rehearsals", pollInterval, rehearsed, t.watches.refresh)
	})
	t.tasks.Go(func() { s.repeat(ctx, "observe the gate's holders", pollInterval, nil, t.lander.ObserveGate) })
	t.tasks.Go(func() { s.repeat(ctx, "keep the results of scans", pollInterval, nil, t.refreshViewMaintainers) })
	t.tasks.Go(func() { s.repeat(ctx, "summarize finished proposals", time.Minute, nil, t.Store.SummarizeSearchBlocks) })
	t.tasks.Go(func() { s.repeat(ctx, "forget finished erasures", maintenanceInterval, nil, t.Store.ForgetErasures) })
	t.tasks.Go(func() {
		s.repeat(ctx, "start and suspend held landings", pollInterval, nil, func(ctx context.Context) error {
			return s.Store.RecheckLandings(ctx, s.Config.RehearsedTimeout.Duration())
		})
	})
	t.tasks.Go(func() { s.repeat(ctx, "expire and clean up", maintenanceInterval, nil, t.maintain) })
	t.tasks.Go(func() {
		s.repeat(ctx, "clean up refused schema steps", maintenanceInterval, nil, t.cleanUpRefusedSteps)
	})
	t.tasks.Go(func() { s.repeat(ctx, "update the dump role", dumpMembersInterval, nil, s.Store.UpdateDumpMembers) })
	t.tasks.Go(func() {
		_ = s.load.Observe(ctx, true) // After an error, every landing waits.
		s.runQueue(ctx, jobQueue{
			name: "landing", signal: store.SignalLandingWork, workers: &s.landings, maxWorkers: maxLandingJobs,
			claim: func(ctx context.Context, activeIDs []string, limit int) ([]store.Job, error) {
				return s.Store.ClaimLandings(ctx, s.serverID, activeIDs, limit)
			},
			work: t.dispatchLanding,
		})
	})
	return t, nil
}

// prepareSessions runs until ctx ends. A landing repeats what failed here, and reports the error.
func (t *term) prepareSessions(ctx context.Context) {
	submitted, unsubscribe := t.Store.Subscribe(store.SignalRehearsalWork)
	defer unsubscribe()
	_ = t.lander.Preconnect(ctx)
	for clock.Sleep(ctx, minPreparationInterval) == nil {
		select {
		case <-ctx.Done():
		case <-submitted:
			_ = t.lander.PrepareForSubmission(ctx)
		}
	}
}

func (t *term) hasEnded() bool {
	select {
	case <-t.done:
		return true
	default:
		return false
	}
}

// stop ends the term and waits for its tasks. It does nothing if t is nil.
func (t *term) stop() {
	if t == nil {
		return
	}
	t.cancel()
	t.tasks.Wait()
	t.stager.Wait()
	t.watches.close()
	t.lander.Close()
	t.fences.Close()
	t.metrics.isLeader.Set(0)
	t.isLeader.Store(false)
	t.Logger.Info("this server's term as the leader has ended")
}

// waitForDatabase returns when a commit can be expected to reach a majority, and
// the primary's disk to answer. An attempt that blocks customers also needs CPU time there.
func (j *landingJob) waitForDatabase(ctx context.Context, lease store.Lease, class attemptClass) error {
	work := primaryload.Work{BlocksCustomers: class != attemptUncontended, Duration: execution.SumDurations(j.newest.evidence.Durations)}
	for reported := ""; ; {
		problem := j.load.FindWaitReason(work)
		if problem == "" {
			return nil
		}
		if problem != reported {
			if err := j.Store.Update(ctx, lease, store.Update{Progress: "waiting: " + problem}); err != nil {
				return err
			}
			reported = problem
		}
		if err := clock.Sleep(ctx, primaryload.SampleInterval/4); err != nil {
			return err
		}
	}
}

func (t *term) maintain(ctx context.Context) error {
	expiredIDs, err := t.Store.ExpireProposals(ctx)
	if err != nil {
		return err
	}
	for _, id := range expiredIDs {
		t.Logger.Info("proposal refused", "proposal", id, "reason", "expired")
	}
	return errors.Join(t.Store.DeleteGarbage(ctx), t.Store.ExpireValues(ctx, t.Config.ValueRetention.Duration()))
}
