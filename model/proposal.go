package model

import "time"

// State is the position of a proposal in its life cycle.
type State string

// A proposal moves through the states in this order. It can return from
// StateSealing to StateRehearsing, and can be refused in any open state.
const (
	StateQueued     State = "queued"
	StateRehearsing State = "rehearsing"
	StateRehearsed  State = "rehearsed"
	StateSealing    State = "sealing"
	StateLanding    State = "landing"
	StateLanded     State = "landed"
	StateRefused    State = "refused"
)

// IsFinal reports whether a proposal in this state has a verdict.
func (s State) IsFinal() bool { return s == StateLanded || s == StateRefused }

// Strategy is the way in which a landing executes the bulk of a change.
type Strategy string

const (
	// StrategyDirect executes the whole proposal inside the fence.
	StrategyDirect Strategy = "direct"
	// StrategyOptimistic executes slow statements before the fence and
	// validates their reads against the change feed inside it.
	StrategyOptimistic Strategy = "optimistic"
	// StrategyShadow stages the change on copies of the tables, in short
	// transactions, and swaps the copies in inside the fence.
	StrategyShadow Strategy = "shadow"
	// StrategySeries is not atomic. It lands one part after another, each a
	// proposal for a range of keys, and is used only if the file asks for it.
	StrategySeries Strategy = "series"
)

// Proposal is a submitted file and everything that has happened to it.
type Proposal struct {
	ID    string `json:"id"`
	Title string `json:"title"`
	State State  `json:"state" enum:"queued,rehearsing,rehearsed,sealing,landing,landed,refused"`
	// Reason is empty unless State is StateRefused.
	Reason Reason `json:"reason"`
	// Strategy is the predicted strategy until the proposal lands, then the one used.
	Strategy Strategy `json:"strategy"`
	// Progress says what an open proposal is waiting for.
	Progress string `json:"progress,omitempty"`
	// Paused is true while a principal has suspended the landing.
	Paused bool `json:"paused,omitempty"`
	// Version increases with every change of this record.
	Version int64 `json:"version"`

	// Submitter is the name of the principal that submitted the file.
	Submitter string `json:"submitter"`
	// ActsFor is the person for whom Submitter, an agent, acts. That person cannot approve.
	ActsFor string `json:"acts_for,omitempty"`
	// Role is the database role as which the file is executed.
	Role string `json:"role"`
	// LandRequested is true once a principal has asked for the landing.
	LandRequested bool      `json:"land_requested"`
	SubmittedAt   time.Time `json:"submitted_at"`
	// LandingTimes are those of the landing request. Version does not change with Hold, which is nil unless the rehearsal has passed.
	LandingTimes LandingTimes `json:"landing_times,omitzero"`
	Hold         *Hold        `json:"hold,omitempty"`
	Override     *Override    `json:"override,omitempty"`
	// Deadline is the time at which an open proposal is refused. It is zero while a requested landing is held.
	Deadline time.Time `json:"deadline,omitzero"`
	// Approval is nil before the rehearsal has passed, and after a refusal that
	// no approval preceded.
	Approval *Approval `json:"approval,omitempty"`
	// AfterID is the proposal that must land first.
	AfterID string `json:"after_id,omitempty"`
	// RevertsID is the landed proposal that this one undoes.
	RevertsID string `json:"reverts_id,omitempty"`
	// RevertedByID is the landed proposal that has undone this one. Version does not change with it.
	RevertedByID string `json:"reverted_by_id,omitempty"`
	// Revision is nil if the proposal was submitted without a change key.
	Revision  *Revision `json:"revision,omitempty"`
	TicketURL string    `json:"ticket_url,omitempty"`
	// Series is set if Strategy is StrategySeries, and Part for each of its parts.
	Series *Series `json:"series,omitempty"`
	Part   *Part   `json:"part,omitempty"`

	// The remaining fields are omitted in lists.

	// Redacted is true if SQL, rows, payloads and error details were removed
	// because the reader's role is not a member of Role.
	Redacted bool `json:"redacted,omitempty"`

	// ValuesRemoved is true once rows, payloads and error details have expired or
	// were forgotten. Source is then empty if it was forgotten or generated from rows.
	ValuesRemoved bool `json:"values_removed,omitempty"`
	// ValuesOmitted is true in a client's copy from which it has removed rows, payloads and error details.
	ValuesOmitted bool `json:"-"`
	// SuccessorIDs has the open proposals whose AfterID is this one.
	SuccessorIDs []string `json:"successor_ids,omitempty"`
	// DependentCount is the number of open proposals that a refusal of this one refuses: SuccessorIDs, their successors, and so on.
	DependentCount int `json:"dependent_count,omitempty"`
	// IsErasure is true for a file with the directive erasure, until it is forgotten.
	IsErasure bool `json:"is_erasure,omitempty"`
	// Duplicates, in an open proposal, has the newest others with the same file that are open or have landed.
	Duplicates []Duplicate `json:"duplicates,omitempty"`

	Source string `json:"source,omitempty"`
	// DataLines has the long runs of COPY data in Source. Only the operation get-proposal sets it.
	DataLines []LineRange `json:"data_lines,omitempty"`
	// DriftPercent is the file's limit on the difference between the counts of
	// the landing and those of Rehearsal.
	DriftPercent float64 `json:"drift_percent,omitempty"`
	// DriftMaxCount, unless it is 0, replaces DriftPercent: each count of the landing
	// can be anything up to it.
	DriftMaxCount int64 `json:"drift_max_count,omitempty"`
	// ReviewHash identifies what an approval applies to: Role, Source and the
	// counts of Rehearsal. It is set in StateRehearsed.
	ReviewHash string `json:"review_hash,omitempty"`
	// Rehearsal is the first rehearsal, the one that the author saw. The drift
	// limit and the overwrite rule are measured from it.
	Rehearsal *Rehearsal `json:"rehearsal,omitempty"`
	Attempts  []Attempt  `json:"attempts,omitempty"`
	Verdict   *Verdict   `json:"verdict,omitempty"`
}

// BranchPoint identifies the state of the primary that a branch shows: exactly
// the transactions whose commit record ends at or before LSN.
type BranchPoint struct {
	LSN      string `json:"lsn"`
	Timeline uint32 `json:"timeline"`
	// Time is a moment at which the branch's data was current.
	Time time.Time `json:"time"`
}

// Rehearsal is the report of one execution on a branch.
type Rehearsal struct {
	BranchPoint BranchPoint `json:"branch_point"`
	BranchHost  string      `json:"branch_host"`
	// ReadTables lists the tables that the execution read, including the reads
	// of triggers, functions, views and foreign keys.
	ReadTables []string `json:"read_tables"`
	Result     Result   `json:"result"`
	// AppliedProposalIDs lists the predecessors that had not landed at the branch
	// point, and were executed on the branch first.
	AppliedProposalIDs []string `json:"applied_proposal_ids,omitempty"`
	// OverwriteRisks starts with those that customers are most likely to write.
	OverwriteRisks []OverwriteRisk `json:"overwrite_risks,omitempty"`
	// MigrationParts is set for a file with schema steps. Result is that of its data change.
	MigrationParts []MigrationPart `json:"migration_parts,omitempty"`
	// Plan is absent if a check failed, and for a series.
	Plan *Plan `json:"plan,omitempty"`
}

// Plan says how a proposal is expected to land under the traffic at its branch point.
type Plan struct {
	Strategy Strategy `json:"strategy" enum:"direct,optimistic,shadow"`
	// Chance is the probability that one try commits.
	Chance float64 `json:"chance"`
	// ExpectedMilliseconds is the mean time to the commit, with the tries that fail.
	ExpectedMilliseconds float64 `json:"expected_ms"`
	// Steps describes the first steps that do not simply run in the fence.
	Steps []PlanStep `json:"steps,omitempty"`
	// Risk, if set, says why tries are likely to fail, and how to avoid that.
	Risk *Refusal `json:"risk,omitempty"`
	// BatchTable, if set, is a table by whose keys the file could land as a series instead.
	BatchTable string `json:"batch_table,omitempty"`
}

// LineRange is the lines of a file from First to Last, inclusive, counted from 1.
type LineRange struct {
	First int `json:"first"`
	Last  int `json:"last"`
}

// PlanStep says how one statement, check or effect query runs.
type PlanStep struct {
	Line        int    `json:"line"`
	Description string `json:"description"`
	Method      string `json:"method"`
}

// Stage is a step that a proposal can go through more than once.
type Stage string

// The stages, in the order in which they first occur.
const (
	StageRehearsal Stage = "rehearsal"
	StageSeal      Stage = "seal"
	StageLanding   Stage = "landing"
)

// Attempt is one entry in the history of a proposal.
type Attempt struct {
	Stage                Stage     `json:"stage" enum:"rehearsal,seal,landing"`
	StartedAt            time.Time `json:"started_at"`
	DurationMilliseconds float64   `json:"duration_ms"`
	// Outcome is a short phrase such as "passed", "conflict" or "lock timeout".
	Outcome   string     `json:"outcome"`
	Detail    string     `json:"detail,omitempty"`
	Conflicts []Conflict `json:"conflicts,omitempty"`
}

// Conflict describes commits that changed what a rehearsal read.
type Conflict struct {
	// Table is empty when the cause is not specific to a table, such as a gap
	// in the change feed.
	Table   string   `json:"table,omitempty"`
	Columns []string `json:"columns,omitempty"`
	// Keys is a sample of the changed keys, each formatted as "id=4".
	Keys []string `json:"keys,omitempty"`
	// ChangeCount is the number of conflicting row changes, when known.
	ChangeCount int64  `json:"change_count,omitempty"`
	Cause       string `json:"cause"`
}
