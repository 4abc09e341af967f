package plan

import (
	"time"

	"github.com/pgland/pgland/model"
)

// Evidence is what is known about a proposal, apart from the customers' traffic.
type Evidence struct {
	// Steps has the statements, the checks and the effect queries, in the file's order.
	Steps []Step
	// Verified has the schedules that gave the result of the file on a branch.
	Verified []Schedule
	// Shadow is nil unless shadow tables fit the proposal.
	Shadow *Shadow
}

// Step describes one statement, check or effect query.
type Step struct {
	// IsQuery is true for a check or an effect query.
	IsQuery bool
	// Duration is the step's time as written.
	Duration time.Duration
	// KeyedDuration is its time when it is restricted to the keys that have output, and
	// FixedDuration its time for no key. Both need CanRepair or CanDivide. For a query,
	// they are the times to bring its view past all of the change's writes, and past none.
	KeyedDuration time.Duration
	FixedDuration time.Duration
	// ScanDuration is the time to compute its view.
	ScanDuration time.Duration
	// CanRepair means that a view can keep the step's keys current.
	CanRepair bool
	// CanRestrictEarly means that the view's keys do not depend on earlier steps.
	CanRestrictEarly bool
	// CanDivide means that the step may run in parts, each for some of its keys. A query
	// then runs on the row images of the early writes, and again on those of the fence.
	CanDivide bool
	// HasAnchor means that those keys are the primary key of a table, the anchor.
	HasAnchor bool
	// LocksAnchor means that the step updates or deletes the anchor's rows.
	LocksAnchor bool
	// LocksRows means that the step may update or delete rows of any permanent table.
	LocksRows bool
	// NeedsFence means that the step, and each that depends on it, runs whole in the fence.
	NeedsFence bool
	// Predecessors has the indexes of the earlier steps that must have finished first.
	Predecessors []int
	// AlignedPredecessors has those that must only have finished for the same key.
	AlignedPredecessors []int
}

// Shadow describes a landing on shadow tables.
type Shadow struct {
	// Duration is the time to stage and swap the tables, and SetupDuration the part of it that empty tables take.
	Duration      time.Duration
	SetupDuration time.Duration
	// MinDuration is the expected time in place below which no table is copied.
	MinDuration     time.Duration
	WrittenRowCount int64
}

// Load is the state of the primary, and what failed tries have shown about it.
type Load struct {
	// Steps follows Evidence.Steps.
	Steps []StepLoad
	// WaitLimit is how long a customer may wait before a try is rolled back.
	WaitLimit time.Duration
	// FenceTimeout is the deadline of a fence.
	FenceTimeout time.Duration
	// TransactionTimeout limits a transaction in place.
	TransactionTimeout time.Duration
	// CanVerify means that a further schedule can be verified, in VerificationDuration.
	CanVerify            bool
	VerificationDuration time.Duration
	// CatchUpDuration is the time that the views of fenced steps need between the early steps and the fence.
	CatchUpDuration time.Duration
	// CommitRate is the number of writing transactions per second in the database.
	CommitRate float64
	// IsUncontended means that a direct plan would lock only rarely written rows, and
	// leave the gate open.
	IsUncontended bool
	// OverrunCount counts the fences that took longer than their estimate allowed.
	OverrunCount int
	// EarlyFailureCount counts the tries whose early steps met a waiting customer or a conflict.
	EarlyFailureCount int
	// ShadowConflictRate is the number of commits per second that restart a staging.
	ShadowConflictRate float64
	// ShadowFailureCount counts the failed attempts on shadow tables.
	ShadowFailureCount int
	// ShadowRetryDuration is the time between those attempts.
	ShadowRetryDuration time.Duration
	// ReportedStrategy is that of the rehearsal's report, or empty. Only failures change it.
	ReportedStrategy model.Strategy
	// SpentDuration is the time of the preparations and the failed attempts in place.
	SpentDuration time.Duration
	// IsStaged is true while shadow tables exist, so that their time is already spent.
	IsStaged bool
}

// StepLoad is the traffic that one step meets.
type StepLoad struct {
	// Anchor has the keys for which the step has output, by the last write of the anchor's
	// row or the last change in Changes.
	Anchor AgeHistogram
	// Changes has the keys of the step's view, by the last change of their values.
	Changes AgeHistogram
	// Other has all other rows that the step locks.
	Other AgeHistogram
	// ConflictRate is the number of commits per second that change what the step reads
	// as written. PartConflictRate omits the keys that run in the fence, and
	// ViewConflictRate all that the step's view covers.
	ConflictRate     float64
	PartConflictRate float64
	ViewConflictRate float64
	// RepairFailureCount counts the tries in which the step's view could not keep up.
	RepairFailureCount int
}
