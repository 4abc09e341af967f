package doctor

import (
	"context"
	"fmt"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/sqlstate"
)

// minFreeBytes is the default size of a WAL segment.
const minFreeBytes = 16 << 20

// checkDiskSpace reports each full file system that holds the primary's WAL or the database's default tablespace.
func (i *inspection) checkDiskSpace(ctx context.Context) error {
	var volume string
	var availableBytes int64
	rows, _ := i.pool.Query(ctx, `SELECT identity, available_bytes FROM pgland_shadow.list_volumes('{}') WHERE available_bytes < $1`, minFreeBytes)
	_, err := pgx.ForEachRow(rows, []any{&volume, &availableBytes}, func() error {
		i.addFinding("disk_space", LevelError, fmt.Sprintf("the primary has %d bytes free on %s", availableBytes, volume),
			"Free disk space. Landings and customers' writes fail on a full disk.")
		return nil
	})
	if sqlstate.GetCode(err) == pgerrcode.RaiseException {
		return nil // The node has neither a node agent nor the program stat.
	}
	return err
}
