// Package proposal parses proposal files.
//
// A proposal file is SQL with directives in line comments:
//
//	-- pgland:title Refund duplicate fees
//	-- pgland:change
//	UPDATE accounts SET balance = balance + 250 WHERE id IN (4, 9);
//	-- pgland:check no_negative_balance
//	SELECT id FROM pgland_new.accounts WHERE balance < 0;
//
// [Parse] finds the directives with PostgreSQL's scanner, so text inside a
// string is never one. It then parses each section, omits or translates what
// a script needs only outside pgland, and rejects what cannot be
// part of a landing transaction. That rejection gives authors an early error
// with a line number. It is not the security boundary: dynamic SQL and stored
// functions are invisible here, so the database enforces the rules again.
package proposal

import (
	"fmt"

	"github.com/pgland/pgland/model"
)

// Limits of a proposal file.
const (
	// MaxFileBytes includes the data of COPY, and MaxSQLBytes does not.
	MaxFileBytes = 64 << 20
	MaxSQLBytes  = 1 << 20
	// maxMessages limits the errors that are reported for one file.
	maxMessages = 50
	// MaxStatements limits the statements of the change.
	MaxStatements = 10_000
	// MaxQueries limits the checks and effect queries together.
	MaxQueries = 100
	// MaxTitleLength and MaxNameLength are in characters. The second applies to
	// check names and destinations.
	MaxTitleLength = 200
	MaxNameLength  = 63
)

// DefaultDriftPercent applies to a file without a drift directive.
const DefaultDriftPercent = 10

// The schemas through which checks and effect queries read row images.
const (
	OldImageSchema = "pgland_old"
	NewImageSchema = "pgland_new"
)

// File is a valid proposal file.
type File struct {
	// Title is empty if the file has no title directive.
	Title string
	// Statements is the change. It is empty only in a migration.
	Statements []Statement
	Checks     []Check
	Effects    []Effect
	Drift      Drift
	Overwrites []Overwrite
	// Targets are the only tables that the change may write. It may write any if there are none.
	Targets    []Target
	TableLocks []TableLock
	// SelectsIsolationLevel is true if the file overrides default_transaction_isolation before its first statement.
	SelectsIsolationLevel bool
	// RevertsID is the landed proposal that the file undoes, or empty.
	RevertsID string
	// IsLockIndependent is true if the author asserts that no use of SKIP LOCKED, NOWAIT or lock_timeout changes the result.
	IsLockIndependent bool
	// IsErasure is true if pgland must keep no row value and no file once the proposal's effects are delivered.
	IsErasure bool
	// SkippedTriggers do not fire for the proposal's writes.
	SkippedTriggers []SkippedTrigger
	TriggerSwitches []TriggerSwitch
	Truncations     []Truncation
	// Batch is nil unless the file lands as a series.
	Batch *Batch
	// Migration is nil unless the file has schema steps. The other fields then describe its data change.
	Migration *Migration
	// Notes says what was ignored or translated, in the order of the file.
	Notes       []model.LineMessage
	CopyTargets []CopyTarget
	// InnerCommitLine is that of the last omitted COMMIT that precedes a part of the change, or of its DO block. It can be 0.
	InnerCommitLine int
	CommittingLoops []CommittingLoop
	// SavepointLine is that of the last omitted SAVEPOINT. It can be 0.
	SavepointLine int
	// ApplicationNameLine is that of an omitted SET application_name, or of its DO block. It can be 0.
	ApplicationNameLine int
	// CreatedTableNames has the names, without a schema, of the permanent tables that the file may create.
	CreatedTableNames []string

	// resultStatements has the origin of each of Statements that translates \gset, by its SQL.
	resultStatements map[string]resultStatement
}

// CopyTarget is the table of a COPY statement, which Statements has as an INSERT.
// That is equivalent only if the table has no rule.
type CopyTarget struct {
	Table string
	Line  int
	// FieldCount is that of each row.
	FieldCount int
	// DelimiterAdvice ends the message of an error in the rows. It is empty unless they seem to have another delimiter.
	DelimiterAdvice string
}

// Statement is one statement of the change.
type Statement struct {
	// SQL starts with the first token and has no trailing semicolon.
	SQL string
	// Line is the line of the first token, counted from 1.
	Line int
	// IsInternalDDL is true for the creation of a temporary table by the translation of COPY. It fires no event trigger.
	IsInternalDDL bool
	// CreatedTableWrite is zero unless the statement inserts into or deletes from one of File.CreatedTableNames.
	CreatedTableWrite CreatedTableWrite
}

// Query is the read-only query of a check or an effect.
type Query struct {
	// SQL starts with the first token, has no trailing semicolon, and is safe to
	// wrap as "(" + SQL + "\n)".
	SQL string
	// Line is the line of the first token, counted from 1.
	Line int
}

// Check is a query that must return no rows. Name is lowercase and unique in the file.
type Check struct {
	Name string
	Query
}

// Effect is a query that returns idempotency_key and payload. Destination is
// lowercase. Several effects may have the same destination.
type Effect struct {
	Destination string
	Query
}

// Drift is the drift limit.
type Drift struct {
	// None refuses the proposal on any conflict. Percent is then 0.
	None    bool
	Percent float64
	// MaxCount, unless it is 0, allows each count of rows or effects to be anything up to it.
	MaxCount int64
	// Series is set for a part of a series. The limit is then an upper bound on the totals of all parts.
	Series *SeriesCounts
}

// SeriesCounts has the counts of a series' rehearsal, and the totals of its landed parts.
type SeriesCounts struct {
	Rehearsed model.Result
	Landed    model.Result
}

// AppendOnlyOption is the word of a target directive that sets Target.IsAppendOnly.
const AppendOnlyOption = "append"

// Target names a table that the change may write, as [Overwrite] does.
type Target struct {
	Schema string
	Table  string
	// IsAppendOnly requires that the change inserts a row, and updates and deletes none.
	IsAppendOnly bool
	Line         int
}

// Batch names the table by whose keys a series is divided, as [Overwrite] does.
type Batch struct {
	Schema string
	Table  string
	Line   int
}

// Overwrite allows the change to overwrite concurrent writes to one column, or to all if Column is empty.
// The names are unquoted, and folded as PostgreSQL folds identifiers.
type Overwrite struct {
	// Schema is empty if the directive does not qualify the table.
	Schema, Table, Column string
	Line                  int
}

// Error is a defect in a proposal file.
type Error struct {
	// Line is counted from 1. It is 0 if the error concerns the whole file.
	Line    int
	Message string
	// IsTooLarge means that the SQL exceeds MaxSQLBytes.
	IsTooLarge bool
	// Others lists the later defects of the same file.
	Others []*Error
}

func (e *Error) Error() string {
	if e.Line == 0 {
		return e.Message
	}
	return fmt.Sprintf("line %d: %s", e.Line, e.Message)
}

func newError(line int, format string, arguments ...any) error {
	return &Error{Line: line, Message: fmt.Sprintf(format, arguments...)}
}
