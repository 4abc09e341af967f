package report

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/pgland/pgland/model"
)

const (
	// maxAttemptCount is the number of attempts shown. The earliest are omitted.
	maxAttemptCount = 12
	// maxKeyCount is the number of keys shown for a conflict.
	maxKeyCount = 3
	// maxCustomerWaitMilliseconds is the promised limit on a customer's wait for a landing.
	maxCustomerWaitMilliseconds = 50
)

// WriteProposal writes the full report of a proposal. The outcome comes last,
// where it stays visible in a terminal.
func WriteProposal(output io.Writer, proposal *model.Proposal) {
	writeHeader(output, proposal)
	writeMigrationParts(output, proposal)
	var rehearsed *model.Result
	if proposal.Rehearsal != nil {
		rehearsed = &proposal.Rehearsal.Result
	}
	const unsentHeading = "Effects, not sent"
	switch verdict := proposal.Verdict; {
	case verdict != nil && verdict.Result != nil && verdict.Refusal == nil:
		writeResult(output, resultHeadings{"Rows written", "Effects released"}, verdict.Result, rehearsed)
	case verdict != nil && verdict.Result != nil:
		writeResult(output, resultHeadings{"Rows in the last execution, rolled back", unsentHeading}, verdict.Result, rehearsed)
	case rehearsed != nil && proposal.HasLandedParts():
		writeResult(output, resultHeadings{"Rows in the rehearsal", "Effects in the rehearsal"}, rehearsed, nil)
	case rehearsed != nil && proposal.State == model.StateRefused:
		writeResult(output, resultHeadings{"Rows in the rehearsal", unsentHeading}, rehearsed, nil)
	case rehearsed != nil:
		writeResult(output, resultHeadings{"Rows in the rehearsal", "Effects that would be sent"}, rehearsed, nil)
	}
	writeLandedParts(output, proposal)
	writeUndoWarning(output, proposal)
	if proposal.Rehearsal != nil && !proposal.State.IsFinal() {
		writeOverwriteRisks(output, proposal.Rehearsal.OverwriteRisks)
		writePlan(output, proposal.Rehearsal.Plan)
	}
	writeAttempts(output, proposal.Attempts)
	writeDuplicates(output, proposal.Duplicates)
	fmt.Fprintln(output)
	writeOutcome(output, proposal)
}

func writeHeader(output io.Writer, proposal *model.Proposal) {
	heading := "Proposal " + proposal.ID
	if proposal.Title != "" {
		heading += ": " + proposal.Title
	}
	fmt.Fprintln(output, Escape(heading))
	fields := [][]string{
		{"State", string(proposal.State)},
		{"Submitted", fmt.Sprintf("%s by %s, as role %s", FormatTime(proposal.SubmittedAt), proposal.Submitter, proposal.Role)},
	}
	if proposal.ActsFor != "" {
		fields = append(fields, []string{"Acts for", proposal.ActsFor})
	}
	if rehearsal := proposal.Rehearsal; rehearsal != nil {
		point := rehearsal.BranchPoint
		fields = append(fields, []string{"Branch", fmt.Sprintf("data as of %s (LSN %s), on %s", FormatTime(point.Time), point.LSN, rehearsal.BranchHost)})
		if len(rehearsal.ReadTables) > 0 {
			fields = append(fields, []string{"Reads", strings.Join(rehearsal.ReadTables, ", ")})
		}
	}
	if proposal.Strategy != "" {
		fields = append(fields, []string{"Strategy", describeStrategy(proposal)})
	}
	fields = append(fields, listSeriesFields(proposal)...)
	fields = append(fields, listUndoFields(proposal)...)
	fields = append(fields, listReferenceFields(proposal)...)
	fields = append(fields, listApprovalFields(proposal)...)
	fields = append(fields, listHoldFields(proposal)...)
	if !proposal.State.IsFinal() && !proposal.Deadline.IsZero() {
		fields = append(fields, []string{"Expires", FormatTime(proposal.Deadline)})
	}
	WriteTable(output, "  ", fields)
	if proposal.ValuesRemoved {
		fmt.Fprintln(output, "  Rows, payloads and error details have expired or were forgotten.")
	}
	if proposal.Redacted {
		fmt.Fprintf(output, "  SQL, rows, payloads and error details are hidden: your role is not a member of %s.\n", Escape(proposal.Role))
	}
}

func writeOverwriteRisks(output io.Writer, risks []model.OverwriteRisk) {
	if len(risks) == 0 {
		return
	}
	fmt.Fprintln(output, "\nRefused if it would lose someone else's write to one of these, unless the file has that line")
	var rows [][]string
	for _, risk := range risks {
		traffic := ""
		if risk.HasChanged {
			traffic = "written during the rehearsal"
		} else if risk.TableWriteRate > 0 {
			traffic = fmt.Sprintf("%.1f writes a second in the table", risk.TableWriteRate)
		}
		rows = append(rows, []string{risk.Directive, traffic})
	}
	WriteTable(output, "  ", rows)
}

func writePlan(output io.Writer, plan *model.Plan) {
	if plan == nil || plan.Strategy == model.StrategyDirect && plan.Risk == nil {
		return
	}
	// Below minChance, the expected time is only the error of an estimate.
	const minChance = 0.001
	if plan.Chance < minChance {
		fmt.Fprintf(output, "\nPlan: %s, unlikely to land under the current traffic\n", plan.Strategy)
	} else {
		fmt.Fprintf(output, "\nPlan: %s, in about %s, with a chance of %.3g%% for each try\n", plan.Strategy, formatMilliseconds(plan.ExpectedMilliseconds), 100*plan.Chance)
	}
	var rows [][]string
	for _, step := range plan.Steps {
		rows = append(rows, []string{fmt.Sprintf("Line %d", step.Line), step.Description + " " + step.Method})
	}
	if plan.Risk != nil {
		addLines := func(name, text string) {
			for line := range strings.Lines(text) {
				rows = append(rows, []string{name, strings.TrimSuffix(line, "\n")})
				name = ""
			}
		}
		cause, details, _ := strings.Cut(plan.Risk.Message, "\n")
		addLines("Risk", fmt.Sprintf("line %d: %s", plan.Risk.Line, cause))
		addLines("Hint", plan.Risk.Hint)
		if len(plan.Risk.Keys) > 0 {
			rows = append(rows, []string{"Keys", formatKeys(plan.Risk.Keys, 0)})
		}
		addLines("Details", details)
	}
	WriteTable(output, "  ", rows)
}

func writeAttempts(output io.Writer, attempts []model.Attempt) {
	if len(attempts) == 0 {
		return
	}
	fmt.Fprintln(output, "\nAttempts")
	if omittedCount := len(attempts) - maxAttemptCount; omittedCount > 0 {
		fmt.Fprintf(output, "  (%s; see --json)\n", formatQuantity(int64(omittedCount), "earlier attempt"))
		attempts = attempts[omittedCount:]
	}
	rows := make([][]string, len(attempts))
	for index, attempt := range attempts {
		rows[index] = []string{attempt.StartedAt.UTC().Format("15:04:05.000"), string(attempt.Stage), formatMilliseconds(attempt.DurationMilliseconds), attempt.Outcome}
	}
	const indent = "    "
	for index, line := range formatTable(rows) {
		fmt.Fprintln(output, "  "+line)
		if index+1 < len(attempts) && hasSameCause(attempts[index], attempts[index+1]) {
			continue
		}
		if detail := attempts[index].Detail; detail != "" {
			fmt.Fprintln(output, indent+EscapeLines(detail, indent))
		}
		for _, conflict := range attempts[index].Conflicts {
			fmt.Fprintln(output, indent+Escape(formatConflict(conflict)))
		}
	}
}

// hasSameCause reports whether two attempts differ only in their times, keys and
// counts. The report explains only the last of such a series.
func hasSameCause(first, second model.Attempt) bool {
	return first.Stage == second.Stage && first.Outcome == second.Outcome && first.Detail == second.Detail &&
		slices.EqualFunc(first.Conflicts, second.Conflicts, func(a, b model.Conflict) bool {
			return a.Table == b.Table && a.Cause == b.Cause && slices.Equal(a.Columns, b.Columns)
		})
}

// formatKeys shows whether keys is complete. keyCount is the number of all keys, or 0 if that is unknown.
func formatKeys(keys []string, keyCount int64) string {
	text := strings.Join(keys, "; ")
	switch {
	case len(keys) > 0 && keyCount == 0:
		return "for example " + text
	case keyCount > int64(len(keys)):
		return text + "; and " + formatQuantity(keyCount-int64(len(keys)), "more key")
	}
	return text
}

func formatConflict(conflict model.Conflict) string {
	text := conflict.Cause
	if subject := conflict.Table; subject != "" {
		if len(conflict.Columns) > 0 {
			subject += " (" + strings.Join(conflict.Columns, ", ") + ")"
		}
		text = subject + ": " + text
	}
	if conflict.ChangeCount > 0 {
		text += ", " + formatQuantity(conflict.ChangeCount, "row change")
	}
	if len(conflict.Keys) > 0 {
		text += ", keys: " + formatKeys(conflict.Keys[:min(len(conflict.Keys), maxKeyCount)], 0)
	}
	return text
}

func writeOutcome(output io.Writer, proposal *model.Proposal) {
	switch verdict := proposal.Verdict; {
	case verdict != nil && verdict.Refusal != nil:
		fmt.Fprintf(output, "REFUSED (%s). %s\n", Escape(string(verdict.Refusal.Reason)), DescribeRefusedWrites(proposal))
		writeRefusal(output, verdict.Refusal, proposal.Source)
	case verdict != nil && proposal.Series != nil:
		fmt.Fprintf(output, "LANDED at %s as a %s of %s, NOT ATOMIC, confirmed on a majority of nodes.\n",
			FormatTime(verdict.DecidedAt), getSeriesNoun(proposal), formatQuantity(int64(proposal.Series.LandedPartCount), "part"))
	case verdict != nil:
		fmt.Fprintf(output, "LANDED at %s in transaction %d, confirmed on a majority of nodes. The fence lasted %s.\n",
			FormatTime(verdict.DecidedAt), verdict.TransactionID, formatMilliseconds(verdict.FenceMilliseconds))
		if verdict.FenceMilliseconds > maxCustomerWaitMilliseconds {
			fmt.Fprintf(output, "The limit of %d ms applies to a customer's wait. A fence may last longer while nobody waits for it.\n", maxCustomerWaitMilliseconds)
		}
	case proposal.NeedsApproval():
		writeApprovalRequest(output, proposal)
	case proposal.State == model.StateRehearsed && !proposal.LandRequested:
		fmt.Fprintf(output, "REHEARSED. Nothing is written yet. To land it: pgland land %s\n", Escape(proposal.ID))
	default:
		fmt.Fprintf(output, "IN PROGRESS: %s\n", FormatProgress(proposal))
	}
}

func writeRefusal(output io.Writer, refusal *model.Refusal, source string) {
	writeField := func(name, value string) {
		if value != "" {
			const nameWidth = 10
			fmt.Fprintf(output, "  %-*s%s\n", nameWidth, name, EscapeLines(value, strings.Repeat(" ", 2+nameWidth)))
		}
	}
	cause, details, _ := strings.Cut(refusal.Message, "\n")
	if refusal.Reason != model.ReasonContention && refusal.Reason != model.ReasonUnsupported {
		cause = refusal.Message // The text of a user's error stays whole.
		details = ""
	}
	writeField("Cause", cause)
	writeField("Hint", refusal.Hint)
	writeField("SQLSTATE", refusal.SQLState)
	if refusal.Line > 0 {
		writeField("Line "+strconv.Itoa(refusal.Line), cmp.Or(GetSourceLine(source, refusal.Line), "-"))
	}
	writeField("Table", refusal.Table)
	writeField("Keys", formatKeys(refusal.Keys, refusal.KeyCount))
	writeField("Details", details)
	writeField("Manual", "pgland explain "+string(refusal.Reason))
}

// GetSourceLine returns line number lineNumber of source, counted from 1, escaped
// and truncated. It returns "" if there is no such line.
func GetSourceLine(source string, lineNumber int) string {
	lines := splitLines(strings.TrimPrefix(source, "\ufeff"))
	if lineNumber < 1 || lineNumber > len(lines) {
		return ""
	}
	return truncateText(EscapeLines(strings.TrimSpace(lines[lineNumber-1]), ""), maxLineWidth)
}

// FormatProgress returns one line with a proposal's state and what it is waiting for.
func FormatProgress(proposal *model.Proposal) string {
	text := string(proposal.State)
	if proposal.Paused {
		text += ", paused"
	}
	text += formatSeriesProgress(proposal)
	if proposal.Progress != "" {
		text += " (" + proposal.Progress + ")"
	}
	return Escape(text)
}

// WriteProposalList writes one line per proposal.
func WriteProposalList(output io.Writer, proposals []model.Proposal) {
	if len(proposals) == 0 {
		fmt.Fprintln(output, "No proposals.")
		return
	}
	rows := [][]string{{"ID", "STATE", "REASON", "APPROVAL", "SUBMITTER", "SUBMITTED", "TITLE"}}
	for _, proposal := range proposals {
		rows = append(rows, []string{
			proposal.ID, formatListedState(proposal), cmp.Or(string(proposal.Reason), "-"), formatApprovalState(proposal.Approval),
			proposal.Submitter, FormatTime(proposal.SubmittedAt), truncateText(proposal.Title, maxValueWidth),
		})
	}
	WriteTable(output, "", rows)
}
