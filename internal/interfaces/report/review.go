package report

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/pgland/pgland/model"
)

// listApprovalFields returns the lines about approval in a report's header.
func listApprovalFields(proposal *model.Proposal) [][]string {
	switch approval := proposal.Approval; {
	case approval == nil:
	case approval.State == model.ApprovalInsufficient:
		return [][]string{{"Approvals", "before the refusal: " + cmp.Or(strings.Join(approval.Approvers, ", "), "rule "+approval.Rule) + " (not sufficient)"}}
	case approval.State == model.ApprovalApproved && proposal.State == model.StateRefused && !proposal.HasLandedParts():
		// An earlier version's record does not say whether those approvals were sufficient.
		return [][]string{{"Approvals", "before the refusal: " + cmp.Or(strings.Join(approval.Approvers, ", "), approval.Approver)}}
	case approval.State == model.ApprovalApproved:
		return [][]string{{"Approved", fmt.Sprintf("%s by %s", FormatTime(approval.ApprovedAt), cmp.Or(strings.Join(approval.Approvers, ", "), approval.Approver))}}
	case approval.State == model.ApprovalAutomatic:
		return [][]string{{"Approved", "by rule " + approval.Rule}}
	case approval.State == model.ApprovalPending && !proposal.Redacted:
		return append(listRequirementFields(approval), []string{"Drift limit", describeDriftLimit(proposal)}, []string{"Review hash", proposal.ReviewHash})
	}
	return nil
}

func listRequirementFields(approval *model.Approval) (fields [][]string) {
	if len(approval.Approvers) > 0 {
		fields = append(fields, []string{"Approvers", strings.Join(approval.Approvers, ", ")})
	}
	for _, requirement := range approval.UnmetRequirements {
		text := requirement.Name + " needs " + formatQuantity(int64(requirement.MissingApproverCount), "more approver")
		if requirement.Group != "" {
			text += fmt.Sprintf(", including a member of %s (%s)", requirement.Group, strings.Join(requirement.Members, ", "))
		}
		fields = append(fields, []string{"Requirement", text})
	}
	return fields
}

func describeDriftLimit(proposal *model.Proposal) string {
	switch {
	case proposal.DriftMaxCount > 0:
		return fmt.Sprintf("each count, in any table, may be up to %d at the landing", proposal.DriftMaxCount)
	case proposal.Series != nil && !proposal.IsMigration():
		return fmt.Sprintf("each total of the parts may be lower, or higher by %g%%", proposal.DriftPercent)
	}
	return fmt.Sprintf("each count may differ by %g%% at the landing", proposal.DriftPercent)
}

func writeApprovalRequest(output io.Writer, proposal *model.Proposal) {
	id := Escape(proposal.ID)
	written := "Nothing is written yet."
	if proposal.HasLandedParts() {
		written = "Its landed parts stay, and the next one waits."
	}
	fmt.Fprintf(output, "NEEDS APPROVAL by %s. %s To approve it: pgland approve %s\n", Escape(proposal.Approval.DescribeMissingApprovers()), written, id)
	switch {
	case proposal.LandRequested && proposal.Hold != nil:
		fmt.Fprintln(output, "It lands once it is approved and its hold has ended.")
	case proposal.LandRequested:
		fmt.Fprintln(output, "It lands as soon as it is approved.")
	default:
		fmt.Fprintf(output, "To land it once it is approved: pgland land %s\n", id)
	}
}

func formatApprovalState(approval *model.Approval) string {
	if approval == nil || approval.State == model.ApprovalNotRequired {
		return "-"
	}
	return string(approval.State)
}

// WriteAuditEvents writes one line per event.
func WriteAuditEvents(output io.Writer, events []model.AuditEvent) {
	if len(events) == 0 {
		fmt.Fprintln(output, "No audit events.")
		return
	}
	rows := [][]string{{"ID", "TIME", "ACTION", "ACTOR", "PROPOSAL", "DETAILS"}}
	for _, event := range events {
		var details []string
		for _, key := range slices.Sorted(maps.Keys(event.Details)) {
			if strings.HasSuffix(key, "_hash") { // Hashes would fill the line, so only --json has them.
				continue
			}
			value, _ := json.Marshal(event.Details[key]) // The value was decoded from JSON.
			details = append(details, key+"="+truncateText(string(value), maxValueWidth))
		}
		rows = append(rows, []string{
			strconv.FormatInt(event.ID, 10), FormatTime(event.OccurredAt), event.Action,
			cmp.Or(event.Actor, "-"), cmp.Or(event.ProposalID, "-"), strings.Join(details, " "),
		})
	}
	WriteTable(output, "", rows)
}
