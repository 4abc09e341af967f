// Package replay runs the proposal file of a record in one transaction, and
// requires the responses, the row counts and the written rows of the session.
//
// That is a filter, not a proof. It finds what one transaction, one connection and one
// clock change on the recording's own data. The landing asserts each response again.
package replay

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/generate/recording/record"
	"github.com/pgland/pgland/internal/generate/recording/writelog"
	"github.com/pgland/pgland/model"
)

// runDelays has the pause before each run. A further run is made only while a difference remains, to
// find the generated values. The last one finds times that are rounded to seconds.
var runDelays = []time.Duration{0, time.Millisecond, time.Second}

// Target is a server on which to replay a file.
type Target struct {
	Config *pgx.ConnConfig
	// IsBranchPoint is true for the baseline of the recorded branch, and false for a branch with later data.
	IsBranchPoint bool
}

// VerifyFile returns the statements in which steps do not reproduce their session.
// The written rows of the statements in literalNumbers may differ.
func VerifyFile(ctx context.Context, target Target, steps []record.Step, literalNumbers []int) (problems []model.RecordProblem, err error) {
	var writes []*record.Entry
	for _, step := range steps {
		if step.IsWrite {
			writes = append(writes, step.Entry)
		}
	}
	summaries := make([][]writelog.Summary, len(writes))
	for runIndex, delay := range runDelays {
		err = clock.Sleep(ctx, delay)
		if err != nil {
			return nil, err
		}
		run, err := runSteps(ctx, target, steps)
		failure, isFailure := errors.AsType[*stepError](err)
		if isFailure {
			return []model.RecordProblem{record.NewProblem(failure.entry, target.describeFailure(failure))}, nil
		} else if err != nil {
			return nil, err
		}
		for index, summary := range run {
			summaries[index] = append(summaries[index], summary)
		}
		switch {
		case writes[0].StartedAt != 0:
			problems = target.compareWrites(writes, summaries)
		case runIndex == 0:
			continue
		default:
			problems = checkRecordWithoutSummaries(writes, summaries)
		}
		problems = slices.DeleteFunc(problems, func(problem model.RecordProblem) bool { return slices.Contains(literalNumbers, problem.Statement) })
		if len(problems) == 0 {
			return nil, nil
		}
	}
	return problems, nil
}

func (t Target) describeRun() string {
	if t.IsBranchPoint {
		return "when the file runs at the branch point, as one transaction with one now()"
	}
	return "when the file runs on the current data, because the branch has closed"
}

func (t Target) describeFailure(failure *stepError) string {
	if failure.Code != sqlstate.StaleRead {
		return fmt.Sprintf("it fails %s: %s; repeat the work in one transaction on a new branch", t.describeRun(), failure.Message)
	}
	_, difference, _ := strings.Cut(failure.Message, ": ")
	_, remedy, _ := strings.Cut(failure.Hint, ". ")
	return fmt.Sprintf("its result differs %s: %s. %s", t.describeRun(), difference, remedy)
}

func (t Target) compareWrites(writes []*record.Entry, summaries [][]writelog.Summary) (problems []model.RecordProblem) {
	for index, entry := range writes {
		difference := writelog.FindDifference(entry.Writes, summaries[index], !t.IsBranchPoint)
		if difference != "" {
			problems = append(problems, record.NewProblem(entry, fmt.Sprintf(
				"%s %s; repeat the work in one transaction on a new branch, or add --literal %d to accept that", difference, t.describeRun(), entry.Number)))
		}
	}
	return problems
}

// checkRecordWithoutSummaries is for a record that was stored without its written rows. It
// requires that no transaction but the last generates a value, on which a later one could depend.
func checkRecordWithoutSummaries(writes []*record.Entry, summaries [][]writelog.Summary) (problems []model.RecordProblem) {
	for index, entry := range writes {
		if entry.Now != writes[len(writes)-1].Now && !reflect.DeepEqual(summaries[index][0], summaries[index][1]) {
			problems = append(problems, record.NewProblem(entry, fmt.Sprintf("it generates a value before another transaction, and an earlier release of pgland "+
				"recorded no written rows to compare; repeat the work on a new branch, or add --literal %d if no later write depends on that value", entry.Number)))
		}
	}
	return problems
}
