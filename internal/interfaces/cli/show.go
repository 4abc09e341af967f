package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/control/auth"
	"github.com/pgland/pgland/internal/interfaces/report"
	"github.com/pgland/pgland/model"
)

func newShowCommand() *cobra.Command {
	command := &cobra.Command{Use: "show ID", Short: "Print the report of a proposal"}
	showsSource := command.Flags().Bool("source", false, "print the proposal file before the report")
	format := command.Flags().String("format", "text", "text, or markdown for a comment on a pull request")
	showsValues := command.Flags().Bool("values", false, "with --format markdown, include rows, payloads and error details")
	return setClientFunc(command, inspectionRetryTimeout, func(command *cobra.Command, api *client.Client, arguments []string) error {
		isMarkdown := *format == "markdown"
		if !isMarkdown && *format != "text" {
			return &model.Problem{Code: errorUsage, Detail: fmt.Sprintf("--format is %.80q, expected text or markdown", *format)}
		}
		if isMarkdown && isJSONOutput(command) {
			return &model.Problem{Code: errorUsage, Detail: "--format markdown cannot be combined with --json"}
		}
		proposal, err := api.GetProposal(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		return printResult(command, proposal, func(output io.Writer) {
			var text strings.Builder
			if *showsSource && proposal.Source != "" {
				const prefix = "| "
				fmt.Fprint(&text, prefix, report.EscapeLines(proposal.Source, prefix), "\n\n")
			}
			if isMarkdown && !*showsValues {
				proposal = removeValues(proposal)
			}
			report.WriteProposal(&text, proposal)
			if isMarkdown {
				report.WriteMarkdown(output, proposal, text.String())
			} else {
				fmt.Fprint(output, text.String())
			}
		})
	})
}

// removeValues returns what a reader without the proposal's role sees, and the terms of its review.
func removeValues(proposal *model.Proposal) *model.Proposal {
	if proposal.Redacted {
		return proposal
	}
	public := auth.RedactProposal(proposal)
	public.Redacted = false
	public.ValuesOmitted = true
	public.Paused = proposal.Paused
	public.DriftPercent = proposal.DriftPercent
	public.DriftMaxCount = proposal.DriftMaxCount
	public.ReviewHash = proposal.ReviewHash
	if public.Verdict != nil && public.Verdict.Refusal != nil {
		public.Verdict.Refusal.Message = "omitted, because it can contain row values: run `pgland show " + proposal.ID + "`"
		public.Verdict.Refusal.Line = proposal.Verdict.Refusal.Line
	}
	return public
}

func newDiffCommand() *cobra.Command {
	command := &cobra.Command{Use: "diff ID [FILE]", Short: "Compare a proposal's file with its previous revision, or with FILE"}
	assignments := command.Flags().StringArray("set", nil, setFlagUsage)
	return setClientFunc(command, inspectionRetryTimeout, func(command *cobra.Command, api *client.Client, arguments []string) error {
		diff, err := loadDiff(command, api, arguments, *assignments)
		if err != nil {
			return err
		}
		return printResult(command, diff, func(output io.Writer) {
			if diff.Text != "" {
				fmt.Fprintln(output, report.EscapeLines(diff.Text, ""))
			}
		})
	})
}

func loadDiff(command *cobra.Command, api *client.Client, arguments, assignments []string) (*model.RevisionDiff, error) {
	if len(arguments) == 1 {
		return api.GetRevisionDiff(command.Context(), arguments[0])
	}
	source, err := loadSource(arguments[1], command.InOrStdin(), assignments)
	if err != nil {
		return nil, err
	}
	proposal, err := api.GetProposal(command.Context(), arguments[0])
	if err != nil {
		return nil, err
	}
	if proposal.Source == "" {
		return nil, &model.Problem{Code: model.ErrorInvalidState, Detail: "the file of proposal " + proposal.ID + " was removed, or is hidden from your role"}
	}
	return &model.RevisionDiff{PreviousID: proposal.ID, Text: report.FormatDiff(proposal.ID, proposal.Source, source.name, source.script.Text)}, nil
}
