package changefeed

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/cluster/install"
)

const (
	applicationName = "pgland_feed"
	// slotLockTimeout bounds the wait of slot creation for one open transaction.
	// The unfinished slot retains WAL and its backend does not notice a dead
	// client, so the server must end the wait.
	slotLockTimeout = 30 * time.Second
	closeTimeout    = time.Second
)

var publicationNames = []string{"pgland_keyed", "pgland_keyless"}

// slot is a replication slot and the connection that streams from it.
type slot struct {
	name  string
	start Position
	// socket is ready for START_REPLICATION. Closing it drops a temporary slot.
	socket    net.Conn
	senderPID uint32
	// isReplaceable is true if a new slot would start sooner, but for an open transaction.
	isReplaceable bool
}

// checkPublications fails if a publication is missing, for which PostgreSQL 18
// would stream nothing and only warn.
func checkPublications(ctx context.Context, conn *pgx.Conn) error {
	var missing []string
	err := conn.QueryRow(ctx, `SELECT ARRAY(SELECT unnest($1::text[]) EXCEPT SELECT pubname FROM pg_catalog.pg_publication ORDER BY 1)`,
		publicationNames).Scan(&missing)
	if err != nil {
		return fmt.Errorf("list the publications: %w", err)
	}
	if len(missing) > 0 {
		return fmt.Errorf("the publications %v do not exist: run pgland init", missing)
	}
	return nil
}

// newSessionConfig returns the settings of the feed's connections, which do not
// depend on the defaults of the database.
func newSessionConfig(base *pgx.ConnConfig) *pgx.ConnConfig {
	config := base.Copy()
	maps.Copy(config.RuntimeParams, GetOutputSettings())
	maps.Copy(config.RuntimeParams, map[string]string{
		"application_name":              applicationName,
		"default_transaction_isolation": "read committed",
		"idle_session_timeout":          "0",
		"search_path":                   "pg_catalog, pg_temp",
		"statement_timeout":             "0",
		"transaction_timeout":           "0",
	})
	return config
}

// createSlot opens a replication connection and creates a slot. It waits for
// the write transactions that are open, and holds no lock that they could need.
func createSlot(ctx context.Context, sessionConfig *pgx.ConnConfig, limits Config, kind slotKind, lockTimeout time.Duration) (*slot, error) {
	name := install.FeedSlotPrefix + strings.ToLower(rand.Text()[:12])
	persistence := ""
	if kind == slotTemporary {
		persistence = "TEMPORARY"
	}
	command := fmt.Sprintf("CREATE_REPLICATION_SLOT %s %s LOGICAL pgoutput (SNAPSHOT 'nothing', FAILOVER %t)", name, persistence, kind == slotFailover)
	config := sessionConfig.Copy()
	config.RuntimeParams["lock_timeout"] = strconv.FormatInt(lockTimeout.Milliseconds(), 10)
	return connectSlot(ctx, config, limits, name, func(conn *pgconn.PgConn) (LSN, error) {
		created, err := pglogrepl.ParseCreateReplicationSlot(conn.Exec(ctx, command))
		if err != nil {
			return 0, err
		}
		return pglogrepl.ParseLSN(created.ConsistentPoint)
	})
}

// connectSlot opens a replication connection for the slot name. prepareSlot returns the LSN at which its stream starts.
func connectSlot(ctx context.Context, sessionConfig *pgx.ConnConfig, limits Config, name string, prepareSlot func(*pgconn.PgConn) (LSN, error)) (*slot, error) {
	config := sessionConfig.Config.Copy()
	timeout := strconv.FormatInt(limits.ServerTimeout.Milliseconds(), 10)
	maps.Copy(config.RuntimeParams, map[string]string{
		"client_encoding":           "SQL_ASCII", // no conversion
		"replication":               "database",
		"logical_decoding_work_mem": strconv.Itoa(limits.BlockSizeBytes) + "B",
		"idle_session_timeout":      timeout, // applies until streaming starts
		"wal_sender_timeout":        timeout, // applies afterwards
	})
	// PostgreSQL 18.0 to 18.6 crash if an unfinished slot discards an aborted transaction that has
	// a subtransaction. In this mode it discards none, and writes each change to disk.
	config.RuntimeParams["debug_logical_replication_streaming"] = "immediate"
	config.DialFunc = limits.limitBuffer(config.DialFunc)
	conn, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return nil, fmt.Errorf("open a replication connection: %w", err)
	}
	defer closeConn(ctx, conn) // It does nothing after Hijack.

	system, err := pglogrepl.IdentifySystem(ctx, conn)
	if err != nil {
		return nil, fmt.Errorf("read the timeline: %w", err)
	}
	startLSN, err := prepareSlot(conn)
	if err == nil {
		err = conn.SyncConn(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("prepare a replication slot: %w", err)
	}
	err = conn.Exec(ctx, "SET debug_logical_replication_streaming = buffered").Close()
	if err != nil {
		return nil, fmt.Errorf("enable the buffering of changes: %w", err)
	}
	hijacked, err := conn.Hijack()
	if err != nil {
		return nil, fmt.Errorf("take over the replication connection: %w", err)
	}
	start := Position{Timeline: uint32(system.Timeline), LSN: startLSN}
	return &slot{name: name, start: start, socket: hijacked.Conn, senderPID: hijacked.PID}, nil
}

// formatStartCommand selects protocol version 2, in which PostgreSQL sends a large
// transaction while it is open. Otherwise its commit would delay all later ones.
func (s *slot) formatStartCommand() string {
	return fmt.Sprintf("START_REPLICATION SLOT %s LOGICAL %s (proto_version '2', streaming 'on', publication_names '%s', messages 'true')",
		s.name, s.start.LSN, strings.Join(publicationNames, ","))
}

func closeConn(ctx context.Context, conn interface{ Close(context.Context) error }) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), closeTimeout)
	defer cancel()
	_ = conn.Close(ctx)
}
