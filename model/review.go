package model

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// ApprovalState says whether a rehearsed proposal may land.
type ApprovalState string

const (
	// ApprovalPending means that the proposal cannot land until another person approves it.
	ApprovalPending ApprovalState = "pending"
	// ApprovalApproved means that a person has approved the proposal.
	ApprovalApproved ApprovalState = "approved"
	// ApprovalAutomatic means that a rule of the policy covers the proposal.
	ApprovalAutomatic ApprovalState = "automatic"
	// ApprovalNotRequired means that the policy requires no approvals.
	ApprovalNotRequired ApprovalState = "not_required"
	// ApprovalInsufficient means that the proposal was refused while it had some approvals, and needed more.
	ApprovalInsufficient ApprovalState = "insufficient"
)

// Approval is the review status of a rehearsed proposal.
type Approval struct {
	State ApprovalState `json:"state" enum:"pending,approved,automatic,not_required,insufficient"`
	// Approver is the latest principal that approved, if State is ApprovalApproved.
	Approver string `json:"approver,omitempty"`
	// Rule is the name of the rule, if State is ApprovalAutomatic.
	Rule       string    `json:"rule,omitempty"`
	ApprovedAt time.Time `json:"approved_at,omitzero"`
	// Approvers has the persons whose approvals count, oldest first, also while more are needed.
	Approvers []string `json:"approvers,omitempty"`
	// UnmetRequirements is empty unless State is ApprovalPending.
	UnmetRequirements []UnmetRequirement `json:"unmet_requirements,omitempty"`
}

// UnmetRequirement is a requirement of the policy that a proposal's approvals do not yet satisfy.
type UnmetRequirement struct {
	Name string `json:"name"`
	// MissingApproverCount is the number of further persons who must approve.
	MissingApproverCount int `json:"missing_approver_count"`
	// Group, unless it is empty, must include one of those persons. Members lists it.
	Group   string   `json:"group,omitempty"`
	Members []string `json:"members,omitempty"`
}

// DescribeMissingApprovers completes the phrase "waiting for approval by".
func (a *Approval) DescribeMissingApprovers() string {
	missingCount := 1
	var groups []string
	for _, requirement := range a.UnmetRequirements {
		missingCount = max(missingCount, requirement.MissingApproverCount)
		member := "a member of " + requirement.Group
		if requirement.Group != "" && !slices.Contains(groups, member) {
			groups = append(groups, member)
		}
	}
	members := strings.Join(groups, " and ")
	switch {
	case missingCount == 1 && members == "":
		return "another person"
	case missingCount == 1:
		return members
	case members == "":
		return fmt.Sprintf("%d more persons", missingCount)
	}
	return fmt.Sprintf("%d more persons, including %s", missingCount, members)
}

// NeedsApproval reports whether the proposal is open and cannot land unless a person approves it.
func (p *Proposal) NeedsApproval() bool {
	return p.Approval != nil && p.Approval.State == ApprovalPending
}

// AuditEvent is one entry of the append-only audit trail.
type AuditEvent struct {
	ID         int64     `json:"id"`
	OccurredAt time.Time `json:"occurred_at"`
	Action     string    `json:"action" enum:"submitted,revision_added,landing_requested,approved,landed,refused,paused,resumed,forgotten,effect_resolved,signed_in,token_created,token_revoked,policy_changed,rule_saved,rule_removed,requirement_saved,requirement_removed,group_saved,group_removed,window_saved,window_removed,frozen,unfrozen,overridden,landing_scheduled,landing_suspended,declaration_saved,declaration_removed,declaration_expired"`
	// Actor is a principal or an administrator's database login. It is empty for
	// an action of pgland itself.
	Actor      string `json:"actor"`
	ProposalID string `json:"proposal_id,omitempty"`
	// Details depend on Action. They hold no SQL and no row values.
	Details map[string]any `json:"details"`
}

// AuditPage is one page of the audit trail, newest first.
type AuditPage struct {
	Events []AuditEvent `json:"events"`
	// NextBeforeID continues the list. It is 0 on the last page.
	NextBeforeID int64 `json:"next_before_id,omitempty"`
}

// Identity describes the caller of a request.
type Identity struct {
	Principal string   `json:"principal"`
	Kind      string   `json:"kind" enum:"person,agent"`
	Role      string   `json:"role"`
	Scopes    []string `json:"scopes"`
}

// Fence is the fence of one landed proposal.
type Fence struct {
	ProposalID           string    `json:"proposal_id"`
	Title                string    `json:"title"`
	Strategy             Strategy  `json:"strategy"`
	LandedAt             time.Time `json:"landed_at"`
	DurationMilliseconds float64   `json:"duration_ms"`
}

// FenceList holds the fences of the newest landed proposals, in the order of their landings.
type FenceList struct {
	Fences []Fence `json:"fences"`
}
