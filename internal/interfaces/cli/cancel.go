package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/interfaces/report"
	"github.com/pgland/pgland/model"
)

func newCancelCommand() *cobra.Command {
	return setClientFunc(&cobra.Command{
		Use:   "cancel ID",
		Short: "Refuse an open proposal, so that it never lands",
	}, client.DefaultRetryTimeout, func(command *cobra.Command, api *client.Client, arguments []string) error {
		proposal, err := api.Cancel(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		return printRequestedRefusal(command, proposal, model.ReasonCancelled, "Cancelled")
	})
}

func newRejectCommand() *cobra.Command {
	command := &cobra.Command{Use: "reject ID", Short: "Refuse an open proposal as its reviewer"}
	reason := command.Flags().String("reason", "", "why, for the author (required)")
	return setClientFunc(command, client.DefaultRetryTimeout, func(command *cobra.Command, api *client.Client, arguments []string) error {
		if strings.TrimSpace(*reason) == "" {
			return newUsageError("--reason is required")
		}
		proposal, err := api.Reject(command.Context(), arguments[0], *reason)
		if err != nil {
			return err
		}
		return printRequestedRefusal(command, proposal, model.ReasonRejected, "Rejected")
	})
}

// printRequestedRefusal returns an error if proposal landed before it could be refused with reason.
func printRequestedRefusal(command *cobra.Command, proposal *model.Proposal, reason model.Reason, verb string) error {
	err := printResult(command, proposal, func(output io.Writer) {
		if proposal.Reason == reason {
			fmt.Fprintf(output, "%s proposal %s. %s\n", verb, report.Escape(proposal.ID), report.DescribeRefusedWrites(proposal))
		} else if proposal.State == model.StateRefused {
			fmt.Fprintf(output, "Proposal %s was already refused (%s).\n", report.Escape(proposal.ID), report.Escape(string(proposal.Reason)))
		}
	})
	if err == nil && proposal.State != model.StateRefused {
		err = &model.Problem{Code: model.ErrorInvalidState, Detail: fmt.Sprintf("proposal %s cannot be %s: its state is %s", proposal.ID, reason, proposal.State)}
	}
	return err
}
