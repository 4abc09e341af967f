package differential

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/testing/differential/grammartest"
	"github.com/pgland/pgland/model"
)

// maxShownLines is the number of differing rows or effects that a failure shows for each side.
const maxShownLines = 6

// difference is a way in which the subject did not behave like the reference.
type difference struct {
	// kind is the same for all reductions of one failure.
	kind string
	// expected is the reference's result. It is the same for all plans and row orders, unless the case is ambiguous.
	expected    string
	description string
}

// classifyError returns the same text for equivalent errors.
func classifyError(err error) string {
	switch {
	case err == nil:
		return "success"
	case isDataError(err):
		return "data error"
	}
	return "error " + sqlstate.GetCode(err)
}

func compareTransaction(expected, actual *transactionRecord) *difference {
	expectedClass := classifyError(expected.err)
	actualClass := classifyError(actual.err)
	if expectedClass == actualClass && slices.Equal(expected.commandTags, actual.commandTags) {
		return nil
	}
	return &difference{
		kind:     fmt.Sprintf("a customer's transaction differs (%s, expected %s)", actualClass, expectedClass),
		expected: fmt.Sprint(expected.commandTags),
		description: fmt.Sprintf("%s\nexpected %q, error: %v\nactual   %q, error: %v",
			strings.Join(actual.Statements, ";\n"), expected.commandTags, expected.err, actual.commandTags, actual.err),
	}
}

func compareLines(kind string, expected, actual []string) *difference {
	missing := subtractLines(expected, actual)
	unexpected := subtractLines(actual, expected)
	if len(missing)+len(unexpected) == 0 {
		return nil
	}
	formatLines := func(lines []string) string {
		return fmt.Sprintf("(%d)\n  %.2000s", len(lines), strings.Join(lines[:min(len(lines), maxShownLines)], "\n  "))
	}
	return &difference{
		kind: kind, expected: strings.Join(expected, "\n"),
		description: "only in plain SQL " + formatLines(missing) + "\nonly in pgland " + formatLines(unexpected),
	}
}

func (r *reference) replayTransactions(records []*transactionRecord) *difference {
	for _, actual := range records {
		found := compareTransaction(r.runTransaction(actual.Transaction, actual.name), actual)
		if found != nil {
			return found
		}
	}
	return nil
}

// replayCase applies record from its rehearsal on, and returns the first difference.
func (r *reference) replayCase(record *caseRecord) *difference {
	r.hasShownSecret = false
	rehearsed := r.previewProposal(record.Case)
	found := compareRehearsal(record, rehearsed)
	switch {
	case found != nil:
	case !record.wasRehearsed:
		found = r.compareRows(record)
	case record.proposal.State == model.StateRefused:
		found = cmp.Or(r.compareRefusedLanding(record, rehearsed), r.compareRows(record))
	default:
		found = r.compareLanding(record)
	}
	return cmp.Or(found, record.inconsistency, r.verifyReport(record))
}

func compareWriteCounts(kind string, record *caseRecord, expected execution, actual model.Result) *difference {
	if record.UndoesWrites {
		return nil
	}
	var actualCounts []string
	for _, table := range actual.Tables {
		actualCounts = append(actualCounts, formatWriteCounts(table.Inserted, table.Updated, table.Deleted))
	}
	return compareLines(kind, expected.writeCounts, slices.DeleteFunc(actualCounts, func(line string) bool { return line == formatWriteCounts(0, 0, 0) }))
}

func compareRehearsal(record *caseRecord, expected execution) *difference {
	switch {
	case client.GetErrorCode(record.err) == model.ErrorInvalidFile:
		if expected.err != nil || record.HasForbiddenStatement() {
			return nil
		}
		return describeOutcome("a valid file is rejected", expected, record)
	case record.err != nil:
		return describeOutcome("the proposal has no verdict", expected, record)
	case record.wasRehearsed && !expected.isValid():
		return describeOutcome("an invalid proposal passes its rehearsal", expected, record)
	case !record.wasRehearsed && !isRefusalExpected(record, expected):
		return describeOutcome("the rehearsal is refused with "+formatReason(record), expected, record)
	case record.wasRehearsed:
		return compareWriteCounts("the rehearsal's counts differ", record, expected, record.proposal.Rehearsal.Result)
	}
	return nil
}

func (r *reference) compareLanding(record *caseRecord) *difference {
	found := r.replayTransactions(record.transactions)
	if found != nil {
		return found
	}
	expected := r.commitProposal(record.Case, record.name)
	if !expected.isValid() {
		return describeOutcome("an invalid proposal lands ("+classifyError(expected.err)+" in plain SQL)", expected, record)
	}
	effects := record.effects
	// compareLandedEffects has compared the payloads.
	if record.LandedEffects != "" {
		expected.effects, effects = removePayloads(expected.effects), removePayloads(effects)
	}
	return cmp.Or(r.compareRows(record), compareLines("the effects differ", expected.effects, effects),
		compareWriteCounts("the verdict's counts differ", record, expected, *record.proposal.Verdict.Result))
}

// compareRefusedLanding accepts a refusal that is right for any state since the request to land.
func (r *reference) compareRefusedLanding(record *caseRecord, rehearsed execution) *difference {
	isExpected := func(current execution) bool {
		switch record.proposal.Reason {
		case model.ReasonOverwrite:
			// Plain SQL has no counterpart of this rule.
			return record.countCommits(0) > 0
		case model.ReasonDrift:
			hasDrifted := !slices.Equal(current.operations, rehearsed.operations) || (len(current.effects) == 0) != (len(rehearsed.effects) == 0)
			return record.LimitsDrift && (hasDrifted || record.UndoesWrites || !current.isValid())
		}
		return isRefusalExpected(record, current)
	}
	found := r.replayTransactions(record.transactions[:record.landingIndex])
	expected := r.previewProposal(record.Case)
	for index := record.landingIndex; found == nil && index < len(record.transactions); index++ {
		found = r.replayTransactions(record.transactions[index : index+1])
		if !isExpected(expected) {
			expected = r.previewProposal(record.Case)
		}
	}
	if found == nil && !isExpected(expected) {
		found = describeOutcome("the landing is refused with "+formatReason(record), expected, record)
	}
	return cmp.Or(found, compareLines("a refused proposal has effects", nil, record.effects))
}

// countCommits counts the committed transactions from firstIndex on.
func (record *caseRecord) countCommits(firstIndex int) (count int) {
	for _, transaction := range record.transactions[firstIndex:] {
		if transaction.err == nil {
			count++
		}
	}
	return count
}

func isRefusalExpected(record *caseRecord, expected execution) bool {
	refusal := record.proposal.Verdict.Refusal
	switch refusal.Reason {
	case model.ReasonSQLError:
		isSameError := expected.err != nil && refusal.SQLState == sqlstate.GetCode(expected.err)
		return isSameError || (isDataErrorCode(refusal.SQLState) && isDataError(expected.err)) || record.HasForbiddenStatement()
	case model.ReasonCheckFailed:
		// A check can fail for one row before another row raises an error.
		failedChecks := listFailedChecks(record.proposal)
		return isDataError(expected.err) || (len(failedChecks) > 0 && len(subtractLines(failedChecks, expected.failedChecks)) == 0)
	case model.ReasonUnsupported:
		return record.HasForbiddenStatement() || expected.hasUnknownTiming && strings.Contains(refusal.Message, unknownTimingMessage)
	}
	return false
}

// listResults returns the results of the rehearsal and of the verdict, where they exist.
func listResults(proposal *model.Proposal) (results []model.Result) {
	if proposal.Rehearsal != nil {
		results = append(results, proposal.Rehearsal.Result)
	}
	if proposal.Verdict.Result != nil {
		results = append(results, *proposal.Verdict.Result)
	}
	return results
}

func listFailedChecks(proposal *model.Proposal) (names []string) {
	for _, result := range listResults(proposal) {
		for _, check := range result.Checks {
			if !check.Passed && !slices.Contains(names, check.Name) {
				names = append(names, check.Name)
			}
		}
	}
	return names
}

func formatReason(record *caseRecord) string {
	refusal := record.proposal.Verdict.Refusal
	return strings.TrimSpace(string(refusal.Reason) + " " + refusal.SQLState)
}

func describeOutcome(kind string, expected execution, record *caseRecord) *difference {
	actual := fmt.Sprint(record.err)
	if record.err == nil {
		actual = string(record.proposal.State)
		if record.proposal.Verdict.Refusal != nil {
			actual = record.proposal.Verdict.Refusal.Error()
		}
	}
	return &difference{
		kind: kind, expected: fmt.Sprint(classifyError(expected.err), expected.failedChecks),
		description: fmt.Sprintf("plain SQL: error %v, failed checks %v\npgland: %s", expected.err, expected.failedChecks, actual),
	}
}

func (r *reference) compareRows(record *caseRecord) *difference {
	if record.indexError != nil {
		return &difference{kind: "an index does not match its table", description: record.indexError.Error()}
	}
	kind := "a refused proposal leaves a change"
	if record.err == nil && record.proposal.State == model.StateLanded {
		kind = "the rows differ"
	}
	return compareLines(kind, r.takeSnapshot(), record.snapshot)
}

// verifyReport checks what the proposal's record shows to its author.
func (r *reference) verifyReport(record *caseRecord) *difference {
	if record.err != nil {
		return nil
	}
	report, err := json.Marshal(record.proposal)
	require.NoError(r.t, err)
	before, _, hasSecret := strings.Cut(string(report), grammartest.SecretValue)
	if hasSecret && !r.hasShownSecret {
		return &difference{kind: "the report has a value that the role cannot read", description: before[max(len(before)-300, 0):] + grammartest.SecretValue}
	}
	for _, result := range listResults(record.proposal) {
		for _, table := range result.Tables {
			hasInsert := slices.ContainsFunc(table.Samples, func(sample model.RowChange) bool { return sample.Before == nil })
			hasDelete := slices.ContainsFunc(table.Samples, func(sample model.RowChange) bool { return sample.After == nil })
			if len(table.Samples) > 0 && (hasInsert != (table.Inserted > 0) || hasDelete != (table.Deleted > 0)) {
				return &difference{kind: "the samples omit a kind of write", description: fmt.Sprintf(
					"%s has %d inserts and %d deletes; an insert is sampled: %t, a delete: %t", table.Table, table.Inserted, table.Deleted, hasInsert, hasDelete)}
			}
		}
	}
	return nil
}
