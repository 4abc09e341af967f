package install

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/sql/catalog"
)

// FeedSlotPrefix starts the name of each replication slot of the change feed.
const FeedSlotPrefix = "pgland_feed_"

const (
	maxSlotDropAttempts   = 50
	standbyConnectTimeout = 5 * time.Second
)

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

// DropStandbySlots drops the feed's slots that the node at config has kept from its time as the primary. It does nothing on a primary.
func DropStandbySlots(ctx context.Context, config *pgx.ConnConfig) error {
	connection, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return err
	}
	defer func() { _ = connection.Close(ctx) }()
	_, err = connection.Exec(ctx, `
		SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots
		WHERE pg_is_in_recovery() AND database = current_database() AND starts_with(slot_name, $1) AND NOT active AND NOT synced`, FeedSlotPrefix)
	return err
}

// dropSlotsOnAllNodes drops the feed's slots on the primary at connection, and on the other hosts of its URL that answer.
func dropSlotsOnAllNodes(ctx context.Context, connection *pgx.Conn) error {
	config := connection.Config()
	config.ValidateConnect = nil
	config.ConnectTimeout = standbyConnectTimeout
	// The targets of one address are its variants with and without TLS.
	targetsByAddress := map[string][]*pgconn.FallbackConfig{}
	for _, target := range append([]*pgconn.FallbackConfig{{Host: config.Host, Port: config.Port, TLSConfig: config.TLSConfig}}, config.Fallbacks...) {
		_, address := pgconn.NetworkAddress(target.Host, target.Port)
		targetsByAddress[address] = append(targetsByAddress[address], target)
	}
	for address, targets := range targetsByAddress {
		config.Host = targets[0].Host
		config.Port = targets[0].Port
		config.TLSConfig = targets[0].TLSConfig
		config.Fallbacks = targets[1:]
		if err := DropStandbySlots(ctx, config); err != nil {
			slog.WarnContext(ctx, "cannot check a node for replication slots of pgland: run the command again when it answers", "address", address, "error", err)
		}
	}
	return DropFeedSlots(ctx, connection, FeedSlotPrefix)
}
