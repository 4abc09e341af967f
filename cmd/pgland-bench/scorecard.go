package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/pgland/pgland/internal/testing/bench"
)

const scorecardDescription = `Run the main workloads on three nodes under the reference load, verify their results, and print
one table of figures, targets and what customers paid. It starts and removes its own clusters.

It fails on a wrong result, and when proposals delay customers by 50 ms. A part that
passes its deadline is cancelled, and reported as a missed target.

Parts:
  capacity  customers' throughput with pgland not installed
  single    30 small proposals from one submitter
  hot-row   120 proposals that read or write the hot row, from 8 submitters
  burst     50 overlapping proposals at once
  credit    a credit of 25,000 live accounts, with their ledger entries
  failover  a burst during which the primary is killed
  large     an update of 2 million accounts, including those that customers write
  backfill  the same update without pgland, in batches`

func newScorecardCommand() *cobra.Command {
	command := &cobra.Command{Use: "scorecard", Short: "Compare the main figures with their targets, in at most 8 minutes", Long: scorecardDescription, Args: cobra.NoArgs}
	var run runFlags
	flags := command.Flags()
	bindScorecardFlags(flags, new(bench.NewScorecard()))
	isSmall := flags.Bool("small", false, "use small sizes and a low rate, and check results but no times")
	flags.StringVar(&run.options.WorkDirectory, "work-dir", os.TempDir(), "parent of the clusters' files")
	flags.StringVar(&run.outputPath, "output", "", "file that receives the JSON report")
	run.addNewClusterFlags(flags)

	command.RunE = func(command *cobra.Command, _ []string) error {
		scorecard := bench.NewScorecard()
		if *isSmall {
			scorecard = bench.NewSmallScorecard()
		}
		scorecard.Seed = uint64(rand.Uint32())
		scorecard.LowersRate = scorecard.LowersRate && !flags.Changed("rate") && !flags.Changed("hot-row-rate")
		if err := copyChangedFlags(flags, func(bound *pflag.FlagSet) { bindScorecardFlags(bound, &scorecard) }); err != nil {
			return err
		}
		if !flags.Changed("wal-mb") {
			run.walMegabytes = int64(scorecard.Rate / 30)
		}
		run.options.Logger = newLogger(command)
		run.ignoresCPULoad = scorecard.IgnoresTimes
		if err := run.saveReport(&bench.ScorecardReport{Scorecard: scorecard}); err != nil {
			return err
		}
		report, err := bench.RunScorecard(command.Context(), run.useRequestedCluster, scorecard, run.options)
		if err != nil {
			return err
		}
		// The failures precede the table, which is thus the end of the output.
		command.SilenceErrors = true
		err = errors.Join(report.Err(), run.saveReport(report))
		if err != nil {
			fmt.Fprintln(command.ErrOrStderr(), command.ErrPrefix(), err)
		}
		return errors.Join(err, printResult(command, report, report.FormatText()))
	}
	return command
}

// bindScorecardFlags keeps the scorecard's values as the defaults.
func bindScorecardFlags(flags *pflag.FlagSet, scorecard *bench.Scorecard) {
	flags.StringSliceVar(&scorecard.Parts, "parts", scorecard.Parts, "parts to run")
	flags.Uint64Var(&scorecard.Seed, "seed", scorecard.Seed, "seed of the datasets, the load and the proposals (default a new one)")
	flags.Float64Var(&scorecard.Rate, "rate", scorecard.Rate, "customers' row writes per second, including the hot row's; the part capacity lowers only the default")
	flags.Float64Var(&scorecard.HotRowRate, "hot-row-rate", scorecard.HotRowRate, "writes per second to the hot row (default a twelfth of --rate, at most 1600)")
	flags.DurationVar(&scorecard.QuietDuration, "quiet", scorecard.QuietDuration, "length of each period without proposals")
	flags.DurationVar(&scorecard.Deadline, "deadline", scorecard.Deadline, "time limit of each part but large")
	flags.DurationVar(&scorecard.LargeDeadline, "large-deadline", scorecard.LargeDeadline, "time limit of the part large")
}

// useRequestedCluster is a bench.ClusterProvider.
func (f *runFlags) useRequestedCluster(ctx context.Context, request bench.ClusterRequest, use func(bench.Target) error) error {
	f.dataset = &request.Dataset
	f.omitsServices = request.OmitsServices
	return f.useTarget(ctx, use)
}
