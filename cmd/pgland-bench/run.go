package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pgland/pgland/internal/bench"
	"github.com/pgland/pgland/internal/workload"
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
	applyOverrides := addScenarioFlags(command)
	var run runFlags
	flags := command.Flags()
	flags.BoolVar(&run.options.SkipsChecker, "no-checker", false, "do not check the promises")
	flags.BoolVar(&run.options.SkipsStorageCheck, "no-storage-check", false, "skip the checker's scan of every node's tables and indexes")
	flags.BoolVar(&run.options.Calibrates, "calibrate", false, "use 70% of the sustainable rate if --rate is not sustainable")
	flags.StringVar(&run.options.WorkDirectory, "work-dir", os.TempDir(), "parent of the cluster's and the checker's files")
	flags.BoolVar(&run.listsKinds, "kinds-table", false, "print a row for each kind of proposal")
	flags.StringVar(&run.outputPath, "output", "", "file that receives the JSON report, before and after the checker's validation")
	run.addClusterFlags(command)

	command.RunE = func(command *cobra.Command, arguments []string) error {
		scenario, err := bench.GetScenario(arguments[0])
		if err != nil {
			return err
		}
		if err := applyOverrides(&scenario); err != nil {
			return err
		}
		if !flags.Changed("wal-mb") {
			run.walMegabytes = int64(scenario.Rate / 30)
		}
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

func (f *runFlags) saveReport(report *bench.Report) error {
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

// addScenarioFlags returns a function that applies the flags which the user set.
func addScenarioFlags(command *cobra.Command) func(*bench.Scenario) error {
	var values bench.Scenario
	flags := command.Flags()
	size := flags.String("size", "", "dataset size, such as 50GB")
	flags.Float64Var(&values.Rate, "rate", 0, "customers' row writes per second")
	flags.Float64Var(&values.HotRowRate, "hot-row-rate", 0, "writes per second to account 1 (default a twelfth of --rate)")
	flags.IntVar(&values.ConnectionCount, "connections", 0, "number of ordinary customer sessions (default 8 to 96, by --rate)")
	flags.IntVar(&values.HotRowConnectionCount, "hot-row-connections", 0, "number of sessions that write the hot row (default 1 to 6, by --rate)")
	flags.Uint64Var(&values.Seed, "seed", 1, "seed of the dataset, the load and the proposals")
	flags.IntVar(&values.ProposalCount, "proposals", 0, "number of proposals outside bursts")
	flags.IntVar(&values.SubmitterCount, "submitters", 0, "number of clients that submit at once")
	flags.IntVar(&values.BurstCount, "bursts", 0, "number of bursts of overlapping proposals")
	flags.StringSliceVar(&values.Kinds, "kinds", nil, "kinds of proposal")
	flags.StringSliceVar(&values.SkippedKinds, "skip-kinds", nil, "kinds of proposal to leave out")
	flags.DurationVar(&values.ReviewDuration, "review", 0, "pause between a rehearsal and its landing")
	flags.DurationVar(&values.QuietDuration, "quiet", 0, "time to measure customers without proposals")
	flags.DurationVar(&values.ProposalTimeout, "timeout", 0, "longest wait for one verdict")
	flags.DurationVar(&values.Duration, "duration", 0, "spread the submissions evenly over this time")
	flags.DurationVar(&values.Deadline, "deadline", 0, "cancel the proposals after this time, and report what was measured")
	flags.DurationVar(&values.ServerKillDelay, "kill-server", 0, "kill the leading server this long after the first submission")
	flags.DurationVar(&values.FailoverDelay, "failover", 0, "kill the primary and promote a standby this long after the first submission")

	return func(scenario *bench.Scenario) (err error) {
		for name, apply := range map[string]func(){
			"size":                func() { scenario.AccountCount, err = parseAccountCount(*size) },
			"rate":                func() { scenario.Rate = values.Rate },
			"hot-row-rate":        func() { scenario.HotRowRate = values.HotRowRate },
			"connections":         func() { scenario.ConnectionCount = values.ConnectionCount },
			"hot-row-connections": func() { scenario.HotRowConnectionCount = values.HotRowConnectionCount },
			"skip-kinds":          func() { scenario.SkippedKinds = values.SkippedKinds },
			"seed":                func() { scenario.Seed = values.Seed },
			"proposals":           func() { scenario.ProposalCount = values.ProposalCount },
			"submitters":          func() { scenario.SubmitterCount = values.SubmitterCount },
			"bursts":              func() { scenario.BurstCount = values.BurstCount },
			"kinds":               func() { scenario.Kinds = values.Kinds },
			"review":              func() { scenario.ReviewDuration = values.ReviewDuration },
			"quiet":               func() { scenario.QuietDuration = values.QuietDuration },
			"timeout":             func() { scenario.ProposalTimeout = values.ProposalTimeout },
			"duration":            func() { scenario.Duration = values.Duration },
			"deadline":            func() { scenario.Deadline = values.Deadline },
			"kill-server":         func() { scenario.ServerKillDelay = values.ServerKillDelay },
			"failover":            func() { scenario.FailoverDelay = values.FailoverDelay },
		} {
			if flags.Changed(name) {
				apply()
			}
		}
		return cmp.Or(err, scenario.Validate())
	}
}
