package scheduler

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/base/panics"
	"github.com/pgland/pgland/internal/cluster/primaryload"
	"github.com/pgland/pgland/model"
)

// limitContendedWait calls wait, which precedes an attempt and must not use j.contention. It adds the time for which findWaitCause
// has a result to the contended time. At contention_timeout it cancels wait, and returns a *model.Refusal.
func (j *landingJob) limitContendedWait(ctx context.Context, current *workspaces, wait func(context.Context) error) error {
	work := primaryload.Work{BlocksCustomers: j.classifyAttempt(current) != attemptUncontended}
	// A staged landing would lose its copy for another's slow attempt.
	countsQueue := current.staged == nil && j.contention.FailedAttemptCount > unpenalizedAttemptCount
	waiting, stopWaiting := context.WithCancelCause(ctx)
	var task panics.WaitGroup
	task.Go(func() {
		for polledAt := time.Now(); clock.Sleep(waiting, primaryload.SampleInterval) == nil; {
			elapsed := time.Since(polledAt)
			polledAt = time.Now()
			cause := j.findWaitCause(work, countsQueue)
			if cause == "" {
				continue
			}
			j.contention.ContendedDuration += elapsed
			j.saveContention(ctx)
			if j.contention.ContendedDuration >= j.Config.ContentionTimeout.Duration() {
				stopWaiting(j.newWaitRefusal(cause))
			}
		}
	})
	err := wait(waiting)
	stopWaiting(nil)
	task.Wait()
	refusal, isRefused := errors.AsType[*model.Refusal](context.Cause(waiting))
	if err != nil && isRefused {
		return refusal
	}
	return err
}

// findWaitCause returns "" for a wait that is no contention, such as one for a majority, or that of a later part for an exhausted pool.
// countsQueue is true for a proposal that keeps failing. Many of those would otherwise take turns for an hour.
func (j *landingJob) findWaitCause(work primaryload.Work, countsQueue bool) string {
	reason := j.load.FindWaitReason(work)
	switch {
	case reason == primaryload.ExhaustedPoolReason && !j.IsLaterPart:
		return reason
	case reason == "" && countsQueue:
		return "its next attempt was queued behind other landings"
	}
	return ""
}

func (j *landingJob) newWaitRefusal(cause string) *model.Refusal {
	message := fmt.Sprintf("it did not land within contention_timeout (%s), because %s", j.Config.ContentionTimeout, cause)
	if j.retryProgress != "" {
		message += ". It was " + j.retryProgress
	}
	return &model.Refusal{Reason: model.ReasonContention, Message: message, Hint: "Submit it again when the primary and its rows are less busy."}
}
