package store

import "fmt"

// One in reservedSlotDivisor of a server's slots takes only a submitter's first maxReservedRank jobs on that server.
const (
	reservedSlotDivisor = 4
	maxReservedRank     = 2
)

// formatFairSelection returns a query that locks the next proposals to claim, and returns their IDs.
// Among those that satisfy condition, whose row is p, the submitter with the fewest jobs comes first,
// and order breaks ties. $2 has the IDs of the server's jobs, and $3 is the number of its free slots.
func formatFairSelection(condition, order string) string {
	return fmt.Sprintf(`
		SELECT id FROM pgland.proposals p WHERE %[1]s AND id = ANY (ARRAY(
		  SELECT id FROM (
		    SELECT id, submitter_rank, row_number() OVER (ORDER BY submitter_rank, %[2]s) AS claim_rank FROM (
		      SELECT id, sequence_number, rehearsal_count, land_requested_at, is_active,
		        row_number() OVER (PARTITION BY submitter ORDER BY is_active DESC, %[2]s) AS submitter_rank
		      FROM (SELECT *, true AS is_active FROM pgland.proposals WHERE id = ANY ($2::text[])
		            UNION ALL
		            SELECT *, false FROM pgland.proposals p WHERE %[1]s AND id NOT IN (SELECT unnest($2::text[]))) jobs) ranked
		    WHERE NOT is_active) ordered
		  WHERE submitter_rank <= %[4]d OR claim_rank <= $3::bigint - ($3 + coalesce(cardinality($2), 0)) / %[3]d
		  ORDER BY claim_rank LIMIT $3))
		FOR NO KEY UPDATE SKIP LOCKED`, condition, order, reservedSlotDivisor, maxReservedRank)
}
