package overwrite

// This file finds the keys whose values each execution generates anew, as a function or a trigger can.
// No customer can have deleted such a value, so it needs no list.

import (
	"slices"
)

// mayBeGenerated reports whether a second execution can decide if a landing may insert values of key, whose baseline is key.rehearsed.
func (r *Recorder) mayBeGenerated(root *table, key insertedKey) bool {
	inserted := r.getKeyRecord(root, key).insertedValues
	isListed := key.rehearsed.IsFolded || key.rehearsed.IsComplete && key.rehearsed.CoveredRows.IsAll()
	isRepeatable := matchesAll(key.listColumnNames(), func(name string) bool {
		return slices.Contains(r.rule.Analysis.Inserts[root.QualifiedName].RepeatableColumns, name)
	})
	return len(inserted) > 0 && !isListed && r.rule.Analysis.GeneratesValues && (!isRepeatable || r.rule.Analysis.HasHiddenWrites) && !r.isNewKey(root, key, inserted[0])
}

// NeedsSecondExecution reports whether [Recorder.MarkGeneratedKeys] can change b, which a rehearsal has just built.
func (b Baseline) NeedsSecondExecution() bool {
	for _, rehearsed := range b {
		if slices.ContainsFunc(rehearsed.Keys, func(key KeyBaseline) bool { return key.mayBeGenerated }) {
			return true
		}
	}
	return false
}

// MarkGeneratedKeys takes the baseline of a first execution on the same data as that of r. Each key of which the two inserted no common value then counts as listed.
func (r *Recorder) MarkGeneratedKeys(baseline Baseline) {
	for _, rehearsed := range baseline {
		for index := range rehearsed.Keys {
			key := &rehearsed.Keys[index]
			record := r.keyRecords[keyID{rehearsed.OID, key.Format}]
			if key.mayBeGenerated && record != nil && len(record.insertedHashes) > 0 && !slices.ContainsFunc(record.insertedHashes, key.InsertedHashes.hasHash) {
				*key = KeyBaseline{Columns: key.Columns, Format: key.Format, ExistingHashes: key.ExistingHashes, IsComplete: true}
			}
		}
	}
}
