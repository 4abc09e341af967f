package report

import (
	"fmt"
	"io"
	"strings"

	"github.com/pgland/pgland/model"
)

// listHoldFields returns the lines about the landing's time in a report's header.
func listHoldFields(proposal *model.Proposal) (fields [][]string) {
	if !proposal.LandingTimes.At.IsZero() {
		fields = append(fields, []string{"Land at", FormatTime(proposal.LandingTimes.At)})
	}
	if !proposal.LandingTimes.Before.IsZero() {
		fields = append(fields, []string{"Land before", FormatTime(proposal.LandingTimes.Before)})
	}
	if proposal.Hold != nil {
		fields = append(fields, []string{"Hold", proposal.Hold.Describe()})
	}
	if proposal.Override != nil {
		fields = append(fields, []string{"Override", fmt.Sprintf("by %s: %s", proposal.Override.Principal, proposal.Override.Reason)})
	}
	return fields
}

// DescribeFreeze returns unescaped text. freeze may be nil.
func DescribeFreeze(freeze *model.Freeze) string {
	if freeze == nil {
		return "none"
	}
	return fmt.Sprintf("by %s since %s: %s", freeze.Principal, FormatTime(freeze.FrozenAt), freeze.Reason)
}

// WriteWindows writes a blank line and a table, unless windows is empty.
func WriteWindows(output io.Writer, windows []model.Window) {
	WriteSection(output, []string{"WINDOW", "TABLES", "DAYS", "HOURS"}, windows, func(window model.Window) []string {
		return []string{window.Name, strings.Join(window.Tables, ", "), strings.Join(window.Days, ", "), window.Start + "-" + window.End + " " + window.TimeZone}
	})
}
