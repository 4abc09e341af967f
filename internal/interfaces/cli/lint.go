package cli

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/pgland/pgland/internal/interfaces/report"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/model"
)

// lintResult describes a valid file.
type lintResult struct {
	// SchemaStatementCount is 0 unless the file is a migration.
	SchemaStatementCount int                 `json:"schema_statement_count,omitempty"`
	StatementCount       int                 `json:"statement_count"`
	CheckCount           int                 `json:"check_count"`
	EffectCount          int                 `json:"effect_count"`
	Notes                []model.LineMessage `json:"notes,omitempty"`
}

func newLintCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "lint FILE",
		Short: "Check the syntax and the directives of a proposal file, without a server",
		Long:  "Check the syntax and the directives of a proposal file, without a server. FILE - reads standard input.\nOnly `submit` checks tables, columns, privileges and effect destinations.",
	}
	assignments := command.Flags().StringArray("set", nil, setFlagUsage)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		source, err := loadSource(arguments[0], command.InOrStdin(), *assignments)
		if err != nil {
			return err
		}
		file, err := proposal.Parse([]byte(source.script.Text))
		if fileError, ok := errors.AsType[*proposal.Error](err); ok {
			problem := fileError.ToProblem()
			source.locateErrors(&problem, !isJSONOutput(command))
			return &problem
		} else if err != nil {
			return err
		}
		result := lintResult{StatementCount: len(file.Statements), CheckCount: len(file.Checks), EffectCount: len(file.Effects)}
		if file.Migration != nil {
			result.SchemaStatementCount = file.Migration.CountSchemaStatements()
		}
		for _, note := range file.Notes {
			note.Line, note.Message = source.locateError(note.Line, note.Message, false)
			result.Notes = append(result.Notes, note)
		}
		return printResult(command, result, func(output io.Writer) {
			for _, note := range result.Notes {
				fmt.Fprintln(output, report.Escape(note.Message))
			}
			fmt.Fprintf(output, "%s is valid. Statements: %d, checks: %d, effects: %d.\n", report.Escape(source.name), result.StatementCount, result.CheckCount, result.EffectCount)
			if file.Migration != nil {
				fmt.Fprintf(output, "It is a migration, which is NOT ATOMIC. Schema statements: %d.\n", result.SchemaStatementCount)
			}
		})
	}
	return command
}
