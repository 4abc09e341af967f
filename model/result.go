package model

import (
	"encoding/json"
	"time"
)

// Row maps column names to values in PostgreSQL's text format. NULL is nil.
type Row map[string]*string

// Result is what one execution of a proposal did.
type Result struct {
	Tables               []TableResult  `json:"tables"`
	Checks               []CheckResult  `json:"checks"`
	Effects              []EffectResult `json:"effects"`
	DurationMilliseconds float64        `json:"duration_ms"`
	// Objects lists the tables that were created, the views that were refreshed and the sequences that were advanced.
	Objects []ObjectChange `json:"objects,omitempty"`
	// Notes says which parts of the file were ignored or translated.
	Notes []LineMessage `json:"notes,omitempty"`
	// HasAllRows is true if every written row was stored, for review and for undo.
	HasAllRows bool `json:"has_all_rows,omitempty"`
	// HasWideRow is true if a rehearsal updated or deleted a row that is too large for its landing to store.
	HasWideRow bool `json:"has_wide_row,omitempty"`
	// SummedUpdateCount is the number of updates in Tables that a landing merged into a later update of the same row.
	SummedUpdateCount int64 `json:"summed_update_count,omitempty"`
	// MayNotify, in a rehearsal, is true if the proposal can send a notification or a logical message, or runs code that is not analyzed.
	MayNotify bool `json:"may_notify,omitempty"`
	// HiddenRowsCause, unless it is empty, says why Checks has no failing rows and Effects no samples.
	HiddenRowsCause string `json:"hidden_rows_cause,omitempty"`
}

// CountWrites returns the number of row writes to all tables.
func (r *Result) CountWrites() (count int64) {
	for _, table := range r.Tables {
		count += table.Inserted + table.Updated + table.Deleted
	}
	return count
}

// TableResult counts the row writes to one table, including those of triggers
// and cascades. A row that is updated twice counts twice. Writes to a partition
// count for the root of its partition tree.
type TableResult struct {
	// Table is schema-qualified, and quoted where SQL requires it.
	Table    string `json:"table"`
	Inserted int64  `json:"inserted"`
	Updated  int64  `json:"updated"`
	Deleted  int64  `json:"deleted"`
	// Columns gives the order of the columns in Samples.
	Columns []string `json:"columns,omitempty"`
	// ColumnNumbers has the attnum of each of Columns. It is stored, and omitted from responses.
	ColumnNumbers []int `json:"column_numbers,omitempty" hidden:"true"`
	// HiddenColumns are left out of Columns and Samples, because the viewer's role cannot read them.
	HiddenColumns []string `json:"hidden_columns,omitempty"`
	// Samples includes each operation that occurs, with excerpts of long values. It is empty
	// if the viewer's role can read no column of the table, or if row security applies to it.
	Samples []RowChange `json:"samples,omitempty"`
}

// RowChange is one row write. Before is nil for an insert, After for a delete.
type RowChange struct {
	Before Row `json:"before,omitempty"`
	After  Row `json:"after,omitempty"`
}

// Operation is the kind of a row write.
type Operation string

// The operations.
const (
	OperationInsert Operation = "insert"
	OperationUpdate Operation = "update"
	OperationDelete Operation = "delete"
)

// GetOperation returns the kind of the write.
func (c RowChange) GetOperation() Operation {
	switch {
	case c.Before == nil:
		return OperationInsert
	case c.After == nil:
		return OperationDelete
	}
	return OperationUpdate
}

// CheckResult is the outcome of one check.
type CheckResult struct {
	Name    string   `json:"name"`
	Passed  bool     `json:"passed"`
	Columns []string `json:"columns,omitempty"`
	// FailingRows holds the first rows that the check returned.
	FailingRows []Row `json:"failing_rows,omitempty"`
}

// EffectResult summarizes the effects for one destination.
type EffectResult struct {
	Destination string `json:"destination"`
	// Count is the number of distinct idempotency keys.
	Count int64 `json:"count"`
	// ReusedCount is the number of keys that an earlier proposal released with
	// the same payload. These are not sent again.
	ReusedCount int64 `json:"reused_count,omitempty"`
	// ConflictCount, in a rehearsal, is the number of keys that an earlier
	// proposal released with another payload. The landing is refused if it
	// produces such a key too; it may not, if the keys come from a sequence.
	ConflictCount int64    `json:"conflict_count,omitempty"`
	Samples       []Effect `json:"samples,omitempty"`
}

// Effect is one message to a destination.
type Effect struct {
	Destination    string          `json:"destination"`
	IdempotencyKey string          `json:"idempotency_key"`
	Payload        json.RawMessage `json:"payload"`
}

// ToMilliseconds converts a duration for a field whose name ends in Milliseconds.
func ToMilliseconds(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }
