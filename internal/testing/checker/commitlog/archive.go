package commitlog

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/testing/checker/nodes"
)

const (
	archiveInterval    = 250 * time.Millisecond
	archiveReadTimeout = 5 * time.Second
)

// archive copies completed WAL segments with plain SQL. A replication connection
// would show up in pg_stat_replication, which the system under test reads.
type archive struct {
	nodes        []nodes.Node
	directory    string
	segmentSize  uint64
	firstSegment uint64
	// origins maps each archived file to the start of its timeline. Two promotions
	// can choose the same timeline number, and then only the start differs.
	origins map[string]pglogrepl.LSN
	cancel  context.CancelFunc
	stopped chan struct{}
}

// timeline is one entry of a timeline history.
type timeline struct {
	id    uint32
	start pglogrepl.LSN
}

func startArchive(ctx context.Context, list []nodes.Node, primary nodes.Node, directory string) (*archive, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	connection, retainedLSN, err := connectWithSlot(ctx, primary)
	if err != nil {
		return nil, err
	}
	a := &archive{nodes: list, directory: directory, origins: map[string]pglogrepl.LSN{}, stopped: make(chan struct{})}
	if err := connection.QueryRow(ctx, "SELECT setting::bigint FROM pg_settings WHERE name = 'wal_segment_size'").Scan(&a.segmentSize); err != nil {
		_ = connection.Close(ctx)
		return nil, err
	}
	a.firstSegment = uint64(retainedLSN) / a.segmentSize
	ctx, a.cancel = context.WithCancel(context.WithoutCancel(ctx))
	go a.run(ctx, connection)
	return a, nil
}

// connectWithSlot returns a session whose temporary slot keeps the node's WAL.
func connectWithSlot(ctx context.Context, node nodes.Node) (*pgx.Conn, pglogrepl.LSN, error) {
	connection, err := node.Connect(ctx)
	if err != nil {
		return nil, 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, archiveReadTimeout)
	defer cancel()
	var retainedLSN pglogrepl.LSN
	if err := connection.QueryRow(ctx, "SELECT lsn::text FROM pg_create_physical_replication_slot('checker_wal_' || pg_backend_pid(), true, true)").Scan(&retainedLSN); err != nil {
		_ = connection.Close(ctx)
		return nil, 0, fmt.Errorf("create a temporary slot on %s: %w", node.Address, err)
	}
	return connection, retainedLSN, nil
}

// run ignores errors: moveInto reports whatever is still missing at the end.
func (a *archive) run(ctx context.Context, connection *pgx.Conn) {
	defer close(a.stopped)
	for {
		isLive := nodes.Sleep(ctx, archiveInterval)
		if connection != nil && a.copySegments(ctx, connection) != nil {
			_ = connection.Close(ctx)
			connection = nil
		}
		if !isLive {
			return
		}
		if connection == nil {
			if primary, err := nodes.FindPrimary(ctx, a.nodes); err == nil {
				connection, _, _ = connectWithSlot(ctx, primary)
			}
		}
	}
}

func (a *archive) stop() {
	a.cancel()
	<-a.stopped
}

// copySegments archives every completed segment of the node's history.
func (a *archive) copySegments(ctx context.Context, connection *pgx.Conn) error {
	history, flushLSN, err := readHistory(ctx, connection)
	if err != nil {
		return err
	}
	for segment := a.firstSegment; segment < uint64(flushLSN)/a.segmentSize; segment++ {
		name, origin := a.getSegmentName(history, segment)
		if archivedOrigin, isArchived := a.origins[name]; isArchived && archivedOrigin == origin {
			continue
		}
		content, err := readWALFile(ctx, connection, name)
		// A node that was rebuilt from a base backup lacks older segments.
		for index := 0; err != nil && index < len(a.nodes); index++ {
			if other, connectErr := a.nodes[index].Connect(ctx); connectErr == nil {
				content, err = readWALFile(ctx, other, name)
				_ = other.Close(ctx)
			}
		}
		if err != nil {
			return fmt.Errorf("the commit log has a gap: no node has WAL segment %s (raise wal_keep_size): %w", name, err)
		}
		if err := os.WriteFile(filepath.Join(a.directory, name), content, 0o600); err != nil {
			return err
		}
		a.origins[name] = origin
	}
	ctx, cancel := context.WithTimeout(ctx, archiveReadTimeout)
	defer cancel()
	_, err = connection.Exec(ctx, "SELECT pg_replication_slot_advance('checker_wal_' || pg_backend_pid(), $1::text::pg_lsn)", flushLSN.String())
	return err
}

// getSegmentName names the file of the newest timeline that covers the segment.
// That file also holds the part that earlier timelines wrote.
func (a *archive) getSegmentName(history []timeline, segment uint64) (name string, origin pglogrepl.LSN) {
	var owner timeline
	for _, entry := range history {
		if uint64(entry.start)/a.segmentSize <= segment {
			owner = entry
		}
	}
	segmentsPerID := (1 << 32) / a.segmentSize
	return fmt.Sprintf("%08X%08X%08X", owner.id, segment/segmentsPerID, segment%segmentsPerID), owner.start
}

// moveInto stops the archive and moves the segments of primary's history that
// precede those in walDirectory into it.
func (a *archive) moveInto(ctx context.Context, primary nodes.Node, walDirectory string) error {
	connection, _, err := connectWithSlot(ctx, primary)
	a.stop()
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	if err := a.copySegments(ctx, connection); err != nil {
		return err
	}
	history, _, err := readHistory(ctx, connection)
	if err != nil {
		return err
	}
	for segment := a.firstSegment; ; segment++ {
		name, _ := a.getSegmentName(history, segment)
		if _, err := os.Stat(filepath.Join(walDirectory, name)); err == nil {
			return os.RemoveAll(a.directory)
		}
		if err := os.Rename(filepath.Join(a.directory, name), filepath.Join(walDirectory, name)); err != nil {
			return fmt.Errorf("the commit log has a gap: %w", err)
		}
	}
}

// readHistory returns the node's timelines, oldest first, and its flush position.
func readHistory(ctx context.Context, connection *pgx.Conn) ([]timeline, pglogrepl.LSN, error) {
	ctx, cancel := context.WithTimeout(ctx, archiveReadTimeout)
	defer cancel()
	var (
		flushLSN, start pglogrepl.LSN
		currentID       uint32
		content         string
		history         []timeline
	)
	if err := connection.QueryRow(ctx, `
		SELECT lsn::text, (pg_split_walfile_name(name)).timeline_id,
		       coalesce(pg_read_file('pg_wal/' || left(name, 8) || '.history', true), '')
		FROM pg_current_wal_flush_lsn() lsn, pg_walfile_name(lsn) name`).Scan(&flushLSN, &currentID, &content); err != nil {
		return nil, 0, fmt.Errorf("read the timeline history: %w", err)
	}
	for line := range strings.Lines(content) {
		var id, high, low uint32
		if _, err := fmt.Sscanf(line, "%d %X/%X", &id, &high, &low); err == nil {
			history = append(history, timeline{id, start})
			start = pglogrepl.LSN(high)<<32 | pglogrepl.LSN(low)
		}
	}
	return append(history, timeline{currentID, start}), flushLSN, nil
}

func readWALFile(ctx context.Context, connection *pgx.Conn, name string) (content []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, archiveReadTimeout)
	defer cancel()
	err = connection.QueryRow(ctx, "SELECT pg_read_binary_file('pg_wal/' || $1)", name).Scan(&content)
	return content, err
}
