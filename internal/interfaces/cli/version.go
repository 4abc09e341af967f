package cli

import (
	"fmt"
	"io"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/pgland/pgland/internal/base/version"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version of this binary",
		RunE: func(command *cobra.Command, _ []string) error {
			result := map[string]string{"version": version.GetVersion(), "go_version": runtime.Version()}
			return printResult(command, result, func(output io.Writer) {
				fmt.Fprintf(output, "pgland %s (%s)\n", version.GetVersion(), runtime.Version())
			})
		},
	}
}
