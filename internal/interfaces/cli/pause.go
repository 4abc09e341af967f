package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/interfaces/report"
	"github.com/pgland/pgland/model"
)

func newPauseCommand() *cobra.Command {
	return newPauseStateCommand(&cobra.Command{Use: "pause ID", Short: "Suspend a series or a shadow landing"}, (*client.Client).Pause, "paused")
}

func newResumeCommand() *cobra.Command {
	return newPauseStateCommand(&cobra.Command{Use: "resume ID", Short: "Continue a paused series or shadow landing"}, (*client.Client).Resume, "not paused")
}

func newPauseStateCommand(base *cobra.Command, setState func(*client.Client, context.Context, string) (*model.Proposal, error), description string) *cobra.Command {
	return setClientFunc(base, client.DefaultRetryTimeout, func(command *cobra.Command, api *client.Client, arguments []string) error {
		proposal, err := setState(api, command.Context(), arguments[0])
		if err != nil {
			return err
		}
		return printResult(command, proposal, func(output io.Writer) {
			fmt.Fprintf(output, "Proposal %s is %s. Its state is %s.\n", report.Escape(proposal.ID), description, report.Escape(string(proposal.State)))
		})
	})
}
