package api

import (
	"context"
	"errors"
	"fmt"

	"github.com/pgland/pgland/internal/control/declaration"
	"github.com/pgland/pgland/internal/control/outbox"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/generate/undo"
	"github.com/pgland/pgland/model"
)

// maxNotedEffects is the number of effects that an undo names.
const maxNotedEffects = 20

func getUndo(ctx context.Context, current *call, input *RowLogInput) (*model.Undo, error) {
	proposal, err := current.getAccessibleProposal(ctx, input.ID)
	if err != nil {
		return nil, err
	}
	if err := checkLanded(proposal); err != nil {
		return nil, err
	}
	log, err := current.readRowLog(ctx, proposal)
	if err != nil {
		return nil, err
	}
	log.removePartlyReadableRows()
	if proposal.RevertedByID != "" {
		return nil, newRevertedProblem(proposal)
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
	landing, err := current.describeLanding(ctx, proposal)
	if err != nil {
		return nil, err
	}
	landing.Writes = log.writes
	landing.Notes = notes
	file, err := undo.Build(schema, landing)
	if undoError, ok := errors.AsType[*undo.Error](err); ok {
		return nil, newProblem(model.ErrorInvalidState, "proposal %s cannot be undone: %v", proposal.ID, undoError)
	}
	file.Notes = append(effectNotes, file.Notes...)
	return &file, err
}

// describeLanding returns the landing of proposal, without its writes and notes.
func (c *call) describeLanding(ctx context.Context, proposal model.Proposal) (undo.Landing, error) {
	landing := undo.Landing{ID: proposal.ID, Title: proposal.Title, Source: proposal.Source, StartedAt: proposal.Verdict.ExecutedAt, EndedAt: proposal.Verdict.DecidedAt}
	declarations, err := declaration.Load(ctx, c.Pool)
	if err != nil {
		return landing, err
	}
	for _, declared := range declarations {
		if declared.Kind == declaration.AuditTable.Name {
			landing.AuditTables = append(landing.AuditTables, declared.Table)
		}
	}
	landing.UnlinkedUndoIDs, err = c.Store.ListUnlinkedUndos(ctx, proposal.ID)
	return landing, err
}

// checkLanded returns a problem unless proposal has landed in one transaction.
func checkLanded(proposal model.Proposal) error {
	if proposal.Strategy == model.StrategySchema {
		return newProblem(model.ErrorInvalidState, "proposal %s is a schema step, which no undo reverts", proposal.ID)
	}
	if proposal.HasLandedParts() {
		return newProblem(model.ErrorInvalidState, "proposal %s is a series, which can be undone only part by part", proposal.ID).
			setHint("`pgland list --series " + proposal.ID + " --state landed` lists the parts.")
	}
	if proposal.State != model.StateLanded {
		return newProblem(model.ErrorInvalidState, "proposal %s cannot be undone: its state is %s, expected landed", proposal.ID, proposal.State)
	}
	return nil
}

func newRevertedProblem(reverted model.Proposal) error {
	return newProblem(model.ErrorInvalidState, "proposal %s was already undone by proposal %s", reverted.ID, reverted.RevertedByID).
		setHint("A landing can be undone once. `pgland undo " + reverted.RevertedByID + "` applies its change again.")
}

// checkRevertedProposal returns a problem unless the principal can undo the proposal with id, or id is empty.
func (c *call) checkRevertedProposal(ctx context.Context, id string) error {
	if id == "" {
		return nil
	}
	reverted, err := c.getAccessibleProposal(ctx, id)
	if errors.Is(err, store.ErrNotFound) {
		return newProblem(model.ErrorInvalidFile, "pgland:reverts: no proposal has the ID %q", id)
	}
	if err != nil {
		return err
	}
	return checkLanded(reverted)
}

// describeSecondUndo returns the error for store.ErrAlreadyReverted. id is that of the reverted proposal.
func (c *call) describeSecondUndo(ctx context.Context, id string) error {
	reverted, err := c.Store.GetProposal(ctx, id)
	if err != nil {
		return err
	}
	if reverted.RevertedByID == "" {
		return store.ErrUnconfirmed // A failover can still discard the first undo.
	}
	return newRevertedProblem(reverted)
}

// explainUndoRefusal uses only the failing rows that proposal shows to the principal.
func explainUndoRefusal(proposal *model.Proposal) {
	if proposal.Verdict == nil || proposal.Verdict.Refusal == nil || !undo.IsUndoFile(proposal.Source) {
		return
	}
	result := proposal.Verdict.Result
	if result == nil && proposal.Rehearsal != nil {
		result = &proposal.Rehearsal.Result
	}
	undo.ExplainRefusal(proposal.Verdict.Refusal, result)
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
