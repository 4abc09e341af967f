package model

import (
	"fmt"
	"strings"
	"time"
)

// Reason is the machine-readable cause of a refusal.
type Reason string

// The reasons for a refusal.
const (
	ReasonCheckFailed    Reason = "check_failed"
	ReasonSQLError       Reason = "sql_error"
	ReasonDrift          Reason = "drift"
	ReasonOverwrite      Reason = "overwrite"
	ReasonStaleRead      Reason = "stale_read"
	ReasonEffectConflict Reason = "effect_conflict"
	ReasonContention     Reason = "contention"
	ReasonUnsupported    Reason = "unsupported"
	ReasonCancelled      Reason = "cancelled"
	ReasonRejected       Reason = "rejected"
	ReasonExpired        Reason = "expired"
	// ReasonPredecessorRefused means that the proposal Proposal.AfterID, or the series of a part, was refused.
	ReasonPredecessorRefused Reason = "predecessor_refused"
	// ReasonAlreadyReverted means that another proposal has undone the proposal Proposal.RevertsID.
	ReasonAlreadyReverted Reason = "already_reverted"
	// ReasonSuperseded means that the proposal Revision.NextID has replaced this one.
	ReasonSuperseded Reason = "superseded"
	// ReasonInternalError means that pgland or a branch failed repeatedly. The same file may land later.
	ReasonInternalError Reason = "internal_error"
)

// Refusal explains why a proposal did not land. It is an error, and a retry of
// the operation that returned it is pointless.
type Refusal struct {
	Reason  Reason `json:"reason"`
	Message string `json:"message"`
	// Hint says what the author can do.
	Hint string `json:"hint,omitempty"`
	// Line is the line of the proposal file at fault, counted from 1.
	Line     int      `json:"line,omitempty"`
	SQLState string   `json:"sqlstate,omitempty"`
	Table    string   `json:"table,omitempty"`
	Keys     []string `json:"keys,omitempty"`
	// KeyCount is the number of keys at fault, of which Keys has the first. If it
	// is 0, that number is unknown and Keys has examples.
	KeyCount int64 `json:"key_count,omitempty"`
	// CodeError is set while a refusal for an error inside a function is not stored yet.
	CodeError *CodeError `json:"-"`
}

// CodeError has the fields of an error of PostgreSQL by which the store decides whether it can quote an unreadable value.
type CodeError struct {
	Message, Detail, Hint, Context string
	// IsRaised is true for PL/pgSQL's RAISE, whose text the function has composed.
	IsRaised bool
	// Scope is nil unless the objects of the failed execution are known separately from those of the proposal's stored rehearsals.
	Scope *ErrorScope
}

// ErrorScope has the relations and functions that a failed execution can have used.
type ErrorScope struct {
	// ObjectOIDs is nil for all.
	ObjectOIDs []uint32
}

func (r *Refusal) Error() string { return fmt.Sprintf("%s: %s", r.Reason, r.Message) }

// FormatQuotableMessage returns Message for use in another text. The store cannot examine
// that text, so this omits each part of a CodeError that can have a value.
func (r *Refusal) FormatQuotableMessage() string {
	subject, _, isFailure := strings.Cut(r.Message, " failed: ")
	switch {
	case r.CodeError == nil || !isFailure || strings.HasPrefix(r.SQLState, "PL"): // Those are pgland's own errors.
		return r.Message
	case !r.CodeError.IsRaised && strings.HasPrefix(r.SQLState, "23"): // The message for a violated constraint has only names.
		return subject + " failed: " + r.CodeError.Message
	case !r.CodeError.IsRaised && r.SQLState == "42883" && !strings.Contains(r.CodeError.Context, "EXECUTE"): // So has that for an undefined function in static SQL.
		return subject + " failed: " + r.CodeError.Message
	}
	return subject + " failed inside a function, with SQLSTATE " + r.SQLState
}

// Verdict is the final outcome of a proposal. It is reported only after it is
// durable on a majority of the database nodes.
type Verdict struct {
	// Refusal is nil if the proposal landed.
	Refusal   *Refusal  `json:"refusal,omitempty"`
	DecidedAt time.Time `json:"decided_at"`
	// ExecutedAt is the value that now() had in the landing transaction.
	ExecutedAt time.Time `json:"executed_at,omitzero"`
	// TransactionID is the 64-bit ID of the landing transaction.
	TransactionID uint64 `json:"transaction_id,omitempty"`
	// FenceMilliseconds is the time from the landing's first lock request
	// inside the fence to its verdict row, on the database's clock.
	FenceMilliseconds float64 `json:"fence_ms,omitempty"`
	// Result is that of the execution on the primary, if one completed.
	Result *Result `json:"result,omitempty"`
}
