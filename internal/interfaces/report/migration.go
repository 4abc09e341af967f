package report

import (
	"fmt"
	"io"
	"strconv"

	"github.com/pgland/pgland/model"
)

// writeMigrationParts lists a migration's parts with their states, and the SQL of its schema steps.
func writeMigrationParts(output io.Writer, proposal *model.Proposal) {
	if !proposal.IsMigration() || proposal.Rehearsal == nil || len(proposal.Rehearsal.MigrationParts) == 0 {
		return
	}
	fmt.Fprintln(output, "\nParts, each in its own transaction")
	parts := proposal.Rehearsal.MigrationParts
	rows := make([][]string, len(parts))
	for index, part := range parts {
		state := "not landed"
		switch {
		case part.IsRefused:
			state = "refused in the rehearsal"
		case index < proposal.Series.LandedPartCount:
			state = "landed"
		case index+1 == proposal.Series.RefusedPartNumber:
			state = "refused"
		}
		rows[index] = []string{strconv.Itoa(index + 1), state, fmt.Sprintf("line %d", part.Line), part.Description}
	}
	const indent = "       "
	for index, line := range formatTable(rows) {
		fmt.Fprintln(output, "  "+line)
		for _, sql := range parts[index].Statements {
			fmt.Fprintln(output, indent+EscapeLines(sql, indent))
		}
	}
}

func describeLandedMigrationParts(proposal *model.Proposal) string {
	parts := "part 1 has landed, and stays"
	if count := proposal.Series.LandedPartCount; count > 1 {
		parts = fmt.Sprintf("parts 1 to %d have landed, and stay", count)
	}
	return Escape(fmt.Sprintf("A migration is NOT ATOMIC: %s. To list the parts: pgland list --series %s", parts, proposal.ID))
}

// getSeriesNoun returns the word for a proposal that lands in parts.
func getSeriesNoun(proposal *model.Proposal) string {
	if proposal.IsMigration() {
		return "migration"
	}
	return "series"
}
