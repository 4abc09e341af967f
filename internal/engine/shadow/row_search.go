package shadow

import (
	"fmt"

	"github.com/pgland/pgland/internal/sql/catalog"
)

// formatRowSearch returns a query for columns of the live row named alias that has the key of the row named keyAlias.
//
// While a report holds a snapshot, a frequently written row has thousands of dead versions. The index orders those by
// their location, and a new version is usually near the end of the file, so the query reads the index backwards.
func (t *table) formatRowSearch(columns, alias, keyAlias string) string {
	own := t.listKeyColumns(alias)
	searched := t.listKeyColumns(keyAlias)
	query := fmt.Sprintf(`SELECT %s FROM %s %s WHERE `, columns, t.QualifiedName, alias)
	// Only an equality prunes hash partitions, and keeps the planner from an index on a part of the key.
	if t.Kind == catalog.KindPartitioned || len(t.Key) > 1 || !t.isCanonical(t.Key[0]) {
		return query + t.formatKeyMatch(own, searched) + ` LIMIT 1`
	}
	// The planner ignores the order of a column that has an equality.
	entry := t.getKeyIndex().Entries[0]
	return query + fmt.Sprintf(`%s AND %s ORDER BY %s DESC LIMIT 1`,
		entry.formatComparison(own[0], ">=", searched[0]), entry.formatComparison(own[0], "<=", searched[0]), own[0])
}
