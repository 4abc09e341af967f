package record

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// readingCodeQuery returns Schema.readingRoutines, Schema.readingRelations and Schema.hasForeignTables.
const readingCodeQuery = `
	WITH routines AS (
	  SELECT p.oid, proname::text FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace JOIN pg_language l ON l.oid = prolang
	  WHERE pgland.is_user_schema(nspname) AND lanname NOT IN ('c', 'internal') AND prorettype <> 'trigger'::regtype)
	SELECT ARRAY(SELECT proname FROM routines UNION SELECT oprname::text FROM pg_operator JOIN routines ON routines.oid = oprcode
	             UNION SELECT typname::text FROM pg_cast JOIN routines ON routines.oid = castfunc JOIN pg_type t ON t.oid = casttarget),
	       ARRAY(SELECT relname::text FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid JOIN pg_class c ON c.oid IN (tgrelid, pg_partition_root(tgrelid))
	             WHERE tgtype & 7 = 7 AND NOT starts_with(tgname, 'pgland_shadow_') AND (lower(prosrc) LIKE ANY ('{%select%, %perform%, %execute%, %into%, %table%, %from%}')
	               OR EXISTS (SELECT FROM routines WHERE strpos(lower(prosrc), lower(routines.proname)) > 0))),
	       EXISTS (SELECT FROM pg_foreign_table)`

// returnsOnlyOwnValues reports whether insert, which is that of entry, has returned only what the client sent and what was generated.
func (s *Schema) returnsOnlyOwnValues(insert *pg.InsertStmt, entry *Entry) bool {
	if insert.OnConflictClause != nil || listValuesRows(insert) == nil || s.canReadData(insert) {
		return false
	}
	table := s.findTarget(insert.Relation, entry)
	// The definition of a temporary table or a view is unknown.
	if readsNothing := entry.ScansNoTable && !s.hasForeignTables; readsNothing || table == nil {
		return readsNothing
	}
	result := entry.Result
	columns := table.columns
	// An expression in RETURNING can use any column.
	if !slices.ContainsFunc(result.Columns, func(column Column) bool { return s.columns[column] == nil }) {
		columns = slices.DeleteFunc(slices.Clone(columns), func(column *columnDefinition) bool { return !slices.Contains(result.Columns, column.Column) })
	}
	hasReadingTrigger := slices.Contains(s.readingRelations, insert.Relation.Relname)
	return !slices.ContainsFunc(columns, func(column *columnDefinition) bool {
		return !column.hasSequence && (hasReadingTrigger || s.canReadData(syntax.ParseExpression(column.defaultSQL)))
	})
}

// canReadData reports whether root has a subquery, a function, an operator or a cast of a user, or a built-in function that runs a query.
func (s *Schema) canReadData(root any) bool {
	return syntax.Contains(root, func(node any) bool {
		var name string
		switch node := node.(type) {
		case *pg.SubLink:
			return true
		case *pg.FuncCall:
			var schema string
			schema, name = syntax.SplitName(node.Funcname)
			if strings.HasPrefix(schema, "pg_temp") || strings.Contains(name, "_to_xml") || name == "ts_stat" || name == "ts_rewrite" {
				return true
			}
		case *pg.TypeCast:
			_, name = syntax.SplitName(node.TypeName.Names)
		case *pg.A_Expr:
			_, name = syntax.SplitName(node.Name)
		}
		return slices.Contains(s.readingRoutines, name)
	})
}
