package replay

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgland/pgland/internal/testing/checker/commitlog"
)

// batch reduces consecutive changes to their net effect, so that a row which is
// written 5,000 times a second is written once.
type batch struct {
	tables      map[*table]*tableBatch
	changeCount int
}

type tableBatch struct {
	*table
	isTruncated  bool
	hasKeyChange bool
	// deletedKeys identifies rows that existed before the batch.
	deletedKeys []commitlog.Row
	// rows holds the written rows by their current key.
	rows        map[string]netRow
	keylessRows []commitlog.Row
	// deletedImages has rows without a key, as JSON, that existed before the batch.
	deletedImages []string
}

type netRow struct {
	// originalKey is the row's key before the batch, or nil if the batch inserted it.
	originalKey commitlog.Row
	values      commitlog.Row
}

type executor interface {
	Exec(ctx context.Context, sql string, arguments ...any) (pgconn.CommandTag, error)
}

func newBatch() *batch { return &batch{tables: map[*table]*tableBatch{}} }

func (b *batch) add(definition *table, change commitlog.Change) error {
	b.changeCount++
	changes := b.tables[definition]
	if changes == nil || change.Operation == commitlog.Truncate {
		changes = &tableBatch{table: definition, rows: map[string]netRow{}, isTruncated: change.Operation == commitlog.Truncate}
		b.tables[definition] = changes
	}
	switch {
	case change.Operation == commitlog.Truncate:
	case len(definition.KeyColumns) == 0 && change.Operation == commitlog.Insert:
		changes.keylessRows = append(changes.keylessRows, change.New)
	case change.InferredImage != "":
		changes.deletedImages = append(changes.deletedImages, change.InferredImage)
	case len(definition.KeyColumns) == 0 || (change.OldKey == nil && change.New == nil):
		return fmt.Errorf("the log does not identify the row of the %s in %s, so give that table a primary key", change.Operation, change.Table)
	case change.Operation == commitlog.Insert:
		changes.rows[definition.formatKey(change.New)] = netRow{values: change.New}
	default:
		changes.replaceRow(change)
	}
	return nil
}

// replaceRow adds an update or a delete.
func (b *tableBatch) replaceRow(change commitlog.Change) {
	oldKey := change.OldKey
	if oldKey == nil {
		oldKey = change.New
	}
	key := b.formatKey(oldKey)
	previous, isPending := b.rows[key]
	if !isPending {
		previous.originalKey = oldKey
	}
	if change.OldKey != nil {
		delete(b.rows, key)
		key = b.formatKey(change.New)
	}
	if change.Operation == commitlog.Delete {
		if previous.originalKey != nil {
			b.deletedKeys = append(b.deletedKeys, previous.originalKey)
		}
		return
	}
	b.hasKeyChange = b.hasKeyChange || change.OldKey != nil
	for index, column := range change.New {
		if column.IsUnchanged && isPending {
			change.New[index] = previous.values[index]
		}
	}
	b.rows[key] = netRow{originalKey: previous.originalKey, values: change.New}
}

func (t *table) formatKey(row commitlog.Row) string {
	values := make([]string, 0, 4)
	for _, name := range t.KeyColumns {
		values = append(values, row.GetColumn(name).Value)
	}
	return strings.Join(values, "\x00")
}

// write executes the net changes: deletes, then updates, then inserts.
func (b *tableBatch) write(ctx context.Context, session executor) error {
	if b.isTruncated {
		if _, err := session.Exec(ctx, "DELETE FROM ONLY "+b.Name); err != nil {
			return err
		}
	}
	imageDeletion := bulkStatement{arrays: []any{b.deletedImages}, rowCount: len(b.deletedImages)}
	if err := imageDeletion.run(ctx, session, fmt.Sprintf(deleteImagesSQL, b.Name)); err != nil {
		return err
	}
	inserted := b.keylessRows
	var updatedKeys, updated []commitlog.Row
	for _, row := range b.rows {
		if row.originalKey == nil {
			inserted = append(inserted, row.values)
		} else {
			updatedKeys, updated = append(updatedKeys, row.originalKey), append(updated, row.values)
		}
	}
	var deletion, update, insertion bulkStatement
	keyColumns, columns := strings.Join(b.KeyColumns, ", "), strings.Join(b.Columns, ", ")

	keys := deletion.addColumns(b.deletedKeys, b.KeyColumns, b.KeyTypes)
	if err := deletion.run(ctx, session, fmt.Sprintf("DELETE FROM ONLY %s t USING %s WHERE (%s) = (%s)", b.Name, deletion.formatSource(), keyColumns, keys)); err != nil {
		return err
	}
	keys, values := update.addColumns(updatedKeys, b.KeyColumns, b.KeyTypes), update.addColumns(updated, b.Columns, b.Types)
	sql := fmt.Sprintf("UPDATE ONLY %s t SET (%s) = ROW(%s) FROM %s WHERE (%s) = (%s)", b.Name, columns, values, update.formatSource(), keyColumns, keys)
	if b.hasKeyChange || b.UniqueIndexCount > 1 {
		// Rows may have exchanged unique values. The sort makes every delete precede the first insert.
		sql = fmt.Sprintf("WITH moved (%[2]s) AS (DELETE FROM ONLY %[1]s t USING %[4]s WHERE (%[5]s) = (%[6]s) RETURNING %[3]s) "+
			"INSERT INTO %[1]s (%[2]s) SELECT * FROM moved ORDER BY random()", b.Name, columns, values, update.formatSource(), keyColumns, keys)
	}
	if err := update.run(ctx, session, sql); err != nil {
		return err
	}
	values = insertion.addColumns(inserted, b.Columns, b.Types)
	return insertion.run(ctx, session, fmt.Sprintf("INSERT INTO %s (%s) SELECT %s FROM %s", b.Name, columns, values, insertion.formatSource()))
}

// bulkStatement passes rows as one text array per column.
type bulkStatement struct {
	arrays   []any
	rowCount int
}

// addColumns adds one array per name, and returns the expressions that read them.
func (s *bulkStatement) addColumns(rows []commitlog.Row, names, types []string) string {
	s.rowCount = len(rows)
	expressions := make([]string, len(names))
	for index, name := range names {
		values := make([]pgtype.Text, len(rows))
		unchanged := make([]pgtype.Text, len(rows))
		hasUnchanged := false
		for rowIndex, row := range rows {
			column := row.GetColumn(name)
			values[rowIndex] = pgtype.Text{String: column.Value, Valid: !column.IsNull && !column.IsUnchanged}
			unchanged[rowIndex].Valid = column.IsUnchanged
			hasUnchanged = hasUnchanged || column.IsUnchanged
		}
		s.arrays = append(s.arrays, values)
		expressions[index] = fmt.Sprintf("checker_%d::%s", len(s.arrays), types[index])
		if hasUnchanged {
			s.arrays = append(s.arrays, unchanged)
			expressions[index] = fmt.Sprintf("CASE WHEN checker_%d IS NULL THEN %s ELSE t.%s END", len(s.arrays), expressions[index], name)
		}
	}
	return strings.Join(expressions, ", ")
}

func (s *bulkStatement) formatSource() string {
	var columns []string
	for index := range s.arrays {
		columns = append(columns, fmt.Sprintf("unnest($%d::text[]) AS checker_%[1]d", index+1))
	}
	return "(SELECT " + strings.Join(columns, ", ") + ") source"
}

func (s *bulkStatement) run(ctx context.Context, session executor, sql string) error {
	if s.rowCount == 0 {
		return nil
	}
	tag, err := session.Exec(ctx, sql, s.arrays...)
	if err != nil {
		return fmt.Errorf("apply the log with %.80q: %w", sql, err)
	}
	if tag.RowsAffected() != int64(s.rowCount) {
		return fmt.Errorf("the commit log has a gap: %.80q wrote %d rows, expected %d", sql, tag.RowsAffected(), s.rowCount)
	}
	return nil
}
