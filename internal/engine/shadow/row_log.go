package shadow

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/control/rowlog"
	"github.com/pgland/pgland/internal/sql/analyzer"
	"github.com/pgland/pgland/model"
)

// rowLog has the row writes of each staged key, for review and undo.
type rowLog struct {
	writes     map[sourceKey][]rowlog.Write
	writeCount int
	byteCount  int
	// stored has, for each key that was set since takeWrites, its writes at that time.
	stored map[sourceKey][]rowlog.Write
}

// newRowLog returns nil if a fragment has both direct rows and those of triggers, which an undo must tell apart.
func (p *plan) newRowLog() *rowLog {
	for _, t := range p.tables {
		if slices.ContainsFunc(t.fragments, func(added *fragment) bool { return added.hasDirectRows && added.hasTriggerRows }) {
			return nil
		}
	}
	return &rowLog{writes: map[sourceKey][]rowlog.Write{}, stored: map[sourceKey][]rowlog.Write{}}
}

func (l *rowLog) setWrites(source sourceKey, writes []rowlog.Write) {
	_, isChanged := l.stored[source]
	if !isChanged {
		l.stored[source] = l.writes[source]
	}
	l.writeCount += len(writes) - len(l.writes[source])
	l.byteCount += countBytes(writes) - countBytes(l.writes[source])
	l.writes[source] = writes
	if len(writes) == 0 {
		delete(l.writes, source)
	}
	if len(writes)+len(l.stored[source]) == 0 {
		delete(l.stored, source)
	}
}

func countBytes(writes []rowlog.Write) (byteCount int) {
	for _, write := range writes {
		for _, record := range []*string{write.Before, write.After} {
			if record != nil {
				byteCount += len(*record)
			}
		}
	}
	return byteCount
}

// recordRows ends the log once it exceeds its limit. The caller holds t.mutex.
func (t *tally) recordRows(result *batchResult) {
	if t.rows == nil {
		return
	}
	for _, key := range result.keys {
		t.rows.setWrites(sourceKey{result.source, key}, nil)
	}
	for key, writes := range result.rows {
		t.rows.setWrites(sourceKey{result.source, key}, writes)
	}
	if t.rows.writeCount > model.MaxStoredWrites || t.rows.byteCount > model.MaxStoredRowBytes {
		t.rows = nil
	}
}

func (t *tally) hasAllRows() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.rows != nil
}

// takeWrites returns what corrects the writes of the previous calls, or with isFirst all writes.
func (t *tally) takeWrites(isFirst bool) (writes []rowlog.Write) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.rows == nil {
		return nil
	}
	if isFirst {
		clear(t.rows.stored)
		for source := range t.rows.writes {
			t.rows.stored[source] = nil
		}
	}
	for _, source := range slices.SortedFunc(maps.Keys(t.rows.stored), compareSources) {
		for _, write := range t.rows.stored[source] {
			write.IsRetraction = true
			writes = append(writes, write)
		}
		writes = append(writes, t.rows.writes[source]...)
	}
	t.rows.stored = map[sourceKey][]rowlog.Write{}
	return writes
}

// compareSources orders positive integer keys by their value.
func compareSources(a, b sourceKey) int {
	return cmp.Or(cmp.Compare(a.source.number, b.source.number), cmp.Compare(len(a.key), len(b.key)), cmp.Compare(a.key, b.key))
}

// queueRowWrites adds the batch's row writes to result.
func (b *stagingBatch) queueRowWrites(s *script, result *batchResult) {
	b.queueRowQuery(s, s.listRows, result)
}

// queueRowQuery adds to result the row writes that sql returns, in the form of s.listRows.
func (b *stagingBatch) queueRowQuery(s *script, sql string, result *batchResult) {
	b.Queue(sql).Query(func(rows pgx.Rows) error {
		var write rowlog.Write
		var tableOID uint32
		var origin string
		_, err := pgx.ForEachRow(rows, []any{&tableOID, &write.Position, &write.Before, &write.After, nil, &origin}, func() error {
			t := b.job.findTable(tableOID)
			write.Table = t.loggedTable
			write.StatementIndex = b.job.statementIndexes[write.Position-1]
			write.IsFromTrigger = write.StatementIndex == analyzer.InTrigger ||
				(write.Before == nil && slices.ContainsFunc(s.fragments, func(added *fragment) bool { return added.table == t && added.hasTriggerRows }))
			result.rows[origin] = append(result.rows[origin], write)
			return nil
		})
		return err
	})
}

// queueConstantRows makes a long copy record the row writes of the constant unit s, which restaging.go cannot stage again.
func (b *stagingBatch) queueConstantRows(s *script) {
	if s.listRows != "" {
		b.Queue(fmt.Sprintf(`INSERT INTO %s (unit, kind, texts) SELECT %d, '%s', ARRAY[table_oid::text, statement_position::text, new_row, %s] FROM (%s) q`,
			b.job.getProgressName(), s.number, progressConstantRow, originColumn, s.listRows))
	}
}

// queueRowRestoration gives an adopted job those row writes.
func (b *stagingBatch) queueRowRestoration(s *script) {
	if s.isConstant && s.listRows != "" {
		b.queueRowQuery(s, fmt.Sprintf(`SELECT texts[1]::oid, texts[2]::integer, NULL::text, texts[3], true, texts[4] FROM %s WHERE kind = '%s' AND unit = %d ORDER BY ctid`,
			b.job.getProgressName(), progressConstantRow, s.number), b.addResult(s.unit))
	}
}

// canRestoreRows is false if the job has rows for undo, and has them only in memory.
func (j *job) canRestoreRows() bool {
	return !j.request.AuthorResult.HasAllRows || j.progress.isLongCopy
}
