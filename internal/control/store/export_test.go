package store

import (
	"context"

	"github.com/jackc/pgx/v5"
)

// RemoveExitedLeader runs the part of a heartbeat that queueExitedLeaderRemoval adds.
func RemoveExitedLeader(ctx context.Context, connection *pgx.Conn, serverID string) error {
	batch := &pgx.Batch{}
	queueExitedLeaderRemoval(batch, serverID)
	return connection.SendBatch(ctx, batch).Close()
}
