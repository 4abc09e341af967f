package changefeed

import (
	"github.com/pgland/pgland/internal/cluster/primary"
)

// LSN is a position in the write-ahead log. It prints and scans as pg_lsn.
type LSN = primary.LSN

// Position is a point in the history of the cluster. LSNs of different
// timelines are not comparable.
type Position struct {
	Timeline uint32
	LSN      LSN
}

// Consumer receives the feed. All calls come from one goroutine, in the order
//
//	(StartCoverage (BeginTransaction ApplyChange+ CommitTransaction)* EndCoverage)*
//
// except that EndCoverage can also interrupt a transaction. A slow
// Consumer delays [Feed.Sync].
type Consumer interface {
	// StartCoverage announces that every transaction whose commit record ends
	// after start will be delivered. Nothing is known about earlier ones.
	StartCoverage(start Position)
	// BeginTransaction starts a transaction that has committed. Its EndLSN is 0.
	BeginTransaction(transaction Transaction)
	// ApplyChange delivers one change. The Change, its tuples and their bytes
	// are reused after the call. Its Relation is immutable and may be kept.
	ApplyChange(change *Change)
	// CommitTransaction ends the transaction, now with its EndLSN.
	CommitTransaction(transaction Transaction)
	// EndCoverage announces a gap: later commits are not delivered.
	EndCoverage(cause error)
}

// Transaction identifies a committed transaction.
type Transaction struct {
	// ID is the 64-bit ID that pg_current_xact_id() returned in it.
	ID uint64
	// CommitLSN is the start of the commit record, and EndLSN its end. For a
	// record boundary B, such as a branch point, CommitLSN >= B is equivalent to
	// EndLSN > B.
	CommitLSN LSN
	EndLSN    LSN
}

// Operation is the kind of a [Change].
type Operation uint8

// The operations. Only the first three have a Relation and tuples.
const (
	OperationInsert Operation = iota + 1
	OperationUpdate
	OperationDelete
	// OperationTruncate removed every row of the table.
	OperationTruncate
	// OperationKeyless wrote unknown rows: the table has no replica identity, the
	// key has no UTF-8 form, or the transaction is too large for its rows to be kept.
	OperationKeyless
	// OperationSchemaChange is a DDL command. Its RelationOID is that of a relation
	// or a function that it affects, or 0 if it can affect any.
	OperationSchemaChange
)

// Change is one change of a committed transaction.
type Change struct {
	Operation Operation
	// RelationOID is the OID of the leaf table, never of a partitioned table.
	// An update that moves a row between partitions is a delete and an insert.
	RelationOID uint32
	Relation    *Relation
	// Old is set for a delete. For an update it is set only if the replica
	// identity is FULL, changed, or is stored out of line. Columns outside the
	// replica identity are ValueAbsent.
	Old Tuple
	// New is set for an insert and an update.
	New Tuple
	// IsDeleteOnly is true for an OperationKeyless that stands for deleted rows.
	IsDeleteOnly bool
}

// GetOldKey returns a tuple whose replica identity columns have the values from
// before an update or a delete.
func (c *Change) GetOldKey() Tuple {
	if c.Old != nil {
		return c.Old
	}
	return c.New
}

// Relation describes the tuples of a leaf table. A new value replaces it when
// the table's definition may have changed.
type Relation struct {
	OID  uint32
	Name string
	// HasFullIdentity is true for REPLICA IDENTITY FULL. Then every column has
	// IsIdentity set, and the primary key must come from the catalog.
	HasFullIdentity bool
	// Columns omits dropped and generated columns, and its order can differ
	// between the partitions of one table. Match columns by name.
	Columns []Column

	// hasUnknownNames is true if a name has no UTF-8 form.
	hasUnknownNames bool
}

// Column is one column of a [Relation].
type Column struct {
	Name    string
	TypeOID uint32
	// IsIdentity is true if the column is part of the replica identity.
	IsIdentity bool
}

// Tuple has one value for each of [Relation.Columns].
type Tuple []Value

// ValueKind says what is known about a [Value].
type ValueKind uint8

const (
	// ValueAbsent is an unknown value, or one without a UTF-8 form.
	ValueAbsent ValueKind = iota
	// ValueNull is SQL's NULL.
	ValueNull
	// ValueUnchanged is a TOASTed value that an update did not change. If the
	// column is part of the replica identity, Change.Old has the value.
	ValueUnchanged
	// ValueText is a value whose Text is set.
	ValueText
)

// Value is one column of a [Tuple].
type Value struct {
	Kind ValueKind
	// Text is PostgreSQL's text output under [GetOutputSettings].
	Text []byte
}

// GetOutputSettings returns the session settings under which the feed's values
// are formatted. Text from another session is comparable only under the same.
func GetOutputSettings() map[string]string {
	return map[string]string{
		"bytea_output":       "hex",
		"client_encoding":    "UTF8",
		"DateStyle":          "ISO",
		"extra_float_digits": "1",
		"IntervalStyle":      "postgres",
		"TimeZone":           "UTC",
	}
}
