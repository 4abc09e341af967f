package differential

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pgland/pgland/internal/testing/differential/grammartest"
	"github.com/pgland/pgland/model"
)

// reduction removes the parts of a scenario that its failure does not need.
type reduction struct {
	runner   *runner
	strategy model.Strategy
	deadline time.Time
	// scenario is modified in place. smallest is its last run that failed.
	scenario *grammartest.Scenario
	smallest history
}

// reduceFailure returns the smallest history with the difference of failed that it finds within timeout.
func (r *runner) reduceFailure(seed uint64, strategy model.Strategy, failed history, timeout time.Duration) history {
	scenario := generateScenario(seed, strategy)
	scenario.Cases = scenario.Cases[:len(failed.steps)]
	current := &reduction{runner: r, strategy: strategy, deadline: time.Now().Add(timeout), scenario: &scenario, smallest: failed}
	removeItems(current, &scenario.Cases)
	current.removeStatements()
	current.simplifyExpressions()
	removeItems(current, &scenario.Setup)
	current.removeStatements()
	if timeout > 0 && r.reference.isAmbiguous(current.smallest) {
		return failed
	}
	return current.smallest
}

// reproduceFailure runs the scenario, and reports whether it still has the same kind of difference.
func (r *reduction) reproduceFailure() bool {
	if time.Now().After(r.deadline) {
		return false
	}
	result := r.runner.runScenario(*r.scenario, r.strategy)
	if result.difference == nil || result.difference.kind != r.smallest.difference.kind {
		return false
	}
	r.smallest = result
	return true
}

// removeItems tries to remove all of items, then each half, and so on down to each item.
func removeItems[T any](r *reduction, items *[]T) {
	for size := len(*items); size > 0; size /= 2 {
		for start := (len(*items) - 1) / size * size; start >= 0 && len(*items) > 0; start -= size {
			original := *items
			*items = slices.Concat(original[:start], original[min(start+size, len(original)):])
			if !r.reproduceFailure() {
				*items = original
			}
		}
	}
}

func (r *reduction) removeStatements() {
	for index := range r.scenario.Cases {
		current := &r.scenario.Cases[index]
		removeItems(r, &current.Transactions)
		removeItems(r, &current.Setup)
		removeItems(r, &current.Checks)
		removeItems(r, &current.Effects)
		removeItems(r, &current.Statements)
		removeItems(r, &current.Overwrites)
		for transactionIndex := range current.Transactions {
			removeItems(r, &current.Transactions[transactionIndex].Statements)
		}
	}
}

// listCaseSQL returns a pointer to each text of the scenario's cases.
func (r *reduction) listCaseSQL() (texts []*string) {
	for _, current := range r.scenario.Cases {
		for index := range current.Statements {
			texts = append(texts, &current.Statements[index].SQL)
		}
		for index := range current.Checks {
			texts = append(texts, &current.Checks[index].SQL, &current.Checks[index].Probe)
		}
		for index := range current.Effects {
			texts = append(texts, &current.Effects[index])
		}
		for _, transaction := range current.Transactions {
			for index := range transaction.Statements {
				texts = append(texts, &transaction.Statements[index])
			}
		}
	}
	return texts
}

// simplifyExpressions tries each expression before those inside it, which were generated earlier.
func (r *reduction) simplifyExpressions() {
	for _, simplification := range slices.Backward(r.scenario.Simplifications) {
		originals := map[*string]string{}
		for _, text := range r.listCaseSQL() {
			if len(simplification.New) < len(simplification.Old) && strings.Contains(*text, simplification.Old) {
				originals[text] = *text
				*text = strings.ReplaceAll(*text, simplification.Old, simplification.New)
			}
		}
		if len(originals) > 0 && !r.reproduceFailure() {
			for text, original := range originals {
				*text = original
			}
		}
	}
}

// formatReproduction returns the history as an annotated SQL script, followed by its difference.
func (h history) formatReproduction() string {
	var script strings.Builder
	for _, current := range h.steps {
		if len(current.setup) > 0 {
			fmt.Fprintf(&script, "---- The superuser, one transaction for each line:\n%s;\n", strings.Join(current.setup, ";\n"))
		}
		if current.record == nil {
			continue
		}
		fmt.Fprintf(&script, "---- The file of %s:\n%s", current.name, current.record.FormatFile())
		for _, transaction := range current.record.transactions {
			fmt.Fprintf(&script, "---- %s:\n%s;\n", transaction.formatHeading(), strings.Join(transaction.Statements, ";\n"))
		}
		if current.record.proposal != nil {
			attempts := current.record.proposal.Attempts
			for _, attempt := range attempts[max(len(attempts)-maxShownLines, 0):] {
				fmt.Fprintf(&script, "---- Attempt: %s, %s. %s\n", attempt.Stage, attempt.Outcome, attempt.Detail)
			}
			fmt.Fprintf(&script, "---- State: %s. %s\n", current.record.proposal.State, current.record.proposal.Progress)
		}
	}
	return script.String() + "---- Difference:\n" + h.difference.description
}

func (record *transactionRecord) formatHeading() string {
	parts := []string{"The role app", record.name, string(record.Phase), record.failpoint, record.Isolation}
	if record.IsSuperuser {
		parts[0] = "The superuser"
	}
	if record.StaysOpen {
		parts = append(parts, "commits after the landing has continued")
	}
	return strings.Join(slices.DeleteFunc(parts, func(part string) bool { return part == "" }), ", ")
}
