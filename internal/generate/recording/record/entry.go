// Package record describes what clients did on a branch, and turns it into a
// proposal file. It does not speak the PostgreSQL protocol.
//
// A record is a list of [Entry] values in a serial order. [BuildDraft] writes
// each committed write as a statement of the change, and wraps each result that
// a client saw in an assertion, which refuses the proposal unless the result is
// the same at that point of the landing.
//
// The file is one transaction with one clock. It inserts the keys and the random
// values that INSERT ... RETURNING gave the client, so whatever the client computed
// from them stays right. Every time is the landing's.
package record

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/generate/recording/writelog"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// A read above the first two limits is asserted as a digest. Any result above the last two is also stored as one.
const (
	maxListedRows  = 50
	maxListedBytes = 8 << 10
	maxStoredRows  = 5000
	maxStoredBytes = 1 << 20
)

// Entry is one executed statement.
type Entry struct {
	// Number is the position in the record, from 1.
	Number int `json:"number"`
	// Connection identifies the client's session.
	Connection int64 `json:"connection"`
	// SQL has literals instead of parameters, and no comments.
	SQL     string `json:"sql"`
	IsWrite bool   `json:"is_write,omitempty"`
	// IsRolledBack marks a write that is kept only for its response.
	IsRolledBack bool `json:"is_rolled_back,omitempty"`
	// Problem says why the statement cannot be replayed.
	Problem string `json:"problem,omitempty"`
	// Failure is set if the statement failed because of the data.
	Failure *Failure `json:"failure,omitempty"`
	// FollowsRolledBackWrite is true if the statement saw a write that was then rolled back.
	FollowsRolledBackWrite bool `json:"follows_rolled_back_write,omitempty"`
	// RolledBackRead means the same in the stored records of earlier releases.
	RolledBackRead json.RawMessage `json:"rolled_back_read,omitempty"`
	// IsClockReading is true for a query that reads the clock and no data. The file omits it.
	IsClockReading bool `json:"is_clock_reading,omitempty"`
	// StartedAt is the branch's clock before the statement, in Unix microseconds. It is 0 in a record without Writes.
	StartedAt int64 `json:"started_at,omitempty"`
	// Writes has the rows that a committed write wrote, with those of the commit if it is the transaction's last.
	Writes writelog.Summary `json:"writes,omitempty"`
	// CopyRows holds the rows of a COPY FROM, in text format. NULL is nil.
	CopyRows [][]*string `json:"copy_rows,omitempty"`
	// Settings holds the session's settings that differ from a landing's.
	Settings map[string]Setting `json:"settings,omitempty"`
	// FinalSettings is Settings after the statement, whose functions can change them.
	FinalSettings map[string]Setting `json:"final_settings,omitempty"`
	// TemporaryTables and FinalTemporaryTables are those of the session before and after the statement.
	TemporaryTables      TemporaryTables `json:"temporary_tables,omitempty"`
	FinalTemporaryTables TemporaryTables `json:"final_temporary_tables,omitempty"`
	// EndsTransaction is true for the last entry of a writing transaction.
	EndsTransaction bool `json:"ends_transaction,omitempty"`
	// CommittedTemporaryTables are those of the session after that transaction's commit.
	CommittedTemporaryTables TemporaryTables `json:"committed_temporary_tables,omitempty"`
	// CommitSQL is set on the last entry of a writing transaction. It fires the
	// deferred triggers, as that transaction's commit did.
	CommitSQL string `json:"commit_sql,omitempty"`
	// Now and LocalNow are now() and localtimestamp as text.
	Now      string `json:"now,omitempty"`
	LocalNow string `json:"local_now,omitempty"`
	// RowCount is the count in the command tag.
	RowCount int64 `json:"row_count"`
	// Result is nil if the statement is of a kind that returns no rows.
	Result *Result `json:"result,omitempty"`
	// DrawnKeys is set on the first entry of a transaction. It holds the values
	// that sequences have produced since the last entry that had it.
	DrawnKeys []KeyRange `json:"drawn_keys,omitempty"`
	// ReservedKeys holds the values that the primary's sequences set aside for this statement.
	ReservedKeys []KeyRange `json:"reserved_keys,omitempty"`
	// Draws has an element for each column from whose sequence the statement drew.
	Draws []Draw `json:"draws,omitempty"`
	// Upsert is set for ON CONFLICT DO UPDATE with RETURNING.
	Upsert *UpsertCounts `json:"upsert,omitempty"`
	// CommitDraws is set like CommitSQL. It holds the columns from whose sequences the commit drew.
	CommitDraws []Column `json:"commit_draws,omitempty"`
}

// Draw says how many values a statement took from a column's sequence.
type Draw struct {
	Column
	SequenceOID uint32 `json:"sequence_oid"`
	Increment   int64  `json:"increment"`
	Count       int64  `json:"count"`
	// Last is the last of those values.
	Last int64 `json:"last"`
	// MayBeCached is true if the values can be from a block that the session took before another session took a later one.
	MayBeCached bool `json:"may_be_cached,omitempty"`
}

// Failure is an error that a client saw.
type Failure struct {
	SQLState string `json:"sqlstate"`
	// Constraint is the name of the violated one, or "".
	Constraint string `json:"constraint,omitempty"`
	// Message is the primary error message, or "" if Constraint identifies the error.
	Message string `json:"message,omitempty"`
	// PrecedingWrites means Entry.FollowsRolledBackWrite in the stored records of earlier releases.
	PrecedingWrites json.RawMessage `json:"preceding_writes,omitempty"`
}

// KeyRange holds the values from First to Last, inclusive, of a column's sequence.
type KeyRange struct {
	Column
	First int64 `json:"first"`
	Last  int64 `json:"last"`
	// SequenceOID is set for reserved values.
	SequenceOID uint32 `json:"sequence_oid,omitempty"`
}

// Setting is a session's value of a setting, and the value that a landing starts with.
type Setting struct {
	Value   string `json:"value"`
	Default string `json:"default"`
}

// Result is what a statement returned. It has either Rows or a Digest.
type Result struct {
	Columns []Column `json:"columns"`
	// Rows holds values in PostgreSQL's text format. NULL is nil.
	Rows      [][]*string `json:"rows,omitempty"`
	Digest    string      `json:"digest,omitempty"`
	IsOrdered bool        `json:"is_ordered,omitempty"`
	// IsVoid is true if every column has the type void.
	IsVoid bool `json:"is_void,omitempty"`
}

// Column is a column of a Result. TableOID is 0 unless it is a plain reference
// to a column of a table.
type Column struct {
	TableOID uint32 `json:"table_oid,omitempty"`
	Number   int    `json:"number,omitempty"`
}

// IsCommittedWrite is false for a read, and for a write that has been rolled back.
func (e *Entry) IsCommittedWrite() bool { return e.IsWrite && !e.IsRolledBack }

// HasReturnedValue is false for a function of type void, and for RETURNING without a row, which shows only the row count.
// NULL and the absence of a function's rows tell the client something about the data too.
func (e *Entry) HasReturnedValue() bool {
	return e.Result != nil && !e.Result.IsVoid && (e.RowCount > 0 || !e.HasRowCount())
}

// HasResponse reports whether the client can learn something about the data from e. Procedural code can test the data and
// raise an error, so even its success counts.
func (e *Entry) HasResponse() bool { return e.HasReturnedValue() || e.HasRowCount() || e.canTestData() }

// canTestData is true for a query, a procedure or a DO block, and for a statement that fills a table from a query.
func (e *Entry) canTestData() bool {
	root := parseEntry(e)
	return root.GetSelectStmt() != nil || root.GetCallStmt() != nil || root.GetDoStmt() != nil || root.GetCreateTableAsStmt() != nil
}

// HasRowCount reports whether the statement is an INSERT, an UPDATE, a DELETE or a MERGE.
func (e *Entry) HasRowCount() bool {
	_, hasRowCount := syntax.Unwrap(parseEntry(e)).(interface{ GetReturningList() []*pg.Node })
	return hasRowCount
}

func (e *Entry) hasSeenRolledBackWrite() bool {
	return e.FollowsRolledBackWrite || e.RolledBackRead != nil || e.Failure != nil && e.Failure.PrecedingWrites != nil
}

// parseEntry returns nil unless entry's SQL is one statement.
func parseEntry(entry *Entry) *pg.Node { return parseStatement(entry.SQL) }

// parseStatement returns nil unless sql is one statement.
func parseStatement(sql string) *pg.Node {
	parsed, _ := syntax.Parse(sql)
	if len(parsed) != 1 {
		return nil
	}
	return parsed[0].Node
}

// SetRows stores rows in e.Result, or their digest if they are many.
func (e *Entry) SetRows(rows [][]*string) {
	e.RowCount = int64(len(rows))
	e.Result.Rows = rows
	e.Result.digestRowsAbove(maxStoredRows, maxStoredBytes)
}

// DigestLargeRead replaces r.Rows by their digest if a file would not list them.
func (r *Result) DigestLargeRead() { r.digestRowsAbove(maxListedRows, maxListedBytes) }

func (r *Result) digestRowsAbove(maxRows, maxBytes int) {
	byteCount := 0
	hashes := make([][]byte, len(r.Rows))
	for index, row := range r.Rows {
		text := formatRow(row)
		hash := sha256.Sum256([]byte(text))
		hashes[index] = hash[:]
		byteCount += len(text)
	}
	if len(r.Rows) <= maxRows && byteCount <= maxBytes {
		return
	}
	if !r.IsOrdered {
		slices.SortFunc(hashes, bytes.Compare)
	}
	digest := sha256.Sum256(bytes.Join(hashes, nil))
	r.Rows = nil
	r.Digest = hex.EncodeToString(digest[:])
}

var fieldEscaper = strings.NewReplacer(`"`, `""`, `\`, `\\`)

// formatRow returns what PostgreSQL's cast of a record to text returns.
func formatRow(row []*string) string {
	fields := make([]string, len(row))
	for index, value := range row {
		fields[index] = formatField(value)
	}
	return "(" + strings.Join(fields, ",") + ")"
}

func formatField(value *string) string {
	switch {
	case value == nil:
		return ""
	case *value == "" || strings.ContainsAny(*value, "\"\\(), \t\n\v\f\r"):
		return `"` + fieldEscaper.Replace(*value) + `"`
	}
	return *value
}
