package install

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// removeDuplicateKeyShares repairs pg_restore --data-only --disable-triggers into the existing database.
// It fails if the rows differ, because stored values can need either of them.
func removeDuplicateKeyShares(ctx context.Context, transaction pgx.Tx) error {
	var rowCount, distinctCount int
	err := transaction.QueryRow(ctx, `SELECT count(*), count(DISTINCT (share, is_added_later)) FROM pgland.key_share`).Scan(&rowCount, &distinctCount)
	if err != nil || rowCount <= 1 {
		return err
	}
	if distinctCount > 1 {
		return fmt.Errorf("the table pgland.key_share has %d different rows, because the data of another installation was restored into this one: "+
			"restore the whole dump into an empty database, or discard pgland's history with `pgland uninstall --force`", distinctCount)
	}
	_, err = transaction.Exec(ctx, `
		ALTER TABLE pgland.key_share DISABLE TRIGGER reject_write;
		DELETE FROM pgland.key_share duplicate USING pgland.key_share original
		WHERE duplicate.ctid > original.ctid AND duplicate.share = original.share AND duplicate.is_added_later = original.is_added_later;
		ALTER TABLE pgland.key_share ENABLE ALWAYS TRIGGER reject_write`)
	if err != nil {
		return fmt.Errorf("remove the duplicate rows of pgland.key_share: %w", err)
	}
	return nil
}
