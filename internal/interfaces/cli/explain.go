package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pgland/pgland/docs"
)

func newExplainCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "explain REASON",
		Short: "Print the causes and remedies of a refusal's reason",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			var reasons []string
			for _, section := range strings.Split(docs.Refusals, "\n## ")[1:] {
				reason, text, _ := strings.Cut(section, "\n")
				if reason == arguments[0] {
					text = strings.TrimSpace(text)
					return printResult(command, map[string]string{"reason": reason, "text": text}, func(output io.Writer) { fmt.Fprintln(output, text) })
				}
				reasons = append(reasons, reason)
			}
			return newUsageError("the reason is %q, expected one of %s", arguments[0], strings.Join(reasons, ", "))
		},
	}
}
