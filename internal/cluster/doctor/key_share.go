package doctor

import (
	"context"
	"fmt"
)

// checkKeyShare finds the additional rows that a restore with disabled triggers inserts into pgland.key_share.
func (i *inspection) checkKeyShare(ctx context.Context) error {
	var rowCount int
	err := i.pool.QueryRow(ctx, `SELECT count(*) FROM pgland.key_share`).Scan(&rowCount)
	if rowCount > 1 {
		i.addFinding("key_share", LevelError, fmt.Sprintf("pgland.key_share has %d rows, so the encryption key cannot be read", rowCount), "Run pgland init --restored.")
	}
	return err
}
