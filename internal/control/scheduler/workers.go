package scheduler

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/base/failpoint"
	"github.com/pgland/pgland/internal/base/panics"
	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/model"
)

var retryBackoff = clock.Backoff{MinDelay: 4 * time.Millisecond, MaxDelay: 500 * time.Millisecond}

// workerSet tracks the goroutines that work on leased proposals.
type workerSet struct {
	mutex   sync.Mutex
	cancels map[store.Lease]context.CancelFunc
	// pausedUntil is the time before which no job is claimed.
	pausedUntil time.Time
}

func (w *workerSet) pauseClaims(duration time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.pausedUntil = time.Now().Add(duration)
}

func (w *workerSet) isPaused() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return time.Now().Before(w.pausedUntil)
}

func (w *workerSet) listLeases() []store.Lease {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Collect(maps.Keys(w.cancels))
}

func (w *workerSet) cancel(leases []store.Lease) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, lease := range leases {
		if cancel := w.cancels[lease]; cancel != nil {
			cancel()
		}
	}
}

// add registers a worker, and returns its context and the function that removes it.
func (w *workerSet) add(ctx context.Context, lease store.Lease) (context.Context, func()) {
	ctx, cancel := context.WithCancel(ctx)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.cancels == nil {
		w.cancels = map[store.Lease]context.CancelFunc{}
	}
	w.cancels[lease] = cancel
	return ctx, func() {
		cancel()
		w.mutex.Lock()
		defer w.mutex.Unlock()
		delete(w.cancels, lease)
	}
}

// jobQueue describes one kind of work.
type jobQueue struct {
	name       string
	signal     string
	workers    *workerSet
	maxWorkers int
	claim      func(ctx context.Context, activeIDs []string, limit int) ([]store.Job, error)
	// work returns when the lease has ended. After an error the job is claimed again.
	work func(context.Context, store.Job) error
}

// runQueue claims and runs jobs until ctx ends and every worker has returned.
func (s *Scheduler) runQueue(ctx context.Context, queue jobQueue) {
	signalled, unsubscribe := s.Store.Subscribe(queue.signal)
	defer unsubscribe()
	var group sync.WaitGroup
	defer group.Wait()
	s.repeat(ctx, "claim "+queue.name+" jobs", pollInterval, signalled, func(ctx context.Context) error {
		var activeIDs []string
		for _, lease := range queue.workers.listLeases() {
			activeIDs = append(activeIDs, lease.ProposalID)
		}
		limit := queue.maxWorkers - len(activeIDs)
		if limit <= 0 || queue.workers.isPaused() {
			return nil
		}
		jobs, err := queue.claim(ctx, activeIDs, limit)
		for _, job := range jobs {
			failpoint.Inject("scheduler_after_claim")
			jobContext, remove := queue.workers.add(ctx, job.Lease)
			group.Go(func() {
				if err := s.runJob(jobContext, queue, job); err != nil && jobContext.Err() == nil && !errors.Is(err, store.ErrLeaseLost) {
					s.Logger.Warn("a job failed and will be claimed again", "job", queue.name, "proposal", job.ProposalID, "error", sqlstate.RemoveMessage(err))
					_ = clock.Sleep(jobContext, pollInterval)
				}
				remove()
				s.Store.Wake(queue.signal)
			})
		}
		return err
	})
}

// runJob refuses a proposal whose job panics.
func (s *Scheduler) runJob(ctx context.Context, queue jobQueue, job store.Job) error {
	err := panics.Call(func() error { return queue.work(ctx, job) })
	recovered := panics.Find(err)
	if recovered == nil {
		return err
	}
	return s.saveOutcome(ctx, job.Lease, store.Update{Refusal: s.reportPanic(job, recovered)})
}

// reportPanic logs recovered, and returns the refusal of its job.
func (s *rehearser) reportPanic(job store.Job, recovered *panics.Error) *model.Refusal {
	s.Logger.Error("a job panicked", "proposal", job.ProposalID, "value", recovered.Value, "stack", recovered.Stack)
	return &model.Refusal{
		Reason: model.ReasonInternalError, Message: "the proposal met a defect of pgland: " + recovered.Error(),
		Hint: "Nothing was changed. The server's log has the stack trace for a bug report.",
	}
}

// saveOutcome applies update, and confirms the rehearsal or refusal in it.
func (s *Scheduler) saveOutcome(ctx context.Context, lease store.Lease, update store.Update) error {
	err := s.saveUpdate(ctx, lease, update)
	if err == nil {
		_, err = s.Store.Confirm(ctx, lease.ProposalID)
	}
	return err
}

// updateOrDefer discards the refusal of a landing that began during its hold, because it can come from data of that time.
func (s *rehearser) updateOrDefer(ctx context.Context, lease store.Lease, update store.Update) (isDeferred bool, err error) {
	if update.Refusal != nil {
		isDeferred, err = s.Store.DeferEarlyLanding(ctx, lease, s.Config.RehearsedTimeout.Duration())
	}
	if err != nil || isDeferred {
		return isDeferred, err
	}
	return false, s.Store.Update(ctx, lease, update)
}

// saveUpdate applies update, which holds finished work, so it is retried for as long as the lease lasts.
func (s *rehearser) saveUpdate(ctx context.Context, lease store.Lease, update store.Update) error {
	deadline := time.Now().Add(maxOutageDuration)
	for failureCount := 0; ; failureCount++ {
		isDeferred, err := s.updateOrDefer(ctx, lease, update)
		if isDeferred {
			return err
		}
		if err == nil {
			break
		}
		if errors.Is(err, store.ErrLeaseLost) || failureCount >= maxSaveFailures && (!isOutage(err) || time.Now().After(deadline)) {
			return err
		}
		if err := clock.Sleep(ctx, retryBackoff.GetDelay(failureCount)); err != nil {
			return err
		}
	}
	if update.Refusal != nil {
		s.Logger.Info("proposal refused", "proposal", lease.ProposalID, "reason", update.Refusal.Reason)
	}
	return nil
}

// maxSaveFailures covers a failover of about a minute.
const maxSaveFailures = 150
