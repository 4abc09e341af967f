package scheduler

import (
	"context"

	"github.com/pgland/pgland/internal/store"
	"github.com/pgland/pgland/model"
)

// waitForResume follows an attempt whose transaction found the proposal paused. Shadow
// tables wait in their own preparation instead, where they keep repairing.
func (j *landingJob) waitForResume(ctx context.Context, current *workspaces) error {
	if current.staged != nil {
		return nil
	}
	err := j.saveProgress(ctx, store.Update{State: model.StateLanding, Strategy: current.plan.Strategy, Progress: "paused: waiting for resume"})
	for version := int64(0); err == nil; {
		var proposal model.Proposal
		proposal, err = j.Store.WaitForChange(ctx, j.ProposalID, version, maxBlockerWait)
		if err == nil && !proposal.Paused {
			return current.choosePlan(ctx)
		}
		version = proposal.Version
	}
	return err
}
