package footprint

import (
	"math"
	"slices"

	"github.com/pgland/pgland/internal/footprint/filter"
)

// site is a piece of code that is analyzed once: a statement or query of the
// file, a function, or a trigger or constraint that a write invokes.
type site struct {
	callees []*site
	// origins lists, in file order, the parts of the file that can reach the site.
	origins []Origin
	// isShared is false for a statement or query of the file.
	isShared bool
	// isDeferred is true if the site can run after the rest of the change.
	isDeferred bool
	// opaqueReason is set if the site can read or write what the analysis does not see.
	opaqueReason string
	// hidesWrites is true if that can be a write.
	hidesWrites bool
	// isReadOnly is true for a function that is not volatile.
	isReadOnly bool
	isTrigger  bool
	// runsInTrigger and runsInStatement say at which trigger depth its writes are captured.
	runsInTrigger, runsInStatement bool
}

// markDepth sets runsInTrigger or runsInStatement for s and every site that s can invoke.
func (s *site) markDepth(isInTrigger bool) {
	isMarked := &s.runsInStatement
	if isInTrigger = isInTrigger || s.isTrigger; isInTrigger {
		isMarked = &s.runsInTrigger
	}
	if *isMarked {
		return
	}
	*isMarked = true
	for _, callee := range s.callees {
		callee.markDepth(isInTrigger)
	}
}

// addOrigin adds origin to s and to every site that s can invoke.
func (s *site) addOrigin(origin Origin) {
	if len(s.origins) > 0 && s.origins[len(s.origins)-1] == origin {
		return
	}
	s.origins = append(s.origins, origin)
	for _, callee := range s.callees {
		callee.addOrigin(origin)
	}
}

func (s *site) markDeferred() {
	if s.isDeferred {
		return
	}
	s.isDeferred = true
	for _, callee := range s.callees {
		callee.markDeferred()
	}
}

func (s *site) isHidingWrites() bool { return s.hidesWrites }

func (s *site) getLastOrder() int { return s.origins[len(s.origins)-1].getOrder() }

// getOrder returns the position of origin in the execution.
func (o Origin) getOrder() int {
	if o.Part == PartChange {
		return o.Index
	}
	return math.MaxInt
}

// accessKind says why the rows of an access are read.
type accessKind int

const (
	// accessScan is a table in a FROM clause, or the target of a statement.
	accessScan accessKind = iota
	// accessCascade is the rows that a referential action writes.
	accessCascade
	// accessImage is written rows: pgland_old, pgland_new, or a trigger's OLD and NEW.
	accessImage
	// accessAbsence is a constraint check that found no row.
	accessAbsence
	// accessPresence is a foreign key check that found its row.
	accessPresence
	// accessNone is the target of a plain INSERT, which is not read.
	accessNone
)

// access is one use of a table. Its rows are those that satisfy all conjuncts.
type access struct {
	kind  accessKind
	table *tableDefinition
	site  *site
	// isNested is true if the access can see the writes of its own statement,
	// because it is in a function, a trigger or a DO block.
	isNested  bool
	conjuncts []*term
	// columns lists the columns whose values matter. A column that only an exact
	// conjunct tests is not listed: the set of matching rows accounts for it.
	columns []string
	// readsVersion is true if any update of a row matters, as it does for ctid and xmin.
	readsVersion bool
	// provenColumns lists the columns that the statement certainly reads in each row.
	provenColumns []string
	// provenReads is that of the analyzer.
	provenReads map[tableColumn][]*access
	// branch is that of the environment.
	branch string
	// isSoleTable is true if no join or LIMIT restricts the rows further.
	isSoleTable bool
	// hasInexactCondition is true if the conjuncts are a proper superset of the WHERE clause.
	hasInexactCondition bool
	// residuals lists the inexact conditions that depend on the row alone.
	// hasOtherCondition is true if there is a further one, and callsFunctions if
	// that can run the user's code.
	residuals                         []rowCondition
	hasOtherCondition, callsFunctions bool
	// isPlainTarget is true for the target of an UPDATE or a DELETE.
	isPlainTarget bool
	// firstRows is set if only the first rows in some order are read.
	firstRows *rowLimit
	// tupleSource is an access whose tuple IDs select the rows.
	tupleSource *access
	// conditionText is the normalized WHERE clause of a sole table.
	conditionText string
	// lockMode is the row lock that the access needs. "" stands for SHARE.
	lockMode string

	// For accessImage: the old or new rows, the updates and deletes that produce
	// them (nil for all of the table's), and whether their values are those that
	// the caller reports as written.
	isOld            bool
	getTargets       func() []*access
	hasWrittenValues bool
	isBeforeTrigger  bool

	// The remaining fields are set while the access is resolved.
	isResolved bool
	// stableConjuncts lists the conjuncts that no earlier write affects.
	stableConjuncts []*term
	rows            filter.Filter
	// isWidened is true if rows and residual are a proper superset of the conditions.
	isWidened bool
	residual  *Residual
	probe     *probe
	// probeFailure says why a probe as the source of a join failed.
	probeFailure string
}

// operation is a bit set with the values of pg_trigger.tgtype.
type operation int32

const (
	operationInsert operation = 4
	operationDelete operation = 8
	operationUpdate operation = 16
)

// write is one INSERT, UPDATE or DELETE, or one action of a MERGE.
type write struct {
	operation operation
	// target gives the table, the site, and for an update or delete the rows.
	target *access
	// columns lists the columns that an update can change.
	columns []string
	// blindColumns lists the columns whose new value is not proven to follow from
	// a read of the old one, or from current data. constantColumns lists those of
	// them that get a constant. For a delete, blindColumns lists the unread columns.
	blindColumns, constantColumns []string
	// computedColumns lists the other assigned columns, except relative updates.
	computedColumns []string
	// replacedColumns lists the columns whose previous value is discarded. That
	// excludes relative updates and timestamps.
	replacedColumns []string
	// generatedColumns lists the columns to which an insert gives a fresh unique value.
	generatedColumns []string
	// insertedRows restricts the rows of an insert. It may be nil.
	insertedRows []*term
	// insertedValues has the values of an insert by column. It may be nil.
	insertedValues map[string]*column
}

// precedes reports whether reader can see the rows that w writes.
func (w *write) precedes(reader *access) bool {
	writeOrder := w.target.site.origins[0].getOrder()
	readOrder := reader.site.getLastOrder()
	return reader.site.isDeferred || writeOrder < readOrder || writeOrder == readOrder && (w.target.isNested || reader.isNested)
}

// writeSet holds the writes to one partition tree or inheritance hierarchy.
type writeSet struct {
	// targets lists the targets of the updates and deletes.
	targets []*access
	// The lists of writes are ordered by first origin, nested writes first, so
	// if any write of a list precedes a reader, then the first one does.
	inserts         []*write
	updates         []*write
	deletes         []*write
	updatesByColumn map[string][]*write
}

func (s *writeSet) changesColumnBefore(column string, reader *access) bool {
	updates := s.updatesByColumn[column]
	return len(updates) > 0 && updates[0].precedes(reader)
}

func (s *writeSet) changesAnyColumnBefore(columns []string, reader *access) bool {
	return slices.ContainsFunc(columns, func(column string) bool { return s.changesColumnBefore(column, reader) })
}

// insertsBefore reports whether reader can see a row from an insert other than ignored.
func (s *writeSet) insertsBefore(reader *access, ignored []*write) bool {
	index := slices.IndexFunc(s.inserts, func(insert *write) bool { return !slices.Contains(ignored, insert) })
	return index >= 0 && s.inserts[index].precedes(reader)
}

func (s *writeSet) writesBefore(reader *access) bool {
	return slices.ContainsFunc([][]*write{s.inserts, s.updates, s.deletes}, func(writes []*write) bool { return len(writes) > 0 && writes[0].precedes(reader) })
}
