package record

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// ReadingCodeSQL returns a [ReadingCode] as JSON.
const ReadingCodeSQL = `
	WITH code (routines, relations) AS MATERIALIZED (` + readingCodeQuery + `),
	reading_tables (oid) AS (
	  SELECT tgrelid FROM pg_trigger WHERE tgtype & 4 > 0 AND tgtype & 3 <> 3 AND NOT tgisinternal AND NOT starts_with(tgname, 'pgland_')
	  UNION SELECT ev_class FROM pg_rewrite WHERE ev_type = '3'
	  UNION SELECT attrelid FROM pg_attribute JOIN pg_type t ON t.oid = atttypid WHERE typdefaultbin IS NOT NULL
	  UNION SELECT adrelid FROM code, pg_attrdef d JOIN pg_depend ON classid = d.tableoid AND objid = d.oid
	    JOIN pg_proc p ON refclassid = p.tableoid AND refobjid = p.oid WHERE proname::text = ANY (routines))
	SELECT json_build_object('routines', routines, 'aggregates', ARRAY(SELECT DISTINCT proname FROM pg_proc WHERE prokind = 'a'), 'tables', (
	  SELECT json_object_agg(relname, can_read) FROM (
	    SELECT relname, relname::text = ANY (relations) OR bool_or(oid IN (
	      TABLE reading_tables UNION SELECT relid::oid FROM reading_tables r, pg_partition_ancestors(r.oid))) AS can_read
	    FROM pg_class WHERE relkind IN ('r', 'p', 'v', 'f') AND relpersistence <> 't' AND pgland.is_user_schema((SELECT nspname FROM pg_namespace n WHERE n.oid = relnamespace))
	    GROUP BY relname HAVING bool_and(relkind IN ('r', 'p'))) tables))
	FROM code`

// ReadingCode describes the user's code through which a statement can read a table that it does not name.
// With the zero value, every statement on a relation can.
type ReadingCode struct {
	// Routines is Schema.readingRoutines.
	Routines []string `json:"routines"`
	// Aggregates has the unqualified names of all aggregate functions.
	Aggregates []string `json:"aggregates"`
	// Tables has the unqualified names that only tables have. A value is true if a trigger, a rule or a default can read data during an insert.
	Tables map[string]bool `json:"tables"`
}

// CanComputeFromData reports whether write has scanned a table, and can have stored a value that depends on that.
// The foreign keys of a COPY or a plain INSERT ... VALUES also scan tables.
func (c *ReadingCode) CanComputeFromData(write *Entry) bool {
	if write.ScansNoTable {
		return false
	}
	statement := Analyze(write.SQL)
	insert := statement.Insert
	isPlain := statement.CopyFrom != nil || insert != nil && !insertsQuery(insert) && insert.OnConflictClause == nil
	return !isPlain || c.CanReadSeveralTables(write) || slices.ContainsFunc(statement.Relations, func(name string) bool { return c.Tables[name] })
}

// CanReadSeveralTables is false if entry names one permanent table, and no code that can read another.
// A query that combines the rows of that table counts as a self-join.
func (c *ReadingCode) CanReadSeveralTables(entry *Entry) bool {
	names := Analyze(entry.SQL).Relations
	if len(names) != 1 {
		return true
	}
	_, isTable := c.Tables[names[0]]
	_, isTemporary := entry.TemporaryTables[names[0]]
	schema := Schema{readingRoutines: c.Routines}
	root := parseEntry(entry)
	return !isTable || isTemporary || schema.canReadData(root) || c.canCombineRows(root)
}

// decomposableAggregates have a result that follows from the inserted rows and from their result without those rows.
var decomposableAggregates = []string{"count", "sum", "min", "max", "bool_and", "bool_or"}

// canCombineRows reports whether, after an insert, the result of root can depend on stored values that its result without that insert does not show.
func (c *ReadingCode) canCombineRows(root *pg.Node) bool {
	query := root.GetSelectStmt()
	return syntax.Contains(root, func(node any) bool {
		switch node := node.(type) {
		case *pg.SelectStmt:
			offset := node.LimitOffset.GetAConst().GetIval()
			hasOffset := node.LimitOffset != nil && (offset == nil || offset.Ival != 0)
			return hasOffset || selectsFirstRows(node) && (node != query || !showsSortKeys(node))
		case *pg.FuncCall:
			_, name := syntax.SplitName(node.Funcname)
			isTarget := slices.ContainsFunc(query.GetTargetList(), func(target *pg.Node) bool { return target.GetResTarget().GetVal().GetFuncCall() == node })
			isDecomposable := isTarget && !node.AggDistinct && slices.Contains(decomposableAggregates, name) &&
				(query.GroupClause == nil || !selectsFirstRows(query) && showsColumns(query, query.GroupClause))
			return node.Over != nil || slices.Contains(c.Aggregates, name) && !isDecomposable
		case *pg.JsonArrayAgg, *pg.JsonObjectAgg:
			return true
		}
		return false
	})
}

// selectsFirstRows reports whether query has LIMIT or DISTINCT ON.
func selectsFirstRows(query *pg.SelectStmt) bool {
	return query.LimitCount != nil || len(listDistinctKeys(query)) > 0
}

// listDistinctKeys returns the expressions of DISTINCT ON. The parser represents plain DISTINCT by one empty node.
func listDistinctKeys(query *pg.SelectStmt) []*pg.Node {
	return slices.DeleteFunc(slices.Clone(query.DistinctClause), func(key *pg.Node) bool { return key.GetNode() == nil })
}

func showsSortKeys(query *pg.SelectStmt) bool {
	keys := listDistinctKeys(query)
	for _, key := range query.SortClause {
		keys = append(keys, key.GetSortBy().GetNode())
	}
	return showsColumns(query, keys)
}

// showsColumns reports whether each of keys is a position or a column in the result of query, which reads one table.
func showsColumns(query *pg.SelectStmt, keys []*pg.Node) bool {
	isShown := map[string]bool{}
	for _, target := range query.TargetList {
		isShown[getReferencedName(target.GetResTarget().GetVal())] = true
	}
	return !slices.ContainsFunc(keys, func(key *pg.Node) bool {
		name := getReferencedName(key)
		return key.GetAConst() == nil && (name == "" || !isShown[name] && !isShown["*"])
	})
}

// getReferencedName returns the last field of a column reference, which may be "*", and "" for any other node.
func getReferencedName(node *pg.Node) string {
	fields := node.GetColumnRef().GetFields()
	if len(fields) == 0 {
		return ""
	}
	return cmp.Or(fields[len(fields)-1].GetString_().GetSval(), "*")
}
