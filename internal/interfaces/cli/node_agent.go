package cli

import (
	"log/slog"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/pgland/pgland/internal/base/databaseurl"
	"github.com/pgland/pgland/internal/base/tomlfile"
	"github.com/pgland/pgland/internal/cluster/nodeagent"
)

func newNodeAgentCommand() *cobra.Command {
	var path string
	command := &cobra.Command{
		Use:   "node-agent --config FILE",
		Short: "Run beside a database node, and keep fences short when it is overloaded",
		Long:  "Run a node agent until SIGINT or SIGTERM. It needs CAP_SYS_NICE, and logs JSON lines to standard error.",
		RunE: func(command *cobra.Command, _ []string) error {
			if path == "" {
				return newUsageError("--config is required")
			}
			var config nodeagent.Config
			err := tomlfile.Load(path, &config)
			if err != nil {
				return newUsageError("%v", err)
			}
			err = config.Validate()
			if err != nil {
				return newUsageError("%s: %v", path, err)
			}
			config.DatabaseURL = databaseurl.ApplyEnvironment(config.DatabaseURL)
			logger := slog.New(slog.NewJSONHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: config.LogLevel}))
			// Idle threads of the Go scheduler spin, which would displace PostgreSQL at this priority.
			// Priority inheritance occupies one processor.
			runtime.GOMAXPROCS(2)
			err = nodeagent.RaiseOwnPriority()
			if err != nil {
				logger.Error("the agent runs at normal priority", "error", err)
			}
			err = nodeagent.LockMemory()
			if err != nil {
				logger.Warn("the agent's memory is not locked, which needs an unlimited RLIMIT_MEMLOCK", "error", err)
			}
			nodeagent.Run(command.Context(), config, logger)
			return nil
		},
	}
	command.Flags().StringVar(&path, "config", "", "TOML configuration file")
	return command
}
