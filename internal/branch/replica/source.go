package replica

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/branch/wal"
	"github.com/pgland/pgland/internal/cluster/primary"
)

const (
	inspectionTimeout = 10 * time.Second
	// settingsTimeout bounds the delay of a new branch by an unresponsive primary.
	settingsTimeout = 2 * time.Second
)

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
	// loadedAt is the start of the session that read the profile, on the primary's clock.
	loadedAt time.Time
}

// setSearchPathQuery returns the source of the session's search_path, and sets that to $1. It
// runs under the database's search_path, so every name and operator is qualified.
const setSearchPathQuery = `
SELECT source, pg_catalog.set_config('search_path', $1, false) FROM pg_catalog.pg_settings WHERE name OPERATOR(pg_catalog.=) 'search_path'`

// profileQuery selects the parameters that recovery depends on, and those of
// the primary's configuration that can affect a statement. They are not read
// from files, which may lie outside the data directory or name the primary's paths.
// $1 is the result of setSearchPathQuery.
//
// The lock table has max_locks_per_transaction entries for each process and prepared transaction,
// and a branch has at least 30 processes. It gets the primary's size, up to a million entries.
const profileQuery = `
SELECT (SELECT pg_catalog.jsonb_object_agg(name, setting) FROM (
          SELECT name, CASE name WHEN 'search_path' THEN reset_val ELSE setting END AS setting FROM pg_catalog.pg_settings
          WHERE name IN ('max_prepared_transactions', 'max_pred_locks_per_transaction',
                         'max_replication_slots', 'max_active_replication_origins', 'track_commit_timestamp')
             OR CASE name WHEN 'search_path' THEN $1 ELSE source END IN ('configuration file', 'command line', 'environment variable')
                AND (context = 'user' OR name IN ('session_replication_role', 'lo_compat_privileges'))
          UNION ALL
          -- A configuration file accepts only one dot in a name.
          SELECT * FROM pg_catalog.jsonb_each_text(pgland.get_custom_settings()) WHERE key NOT LIKE '%.%.%'
          UNION ALL
          -- PostgreSQL requires two segments.
          SELECT 'min_wal_size', (2 * pg_catalog.pg_size_bytes(pg_catalog.current_setting('wal_segment_size')) >> 20)::text
          UNION ALL
          SELECT 'max_locks_per_transaction', greatest(10, least(
                   pg_catalog.current_setting('max_locks_per_transaction')::bigint * greatest(pg_catalog.sum(setting::integer), holder_count), 1000000) / holder_count)::text
          FROM pg_catalog.pg_settings, (SELECT 30 + pg_catalog.current_setting('max_prepared_transactions')::integer) branch (holder_count)
          WHERE name IN ('max_connections', 'autovacuum_max_workers', 'max_worker_processes', 'max_wal_senders', 'max_prepared_transactions')
          GROUP BY holder_count) settings),
       (SELECT rolname FROM pg_catalog.pg_roles WHERE rolsuper AND rolcanlogin ORDER BY oid LIMIT 1),
       pg_catalog.current_setting('server_version_num')::integer / 10000,
       pg_catalog.current_setting('wal_block_size'),
       pg_catalog.pg_size_bytes(pg_catalog.current_setting('wal_segment_size')),
       (SELECT pg_catalog.to_json(backend_start) FROM pg_catalog.pg_stat_get_activity(pg_catalog.pg_backend_pid()))`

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

// refreshProfile calls loadProfile, whose new session is expensive for the primary, only
// if the configuration was reloaded or the profile's superuser can no longer log in.
func (r *Replica) refreshProfile(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	current := r.launcher.profile.Load()
	var isCurrent bool
	err := r.options.Pool.QueryRow(ctx, `
		SELECT pg_catalog.pg_conf_load_time() < $1 AND EXISTS (SELECT FROM pg_catalog.pg_roles WHERE rolname = $2 AND rolsuper AND rolcanlogin)`,
		current.loadedAt, current.superuser).Scan(&isCurrent)
	if err != nil || isCurrent {
		return err
	}
	_, err = r.loadProfile(ctx)
	return err
}

// UpdateSettings gives the later sessions of clone the primary's current settings,
// or the last known ones if the primary does not answer.
func (r *Replica) UpdateSettings(ctx context.Context, clone *Clone) error {
	ctx, cancel := context.WithTimeout(ctx, settingsTimeout)
	defer cancel()
	err := r.refreshProfile(ctx)
	if err != nil {
		r.options.Logger.Warn("a branch gets the primary's last known settings", "error", err)
	}
	if maps.Equal(clone.profile.settings, r.launcher.profile.Load().settings) {
		return nil
	}
	return errors.Join(clone.writeSettings(), clone.Reload())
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
	// A startup parameter would hide the configured search_path. SET leaves it in reset_val.
	delete(config.RuntimeParams, "search_path")
	connection, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return 0, err
	}
	defer connection.Close(ctx)
	var searchPathSource string
	if err := connection.QueryRow(ctx, setSearchPathQuery, primary.SystemSearchPath).Scan(&searchPathSource, nil); err != nil {
		return 0, fmt.Errorf("set the search_path: %w", err)
	}
	var (
		settings     postgres.Settings
		superuser    *string
		majorVersion int
		pageSize     string
		segmentSize  uint64
		loadedAt     time.Time
	)
	if err := connection.QueryRow(ctx, profileQuery, searchPathSource).Scan(&settings, &superuser, &majorVersion, &pageSize, &segmentSize, &loadedAt); err != nil {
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
	r.launcher.profile.Store(&profile{settings: settings, superuser: *superuser, loadedAt: loadedAt})
	return wal.Layout(segmentSize), nil
}
