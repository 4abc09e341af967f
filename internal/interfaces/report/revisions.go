package report

import (
	"fmt"
	"io"
	"strings"

	"github.com/rogpeppe/go-internal/diff"

	"github.com/pgland/pgland/model"
)

// FormatDiff returns a unified diff of two files, or "" if they are equal. It is not escaped.
func FormatDiff(oldName, oldSource, newName, newSource string) string {
	// A CR alone also ends a line comment, so the text after it must not appear inside one. Doubling it keeps it distinct from CR LF.
	lineEndings := strings.NewReplacer("\r\n", "\r\n", "\r", "\r\r\n")
	return string(diff.Diff(oldName, []byte(lineEndings.Replace(oldSource)), newName, []byte(lineEndings.Replace(newSource))))
}

// listReferenceFields returns the lines about the change and the ticket in a report's header.
func listReferenceFields(proposal *model.Proposal) (fields [][]string) {
	if revision := proposal.Revision; revision != nil {
		text := fmt.Sprintf("%s, revision %d", revision.ChangeKey, revision.Number)
		if revision.PreviousID != "" {
			text += ", replaces " + revision.PreviousID
		}
		if revision.NextID != "" {
			text += ", replaced by " + revision.NextID
		}
		fields = append(fields, []string{"Change", text})
	}
	if proposal.TicketURL != "" {
		fields = append(fields, []string{"Ticket", proposal.TicketURL})
	}
	return fields
}

func writeDuplicates(output io.Writer, duplicates []model.Duplicate) {
	if len(duplicates) == 0 {
		return
	}
	fmt.Fprintln(output, "\nWARNING: other proposals have the same file, and each that lands applies it again.")
	for _, duplicate := range duplicates {
		state := "is open"
		if duplicate.HasLanded {
			state = "has landed"
		}
		fmt.Fprintf(output, "  %s %s\n", Escape(duplicate.ID), state)
	}
}
