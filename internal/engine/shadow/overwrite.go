package shadow

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/engine/overwrite"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/syntax"
	"github.com/pgland/pgland/model"
)

const selectClockSQL = `SELECT pg_catalog.to_json(pg_catalog.clock_timestamp()), (pg_catalog.date_part('timezone', pg_catalog.now()) * 1e9)::pg_catalog.int8`

// comparesWrites reports whether the overwrite rule needs the writes to t's own rows.
func (p *plan) comparesWrites(t *table) bool {
	return p.program.Overwrites.ComparesTable(t.Table)
}

// formatComparedWrites returns a query for the writes of a batch that the overwrite rule needs, or "". It has the table,
// the position, the old and the new row, whether the write is the row's first, and whether the live row precedes the submission.
// For an insert that can replace a live row, a last column says which unique keys such a row has. A repaired key without a live row has neither row.
func (p *plan) formatComparedWrites(u *unit, isRange bool) string {
	queries := []string{p.formatComparedUpdates(u, isRange)}
	for _, added := range u.fragments {
		if !added.table.isLocal && p.program.Overwrites.ComparesInserts(added.table.Table) {
			queries = append(queries, p.formatComparedInserts(added))
		}
	}
	if !isRange && u.isMirrored() && p.reinsertsRows(u.table) {
		queries = append(queries, u.table.expand(`SELECT %d::oid, 1, NULL::text, NULL::text, true, false, NULL::bool[] FROM {keys} k WHERE NOT EXISTS (%s)`,
			u.table.OID, u.table.formatRowSearch("true", "t", "k")))
	}
	return strings.Join(slices.DeleteFunc(queries, func(query string) bool { return query == "" }), " UNION ALL ")
}

// reinsertsRows reports whether an insert into t passes if a live row has its key. The change must delete that row, possibly in another
// batch. A customer's later delete of it does not repair the insert, so the repair of any key without a live row declines the plan.
func (p *plan) reinsertsRows(t *table) bool {
	return len(t.fragments) > 0 && p.program.Overwrites.ComparesInserts(t.Table) && p.program.Overwrites.ReplacesRows(t.Table)
}

// formatComparedInserts is formatComparedWrites for the rows of added.
func (p *plan) formatComparedInserts(added *fragment) string {
	t := added.table
	var liveRowTests []string
	for _, key := range t.UniqueKeys {
		if p.reinsertsRows(t) {
			liveRowTests = append(liveRowTests, fmt.Sprintf(`EXISTS (SELECT FROM %s t WHERE (%s) = (%s) OFFSET 0)`, t.QualifiedName, joinColumns("t", key), joinColumns("s", key)))
		}
	}
	return fmt.Sprintf(`SELECT %d::oid, %d, NULL::text, pgland.format_record(ROW(%s))::text, true, false, ARRAY[%s]::bool[] FROM %s s`,
		t.OID, added.lastPosition, joinColumns("s", t.ListColumnNames()), strings.Join(liveRowTests, ", "), added.getName(workspace{schema: temporarySchema}))
}

// formatComparedUpdates is formatComparedWrites for the updates and deletes.
func (p *plan) formatComparedUpdates(u *unit, isRange bool) string {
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
	return fmt.Sprintf(`SELECT table_oid, statement_position, old_row, new_row, is_original, is_original AND is_unchanged, NULL::bool[]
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
		recorder.IsPartial = true
		err := recorder.RecordBatch(clock, func(record func(overwrite.Write) error) error {
			var write overwrite.Write
			var tableOID uint32
			var position int
			var isKeyLive []bool
			_, err := pgx.ForEachRow(rows, []any{&tableOID, &position, &write.Before, &write.After, &write.IsOriginal, &write.IsUnchanged, &isKeyLive}, func() error {
				write.Table = b.job.program.Catalog.GetTable(tableOID)
				write.StatementIndex = b.job.statementIndexes[position-1]
				switch {
				case write.Before == nil && write.After == nil:
					declination := newDeclination("it deletes and inserts rows of %s, and someone has deleted a row of that table meanwhile", write.Table.QualifiedName)
					declination.Hint = "To land it regardless, add `" + overwrite.FormatDirective(write.Table.QualifiedName, "") + "`."
					return declination
				case slices.Contains(isKeyLive, true) && !b.job.progress.isLongCopy: // A long copy does not repair every deleted key.
					return recorder.RecordReplacement(write, isKeyLive)
				}
				return record(write)
			})
			return err
		})
		if err != nil {
			return err
		}
		if recorder.HasUnverifiedInserts() {
			b.unverified = append(b.unverified, unverifiedWrites{s.unit, recorder})
			return nil
		}
		return s.checkOverwrites(recorder, &b.job.program.Overwrites)
	})
}

// unverifiedWrites are those of one unit in one batch, for which the overwrite rule needs a further query.
type unverifiedWrites struct {
	unit     *unit
	recorder *overwrite.Recorder
}

// verifyInserts completes the overwrite rule for b, which querier has executed. Only a batch whose keys are repaired again can omit it.
func (b *stagingBatch) verifyInserts(ctx context.Context, querier catalog.Querier, testRemoval overwrite.RemovalTest) error {
	for _, writes := range b.unverified {
		err := writes.recorder.VerifyInserts(ctx, querier, testRemoval)
		if err == nil {
			err = writes.unit.checkOverwrites(writes.recorder, &b.job.program.Overwrites)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// VerifyInserts implements [landing.Staged].
func (s *swap) VerifyInserts(ctx context.Context, querier catalog.Querier, testRemoval overwrite.RemovalTest) error {
	return s.repair.verifyInserts(ctx, querier, testRemoval)
}

func (u *unit) checkOverwrites(recorder *overwrite.Recorder, rule *overwrite.Rule) error {
	err := recorder.Check(func(uint32) bool { return true })
	refusal, isRefusal := errors.AsType[*model.Refusal](err)
	if isRefusal {
		return u.reviewOverwrite(refusal, recorder, rule)
	}
	return err
}

// reviewOverwrite returns refusal, which is from recorder, or a declination if a landing in place could pass.
func (u *unit) reviewOverwrite(refusal *model.Refusal, recorder *overwrite.Recorder, rule *overwrite.Rule) error {
	t := u.table
	for _, added := range u.fragments {
		if added.table.QualifiedName == refusal.Table {
			t = added.table
		}
	}
	isPartial := func(key catalog.ConflictKey) bool { return key.IsPartial }
	canReleaseKey := t.writes.Deletes || len(t.ConflictKeys) > 1 || slices.ContainsFunc(t.ConflictKeys, isPartial) || rule.ComparesSearchedRows(t.Table)
	var cause string
	switch {
	case len(t.fragments) > 0 && recorder.RefusesDelete(t.QualifiedName): // Another batch can have the insert that makes this delete an update.
		cause = "it deletes and inserts rows of " + t.QualifiedName
	case len(t.fragments) > 0 && t.isModified() && canReleaseKey && recorder.RefusesInsert(t.QualifiedName):
		cause = "it can insert a key of " + t.QualifiedName + " that another of its writes releases"
	case rule.HasPartitionDirective(t.Table):
		cause = "pgland:overwrite names a partition of " + t.QualifiedName + ", which staging cannot tell from the others"
	default:
		return refusal
	}
	declination := newDeclination("%s, and %s", cause, refusal.Message)
	declination.Hint = refusal.Hint
	return declination
}
