package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/interfaces/report"
	"github.com/pgland/pgland/model"
)

const setFlagUsage = "psql variable as NAME=VALUE; repeat it for more"

// submitFunc is [client.Client.Rehearse] or [client.Client.Run].
type submitFunc func(*client.Client, context.Context, client.Submission, client.ProgressFunc) (*model.Proposal, error)

func newSubmitCommand() *cobra.Command {
	return setSubmitFunc(&cobra.Command{
		Use:   "submit FILE",
		Short: "Rehearse a proposal on a branch and print the report",
		Long:  "Rehearse a proposal on a branch and print the report. Nothing is written to the primary's tables.\nFILE - reads standard input.",
	}, (*client.Client).Rehearse)
}

func newRunCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "run FILE",
		Short: "Rehearse a proposal and, if it passes, land it",
		Long:  "Rehearse a proposal and, if it passes, land it. FILE - reads standard input.",
	}
	times := addLandingTimeFlags(command)
	return setSubmitFunc(command, func(api *client.Client, ctx context.Context, submission client.Submission, onProgress client.ProgressFunc) (*model.Proposal, error) {
		submission.LandingTimes = *times
		return api.Run(ctx, submission, onProgress)
	})
}

func setSubmitFunc(command *cobra.Command, submit submitFunc) *cobra.Command {
	idempotencyKey := command.Flags().String("idempotency-key", "", "repeating the command with the same key and file returns the same proposal (default: a new key)")
	afterID := command.Flags().String("after", "", "rehearse on top of the proposal with this ID, and land only after it")
	assignments := command.Flags().StringArray("set", nil, setFlagUsage)
	changeKey := command.Flags().String("change", "", "make the proposal the newest revision of the change with this key; at most one revision lands")
	ticketURL := command.Flags().String("ticket", "", "URL of the ticket or pull request")
	return setClientFunc(command, client.DefaultRetryTimeout, func(command *cobra.Command, api *client.Client, arguments []string) error {
		source, err := loadSource(arguments[0], command.InOrStdin(), *assignments)
		if err != nil {
			return err
		}
		submission := client.Submission{Source: source.script.Text, IdempotencyKey: *idempotencyKey, AfterID: *afterID, ChangeKey: *changeKey, TicketURL: *ticketURL}
		proposal, err := submit(api, command.Context(), submission, newProgressPrinter(command.ErrOrStderr()))
		if failure, ok := errors.AsType[*client.Error](err); ok {
			source.locateErrors(&failure.Problem, !isJSONOutput(command))
		}
		if err != nil {
			return err
		}
		return printOutcome(command, proposal)
	})
}

func newLandCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "land ID",
		Short: "Seal and land a proposal, and wait for its verdict",
		Long:  "Seal and land a proposal, and wait for its verdict.\nIf the proposal already has a verdict, land reports it, so repeating the command is safe.",
	}
	times := addLandingTimeFlags(command)
	return setClientFunc(command, client.DefaultRetryTimeout, func(command *cobra.Command, api *client.Client, arguments []string) error {
		proposal, err := api.LandAt(command.Context(), arguments[0], *times, newProgressPrinter(command.ErrOrStderr()))
		if err != nil {
			return err
		}
		return printOutcome(command, proposal)
	})
}

// newProgressPrinter prints a line whenever the state or progress of a proposal
// changes. Each line has the ID, which the user needs if the command is killed.
func newProgressPrinter(output io.Writer) client.ProgressFunc {
	startedAt, previous := time.Now(), ""
	return func(proposal *model.Proposal) {
		if progress := report.FormatProgress(proposal); progress != previous {
			previous = progress
			fmt.Fprintf(output, "%6.2fs  %s  %s\n", time.Since(startedAt).Seconds(), report.Escape(proposal.ID), progress)
			if proposal.LandRequested && proposal.NeedsApproval() {
				fmt.Fprintf(output, "Reviewers run `pgland approve %s`. It lands once it is approved, even if you interrupt this command.\n", report.Escape(proposal.ID))
			} else if proposal.LandRequested && proposal.Hold != nil {
				fmt.Fprintln(output, "The request stays in force if you interrupt this command.")
			}
		}
	}
}

// printOutcome prints the report, and returns errRefused for a refused proposal.
func printOutcome(command *cobra.Command, proposal *model.Proposal) error {
	if err := printProposal(command, proposal); err != nil {
		return err
	}
	if proposal.State == model.StateRefused {
		return errRefused
	}
	return nil
}

func printProposal(command *cobra.Command, proposal *model.Proposal) error {
	return printResult(command, proposal, func(output io.Writer) { report.WriteProposal(output, proposal) })
}
