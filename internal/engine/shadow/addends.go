package shadow

import (
	"fmt"
	"strings"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// A repair corrects a sum by the difference between a key's previous and current addends. The previous ones are in a
// block until the key's first repair. From then on the key has exactly one row in the derived table, with an array for each
// column, which is NULL if the key has no addend. A repair replaces that row only if the addends have changed.

// formatAddendRows returns a query for one such row for each origin in rows, a FROM item that also has the column pgland_is_addend.
func (d *derivedTable) formatAddendRows(rows string) string {
	var values []string
	for _, name := range d.columns {
		values = append(values, fmt.Sprintf(`pg_catalog.array_agg(%s) FILTER (WHERE pgland_is_addend) AS %[1]s`, syntax.QuoteIdentifier(name)))
	}
	return fmt.Sprintf(`SELECT %s, %s FROM %s q GROUP BY %[2]s`, strings.Join(values, ", "), originColumn, rows)
}

// formatAddendRepair returns the statement that replaces the addends of the loaded keys with the result of the query added.
func (d *derivedTable) formatAddendRepair(w workspace, added string) string {
	var previousColumns []string
	var currentAddends []string
	var previousAddends []string
	var blockAddends []string
	for index, name := range d.columns {
		column := syntax.QuoteIdentifier(name)
		previousColumns = append(previousColumns, fmt.Sprintf(`s.%s AS pgland_previous_%d`, column, index))
		currentAddends = append(currentAddends, fmt.Sprintf(`pg_catalog.unnest(%s) AS %[1]s`, column))
		previousAddends = append(previousAddends, fmt.Sprintf(`pg_catalog.unnest(pgland_previous_%d)`, index))
		blockAddends = append(blockAddends, fmt.Sprintf(`b.%s[pgland_index]`, column))
	}
	current := d.formatAddendRows(fmt.Sprintf(`(SELECT true AS pgland_is_addend, * FROM (%s) q UNION ALL SELECT false, %sROW(k.*)::text COLLATE "C" FROM %s k)`,
		added, strings.Repeat("NULL, ", len(d.columns)), d.owner.getKeysName(w)))
	// This reads the index backwards, as formatRowSearch does.
	previous := fmt.Sprintf(`SELECT ctid, * FROM %s s WHERE s.%s >= t.%[2]s AND s.%[2]s <= t.%[2]s ORDER BY s.%[2]s DESC LIMIT 1`, d.getRowsName(w), originColumn)
	changed := fmt.Sprintf(`SELECT t.*, s.ctid AS pgland_location, %s FROM (%s) t LEFT JOIN LATERAL (%s) s ON true
		WHERE s.ctid IS NULL OR NOT pg_catalog.record_image_eq(ROW(%s), ROW(%s))`,
		strings.Join(previousColumns, ", "), current, previous, joinColumns("s", d.columns), joinColumns("t", d.columns))
	changes := fmt.Sprintf(`(SELECT 1 AS pgland_sign, %s FROM pgland_changed UNION ALL SELECT -1, %s FROM pgland_changed
		UNION ALL SELECT -1, %s FROM pgland_changed k,
		  LATERAL (SELECT *, pg_catalog.unnest(pg_catalog.array_positions(b.%s, k.%[4]s)) AS pgland_index FROM %s b WHERE pgland_block = %s) b
		WHERE pgland_location IS NULL)`, strings.Join(currentAddends, ", "), strings.Join(previousAddends, ", "), strings.Join(blockAddends, ", "),
		originColumn, d.getBlocksName(w), formatBlockName("k."+originColumn))
	return fmt.Sprintf(`WITH pgland_changed AS MATERIALIZED (%s),
		pgland_removed AS (DELETE FROM %s WHERE ctid = ANY (ARRAY(SELECT pgland_location FROM pgland_changed))),
		pgland_stored AS (INSERT INTO %[2]s SELECT %s FROM pgland_changed) INSERT INTO %s %s`,
		changed, d.getRowsName(w), d.formatColumns(), d.getChangesName(w), d.formatSums(`pg_current_xact_id()`, changes))
}
