package model

import (
	"fmt"
	"strings"
	"time"
)

// LandingTimes bounds the time at which a proposal commits. A zero field is no bound.
type LandingTimes struct {
	// At is the earliest time.
	At time.Time `json:"at,omitzero"`
	// Before is the time at which a proposal that has not landed is refused with ReasonExpired.
	Before time.Time `json:"before,omitzero"`
}

// HoldCause is the kind of a [Hold].
type HoldCause string

const (
	// HoldFreeze means that all landings are frozen.
	HoldFreeze HoldCause = "freeze"
	// HoldTime means that LandingTimes.At has not come.
	HoldTime HoldCause = "time"
	// HoldWindow means that the windows of the proposal's tables are not all open.
	HoldWindow HoldCause = "window"
	// HoldNoWindow means that the windows and the LandingTimes have no time in common.
	HoldNoWindow HoldCause = "no_window"
	// HoldRestart means that PostgreSQL restarted unobserved, and the landing has not been requested again.
	HoldRestart HoldCause = "restart"
	// HoldRequirement means that a started series or migration lacks the approvers of a requirement that was set since.
	HoldRequirement HoldCause = "requirement"
)

// Hold is what keeps a proposal from landing now, even if it is approved and requested.
type Hold struct {
	Cause HoldCause `json:"cause" enum:"freeze,time,window,no_window,restart"`
	// Until is the end of a HoldTime or a HoldWindow.
	Until time.Time `json:"until,omitzero"`
	// Windows names the windows of the tables that the proposal may write.
	Windows []string `json:"windows,omitempty"`
	Freeze  *Freeze  `json:"freeze,omitempty"`
	// Next is the hold that would remain if a HoldFreeze, a HoldRestart or a HoldRequirement ended now.
	Next *Hold `json:"next,omitempty"`
}

// Describe returns a phrase that starts with "waiting".
func (h *Hold) Describe() string {
	until := h.Until.UTC().Format(time.DateTime) + " UTC"
	windows := strings.Join(h.Windows, ", ")
	switch {
	case h.Freeze != nil && h.Next != nil:
		return fmt.Sprintf("waiting for the end of the freeze by %s: %s; then %s", h.Freeze.Principal, h.Freeze.Reason, h.Next.Describe())
	case h.Freeze != nil:
		return fmt.Sprintf("waiting for the end of the freeze by %s: %s", h.Freeze.Principal, h.Freeze.Reason)
	case h.Cause == HoldRestart:
		return "waiting for another `pgland land`, because PostgreSQL restarted unobserved, and a restore may have erased its verdict"
	case h.Cause == HoldRequirement:
		return "waiting for the approvers of a new requirement"
	case h.Cause == HoldTime:
		return "waiting for its requested time, " + until
	case h.Cause == HoldWindow:
		return fmt.Sprintf("waiting for a landing window (%s), until %s", windows, until)
	case windows == "":
		return "waiting for its refusal, because its requested time has passed"
	}
	return fmt.Sprintf("waiting for an override, because the landing windows (%s) allow no time for it", windows)
}

// Freeze keeps every proposal without an [Override] from committing.
type Freeze struct {
	ID        string    `json:"id"`
	Principal string    `json:"principal"`
	Reason    string    `json:"reason"`
	FrozenAt  time.Time `json:"frozen_at"`
}

// FreezeState is the answer to a request to freeze or unfreeze.
type FreezeState struct {
	// Freeze is nil if landings are not frozen.
	Freeze *Freeze `json:"freeze,omitempty"`
}

// Override exempts one proposal from the windows, and from the freeze with the ID FreezeID.
type Override struct {
	Principal string `json:"principal"`
	Reason    string `json:"reason"`
	FreezeID  string `json:"freeze_id,omitempty"`
}

// Window is a weekly period in which proposals may write some tables.
type Window struct {
	Name string `json:"name" toml:"name"`
	// Tables can be written only while one of their windows is open. "*" stands for the tables that no window names.
	Tables []string `json:"tables" toml:"tables"`
	// Days are those on which the window opens, from "mon" to "sun".
	Days []string `json:"days" toml:"days"`
	// Start and End have the form "22:00". The window ends on the next day unless Start precedes End.
	Start string `json:"start" toml:"start"`
	End   string `json:"end" toml:"end"`
	// TimeZone is "UTC", or a name such as "Europe/Berlin".
	TimeZone string `json:"time_zone" toml:"time_zone"`
}
