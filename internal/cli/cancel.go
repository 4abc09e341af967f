package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/report"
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
		err = printResult(command, proposal, func(output io.Writer) {
			if proposal.Reason == model.ReasonCancelled {
				fmt.Fprintf(output, "Cancelled proposal %s. Nothing was written and no effect was sent.\n", report.Escape(proposal.ID))
			} else if proposal.State == model.StateRefused {
				fmt.Fprintf(output, "Proposal %s was already refused (%s).\n", report.Escape(proposal.ID), report.Escape(string(proposal.Reason)))
			}
		})
		if err == nil && proposal.State != model.StateRefused {
			err = &model.Problem{Code: model.ErrorInvalidState, Detail: fmt.Sprintf("proposal %s cannot be cancelled: its state is %s", proposal.ID, proposal.State)}
		}
		return err
	})
}
