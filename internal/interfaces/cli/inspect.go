package cli

import (
	"io"

	"github.com/spf13/cobra"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/interfaces/report"
	"github.com/pgland/pgland/model"
)

func newListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List proposals, newest first"}
	var options client.ListOptions
	states := command.Flags().StringSlice("state", nil, "list only these states: queued, rehearsing, rehearsed, sealing, landing, landed, refused")
	command.Flags().StringVar(&options.Title, "title", "", "list only proposals whose title contains this text")
	command.Flags().StringVar(&options.Submitter, "submitter", "", "list only this principal's proposals")
	command.Flags().StringVar(&options.Table, "table", "", "list only proposals whose rehearsal wrote this table")
	command.Flags().StringVar(&options.SeriesID, "series", "", "list the parts of the series with this ID")
	command.Flags().StringVar(&options.ChangeKey, "change", "", "list the revisions of the change with this key")
	command.Flags().BoolVar(&options.NeedsApproval, "needs-approval", false, "list only proposals that need a person's approval")
	command.Flags().IntVar(&options.Limit, "limit", 0, "page size, at most 1000 (default 50)")
	command.Flags().StringVar(&options.Cursor, "cursor", "", "continue after the page that printed this cursor")
	return setClientFunc(command, inspectionRetryTimeout, func(command *cobra.Command, api *client.Client, _ []string) error {
		for _, state := range *states {
			options.States = append(options.States, model.State(state))
		}
		page, err := api.ListProposals(command.Context(), options)
		if err != nil {
			return err
		}
		return printResult(command, page, func(output io.Writer) {
			report.WriteProposalList(output, page.Proposals)
			if page.NextCursor != "" {
				command.PrintErrf("For the next page, add --cursor %s\n", report.Escape(page.NextCursor))
			}
		})
	})
}

func newStatusCommand() *cobra.Command {
	return setClientFunc(&cobra.Command{
		Use:   "status",
		Short: "Print the state of the database nodes, servers, branch hosts and queues",
	}, inspectionRetryTimeout, func(command *cobra.Command, api *client.Client, _ []string) error {
		status, err := api.GetStatus(command.Context())
		if err != nil {
			return err
		}
		return printResult(command, status, func(output io.Writer) { report.WriteStatus(output, status) })
	})
}
