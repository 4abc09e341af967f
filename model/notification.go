package model

import "time"

// Event is the kind of a [Notification].
type Event string

// The events. A part of a series causes only EventEffectInDoubt.
const (
	EventAwaitingApproval Event = "awaiting_approval"
	EventLanded           Event = "landed"
	EventRefused          Event = "refused"
	EventEffectInDoubt    Event = "effect_in_doubt"
)

// Notification is the body of a webhook that reports an event. It has no SQL and no row values.
type Notification struct {
	// ID is also the request's idempotency key.
	ID         string    `json:"id"`
	Event      Event     `json:"event"`
	OccurredAt time.Time `json:"occurred_at"`
	ProposalID string    `json:"proposal_id"`
	// URL is the proposal's page. It is empty unless the server has a public_url.
	URL       string `json:"url,omitempty"`
	Title     string `json:"title"`
	Submitter string `json:"submitter"`
	ActsFor   string `json:"acts_for,omitempty"`
	Role      string `json:"role"`
	TicketURL string `json:"ticket_url,omitempty"`
	// Approval is set for EventAwaitingApproval, and Reason for EventRefused.
	Approval *Approval `json:"approval,omitempty"`
	Reason   Reason    `json:"reason,omitempty"`
	// LandedPartCount is set for a series, whose landed parts stay after a refusal.
	LandedPartCount int `json:"landed_part_count,omitempty"`
}

// IsNotification reports whether the delivery's payload reports an event, and so belongs to no proposal.
func (d Delivery) IsNotification() bool { return d.ProposalID == "" }
