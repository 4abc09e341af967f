package rehearsal

import (
	"context"
	"slices"
	"time"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/internal/footprint"
	"github.com/pgland/pgland/internal/proposal"
)

// Sample limits a rehearsal to some of a proposal's rows. The footprint is still
// that of the whole file.
type Sample struct {
	// Statements has, by index, the SQL to execute instead of a statement.
	Statements map[int]string
	// Queries are the checks and effect queries to execute.
	Queries []execution.Step
	// AccessedTables has every table that the other rows could make it access.
	AccessedTables []uint32
}

// execute accepts a nil Sample, which means every row.
func (s *Sample) execute(ctx context.Context, transaction *execution.Transaction, program *execution.Program) (execution.Outcome, error) {
	if s == nil {
		return executeProgram(ctx, transaction, program)
	}
	for index, sql := range s.Statements {
		transaction.ReplaceQuery(execution.Step{Kind: execution.StepStatement, Index: index}, sql)
	}
	outcome, err := executeSteps(ctx, transaction, slices.Concat(program.ListSteps()[:len(program.File.Statements)], s.Queries))
	for _, oid := range s.AccessedTables {
		if !slices.Contains(outcome.AccessedTables, oid) {
			outcome.AccessedTables = append(outcome.AccessedTables, oid)
		}
		outcome.Writes[program.Catalog.GetRoot(oid).OID] = footprint.WrittenRows{}
	}
	return outcome, err
}

// Predict returns the evidence that the analysis alone gives, with no durations.
func Predict(ctx context.Context, session *execution.Session, tables *catalog.Catalog, file *proposal.File) (*execution.Program, *Evidence, error) {
	program, err := execution.NewProgram(file, tables, nil)
	if err != nil {
		return nil, nil, err
	}
	defer session.Rollback(ctx)
	if _, err := session.Begin(ctx, program, execution.Options{}); err != nil {
		return nil, nil, err
	}
	analysis, err := Analyze(ctx, session.GetConnection(), program, nil)
	if err != nil {
		return nil, nil, err
	}
	program.BlindWrites = analysis.BlindWrites
	return program, &Evidence{Footprint: analysis.Complete(nil, nil), Durations: make([]time.Duration, len(program.ListSteps()))}, nil
}
