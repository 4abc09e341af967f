package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/pgland/pgland/internal/testing/bench"
)

// rowCountUnit makes the dataset's account and customer counts whole numbers.
const rowCountUnit = 16

const largeChangeDescription = `Change every row of a large table under the customers' load, on a new development cluster.
It fails if a landing raises customers' p99.9 by 50 ms.

Steps:
  live      land an update of every account, including those that customers write
  cold      land an update of the ledger's old entries
  backfill  update every account without pgland, in batches that pause while customers fall behind
  plain     update every account without pgland, in one statement
  credit    land an update of every account with a ledger entry for each
  delete    land the deletion of the ledger's old entries

These steps run only if --steps names them:
  reference      land the backfill of a foreign key of every account, from a joined table
  partitions     land an update of a table with 100 partitions
  purge          land a deletion that cascades
  archive        land the move of the ledger's old entries to another table
  NAME-plain     make the change of the step NAME as the step plain does
  NAME-backfill  make it as the step backfill does
  series         land the update of the step live as a series
  series-faults  the same, killing the leader after a third of the rows and the primary after two thirds`

func newLargeChangeCommand() *cobra.Command {
	command := &cobra.Command{Use: "large-change", Short: "Compare ways to change millions of rows under load", Long: largeChangeDescription, Args: cobra.NoArgs}
	change := bench.NewLargeChange()
	var run runFlags
	flags := command.Flags()
	flags.Int64Var(&change.RowCount, "rows", change.RowCount, "number of rows that each step changes")
	flags.Int64Var(&change.CreditRowCount, "credit-rows", 0, "number of accounts that the step credit changes (default --rows)")
	flags.Int64Var(&change.ColdRowCount, "cold-rows", 0, "number of rows that the step cold changes (default --rows)")
	flags.Float64Var(&change.Rate, "rate", change.Rate, "customers' row writes per second")
	flags.Float64Var(&change.HotRowRate, "hot-row-rate", 0, "writes per second to account 1 (default a twelfth of --rate)")
	flags.IntVar(&change.ConnectionCount, "connections", 0, "number of ordinary customer sessions (default 8 to 96, by --rate)")
	flags.StringSliceVar(&change.Steps, "steps", change.Steps, "steps to run")
	flags.DurationVar(&change.LandTimeout, "timeout", change.LandTimeout, "cancel a landing after this time")
	flags.IntVar(&change.BackfillSessionCount, "backfill-sessions", change.BackfillSessionCount, "number of the backfill's sessions")
	flags.Int64Var(&change.BackfillBatchRows, "backfill-rows", change.BackfillBatchRows, "number of rows in each of its transactions")
	flags.DurationVar(&change.BackfillMaxLatency, "backfill-latency", change.BackfillMaxLatency, "customers' latency above which it pauses")
	flags.BoolVar(&run.options.SkipsChecker, "no-checker", false, "check only customers' latency, lock waits and the final rows")
	flags.StringVar(&run.options.WorkDirectory, "work-dir", os.TempDir(), "parent of the cluster's and the checker's files")
	flags.IntVar(&run.nodeCount, "nodes", 0, "number of database nodes (default 3)")
	run.addClusterFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if change.RowCount%rowCountUnit != 0 || !(change.Rate > 0) {
			return fmt.Errorf("--rows %d must be a multiple of %d, and --rate %v must be positive", change.RowCount, rowCountUnit, change.Rate)
		}
		if change.BackfillSessionCount < 1 || change.BackfillBatchRows < 1 || change.BackfillMaxLatency <= 0 {
			return errors.New("--backfill-sessions, --backfill-rows and --backfill-latency must be positive")
		}
		if !flags.Changed("wal-mb") {
			run.walMegabytes = int64(change.Rate / 30)
		}
		run.options.Logger, run.dataset = newLogger(command), new(change.GetDatasetOptions())
		run.dataset.Logger = run.options.Logger
		return run.useTarget(command.Context(), func(target bench.Target) error {
			report, err := bench.RunLargeChange(command.Context(), target, change, run.options)
			if report != nil {
				err = errors.Join(err, printResult(command, report, report.FormatText()))
			}
			return err
		})
	}
	return command
}
