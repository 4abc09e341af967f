package main

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/pgland/pgland/internal/branch/branchbench"
	"github.com/pgland/pgland/internal/sql/proposal"
)

func newBranchesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "branches",
		Short: "Measure the time to open a branch on the running branch hosts",
		Long: `Open branches, and measure the time from each request to the result of its first query.
The database URL must log in as the role pgland. Run "load" beside it for traffic.`,
		Args: cobra.NoArgs,
	}
	var options branchbench.Options
	getDatabaseURL := addDatabaseFlag(command)
	flags := command.Flags()
	flags.IntVar(&options.Count, "count", 100, "number of branches")
	flags.IntVar(&options.Concurrency, "concurrency", 1, "number of clients")
	flags.DurationVar(&options.Interval, "interval", 3*time.Second, "mean time between one client's requests; 0 for none")
	flags.BoolVar(&options.AllowOldData, "allow-old-data", false, "send no minimum LSN, instead of the present moment")
	flags.DurationVar(&options.HoldDuration, "hold", 0, "keep all branches open until this long after the last one opened")
	flags.StringVar(&options.Role, "role", "app", "proposal role that runs --query")
	flags.StringVar(&options.Query, "query", "SELECT balance FROM accounts WHERE id = 2", "first query")
	proposalPath := flags.String("rehearse", "", "proposal file to rehearse on each branch, after --query")
	flags.BoolVar(&options.IsExclusive, "exclusive", false, "ask for unused servers, as a recorded branch does")
	flags.StringVar(&options.Fleet.TLSCAFile, "tls-ca-file", "", "certificate authority of the branch hosts")

	command.RunE = func(command *cobra.Command, _ []string) error {
		if options.Count < 1 || options.Concurrency < 1 || options.Interval < 0 {
			return errors.New("--count and --concurrency must be positive, and --interval must not be negative")
		}
		if *proposalPath != "" {
			source, err := os.ReadFile(*proposalPath)
			if err == nil {
				options.Proposal, err = proposal.Parse(source)
			}
			if err != nil {
				return fmt.Errorf("--rehearse: %w", err)
			}
		}
		options.DatabaseURL, options.Logger = getDatabaseURL(), newLogger(command)
		result, err := branchbench.Run(command.Context(), options)
		if err != nil {
			return err
		}
		return printResult(command, result, result.String())
	}
	return command
}
