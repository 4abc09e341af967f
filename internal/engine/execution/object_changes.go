package execution

import (
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/sql/analyzer"
	"github.com/pgland/pgland/model"
)

// QueuePermissions tells the database what the steps may do besides writing rows. Begin
// calls it, except in a rehearsal, which must analyze the file first.
func (t *Transaction) QueuePermissions(batch *pgx.Batch, isOpaque bool) {
	tableNames := t.program.File.CreatedTableNames
	t.canChangeObjects = isOpaque
	t.queueSkippedTriggers(batch)
	if isOpaque {
		t.queueLockStateSources(batch)
	}
	if len(tableNames) > 0 || t.program.SetvalMode != analyzer.SetvalForbidden {
		t.canChangeObjects = true
		t.QueueCountedWrites(batch, 1, `SELECT pgland.allow_object_changes($1, $2, $3, $4)`, t.Secret, tableNames, string(t.program.SetvalMode), t.options.IsRehearsal)
	}
	if isOpaque || t.program.SetvalMode != analyzer.SetvalForbidden {
		t.queueFunctionDisabling(batch)
	}
}

func (t *Transaction) queueObjectChanges(batch *pgx.Batch) {
	batch.Queue(`SELECT * FROM pgland.describe_pending_objects($1)`, t.options.IsRehearsal || t.countsCreatedRows).Query(func(rows pgx.Rows) (err error) {
		t.objectChanges, err = pgx.AppendRows([]model.ObjectChange(nil), rows, pgx.RowToStructByPos[model.ObjectChange])
		return err
	})
}

// checkObjectDrift returns a *model.Refusal if current changes an object that rehearsed does not, or
// lacks one of its tables. CREATE TABLE IF NOT EXISTS has then found a table that the analysis does not know.
func checkObjectDrift(rehearsed, current []model.ObjectChange) error {
	for _, change := range slices.Concat(current, rehearsed) {
		isSame := func(other model.ObjectChange) bool { return other.Kind == change.Kind && other.Name == change.Name }
		var message string
		switch {
		case !slices.ContainsFunc(rehearsed, isSame):
			message = "unlike its rehearsal, the proposal " + change.Describe()
		case change.Kind == model.ObjectCreatedTable && !slices.ContainsFunc(current, isSame):
			message = fmt.Sprintf("the rehearsal created the table %s, and the landing does not", change.Name)
		default:
			continue
		}
		return &model.Refusal{Reason: model.ReasonDrift, Table: change.Name, Message: message, Hint: "Submit the proposal again to review the current result."}
	}
	return nil
}
