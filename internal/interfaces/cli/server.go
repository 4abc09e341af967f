package cli

import (
	"fmt"
	"io"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/pgland/pgland/internal/control/config"
	"github.com/pgland/pgland/internal/control/server"
)

func newServerCommand() *cobra.Command {
	var path string
	var isCheckOnly bool
	command := &cobra.Command{
		Use:   "server --config FILE",
		Short: "Run a server: the API, rehearsals, landings and effect delivery",
		Long:  "Run a server until SIGINT or SIGTERM. It logs JSON lines to standard error.",
		RunE: func(command *cobra.Command, _ []string) error {
			if path == "" {
				return newUsageError("--config is required")
			}
			settings, err := config.LoadServer(path)
			if err != nil {
				return newUsageError("%v", err)
			}
			if isCheckOnly {
				destinations := append([]string{}, settings.Effects.ListDestinations()...)
				return printResult(command, map[string]any{"listen": settings.Listen, "destinations": destinations}, func(output io.Writer) {
					fmt.Fprintf(output, "The configuration is valid: listen %q, destinations %q.\n", settings.Listen, destinations)
				})
			}
			logger := slog.New(slog.NewJSONHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: settings.LogLevel}))
			instance, err := server.Listen(command.Context(), settings, logger)
			if err != nil {
				return err
			}
			return instance.Run(command.Context())
		},
	}
	command.Flags().StringVar(&path, "config", "", "TOML configuration file")
	command.Flags().BoolVar(&isCheckOnly, "check", false, "validate the configuration and exit, without connecting")
	return command
}
