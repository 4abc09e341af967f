package cli

import (
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/interfaces/report"
)

const rowPageSize = 10_000

const rowsDescription = `Print every row that a proposal wrote, before and after: those of its landing if it has
landed, and otherwise those of its rehearsal. --csv and --json have long values in full.`

func newRowsCommand() *cobra.Command {
	command := &cobra.Command{Use: "rows ID", Short: "Print every row that a proposal wrote, before and after", Long: rowsDescription}
	var filter client.RowFilter
	command.Flags().StringVar(&filter.Table, "table", "", "print only the rows of this table")
	command.Flags().StringVar(&filter.Key, "key", "", "print only the row with this key, such as 4, id=4 or a=1,b=x")
	isCSV := command.Flags().Bool("csv", false, "print a CSV file that is safe to open in a spreadsheet")
	return setClientFunc(command, inspectionRetryTimeout, func(command *cobra.Command, api *client.Client, arguments []string) error {
		if *isCSV && isJSONOutput(command) {
			return newUsageError("--csv and --json cannot be combined")
		}
		options := client.RowOptions{RowFilter: filter, Limit: 1}
		rows, err := api.ListRows(command.Context(), arguments[0], options)
		if err != nil {
			return err
		}
		for _, table := range rows.HiddenTables {
			command.PrintErrf("The rows of %s are left out, because your role cannot read all of them.\n", report.Escape(table))
		}
		for table, columns := range rows.HiddenColumns {
			command.PrintErrf("%s: %s\n", report.Escape(table), report.DescribeHiddenColumns(columns))
		}
		if *isCSV {
			return printRowsCSV(command, api, arguments[0], filter)
		}
		for rows.NextCursor != "" {
			page, err := api.ListRows(command.Context(), arguments[0], client.RowOptions{RowFilter: filter, Limit: rowPageSize, Cursor: rows.NextCursor})
			if err != nil {
				return err
			}
			rows.Rows = append(rows.Rows, page.Rows...)
			rows.NextCursor = page.NextCursor
			for table, columns := range page.Columns {
				rows.AddColumns(table, columns)
			}
		}
		return printResult(command, rows, func(output io.Writer) { report.WriteRowPage(output, rows) })
	})
}

// printRowsCSV escapes control characters only for a terminal, so that a file has the exact values.
func printRowsCSV(command *cobra.Command, api *client.Client, id string, filter client.RowFilter) error {
	file, err := api.ExportRows(command.Context(), id, filter)
	if err != nil {
		return err
	}
	if output, err := os.Stdout.Stat(); err == nil && output.Mode()&os.ModeCharDevice != 0 {
		file = []byte(report.EscapeLines(string(file), "") + "\n")
	}
	_, err = command.OutOrStdout().Write(file)
	return err
}

const undoDescription = `Print a proposal file that reverts a landing. Submit it like any other:

  pgland undo ID | pgland submit -

It runs the inverse of the proposal's own writes, and triggers fire. It is refused, with
the rows, if one of those values has changed since or the triggers' writes do not cancel.
A landing can be undone once. Effects are not reverted.`

func newUndoCommand() *cobra.Command {
	command := &cobra.Command{Use: "undo ID", Short: "Print a proposal file that reverts a landing", Long: undoDescription}
	return setClientFunc(command, inspectionRetryTimeout, func(command *cobra.Command, api *client.Client, arguments []string) error {
		file, err := api.GetUndo(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		for _, note := range file.Notes {
			command.PrintErrln(report.Escape(note))
		}
		if isJSONOutput(command) {
			return writeJSON(command.OutOrStdout(), file)
		}
		// A truncated file would lack its checks, so a failed write is an error.
		_, err = io.WriteString(command.OutOrStdout(), file.Source)
		return err
	})
}

const forgetDescription = `Remove everything from a finished proposal that can hold row values: its file, rows,
failing rows, keys, effect payloads and error details. It can no longer be undone.

Its title, counts, verdict and audit trail stay, and its effects are never sent again.`

func newForgetCommand() *cobra.Command {
	command := &cobra.Command{Use: "forget ID", Short: "Remove a finished proposal's stored row values and its file", Long: forgetDescription}
	return setClientFunc(command, client.DefaultRetryTimeout, func(command *cobra.Command, api *client.Client, arguments []string) error {
		proposal, err := api.Forget(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		return printResult(command, proposal, func(output io.Writer) {
			fmt.Fprintf(output, "Removed the row values and the file of proposal %s.\n", report.Escape(proposal.ID))
		})
	})
}
