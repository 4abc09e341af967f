package report

import (
	"fmt"
	"io"

	"github.com/dustin/go-humanize"

	"github.com/pgland/pgland/model"
)

// listSeriesFields returns the lines about a proposal's predecessor or series in a report's header.
func listSeriesFields(proposal *model.Proposal) [][]string {
	switch {
	case proposal.Part != nil:
		return [][]string{{"Part", fmt.Sprintf("%d of series %s, which is NOT ATOMIC", proposal.Part.Number, proposal.Part.SeriesID)}}
	case proposal.AfterID == "":
		return nil
	case proposal.Rehearsal != nil && len(proposal.Rehearsal.AppliedProposalIDs) > 0:
		return [][]string{{"After", proposal.AfterID + ", whose change was executed on the branch first"}}
	}
	return [][]string{{"After", proposal.AfterID}}
}

func describeStrategy(proposal *model.Proposal) string {
	switch {
	case proposal.IsMigration():
		return "migration, NOT ATOMIC: each schema step and the data change commit separately, and stay if a later part is refused"
	case proposal.Series != nil:
		return "series, NOT ATOMIC: each range of keys commits separately, and stays if a later one is refused"
	case proposal.State.IsFinal() || proposal.Strategy == model.StrategySchema:
		return string(proposal.Strategy)
	}
	return string(proposal.Strategy) + " (predicted)"
}

// writeLandedParts writes the totals of a series that has begun to land but is not complete.
func writeLandedParts(output io.Writer, proposal *model.Proposal) {
	if proposal.HasLandedParts() && proposal.State != model.StateLanded && (!proposal.IsMigration() || len(proposal.Series.Landed.Tables)+len(proposal.Series.Landed.Effects) > 0) {
		writeResult(output, resultHeadings{"Rows written by the landed parts", "Effects released by the landed parts"}, &proposal.Series.Landed, nil)
	}
}

// DescribeRefusedWrites says what remains of a refused proposal.
func DescribeRefusedWrites(proposal *model.Proposal) string {
	if !proposal.HasLandedParts() {
		return "Nothing was written and no effect was sent."
	}
	if proposal.IsMigration() {
		return describeLandedMigrationParts(proposal)
	}
	parts := formatQuantity(int64(proposal.Series.LandedPartCount), "part")
	if proposal.Series.LandedKeys != "" {
		parts += ", for " + proposal.Series.LandedKeys + ","
	}
	return Escape(fmt.Sprintf("A series is NOT ATOMIC: the rows and effects of %s are committed. To list them: pgland list --series %s", parts, proposal.ID))
}

func formatSeriesProgress(proposal *model.Proposal) string {
	if proposal.Series == nil {
		return ""
	} else if !proposal.HasLandedParts() || proposal.Rehearsal == nil || proposal.IsMigration() {
		return ", not atomic"
	}
	return fmt.Sprintf(", not atomic: %s of %s in %s", humanize.Comma(proposal.Series.Landed.CountWrites()),
		formatQuantity(proposal.Rehearsal.Result.CountWrites(), "rehearsed write"), formatQuantity(int64(proposal.Series.LandedPartCount), "part"))
}

func formatListedState(proposal model.Proposal) string {
	switch {
	case proposal.HasLandedParts() && proposal.State == model.StateRefused:
		return "refused (" + getSeriesNoun(&proposal) + ", partly landed)"
	case proposal.Paused && proposal.Series != nil:
		return string(proposal.State) + " (paused " + getSeriesNoun(&proposal) + ", not atomic)"
	case proposal.Paused:
		return string(proposal.State) + " (paused)"
	case proposal.Series != nil:
		return string(proposal.State) + " (" + getSeriesNoun(&proposal) + ", not atomic)"
	case proposal.RevertedByID != "":
		return "landed (undone)"
	}
	return string(proposal.State)
}
