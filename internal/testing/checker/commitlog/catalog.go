package commitlog

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/bits"
	"sync"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgland/pgland/internal/testing/checker/nodes"
)

const (
	// catalogSlotName is a physical slot that keeps old catalog rows but no WAL.
	// Decoding needs them for a table whose files were exchanged or dropped. The
	// slot is on every node, so that it is in place when one is promoted.
	catalogSlotName     = "checker_catalog"
	catalogPollInterval = 500 * time.Millisecond
	catalogTimeout      = 5 * time.Second

	currentLSNSQL = `CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_flush_lsn() END`
)

// holdCatalog keeps the catalog rows that transactionID can see until stop is
// called. The hold is in place on primary when it returns.
func holdCatalog(ctx context.Context, list []nodes.Node, primary nodes.Node, transactionID uint64) (stop func(), err error) {
	// No session has a later horizon yet. A standby that fails here is retried below.
	for _, node := range list {
		ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
		err := node.WithConnection(ctx, func(connection *pgx.Conn) error { return createCatalogSlot(ctx, node, connection, transactionID) })
		cancel()
		if err != nil && node == primary {
			return nil, fmt.Errorf("create the slot %s on %s: %w", catalogSlotName, node.Address, err)
		}
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var group sync.WaitGroup
	for _, node := range list {
		group.Go(func() {
			node.Poll(ctx, catalogPollInterval, catalogTimeout, func(ctx context.Context, connection *pgx.Conn) error {
				return maintainCatalogSlot(ctx, node, connection, transactionID)
			}, func() {})
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), catalogTimeout)
			defer cancel()
			// The node may be down, or lack the slot.
			_ = node.WithConnection(ctx, func(connection *pgx.Conn) error {
				_, err := connection.Exec(ctx, `SELECT pg_drop_replication_slot($1)`, catalogSlotName)
				return err
			})
		})
	}
	return func() { cancel(); group.Wait() }, nil
}

// maintainCatalogSlot releases the WAL that the slot holds, or creates the slot
// on a node that was rebuilt.
func maintainCatalogSlot(ctx context.Context, node nodes.Node, connection *pgx.Conn, transactionID uint64) error {
	tag, err := connection.Exec(ctx, `
		SELECT pg_replication_slot_advance(slot_name, greatest(restart_lsn, `+currentLSNSQL+`))
		FROM pg_replication_slots WHERE slot_name = $1 AND catalog_xmin IS NOT NULL AND invalidation_reason IS NULL`, catalogSlotName)
	if err != nil || tag.RowsAffected() > 0 {
		return err
	}
	if err := createCatalogSlot(ctx, node, connection, transactionID); err != nil {
		return err
	}
	// A session prunes below the horizon that it last computed without looking at slots
	// again. One that is older than the slot would do so after a promotion. This one ends last.
	_, err = connection.Exec(ctx, `
		SELECT pg_terminate_backend(pid) FROM pg_stat_activity
		WHERE pg_is_in_recovery() AND backend_type = 'client backend' AND datname = current_database() ORDER BY pid = pg_backend_pid()`)
	return err
}

// createCatalogSlot copies a temporary slot, because a copy is written to disk at
// once. The effect of a feedback message is written only at the next checkpoint,
// so a crash would undo it.
func createCatalogSlot(ctx context.Context, node nodes.Node, connection *pgx.Conn, transactionID uint64) error {
	sender, err := pgconn.Connect(ctx, node.URL+"&replication=true")
	if err != nil {
		return err
	}
	defer sender.Close(ctx)
	temporaryName := fmt.Sprintf("%s_%d", catalogSlotName, sender.PID())
	if err := sender.Exec(ctx, "CREATE_REPLICATION_SLOT "+temporaryName+" TEMPORARY PHYSICAL RESERVE_WAL").Close(); err != nil {
		return err
	}
	var lsn pglogrepl.LSN
	if err := connection.QueryRow(ctx, "SELECT ("+currentLSNSQL+")::text").Scan(&lsn); err != nil {
		return err
	}
	if err := pglogrepl.StartReplication(ctx, sender, temporaryName, lsn, pglogrepl.StartReplicationOptions{Mode: pglogrepl.PhysicalReplication}); err != nil {
		return err
	}
	// Only a standby's feedback message can set catalog_xmin without xmin. After the
	// type come the time, xmin and its epoch, and catalog_xmin and its epoch.
	feedback := append([]byte{'h'}, make([]byte, 16)...)
	feedback = binary.BigEndian.AppendUint64(feedback, bits.RotateLeft64(transactionID, 32))
	sender.Frontend().Send(&pgproto3.CopyData{Data: feedback})
	// SendStandbyCopyDone takes no deadline from ctx.
	defer context.AfterFunc(ctx, func() { _ = sender.Conn().Close() })()
	if _, err := pglogrepl.SendStandbyCopyDone(ctx, sender); err != nil {
		return err
	}
	if _, err := connection.Exec(ctx, `SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = $1`, catalogSlotName); err != nil {
		return err
	}
	_, err = connection.Exec(ctx, `SELECT pg_copy_physical_replication_slot($1, $2, false)`, temporaryName, catalogSlotName)
	return err
}
