package record

// A pinned key was taken from the primary while the client worked, so each key that
// the landing draws is above it. No earlier statement may therefore leave its key to the landing.

import (
	"cmp"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// locatePins finds the first and the last statement among writes that pin a value of each column.
func (g *generatedValues) locatePins(writes []*Entry) {
	for _, entry := range writes {
		for _, pinned := range g.listPins(entry, parseEntry(entry).GetInsertStmt()) {
			g.lastPinNumbers[pinned.column.Column] = entry.Number
			for _, value := range pinned.values {
				if value != nil {
					g.pinnedTexts[*value] = true
				}
			}
			if pinned.hasAscendingKeys() && !slices.ContainsFunc(g.firstPins, func(first firstPin) bool { return first.column == pinned.column }) {
				g.firstPins = append(g.firstPins, firstPin{entry, pinned.column, pinned.getFirstKey()})
			}
			if pinned.isOrderedIdentifier && !slices.Contains(g.orderedColumns, pinned.column) {
				g.orderedColumns = append(g.orderedColumns, pinned.column)
			}
		}
	}
}

// checkKeyOrder rejects the keys that the write entry generates at landing, if they would lose their order. pins are entry's own.
func (g *generatedValues) checkKeyOrder(entry *Entry, root *pg.Node, pins []pinnedColumn) (err error) {
	pinnedCounts := map[Column]int64{}
	for _, pinned := range pins {
		for _, value := range pinned.values {
			if value != nil {
				pinnedCounts[pinned.column.Column]++
			}
		}
	}
	sequencePinCounts := map[uint32]int64{}
	for _, draw := range entry.Draws {
		sequencePinCounts[draw.SequenceOID] += pinnedCounts[draw.Column]
	}
	// An insert that meets only conflicts discards its keys.
	insertsNoRow := root.GetInsertStmt() != nil && entry.RowCount == 0 && len(entry.Writes) == 0
	for _, draw := range entry.Draws {
		if g.lastPinNumbers[draw.Column] > entry.Number && sequencePinCounts[draw.SequenceOID] < draw.Count && !insertsNoRow {
			err = g.newOrderError("draws a key", draw.Column)
		}
	}
	for _, column := range g.orderedColumns {
		if g.lastPinNumbers[column.Column] > entry.Number && entry.Writes.CountInserts(column.qualifiedTable) > pinnedCounts[column.Column] {
			err = g.newOrderError("generates a UUID", column.Column)
		}
	}
	return cmp.Or(g.checkCachedKeys(entry), err)
}

func (g *generatedValues) newOrderError(action string, pinned Column) error {
	column := g.schema.columns[pinned]
	return fmt.Errorf("it %s for %s.%s that at landing would be above the one that statement %d returned; get both with INSERT ... VALUES ... RETURNING, or neither",
		action, column.table, column.name, g.lastPinNumbers[pinned])
}

// checkCommitDraws rejects the keys that a deferred trigger drew before a pinned one.
func (g *generatedValues) checkCommitDraws(entry *Entry) error {
	for _, column := range entry.CommitDraws {
		if g.lastPinNumbers[column] > entry.Number {
			return g.newOrderError("ends a transaction whose deferred trigger draws a key", column)
		}
	}
	return nil
}

// checkCachedKeys follows entry, and rejects keys from its connection's cache that can be below those that another connection drew before.
func (g *generatedValues) checkCachedKeys(entry *Entry) (err error) {
	for _, draw := range entry.Draws {
		previous, column := g.lastDrawingEntries[draw.SequenceOID], g.schema.columns[draw.Column]
		if draw.MayBeCached && previous != nil && previous.Connection != entry.Connection && column != nil {
			err = fmt.Errorf("it draws a key for %s.%s from its connection's cache, which at landing would be above the one that statement %d drew on another connection; "+
				"use one connection, or get the key with INSERT ... VALUES ... RETURNING", column.table, column.name, previous.Number)
		}
		g.lastDrawingEntries[draw.SequenceOID] = entry
	}
	return err
}
