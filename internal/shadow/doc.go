// Package shadow lands a large change without a long transaction, while customers
// write the same rows.
//
// Each table that the change writes gets a shadow table. A trigger logs the keys
// that customers write. Rows are staged in short transactions: a batch of live
// rows is copied into a session's temporary workspace, the proposal's statements,
// triggers and checks run there, and the result goes into the shadow table.
// Logged keys are repaired in the same way until few remain. A first fence repairs
// the rest and starts the mirror, which stages each further write in the customer's
// own transaction. Then package landing runs the landing's fence, in which the files
// of the live and the shadow tables are exchanged.
//
// Invariants:
//
//  1. Packages keyed and routine have proven that a key's result depends only on that
//     key's row and on lookups, and properties.go that the tables have no unknown
//     property. A constraint between rows has protected columns or a rule. A comparison
//     has shown, for every row of a branch, that the plan gives the file's result.
//  2. For each key, either the shadow table holds the result for its current row
//     and lookups, or a log has an entry for it from a transaction that is not
//     visible in job.repairedSnapshot. The log is transactional, so commit order
//     and visibility order play no part.
//  3. The tally is set per key, never added to. A repair that is rolled back
//     leaves its keys in the log, so the next one overwrites what it recorded.
//  4. Only the swap changes what customers see, and it commits with the verdict.
//     Any failure before it merely abandons the job.
//  5. The catalog ignores snapshots, so one from before the swap reads the new
//     files. It finds the whole landing there, because every written table is
//     swapped. It finds customers' transactions whole, because the mirror has run
//     since before every such snapshot, which the barrier proves for all nodes. A
//     transaction that has read an old file holds a lock for which the swap waits,
//     or has released it and is left to the snapshotGuard.
//  6. The proposal's SQL runs only as its role: in runner sessions, where it fails
//     if it writes a live table, and in the mirror. A mirrored row lands only if a
//     runner session has computed the same.
package shadow
