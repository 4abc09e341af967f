package shadow

import (
	"cmp"
	"context"
	"errors"

	"github.com/jackc/pgx/v5"
)

// After a long copy or pause, the logs have more keys than one round can hold in memory. Such a backlog is
// repaired in slices. A slice is a round that omits the own keys which transactions from some ID on have logged.
// Its snapshot is cut off at that ID, so those stay pending.

// selectSliceSQL returns the ID that is $2 transactions after the snapshot $1, and the current snapshot cut off there.
// It returns no row if the current snapshot ends before that.
const selectSliceSQL = `SELECT end_id::text, format('%s:%s:%s', least(pg_snapshot_xmin(taken), end_id), end_id,
	  array_to_string(ARRAY(SELECT id FROM pg_snapshot_xip(taken) id WHERE id < end_id ORDER BY 1), ','))
	FROM pg_current_snapshot() taken, CAST((pg_snapshot_xmax($1::text::pg_snapshot)::text::bigint + $2)::text AS xid8) end_id WHERE end_id < pg_snapshot_xmax(taken)`

// unlimitedEndID follows every transaction ID in a log, also that of the hot rows.
const unlimitedEndID = "9000000000000000000"

// repairSlices returns when the pending transactions fit into one round.
func (j *job) repairSlices(ctx context.Context) error {
	for transactionCount := j.limits.sliceTransactions; ; {
		var endID string
		var snapshot string
		err := j.control.QueryRow(ctx, selectSliceSQL, j.repairedSnapshot, transactionCount).Scan(&endID, &snapshot)
		if errors.Is(err, pgx.ErrNoRows) {
			return nil
		}
		if err != nil {
			return err
		}
		keyCount, err := j.repairSlice(ctx, endID, snapshot)
		if err != nil {
			return err
		}
		if keyCount < maxLoggedKeys/8 {
			transactionCount *= 2
		}
	}
}

// repairSlice takes a row of selectSliceSQL, or unlimitedEndID and "". It returns the number of logged keys.
func (j *job) repairSlice(ctx context.Context, endID, snapshot string) (int64, error) {
	slice, err := j.beginRound(ctx, endID)
	if err == nil {
		err = j.discardUnstagedKeys(ctx, slice)
	}
	if err != nil {
		return 0, err
	}
	slice.ownSnapshot = cmp.Or(snapshot, slice.ownSnapshot)
	return slice.keyCount, j.repairInChunks(ctx, slice)
}
