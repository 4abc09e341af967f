package auth

import (
	"github.com/pgland/pgland/internal/control/encryption"
	"github.com/pgland/pgland/model"
)

// redactedMessage replaces a refusal's message, which can quote row values.
const redactedMessage = "the details are visible only to members of the proposal's role"

// FilterProposal returns proposal if the principal may access it, and otherwise
// a copy without SQL, rows, keys, payloads and error details.
func (p *Principal) FilterProposal(proposal *model.Proposal) *model.Proposal {
	if p.CanAccess(proposal.Role) {
		return proposal
	}
	return RedactProposal(proposal)
}

// RedactProposal returns a copy of proposal without SQL, rows, payloads and error details.
//
// The copy is built from a list of the public fields, so a field that is added to
// the model stays hidden until it is listed here.
func RedactProposal(proposal *model.Proposal) *model.Proposal {
	redacted := &model.Proposal{
		ID: proposal.ID, Title: proposal.Title, State: proposal.State, Reason: proposal.Reason, Strategy: proposal.Strategy,
		Version: proposal.Version, Submitter: proposal.Submitter, Role: proposal.Role, LandRequested: proposal.LandRequested,
		SubmittedAt: proposal.SubmittedAt, Deadline: proposal.Deadline, Approval: proposal.Approval, Redacted: true,
		AfterID: proposal.AfterID, Part: proposal.Part, RevertsID: proposal.RevertsID, RevertedByID: proposal.RevertedByID,
		Revision: proposal.Revision, TicketURL: proposal.TicketURL, Duplicates: proposal.Duplicates, ActsFor: proposal.ActsFor,
		LandingTimes: proposal.LandingTimes, Hold: proposal.Hold, Override: proposal.Override,
	}
	if proposal.Series != nil {
		redacted.Series = &model.Series{IsMigration: proposal.Series.IsMigration, LandedPartCount: proposal.Series.LandedPartCount, Landed: proposal.Series.Landed}
		redacted.Series.RevertedPartCount = proposal.Series.RevertedPartCount
		redacted.Series.RefusedPartNumber = proposal.Series.RefusedPartNumber
	}
	if proposal.Rehearsal != nil {
		redacted.Rehearsal = new(encryption.RedactRehearsal(*proposal.Rehearsal))
	}
	for _, attempt := range proposal.Attempts {
		redacted.Attempts = append(redacted.Attempts, encryption.RedactAttempt(attempt))
	}
	if verdict := proposal.Verdict; verdict != nil {
		redacted.Verdict = &model.Verdict{
			DecidedAt: verdict.DecidedAt, ExecutedAt: verdict.ExecutedAt, TransactionID: verdict.TransactionID,
			FenceMilliseconds: verdict.FenceMilliseconds, Result: encryption.RedactResult(verdict.Result),
		}
		if verdict.Refusal != nil {
			redacted.Verdict.Refusal = &model.Refusal{Reason: verdict.Refusal.Reason, Message: redactedMessage}
		}
	}
	return redacted
}

// FilterDelivery is [Principal.FilterProposal] for a delivery whose proposal ran as role.
func (p *Principal) FilterDelivery(delivery model.Delivery, role string) model.Delivery {
	if p.CanAccess(role) {
		return delivery
	}
	return RedactDelivery(delivery)
}

// RedactDelivery returns a copy of delivery without its key, its payload and its last error.
func RedactDelivery(delivery model.Delivery) model.Delivery {
	return model.Delivery{
		ID: delivery.ID, ProposalID: delivery.ProposalID, Effect: model.Effect{Destination: delivery.Destination},
		State: delivery.State, AttemptCount: delivery.AttemptCount, CreatedAt: delivery.CreatedAt,
		NextAttemptAt: delivery.NextAttemptAt, DeliveredAt: delivery.DeliveredAt, ResolvedBy: delivery.ResolvedBy,
	}
}
