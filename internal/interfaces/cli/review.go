package cli

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/interfaces/report"
	"github.com/pgland/pgland/model"
)

const approveDescription = `Approve another principal's rehearsed proposal. Read it first with "pgland show --source ID".

The approval applies to the file and to the counts of its rehearsal, within the file's
drift limit. If the landing has been requested, it starts now.`

func newApproveCommand() *cobra.Command {
	command := &cobra.Command{Use: "approve ID", Short: "Approve another principal's rehearsed proposal", Long: approveDescription}
	reviewHash := command.Flags().String("review-hash", "", "approve only if the proposal has this review hash (default: its current one)")
	return setClientFunc(command, client.DefaultRetryTimeout, func(command *cobra.Command, api *client.Client, arguments []string) error {
		proposal, err := api.GetProposal(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		switch hash := cmp.Or(*reviewHash, proposal.ReviewHash); {
		case hash != "":
			if proposal, err = api.Approve(command.Context(), proposal.ID, hash); err != nil {
				return err
			}
		case proposal.Redacted:
			return &model.Problem{Code: model.ErrorForbidden, Detail: fmt.Sprintf("proposal %s runs as role %q, and your role is not a member of it", proposal.ID, proposal.Role)}
		case proposal.Approval == nil || proposal.State == model.StateRefused:
			return &model.Problem{Code: model.ErrorInvalidState, Detail: fmt.Sprintf("proposal %s cannot be approved: its state is %s, expected rehearsed", proposal.ID, proposal.State)}
		default:
			command.PrintErrln("The proposal was already approved.")
		}
		return printOutcome(command, proposal)
	})
}

func newAuditCommand() *cobra.Command {
	command := &cobra.Command{Use: "audit", Short: "List the audit trail, newest first"}
	var options client.AuditOptions
	command.Flags().StringVar(&options.ProposalID, "proposal", "", "list only the events of the proposal with this ID")
	command.Flags().StringVar(&options.Actor, "actor", "", "list only the actions of this principal")
	command.Flags().IntVar(&options.Limit, "limit", 0, "page size, at most 1000 (default 50)")
	command.Flags().Int64Var(&options.BeforeID, "before", 0, "continue before the event with this ID")
	return setClientFunc(command, inspectionRetryTimeout, func(command *cobra.Command, api *client.Client, _ []string) error {
		page, err := api.ListAuditEvents(command.Context(), options)
		if err != nil {
			return err
		}
		return printResult(command, page, func(output io.Writer) {
			report.WriteAuditEvents(output, page.Events)
			if page.NextBeforeID != 0 {
				command.PrintErrf("For the next page, add --before %d\n", page.NextBeforeID)
			}
		})
	})
}
