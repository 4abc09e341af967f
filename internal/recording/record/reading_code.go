package record

import "slices"

// ReadingCodeSQL returns a [ReadingCode] as JSON.
const ReadingCodeSQL = `
	WITH code (routines, relations) AS MATERIALIZED (` + readingCodeQuery + `),
	reading_tables (oid) AS (
	  SELECT tgrelid FROM pg_trigger WHERE tgtype & 4 > 0 AND tgtype & 3 <> 3 AND NOT tgisinternal AND NOT starts_with(tgname, 'pgland_')
	  UNION SELECT ev_class FROM pg_rewrite WHERE ev_type = '3'
	  UNION SELECT attrelid FROM pg_attribute JOIN pg_type t ON t.oid = atttypid WHERE typdefaultbin IS NOT NULL
	  UNION SELECT adrelid FROM code, pg_attrdef d JOIN pg_depend ON classid = d.tableoid AND objid = d.oid
	    JOIN pg_proc p ON refclassid = p.tableoid AND refobjid = p.oid WHERE proname::text = ANY (routines))
	SELECT json_build_object('routines', routines, 'tables', (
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
func (c *ReadingCode) CanReadSeveralTables(entry *Entry) bool {
	names := Analyze(entry.SQL).Relations
	if len(names) != 1 {
		return true
	}
	_, isTable := c.Tables[names[0]]
	_, isTemporary := entry.TemporaryTables[names[0]]
	schema := Schema{readingRoutines: c.Routines}
	return !isTable || isTemporary || schema.canReadData(parseEntry(entry))
}
