package footprint

import (
	"slices"

	"github.com/pgland/pgland/internal/base/sliceset"
	"github.com/pgland/pgland/internal/sql/footprint/filter"
)

// Part is a kind of section of a proposal file.
type Part string

// The parts of a proposal file.
const (
	PartChange Part = "change"
	PartCheck  Part = "check"
	PartEffect Part = "effect"
)

// Origin identifies a statement, a check or an effect query by its index in
// proposal.File's Statements, Checks or Effects.
type Origin struct {
	Part  Part `json:"part"`
	Index int  `json:"index"`
}

// Footprint is the read set and the write set of one execution. It is
// immutable, and its JSON form is bounded by about analyzer.MaxBytes.
type Footprint struct {
	// Tables describes every table that Reads and Writes name, by OID.
	Tables         map[uint32]Table `json:"tables"`
	Reads          []Read           `json:"reads"`
	Writes         []Write          `json:"writes"`
	UntrackedReads []UntrackedRead  `json:"untracked_reads,omitempty"`
	// Uses is for [Footprint.IndexUses].
	Uses []UseGroup `json:"uses,omitempty"`
	// RangedSequences is the result of ListRangeCandidates if a landing can draw the values of all
	// those sequences from ranges that it claims with its verdict. The caller sets it.
	RangedSequences []string `json:"ranged_sequences,omitempty"`
	// SchemaObjects has the sorted OIDs of the relations and functions whose
	// definitions the execution may depend on. If it is nil, that can be any object.
	SchemaObjects []uint32 `json:"schema_objects"`
	// IsOpaque is true if the proposal can run code that the analysis does not see.
	IsOpaque bool `json:"is_opaque,omitempty"`
	// IsTraced is true if a trace has replaced some of the predicted reads.
	IsTraced bool `json:"is_traced,omitempty"`
	// UnscannedTables lists root tables that no traced code has scanned or collided with. HiddenScanTables
	// lists those that code which the analysis does not see may have scanned. Only a rehearsal has these fields.
	UnscannedTables  []uint32 `json:"-"`
	HiddenScanTables []uint32 `json:"-"`
	// TrackedTables lists leaf tables whose changed keys a watch of the footprint
	// retains. The caller may set it before the footprint is watched.
	TrackedTables []uint32 `json:"tracked_tables,omitempty"`
	// UsesSessionState is true if one part of the file may affect a later one other
	// than through tables: by a setting, a temporary table or a sequence's last value.
	UsesSessionState bool `json:"uses_session_state,omitempty"`
	// ChangesSettings is true if the file may change any setting, or hide a table by a temporary one.
	ChangesSettings bool `json:"changes_settings,omitempty"`
	// ChangesMeaning is ChangesSettings without the settings that affect no result, such as lock_timeout.
	ChangesMeaning bool `json:"changes_meaning,omitempty"`
	// DefinesSettings is true if the file may set a custom setting. That stays
	// defined in the session, as an empty string, even after a rollback.
	DefinesSettings bool `json:"defines_settings,omitempty"`
	// CallsLastval is true if the file may call lastval().
	CallsLastval bool `json:"calls_lastval,omitempty"`
	// TablesWrittenAhead has, in lower case and without a schema, each table in which procedural code
	// can update or delete a row that its own query with a locking clause has not fetched yet.
	TablesWrittenAhead []string `json:"tables_written_ahead,omitempty"`
	// SendsNotifications is true if the analyzed code may run NOTIFY, or call pg_notify or pg_logical_emit_message.
	SendsNotifications bool `json:"sends_notifications,omitempty"`
	// KeyedRows is meaningful only if IsKeyed. See [Footprint.GetKeyedReads].
	KeyedRows []KeyedRows `json:"keyed_rows,omitempty"`
	IsKeyed   bool        `json:"is_keyed,omitempty"`
}

// Table is what the seal needs to know about a table.
type Table struct {
	Name    string `json:"name"`
	RootOID uint32 `json:"root_oid"`
	// Leaves lists the tables under whose OIDs the change feed reports its rows.
	Leaves []uint32 `json:"leaves"`
	// Identity lists the replica identity columns that all leaves share, if any.
	Identity []string `json:"identity,omitempty"`
	// IsCovered is false if the change feed omits one of the leaves.
	IsCovered bool `json:"is_covered"`
}

// Method says how the reads of procedural code were found. The reads of either
// method are complete, so a commit conflicts only if it conflicts with both sets.
type Method string

// The methods.
const (
	MethodPredicted Method = "predicted"
	MethodObserved  Method = "observed"
)

// Read says that the execution may depend on which rows of Table match Filter,
// and on the values of Columns in those rows.
type Read struct {
	// Number is the same, unless it is 0, in all footprints from one [Analysis].
	Number int `json:"number,omitempty"`
	// Origins is empty if any part of the file may have caused the read.
	Origins       []Origin      `json:"origins,omitempty"`
	Table         uint32        `json:"table"`
	Filter        filter.Filter `json:"filter,omitzero"`
	Columns       []string      `json:"columns,omitempty"`
	HasAllColumns bool          `json:"has_all_columns,omitempty"`
	// IsLocked is true if the executing transaction's own row and index locks
	// keep the read current until it commits: immediate unique checks, the
	// parents of foreign keys, and the rows that it wrote.
	IsLocked bool `json:"is_locked,omitempty"`
	// IgnoresInserts is true for a foreign key check, which only needs its rows to remain.
	IgnoresInserts bool `json:"ignores_inserts,omitempty"`
	// IgnoresDeletes is true if no delete can matter: the read has no rows, or a live execution has locked them.
	IgnoresDeletes bool `json:"ignores_deletes,omitempty"`
	// Tuples can be set in a live execution.
	Tuples *TupleSet `json:"-"`
	// Residual, in a live execution, narrows Filter further. Baseline has only its rows.
	Residual *Residual `json:"-"`
	// Baseline is nil if the rows were not recorded.
	Baseline *Baseline `json:"baseline,omitempty"`
	// Method is empty unless the read belongs to one of two alternative sets.
	Method Method `json:"method,omitempty"`
	// IsNarrowerWhenLive is true if a landing has far fewer conflicts with this read than a rehearsal has.
	IsNarrowerWhenLive bool `json:"is_narrower_when_live,omitempty"`
	// FallbackReason says why the read is wider than the SQL, if that is known.
	FallbackReason string `json:"fallback_reason,omitempty"`
}

// Write says that the execution may have written the rows of Table that matched
// Filter, or inserted rows that match it.
type Write struct {
	// Origins is empty if any part of the file may have caused the write.
	Origins []Origin      `json:"origins,omitempty"`
	Table   uint32        `json:"table"`
	Filter  filter.Filter `json:"filter,omitzero"`
	// Columns lists the assigned columns of an update. It is empty otherwise.
	Columns  []string `json:"columns,omitempty"`
	IsInsert bool     `json:"is_insert,omitempty"`
}

// KeyedRows lists rows of one table by the values of a unique key.
type KeyedRows struct {
	Table   uint32   `json:"table"`
	Columns []string `json:"columns"`
	// Keys holds distinct keys as input text, one value for each of Columns.
	Keys [][]string `json:"keys"`
	// LockMode is "SHARE", "NO KEY UPDATE" or "UPDATE".
	LockMode string `json:"lock_mode"`
}

// GetKeyedReads returns rows whose locks can replace the gate, with ok true, if
// every read of any execution is either one of those rows or protected by
// PostgreSQL's own foreign key and unique index locking.
//
// A row lock cannot protect an absent row. The caller must check that it locked
// len(Keys) rows of each entry, and use the gate otherwise.
func (f *Footprint) GetKeyedReads() (rows []KeyedRows, ok bool) { return f.KeyedRows, f.IsKeyed }

// Select returns the reads and writes that the selected parts of the file may
// cause. A read can rely on the reads of earlier statements of the change, so a
// selection that is to be sealed must include those.
func (f *Footprint) Select(isSelected func(Origin) bool) *Footprint {
	isExcluded := func(origins []Origin) bool { return len(origins) > 0 && !slices.ContainsFunc(origins, isSelected) }
	return &Footprint{
		Tables:         f.Tables,
		Reads:          slices.DeleteFunc(slices.Clone(f.Reads), func(read Read) bool { return isExcluded(read.Origins) }),
		Writes:         slices.DeleteFunc(slices.Clone(f.Writes), func(write Write) bool { return isExcluded(write.Origins) }),
		UntrackedReads: slices.DeleteFunc(slices.Clone(f.UntrackedReads), func(read UntrackedRead) bool { return isExcluded(read.Origins) }),
		SchemaObjects:  f.SchemaObjects,
	}
}

// WithoutLockedReads returns the reads that a READ COMMITTED transaction must
// validate before it commits this very execution.
func (f *Footprint) WithoutLockedReads() *Footprint {
	result := *f
	result.Reads = slices.DeleteFunc(slices.Clone(f.Reads), func(read Read) bool { return read.IsLocked })
	result.UntrackedReads = slices.DeleteFunc(slices.Clone(f.UntrackedReads), func(read UntrackedRead) bool { return read.IsLocked })
	return &result
}

// DependsOnObject reports whether a change of the definition of a relation or a
// function can affect the execution. The OID 0 stands for all objects.
func (f *Footprint) DependsOnObject(oid uint32) bool {
	_, isListed := slices.BinarySearch(f.SchemaObjects, oid)
	return isListed || oid == 0 || f.SchemaObjects == nil
}

// ListReadTables returns the sorted root OIDs of the tables that are read,
// directly or through pgland_old and pgland_new.
func (f *Footprint) ListReadTables() []uint32 {
	var roots []uint32
	for _, read := range f.Reads {
		roots = append(roots, f.Tables[read.Table].RootOID)
	}
	slices.Sort(roots)
	return slices.Compact(roots)
}

// ReadsTable reports whether [Footprint.ListReadTables] contains rootOID.
func (f *Footprint) ReadsTable(rootOID uint32) bool {
	return slices.ContainsFunc(f.Reads, func(read Read) bool { return f.Tables[read.Table].RootOID == rootOID })
}

// ListWrittenTables returns the sorted root OIDs of the tables that may be written.
func (f *Footprint) ListWrittenTables() []uint32 {
	var roots []uint32
	for _, write := range f.Writes {
		roots = append(roots, f.Tables[write.Table].RootOID)
	}
	slices.Sort(roots)
	return slices.Compact(roots)
}

// Overlaps reports whether one of the two executions may write a row that the
// other reads or writes. It ignores columns, because row locks do.
func (f *Footprint) Overlaps(other *Footprint) bool {
	return f.writesReadRows(other) || other.writesReadRows(f)
}

// AddWrittenTables returns a copy of f that also reads every row of each table that f writes.
func (f *Footprint) AddWrittenTables() *Footprint {
	extended := *f
	extended.Reads = slices.Clone(f.Reads)
	for _, write := range f.Writes {
		extended.Reads = append(extended.Reads, Read{Table: write.Table, HasAllColumns: true})
	}
	return &extended
}

// writesReadRows needs no write-write test: every update and delete has a read
// of its rows, and every insert with an explicit key has a unique check.
func (f *Footprint) writesReadRows(reader *Footprint) bool {
	for _, write := range f.Writes {
		written := f.Tables[write.Table]
		// After the update, a row may match filters on the assigned columns.
		rows := write.Filter.Project(func(column string) bool { return !slices.Contains(write.Columns, column) })
		for _, read := range reader.Reads {
			table := reader.Tables[read.Table]
			isSameTable := table.RootOID == written.RootOID || len(written.Leaves) > 0 && slices.Contains(table.Leaves, written.Leaves[0]) ||
				len(table.Leaves) > 0 && slices.Contains(written.Leaves, table.Leaves[0])
			if !isSameTable || read.Method == MethodPredicted || read.IgnoresInserts && (write.IsInsert || len(write.Columns) > 0 && !sliceset.ContainsAny(write.Columns, read.Columns)) {
				continue
			}
			if !rows.IsDisjoint(read.Filter) {
				return true
			}
		}
	}
	return false
}
