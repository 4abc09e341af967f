// Package record describes what clients did on a branch, and turns it into a
// proposal file. It does not speak the PostgreSQL protocol.
//
// A record is a list of [Entry] values in a serial order. [BuildDraft] writes
// each committed write as a statement of the change, and wraps each result that
// a client saw in an assertion, which refuses the proposal unless the result is
// the same at that point of the landing.
//
// Generated keys, random values and now() are different in every execution. The
// file inserts the very values that the client saw, so whatever the client
// computed from them stays right.
package record

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"
)

// A result above these limits is stored and asserted as a digest. The limits
// for a write are higher, because its rows can hold generated keys.
const (
	maxReadRows   = 50
	maxReadBytes  = 8 << 10
	maxWriteRows  = 5000
	maxWriteBytes = 256 << 10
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
	// IsRolledBack marks a write that is kept only for the rows that it returned.
	IsRolledBack bool `json:"is_rolled_back,omitempty"`
	// Problem says why the statement cannot be replayed.
	Problem string `json:"problem,omitempty"`
	// Failure is set if the statement failed because of the data.
	Failure *Failure `json:"failure,omitempty"`
	// RolledBackRead is set for a read that followed writes which were rolled back. Result is then the result without them.
	RolledBackRead *RolledBackRead `json:"rolled_back_read,omitempty"`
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
	// SpareKeys is set like DrawnKeys. It holds reserved values for the draws that preceded a reservation.
	SpareKeys []KeyRange `json:"spare_keys,omitempty"`
	// Draws has an element for each column from whose sequence the statement drew.
	Draws []Draw `json:"draws,omitempty"`
	// Upsert is set for ON CONFLICT DO UPDATE with RETURNING.
	Upsert *UpsertCounts `json:"upsert,omitempty"`
	// ScansNoTable is true for a write during which the session scanned nothing but catalogs.
	ScansNoTable bool `json:"scans_no_table,omitempty"`
	// CommitDraws is set like CommitSQL. It holds the columns from whose sequences the commit drew.
	CommitDraws []Column `json:"commit_draws,omitempty"`
	// DigestedRows holds the rows of a read's digest, if they are within the limits for a write. A rollback needs them.
	DigestedRows [][]*string `json:"-"`
}

// Draw says how many values a statement took from a column's sequence.
type Draw struct {
	Column
	SequenceOID uint32 `json:"sequence_oid"`
	Increment   int64  `json:"increment"`
	Count       int64  `json:"count"`
	// MayBeCached is true if the values can be from a block that the session took before another session took a later one.
	MayBeCached bool `json:"may_be_cached,omitempty"`
}

// Failure is an error that a client saw.
type Failure struct {
	SQLState string `json:"sqlstate"`
	// Constraint is the name of the violated one, or "".
	Constraint string `json:"constraint,omitempty"`
	// PrecedingWrites holds the earlier writes that were rolled back with the statement.
	PrecedingWrites []*Entry `json:"preceding_writes,omitempty"`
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

func (e *Entry) isCommittedWrite() bool { return e.IsWrite && !e.IsRolledBack }

// SetRows stores rows in e.Result, or their digest if they are many.
func (e *Entry) SetRows(rows [][]*string) {
	maxRows, maxBytes := maxReadRows, maxReadBytes
	if e.IsWrite {
		maxRows, maxBytes = maxWriteRows, maxWriteBytes
	}
	byteCount := 0
	hashes := make([][]byte, len(rows))
	for index, row := range rows {
		text := formatRow(row)
		hash := sha256.Sum256([]byte(text))
		hashes[index] = hash[:]
		byteCount += len(text)
	}
	e.RowCount, e.Result.Rows, e.Result.Digest = int64(len(rows)), rows, ""
	e.DigestedRows = nil
	if len(rows) <= maxRows && byteCount <= maxBytes {
		return
	}
	if len(rows) <= maxWriteRows && byteCount <= maxWriteBytes {
		e.DigestedRows = rows
	}
	if !e.Result.IsOrdered {
		slices.SortFunc(hashes, bytes.Compare)
	}
	digest := sha256.Sum256(bytes.Join(hashes, nil))
	e.Result.Rows, e.Result.Digest = nil, hex.EncodeToString(digest[:])
}

var fieldEscaper = strings.NewReplacer(`"`, `""`, `\`, `\\`)

// formatRow returns what PostgreSQL's cast of a record to text returns.
func formatRow(row []*string) string {
	fields := make([]string, len(row))
	for index, value := range row {
		switch {
		case value == nil:
		case *value == "" || strings.ContainsAny(*value, "\"\\(), \t\n\v\f\r"):
			fields[index] = `"` + fieldEscaper.Replace(*value) + `"`
		default:
			fields[index] = *value
		}
	}
	return "(" + strings.Join(fields, ",") + ")"
}
