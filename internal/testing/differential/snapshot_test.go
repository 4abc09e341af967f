package differential

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/pgland/pgland/internal/testing/differential/grammartest"
)

const (
	// maxShownBytes is the length above which a snapshot has a value's hash.
	maxShownBytes = 60

	scenarioRelationsSQL = `pg_class c WHERE relnamespace = ANY ('{public, other, hidden}'::regnamespace[]) AND NOT starts_with(relname, 'pgland_')`

	// listObservationsSQL returns each relation's name, and queries for its contents.
	// Generated values are replaced by the relations between them that must hold.
	listObservationsSQL = `
		WITH relations AS (
			SELECT oid::regclass AS name, relkind, ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum) AS columns
			FROM ` + scenarioRelationsSQL + `)
		SELECT name, format('SELECT %s FROM ONLY %s', (
			SELECT string_agg(format(CASE attname
				WHEN '` + grammartest.SerialColumn + `' THEN 'CASE WHEN %1$I > 0 THEN ''generated'' ELSE %1$I::text END'
				WHEN '` + grammartest.RandomColumn + `' THEN 'count(%1$I) OVER (PARTITION BY %1$I) || '' occurrences'''
				WHEN '` + grammartest.TimestampColumn + `' THEN 'extract(epoch FROM %1$I)'
				ELSE '%1$I' END || ' AS %1$I', attname), ', ') FROM unnest(columns) attname), name)
		FROM relations WHERE relkind IN ('r', 'm')
		UNION ALL
		SELECT name, format('SELECT DISTINCT %2$I AS unordered_batch FROM %1$s a JOIN %1$s b USING (%2$I) WHERE a.%3$I < b.%3$I AND a.%4$I > b.%4$I',
			name, '` + grammartest.BatchColumn + `', '` + grammartest.SortKeyColumn + `', '` + grammartest.SerialColumn + `')
		FROM relations WHERE relkind = 'r' AND '` + grammartest.BatchColumn + `' = ANY (columns)
		UNION ALL
		SELECT name, format('SELECT last_value FROM %s', name)
		FROM relations WHERE relkind = 'S' AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = name AND refobjsubid > 0)
		UNION ALL
		SELECT 'pg_largeobject', 'SELECT oid, lo_get(oid) FROM pg_largeobject_metadata'`

	verifyIndexesSQL = `SELECT ext.bt_index_check(oid, heapallindexed => true) FROM ` + scenarioRelationsSQL + `
		AND relkind = 'i' AND relam = (SELECT oid FROM pg_am WHERE amname = 'btree') AND oid IN (SELECT indexrelid FROM pg_index WHERE indisvalid)`
)

// takeSnapshot returns one line for each row of the scenario's relations, sorted.
func (d *database) takeSnapshot() []string {
	var lines []string
	session := d.getSession(true)
	for _, observation := range d.queryRows(session, listObservationsSQL) {
		result, err := d.execute(session, string(observation[1]))
		if err != nil {
			lines = append(lines, fmt.Sprintf("%s: %v", observation[0], err))
		}
		for _, row := range result.Rows {
			var line strings.Builder
			line.Write(observation[0])
			for index, field := range result.FieldDescriptions {
				fmt.Fprintf(&line, " %s=%s", field.Name, d.formatValue(field.Name, row[index]))
			}
			lines = append(lines, line.String())
		}
	}
	slices.Sort(lines)
	return lines
}

func (d *database) formatValue(columnName string, value []byte) string {
	switch {
	case value == nil:
		return "NULL"
	case columnName == grammartest.TimestampColumn:
		return "(start of " + cmp.Or(d.transactionNames[string(value)], "an unknown transaction") + ")"
	case len(value) > maxShownBytes:
		return fmt.Sprintf("(%d bytes with the hash %.4x)", len(value), sha256.Sum256(value))
	}
	return strconv.Quote(string(value))
}

// subtractLines returns the multiset difference of lines and removed.
func subtractLines(lines, removed []string) []string {
	counts := map[string]int{}
	for _, line := range removed {
		counts[line]++
	}
	return slices.DeleteFunc(slices.Clone(lines), func(line string) bool {
		counts[line]--
		return counts[line] >= 0
	})
}
