package grammartest

import "fmt"

// generateMaintenance returns commands that a scheduled job or an interrupted migration runs on
// the tables of a staging scenario. Like such a job, it finds its objects in the catalog, pgland's too.
func (g *generator) generateMaintenance() Transaction {
	tableName := g.pickText("teams", "seats", "seats", "tickets")
	listRelations := func(command, kind, schema string) string {
		return fmt.Sprintf(`SELECT format('%s', oid::regclass) FROM pg_class WHERE relkind = '%s' AND relnamespace = to_regnamespace('%s') AND relname ~ '^(%s|(copy|index|marker)_)'`,
			command, kind, schema, tableName)
	}
	schema := g.pickText("public", "pgland_shadow")
	maintenance := Transaction{Phase: PhaseBeforeFence, IsSuperuser: true, IsMaintenance: true}
	interrupt := func(sql string) string {
		maintenance.HeldTable = tableName
		return sql
	}
	maintenance.Statements = []string{g.expandRule([]production{
		{"", 3, true, func() string {
			return listRelations(g.pickText("VACUUM %s", "VACUUM (FREEZE, ANALYZE) %s", "VACUUM FULL %s", "REINDEX TABLE %s"), "r", schema)
		}},
		{"", 2, true, func() string { return listRelations("REINDEX INDEX CONCURRENTLY %s", "i", "pgland_shadow") }},
		// The new index of an interrupted command would enforce a deferrable constraint at once.
		{"", 2, true, func() string {
			sql := listRelations("REINDEX INDEX CONCURRENTLY %s", "i", "public") + " AND oid IN (SELECT indexrelid FROM pg_index WHERE NOT indisunique)"
			if g.drawPercent(50) {
				return interrupt(sql)
			}
			return sql
		}},
		{"", 2, true, func() string {
			return interrupt(listRelations("CREATE INDEX CONCURRENTLY ON %s ((id + 1))", "r", "public"))
		}},
		{"", 1, true, func() string {
			return `SELECT format('DROP INDEX %s', indexrelid::regclass) FROM pg_index WHERE NOT indisvalid`
		}},
		{"", 3, true, func() string {
			maintenance.HeldTable = "teams, seats, tickets"
			return `SELECT format('ALTER TABLE %s DETACH PARTITION %s CONCURRENTLY', inhparent::regclass, oid::regclass) FROM pg_inherits JOIN pg_class ON oid = inhrelid
				WHERE relkind = 'r' AND relname ~ '_` + g.pickText("low", "high") + `$'`
		}},
	})}
	return maintenance
}
