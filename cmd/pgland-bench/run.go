package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/pgland/pgland/internal/testing/bench"
	"github.com/pgland/pgland/internal/testing/workload"
)

const runDescription = `Run a scenario and print its figures. It starts a development cluster and removes
it afterwards. With --existing it uses DATABASE_URL (a superuser, with every node
listed), PGLAND_URL, PGLAND_TOKEN and PGLAND_DEV_EFFECTS instead, and it leaves its
tables in that database.

It fails on a broken promise or a wrong verdict. A valid proposal that is refused is
reported as a miss. An interrupt prints what was measured until then.

Scenarios:
`

type runFlags struct {
	clusterFlags
	options    bench.Options
	listsKinds bool
	outputPath string
}

func newRunCommand() *cobra.Command {
	var description strings.Builder
	for _, scenario := range bench.ListScenarios() {
		fmt.Fprintf(&description, "  %-14s %s\n", scenario.Name, scenario.Description)
	}
	command := &cobra.Command{
		Use:   "run SCENARIO",
		Short: "Run a scenario and print its figures",
		Long:  runDescription + description.String(),
		Args:  cobra.ExactArgs(1),
	}
	var run runFlags
	flags := command.Flags()
	flags.String("size", "", "dataset size, such as 50GB")
	bindScenarioFlags(flags, &bench.Scenario{})
	flags.BoolVar(&run.options.SkipsChecker, "no-checker", false, "check no promise but the customers' latency")
	flags.BoolVar(&run.options.SkipsStorageCheck, "no-storage-check", false, "skip the checker's scan of every node's tables and indexes")
	flags.BoolVar(&run.options.ExpectsFaults, "expect-faults", false, "another tool kills servers or database nodes during the run")
	flags.BoolVar(&run.options.Calibrates, "calibrate", false, "use 70% of the sustainable rate if --rate is not sustainable")
	flags.StringVar(&run.options.WorkDirectory, "work-dir", os.TempDir(), "parent of the cluster's and the checker's files")
	flags.BoolVar(&run.listsKinds, "kinds-table", false, "print a row for each kind of proposal")
	flags.StringVar(&run.outputPath, "output", "", "file that receives the JSON report, before and after the checker's validation")
	run.addClusterFlags(command)
	command.MarkFlagsMutuallyExclusive("expect-faults", "kill-server")
	command.MarkFlagsMutuallyExclusive("expect-faults", "failover")
	command.MarkFlagsMutuallyExclusive("expect-faults", "partition")

	command.RunE = func(command *cobra.Command, arguments []string) error {
		scenario, err := bench.GetScenario(arguments[0])
		if err != nil {
			return err
		}
		if err := overrideScenario(flags, &scenario); err != nil {
			return err
		}
		if !flags.Changed("wal-mb") {
			run.walMegabytes = int64(scenario.Rate / 30)
		}
		run.isPartitionable = scenario.PartitionDelay > 0
		run.options.Logger = newLogger(command)
		run.dataset = &workload.DatasetOptions{AccountCount: scenario.AccountCount, Seed: int64(scenario.Seed), Logger: run.options.Logger}
		// The final save reports an error.
		run.options.OnMeasured = func(report *bench.Report) { _ = run.saveReport(report) }
		if err := run.saveReport(&bench.Report{Scenario: scenario}); err != nil {
			return err
		}
		return run.useTarget(command.Context(), func(target bench.Target) error {
			report, err := bench.Run(command.Context(), target, scenario, run.options)
			if report == nil {
				return err
			}
			return errors.Join(err, run.saveReport(report), printResult(command, report, report.FormatText(run.listsKinds)), report.Err())
		})
	}
	return command
}

func (f *runFlags) saveReport(report any) error {
	if f.outputPath == "" {
		return nil
	}
	content, err := json.Marshal(report)
	if err == nil {
		err = os.WriteFile(f.outputPath, content, 0o600)
	}
	if err != nil {
		return fmt.Errorf("write --output: %w", err)
	}
	return nil
}

// bindScenarioFlags keeps the scenario's values as the defaults.
func bindScenarioFlags(flags *pflag.FlagSet, scenario *bench.Scenario) {
	flags.Float64Var(&scenario.Rate, "rate", scenario.Rate, "customers' row writes per second")
	flags.Float64Var(&scenario.HotRowRate, "hot-row-rate", scenario.HotRowRate, hotRowRateUsage)
	flags.IntVar(&scenario.ConnectionCount, "connections", scenario.ConnectionCount, "number of ordinary customer sessions (default 8 to 96, by --rate)")
	flags.IntVar(&scenario.HotRowConnectionCount, "hot-row-connections", scenario.HotRowConnectionCount, hotRowConnectionsUsage)
	flags.Uint64Var(&scenario.Seed, "seed", scenario.Seed, "seed of the dataset, the load and the proposals")
	flags.IntVar(&scenario.ProposalCount, "proposals", scenario.ProposalCount, "number of proposals outside bursts")
	flags.IntVar(&scenario.SubmitterCount, "submitters", scenario.SubmitterCount, "number of clients that submit at once")
	flags.IntVar(&scenario.BurstCount, "bursts", scenario.BurstCount, "number of bursts of overlapping proposals")
	flags.StringSliceVar(&scenario.Kinds, "kinds", scenario.Kinds, "kinds of proposal")
	flags.StringSliceVar(&scenario.SkippedKinds, "skip-kinds", scenario.SkippedKinds, "kinds of proposal to leave out")
	flags.StringSliceVar(&scenario.ExtraKinds, "extra-kinds", scenario.ExtraKinds, "kinds of which one proposal each is added to the first half of the run")
	flags.Int64Var(&scenario.LargeRowCount, "large-rows", scenario.LargeRowCount, "number of rows that a large proposal writes (default 100000)")
	flags.BoolVar(&scenario.RunsReports, "reports", scenario.RunsReports, "add overlapping reports of 5 s on every node, and DDL on an unrelated table")
	flags.IntVar(&scenario.SearchCost, "search-cost", scenario.SearchCost, "number of times that long-search hashes each ledger entry")
	flags.DurationVar(&scenario.ReviewDuration, "review", scenario.ReviewDuration, "pause between a rehearsal and its landing")
	flags.DurationVar(&scenario.QuietDuration, "quiet", scenario.QuietDuration, "length of each period without proposals")
	flags.DurationVar(&scenario.ProposalTimeout, "timeout", scenario.ProposalTimeout, "longest wait for one verdict")
	flags.DurationVar(&scenario.Duration, "duration", scenario.Duration, "spread the submissions evenly over this time")
	flags.DurationVar(&scenario.Deadline, "deadline", scenario.Deadline, "cancel the proposals after this time, and report what was measured")
	flags.DurationVar(&scenario.ServerKillDelay, "kill-server", scenario.ServerKillDelay, "kill the leading server this long after the first submission")
	flags.DurationVar(&scenario.FailoverDelay, "failover", scenario.FailoverDelay, "kill the primary and promote a standby this long after the first submission")
	flags.DurationVar(&scenario.PartitionDelay, "partition", scenario.PartitionDelay, "cut off the leading server and a standby for 10 s, this long after the first submission")
}

// overrideScenario applies the flags that the user set.
func overrideScenario(flags *pflag.FlagSet, scenario *bench.Scenario) (err error) {
	if size := flags.Lookup("size"); size.Changed {
		scenario.AccountCount, err = parseAccountCount(size.Value.String())
	}
	err = errors.Join(err, copyChangedFlags(flags, func(bound *pflag.FlagSet) { bindScenarioFlags(bound, scenario) }))
	return cmp.Or(err, scenario.Validate())
}

// copyChangedFlags assigns the values that the user set in flags to the variables that bindFlags binds.
func copyChangedFlags(flags *pflag.FlagSet, bindFlags func(*pflag.FlagSet)) (err error) {
	bound := pflag.NewFlagSet("", pflag.ContinueOnError)
	bindFlags(bound)
	bound.VisitAll(func(target *pflag.Flag) {
		if source := flags.Lookup(target.Name); source.Changed {
			// A list is printed in brackets.
			err = errors.Join(err, target.Value.Set(strings.Trim(source.Value.String(), "[]")))
		}
	})
	return err
}
