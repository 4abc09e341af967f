package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/testing/workload"
)

const (
	hotRowRateUsage        = "writes per second to account 1; negative for none (default a twelfth of --rate)"
	hotRowConnectionsUsage = "number of sessions that write the hot row (default 1 to 6, by its rate)"
)

func addLoadFlags(command *cobra.Command, options *workload.LoadOptions) {
	flags := command.Flags()
	flags.Float64Var(&options.Rate, "rate", workload.ReferenceRate, "row writes per second, including the hot row's")
	flags.IntVar(&options.ConnectionCount, "connections", 0, "number of ordinary customer sessions (default 8 to 96, by --rate)")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the traffic; give each process its own")
	flags.DurationVar(&options.SlowInterval, "slow-interval", workload.DefaultSlowInterval, "time between one-second write transactions; negative for none")
}

func newLoadCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "load",
		Short: "Run customer traffic",
		Long: `Run the reference load, or pgbench scripts, as an open loop. An interrupt ends the
reference load early and prints its result. To spread it over several processes, give each a
share of the rate and its own seed, and combine their --json results with merge.`,
		Args: cobra.NoArgs,
	}
	var options workload.LoadOptions
	getDatabaseURL := addDatabaseFlag(command)
	addLoadFlags(command, &options)
	flags := command.Flags()
	flags.Float64Var(&options.HotRowRate, "hot-row-rate", 0, hotRowRateUsage)
	flags.IntVar(&options.HotRowConnectionCount, "hot-row-connections", 0, hotRowConnectionsUsage)
	duration := flags.Duration("duration", time.Minute, "time to measure")
	warmup := flags.Duration("warmup", 0, "time to run before measuring")
	logPath := flags.String("log", "", "new file that receives one JSON line for each transaction")
	scripts := flags.StringArray("script", nil, "pgbench script FILE[@WEIGHT] to run instead; --rate then counts transactions")
	for _, name := range []string{"log", "warmup", "hot-row-rate", "hot-row-connections", "slow-interval"} {
		command.MarkFlagsMutuallyExclusive("script", name)
	}

	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if *duration <= 0 {
			return fmt.Errorf("--duration %s must be positive", *duration)
		}
		options.DatabaseURL = getDatabaseURL()
		var result workload.LoadResult
		switch {
		case len(*scripts) > 0:
			result, err = runScripts(command, options, *scripts, *duration)
		case *logPath != "":
			err = logTransactions(*logPath, &options, func() (err error) {
				result, err = workload.RunLoad(command.Context(), options, *warmup, *duration)
				return err
			})
		default:
			result, err = workload.RunLoad(command.Context(), options, *warmup, *duration)
		}
		if err != nil {
			return err
		}
		return printResult(command, result, result.String())
	}
	return command
}

func runScripts(command *cobra.Command, options workload.LoadOptions, scripts []string, duration time.Duration) (workload.LoadResult, error) {
	binaries, err := postgres.FindBinaries()
	if err != nil {
		return workload.LoadResult{}, err
	}
	return workload.RunScripts(command.Context(), workload.ScriptOptions{
		PgbenchPath: binaries.GetPath("pgbench"), DatabaseURL: options.DatabaseURL, Scripts: scripts,
		Rate: options.Rate, ConnectionCount: options.ConnectionCount, Seed: options.Seed, Duration: duration,
	})
}

// logTransactions sets options.OnTransaction to write to path while run runs.
func logTransactions(path string, options *workload.LoadOptions, run func() error) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return fmt.Errorf("create --log: %w", err)
	}
	var mutex sync.Mutex
	buffer := bufio.NewWriterSize(file, 1<<20)
	encoder := json.NewEncoder(buffer)
	options.SelectsTransactionIDs = true
	options.OnTransaction = func(transaction workload.Transaction) {
		mutex.Lock()
		defer mutex.Unlock()
		_ = encoder.Encode(transaction) // Flush returns the first write error.
	}
	return errors.Join(run(), buffer.Flush(), file.Close())
}

func newCalibrateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "calibrate",
		Short: "Find the rate that the database sustains, up to --rate",
		Args:  cobra.NoArgs,
	}
	var options workload.LoadOptions
	getDatabaseURL := addDatabaseFlag(command)
	addLoadFlags(command, &options)
	stepDuration := command.Flags().Duration("step-duration", 15*time.Second, "time to measure each rate")

	command.RunE = func(command *cobra.Command, _ []string) error {
		if *stepDuration <= 0 {
			return fmt.Errorf("--step-duration %s must be positive", *stepDuration)
		}
		options.DatabaseURL = getDatabaseURL()
		calibration, err := workload.Calibrate(command.Context(), options, *stepDuration)
		if err != nil {
			return err
		}
		var text strings.Builder
		for _, step := range calibration.Steps {
			fmt.Fprintf(&text, "target %.0f, achieved %.0f, sustained %t: %s\n", step.TargetRate, step.GetRate(), step.IsSustained(), step.Latency)
		}
		fmt.Fprintf(&text, "Sustained %.0f row writes/s. Measure with --rate %.0f.\n", calibration.SustainedRate, calibration.RecommendedRate)
		return printResult(command, calibration, text.String())
	}
	return command
}

func newMergeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "merge FILE...",
		Short: "Combine the --json results of loads that ran at the same time",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			results := make([]workload.LoadResult, len(paths))
			for index, path := range paths {
				if err := readJSON(path, &results[index]); err != nil {
					return err
				}
				if results[index].TargetRate <= 0 {
					return fmt.Errorf("%s is not the output of `load --json`: it has no target_rate", path)
				}
			}
			merged := workload.MergeLoadResults(results...)
			return printResult(command, merged, merged.String())
		},
	}
}
