package replica

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/branch/wal"
	"github.com/pgland/pgland/internal/postgres"
)

const inspectionTimeout = 10 * time.Second

// source is the primary, as it was when a follower started.
type source struct {
	config   *pgconn.Config
	history  wal.History
	layout   wal.Layout
	flushLSN wal.LSN
}

// profile is what a branch needs from the primary besides its data directory.
type profile struct {
	settings postgres.Settings
	// superuser is a role as which the host can log in to a branch.
	superuser string
}

// profileQuery selects the parameters that recovery depends on, and those of
// the primary's configuration that can affect a statement. They are not read
// from files, which may lie outside the data directory or name the primary's paths.
const profileQuery = `
SELECT (SELECT pg_catalog.json_object_agg(name, setting) FROM pg_catalog.pg_settings
        WHERE name IN ('max_prepared_transactions', 'max_locks_per_transaction', 'max_pred_locks_per_transaction',
                       'max_replication_slots', 'max_active_replication_origins', 'track_commit_timestamp')
           OR source IN ('configuration file', 'command line', 'environment variable')
              AND (context = 'user' OR name IN ('session_replication_role', 'lo_compat_privileges'))),
       (SELECT rolname FROM pg_catalog.pg_roles WHERE rolsuper AND rolcanlogin ORDER BY oid LIMIT 1),
       pg_catalog.current_setting('server_version_num')::integer / 10000,
       pg_catalog.current_setting('wal_block_size'),
       pg_catalog.pg_size_bytes(pg_catalog.current_setting('wal_segment_size'))`

func (r *Replica) inspectPrimary(ctx context.Context) (*source, error) {
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	config, err := r.options.Pool.GetConnConfig()
	if err != nil {
		return nil, err
	}
	config.RuntimeParams["application_name"] = r.options.ApplicationName
	layout, err := r.loadProfile(ctx)
	if err != nil {
		return nil, err
	}
	connection, err := wal.Connect(ctx, &config.Config)
	if err != nil {
		return nil, err
	}
	defer connection.Close(ctx)
	identity, err := wal.Identify(ctx, connection)
	if err != nil {
		return nil, err
	}
	history, err := wal.FetchHistory(ctx, connection, identity)
	return &source{config: &config.Config, history: history, layout: layout, flushLSN: identity.FlushLSN}, err
}

// refreshProfile calls loadProfile, whose new session is expensive for the primary,
// only if the configuration or the superusers differ from those of *version.
func (r *Replica) refreshProfile(ctx context.Context, version *string) error {
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	var current string
	err := r.options.Pool.QueryRow(ctx, `
		SELECT pg_catalog.concat(pg_catalog.pg_conf_load_time(), pg_catalog.array_agg(rolname ORDER BY oid))
		FROM pg_catalog.pg_roles WHERE rolsuper AND rolcanlogin`).Scan(&current)
	if err != nil || current == *version {
		return err
	}
	if _, err = r.loadProfile(ctx); err == nil {
		*version = current
	}
	return err
}

// loadProfile updates the profile with which servers start. It uses a session
// of its own, because the pool's sessions override several parameters.
func (r *Replica) loadProfile(ctx context.Context) (wal.Layout, error) {
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	config, err := r.options.Pool.GetConnConfig()
	if err != nil {
		return 0, err
	}
	config.RuntimeParams["application_name"] = r.options.ApplicationName
	connection, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return 0, err
	}
	defer connection.Close(ctx)
	var (
		settings     postgres.Settings
		superuser    *string
		majorVersion int
		pageSize     string
		segmentSize  uint64
	)
	if err := connection.QueryRow(ctx, profileQuery).Scan(&settings, &superuser, &majorVersion, &pageSize, &segmentSize); err != nil {
		return 0, fmt.Errorf("read the primary's settings: %w", err)
	}
	switch binaries := r.options.Binaries; {
	case majorVersion != binaries.MajorVersion:
		return 0, fmt.Errorf("the primary runs PostgreSQL %d, but %s has PostgreSQL %d: set postgres_bin_directory",
			majorVersion, binaries.Directory, binaries.MajorVersion)
	case pageSize != strconv.Itoa(wal.PageSize):
		return 0, fmt.Errorf("the primary's wal_block_size is %s, and only %d is supported", pageSize, wal.PageSize)
	case superuser == nil:
		return 0, errors.New("the primary has no superuser with the LOGIN attribute, which the host needs to configure a branch")
	}
	r.launcher.profile.Store(&profile{settings: settings, superuser: *superuser})
	return wal.Layout(segmentSize), nil
}
