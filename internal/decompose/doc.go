// Package decompose proves that SQL can be executed key by key, and rewrites it
// to do so.
//
// A statement or query decomposes by the key of one table, its anchor, if what
// it does for one row of the anchor depends on no other row of the anchor. Then
// executing it once for each part of any partition of the keys equals executing
// it once. Such SQL is a [Unit]:
//
//	unit, err := schema.Analyze(`UPDATE accounts SET points = points + 1`, isWritten)
//	hot, err := unit.Restrict(decompose.KeySet{Keys: [][]string{{"1"}}})
//	cold, err := unit.Restrict(decompose.KeySet{Keys: [][]string{{"1"}}, IsComplement: true})
//
// A unit may read other tables in any way. Each such [Lookup] says which keys of
// the anchor a change of that table can affect. A query that only sums or counts
// the rows of units is an [Aggregation], and one that judges groups of joined
// rows is a [Grouping]. A [Partitioning] divides a statement or a check by any
// expression that all of its joins, groups and windows share. A [Summary] is a
// part of a statement that can read a table's totals instead of its rows.
//
// The proof is conservative and uses the parse tree alone. Where it fails, the
// error is an [*Obstacle] that names the construct and a rewrite. The proof
// covers the SQL's own text and the functions that it calls. What the table adds
// is separate: [Schema.AnalyzeTriggers] covers triggers and rules, and unique
// indexes and foreign keys are left to the caller. Only [LoadSchema] does I/O.
package decompose
