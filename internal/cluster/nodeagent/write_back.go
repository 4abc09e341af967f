package nodeagent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sys/unix"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/cluster/primary"
)

const writeBackChunkBytes = 2 << 20

// writeBack writes the new parts of shadow tables to disk as they grow. The next
// checkpoint would sync each file at once, and customers' commits would queue behind that.
type writeBack struct {
	// offsets is how much of each file has been written, by path.
	offsets map[string]int64
}

// runWriteBack works until ctx or its session on the node url ends.
func runWriteBack(ctx context.Context, url string, logger *slog.Logger) error {
	connection, err := primary.ConnectNode(ctx, url, applicationName)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	var current writeBack
	for !connection.IsClosed() && clock.Sleep(ctx, reportInterval) == nil {
		err = current.flushGrowth(ctx, connection)
		if err != nil {
			logger.Debug("the shadow tables are unknown", "error", err)
		}
	}
	return errors.Join(err, ctx.Err())
}

// flushGrowth continues in the files of the node of connection.
func (w *writeBack) flushGrowth(ctx context.Context, connection *pgx.Conn) error {
	rows, _ := connection.Query(ctx, `
		SELECT path FROM pgland_shadow.relations, pg_relation_filepath(own_oid) path WHERE kind IN ('table', 'index') AND path IS NOT NULL`)
	paths, err := pgx.CollectRows(rows, pgx.RowTo[string])
	offsets := map[string]int64{}
	for _, relativePath := range paths {
		firstPath := filepath.Join(getDataDirectory(int(connection.PgConn().PID())), relativePath)
		for path, segment := firstPath, 1; ; segment++ {
			offset, exists := flushFile(ctx, path, w.offsets[path])
			if !exists {
				break
			}
			offsets[path] = offset
			path = fmt.Sprintf("%s.%d", firstPath, segment)
		}
	}
	w.offsets = offsets
	return err
}

// flushFile starts the write-back of path from offset until ctx ends, and returns the next offset.
func flushFile(ctx context.Context, path string, offset int64) (nextOffset int64, exists bool) {
	file, err := os.Open(path)
	if err != nil {
		return 0, false
	}
	defer file.Close()
	status, err := file.Stat()
	for err == nil && offset+writeBackChunkBytes <= status.Size() && clock.Sleep(ctx, pollInterval) == nil {
		err = unix.SyncFileRange(int(file.Fd()), offset, writeBackChunkBytes, unix.SYNC_FILE_RANGE_WRITE)
		offset += writeBackChunkBytes
	}
	return offset, true
}
