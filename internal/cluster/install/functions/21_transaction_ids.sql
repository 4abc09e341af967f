-- Comparisons of 32-bit transaction IDs with stored ones. age() changes its sign after 2^31 transactions, and a frozen row keeps its xmin.

-- Returns the greatest 64-bit ID up to last_id whose low bits are id. That is exact for one of the 2^32 IDs
-- up to last_id, and too high for an older one. The planner inlines this function.
CREATE OR REPLACE FUNCTION pgland.expand_xid(id xid, last_id xid8) RETURNS bigint LANGUAGE sql STABLE PARALLEL SAFE
RETURN id::text::bigint + ((last_id::text::bigint - id::text::bigint) >> 32 << 32);

-- True if a visible row version with row_xmin is certain to precede first_id. next_id is the xmax of a snapshot
-- that sees it. The current transaction's own IDs can exceed next_id, but not by 2^26.
CREATE OR REPLACE FUNCTION pgland.precedes_xid(row_xmin xid, first_id xid8, next_id xid8) RETURNS boolean LANGUAGE sql
RETURN pgland.expand_xid(row_xmin, next_id) < first_id::text::bigint
  AND ((row_xmin::text::bigint - next_id::text::bigint) & 0xffffffff >= 0x4000000 OR NOT pgland.is_own_version(row_xmin));
