package store

import (
	"context"
	"fmt"
)

// GetConfirmationTransactionID returns the 64-bit ID of the transaction that confirmed the landing of the
// proposal with id. It is greater than the ID of each of the landing's subtransactions.
func (s *Store) GetConfirmationTransactionID(ctx context.Context, id string) (transactionID uint64, err error) {
	// The confirmation is the last update of a verdict until its row values are removed.
	err = s.pool.QueryRow(ctx, `SELECT coalesce(transaction_id::text::bigint + ((xmin::text::bigint - transaction_id::text::bigint) & 4294967295), 0)
		FROM pgland.verdicts WHERE proposal_id = $1`, id).Scan(&transactionID)
	if err != nil {
		return 0, fmt.Errorf("read the transaction ID of the confirmation of proposal %s: %w", id, err)
	}
	return transactionID, nil
}
