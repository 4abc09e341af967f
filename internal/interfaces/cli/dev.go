package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/base/tomlfile"
	"github.com/pgland/pgland/internal/dev/devcluster"
	"github.com/pgland/pgland/internal/dev/receiver"
	"github.com/pgland/pgland/internal/interfaces/report"
)

const defaultDevDirectory = ".pgland"

func newDevCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{Use: "dev", Short: "Run a whole cluster on this machine"}
	command.PersistentFlags().StringVar(&directory, "dir", defaultDevDirectory, "directory of the cluster's data, logs and secrets")
	command.AddCommand(newDevUpCommand(&directory), newDevEnvCommand(&directory), newDevDownCommand(&directory), newDevReceiverCommand())
	return command
}

func newDevUpCommand(directory *string) *cobra.Command {
	options := devcluster.DefaultOptions("")
	command := &cobra.Command{
		Use:   "up",
		Short: "Start a primary, standbys, servers, branch hosts, and webhook and email receivers",
		Args: cobra.MatchAll(cobra.NoArgs, func(*cobra.Command, []string) error {
			if *directory == "" {
				return errors.New("--dir is empty")
			}
			return options.Validate()
		}),
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.Executable, err = os.Executable(); err != nil {
				return err
			}
			options.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			cluster, err := devcluster.Up(command.Context(), *directory, options)
			if err != nil {
				return err
			}
			err = printDevCluster(command, cluster)
			if options.Detached {
				return err
			}
			return errors.Join(err, runDevClusterInForeground(command.Context(), cluster))
		},
	}
	flags := command.Flags()
	flags.BoolVar(&options.Detached, "detach", false, "return when the cluster is ready, and leave it running")
	flags.BoolVar(&options.Patroni, "patroni", false, "run the database under Patroni and a three-member etcd")
	flags.BoolVar(&options.NoNodeAgents, "no-node-agents", false, "run no agent beside the database nodes")
	flags.IntVar(&options.NodeCount, "nodes", options.NodeCount, "number of database nodes, the primary included")
	flags.IntVar(&options.ServerCount, "servers", options.ServerCount, "number of pgland servers")
	flags.IntVar(&options.BranchHostCount, "branch-hosts", options.BranchHostCount, "number of branch hosts")
	flags.StringToStringVar((*map[string]string)(&options.Settings), "set", nil, "PostgreSQL setting for every node, as NAME=VALUE (repeatable)")
	return command
}

// runDevClusterInForeground returns after an interrupt or another terminal's `dev down`.
func runDevClusterInForeground(ctx context.Context, cluster *devcluster.Cluster) error {
	for cluster.IsRunning() {
		if clock.Sleep(ctx, time.Second) != nil {
			return cluster.Down(context.WithoutCancel(ctx))
		}
	}
	return nil
}

func printDevCluster(command *cobra.Command, cluster *devcluster.Cluster) error {
	type processDescription struct {
		Name    string `json:"name"`
		PID     int    `json:"pid"`
		Address string `json:"address"`
		LogPath string `json:"log_path"`
	}
	var processes []processDescription
	rows := [][]string{{"PROCESS", "PID", "ADDRESS"}}
	for _, p := range cluster.ListProcesses() {
		main, _ := p.GetMainProcess()
		address := p.GetAddress()
		if p.Kind == devcluster.KindNodeAgent {
			address = "" // It listens on no socket.
		}
		processes = append(processes, processDescription{p.Name, main.PID, address, p.LogPath})
		rows = append(rows, []string{p.Name, fmt.Sprint(main.PID), address})
	}
	result := map[string]any{"directory": cluster.Directory, "storage": cluster.GetStorageDescription(), "processes": processes}
	return printResult(command, result, func(output io.Writer) {
		fmt.Fprintf(output, "The cluster is ready. Logs are in %s.\n\n", report.Escape(cluster.Directory+"/PROCESS/output.log"))
		report.WriteTable(output, "  ", rows)
		if storage := cluster.GetStorageDescription(); storage != "" {
			fmt.Fprintf(output, "\nBranches are %s.\n", storage)
		}
		program, directory := quoteForShell(os.Args[0]), quoteForShell(cluster.Directory)
		fmt.Fprintf(output, "\nUse it:   eval \"$(%s dev env --dir %s)\"\n", program, directory)
		if len(cluster.Servers) > 0 {
			fmt.Fprintf(output, "Web page: %s (sign in with $PGLAND_TOKEN)\n", cluster.Servers[0].GetURL())
		}
		if cluster.GetOptions().Detached {
			fmt.Fprintf(output, "Stop it:  %s dev down --dir %s\n", program, directory)
		} else {
			fmt.Fprintln(output, "Stop it:  Ctrl-C")
		}
	})
}

func newDevEnvCommand(directory *string) *cobra.Command {
	return &cobra.Command{
		Use:   "env",
		Short: "Print the shell variables with which to use the cluster",
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := devcluster.Open(*directory)
			if err != nil {
				return err
			}
			if !cluster.IsRunning() || cluster.GetToken() == "" {
				return fmt.Errorf("the development cluster in %s is not running: start it with `pgland dev up`", cluster.Directory)
			}
			variables := map[string]string{}
			var script strings.Builder
			for _, entry := range cluster.GetEnvironment() {
				name, value, _ := strings.Cut(entry, "=")
				variables[name] = value
				fmt.Fprintf(&script, "export %s=%s\n", name, quoteForShell(value))
			}
			return printResult(command, variables, func(output io.Writer) { fmt.Fprint(output, script.String()) })
		},
	}
}

func newDevDownCommand(directory *string) *cobra.Command {
	return &cobra.Command{
		Use:   "down",
		Short: "Stop and unmount everything that `dev up` started, and keep the data",
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := devcluster.Open(*directory)
			if errors.Is(err, devcluster.ErrNoCluster) {
				return printResult(command, map[string]bool{"was_running": false}, func(output io.Writer) {
					fmt.Fprintf(output, "Nothing to stop: %s.\n", report.Escape(err.Error()))
				})
			} else if err != nil {
				return err
			}
			wasRunning := cluster.IsRunning()
			if err := cluster.Down(command.Context()); err != nil {
				return err
			}
			return printResult(command, map[string]bool{"was_running": wasRunning}, func(output io.Writer) {
				fmt.Fprintf(output, "The cluster is stopped. Its data is kept in %s.\n", report.Escape(cluster.Directory))
			})
		},
	}
}

// newDevReceiverCommand is the process that `dev up` starts as its receiver.
func newDevReceiverCommand() *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:    "receiver",
		Short:  "Receive webhooks and email, and log each delivery",
		Hidden: true,
		RunE: func(command *cobra.Command, _ []string) error {
			var config receiver.Config
			if err := tomlfile.Load(configPath, &config); err != nil {
				return err
			}
			return receiver.Run(command.Context(), config, slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil)))
		},
	}
	command.Flags().StringVar(&configPath, "config", "", "TOML configuration file")
	return command
}

// quoteForShell returns text as one word of a POSIX shell.
func quoteForShell(text string) string {
	const literalCharacters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_-./:,"
	if text != "" && strings.Trim(text, literalCharacters) == "" {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}
