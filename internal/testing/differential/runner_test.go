package differential

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/testing/differential/grammartest"
	"github.com/pgland/pgland/model"
)

// variantCount is the number of other plans and row orders that must give the reference's result.
const variantCount = 10

// runner runs one scenario at a time, on its own subject and reference.
type runner struct {
	subject   *subject
	reference *reference
}

// step is one case with the setup before it. record is nil if the case did not run.
type step struct {
	name   string
	setup  []string
	record *caseRecord
}

// history is one run of a scenario.
type history struct {
	// steps ends with the one that has difference, unless that is nil.
	steps         []step
	difference    *difference
	removalErrors []error
}

func startRunner(t *testing.T, failpoints ...string) *runner {
	return &runner{subject: startSubject(t, 1, failpoints...), reference: startReference(t)}
}

// runScenario stops at the first difference.
func (r *runner) runScenario(scenario grammartest.Scenario, strategy model.Strategy) history {
	result := history{difference: compareTransaction(r.reference.resetScenario(), r.subject.resetScenario())}
	for index := 0; index < len(scenario.Cases) && result.difference == nil; index++ {
		generated := scenario.Cases[index]
		current := step{name: fmt.Sprint("proposal ", index+1), setup: generated.Setup}
		if index == 0 {
			current.setup = slices.Concat(scenario.Setup, generated.Setup)
		}
		expectedRecords := r.reference.runSetup(current.setup, current.name)
		for recordIndex, actual := range r.subject.runSetup(current.setup, current.name) {
			result.difference = cmp.Or(result.difference, compareTransaction(expectedRecords[recordIndex], actual))
		}
		calibrated, removalErrors := r.reference.calibrateCase(generated)
		result.removalErrors = append(result.removalErrors, removalErrors...)
		if result.difference == nil && len(calibrated.Statements) > 0 {
			current.record = r.subject.runCase(calibrated, current.name, strategy)
			result.difference = r.reference.replayCase(current.record)
		}
		result.steps = append(result.steps, current)
	}
	return result
}

// getFailedRecord returns the case that has h.difference, or nil if the setup has it.
func (h history) getFailedRecord() *caseRecord {
	if h.difference == nil || len(h.steps) == 0 {
		return nil
	}
	return h.steps[len(h.steps)-1].record
}

// isAmbiguous reports whether the reference's result for the failed case depends on its plans or on the order of its rows.
func (r *reference) isAmbiguous(failed history) bool {
	record := failed.getFailedRecord()
	for variantIndex := 0; record != nil && variantIndex < variantCount; variantIndex++ {
		require.NoError(r.t, r.resetScenario().err)
		var found *difference
		for _, replayed := range failed.steps {
			r.runSetup(replayed.setup, replayed.name)
			if replayed.record == record {
				r.varyEvaluation(variantIndex)
			}
			if replayed.record != nil {
				found = r.replayCase(replayed.record)
			}
		}
		r.plannerSQL = ""
		if found == nil || found.expected != failed.difference.expected {
			return true
		}
	}
	return false
}
