package report

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/pgland/pgland/model"
)

// maxPayloadWidth is the width at which an effect's payload is truncated.
const maxPayloadWidth = 200

// resultHeadings says where a result comes from and what became of it.
type resultHeadings struct{ rows, effects string }

// writeResult writes the rows, checks and effects of one execution. If baseline
// is not nil, row and effect counts that differ from it are marked.
func writeResult(output io.Writer, headings resultHeadings, result, baseline *model.Result) {
	if result.DurationMilliseconds > 0 { // A staged change has no single duration.
		headings.rows += " (" + formatMilliseconds(result.DurationMilliseconds) + ")"
	}
	fmt.Fprintf(output, "\n%s\n", headings.rows)
	writeRowCounts(output, result, baseline)
	for _, table := range result.Tables {
		if len(table.Samples) == 0 {
			continue
		}
		fmt.Fprintf(output, "\n  %s", Escape(table.Table))
		if writeCount := table.Inserted + table.Updated + table.Deleted; writeCount > int64(len(table.Samples)) {
			fmt.Fprintf(output, ", %d of %s", len(table.Samples), formatQuantity(writeCount, "row write"))
		}
		fmt.Fprintln(output)
		writeSamples(output, "    ", table.Columns, table.Samples)
		if len(table.HiddenColumns) > 0 {
			fmt.Fprintf(output, "    %s\n", DescribeHiddenColumns(table.HiddenColumns))
		}
	}
	if len(result.Objects) > 0 || result.MayNotify {
		fmt.Fprint(output, "\nOther changes, which no undo reverts\n")
	}
	for _, change := range result.Objects {
		fmt.Fprintf(output, "  The proposal %s.\n", Escape(change.Describe()))
	}
	if result.MayNotify {
		fmt.Fprintln(output, "  The proposal can send notifications, by NOTIFY, a logical message or code that is not analyzed.")
	}
	writeChecks(output, result.Checks)
	writeEffects(output, headings.effects, result, baseline)
	if result.HiddenRowsCause != "" {
		fmt.Fprintf(output, "\n%s\n", Escape(result.HiddenRowsCause))
	}
	if len(result.Notes) > 0 {
		fmt.Fprint(output, "\nIgnored or translated\n")
	}
	for _, note := range result.Notes {
		fmt.Fprintf(output, "  line %d: %s\n", note.Line, Escape(note.Message))
	}
}

func writeRowCounts(output io.Writer, result, baseline *model.Result) {
	if baseline == nil {
		baseline = result
	}
	tables := slices.Clone(result.Tables)
	for _, rehearsed := range baseline.Tables {
		if findTable(result, rehearsed.Table).Table == "" {
			tables = append(tables, model.TableResult{Table: rehearsed.Table})
		}
	}
	if len(tables) == 0 {
		fmt.Fprintln(output, "  The change wrote no rows.")
		return
	}
	rows := [][]string{{"table", "inserted", "updated", "deleted"}}
	for _, table := range tables {
		rehearsed := findTable(baseline, table.Table)
		rows = append(rows, []string{
			table.Table,
			formatDrift(table.Inserted, rehearsed.Inserted),
			formatDrift(table.Updated, rehearsed.Updated),
			formatDrift(table.Deleted, rehearsed.Deleted),
		})
	}
	WriteTable(output, "  ", rows)
}

// findTable returns the counts of a table, which are zero if result lacks it.
func findTable(result *model.Result, name string) model.TableResult {
	for _, table := range result.Tables {
		if table.Table == name {
			return table
		}
	}
	return model.TableResult{}
}

func formatDrift(count, rehearsedCount int64) string {
	if count == rehearsedCount {
		return humanize.Comma(count)
	}
	return fmt.Sprintf("%s (rehearsed %s)", humanize.Comma(count), humanize.Comma(rehearsedCount))
}

func writeChecks(output io.Writer, checks []model.CheckResult) {
	if len(checks) > 0 {
		fmt.Fprintln(output, "\nChecks")
	}
	for _, check := range checks {
		if check.Passed {
			fmt.Fprintf(output, "  passed  %s\n", Escape(check.Name))
			continue
		}
		fmt.Fprintf(output, "  FAILED  %s\n", Escape(check.Name))
		writeFailingRows(output, "    ", check)
	}
}

func writeEffects(output io.Writer, heading string, result, baseline *model.Result) {
	if len(result.Effects) > 0 {
		fmt.Fprintf(output, "\n%s\n", heading)
	}
	for _, effects := range result.Effects {
		rehearsedCount := effects.Count
		if baseline != nil {
			rehearsedCount = countEffects(baseline, effects.Destination)
		}
		fmt.Fprintf(output, "  %s: %s", Escape(effects.Destination), formatDrift(effects.Count, rehearsedCount))
		if effects.ReusedCount > 0 {
			fmt.Fprintf(output, ", of which %s released by an earlier proposal and not sent again", humanize.Comma(effects.ReusedCount))
		}
		fmt.Fprintln(output)
		if effects.ConflictCount > 0 {
			fmt.Fprintf(output, "    WARNING: an earlier proposal released %s with another payload.\n", formatQuantity(effects.ConflictCount, "idempotency key"))
			fmt.Fprintln(output, "    The landing is refused (effect_conflict) if it produces such a key too.")
		}
		var rows [][]string
		for _, effect := range effects.Samples {
			rows = append(rows, []string{truncateText(effect.IdempotencyKey, maxValueWidth), formatPayload(effect.Payload)})
		}
		WriteTable(output, "    ", rows)
		if omittedCount := effects.Count - int64(len(rows)); len(rows) > 0 && omittedCount > 0 {
			fmt.Fprintf(output, "    and %s more\n", humanize.Comma(omittedCount))
		}
	}
}

func countEffects(result *model.Result, destination string) int64 {
	for _, effects := range result.Effects {
		if effects.Destination == destination {
			return effects.Count
		}
	}
	return 0
}

func formatPayload(payload json.RawMessage) string {
	var compact bytes.Buffer
	if json.Compact(&compact, payload) == nil {
		payload = compact.Bytes()
	}
	return truncateText(string(payload), maxPayloadWidth)
}
