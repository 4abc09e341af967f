package landing

// An application can serialize its writers by a lock, so that the identifiers and clock readings which
// they generate under it follow the order of their commits. Every schedule keeps that order:
//
//  1. No statement starts before an explicit lock that precedes it in the file. LOCK is taken in the fence.
//  2. A statement that generates such values follows each earlier statement that locks rows.
//  3. If both are divided, 2 holds for each key: a value follows the lock of the row that
//     its own row references, or else of the row from which its row is computed.

import (
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgland/pgland/internal/engine/incremental"
	"github.com/pgland/pgland/internal/engine/plan"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/relational"
)

var (
	integerTypeOIDs = []uint32{pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID}
	stringTypeOIDs  = []uint32{pgtype.TextOID, pgtype.VarcharOID}
	// equalTextTypeOIDs has, by a type's name, the types in which an equal value has the same text.
	equalTextTypeOIDs = map[string][]uint32{
		"pg_catalog.int2": integerTypeOIDs, "pg_catalog.int4": integerTypeOIDs, "pg_catalog.int8": integerTypeOIDs,
		"pg_catalog.text": stringTypeOIDs, `pg_catalog."varchar"`: stringTypeOIDs, "pg_catalog.uuid": {pgtype.UUIDOID},
	}
)

// lockedReference is a foreign key from the rows that a step inserts to the key of table, which an earlier step locks.
type lockedReference struct {
	table *catalog.Table
	// columns is in the order of table.Key.
	columns *relational.InsertedColumns
}

// mustFollowLocksOf reports whether rule 1 or 2 orders the step after earlier.
func (s *step) mustFollowLocksOf(earlier *step) bool {
	return !s.IsQuery && (earlier.uses.TakesOwnLock || s.uses.GeneratesOrderedValues() && (earlier.LocksRows || earlier.uses.TakesExplicitLock))
}

// alignWithLocksOf reports whether rule 3 applies to the step and earlier, and adds the references that this needs.
func (s *step) alignWithLocksOf(earlier *step, tables *catalog.Catalog) bool {
	if earlier.uses.TakesOwnLock || earlier.anchor == nil || s.tree == nil {
		return false
	}
	references, areKnown := s.listReferencesTo(earlier.anchor, tables)
	referencesOtherRow := slices.ContainsFunc(references, func(reference lockedReference) bool { return !reference.columns.IsTreeKey })
	if areKnown && s.anchor == earlier.anchor && !referencesOtherRow {
		return true
	}
	if len(references) == 0 || !earlier.LocksAnchor {
		return false
	}
	s.references = append(s.references, references...)
	s.HasAnchor = false // Only the view has the referenced keys.
	return true
}

// listReferencesTo returns the foreign keys to table that the step's own INSERT sets. It
// returns none, and false, if the step's view would not have the values of one.
func (s *step) listReferencesTo(table *catalog.Table, tables *catalog.Catalog) (references []lockedReference, areKnown bool) {
	isInserted := func(name string) bool { return slices.Contains(s.tree.ListInsertedNames(), name) }
	for _, use := range s.uses.Tables {
		if use.Kind != footprint.UseInsert || !use.IsOwn {
			continue
		}
		for _, key := range tables.GetTable(use.RootOID).ForeignKeys {
			if key.ReferencedOID != table.OID || !slices.ContainsFunc(key.Columns, isInserted) {
				continue
			}
			columns := s.findReferencingColumns(key, table)
			if columns == nil {
				return nil, false
			}
			references = append(references, lockedReference{table, columns})
		}
	}
	return references, true
}

// findReferencingColumns returns lockedReference.columns for key, which references table, or nil.
func (s *step) findReferencingColumns(key catalog.ForeignKey, table *catalog.Table) *relational.InsertedColumns {
	var names []string
	for _, keyName := range table.Key {
		index := slices.Index(key.ReferencedColumns, keyName)
		if index < 0 {
			return nil
		}
		names = append(names, key.Columns[index])
	}
	columns := s.tree.FindInsertedColumns(names)
	for index, keyName := range table.Key {
		column := table.Columns[table.FindColumn(keyName)]
		if columns == nil || !column.IsDeterministic || !slices.Contains(equalTextTypeOIDs[columns.TypeNames[index]], column.TypeOID) {
			return nil
		}
	}
	return columns
}

// getReferencedLevel returns the most recent level of the rows that the step at index references for key of view.
// A NULL reference belongs to no row, and so follows all locks.
func (e *executor) getReferencedLevel(index int, view *incremental.View, key relational.Row) plan.Level {
	level := plan.LevelCold
	for _, reference := range e.steps[index].references {
		for _, entry := range view.ListEntries(key) {
			referenced := reference.columns.GetValues(entry)
			if slices.Contains(referenced, nil) {
				return 0
			}
			level = min(level, e.heat.getLevel(reference.table, referenced))
		}
	}
	return level
}

// recordReferences adds to e.referencedKeys the rows that the step at index references for key of view.
func (e *executor) recordReferences(index int, view *incremental.View, key relational.Row) {
	for _, reference := range e.steps[index].references {
		for _, entry := range view.ListEntries(key) {
			e.referencedKeys[referencedKey{index, tableKey{reference.table, reference.columns.GetValues(entry).Encode()}}] = true
		}
	}
}

// addReferencedHeat makes the keys of each step with references at least as recent as those that it follows.
func addReferencedHeat(steps []*step, loads []plan.StepLoad) {
	for index, current := range steps {
		if len(current.references) == 0 {
			continue
		}
		for _, earlier := range current.AlignedPredecessors {
			for level, rowCount := range loads[earlier].Anchor.RowCounts {
				loads[index].Anchor.RowCounts[level] = max(loads[index].Anchor.RowCounts[level], rowCount)
			}
		}
	}
}

// adviseOnLockOrder returns a remedy for risk if the rules of this file contribute to it, or "".
func (p *planner) adviseOnLockOrder(risk plan.Risk) string {
	current := p.steps[risk.StepIndex]
	switch {
	case risk.Kind == plan.RiskFence && current.NeedsFence:
		return " Every statement after LOCK runs in the fence. If the order of identifiers does not matter, move LOCK to the end of the change."
	case risk.Kind == plan.RiskWaiter && slices.ContainsFunc(p.steps[risk.StepIndex+1:], func(later *step) bool { return later.mustFollowLocksOf(current) }):
		return " No later statement runs before an explicit lock, or generates identifiers before an update, so move that statement to the end if you can."
	}
	return ""
}
