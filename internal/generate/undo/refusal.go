package undo

import (
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/model"
)

// checkHints has the remedy for each generated check.
var checkHints = map[string]string{
	columnCheckName:           "Run `pgland undo` again.",
	conversionCheckName:       "If no ALTER COLUMN ... USING has converted it, delete the check " + conversionCheckName + " from the file.",
	valueCheckName:            "To keep such rows as they are and revert the others, delete the data lines with their keys from the file.",
	referenceCheckName:        "Change or delete the referencing rows first. To keep the referenced row instead, delete the data lines with its key from the file.",
	proposal.TriggerCheckName: "Add statements that revert these writes to the file's change. If the result is right as it is, add instead:",
}

// ExplainRefusal rewrites the refusal of an undo, so that it names the rows at fault and not a line
// of generated SQL. result is that of the refused execution, and can be nil.
func ExplainRefusal(refusal *model.Refusal, result *model.Result) {
	switch {
	case refusal.Reason == model.ReasonOverwrite:
		refusal.Line = 0
	case pgerrcode.IsIntegrityConstraintViolation(refusal.SQLState):
		refusal.Line = 0
		refusal.Hint = "Add a statement that changes or deletes the conflicting row before the file's own. " +
			"To revert only the other rows, delete the data lines of this one from the file."
	case refusal.Reason == model.ReasonCheckFailed && strings.Contains(refusal.Hint, "-- pgland:target "):
		refusal.Hint = "The landing did not write that table, so these writes cancel nothing and can repeat an earlier credit or count. " + refusal.Hint
	case refusal.Reason == model.ReasonCheckFailed && result != nil:
		index := slices.IndexFunc(result.Checks, func(check model.CheckResult) bool { return !check.Passed })
		if index >= 0 {
			explainCheck(refusal, result.Checks[index])
		}
	}
}

func explainCheck(refusal *model.Refusal, check model.CheckResult) {
	isEdited := func(row model.Row) bool { return row["table"] == nil || row["problem"] == nil }
	if checkHints[check.Name] == "" || len(check.FailingRows) == 0 || slices.ContainsFunc(check.FailingRows, isEdited) {
		return
	}
	var messages []string
	hints := []string{checkHints[check.Name]}
	for _, row := range check.FailingRows {
		subject := "table " + *row["table"]
		tableDirective := acceptPrefix + *row["table"]
		directive := tableDirective
		if row["key"] != nil {
			subject = "row " + *row["key"] + " of " + subject
		}
		if row["column"] != nil {
			subject = "column " + quoteName(*row["column"]) + " of " + subject
			directive += "." + quoteName(*row["column"])
		}
		messages = append(messages, subject+" "+*row["problem"])
		if check.Name == proposal.TriggerCheckName && !slices.Contains(hints, tableDirective) {
			hints = append(hints, directive)
		}
	}
	refusal.Line = 0
	refusal.Table = *check.FailingRows[0]["table"]
	refusal.Message = strings.Join(messages, "\n")
	refusal.Hint = strings.Join(hints, "\n")
}
