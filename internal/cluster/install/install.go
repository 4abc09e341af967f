// Package install adds pgland to a database and removes it.
//
// An administrator's connection creates the schema pgland, the logins, and the
// triggers and publications of each table. Servers never need that connection:
// they log in as [ServiceRole], and execute proposals through one runner login
// per proposal role, which has no privilege beyond that role's.
//
// Every step is idempotent. A step that locks a user's table runs in a
// transaction of its own with a short timeout and is retried, so customers'
// writes neither fail nor wait long.
package install

import (
	"context"
	"errors"
	"fmt"
	"maps"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/base/sqlstate"
)

const (
	// ServiceRole is the login of servers and branch hosts.
	ServiceRole = "pgland"
	// RunnerPrefix followed by a proposal role is that role's runner login.
	RunnerPrefix = "pgland_run_"

	// installLockKey is an advisory lock that serializes Install and Uninstall.
	installLockKey = 0x70676c616e64
	// The installation's transaction locks only objects that customers' writes do not
	// use. Their DDL reads a view, so this transaction must lose a deadlock with it.
	beginInstallationSQL = `BEGIN; SET LOCAL lock_timeout = '250ms'; SET LOCAL deadlock_timeout = '1ms';
		SET LOCAL client_encoding = 'UTF8'` // The names of roles are UTF-8. Those of users' tables need not have such a form.
)

// EventTriggerNames lists the event triggers of a complete installation.
var EventTriggerNames = []string{"pgland_ddl_start", "pgland_ddl_end", "pgland_drop", "pgland_ddl_names"}

// Options says what Install adds. The zero value keeps the current settings.
type Options struct {
	// Roles are existing database roles as which proposals may run.
	Roles []string
	// Password becomes the password of every pgland login. If it is empty,
	// logins keep theirs, and the first installation generates one.
	Password string
	// ClusterSize is the number of database nodes. If it is 0, the first installation
	// counts the primary and the physical standbys that are connected.
	ClusterSize int
	// DisablesApproval lets proposals land without approval, unless an
	// administrator has set a policy. It is for development databases.
	DisablesApproval bool
	// AllowsAllTablesPublication permits a first installation although a
	// publication FOR ALL TABLES will include pgland's tables.
	AllowsAllTablesPublication bool
	// IsRestored adopts the database although nothing shows that it was restored.
	IsRestored bool
}

// Summary is the state after Install.
type Summary struct {
	SchemaVersion     int      `json:"schema_version"`
	AppliedMigrations int      `json:"applied_migrations"`
	ClusterSize       int      `json:"cluster_size"`
	Roles             []string `json:"roles"`
	// HasReplacedFunctions is true if this call installed the database functions.
	HasReplacedFunctions bool `json:"replaced_functions"`
	// TableCount counts enrolled leaf tables; NewTableCount those that this call changed.
	TableCount    int `json:"table_count"`
	NewTableCount int `json:"new_table_count"`
	// GeneratedPassword is set only if this call generated the logins' password.
	GeneratedPassword string `json:"generated_password,omitempty"`
	// Adoption is set only if this call found the database restored.
	Adoption *Adoption `json:"adoption,omitempty"`
}

// Install installs or upgrades pgland in the database at adminURL, and enrols
// its tables.
func Install(ctx context.Context, adminURL string, options Options) (Summary, error) {
	if options.ClusterSize < 0 {
		return Summary{}, fmt.Errorf("cluster size %d is negative", options.ClusterSize)
	}
	connection, err := connectAdmin(ctx, adminURL)
	if err != nil {
		return Summary{}, err
	}
	defer func() { _ = connection.Close(ctx) }()

	if _, err := postgres.ParseSupportedVersion(connection.PgConn().ParameterStatus("server_version")); err != nil {
		return Summary{}, err
	}
	if err := dropGuardIndexes(ctx, connection); err != nil {
		return Summary{}, fmt.Errorf("remove the guards of an earlier swap: %w", err)
	}
	if err := reassignObjects(ctx, connection); err != nil {
		return Summary{}, err
	}
	if err := replaceOutdatedTriggers(ctx, connection); err != nil {
		return Summary{}, err
	}
	summary, err := commitSchema(ctx, connection, options)
	if err != nil {
		return Summary{}, err
	}
	summary.NewTableCount, err = enrolTables(ctx, connection, listUnusableTablesSQL)
	if err != nil {
		return summary, err
	}
	if err := dropRemovedObjects(ctx, connection); err != nil {
		return summary, err
	}
	if err := encryptStoredValues(ctx, connection); err != nil {
		return summary, err
	}
	if err := createTemporarySchemas(ctx, connection); err != nil {
		return summary, err
	}
	if err := saveFunctionChecksum(ctx, connection); err != nil {
		return summary, err
	}
	// Servers work without the remaining triggers, so they need not wait for the customers' open transactions.
	coveredCount, err := enrolTables(ctx, connection, listUnenrolledTablesSQL)
	if err != nil {
		return summary, err
	}
	addedCount, err := addUpdateTriggers(ctx, connection)
	if err != nil {
		return summary, err
	}
	summary.NewTableCount += coveredCount + addedCount
	err = connection.QueryRow(ctx, `SELECT count(*) FROM pgland.enrolment WHERE is_enrolled`).Scan(&summary.TableCount)
	return summary, err
}

// commitSchema repeats installSchema until it commits.
func commitSchema(ctx context.Context, connection *pgx.Conn, options Options) (summary Summary, err error) {
	if err := CheckVersion(ctx, connection); err != nil && !errors.Is(err, ErrNotInstalled) {
		stop, err := startTerminatingConflicts(ctx, connection)
		if err != nil {
			return Summary{}, err
		}
		defer stop()
	}
	err = retryLockFailures(ctx, connection, ownTables, func() error {
		isOutdated, err := detachOutdatedJobs(ctx, connection)
		if err != nil {
			return err
		}
		summary = Summary{SchemaVersion: getLatestVersion()}
		return pgx.BeginTxFunc(ctx, connection, pgx.TxOptions{BeginQuery: beginInstallationSQL}, func(transaction pgx.Tx) error {
			if isOutdated {
				if _, err := transaction.Exec(ctx, requireDetachedJobsSQL); err != nil {
					return err
				}
			}
			return installSchema(ctx, transaction, options, &summary)
		})
	})
	return summary, err
}

// installSchema does everything but the enrolment of tables.
func installSchema(ctx context.Context, transaction pgx.Tx, options Options, summary *Summary) (err error) {
	if !options.AllowsAllTablesPublication {
		if err := checkAllTablesPublications(ctx, transaction); err != nil {
			return err
		}
	}
	if summary.GeneratedPassword, err = createServiceRole(ctx, transaction, options.Password); err != nil {
		return err
	}
	if err := enableEventTriggers(ctx, transaction); err != nil {
		return err
	}
	if err := upgradeSchema(ctx, transaction, summary); err != nil {
		return err
	}
	if err := createMissingPublications(ctx, transaction); err != nil {
		return err
	}
	if err := updateRegistrations(ctx, transaction); err != nil {
		return fmt.Errorf("update the registered roles: %w", err)
	}
	if err := removeDuplicateKeyShares(ctx, transaction); err != nil {
		return err
	}
	if summary.Adoption, err = adoptRestoredDatabase(ctx, transaction, options.IsRestored); err != nil {
		return err
	}
	if summary.Adoption != nil {
		if _, err := transaction.Exec(ctx, readScripts(privilegesPath)[0].sql); err != nil {
			return fmt.Errorf("set the privileges on the schema pgland: %w", err)
		}
	}
	if _, err := transaction.Exec(ctx, `SELECT pgland.defer_gate_trigger()`); err != nil {
		return fmt.Errorf("defer the trigger pgland_pass_gate: %w", err)
	}
	err = executeGenerated(ctx, transaction, enableOwnTriggersSQL)
	if err != nil {
		return fmt.Errorf("enable the triggers of pgland's tables: %w", err)
	}
	err = executeGenerated(ctx, transaction, grantSchemaUsageSQL)
	if err != nil {
		return fmt.Errorf("grant USAGE on pgland's schemas: %w", err)
	}
	if summary.Roles, err = createRunners(ctx, transaction, options.Roles); err != nil {
		return err
	}
	if _, err := transaction.Exec(ctx, `SELECT pgland.update_dump_members()`); err != nil {
		return fmt.Errorf("let the roles that can dump the database read pgland's tables: %w", err)
	}
	if options.DisablesApproval {
		if _, err := transaction.Exec(ctx, `INSERT INTO pgland.approval_policy (is_required) VALUES (false) ON CONFLICT DO NOTHING`); err != nil {
			return fmt.Errorf("disable approval: %w", err)
		}
	}
	summary.ClusterSize, err = saveClusterSize(ctx, transaction, options.ClusterSize)
	return err
}

func connectAdmin(ctx context.Context, adminURL string) (*pgx.Conn, error) {
	config, err := pgx.ParseConfig(adminURL)
	if err != nil {
		return nil, fmt.Errorf("parse the database URL: %w", err)
	}
	config.DefaultQueryExecMode = pgx.QueryExecModeDescribeExec
	config.RuntimeParams["application_name"] = "pgland_install"
	config.RuntimeParams["search_path"] = "pg_catalog"
	config.RuntimeParams["default_transaction_isolation"] = "read committed"
	config.RuntimeParams["default_transaction_read_only"] = "off"
	config.RuntimeParams["jit"] = "off"
	maps.Copy(config.RuntimeParams, GetSyntaxSettings())
	config.RuntimeParams["session_replication_role"] = "origin"
	// The application's event triggers, including those on login, would run with a superuser's privileges.
	config.RuntimeParams["event_triggers"] = "off"
	connection, err := pgx.ConnectConfig(ctx, config)
	if sqlstate.GetCode(err) == pgerrcode.InsufficientPrivilege {
		return nil, fmt.Errorf("role %q is not a superuser, which PostgreSQL requires for event triggers: %w", config.User, err)
	}
	if err != nil {
		return nil, fmt.Errorf("connect to the database: %w", err)
	}
	if err := prepareAdminSession(ctx, connection); err != nil {
		_ = connection.Close(ctx)
		return nil, err
	}
	return connection, nil
}

func prepareAdminSession(ctx context.Context, connection *pgx.Conn) error {
	var isSuperuser, isStandby bool
	err := connection.QueryRow(ctx,
		`SELECT current_setting('is_superuser')::boolean, pg_is_in_recovery()`,
	).Scan(&isSuperuser, &isStandby)
	switch {
	case err != nil:
		return fmt.Errorf("read the session's privileges: %w", err)
	case isStandby:
		return errors.New("the database URL leads to a standby: name the primary, or add target_session_attrs=primary")
	case !isSuperuser:
		return fmt.Errorf("role %q is not a superuser, which PostgreSQL requires for event triggers", connection.Config().User)
	}
	_, err = connection.Exec(ctx, setOwnerRoleSQL+`, pg_advisory_lock($1)`, installLockKey)
	return err
}

// enableEventTriggers repairs disabled event triggers, and counts the schema
// changes that they may have missed.
func enableEventTriggers(ctx context.Context, transaction pgx.Tx) error {
	return executeGenerated(ctx, transaction, `
		SELECT format('ALTER EVENT TRIGGER %I ENABLE ALWAYS; SELECT pgland.record_schema_change()', evtname)
		FROM pg_event_trigger WHERE evtname = ANY ($1) AND evtenabled <> 'A'`, EventTriggerNames)
}

func saveClusterSize(ctx context.Context, transaction pgx.Tx, requestedSize int) (size int, err error) {
	err = transaction.QueryRow(ctx, `
		INSERT INTO pgland.settings (cluster_size)
		SELECT coalesce(nullif($1, 0), 1 + count(*))
		FROM pg_stat_replication r JOIN pg_stat_activity a USING (pid)
		WHERE a.datid IS NULL AND r.replay_lsn IS NOT NULL AND NOT starts_with(r.application_name, 'pgland_')
		ON CONFLICT (is_singleton) DO UPDATE
		SET cluster_size = coalesce(nullif($1, 0), settings.cluster_size)
		RETURNING cluster_size`, requestedSize).Scan(&size)
	if err != nil {
		return 0, fmt.Errorf("save the cluster size: %w", err)
	}
	return size, nil
}
