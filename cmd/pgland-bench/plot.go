package main

import (
	"github.com/spf13/cobra"

	"github.com/pgland/pgland/internal/testing/bench"
	"github.com/pgland/pgland/internal/testing/bench/chart"
)

func newPlotCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "plot FILE",
		Short: "Print the JSON report of a run as an SVG image",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			var report bench.Report
			if err := readJSON(paths[0], &report); err != nil {
				return err
			}
			return chart.WriteSVG(command.OutOrStdout(), &report)
		},
	}
}
