package execution

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/footprint"
	"github.com/pgland/pgland/internal/proposal"
	"github.com/pgland/pgland/model"
)

// QueuePermissions tells the database what the steps may do besides writing rows. Begin
// calls it, except in a rehearsal, which must analyze the file first.
func (t *Transaction) QueuePermissions(batch *pgx.Batch, isOpaque bool) {
	tableNames := t.program.File.CreatedTableNames
	t.canChangeObjects = isOpaque
	if len(tableNames) > 0 || t.program.SetvalMode != footprint.SetvalForbidden {
		t.canChangeObjects = true
		t.QueueCountedWrites(batch, 1, `SELECT pgland.allow_object_changes($1, $2, $3, $4)`, t.Secret, tableNames, string(t.program.SetvalMode), t.options.IsRehearsal)
	}
	if isOpaque || t.program.SetvalMode != footprint.SetvalForbidden {
		t.queueFunctionDisabling(batch)
	}
}

func (t *Transaction) queueObjectChanges(batch *pgx.Batch) {
	batch.Queue(`SELECT * FROM pgland.describe_pending_objects($1)`, t.options.IsRehearsal || t.countsCreatedRows).Query(func(rows pgx.Rows) (err error) {
		t.objectChanges, err = pgx.AppendRows([]model.ObjectChange(nil), rows, pgx.RowToStructByPos[model.ObjectChange])
		return err
	})
}

// CheckCreatedRows applies limit to the rows of the tables that a landing has created. It scans them only if the
// transaction's statistics, which include writes that were rolled back, show a delete or a count outside limit.
func (t *Transaction) CheckCreatedRows(ctx context.Context, rehearsed []model.ObjectChange, limit proposal.Drift) error {
	estimates := slices.DeleteFunc(slices.Clone(t.objectChanges), func(change model.ObjectChange) bool { return change.Kind != model.ObjectCreatedTable })
	if len(estimates) == 0 {
		return nil
	}
	batch := &pgx.Batch{}
	for index, table := range estimates {
		batch.Queue(`SELECT pgland.estimate_created_rows($1)`, table.Name).QueryRow(func(row pgx.Row) error {
			estimates[index].RowCount = nil
			return row.Scan(&estimates[index].RowCount)
		})
	}
	if err := t.Send(ctx, batch); err != nil {
		return err
	}
	isUnknown := func(table model.ObjectChange) bool { return table.RowCount == nil }
	if !slices.ContainsFunc(estimates, isUnknown) && checkCreatedRowCounts(rehearsed, estimates, limit) == nil {
		return nil
	}
	batch = &pgx.Batch{}
	t.countsCreatedRows = true
	t.queueEpilogue(batch, false)
	t.countsCreatedRows = false
	if err := t.Send(ctx, batch); err != nil {
		return err
	}
	return checkCreatedRowCounts(rehearsed, t.objectChanges, limit)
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
