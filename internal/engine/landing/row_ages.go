package landing

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/incremental"
	"github.com/pgland/pgland/internal/engine/plan"
	"github.com/pgland/pgland/internal/engine/seal"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// ageChunkSize keeps each query's snapshot to some tens of milliseconds.
const ageChunkSize = 10_000

// rowAge is the key of a row, and the time since its last write.
type rowAge struct {
	key   relational.Row
	level plan.Level
	// stepIndexes lists the steps that need the row.
	stepIndexes []int
}

// tableAges has the rows of one table that any step needs, by their encoded key.
type tableAges struct {
	rows    map[string]*rowAge
	horizon plan.Level
}

// rowAgeMap says how recently customers wrote the rows that a proposal needs. All steps
// share it, so a key has the same level in each.
type rowAgeMap struct {
	tables map[*catalog.Table]*tableAges
	// stepRows has each step's rows by table.
	stepRows []map[*catalog.Table][]*rowAge
	// changes has the keys of each statement's view, by the index of the step.
	changes map[int]plan.AgeHistogram
}

var (
	// canonicalOutputFunctions print equal values alike in the change feed, the capture triggers and every view.
	canonicalOutputFunctions = strings.Fields(`boolout byteaout charout cidr_out date_out enum_out inet_out int2out int4out int8out
		macaddr_out nameout oidout textout time_out timestamp_out timestamptz_out uuid_out varcharout`)
	// paddingOutputFunctions do so if the column has a type modifier.
	paddingOutputFunctions = []string{"bpcharout", "numeric_out"}
)

// hasCanonicalKeyText reports whether equal keys of table have equal text. Otherwise one row could get two levels.
func hasCanonicalKeyText(table *catalog.Table) bool {
	return !slices.ContainsFunc(table.Key, func(name string) bool {
		column := table.Columns[table.FindColumn(name)]
		isPadded := slices.Contains(paddingOutputFunctions, column.OutputFunction) && strings.HasSuffix(column.TypeName, ")")
		return !column.IsDeterministic || !isPadded && !slices.Contains(canonicalOutputFunctions, column.OutputFunction)
	})
}

func convertKey(values []string) relational.Row {
	key := make(relational.Row, len(values))
	for index := range values {
		key[index] = &values[index]
	}
	return key
}

// listKeyValues is the inverse of convertKey, for a key without NULL.
func listKeyValues(key relational.Row) []string {
	values := make([]string, len(key))
	for index, value := range key {
		values[index] = *value
	}
	return values
}

// newRowAgeMap lists the rows that the rehearsal wrote, and the anchors' rows in views.
// They are cold until they are measured, unless their values in a view have changed.
func newRowAgeMap(steps []*step, tables *catalog.Catalog, updates []execution.UpdatedKeys, views map[int]*incremental.View) *rowAgeMap {
	ages := &rowAgeMap{tables: map[*catalog.Table]*tableAges{}, stepRows: make([]map[*catalog.Table][]*rowAge, len(steps)), changes: map[int]plan.AgeHistogram{}}
	for index := range steps {
		ages.stepRows[index] = map[*catalog.Table][]*rowAge{}
	}
	for _, updated := range updates {
		index := updated.StatementIndex
		table := tables.GetTable(updated.TableOID)
		// The writes of deferred triggers belong to no statement.
		if table == nil || index < 0 || index >= len(steps) || steps[index].IsQuery {
			continue
		}
		for _, values := range updated.Keys {
			ages.addRow(index, table, convertKey(values), plan.LevelCold)
		}
	}
	for index, view := range views {
		if !steps[index].IsQuery {
			ages.addView(index, steps[index].anchor, view)
		}
	}
	return ages
}

// getChangeLevel classifies key by the last change of its values in view.
func getChangeLevel(view *incremental.View, key relational.Row) plan.Level {
	return plan.GetLevel(time.Since(view.GetChangeTime(key)).Seconds())
}

// addView counts each change of a key's values, by a write to any table, as a write of
// its row in anchor, which may be nil.
func (h *rowAgeMap) addView(stepIndex int, anchor *catalog.Table, view *incremental.View) {
	changes := plan.AgeHistogram{Horizon: plan.GetLevel(view.GetObservedDuration().Seconds())}
	for _, key := range view.ListKeys() {
		level := getChangeLevel(view, key)
		changes.RowCounts[level]++
		if anchor != nil {
			h.addRow(stepIndex, anchor, key, level)
		}
	}
	h.changes[stepIndex] = changes
}

func (h *rowAgeMap) addRow(stepIndex int, table *catalog.Table, key relational.Row, level plan.Level) {
	// The table's key can have changed since the rehearsal. The attempt then plans again.
	if slices.Contains(key, nil) || (len(table.Key) > 0 && len(key) != len(table.Key)) {
		return
	}
	if h.tables[table] == nil {
		h.tables[table] = &tableAges{rows: map[string]*rowAge{}}
	}
	rows := h.tables[table].rows
	encoded := key.Encode()
	if rows[encoded] == nil {
		rows[encoded] = &rowAge{key: key, level: plan.LevelCold}
	}
	row := rows[encoded]
	row.level = min(row.level, level)
	if !slices.Contains(row.stepIndexes, stepIndex) {
		row.stepIndexes = append(row.stepIndexes, stepIndex)
		h.stepRows[stepIndex][table] = append(h.stepRows[stepIndex][table], row)
	}
}

// getLevel returns plan.LevelCold for an unknown row. table may be nil.
func (h *rowAgeMap) getLevel(table *catalog.Table, key relational.Row) plan.Level {
	if h.tables[table] == nil {
		return plan.LevelCold
	}
	row := h.tables[table].rows[key.Encode()]
	if row == nil {
		return plan.LevelCold
	}
	return row.level
}

// listKeys returns the known keys of table whose level is selected.
func (h *rowAgeMap) listKeys(table *catalog.Table, isSelected func(plan.Level) bool) (keys []relational.Row) {
	if h.tables[table] == nil {
		return nil
	}
	for _, row := range h.tables[table].rows {
		if isSelected(row.level) {
			keys = append(keys, row.key)
		}
	}
	return keys
}

// measureLevels reads the rows' xmin through connection, which also loads their pages.
// The rows of a table that it cannot read stay cold. Each query is rolled back, because a policy can have side effects.
func (h *rowAgeMap) measureLevels(ctx context.Context, connection *pgx.Conn, clock clockSamples) error {
	beginSQL, rollbackSQL := `BEGIN READ ONLY`, `ROLLBACK`
	if connection.PgConn().TxStatus() != 'I' {
		beginSQL, rollbackSQL = `SAVEPOINT pgland_row_ages`, `ROLLBACK TO SAVEPOINT pgland_row_ages; RELEASE SAVEPOINT pgland_row_ages`
	}
	for table, ages := range h.tables {
		for rows := range slices.Chunk(slices.Collect(maps.Values(ages.rows)), ageChunkSize) {
			_, err := connection.Exec(ctx, beginSQL)
			if err == nil {
				err = ages.measureRows(ctx, connection, clock, table, rows)
			}
			if err == nil || sqlstate.GetCode(err) != "" && !connection.IsClosed() {
				_, err = connection.Exec(ctx, rollbackSQL)
			}
			if err != nil {
				return fmt.Errorf("read the age of rows of %s: %w", table.QualifiedName, err)
			}
		}
	}
	return nil
}

func (t *tableAges) measureRows(ctx context.Context, connection *pgx.Conn, clock clockSamples, table *catalog.Table, rows []*rowAge) error {
	var arrays, names, conditions []string
	var arguments []any
	for index, column := range table.Key {
		values := make([]string, len(rows))
		for rowIndex, row := range rows {
			values[rowIndex] = *row.key[index]
		}
		arguments = append(arguments, values)
		arrays = append(arrays, fmt.Sprintf("pg_catalog.unnest($%d::pg_catalog.text[])", index+1))
		names = append(names, fmt.Sprintf("key_%d", index))
		conditions = append(conditions, fmt.Sprintf("found.%s = keys.key_%d::%s", syntax.QuoteIdentifier(column), index, table.Columns[table.FindColumn(column)].TypeName))
	}
	result, _ := connection.Query(ctx, fmt.Sprintf(`
		SELECT version.id, pg_catalog.array_agg(keys.position), pg_catalog.pg_snapshot_xmax(pg_catalog.pg_current_snapshot())::pg_catalog.text::pg_catalog.int8
		FROM ROWS FROM (%s) WITH ORDINALITY keys (%s, position),
		  LATERAL (SELECT found.xmin::pg_catalog.text::pg_catalog.int8 FROM %s found WHERE %s OFFSET 0) version (id)
		GROUP BY 1`, strings.Join(arrays, ", "), strings.Join(names, ", "), table.QualifiedName, strings.Join(conditions, " AND ")), arguments...)
	var shortID, nextID int64
	var positions []int
	_, err := pgx.ForEachRow(result, []any{&shortID, &positions, &nextID}, func() error {
		// The distance counts from the last sample, because the rows can be those of a branch.
		distance := int64(uint32(nextID - shortID))
		age, isKnown := clock.getAge(clock[len(clock)-1].nextID - distance)
		if !isKnown {
			t.horizon = max(t.horizon, plan.GetLevel(clock[len(clock)-1].time.Sub(clock[0].time).Seconds()))
			return nil
		}
		t.horizon = max(t.horizon, plan.GetLevel(age))
		// A bulk write is one event, and says little about each of its rows.
		for _, position := range positions {
			row := rows[position-1]
			row.level = min(row.level, plan.GetLevel(age*float64(len(positions))))
		}
		return nil
	})
	return err
}

// fillLoads sets the histograms of loads, which follows steps.
func (h *rowAgeMap) fillLoads(steps []*step, loads []plan.StepLoad) {
	for index, rowsByTable := range h.stepRows {
		load := &loads[index]
		load.Anchor = plan.AgeHistogram{}
		load.Other = plan.AgeHistogram{}
		changes, hasView := h.changes[index]
		if hasView {
			load.Changes = changes
		}
		if steps[index].anchor == nil {
			load.Anchor = load.Changes
		}
		for table, rows := range rowsByTable {
			histogram := &load.Other
			if table == steps[index].anchor {
				histogram = &load.Anchor
			}
			histogram.Horizon = max(histogram.Horizon, h.tables[table].horizon)
			for _, row := range rows {
				histogram.RowCounts[row.level]++
			}
		}
	}
}

// assignLevels replaces a measurement by getLevel, which receives each encoded key.
func (h *rowAgeMap) assignLevels(getLevel func(key string) plan.Level) {
	for _, ages := range h.tables {
		for key, row := range ages.rows {
			row.level = getLevel(key)
		}
	}
}

// assignSampleLevels gives a few rows of each table the levels that [plan.Build] runs in
// the fence and just before it.
func (h *rowAgeMap) assignSampleLevels() {
	levels := []plan.Level{0, plan.LevelCold, 1}
	for _, ages := range h.tables {
		keys := slices.Sorted(maps.Keys(ages.rows))
		for index, key := range keys[:min(len(keys), len(levels)*sampleKeyCount)] {
			ages.rows[key].level = levels[index%len(levels)]
		}
	}
}

// boundLevels keeps a row that was written just now by chance from counting as busy. No
// row is taken to be more recent than an eighth of its mean time between writes.
func (h *rowAgeMap) boundLevels(index *seal.Index) {
	const ageShare = 0.125
	for table, ages := range h.tables {
		for _, row := range ages.rows {
			if row.level < plan.GetLevel(ageShare) {
				rate := index.GetKeyWriteRate(table.OID, table.Key, listKeyValues(row.key))
				row.level = max(row.level, plan.GetLevel(ageShare/max(rate, 1)))
			}
		}
	}
}
