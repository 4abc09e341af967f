// Package shadow lands a large change without a long transaction, while customers
// write the same rows.
//
// Each table that the change writes gets a shadow table. A trigger logs the keys
// that customers write. A plan divides the proposal's statements, triggers and queries among
// units, each of which is a set of keys. Keys are staged in short transactions: their live
// rows are copied into a session's temporary workspace, the unit's steps run there, and the
// result goes into the shadow tables, and into derived tables that later units read.
// Logged keys are repaired in the same way until few remain, in rounds that several sessions share. Then package landing runs
// the landing's fence, which repairs the rest and exchanges the files of the live and
// the shadow tables.
//
// long_copy.go has what differs for a copy of very many rows, and publications.go for a published table.
//
// Invariants:
//
//  1. Packages relational and routine have proven that a key's result depends only on that
//     key's row and on lookups, and properties.go that the tables have no unknown
//     property. A constraint between rows has protected columns or a guard. A comparison
//     has shown, for every row of a branch, that the plan gives the file's result.
//  2. For each key, either the job's tables hold the result for its current row and
//     lookups, or a log has an entry that leads to it, from a transaction that is not
//     visible in job.repairedSnapshot. Derived tables have logs too, and units form no
//     cycle. The logs are transactional, so commit order and visibility order play no part.
//     In a long copy, this applies only to the keys that are staged so far.
//  3. The tally is set per key, never added to. It has the results of committed
//     repairs, and those of the landing's fence only until that is rolled back.
//  4. Only the swap changes what customers see, and it commits with the verdict.
//     Any failure before it merely abandons the job.
//  5. The catalog ignores snapshots, so one from before the swap reads the new
//     files, although it may have read the old ones and released its lock. Its COPY
//     fails on a marker, which the barrier proves every snapshot on every node to see.
//     Its queries fail at the guard, except in READ COMMITTED after a mirror, which has
//     staged each write in the customer's own transaction since before that snapshot.
//  6. The proposal's SQL runs only as its role: in runner sessions, where it fails
//     if it writes a live table, and in the mirror. A mirrored row lands only if a
//     runner session has computed the same.
//  7. The swap does not rely on 2 or on the event triggers alone. Under its locks, the catalog must
//     have the objects that were staged, and the row counts of each table and its copy must agree.
//  8. A consumer that polls a table misses no changed row. A transaction that began at the staged time
//     is open until the swap has committed, and each changed row is rewritten after the swap.
package shadow
