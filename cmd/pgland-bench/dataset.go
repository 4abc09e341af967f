package main

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/pgland/pgland/internal/testing/workload"
)

const maxDatasetBytes = 1 << 40

func newDatasetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "dataset",
		Short: "Create the payments dataset",
		Long:  "Create the payments tables and fill them. Run `pgland init` afterwards to enrol them.",
		Args:  cobra.NoArgs,
	}
	var options workload.DatasetOptions
	getDatabaseURL := addDatabaseFlag(command)
	size := command.Flags().String("size", "100MB", "size with indexes, from 3MB to 1TB")
	command.Flags().Int64Var(&options.Seed, "seed", 1, "seed of every value")
	command.Flags().IntVar(&options.Parallelism, "parallelism", workload.DefaultParallelism, "number of sessions")
	command.Flags().BoolVar(&options.Replace, "replace", false, "drop an earlier dataset first")

	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if options.AccountCount, err = parseAccountCount(*size); err != nil {
			return err
		}
		options.Logger = newLogger(command)
		startTime := time.Now()
		layout, err := workload.CreateDataset(command.Context(), getDatabaseURL(), options)
		if err != nil {
			return err
		}
		return printResult(command, layout, fmt.Sprintf("Created %s accounts in %.1f s.\n", humanize.Comma(layout.AccountCount), time.Since(startTime).Seconds()))
	}
	return command
}

// parseAccountCount converts a dataset size such as "50GB".
func parseAccountCount(size string) (int64, error) {
	byteCount, err := humanize.ParseBytes(size)
	if err != nil || byteCount > maxDatasetBytes || byteCount/workload.BytesPerAccount < workload.MinAccountCount {
		return 0, fmt.Errorf("--size %q must be a size from 3MB to 1TB", size)
	}
	return int64(byteCount / workload.BytesPerAccount), nil
}
