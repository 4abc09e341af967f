package relational

import (
	"maps"
	"slices"
)

// Every rule of listAffectedRows is evaluated in the two whole states, and distributes
// over a union of changed rows. The affected rows of many changes are therefore the union
// of those of each batch, provided that no row is in two batches: within a batch, a removed
// row cancels an equal added one.

// mergeAmbiguousBatches returns tables with one batch for each input whose equal keys can have different texts.
func mergeAmbiguousBatches(tables map[uint32]TableChanges, inputs []*Input) map[uint32]TableChanges {
	tables = maps.Clone(tables)
	for _, input := range inputs {
		changes := tables[input.OID]
		if input.Kind != InputTable || len(changes.LaterBatches) == 0 || areCanonical(input.listNamedColumns(input.KeyColumns)) {
			continue
		}
		keys := slices.Clone(changes.Keys)
		for index := 0; index < len(changes.LaterBatches) && len(keys) <= MaxKeptRows; index++ {
			keys = append(keys, changes.LaterBatches[index]()...)
		}
		tables[input.OID] = TableChanges{Keys: keys, IsUnknown: changes.IsUnknown || len(keys) > MaxKeptRows}
	}
	return tables
}

// listDirectInputs returns the tables that source reads other than through kept rows.
func listDirectInputs(source operator) []*Input {
	switch source := source.(type) {
	case keptOperator:
		return nil
	case *scan:
		return filterSlice([]*Input{source.input}, func(input *Input) bool { return input.Kind == InputTable })
	default:
		return unite(mapSlice(listOperands(source), listDirectInputs)...)
	}
}

// visitBatches calls visit with a transition for each batch of the changes that can affect
// source, until visit returns false. It reports whether visit never did.
func (t *transition) visitBatches(source operator, visit func(*transition) bool) bool {
	if !visit(t) {
		return false
	}
	for _, input := range listDirectInputs(source) {
		for _, listKeys := range t.tables[input.OID].LaterBatches {
			batch := t.newBatch()
			batch.keys[input] = listKeys()
			if t.err != nil || !visit(batch) {
				return false
			}
		}
	}
	return true
}

// visitAffectedKeys calls visit with disjoint lists of the values of columns in the rows
// that getChange returns for source. The result is false if any row can differ, or if visit returned false.
func (t *transition) visitAffectedKeys(source operator, columns []*column, getChange func(*transition, operator) change, visit func(keys []Row) bool) bool {
	isSeen := map[string]bool{}
	var keys []Row
	isComplete := t.visitBatches(source, func(batch *transition) bool {
		affected := getChange(batch, source)
		keys = appendUnseenRows(keys, t.readDistinctValues(affected, columns), isSeen)
		// Only one query can tell which different texts are the same key.
		if len(keys) == 0 || !areCanonical(columns) {
			return !affected.isTotal && len(keys) <= MaxKeptRows
		}
		batchKeys := keys
		keys = nil
		return visit(batchKeys)
	})
	return isComplete && (len(keys) == 0 || visit(keys))
}
