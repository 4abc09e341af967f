package install

import (
	"context"
	"fmt"

	"github.com/jackc/pgerrcode"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/sql/catalog"
)

// FeedSlotPrefix starts the name of each replication slot of the change feed.
const FeedSlotPrefix = "pgland_feed_"

const maxSlotDropAttempts = 50

// DropFeedSlots drops this database's persistent slots whose names start with prefix, and ends their streams.
func DropFeedSlots(ctx context.Context, querier catalog.Querier, prefix string) (err error) {
	const slotsSQL = ` FROM pg_replication_slots WHERE database = current_database() AND starts_with(slot_name, $1) AND NOT temporary`
	for range maxSlotDropAttempts {
		err = querier.QueryRow(ctx, `SELECT count(pg_terminate_backend(active_pid, 100))`+slotsSQL, prefix).Scan(nil)
		if err == nil {
			err = querier.QueryRow(ctx, `SELECT count(pg_drop_replication_slot(slot_name))`+slotsSQL, prefix).Scan(nil)
		}
		if err == nil {
			return nil
		}
		if code := sqlstate.GetCode(err); code != pgerrcode.ObjectInUse && code != pgerrcode.UndefinedObject {
			break
		}
	}
	return fmt.Errorf("drop the replication slot %s: %w", prefix, err)
}
