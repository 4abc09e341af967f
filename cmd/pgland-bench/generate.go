package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pgland/pgland/internal/testing/workload"
)

func newGenerateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "generate DIRECTORY",
		Short: "Write proposal files for the dataset and print their labels",
		Args:  cobra.ExactArgs(1),
	}
	var options workload.GeneratorOptions
	getDatabaseURL := addDatabaseFlag(command)
	count := command.Flags().Int("count", 20, "minimum number of proposals")
	command.Flags().Uint64Var(&options.Seed, "seed", 1, "seed of the proposals; use each once on a database")
	command.Flags().StringSliceVar(&options.Kinds, "kinds", nil, "kinds of proposal (default every small and medium kind)")

	command.RunE = func(command *cobra.Command, arguments []string) error {
		layout, err := workload.ReadLayout(command.Context(), getDatabaseURL())
		if err != nil {
			return err
		}
		generator, err := workload.NewGenerator(layout, options)
		if err != nil {
			return err
		}
		if err := os.MkdirAll(arguments[0], 0o750); err != nil {
			return err
		}
		var proposals []workload.Proposal
		for len(proposals) < *count {
			proposals = append(proposals, generator.GenerateNext()...)
		}
		var text strings.Builder
		for _, proposal := range proposals {
			path := filepath.Join(arguments[0], proposal.Name+".sql")
			if err := os.WriteFile(path, []byte(proposal.FormatSource()), 0o600); err != nil {
				return err
			}
			fmt.Fprintf(&text, "%s\t%s\t%s\t%s\n", path, proposal.Class, proposal.Expected, proposal.Reason)
		}
		return printResult(command, map[string]any{"proposals": proposals}, text.String())
	}
	return command
}
