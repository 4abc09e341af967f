// Command pgland-bench creates a dataset, drives customer traffic and proposals
// against it, and reports what pgland achieves and what customers pay for it.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/pgland/pgland/internal/base/version"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal terminates the process.
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:          "pgland-bench",
		Short:        "Measure pgland under customer traffic",
		Version:      version.GetVersion(),
		SilenceUsage: true,
	}
	root.PersistentFlags().Bool("json", false, "print the result as one JSON object")
	root.AddCommand(newScorecardCommand())
	root.AddCommand(newRunCommand())
	root.AddCommand(newCorpusCommand())
	root.AddCommand(newLargeChangeCommand())
	root.AddCommand(newDatasetCommand())
	root.AddCommand(newLoadCommand())
	root.AddCommand(newCalibrateCommand())
	root.AddCommand(newMergeCommand())
	root.AddCommand(newPlotCommand())
	root.AddCommand(newGenerateCommand())
	root.AddCommand(newFaultsCommand())
	root.AddCommand(newCheckCommand())
	root.AddCommand(newBranchesCommand())
	return root
}

// addDatabaseFlag returns a function that gives the flag's value or DATABASE_URL.
// The variable is not the flag's default, because --help would print its password.
func addDatabaseFlag(command *cobra.Command) func() string {
	databaseURL := command.Flags().String("database-url", "", "PostgreSQL URL, which may list several hosts (default $DATABASE_URL)")
	return func() string {
		if *databaseURL != "" {
			return *databaseURL
		}
		return os.Getenv("DATABASE_URL")
	}
}

// printResult writes value if --json is set, and text otherwise.
func printResult(command *cobra.Command, value any, text string) error {
	if isJSON, _ := command.Flags().GetBool("json"); isJSON {
		encoder := json.NewEncoder(command.OutOrStdout())
		encoder.SetIndent("", "  ")
		return encoder.Encode(value)
	}
	_, err := fmt.Fprint(command.OutOrStdout(), text)
	return err
}

func readJSON(path string, target any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(content, target); err != nil {
		return fmt.Errorf("parse %s: %w", path, err)
	}
	return nil
}

func newLogger(command *cobra.Command) *slog.Logger {
	return slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
}
