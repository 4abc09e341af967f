package rehearsal

import (
	"context"

	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/updatequeue"
	"github.com/pgland/pgland/internal/sql/analyzer"
)

// RunQueued executes the file of rehearsed with queue. r must be rewound. The returned
// Replay is at the end of that execution, and lasts until r is rewound again.
func (r *Replay) RunQueued(ctx context.Context, rehearsed *Rehearsal, queue *updatequeue.Queue) (*Rehearsal, *Replay, error) {
	original := rehearsed.Program
	program, err := execution.NewProgram(queue.ExtendFile(original.File), original.Catalog)
	if err != nil {
		return nil, nil, err
	}
	program.Overwrites = original.Overwrites
	program.SetQueue(queue)
	program.ChangesMeaning = original.ChangesMeaning
	program.SetvalMode = original.SetvalMode
	analysis, err := analyzer.Analyze(ctx, r.Session.GetConnection(), program.File, program.Catalog)
	if err != nil {
		return nil, nil, err
	}
	dependencies := *rehearsed.Evidence.Dependencies
	dependencies.SoleWriters = analysis.ListSoleWriters()
	program.Dependencies = &dependencies
	transaction, err := r.Transaction.ContinueWith(ctx, program)
	if err != nil {
		return nil, nil, err
	}
	replay, err := startReplay(ctx, r.Session, transaction, false)
	if err != nil {
		return nil, nil, err
	}
	outcome, err := executeProgram(ctx, transaction, program)
	if err != nil {
		return nil, nil, err
	}
	transaction.SetRecording(false)
	executed := analysis.Complete(rehearsed.Evidence.AccessedTables, outcome.Writes)
	executed.UntrackedReads = rehearsed.Evidence.Footprint.UntrackedReads // Only an execution finds those of opaque code.
	executed.RangedSequences = rehearsed.Evidence.Footprint.RangedSequences
	executed.IsTraced = rehearsed.Evidence.Footprint.IsTraced
	return &Rehearsal{Program: program, Result: outcome.Result, Evidence: Evidence{
		Queue: queue, SetvalMode: program.SetvalMode, SchemaVersion: rehearsed.Evidence.SchemaVersion, Dependencies: &dependencies, Footprint: executed,
		Durations: outcome.ListDurations(program), RowLocks: outcome.RowLocks, UpdatedKeys: outcome.UpdatedKeys, WidestWrite: outcome.WidestWrite,
		AccessedTables: rehearsed.Evidence.AccessedTables, ReadableTables: rehearsed.Evidence.ReadableTables, CapturedBytes: outcome.CapturedBytes,
	}}, replay, program.UseSmallImages(rehearsed.Evidence.ReadableTables, rehearsed.Result)
}
