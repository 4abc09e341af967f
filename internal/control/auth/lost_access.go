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

// fixedTextReasons are the reasons of the refusals whose message has no value from a table.
var fixedTextReasons = []model.Reason{model.ReasonCancelled, model.ReasonRejected, model.ReasonExpired, model.ReasonAlreadyReverted, model.ReasonSuperseded}

// lostAccess is the result of pgland.find_lost_access. Each field is the name of an object, or empty.
type lostAccess struct{ anyObject, refusalObject, usedObject string }

func findLostAccess(ctx context.Context, database catalog.Querier, proposalID string) (lost lostAccess, err error) {
	err = database.QueryRow(ctx, `SELECT coalesce(lost_object, ''), coalesce(refusal_object, ''), coalesce(used_object, '') FROM pgland.find_lost_access($1)`, proposalID).
		Scan(&lost.anyObject, &lost.refusalObject, &lost.usedObject)
	if err != nil {
		return lostAccess{}, fmt.Errorf("compare the read access of proposal %s: %w", proposalID, err)
	}
	return lost, nil
}

// HasLostUsedAccess reports whether the role of a proposal has lost read access to an object that the proposal can have used.
func HasLostUsedAccess(ctx context.Context, database catalog.Querier, proposalID string) (bool, error) {
	lost, err := findLostAccess(ctx, database, proposalID)
	return lost.usedObject != "", err
}

// landedKeysPattern matches the scheduler's description of landed keys, in a progress text or a refusal's message.
var landedKeysPattern = regexp.MustCompile(`(?s)the parts for .* have landed`)

// RemoveTextsAfterLostAccess removes the refusal's message, the error texts, key bounds, failing rows and payloads of proposal
// if its role has lost any of the read access that it had when they arose.
func RemoveTextsAfterLostAccess(ctx context.Context, database catalog.Querier, proposal *model.Proposal) error {
	var refusal *model.Refusal
	if proposal.Verdict != nil {
		refusal = proposal.Verdict.Refusal
	}
	hasError := refusal != nil && (refusal.SQLState != "" || slices.Contains(errorReasons, refusal.Reason))
	// The refusal for a check names no table, and only counts the failing rows.
	canQuoteRows := refusal != nil && !hasError && !slices.Contains(fixedTextReasons, refusal.Reason) && (refusal.Reason != model.ReasonCheckFailed || refusal.Table != "")
	details := listDetails(proposal)
	queryResults := listQueryResults(proposal)
	hasKeyBounds := proposal.HasLandedParts() || proposal.Part != nil && proposal.Source != ""
	if proposal.Redacted || !hasError && !canQuoteRows && len(details)+len(queryResults) == 0 && !hasKeyBounds {
		return nil
	}
	lost, err := findLostAccess(ctx, database, proposal.ID)
	if err != nil || lost.anyObject == "" {
		return err
	}
	if lost.usedObject != "" {
		for _, result := range queryResults {
			removeQueryRows(result, "The failing rows and payloads "+describeLostAccess(proposal.Role, lost.usedObject)+".")
		}
		if canQuoteRows {
			refusal.Message = "the details " + describeLostAccess(proposal.Role, lost.usedObject)
			refusal.Keys = nil
		}
	}
	for _, detail := range details {
		*detail = "the details " + describeLostAccess(proposal.Role, lost.anyObject)
	}
	removeKeyBounds(proposal, refusal, "The key bounds "+describeLostAccess(proposal.Role, lost.anyObject)+".")
	if hasError && lost.refusalObject != "" {
		refusal.Message = "the details " + describeLostAccess(proposal.Role, lost.refusalObject)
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

// listQueryResults returns the results of proposal that have failing rows or payloads.
func listQueryResults(proposal *model.Proposal) (results []*model.Result) {
	if proposal.Rehearsal != nil {
		results = append(results, &proposal.Rehearsal.Result)
	}
	if proposal.Verdict != nil && proposal.Verdict.Result != nil {
		results = append(results, proposal.Verdict.Result)
	}
	return slices.DeleteFunc(results, func(result *model.Result) bool {
		return !slices.ContainsFunc(result.Checks, func(check model.CheckResult) bool { return len(check.FailingRows) > 0 }) &&
			!slices.ContainsFunc(result.Effects, func(effects model.EffectResult) bool { return len(effects.Samples) > 0 })
	})
}

// removeQueryRows replaces the failing rows and payloads of result with explanation.
func removeQueryRows(result *model.Result, explanation string) {
	for index := range result.Checks {
		result.Checks[index].FailingRows = nil
	}
	for index := range result.Effects {
		result.Effects[index].Samples = nil
	}
	result.HiddenRowsCause = explanation
}
