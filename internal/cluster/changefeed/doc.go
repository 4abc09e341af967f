// Package changefeed delivers the committed changes of the enrolled tables, in
// commit order, from PostgreSQL's logical decoding.
//
// A [Feed] never resumes. Each connection starts at the end of the WAL, in a
// new replication slot or that of an earlier connection, and tells the [Consumer] the position
// after which it is complete. When the connection ends for any reason the
// Consumer is told so, and the next connection starts at a later position.
// Commits in between are a gap: the Consumer must treat them as unknown.
//
// Commit order is WAL order, not visibility order. A delivered transaction can
// still be invisible to a new snapshot while it waits for a standby, and a
// failover can remove it.
//
// Tables outside the publications pgland_keyed and pgland_keyless produce no
// changes. The catalog says which tables those are.
package changefeed
