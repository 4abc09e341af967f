package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/report"
)

const forgetDescription = `Remove everything from a finished proposal that can hold row values: its file, rows,
failing rows, keys, effect payloads and error details. It can no longer be undone.

Its title, counts, verdict and audit trail stay, and its effects are never sent again.`

func newForgetCommand() *cobra.Command {
	command := &cobra.Command{Use: "forget ID", Short: "Remove a finished proposal's stored row values and its file", Long: forgetDescription}
	return setClientFunc(command, client.DefaultRetryTimeout, func(command *cobra.Command, api *client.Client, arguments []string) error {
		proposal, err := api.Forget(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		return printResult(command, proposal, func(output io.Writer) {
			fmt.Fprintf(output, "Removed the row values and the file of proposal %s.\n", report.Escape(proposal.ID))
		})
	})
}
