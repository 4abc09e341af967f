package cli

import (
	"fmt"
	"io"
	"log/slog"

	"github.com/jackc/pgx/v5"
	"github.com/spf13/cobra"

	"github.com/pgland/pgland/internal/base/databaseurl"
	"github.com/pgland/pgland/internal/base/tomlfile"
	"github.com/pgland/pgland/internal/branch/host"
	"github.com/pgland/pgland/internal/branch/hostapi"
	"github.com/pgland/pgland/internal/control/scheduler"
)

func newBranchHostCommand() *cobra.Command {
	var path string
	command := &cobra.Command{
		Use:   "branch-host --config FILE",
		Short: "Run a branch host: a copy of the database, and the branches of it",
		Long:  "Run a branch host until SIGINT or SIGTERM. It logs JSON lines to standard error.",
		RunE: func(command *cobra.Command, _ []string) error {
			if path == "" {
				return newUsageError("--config is required")
			}
			config, err := loadBranchHostConfig(path)
			if err != nil {
				return newUsageError("%v", err)
			}
			logger := slog.New(slog.NewJSONHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: config.LogLevel}))
			config.NewTaskRunner = scheduler.NewHostRunner
			return host.Run(command.Context(), config, logger)
		},
	}
	command.Flags().StringVar(&path, "config", "", "TOML configuration file")
	command.AddCommand(
		newDrainCommand("drain", "Stop opening branches on a host; its open branches continue", true),
		newDrainCommand("resume", "Open branches on a drained host again", false))
	return command
}

func loadBranchHostConfig(path string) (config host.Config, err error) {
	config = host.DefaultConfig()
	if err := tomlfile.Load(path, &config); err != nil {
		return config, err
	}
	if err := config.Validate(); err != nil {
		return config, fmt.Errorf("%s: %w", path, err)
	}
	config.DatabaseURL = databaseurl.ApplyEnvironment(config.DatabaseURL)
	return config, nil
}

func newDrainCommand(verb, description string, isDraining bool) *cobra.Command {
	return &cobra.Command{
		Use:   verb + " NAME",
		Short: description,
		RunE: connectAndRun(func(command *cobra.Command, connection *pgx.Conn, arguments []string) error {
			if err := hostapi.SetDraining(command.Context(), connection, arguments[0], isDraining); err != nil {
				return err
			}
			return printResult(command, map[string]any{"name": arguments[0], "draining": isDraining}, func(output io.Writer) {
				fmt.Fprintf(output, "Branch host %q will %s.\n", arguments[0], verb)
			})
		}),
	}
}
