package auth

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/model"
)

// errorReasons are the reasons of the refusals whose message can include an error of PostgreSQL.
var errorReasons = []model.Reason{model.ReasonSQLError, model.ReasonContention, model.ReasonUnsupported, model.ReasonInternalError}

// landedKeysPattern matches the scheduler's description of landed keys, in a progress text or a refusal's message.
var landedKeysPattern = regexp.MustCompile(`(?s)the parts for .* have landed`)

// RemoveTextsAfterLostAccess removes the error texts and key bounds of proposal
// if its role has lost any of the read access that it had when they arose.
func RemoveTextsAfterLostAccess(ctx context.Context, database catalog.Querier, proposal *model.Proposal) error {
	var refusal *model.Refusal
	if proposal.Verdict != nil {
		refusal = proposal.Verdict.Refusal
	}
	hasError := refusal != nil && (refusal.SQLState != "" || slices.Contains(errorReasons, refusal.Reason))
	details := listDetails(proposal)
	hasKeyBounds := proposal.HasLandedParts() || proposal.Part != nil && proposal.Source != ""
	if proposal.Redacted || !hasError && len(details) == 0 && !hasKeyBounds {
		return nil
	}
	var lostObject, refusalObject string
	err := database.QueryRow(ctx, `SELECT coalesce(lost_object, ''), coalesce(refusal_object, '') FROM pgland.find_lost_access($1)`, proposal.ID).Scan(&lostObject, &refusalObject)
	if err != nil {
		return fmt.Errorf("compare the read access of role %s: %w", proposal.Role, err)
	}
	if lostObject == "" {
		return nil
	}
	for _, detail := range details {
		*detail = "the details " + describeLostAccess(proposal.Role, lostObject)
	}
	removeKeyBounds(proposal, refusal, "The key bounds "+describeLostAccess(proposal.Role, lostObject)+".")
	if hasError && refusalObject != "" {
		refusal.Message = "the details " + describeLostAccess(proposal.Role, refusalObject)
		if proposal.Series == nil || proposal.Rehearsal == nil { // The hint of a stopped series is pgland's own.
			refusal.Hint = ""
		}
	}
	return nil
}

func describeLostAccess(role, object string) string {
	return fmt.Sprintf("are hidden, because role %q has lost read access to %q", role, object)
}

// listDetails returns the texts of proposal, apart from its refusal, that can include an error of PostgreSQL.
func listDetails(proposal *model.Proposal) (details []*string) {
	for index, attempt := range proposal.Attempts {
		hasFixedText := attempt.Outcome == "committed" || attempt.Stage == model.StageSeal && attempt.Outcome == "conflict"
		if attempt.Detail != "" && !hasFixedText {
			details = append(details, &proposal.Attempts[index].Detail)
		}
	}
	if proposal.Rehearsal != nil && proposal.Rehearsal.Plan != nil && proposal.Rehearsal.Plan.Risk != nil {
		details = append(details, &proposal.Rehearsal.Plan.Risk.Message)
	}
	return details
}

// removeKeyBounds replaces the key bounds of a series or a part with explanation. refusal is that of proposal, or nil.
func removeKeyBounds(proposal *model.Proposal, refusal *model.Refusal, explanation string) {
	if proposal.Part != nil && proposal.Source != "" {
		proposal.Source = "-- " + explanation + " The series has the file.\n"
	}
	if !proposal.HasLandedParts() {
		return
	}
	proposal.Series.LandedKeys = ""
	progress := fmt.Sprintf("the parts up to number %d have landed", proposal.Series.LandedPartCount)
	proposal.Progress = landedKeysPattern.ReplaceAllLiteralString(proposal.Progress, progress)
	if refusal != nil {
		refusal.Message = landedKeysPattern.ReplaceAllLiteralString(refusal.Message, progress)
		hint, _, hasCondition := strings.Cut(refusal.Hint, "To continue, ")
		if hasCondition {
			refusal.Hint = hint + explanation
		}
	}
}
