package api

import (
	"context"
	"errors"
	"fmt"

	"github.com/pgland/pgland/internal/outbox"
	"github.com/pgland/pgland/internal/undo"
	"github.com/pgland/pgland/model"
)

// maxNotedEffects is the number of effects that an undo names.
const maxNotedEffects = 20

func getUndo(ctx context.Context, current *call, input *RowLogInput) (*model.Undo, error) {
	proposal, err := current.getAccessibleProposal(ctx, input.ID)
	if err != nil {
		return nil, err
	}
	if proposal.HasLandedParts() {
		return nil, newProblem(model.ErrorInvalidState, "proposal %s is a series, which can be undone only part by part", proposal.ID).
			setHint("`pgland list --series " + proposal.ID + " --state landed` lists the parts.")
	} else if proposal.State != model.StateLanded {
		return nil, newProblem(model.ErrorInvalidState, "proposal %s cannot be undone: its state is %s, expected landed", proposal.ID, proposal.State)
	}
	log, err := current.readRowLog(ctx, proposal)
	if err != nil {
		return nil, err
	}
	effectNotes, err := current.describeReleasedEffects(ctx, proposal.ID)
	if err != nil {
		return nil, err
	}
	// The file omits the effects' states, so that a repeated submission with its idempotency key has the same file.
	var notes []string
	if len(effectNotes) > 0 {
		notes = append(notes, "The landing released effects, which `pgland effects list --proposal "+proposal.ID+"` lists.")
	}
	for _, object := range proposal.Verdict.Result.Objects {
		notes = append(notes, "The landing "+object.Describe()+". That is not reverted.")
	}
	schema, err := undo.LoadSchema(ctx, current.Pool, log.writes)
	if err != nil {
		return nil, err
	}
	confirmationID, err := current.Store.GetConfirmationTransactionID(ctx, proposal.ID)
	if err != nil {
		return nil, err
	}
	file, err := undo.Build(schema, undo.Landing{
		ID: proposal.ID, Title: proposal.Title, Writes: log.writes, Notes: notes,
		TransactionID: proposal.Verdict.TransactionID, LaterTransactionID: confirmationID, IsStaged: proposal.Strategy == model.StrategyShadow,
	})
	if undoError, ok := errors.AsType[*undo.Error](err); ok {
		return nil, newProblem(model.ErrorInvalidState, "proposal %s cannot be undone: %v", proposal.ID, undoError)
	}
	file.Notes = append(effectNotes, file.Notes...)
	return &file, err
}

func (c *call) describeReleasedEffects(ctx context.Context, proposalID string) ([]string, error) {
	page, err := c.Outbox.ListDeliveries(ctx, outbox.Filter{ProposalID: proposalID, Limit: maxNotedEffects})
	if err != nil || len(page.Deliveries) == 0 {
		return nil, err
	}
	counts, err := c.Outbox.CountDeliveries(ctx, proposalID)
	notes := []string{fmt.Sprintf("Effects are not reverted or cancelled: %d delivered, %d pending, %d in doubt, %d failed.",
		counts.Delivered, counts.Pending, counts.InDoubt, counts.Failed)}
	for _, delivery := range page.Deliveries {
		notes = append(notes, fmt.Sprintf("Effect %.100q for %s is %s.", delivery.IdempotencyKey, delivery.Destination, delivery.State))
	}
	if page.NextAfterID != 0 {
		notes = append(notes, "For the other effects, run `pgland effects list --proposal "+proposalID+"`.")
	}
	return notes, err
}
