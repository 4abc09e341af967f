package scheduler

// A rehearsal runs in the process of its branch host, so that it outlives the server that started it.
//
// Invariants:
//
//  1. The host works under the server's lease, and saves the outcome itself. The server, or any
//     other, confirms it. A second save under one lease fails with store.ErrLeaseLost.
//  2. From registrationDelay on, the proposal names the host, and no server claims it while that host is alive.
//  3. The host ends a rehearsal whose lease has ended. It retries nothing: after an error it
//     removes its name, and a server starts again.
//  4. A host that cannot reach the primary cannot save, so the server starts again once that host is silent.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/base/panics"
	"github.com/pgland/pgland/internal/base/version"
	"github.com/pgland/pgland/internal/branch"
	"github.com/pgland/pgland/internal/branch/hostapi"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/control/outbox"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/engine/landing"
	"github.com/pgland/pgland/internal/engine/rehearsal"
)

// registrationDelay spares small rehearsals the registration's write.
const registrationDelay = 500 * time.Millisecond

// hostSilenceInterval is the time between two tests of a running rehearsal's host.
const hostSilenceInterval = time.Second

var errSilentHost = errors.New("has lost contact with the primary")

var getBuildID = sync.OnceValue(func() string { return version.GetVersion() + " " + install.FunctionChecksum })

// hostRequest is the body of a host's task.
type hostRequest struct {
	Rehearsal rehearsalRequest
	Config    Config
	// Effects has only the names and types of the destinations.
	Effects outbox.Config
	Clock   landing.ClockState
}

// hostResponse has the result of [rehearser.rehearseAndSave].
type hostResponse struct {
	Error            string
	NeedsPresentData bool
}

// runOnHost returns the result of [rehearser.rehearseAndSave] in the host of opened.
func (s *Scheduler) runOnHost(ctx context.Context, opened *branch.Branch, request rehearsalRequest) error {
	effects := outbox.Config{Destinations: map[string]outbox.Destination{}}
	for name, destination := range s.Effects.Destinations {
		effects.Destinations[name] = outbox.Destination{Type: destination.Type}
	}
	var response hostResponse
	taskContext, stopTask := context.WithCancelCause(ctx)
	var hostWatch panics.WaitGroup
	defer hostWatch.Wait()
	defer stopTask(nil)
	hostWatch.Go(func() { stopTask(s.waitForSilentHost(taskContext, opened.Host)) })
	err := opened.RunTask(taskContext, hostRequest{Rehearsal: request, Config: s.Config, Effects: effects, Clock: s.clock.ExportState()}, &response)
	_, hasHostAnswered := errors.AsType[*hostapi.Error](err)
	switch {
	case err != nil && errors.Is(context.Cause(taskContext), errSilentHost):
		return context.Cause(taskContext)
	case err != nil && !hasHostAnswered:
		s.waitForHostedRehearsal(ctx, request.Job.Lease)
	case response.NeedsPresentData:
		return errNeedsPresentData
	case response.Error != "":
		return errors.New(response.Error)
	}
	return err
}

// waitForSilentHost returns errSilentHost once the host called hostName is offline, or the error of ctx.
func (s *Scheduler) waitForSilentHost(ctx context.Context, hostName string) error {
	for clock.Sleep(ctx, hostSilenceInterval) == nil {
		// The end of a rehearsal must not close a connection of the pool.
		queryContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), hostSilenceInterval)
		isSilent, err := s.Store.IsHostSilent(queryContext, hostName)
		cancel()
		if err == nil && isSilent {
			return fmt.Errorf("branch host %s %w", hostName, errSilentHost)
		}
	}
	return ctx.Err()
}

// waitForHostedRehearsal returns once no live host runs the rehearsal of lease. A host that this server cannot reach may still complete it.
func (s *Scheduler) waitForHostedRehearsal(ctx context.Context, lease store.Lease) {
	for {
		isHosted, err := retryDuringOutage(ctx, func() (bool, error) { return s.Store.IsRehearsalHosted(ctx, lease) })
		if err != nil || !isHosted || clock.Sleep(ctx, pollInterval) != nil {
			return
		}
	}
}

// hostRunner implements [hostapi.TaskRunner].
type hostRunner struct {
	pool     *primary.Pool
	store    *store.Store
	logger   *slog.Logger
	clock    landing.TransactionClock
	catalogs rehearsal.CatalogCache

	mutex sync.Mutex
	tasks map[*hostapi.Task]runningTask
	// tokenSeed is that of every task.
	tokenSeed string
}

type runningTask struct {
	lease     store.Lease
	startedAt time.Time
	cancel    context.CancelFunc
}

// NewHostRunner returns the part of a branch host that runs rehearsals.
func NewHostRunner(pool *primary.Pool, logger *slog.Logger) hostapi.TaskRunner {
	return &hostRunner{pool: pool, store: store.New(pool, logger), logger: logger, tasks: map[*hostapi.Task]runningTask{}}
}

func (r *hostRunner) GetBuildID() string { return getBuildID() }

func (r *hostRunner) RunTask(ctx context.Context, task *hostapi.Task) (any, error) {
	var request hostRequest
	err := json.Unmarshal(task.Request, &request)
	if err != nil {
		return nil, fmt.Errorf("decode the rehearsal's request: %w", err)
	}
	connConfig, err := request.Rehearsal.Branch.NewConnConfig(task.Dial)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	job := request.Rehearsal.Job
	r.mutex.Lock()
	r.tokenSeed = task.TokenSeed
	r.tasks[task] = runningTask{lease: job.Lease, startedAt: time.Now(), cancel: cancel}
	r.mutex.Unlock()
	defer func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		delete(r.tasks, task)
	}()

	r.clock.ImportState(request.Clock)
	worker := &rehearser{
		Options: Options{Config: request.Config, Pool: r.pool, Store: r.store, Effects: request.Effects, Logger: r.logger},
		clock:   &r.clock, catalogs: &r.catalogs,
	}
	err = panics.Call(func() error { return worker.rehearseAndSave(ctx, request.Rehearsal, connConfig, &task.IdleSession) })
	if recovered := panics.Find(err); recovered != nil {
		err = worker.saveUpdate(ctx, job.Lease, store.Update{Refusal: worker.reportPanic(job, recovered)})
	}
	if err == nil {
		return hostResponse{}, nil
	}
	return hostResponse{Error: err.Error(), NeedsPresentData: errors.Is(err, errNeedsPresentData)}, nil
}

// Run keeps the registration of the long rehearsals and the clock current. It sends no query while there are none.
func (r *hostRunner) Run(ctx context.Context) {
	var observedAt time.Time
	(&Options{Logger: r.logger}).repeat(ctx, "register the running rehearsals", heartbeatInterval, nil, func(ctx context.Context) error {
		// An idle host registers too, because a failover can revive a registration that it has removed.
		tokenSeed, leases := r.detachLongTasks()
		ctx, cancel := context.WithTimeout(ctx, hostapi.HeartbeatTimeout)
		defer cancel()
		lost, err := r.store.RegisterHostedRehearsals(ctx, tokenSeed, leases)
		r.cancelTasks(lost)
		if err == nil && len(leases) > 0 && time.Since(observedAt) >= landing.ClockSampleInterval {
			observedAt = time.Now()
			err = r.clock.Observe(ctx, r.pool)
		}
		return err
	})
}

// detachLongTasks returns the leases of the tasks that have run for registrationDelay.
func (r *hostRunner) detachLongTasks() (tokenSeed string, leases []store.Lease) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for task, running := range r.tasks {
		if time.Since(running.startedAt) >= registrationDelay {
			task.Detach()
			leases = append(leases, running.lease)
		}
	}
	return r.tokenSeed, leases
}

func (r *hostRunner) cancelTasks(leases []store.Lease) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, running := range r.tasks {
		if slices.Contains(leases, running.lease) {
			running.cancel()
		}
	}
}
