package mcp

import (
	"cmp"
	"encoding/json"
	"slices"

	"github.com/pgland/pgland/model"
)

// proposalReport is a proposal without its file and its history.
type proposalReport struct {
	ID            string             `json:"id"`
	Title         string             `json:"title"`
	State         model.State        `json:"state"`
	Strategy      model.Strategy     `json:"strategy,omitempty"`
	Progress      string             `json:"progress,omitempty"`
	LandRequested bool               `json:"land_requested"`
	Approval      *model.Approval    `json:"approval,omitempty"`
	LandingTimes  model.LandingTimes `json:"landing_times,omitzero"`
	Hold          *model.Hold        `json:"hold,omitempty"`
	Refusal       *refusal           `json:"refusal,omitempty"`
	Paused        bool               `json:"paused,omitempty"`
	AfterID       string             `json:"after_id,omitempty"`
	Series        *model.Series      `json:"series,omitempty"`
	Part          *model.Part        `json:"part,omitempty"`
	Revision      *model.Revision    `json:"revision,omitempty"`
	TicketURL     string             `json:"ticket_url,omitempty"`
	Duplicates    []model.Duplicate  `json:"duplicates,omitempty"`
	// MigrationParts has no statements. The first Series.LandedPartCount have landed.
	MigrationParts []model.MigrationPart `json:"migration_parts,omitempty"`
	// Result is that of the landing if there is one, otherwise of the rehearsal.
	Result *model.Result `json:"result,omitempty"`
	// IsTruncated is true if Result lacks entries that the API has.
	IsTruncated   bool   `json:"truncated,omitempty"`
	IsRedacted    bool   `json:"redacted,omitempty"`
	ValuesRemoved bool   `json:"values_removed,omitempty"`
	NextStep      string `json:"next_step"`
}

type refusal struct {
	model.Refusal
	// SourceLine is the text of the line Refusal.Line.
	SourceLine string `json:"source_line,omitempty"`
}

// resultLimits are tried in order until a report fits.
var resultLimits = []struct{ rowCount, entryCount int }{{5, 100}, {1, 100}, {0, 100}, {0, 10}, {0, 0}}

const (
	maxKeyCount  = 10
	maxPartCount = 50
)

func buildReport(proposal *model.Proposal, err error) (*proposalReport, error) {
	if err != nil {
		return nil, err
	}
	output := &proposalReport{
		ID: proposal.ID, Title: proposal.Title, State: proposal.State, Strategy: proposal.Strategy, Progress: truncateText(proposal.Progress, maxValueLength),
		LandRequested: proposal.LandRequested, Approval: proposal.Approval, IsRedacted: proposal.Redacted, NextStep: describeNextStep(proposal),
		ValuesRemoved: proposal.ValuesRemoved, Paused: proposal.Paused, AfterID: proposal.AfterID, Series: proposal.Series, Part: proposal.Part,
		Revision: proposal.Revision, TicketURL: proposal.TicketURL, Duplicates: proposal.Duplicates, LandingTimes: proposal.LandingTimes, Hold: proposal.Hold,
	}
	var result *model.Result
	if proposal.Rehearsal != nil {
		result = &proposal.Rehearsal.Result
		output.MigrationParts = limitList(proposal.Rehearsal.MigrationParts, maxPartCount, &output.IsTruncated, func(part *model.MigrationPart) { part.Statements = nil })
	}
	if verdict := proposal.Verdict; verdict != nil {
		if result = cmp.Or(verdict.Result, result); verdict.Refusal != nil {
			output.Refusal = &refusal{Refusal: *verdict.Refusal, SourceLine: getSourceLine(proposal.Source, verdict.Refusal.Line)}
			output.Refusal.Message = truncateText(output.Refusal.Message, maxMessageLength)
			output.Refusal.Hint = truncateText(output.Refusal.Hint, maxMessageLength)
			output.Refusal.Keys = limitList(output.Refusal.Keys, maxKeyCount, &output.IsTruncated, func(key *string) { *key = truncateText(*key, maxValueLength) })
		}
	}
	for index := 0; result != nil && index < len(resultLimits); index++ {
		output.setResult(result, resultLimits[index].rowCount, resultLimits[index].entryCount)
		if measureJSON(output) <= maxOutputBytes {
			break
		}
	}
	return output, nil
}

func (r *proposalReport) setResult(result *model.Result, rowCount, entryCount int) {
	checks := slices.Clone(result.Checks)
	slices.SortStableFunc(checks, func(a, b model.CheckResult) int { return len(b.FailingRows) - len(a.FailingRows) })
	r.Result = &model.Result{
		DurationMilliseconds: result.DurationMilliseconds,
		MayNotify:            result.MayNotify,
		HiddenRowsCause:      result.HiddenRowsCause,
		Notes:                limitList(result.Notes, entryCount, &r.IsTruncated, func(*model.LineMessage) {}),
		Objects:              limitList(result.Objects, entryCount, &r.IsTruncated, func(*model.ObjectChange) {}),
		Tables: limitList(result.Tables, entryCount, &r.IsTruncated, func(table *model.TableResult) {
			table.Columns, table.Samples = nil, limitList(table.Samples, rowCount, &r.IsTruncated, nil)
		}),
		Checks: limitList(checks, entryCount, &r.IsTruncated, func(check *model.CheckResult) {
			check.Columns, check.FailingRows = nil, limitList(check.FailingRows, rowCount, &r.IsTruncated, nil)
		}),
		Effects: limitList(result.Effects, entryCount, &r.IsTruncated, func(effects *model.EffectResult) {
			effects.Samples = limitList(effects.Samples, rowCount, &r.IsTruncated, nil)
		}),
	}
}

// limitList returns a copy of the first elements of list, to which it applies
// update unless that is nil. It sets isTruncated if it leaves any out.
func limitList[Element any](list []Element, maxCount int, isTruncated *bool, update func(*Element)) []Element {
	*isTruncated = *isTruncated || len(list) > maxCount
	limited := slices.Clone(list[:min(len(list), maxCount)])
	for index := 0; update != nil && index < len(limited); index++ {
		update(&limited[index])
	}
	return limited
}

func describeNextStep(proposal *model.Proposal) string {
	switch {
	case proposal.State == model.StateLanded:
		return "None. The change is committed."
	case proposal.State == model.StateRefused && proposal.HasLandedParts() && proposal.IsMigration():
		return "A migration is not atomic: the first series.landed_part_count of migration_parts are committed. Submit only the remaining statements again."
	case proposal.State == model.StateRefused && proposal.HasLandedParts() && proposal.Series.LandedKeys == "":
		return "A series is not atomic: some parts are committed, and their keys are no longer shown. Do not submit the same file again."
	case proposal.State == model.StateRefused && proposal.HasLandedParts():
		return "A series is not atomic: the keys in series.landed_keys are committed. Exclude them if you submit the file again."
	case proposal.Paused:
		return "Call resume_proposal or cancel_proposal."
	case proposal.Reason == model.ReasonSuperseded:
		return "Continue with the proposal revision.next_id, which has replaced this one."
	case proposal.Reason == model.ReasonCancelled:
		return "None. Nothing was changed."
	case proposal.State == model.StateRefused:
		return "Nothing was changed. Follow refusal.hint, and call submit_proposal again."
	case needsLandingRequest(proposal) && len(proposal.Duplicates) > 0:
		return "The proposals in duplicates have the same file. Call land_proposal only if it must be applied again, otherwise cancel_proposal."
	case needsLandingRequest(proposal):
		return "Check that the result is what you intend, then call land_proposal or cancel_proposal."
	case proposal.NeedsApproval():
		return "Ask " + proposal.Approval.DescribeMissingApprovers() + " to run `pgland approve " + proposal.ID +
			"`, then call wait_for_proposal. Neither you nor the person for whom you act can approve."
	case proposal.Hold != nil:
		return "It lands by itself when the hold ends. Tell the person for whom you act, and do not submit it again."
	}
	return "Call wait_for_proposal."
}

func measureJSON(value any) int {
	encoded, _ := json.Marshal(value) // No caller passes a type that can fail.
	return len(encoded) + len(",")
}
