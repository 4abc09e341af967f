package cli

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/pgland/pgland/internal/cluster/doctor"
	"github.com/pgland/pgland/internal/interfaces/report"
)

func newDoctorCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "doctor",
		Short: "Check the settings of DATABASE_URL, and say how to correct them",
		Long:  "Check the settings of DATABASE_URL, and say how to correct them.\nIt changes nothing, and exits with 1 if a finding is an error.",
		RunE: func(command *cobra.Command, _ []string) error {
			url, err := getDatabaseURL()
			if err != nil {
				return err
			}
			findings, err := doctor.Run(command.Context(), url)
			if err != nil {
				return err
			}
			hasErrors := doctor.HasErrors(findings)
			err = printResult(command, map[string]any{"ok": !hasErrors, "findings": findings}, func(output io.Writer) { writeFindings(output, findings) })
			if err == nil && hasErrors {
				err = errors.New("the database is not ready for pgland: correct the findings of level error")
			}
			return err
		},
	}
}

func writeFindings(output io.Writer, findings []doctor.Finding) {
	const indent = "         "
	for _, finding := range findings {
		fmt.Fprintf(output, "%-*s%s: %s\n", len(indent), finding.Level, finding.Check, report.EscapeLines(finding.Message, indent))
		if finding.Fix != "" {
			fmt.Fprintf(output, "%sfix: %s\n", indent, report.EscapeLines(finding.Fix, indent))
		}
	}
}
