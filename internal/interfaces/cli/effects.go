package cli

import (
	"io"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/interfaces/report"
	"github.com/pgland/pgland/model"
)

const resolveDescription = `Decide about an effect that is in_doubt or failed.

  delivered  records it as delivered, without sending it
  resend     sends it again, which duplicates it if it did arrive`

func newEffectsCommand() *cobra.Command {
	command := &cobra.Command{Use: "effects", Short: "List the effects of landed proposals, and resolve those in doubt"}
	command.AddCommand(newEffectsListCommand(), newEffectsResolveCommand())
	return command
}

func newEffectsListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the effects of landed proposals, oldest first"}
	var options client.DeliveryOptions
	command.Flags().StringVar(&options.ProposalID, "proposal", "", "list only the effects of the proposal with this ID")
	command.Flags().StringVar((*string)(&options.State), "state", "", "list only this state: pending, delivered, in_doubt or failed")
	command.Flags().IntVar(&options.Limit, "limit", 0, "page size, at most 200 (default 50)")
	command.Flags().Int64Var(&options.AfterID, "after", 0, "continue after the effect with this ID")
	return setClientFunc(command, inspectionRetryTimeout, func(command *cobra.Command, api *client.Client, _ []string) error {
		page, err := api.ListDeliveries(command.Context(), options)
		if err != nil {
			return err
		}
		return printResult(command, page, func(output io.Writer) {
			report.WriteDeliveries(output, page.Deliveries)
			if page.NextAfterID != 0 {
				command.PrintErrf("For the next page, add --after %d\n", page.NextAfterID)
			}
		})
	})
}

func newEffectsResolveCommand() *cobra.Command {
	return setClientFunc(&cobra.Command{
		Use:   "resolve ID delivered|resend",
		Short: "Decide about an effect that is in_doubt or failed",
		Long:  resolveDescription,
	}, inspectionRetryTimeout, func(command *cobra.Command, api *client.Client, arguments []string) error {
		id, err := strconv.ParseInt(arguments[0], 10, 64)
		if err != nil {
			return newUsageError("ID is %q, expected a number from `pgland effects list`", arguments[0])
		}
		delivery, err := api.GetDelivery(command.Context(), id)
		if err != nil {
			return err
		}
		if delivery, err = api.ResolveDelivery(command.Context(), delivery, model.Resolution(arguments[1])); err != nil {
			return err
		}
		return printResult(command, delivery, func(output io.Writer) { report.WriteDeliveries(output, []model.Delivery{*delivery}) })
	})
}
