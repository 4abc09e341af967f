package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/pgland/pgland/model"
)

// StoredRowsRule says when pgland stores every written row.
var StoredRowsRule = fmt.Sprintf("Rows are stored up to %s writes and %d MiB.",
	humanize.Comma(model.MaxStoredWrites), model.MaxStoredRowBytes>>20)

const wideRowRule = "The old and new version of a written row exceed 4 MiB."

func listUndoFields(proposal *model.Proposal) (fields [][]string) {
	if proposal.RevertsID != "" {
		fields = append(fields, []string{"Undoes", proposal.RevertsID})
	}
	if proposal.RevertedByID != "" {
		fields = append(fields, []string{"Undone by", proposal.RevertedByID})
	}
	if proposal.Series != nil && proposal.Series.RevertedPartCount > 0 {
		fields = append(fields, []string{"Undone", formatQuantity(int64(proposal.Series.RevertedPartCount), "part") + ", which the counts still include"})
	}
	return fields
}

// writeUndoWarning warns if the proposal cannot be undone after its landing.
func writeUndoWarning(output io.Writer, proposal *model.Proposal) {
	switch {
	case proposal.IsErasure && proposal.State != model.StateRefused:
		fmt.Fprintln(output, "\nAn erasure has no undo: its file and rows are removed after the landing.")
	case proposal.IsMigration() || proposal.Strategy == model.StrategySchema:
		fmt.Fprintln(output, "\nNo undo reverts a schema step. A migration's data change can be undone by the ID of its part.")
	case proposal.Series != nil:
		fmt.Fprintln(output, "\nA series can be undone only part by part.")
	case proposal.Verdict != nil && proposal.Verdict.Refusal == nil && proposal.Verdict.Result != nil && !proposal.Verdict.Result.HasAllRows:
		rule := StoredRowsRule
		if proposal.Rehearsal != nil && proposal.Rehearsal.Result.HasWideRow {
			rule = wideRowRule
		}
		fmt.Fprintln(output, "\nThis landing cannot be undone.", rule)
	case proposal.Verdict == nil && proposal.Rehearsal != nil && !proposal.Rehearsal.Result.HasAllRows:
		fmt.Fprintln(output, "\nWARNING: no undo will be possible.", StoredRowsRule)
	case proposal.Verdict == nil && proposal.Rehearsal != nil && proposal.Rehearsal.Result.HasWideRow:
		fmt.Fprintln(output, "\nWARNING: no undo will be possible.", wideRowRule)
	case proposal.Rehearsal != nil && !proposal.Redacted && !proposal.ValuesRemoved && !proposal.ValuesOmitted && proposal.State != model.StateRefused:
		writeHiddenTableWarnings(output, proposal.Rehearsal.Result.Tables)
	}
}

// writeHiddenTableWarnings names the tables that the viewer cannot read in full.
func writeHiddenTableWarnings(output io.Writer, tables []model.TableResult) {
	for _, table := range tables {
		if len(table.Samples) == 0 || len(table.HiddenColumns) > 0 {
			fmt.Fprintf(output, "\nYour role cannot read all of %s. Unless only triggers write it, an undo needs a role that can.\n", Escape(table.Table))
		}
	}
}

// DescribeHiddenColumns returns the notice for columns that a viewer cannot read.
func DescribeHiddenColumns(columns []string) string {
	return "Hidden from your role: " + Escape(strings.Join(columns, ", "))
}

// WriteRowPage writes the row writes of page, table by table.
func WriteRowPage(output io.Writer, page *model.RowPage) {
	changesByTable := map[string][]model.RowChange{}
	for _, row := range page.Rows {
		changesByTable[row.Table] = append(changesByTable[row.Table], row.RowChange)
	}
	fmt.Fprintf(output, "%s of the %s\n", formatQuantity(int64(len(page.Rows)), "row write"), Escape(string(page.Stage)))
	for _, table := range slices.Sorted(maps.Keys(changesByTable)) {
		fmt.Fprintf(output, "\n%s\n", Escape(table))
		writeSamples(output, "  ", page.Columns[table], changesByTable[table])
	}
}
