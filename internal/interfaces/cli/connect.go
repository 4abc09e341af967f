package cli

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/spf13/cobra"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/interfaces/report"
)

// inspectionRetryTimeout is the default of --retry-timeout for commands that do
// not wait for a proposal.
const inspectionRetryTimeout = 10 * time.Second

// retryNoticeInterval is the minimum time between two notices of a retry.
const retryNoticeInterval = 5 * time.Second

// clientFunc is the body of a command that calls the API.
type clientFunc func(command *cobra.Command, api *client.Client, arguments []string) error

// setClientFunc makes command call run with a client configured from the
// environment. retryTimeout is the default of the command's --retry-timeout.
func setClientFunc(command *cobra.Command, retryTimeout time.Duration, run clientFunc) *cobra.Command {
	command.Flags().DurationVar(&retryTimeout, "retry-timeout", retryTimeout, "how long to retry while no server or no primary answers")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if retryTimeout <= 0 {
			return newUsageError("--retry-timeout is %s, expected a positive duration", retryTimeout)
		}
		config := client.GetEnvironmentConfig()
		config.RetryTimeout = retryTimeout
		if !command.Flags().Changed("retry-timeout") {
			config.ConnectTimeout = client.DefaultConnectTimeout
		}
		var noticedAt time.Time
		config.OnRetry = func(cause error) {
			if time.Since(noticedAt) >= retryNoticeInterval {
				noticedAt = time.Now()
				fmt.Fprintln(command.ErrOrStderr(), "retrying:", report.Escape(cause.Error()))
			}
		}
		api, err := client.New(config)
		if err != nil {
			return newUsageError("%v", err)
		}
		defer api.Close()
		return run(command, api, arguments)
	}
	return command
}

// getDatabaseURL returns the administrator's connection string.
func getDatabaseURL() (string, error) {
	url := os.Getenv("DATABASE_URL")
	if url == "" {
		return "", newUsageError("DATABASE_URL is not set: expected an administrator's connection string, such as postgres://postgres@localhost/payments")
	}
	return url, nil
}

// connectAndRun returns a RunE that calls run with a connection to DATABASE_URL,
// in which this version of pgland must be installed.
func connectAndRun(run func(*cobra.Command, *pgx.Conn, []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		url, err := getDatabaseURL()
		if err != nil {
			return err
		}
		config, err := pgx.ParseConfig(url)
		if err != nil {
			return newUsageError("DATABASE_URL is invalid: %v", err)
		}
		config.RuntimeParams["application_name"] = "pgland_token"
		config.RuntimeParams["client_encoding"] = "UTF8"
		config.RuntimeParams["search_path"] = primary.SystemSearchPath
		config.RuntimeParams["default_transaction_read_only"] = "off"
		maps.Copy(config.RuntimeParams, install.GetSyntaxSettings())
		// A revocation must survive a failover.
		config.RuntimeParams["synchronous_commit"] = "on"
		connection, err := primary.ConnectWithoutEventTriggers(func(parameters map[string]string) (*pgx.Conn, error) {
			sessionConfig := config.Copy()
			maps.Copy(sessionConfig.RuntimeParams, parameters)
			return pgx.ConnectConfig(command.Context(), sessionConfig)
		})
		if err != nil {
			return fmt.Errorf("connect to DATABASE_URL: %w", err)
		}
		defer connection.Close(command.Context())
		// Triggers write the audit trail. A startup parameter would always need the privilege for this setting.
		_, err = connection.Exec(command.Context(), `SELECT set_config('session_replication_role', 'origin', false) WHERE current_setting('session_replication_role') = 'replica'`)
		if databaseError, _ := errors.AsType[*pgconn.PgError](err); databaseError != nil && databaseError.Code == pgerrcode.InsufficientPrivilege {
			// The role can still run the commands that only read.
			_, err = connection.Exec(command.Context(), `SET default_transaction_read_only = on`)
		}
		if err != nil {
			return fmt.Errorf("set session_replication_role to origin: %w", err)
		}
		if err := install.CheckVersion(command.Context(), connection); err != nil {
			return err
		}
		return run(command, connection, arguments)
	}
}
