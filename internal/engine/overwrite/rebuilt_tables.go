package overwrite

// This file handles a change that deletes rows of a table and inserts others, if unique keys do not say for all of them which replaces which.
// Any insert can then restore a row that someone has deleted, so the landing must itself delete each row that the rehearsal did.

import (
	"context"
	"fmt"
	"slices"

	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/model"
)

// markRebuiltTables sets [TableBaseline.RebuiltRowCount] in baseline. result has the counts of its rehearsal.
func (r *Recorder) markRebuiltTables(baseline Baseline, result model.Result) {
	for _, counts := range result.Tables {
		rehearsed := baseline[counts.Table]
		if rehearsed == nil || !rehearsed.HasDeletes && !rehearsed.HasReplacedRows || counts.Inserted == 0 {
			continue
		}
		if r.rule.mayInsert(r.rule.catalog.GetTable(rehearsed.OID)) {
			rehearsed.RebuiltRowCount = counts.Deleted
			rehearsed.IsRebuiltByKey = r.isRebuiltByKey(rehearsed.OID, counts)
		}
	}
}

// isRebuiltByKey reports whether, of the writes in counts, each delete or each insert is part of a replacement.
func (r *Recorder) isRebuiltByKey(rootOID uint32, counts model.TableResult) bool {
	return r.replacementCounts[rootOID] >= min(counts.Deleted, counts.Inserted)
}

// countUnrehearsedDelete takes the first write of a row.
func (c *comparison) countUnrehearsedDelete(change parsedChange) {
	root := change.table
	if change.newValues != nil || !root.hasRehearsedKey() || root.rehearsed.RebuiltRowCount == 0 || root.rehearsed.IsTruncated || change.hasUnknownOrigin {
		return
	}
	key := root.formatRowKey(change.oldValues)
	if _, isRehearsed := root.rehearsed.Rows[key]; !isRehearsed && !root.rehearsed.ownRowKeys[key] {
		c.unrehearsedDeleteCounts[root.OID]++
	}
}

// rebuiltTable is one that a landing inserts into, and of whose rehearsed deletes it has only deletedCount.
type rebuiltTable struct {
	root         *catalog.Table
	rehearsed    *TableBaseline
	deletedCount int64
}

// listIncompleteRebuilds takes the counts of the whole landing.
func (r *Recorder) listIncompleteRebuilds(result model.Result) (tables []rebuiltTable) {
	for _, root := range r.rule.catalog.Tables {
		counts := findTableResult(result, root)
		if counts.Inserted == 0 || r.rule.isSeriesPart || r.rule.allowsTable(root) || slices.Contains(r.intactOIDs, root.OID) {
			continue
		}
		rehearsed := r.rule.Baseline.findTable(root)
		deletedCount := counts.Deleted - r.comparison.unrehearsedDeleteCounts[root.OID]
		if rehearsed == nil || deletedCount >= rehearsed.RebuiltRowCount {
			continue
		}
		_, hasRecordedInserts := r.replacementCounts[root.OID] // A staged change has other recorders.
		if !rehearsed.IsRebuiltByKey || hasRecordedInserts && !r.isRebuiltByKey(root.OID, counts) {
			tables = append(tables, rebuiltTable{root, rehearsed, deletedCount})
		}
	}
	return tables
}

// VerifyRebuiltTables lets [Recorder.CheckRebuiltTables] pass each table in which nobody has deleted or updated a row. testRemoval can be nil.
func (r *Recorder) VerifyRebuiltTables(ctx context.Context, result model.Result, testRemoval RemovalTest) error {
	for _, rebuilt := range r.listIncompleteRebuilds(result) {
		isIntact, err := testRemoval.isIntact(ctx, r.rule.findFeedTable(rebuilt.root), rebuilt.root.ListColumnNames())
		if err != nil {
			return err
		}
		if isIntact {
			r.intactOIDs = append(slices.Clip(r.intactOIDs), rebuilt.root.OID)
		}
	}
	return nil
}

// CheckRebuiltTables returns a *model.Refusal if a landing with the counts in result inserts into a table, and lacks one of the rehearsal's deletes from it.
func (r *Recorder) CheckRebuiltTables(result model.Result) error {
	tables := r.listIncompleteRebuilds(result)
	if len(tables) == 0 {
		return nil
	}
	name := tables[0].root.QualifiedName
	return &model.Refusal{
		Reason: model.ReasonOverwrite, Table: name,
		Message: fmt.Sprintf("the change would delete only %d of the %d rows of %s that the rehearsal deleted, and its inserts, which do not all repeat their unique keys, may restore a row that someone has deleted since",
			tables[0].deletedCount, tables[0].rehearsed.RebuiltRowCount, name),
		Hint: fmt.Sprintf("Submit it again to review the current rows. To land it regardless, add `%s`.", FormatDirective(name, "")),
	}
}
