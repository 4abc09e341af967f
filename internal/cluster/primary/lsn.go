package primary

import "github.com/jackc/pglogrepl"

// LSN is a position in the write-ahead log. It prints and scans as pg_lsn.
type LSN = pglogrepl.LSN

// TimelineSQL is an expression for the current timeline. It fails on a standby.
const TimelineSQL = `('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::bigint`
