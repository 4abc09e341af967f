package footprint

import (
	"slices"

	"github.com/pgland/pgland/internal/base/sliceset"
	"github.com/pgland/pgland/internal/sql/footprint/filter"
)

// UseKind says what a [TableUse] does.
type UseKind string

// The kinds of use.
const (
	UseScan UseKind = "scan"
	// UseImage reads written rows: pgland_old, pgland_new, or a trigger's OLD and NEW.
	UseImage           UseKind = "image"
	UseForeignKeyCheck UseKind = "foreign_key"
	UseUniqueCheck     UseKind = "unique"
	UseInsert          UseKind = "insert"
	UseUpdate          UseKind = "update"
	UseDelete          UseKind = "delete"
)

// AnyName stands for every temporary table, or every sequence.
const AnyName = ""

// UseGroup lists what some parts of the file can use in any execution. Unlike a
// [Read], it follows from the SQL and the catalog alone.
type UseGroup struct {
	Origins []Origin   `json:"origins"`
	Tables  []TableUse `json:"tables,omitempty"`
	SessionUse
}

// SessionUse describes the use of anything but permanent tables.
type SessionUse struct {
	TemporaryReads  []string `json:"temporary_reads,omitempty"`
	TemporaryWrites []string `json:"temporary_writes,omitempty"`
	// Sequences has the names, without a schema, of the sequences that are advanced.
	Sequences []string `json:"sequences,omitempty"`
	// IsBarrier is true for a use of settings, cursors, constraint timing or currval.
	IsBarrier bool `json:"is_barrier,omitempty"`
	// HasNontransactionalState is true for a use of session state that ROLLBACK TO SAVEPOINT does
	// not restore: currval, lastval, the random seed, a cursor's position or a temporary sequence.
	HasNontransactionalState bool `json:"has_nontransactional_state,omitempty"`
	// HasOpaqueCode is true for code that the analysis does not see. IsOpaque is also true after such code.
	HasOpaqueCode       bool `json:"has_opaque_code,omitempty"`
	IsOpaque            bool `json:"is_opaque,omitempty"`
	HasStatementTrigger bool `json:"has_statement_trigger,omitempty"`
	// ReadsStatementTime is true for a call of statement_timestamp, which has one value in each top-level statement.
	ReadsStatementTime bool `json:"reads_statement_time,omitempty"`
	// ReadsClock is true for a call of clock_timestamp or uuidv7, whose values increase from row to row.
	ReadsClock bool `json:"reads_clock,omitempty"`
	// ReadsTransactionID is true for a use of the system column xmin or xmax.
	ReadsTransactionID bool `json:"reads_transaction_id,omitempty"`
	// ReadsRowLocks is true for a use of xmax that is no upsert test: see row_lock_reads.go.
	ReadsRowLocks bool `json:"reads_row_locks,omitempty"`
	// TakesExplicitLock is true for a locking clause such as FOR UPDATE, an advisory lock, or LOCK in stored code.
	// TakesOwnLock omits the functions and triggers that the file invokes.
	TakesExplicitLock bool `json:"takes_explicit_lock,omitempty"`
	TakesOwnLock      bool `json:"takes_own_lock,omitempty"`
}

// TableUse is a read or a write of the partition tree RootOID.
type TableUse struct {
	RootOID uint32  `json:"root_oid"`
	Kind    UseKind `json:"kind"`
	// IsOwn is true for a use by a statement's own text or its views, as opposed to
	// functions, triggers, constraints, policies and ON CONFLICT.
	IsOwn bool `json:"is_own,omitempty"`
	// HasLockingClause is true for a scan whose rows FOR UPDATE or another locking clause can lock.
	HasLockingClause bool `json:"has_locking_clause,omitempty"`
	// Timing is equal, and not 0, for uses that run in the same pass over the statement's rows.
	Timing Timing `json:"timing,omitempty"`
	// Columns lists what a read tests or returns, and what an update can change.
	Columns []string `json:"columns,omitempty"`
	// Keys restricts the rows by the literal values of the table's key.
	Keys filter.Filter `json:"keys,omitzero"`
}

// IsWrite reports whether u is an insert, an update or a delete.
func (u TableUse) IsWrite() bool {
	return u.Kind == UseInsert || u.Kind == UseUpdate || u.Kind == UseDelete
}

// Affects reports whether u is a write that can change what other reads or does.
func (u TableUse) Affects(other TableUse) bool {
	if !u.IsWrite() {
		return false
	}
	// After an update, a row can have any value in the assigned columns.
	keys := u.Keys.Project(func(name string) bool { return !slices.Contains(u.Columns, name) })
	switch {
	case keys.IsDisjoint(other.Keys):
		return false
	case other.Kind == UseImage: // An update of any column adds its row to the images.
		return true
	case u.Kind == UseInsert: // Two equal keys are an error in either order.
		return !other.IsWrite() && other.Kind != UseUniqueCheck
	case u.Kind == UseUpdate: // A CHECK constraint can relate the columns of two updates.
		return other.Kind == UseUpdate || sliceset.ContainsAny(u.Columns, other.Columns)
	}
	return other.Kind != UseInsert
}

// Dependency says why the order of two parts of a file can matter.
type Dependency struct {
	// OwnTables has the root OIDs of the tables in which their own uses overlap, and
	// NestedTables those of all other overlaps. See [TableUse.IsOwn].
	OwnTables, NestedTables []uint32
	// SharesSequence is also true if both read a clock that advances within a transaction.
	SharesSequence bool
	// SharesSessionState covers temporary tables, [SessionUse.IsBarrier] and opaque code.
	SharesSessionState bool
}

// UseIndex answers which parts of a file can be reordered or divided.
type UseIndex struct {
	groups map[Origin][]*indexedGroup
}

type indexedGroup struct {
	*SessionUse
	tables map[uint32][]TableUse
}

// HasNestedUpdate reports whether a function, a trigger, a cascade or a DO block can update the partition tree rootOID.
func (f *Footprint) HasNestedUpdate(rootOID uint32) bool {
	return slices.ContainsFunc(f.Uses, func(group UseGroup) bool {
		return slices.ContainsFunc(group.Tables, func(use TableUse) bool { return use.RootOID == rootOID && use.Kind == UseUpdate && !use.IsOwn })
	})
}

// IndexUses returns an index of f.Uses. Its cost is linear in their size.
func (f *Footprint) IndexUses() *UseIndex {
	result := &UseIndex{groups: map[Origin][]*indexedGroup{}}
	for _, group := range f.Uses {
		indexed := &indexedGroup{SessionUse: &group.SessionUse, tables: map[uint32][]TableUse{}}
		for _, use := range group.Tables {
			indexed.tables[use.RootOID] = append(indexed.tables[use.RootOID], use)
		}
		for _, origin := range group.Origins {
			result.groups[origin] = append(result.groups[origin], indexed)
		}
	}
	return result
}

// visitPairs calls visit for each use by left and each use of the same table by right.
func (x *UseIndex) visitPairs(left, right Origin, visit func(left, right TableUse)) {
	for _, leftGroup := range x.groups[left] {
		for _, rightGroup := range x.groups[right] {
			for rootOID, leftUses := range leftGroup.tables {
				for _, rightUse := range rightGroup.tables[rootOID] {
					for _, leftUse := range leftUses {
						visit(leftUse, rightUse)
					}
				}
			}
		}
	}
}

func (x *UseIndex) getSessionUse(origin Origin) (total SessionUse) {
	for _, group := range x.groups[origin] {
		total.Add(*group.SessionUse)
	}
	return total
}

// Add makes u include other.
func (u *SessionUse) Add(other SessionUse) {
	u.TemporaryReads = sliceset.Add(u.TemporaryReads, other.TemporaryReads...)
	u.TemporaryWrites = sliceset.Add(u.TemporaryWrites, other.TemporaryWrites...)
	u.Sequences = sliceset.Add(u.Sequences, other.Sequences...)
	u.IsBarrier = u.IsBarrier || other.IsBarrier
	u.HasNontransactionalState = u.HasNontransactionalState || other.HasNontransactionalState
	u.HasOpaqueCode = u.HasOpaqueCode || other.HasOpaqueCode
	u.IsOpaque = u.IsOpaque || other.IsOpaque
	u.HasStatementTrigger = u.HasStatementTrigger || other.HasStatementTrigger
	u.ReadsStatementTime = u.ReadsStatementTime || other.ReadsStatementTime
	u.ReadsClock = u.ReadsClock || other.ReadsClock
	u.ReadsTransactionID = u.ReadsTransactionID || other.ReadsTransactionID
	u.ReadsRowLocks = u.ReadsRowLocks || other.ReadsRowLocks
	u.TakesExplicitLock = u.TakesExplicitLock || other.TakesExplicitLock
	u.TakesOwnLock = u.TakesOwnLock || other.TakesOwnLock
}

// GeneratesOrderedValues reports whether u advances a sequence, or reads a clock that advances within a transaction.
func (u *SessionUse) GeneratesOrderedValues() bool {
	return len(u.Sequences) > 0 || u.readsAdvancingClock()
}

func (u *SessionUse) readsAdvancingClock() bool { return u.ReadsClock || u.ReadsStatementTime }

func (u *SessionUse) affects(other SessionUse) bool {
	return u.IsBarrier || u.IsOpaque || u.ReadsTransactionID || sharesName(u.TemporaryWrites, slices.Concat(other.TemporaryReads, other.TemporaryWrites))
}

// CanWriteTemporaryTable reports whether TemporaryWrites covers the temporary table name.
func (u *SessionUse) CanWriteTemporaryTable(name string) bool {
	return sharesName(u.TemporaryWrites, []string{name})
}

func sharesName(left, right []string) bool {
	return sliceset.ContainsAny(left, right) || len(left) > 0 && len(right) > 0 && slices.Contains(slices.Concat(left, right), AnyName)
}

// GetDependency compares two different parts of the file.
func (x *UseIndex) GetDependency(left, right Origin) Dependency {
	leftSession := x.getSessionUse(left)
	rightSession := x.getSessionUse(right)
	result := Dependency{
		SharesSequence:     sharesName(leftSession.Sequences, rightSession.Sequences) || leftSession.readsAdvancingClock() && rightSession.readsAdvancingClock(),
		SharesSessionState: leftSession.affects(rightSession) || rightSession.affects(leftSession),
	}
	x.visitPairs(left, right, func(left, right TableUse) {
		tables := &result.NestedTables
		if left.IsOwn && right.IsOwn {
			tables = &result.OwnTables
		}
		if !slices.Contains(*tables, left.RootOID) && (left.Affects(right) || right.Affects(left)) {
			*tables = append(*tables, left.RootOID)
		}
	})
	slices.Sort(result.OwnTables)
	slices.Sort(result.NestedTables)
	return result
}

// IsDivisible reports whether the code that a statement invokes does the same for
// each row if the statement runs several times, on disjoint sets of rows.
func (x *UseIndex) IsDivisible(origin Origin) bool {
	session := x.getSessionUse(origin)
	isDivisible := !session.IsBarrier && !session.HasOpaqueCode && !session.HasStatementTrigger && !session.ReadsStatementTime &&
		!session.ReadsTransactionID && !sharesName(session.TemporaryWrites, session.TemporaryReads)
	x.visitPairs(origin, origin, func(writer, reader TableUse) {
		isDivisible = isDivisible && (canInterleave(writer, reader) || !writer.Affects(reader))
	})
	return isDivisible
}

// canInterleave reports whether a division of their statement keeps the result although writer affects other.
func canInterleave(writer, other TableUse) bool {
	switch {
	case writer.IsOwn && other.IsOwn: // The caller proves that.
		return true
	case other.Kind == UseImage: // A row trigger has the same OLD and NEW in any order.
		return true
	case other.Kind == UseForeignKeyCheck || other.Kind == UseUniqueCheck:
		// An earlier check of the statement's own rows, or of an insert, can only fail in more cases.
		if writer.IsOwn || writer.Kind == UseInsert {
			return true
		}
	}
	return writer.Timing != TimingUnknown && writer.Timing == other.Timing
}

// MayChangeSettings is false if the part origin cannot change a setting.
func (f *Footprint) MayChangeSettings(origin Origin) bool {
	return len(f.Uses) == 0 || slices.ContainsFunc(f.Uses, func(group UseGroup) bool {
		return (group.IsBarrier || group.IsOpaque) && slices.Contains(group.Origins, origin)
	})
}

// CanRetryFromSavepoint reports whether a rollback to a savepoint undoes everything of the
// later parts of the file that any part can observe.
func (f *Footprint) CanRetryFromSavepoint() bool {
	return !f.IsOpaque && !slices.ContainsFunc(f.Uses, func(group UseGroup) bool { return group.HasNontransactionalState })
}

// MayWrite reports whether a part of the file can write the partition tree rootOID.
func (x *UseIndex) MayWrite(origin Origin, rootOID uint32) bool {
	return slices.ContainsFunc(x.groups[origin], func(group *indexedGroup) bool {
		return group.IsOpaque || slices.ContainsFunc(group.tables[rootOID], TableUse.IsWrite)
	})
}
