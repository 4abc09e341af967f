package analyzer

import (
	"cmp"
	"slices"

	"github.com/pgland/pgland/internal/base/sliceset"
	"github.com/pgland/pgland/internal/engine/overwrite"
	"github.com/pgland/pgland/internal/sql/footprint/filter"
)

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
	// assignedColumns lists those that the SET clause names, and sums those of them that it adds to.
	assignedColumns []string
	sums            []Sum
	// callees lists the sites of the constraints and triggers that the write invokes.
	callees []*site
	// exemptColumns lists those of assignedColumns that pass the overwrite rule's test of syntax.
	exemptColumns []string
	// filledColumns lists those of them whose old value the condition requires to be NULL.
	filledColumns []string
	// relativeColumns lists those of assignedColumns whose new value is computed from the old one, possibly through variables.
	relativeColumns []string
	// selectedColumns lists the others that get one of several stored values or constants, without any arithmetic.
	selectedColumns []string
	// isNested is false if the write is in the text of a top-level statement.
	isNested bool
	// isMove is true for the delete and the insert by which an update moves a row to another partition.
	isMove bool
	// replacedColumns lists the columns whose previous value is discarded. That
	// excludes relative updates and timestamps.
	replacedColumns []string
	// generatedColumns lists the columns to which an insert gives a fresh unique value.
	generatedColumns []string
	// defaultColumns lists the columns that an insert leaves to their default.
	defaultColumns []string
	// hasShortList is true for an insert of a VALUES list with at most maxShortListRows rows.
	hasShortList bool
	// hasRepeatableSource is the result of isRepeatableSource for an INSERT statement.
	hasRepeatableSource bool
	// insertedRows restricts the rows of an insert. It may be nil.
	insertedRows []*term
	// insertedValues has the values of an insert by column. It may be nil.
	insertedValues map[string]*column
}

func (w *write) getInsertedRows() filter.Filter {
	return combineTerms(filter.OperatorAnd, w.insertedRows...).resolve(resolveNoValues)
}

// precedes reports whether reader can see the rows that w writes.
func (w *write) precedes(reader *access) bool {
	writeOrder := getOrder(w.target.site.origins[0])
	readOrder := reader.site.getLastOrder()
	return reader.site.isDeferred || writeOrder < readOrder || writeOrder == readOrder && !reader.isFirst && (w.target.isNested || reader.isNested)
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

// getWriteSet returns the writes that can affect the rows of table.
func (a *Analysis) getWriteSet(table *tableDefinition) *writeSet {
	if set := a.writeSets[table.RootOID]; set != nil {
		return set
	}
	return &writeSet{}
}

func (a *analyzer) indexWrites() {
	getRank := func(current *write) (int, int) {
		if current.target.isNested {
			return getOrder(current.target.site.origins[0]), 0
		}
		return getOrder(current.target.site.origins[0]), 1
	}
	slices.SortStableFunc(a.writes, func(left, right *write) int {
		leftOrder, leftNesting := getRank(left)
		rightOrder, rightNesting := getRank(right)
		return cmp.Or(cmp.Compare(leftOrder, rightOrder), leftNesting-rightNesting)
	})
	for _, current := range a.writes {
		set := a.writeSets[current.target.table.RootOID]
		if set == nil {
			set = &writeSet{updatesByColumn: map[string][]*write{}}
			a.writeSets[current.target.table.RootOID] = set
		}
		if current.operation == operationInsert {
			set.inserts = append(set.inserts, current)
			continue
		}
		set.targets = append(set.targets, current.target)
		if current.operation == operationUpdate {
			set.updates = append(set.updates, current)
		} else {
			set.deletes = append(set.deletes, current)
		}
		for _, column := range current.columns {
			set.updatesByColumn[column] = append(set.updatesByColumn[column], current)
		}
	}
}

// widenRecoverableWrites handles the writes that an EXCEPTION clause can undo. Any
// column can make them fail, and their locks may be released.
func (a *analyzer) widenRecoverableWrites() {
	for _, current := range a.writes {
		target := current.target
		if target.site.catchesErrors && target.isScanned() {
			target.columns = target.table.ListColumnNames()
			target.isPlainTarget = false
		}
	}
}

// addWrittenRowReads makes write-write conflicts visible: discarding a value
// that a customer changed is a conflict although the value is never read.
func (a *analyzer) addWrittenRowReads(rule *overwrite.Rule) {
	for _, current := range a.writes {
		target := current.target
		columns := slices.DeleteFunc(current.replacedColumns, func(name string) bool {
			return !rule.IsProtected(a.catalog.GetRoot(target.table.OID), target.table.Attributes[name].Column)
		})
		if current.operation == operationDelete {
			columns = target.table.ListColumnNames()
		}
		if !sliceset.ContainsAll(target.columns, columns) {
			image := a.newAccess(accessImage, target.table, environment{site: target.site, isNested: target.isNested})
			image.columns, image.hasWrittenValues = columns, true
			image.getTargets = func() []*access { return []*access{target} }
		}
	}
}
