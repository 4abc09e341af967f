package execution

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/engine/overwrite"
	"github.com/pgland/pgland/internal/sql/catalog"
)

// The times for each row by which a landing's capture exceeds typed capture.
const (
	rowCaptureDuration   = 10 * time.Microsecond
	chunkCaptureDuration = 2 * time.Microsecond
	imageParseDuration   = time.Microsecond
)

const (
	listWritesCall = `pgland.list_captured_rows($1, $2, $3, $4, $5, $6, nullif($7, '')::pg_catalog.xid8)`
	// listTypedWritesSQL replaces each typed capture by its chunks, of which the first has the partitions of all.
	listTypedWritesSQL = `
		SELECT statement, is_nested, leaf, coalesce(pgland.escape_text(old_chunk), old_images), coalesce(pgland.escape_text(new_chunk), new_images),
		  is_original, is_compared, is_unchanged, is_chunk, number,
		  CASE WHEN is_first THEN pgland.list_captured_leaves(leaf, number, old_images IS NOT NULL, row_limit) END
		FROM ` + listWritesCall + ` LEFT JOIN LATERAL (
		  SELECT * FROM
		    (SELECT CASE WHEN NOT is_compared THEN $3
		                 WHEN old_images IS NULL OR new_images IS NULL THEN 0x7fffffff
		                 WHEN pgland.has_only_stamps(leaf, number, pg_catalog.jsonb_object_field($8, leaf::pg_catalog.text)) THEN $3
		                 ELSE 0x7fffffff END OFFSET 0) limits (row_limit),
		    pgland.list_typed_chunks(leaf, number, old_images IS NOT NULL, new_images IS NOT NULL, row_limit)
		  WHERE pg_catalog.octet_length(coalesce(old_images, new_images)) OPERATOR(pg_catalog.=) 0 OFFSET 0) typed ON true`
)

// queueStatementCapture makes statement triggers capture the tables that only part
// writes. The caller queues part, and then calls the result.
func (t *Transaction) queueStatementCapture(batch *pgx.Batch, part Part) (queueRowCapture func()) {
	// A landing captures the rows of alwaysTypedOIDs one by one, so chunks could not have their partitions or predict their time.
	var textOIDs, typedOIDs, alwaysTypedOIDs []uint32
	for _, table := range t.program.listBulkTables(part) {
		allowsChunks := t.program.allowsChunks(table)
		isTyped := t.options.MinTypedRowCount > 0 && part.SQL == "" && t.program.allowsTypedCapture(table) &&
			(allowsChunks || !slices.Contains(t.smallStatementIndexes, part.Step.Index))
		t.hasTypedCapture = t.hasTypedCapture || isTyped
		switch {
		case isTyped && allowsChunks:
			typedOIDs = append(typedOIDs, table.OID)
		case isTyped:
			alwaysTypedOIDs = append(alwaysTypedOIDs, table.OID)
		case allowsChunks:
			textOIDs = append(textOIDs, table.OID)
		}
	}
	queueCall := func(sql string, oids []uint32, argument any) {
		if len(oids) > 0 {
			batch.Queue(sql, t.Secret, oids, argument)
		}
	}
	const setLevel = `SELECT pgland.set_capture_level($1, $2, $3)`
	const setTyped = `SELECT pgland.set_typed_capture($1, $2, $3)`
	queueCall(setLevel, textOIDs, true)
	queueCall(setTyped, typedOIDs, t.options.MinTypedRowCount)
	queueCall(setTyped, alwaysTypedOIDs, 1)
	return func() {
		queueCall(setLevel, textOIDs, false)
		queueCall(setTyped, slices.Concat(typedOIDs, alwaysTypedOIDs), nil)
	}
}

// listBulkTables returns the tables whose writes by part a statement trigger can capture.
func (p *Program) listBulkTables(part Part) (tables []*catalog.Table) {
	if p.Dependencies == nil || p.CapturesEachRow || p.OmitsValues() || part.Step.Kind != StepStatement || part.IsSmall {
		return nil
	}
	for _, writers := range []map[uint32]int{p.Dependencies.SoleWriters, p.CascadeWriters} {
		for oid, index := range writers {
			table := p.Catalog.GetTable(oid)
			if table != nil && index == part.Step.Index && (p.expectedTables == nil || !p.isSmall(oid)) {
				tables = append(tables, table)
			}
		}
	}
	return tables
}

// allowsChunks is for a result of listBulkTables.
func (p *Program) allowsChunks(root *catalog.Table) bool {
	_, isCascade := p.CascadeWriters[root.OID]
	return root.Kind == catalog.KindOrdinary && !isCascade
}

// allowsTypedCapture reports whether the transition tables of root give every row image that a landing's text would.
// They have neither a row's partition nor that partition's order of columns, and no domain's constraint is checked for them.
func (p *Program) allowsTypedCapture(root *catalog.Table) bool {
	isPartition := func(table *catalog.Table) bool { return table.RootOID == root.OID && table != root }
	return root.BaseColumns == nil && (root.Kind == catalog.KindOrdinary || p.hasUniformLeaves(root) && len(p.listImageReaders(isPartition)) == 0)
}

// writeFilter has the arguments of pgland.list_captured_rows.
type writeFilter struct {
	afterNumber int64
	rowLimit    int
	// selection is nil unless the overwrite rule receives the writes.
	selection *overwrite.Selection
}

// queueWriteList queues a query for readCapturedWrites.
func (t *Transaction) queueWriteList(batch *pgx.Batch, filter writeFilter) *pgx.QueuedQuery {
	selection := cmp.Or(filter.selection, &overwrite.Selection{})
	arguments := []any{t.Secret, filter.afterNumber, filter.rowLimit, selection.AllowedLeaves, selection.ComparedLeaves, selection.ExemptStatements, t.program.OldestRunningXID}
	if filter.selection == nil {
		arguments[3] = slices.Collect(maps.Keys(t.capture.leaves))
		arguments[5] = []int{}
	}
	if !t.hasTypedCapture {
		return batch.Queue(`SELECT * FROM `+listWritesCall, arguments...)
	}
	timeColumns, _ := json.Marshal(selection.TimeColumns) // These types cannot fail.
	return batch.Queue(listTypedWritesSQL, append(arguments, string(timeColumns))...)
}

// estimateTextCapture returns Outcome.TextCaptureDurations.
func (t *Transaction) estimateTextCapture() map[Step]time.Duration {
	durations := map[Step]time.Duration{}
	for oid, counts := range t.capture.leaves {
		if !counts.isTyped {
			continue
		}
		writeDuration := chunkCaptureDuration
		if !t.program.allowsChunks(t.program.Catalog.GetTable(oid)) {
			writeDuration = rowCaptureDuration
		}
		durations[Step{StepStatement, counts.soleStatement}] += time.Duration(counts.writeCount) * writeDuration
		for _, step := range t.program.listImageReaders(func(table *catalog.Table) bool { return table.OID == oid }) {
			durations[step] += time.Duration(counts.writeCount) * imageParseDuration
		}
	}
	return durations
}
