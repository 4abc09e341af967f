package model

import "time"

// BranchState says whether a recorded branch accepts connections.
type BranchState string

// The states of a recorded branch. The record of a closed branch can still be proposed.
const (
	BranchOpening BranchState = "opening"
	BranchOpen    BranchState = "open"
	BranchClosed  BranchState = "closed"
)

// RecordedBranch is a branch whose clients' statements are recorded. Only the
// principal that created it can see it.
type RecordedBranch struct {
	Name  string      `json:"name"`
	State BranchState `json:"state" enum:"opening,open,closed"`
	// Detail says what an opening branch waits for, or why the branch closed.
	Detail string `json:"detail,omitempty"`
	Role   string `json:"role"`
	// URL is the connection string of an open branch, with its password. Lists omit it.
	URL string `json:"url,omitempty"`
	// Server is the name of the server that carries the branch's connections.
	Server         string       `json:"server"`
	BranchPoint    *BranchPoint `json:"branch_point,omitempty"`
	StatementCount int          `json:"statement_count"`
	CreatedAt      time.Time    `json:"created_at"`
}

// RecordedBranchList holds all recorded branches of a principal, newest first.
type RecordedBranchList struct {
	Branches []RecordedBranch `json:"branches"`
}

// DraftOptions are the author's decisions about a record. Statements are
// identified by their number in the record.
type DraftOptions struct {
	Title string `json:"title,omitempty"`
	// Omit lists the statements to leave out.
	Omit []int `json:"omit,omitempty"`
	// Literal lists the statements that are correct as written, although they return, seem to use or
	// write a value that differs in the landing.
	Literal []int `json:"literal,omitempty"`
	// Unasserted lists the responses on which no write depends: TABLE.COLUMN or SCHEMA.TABLE.COLUMN
	// for one column of every result, or a statement's number for its rows and its row count.
	Unasserted []string `json:"unasserted,omitempty"`
	// Unordered lists the keys, as TABLE.COLUMN or SCHEMA.TABLE.COLUMN, by which no consumer polls for new rows.
	// A row with a reserved key may then land after rows with higher ones.
	Unordered []string `json:"unordered,omitempty"`
}

// DraftTimeout is how long a server may take to write and replay the file for a record.
const DraftTimeout = 100 * time.Second

// Draft is the proposal file for a record, or the reasons why there is none.
type Draft struct {
	// Source is empty if there are Problems.
	Source   string          `json:"source,omitempty"`
	Problems []RecordProblem `json:"problems,omitempty"`
}

// RecordProblem says why a recorded statement cannot be replayed faithfully.
type RecordProblem struct {
	// Statement is 0 if the problem concerns the whole record.
	Statement int `json:"statement,omitempty"`
	// SQL is the beginning of the statement.
	SQL   string `json:"sql,omitempty"`
	Cause string `json:"cause"`
}

// DroppedBranch is the outcome of dropping a recorded branch.
type DroppedBranch struct {
	Name string `json:"name"`
	// Existed is false if there was no such branch, as after an earlier attempt.
	Existed bool `json:"existed"`
}
