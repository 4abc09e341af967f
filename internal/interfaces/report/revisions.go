package report

import (
	"fmt"
	"io"

	"github.com/pgland/pgland/model"
)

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
