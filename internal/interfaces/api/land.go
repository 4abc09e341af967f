package api

import (
	"context"
	"time"

	"github.com/pgland/pgland/internal/control/auth"
	"github.com/pgland/pgland/model"
)

const landOperationID = "land-proposal"

type landProposalInput struct {
	ID               string `path:"id"`
	WaitMilliseconds int64  `query:"wait_ms" minimum:"0" maximum:"30000" doc:"How long to wait for the verdict, if the landing can start at once. The current record is returned in either case."`
	LandingTimesInput
}

func (i *landProposalInput) getWait() time.Duration {
	return time.Duration(i.WaitMilliseconds) * time.Millisecond
}

// authorizeLanding reports whether the selected primary lets the caller land proposalID. That needs no
// confirmation by a majority, because the request's own confirmation on the same primary follows.
// A denial can come from a former primary, so after false the caller confirms and authenticates again.
func (c *call) authorizeLanding(ctx context.Context, proposalID string, authenticate func(context.Context) error) bool {
	pin, err := c.Pool.PinPrimary()
	if err != nil {
		return false
	}
	ctx = pin.BindContext(ctx)
	_, err = c.Pool.CheckQuorum(ctx)
	if err != nil || authenticate(ctx) != nil || c.checkScope(auth.ScopeLand) != nil || c.checkAccess(ctx, proposalID) != nil {
		return false
	}
	c.authorizingPrimary = &pin
	return true
}

func (a *API) landProposal(ctx context.Context, current *call, input *landProposalInput) (*model.Proposal, error) {
	writeContext, cancelWrite := context.WithTimeout(ctx, a.options.Config.DatabaseTimeout.Duration())
	defer cancelWrite()
	if current.authorizingPrimary != nil {
		writeContext = current.authorizingPrimary.BindContext(writeContext)
	} else if err := current.checkAccess(writeContext, input.ID); err != nil {
		return nil, err
	}
	if err := current.checkNewTimes(writeContext, input); err != nil {
		return nil, err
	}
	request, err := current.Store.SaveLandingRequest(writeContext, input.ID, current.principal.Name, model.LandingTimes(input.LandingTimesInput))
	if err != nil {
		return nil, convertHoldError(err)
	}
	defer request.Close()
	current.releaseWriteSlot()
	waitContext, cancelWait := context.WithTimeout(ctx, input.getWait())
	defer cancelWait()
	defer context.AfterFunc(a.draining, cancelWait)()
	stored, err := request.WaitForVerdict(ctx, waitContext)
	return current.filterProposal(ctx, stored, err)
}
