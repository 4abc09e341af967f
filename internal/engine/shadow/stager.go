package shadow

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/semaphore"

	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/cluster/primaryload"
	"github.com/pgland/pgland/internal/engine/landing"
	"github.com/pgland/pgland/model"
)

const (
	// lockRetryDelay keeps failed lock requests to a small share of customers' time.
	lockRetryDelay  = 200 * time.Millisecond
	cleanupInterval = 500 * time.Millisecond
	closeTimeout    = 2 * time.Second
	// maxCopyingJobs limits the jobs that do bulk work at once.
	maxCopyingJobs = 3
)

// Options has a Stager's configuration and dependencies.
type Options struct {
	Config         Config
	Pool           *primary.Pool
	Lander         *landing.Lander
	Load           *primaryload.Monitor
	ValidateEffect func(model.Effect) error
	Logger         *slog.Logger
	// Compare rehearses a request on a new branch, with an Assessor that must compare. It
	// returns the restriction, or the rehearsal's own refusal or error.
	Compare func(context.Context, landing.Request) error
}

// Stager runs the shadow landings on one primary, and removes the
// objects of every job that has ended, whichever server started it.
type Stager struct {
	Options
	tasks sync.WaitGroup
	// lifetime ends the tasks that outlast a landing.
	lifetime    context.Context
	startedAt   time.Time
	claims      tableClaims
	remoteApply remoteApplyUse
	copySlots   *semaphore.Weighted
	wake        chan struct{}
	// detached wakes the second step of the cleanup.
	detached chan struct{}
	// swapped wakes the analysis of swapped tables.
	swapped      chan struct{}
	rewriteSlots *semaphore.Weighted
	// runningRewrites has keys of the type rewrite.
	runningRewrites sync.Map
	// adjustLimits and afterPass are nil except in tests.
	adjustLimits func(*sizeLimits)
	afterPass    func()
}

// Start returns a Stager that works until ctx ends. The caller then calls Wait.
func Start(ctx context.Context, options Options) *Stager {
	s := &Stager{Options: options, lifetime: ctx, copySlots: semaphore.NewWeighted(maxCopyingJobs), wake: make(chan struct{}, 1), detached: make(chan struct{}, 1)}
	s.startedAt = time.Now()
	s.swapped = make(chan struct{}, 1)
	s.rewriteSlots = semaphore.NewWeighted(maxRewritingTables)
	s.tasks.Go(func() { s.repeatCleanup(ctx, s.swapped, needsAnalysisSQL, s.analyzeTables) })
	s.tasks.Go(func() { s.repeatCleanup(ctx, s.wake, isAttachedSQL, s.detachJob) })
	// Freeing large files is slow, and must not delay the removal of another job's triggers.
	s.tasks.Go(func() { s.repeatCleanup(ctx, s.detached, canDropSQL, s.dropJob) })
	s.tasks.Go(func() { s.recordStandbys(ctx) })
	return s
}

// Wait returns when the background tasks have ended. No landing may be open.
func (s *Stager) Wait() { s.tasks.Wait() }

func (s *Stager) wakeCleanup() {
	sendSignal(s.swapped)
	sendSignal(s.wake)
}

func sendSignal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// openControl opens a service session, which counts as a landing's because customers
// can wait for it. A synchronous commit would hold its locks for a standby's delay.
func (s *Stager) openControl(ctx context.Context) (*pgx.Conn, error) {
	control, err := s.Pool.OpenSession(ctx, landing.ApplicationName)
	if err != nil {
		return nil, err
	}
	if _, err := control.Exec(ctx, `SET synchronous_commit = off; SET statement_timeout = 0`); err != nil {
		return nil, errors.Join(err, control.Close(ctx))
	}
	return control, nil
}
