package shadow

import (
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/engine/overwrite"
	"github.com/pgland/pgland/internal/sql/syntax"
	"github.com/pgland/pgland/model"
)

const selectClockSQL = `SELECT pg_catalog.to_json(pg_catalog.clock_timestamp()), (pg_catalog.date_part('timezone', pg_catalog.now()) * 1e9)::pg_catalog.int8`

// comparesWrites reports whether the overwrite rule needs the writes to t's own rows.
func (p *plan) comparesWrites(t *table) bool {
	return p.program.Overwrites.ComparesTable(t.Table)
}

// formatComparedWrites returns a query for the updates and deletes of a batch that the overwrite rule needs, or "". It has the
// position, the old and the new row, whether the write is the row's first, and whether the live row precedes the submission.
func (p *plan) formatComparedWrites(u *unit, isRange bool) string {
	t := u.table
	if !u.isMirrored() || !p.comparesWrites(t) {
		return ""
	}
	isUnchanged := p.formatIsUnchanged(t, isRange)
	// Only a write of the row itself then causes its repair.
	if !isRange && len(u.lookups)+len(u.inputs)+len(u.copyGuards) == 0 && !p.canConflict() {
		isUnchanged = "false"
	}
	condition := "true"
	if p.program.Overwrites.SkipsUnchangedRows(t.Table) {
		condition = "NOT " + isUnchanged
		isUnchanged = "false"
	}
	return fmt.Sprintf(`SELECT statement_position, old_row, new_row, is_original, is_original AND is_unchanged
		FROM %s q (table_oid, statement_position, old_row, new_row, is_original, is_unchanged)`, p.formatOwnWrites(t, isUnchanged, condition))
}

// formatIsUnchanged returns the condition that the live row of the replaced row s precedes the submission.
// With isRange, one scan between the first and the last replaced key takes the place of a search for each key.
func (p *plan) formatIsUnchanged(t *table, isRange bool) string {
	if p.program.OldestRunningXID == "" {
		return "false"
	}
	isOld := fmt.Sprintf(`(pgland.expand_xid(t.xmin, (SELECT pg_catalog.pg_snapshot_xmax(pg_catalog.pg_current_snapshot()))) < %s::pg_catalog.int8
		AND t.tableoid = ANY ((SELECT pgland.filter_unchanged_tables(ARRAY[%s]::pg_catalog.oid[], %[1]s))::pg_catalog.oid[]))`,
		syntax.QuoteLiteral(p.program.OldestRunningXID), t.formatLeafOIDs())
	if !isRange {
		return `((` + t.formatRowSearch(isOld, "t", "s") + `) IS TRUE)`
	}
	var firstKey []string
	var lastKey []string
	for _, column := range t.listKeyColumns("k") {
		firstKey = append(firstKey, t.expand(`(SELECT %s FROM {replaced} k ORDER BY {k.key} LIMIT 1)`, column))
		lastKey = append(lastKey, t.expand(`(SELECT %s FROM {replaced} k ORDER BY %s DESC LIMIT 1)`, column, strings.Join(t.listKeyColumns("k"), " DESC, ")))
	}
	// PostgreSQL expects few elements in an array, and so hashes them whatever the size of the table is.
	return t.expand(`(({s.origin} IN (SELECT pg_catalog.unnest(ARRAY(SELECT {t.origin} FROM {table} t WHERE %s AND %s AND %s IS NOT TRUE)))) IS FALSE)`,
		t.formatKeyBound(">=", firstKey), t.formatKeyBound("<=", lastKey), isOld)
}

func (t *table) formatLeafOIDs() string {
	var oids []string
	for _, leaf := range t.leaves {
		oids = append(oids, fmt.Sprint(leaf.OID))
	}
	return strings.Join(oids, ", ")
}

// queueOverwriteRule compares the writes of the batch with those that the author saw.
func (b *stagingBatch) queueOverwriteRule(s *script) {
	clock := overwrite.Clock{StartedAt: b.job.now}
	b.Queue(selectClockSQL).QueryRow(func(row pgx.Row) error { return row.Scan(&clock.Now, (*int64)(&clock.ZoneOffset)) })
	sql := s.listUpdates
	if b.isRange {
		sql = s.listRangeUpdates
	}
	b.Queue(sql).Query(func(rows pgx.Rows) error {
		recorder := b.job.program.Overwrites.NewRecorder()
		err := recorder.RecordBatch(clock, func(record func(overwrite.Write) error) error {
			write := overwrite.Write{Table: s.table.Table}
			var position int
			_, err := pgx.ForEachRow(rows, []any{&position, &write.Before, &write.After, &write.IsOriginal, &write.IsUnchanged}, func() error {
				write.StatementIndex = b.job.statementIndexes[position-1]
				return record(write)
			})
			return err
		})
		if err != nil {
			return err
		}
		err = recorder.Check(func(uint32) bool { return true })
		refusal, isRefusal := errors.AsType[*model.Refusal](err)
		if isRefusal && len(s.table.fragments) > 0 && recorder.RefusesDelete(s.table.QualifiedName) {
			// Another batch can have the insert that makes this delete an update.
			declination := newDeclination("it deletes and inserts rows of %s, and %s", s.table.QualifiedName, refusal.Message)
			declination.Hint = refusal.Hint
			return declination
		}
		if isRefusal && b.job.program.Overwrites.HasPartitionDirective(s.table.Table) {
			declination := newDeclination("pgland:overwrite names a partition of %s, which staging cannot tell from the others, and %s", s.table.QualifiedName, refusal.Message)
			declination.Hint = refusal.Hint
			return declination
		}
		return err
	})
}
