package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/branch/wal"
)

const (
	// replayProgressTimeout is how long a standby has to replay further WAL of the primary.
	replayProgressTimeout      = 2 * time.Second
	replayProgressPollInterval = 10 * time.Millisecond
)

// verifyStandbyHistory returns nil only if the standby at connection replays the present primary's WAL.
//
// After a restore of the primary, a standby can have discarded commits on the same timeline. It can even receive
// the primary's WAL, but its replay then never advances, because each record names the position of its predecessor.
func (r *Replica) verifyStandbyHistory(ctx context.Context, connection *pgconn.PgConn) error {
	firstLSN, err := getStreamingReplayLSN(ctx, connection)
	if err != nil {
		return err
	}
	var markerLSN wal.LSN
	if err := r.options.Pool.QueryRow(ctx, `SELECT pg_logical_emit_message(false, 'pgland.flush', '', true)`).Scan(&markerLSN); err != nil {
		return err
	}
	if firstLSN >= markerLSN {
		return fmt.Errorf("the standby has replayed to %s, and is ahead of the primary", firstLSN)
	}
	for deadline := time.Now().Add(replayProgressTimeout); time.Now().Before(deadline); {
		replayLSN, err := getStreamingReplayLSN(ctx, connection)
		if err != nil || replayLSN > firstLSN {
			return err
		}
		if err := clock.Sleep(ctx, replayProgressPollInterval); err != nil {
			return err
		}
	}
	return fmt.Errorf("the standby has replayed nothing after %s for %s", firstLSN, replayProgressTimeout)
}

// getStreamingReplayLSN fails unless the standby streams. Before it does, it replays its own files.
func getStreamingReplayLSN(ctx context.Context, connection *pgconn.PgConn) (wal.LSN, error) {
	results, err := connection.Exec(ctx, `SELECT pg_catalog.pg_last_wal_replay_lsn() FROM pg_catalog.pg_stat_wal_receiver
		WHERE status OPERATOR(pg_catalog.=) 'streaming'`).ReadAll()
	if err != nil {
		return 0, err
	}
	if len(results[0].Rows) == 0 {
		return 0, errors.New("the standby does not stream")
	}
	return pglogrepl.ParseLSN(string(results[0].Rows[0][0]))
}
