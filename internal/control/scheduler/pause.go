package scheduler

import (
	"context"
	"errors"
	"time"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/base/panics"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/model"
)

const suspensionPollInterval = 250 * time.Millisecond

var errSuspended = errors.New("the paused landing has given way to another")

// prepareUnlessSuspended prepares the current workspace. If that has shadow tables, and is paused while another landing
// needs some, it closes the workspace and returns errSuspended. That frees its connection slot and its
// tables. The staged rows and their logs remain, for the next workspace to adopt.
func (w *workspaces) prepareUnlessSuspended(ctx context.Context) (*model.Result, error) {
	if w.staged == nil {
		return w.inPlace.Prepare(ctx)
	}
	// The workspace keeps tasks that use this context, so only a suspension cancels it.
	preparation, suspend := context.WithCancelCause(ctx)
	polling, stopPolling := context.WithCancel(ctx)
	var task panics.WaitGroup
	task.Go(func() {
		for clock.Sleep(polling, suspensionPollInterval) == nil {
			if w.job.connections.stagedCount.Load() < 2 {
				continue
			}
			isPaused, err := w.job.Store.IsPaused(ctx, w.job.ProposalID)
			if err == nil && isPaused {
				suspend(errSuspended)
			}
		}
	})
	defer stopPolling()
	result, err := w.staged.Prepare(preparation)
	stopPolling()
	task.Wait()
	if !errors.Is(context.Cause(preparation), errSuspended) {
		return result, err
	}
	w.close(preparation)
	return nil, errSuspended
}

// waitForResume follows errSuspended, or an attempt whose transaction found the proposal paused. Shadow
// tables wait in their own preparation instead, where they keep repairing.
func (j *landingJob) waitForResume(ctx context.Context, current *workspaces) error {
	if current.staged != nil {
		return nil
	}
	err := j.saveProgress(ctx, store.Update{State: model.StateLanding, Strategy: current.plan.Strategy, Progress: "paused: waiting for resume"})
	if err == nil {
		err = current.yieldSlotDuring(ctx, func() error { return j.waitWhilePaused(ctx) })
	}
	if err != nil {
		return err
	}
	return current.choosePlan(ctx)
}

func (j *landingJob) waitWhilePaused(ctx context.Context) error {
	for version := int64(0); ; {
		proposal, err := j.Store.WaitForChange(ctx, j.ProposalID, version, maxBlockerWait)
		if err != nil || !proposal.Paused {
			return err
		}
		version = proposal.Version
	}
}
