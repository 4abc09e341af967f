package overwrite

// This file handles a change that deletes rows of a table and inserts others, if no unique key says which replaces which.
// Any insert can then restore a row that someone has deleted, so the landing must itself delete each row that the rehearsal did.

import (
	"fmt"
	"slices"

	"github.com/pgland/pgland/internal/base/sliceset"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/model"
)

// markRebuiltTables sets [TableBaseline.RebuiltRowCount] in baseline. result has the counts of its rehearsal.
func (r *Rule) markRebuiltTables(baseline Baseline, result model.Result) {
	for _, counts := range result.Tables {
		rehearsed := baseline[counts.Table]
		if rehearsed == nil || !rehearsed.HasDeletes || rehearsed.HasReplacedRows || counts.Inserted == 0 {
			continue
		}
		root := r.catalog.GetTable(rehearsed.OID)
		if r.mayInsert(root) && !r.hasRepeatableKey(root) {
			rehearsed.RebuiltRowCount = counts.Deleted
		}
	}
}

// hasRepeatableKey reports whether root has a unique key whose inserted values are not generated, and that is never NULL.
func (r *Rule) hasRepeatableKey(root *catalog.Table) bool {
	repeatableNames := r.Analysis.Inserts[root.QualifiedName].RepeatableColumns
	return slices.ContainsFunc(root.UniqueKeys, func(names []string) bool {
		isRepeatable := !r.Analysis.GeneratesValues || !r.Analysis.HasHiddenWrites && sliceset.ContainsAll(repeatableNames, names)
		return isRepeatable && matchesAll(names, func(name string) bool {
			definition := root.Columns[root.FindColumn(name)]
			return definition.IsNotNull && getValueKind(definition) != kindTimestamp && getValueKind(definition) != kindTimestampWithZone
		})
	})
}

// countUnrehearsedDelete takes the first write of a row.
func (c *comparison) countUnrehearsedDelete(change parsedChange) {
	root := change.table
	if change.newValues != nil || !root.hasRehearsedKey() || root.rehearsed.RebuiltRowCount == 0 || root.rehearsed.IsTruncated || change.hasUnknownOrigin {
		return
	}
	if _, isRehearsed := root.rehearsed.Rows[root.formatRowKey(change.oldValues)]; !isRehearsed {
		c.unrehearsedDeleteCounts[root.OID]++
	}
}

// CheckRebuiltTables returns a *model.Refusal if a landing with the counts in result inserts into a table, and lacks one of the rehearsal's deletes from it.
func (r *Recorder) CheckRebuiltTables(result model.Result) error {
	if r.rule.isSeriesPart {
		return nil
	}
	for _, root := range r.rule.catalog.Tables {
		rehearsed := r.rule.Baseline[root.QualifiedName]
		if rehearsed == nil || rehearsed.RebuiltRowCount == 0 || r.rule.allowsTable(root) {
			continue
		}
		counts := findTableResult(result, root)
		deletedCount := counts.Deleted - r.comparison.unrehearsedDeleteCounts[root.OID]
		if counts.Inserted > 0 && deletedCount < rehearsed.RebuiltRowCount {
			return &model.Refusal{
				Reason: model.ReasonOverwrite, Table: root.QualifiedName,
				Message: fmt.Sprintf("the change would delete only %d of the %d rows of %s that the rehearsal deleted, and without a unique key its inserts may restore a row that someone has deleted since",
					deletedCount, rehearsed.RebuiltRowCount, root.QualifiedName),
				Hint: fmt.Sprintf("Submit it again to review the current rows. To land it regardless, add `%s`.", FormatDirective(root.QualifiedName, "")),
			}
		}
	}
	return nil
}
