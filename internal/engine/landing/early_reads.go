package landing

import (
	"cmp"
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/plan"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/engine/seal"
	"github.com/pgland/pgland/internal/sql/analyzer"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/model"
)

// earlyReads validates, by its footprint, whatever a transaction reads before its fence
// and no view covers. It is empty if every step is fenced.
type earlyReads struct {
	analysis *analyzer.Analysis
	isEarly  func(footprint.Origin) bool
	since    seal.Since
	// preliminaryWatch lasts for the transaction, because the index's history has neither
	// long values nor much more than half a minute.
	preliminaryWatch *seal.Watch

	// The other fields are of the current try, as of the end of its early parts.
	footprint *footprint.Footprint
	watch     *seal.Watch
	tables    []model.TableResult
}

func (e *earlyReads) close() {
	for _, watch := range []*seal.Watch{e.preliminaryWatch, e.watch} {
		if watch != nil {
			watch.Close()
		}
	}
}

func (a *attempt) selectOrigins(isSelected func(*step, plan.Placement) bool) func(footprint.Origin) bool {
	origins := map[footprint.Origin]bool{}
	for _, index := range a.executor.listStepIndexes(isSelected) {
		origins[a.steps[index].origin] = true
	}
	return func(origin footprint.Origin) bool { return origins[origin] }
}

// buildEarlyProgram returns a program in which each statement that is divided without a
// view omits the keys that it runs in the fence.
func (a *attempt) buildEarlyProgram() *execution.Program {
	program := *a.program
	file := *program.File
	program.File = &file
	file.Statements = slices.Clone(file.Statements)
	for index := range file.Statements {
		placement := a.plan.Steps[index]
		if placement.IsDivided() && !validatesOwnReads(a.steps[index], placement) {
			file.Statements[index].SQL = cmp.Or(a.executor.formatUntil(index, plan.PhaseWarm), file.Statements[index].SQL)
		}
	}
	return &program
}

// watchEarlyReads precedes the transaction's first step.
func (a *attempt) watchEarlyReads(ctx context.Context) (err error) {
	if !a.executor.hasStep(isEarly) {
		return nil
	}
	early := &a.early
	connection := a.session.GetConnection()
	early.since, err = a.lander.Index.GetPresent(ctx, connection)
	if err != nil {
		return err
	}
	early.isEarly = a.selectOrigins(isEarly)
	early.analysis, err = rehearsal.Analyze(ctx, connection, a.buildEarlyProgram(), func(analysis *analyzer.Analysis) {
		analysis.IsLivePart = early.isEarly
		if a.forcedPlan != nil {
			analysis.Limits.MaxProbeRows = cmp.Or(a.forcedPlan.MaxProbeRows, analysis.Limits.MaxProbeRows)
		}
		analysis.SkipsOwnReads = a.selectOrigins(validatesOwnReads)
	})
	if err != nil {
		return err
	}
	if a.needsTrace && a.request.Evidence.Footprint.IsTraced {
		err = a.transaction.StartTrace(ctx, early.analysis)
		if err != nil {
			return err
		}
	}
	early.preliminaryWatch = a.lander.Index.Watch(early.analysis.Complete(nil, nil).Select(early.isEarly).WithoutLockedReads(), early.since)
	return nil
}

// completeEarlyReads follows a try's last early part.
func (a *attempt) completeEarlyReads(ctx context.Context) (err error) {
	early := &a.early
	early.footprint, err = a.transaction.FinishFootprint(ctx, early.analysis)
	if err != nil {
		return err
	}
	a.transaction.SetRecording(false)
	early.tables = a.transaction.GetOutcome().Result.Tables
	if early.watch != nil {
		early.watch.Close()
	}
	early.watch = a.lander.Index.ContinueWatch(early.preliminaryWatch, early.footprint.Select(early.isEarly).WithoutLockedReads(), early.since)
	return nil
}

// uninterruptedQuerier keeps the end of a query's context from closing its connection.
// The watchdog bounds those queries instead.
type uninterruptedQuerier struct{ connection *pgx.Conn }

func (q uninterruptedQuerier) Query(ctx context.Context, sql string, arguments ...any) (pgx.Rows, error) {
	return q.connection.Query(context.WithoutCancel(ctx), sql, arguments...)
}

func (q uninterruptedQuerier) QueryRow(ctx context.Context, sql string, arguments ...any) pgx.Row {
	return q.connection.QueryRow(context.WithoutCancel(ctx), sql, arguments...)
}

// sealEarlyReads waits for the feed, and returns a *ContentionError unless the early
// reads are still current.
func (a *attempt) sealEarlyReads(ctx context.Context) error {
	if a.early.watch == nil {
		return nil
	}
	result, err := a.early.watch.SealInSession(ctx, uninterruptedQuerier{a.session.GetConnection()})
	if err != nil || len(result.Conflicts) == 0 {
		return err
	}
	conflicts := map[int]stepConflict{}
	for _, index := range a.executor.listStepIndexes(isEarly) {
		rate, hasConflict := result.Origins[a.steps[index].origin]
		if hasConflict && !result.IsGap {
			conflicts[index] = stepConflict{rate: rate}
		}
	}
	if len(conflicts) == 0 && !result.IsGap {
		slowest := slices.MaxFunc(a.executor.listStepIndexes(isEarly), func(left, right int) int { return cmp.Compare(a.steps[left].Duration, a.steps[right].Duration) })
		conflicts[slowest] = stepConflict{rate: result.ConflictRate}
	}
	return &ContentionError{Kind: ContentionConflict, Detail: "data that a slow step read changed before the fence", Conflicts: result.Conflicts, stepConflicts: conflicts}
}

// verifyEarlyQueries fails if the fence wrote a table that a query had read before. The
// plan rules that out for statements, but deferred triggers also run in the fence.
func (a *attempt) verifyEarlyQueries() error {
	outcome := a.transaction.GetOutcome()
	for _, index := range a.executor.listStepIndexes(func(current *step, placement plan.Placement) bool {
		return current.IsQuery && isEarly(current, placement)
	}) {
		current := a.steps[index]
		reads := a.early.footprint.Select(func(origin footprint.Origin) bool { return origin == current.origin })
		for oid := range outcome.Writes {
			table := a.program.Catalog.GetTable(oid)
			isCovered := a.plan.Steps[index].IsDivided() && table == current.anchor
			if !isCovered && reads.ReadsTable(oid) && a.mayWriteInTrigger(table) &&
				execution.CountWrites(outcome.Result.Tables, table.QualifiedName) != execution.CountWrites(a.early.tables, table.QualifiedName) {
				return &planError{index, "a trigger inside the fence wrote " + table.QualifiedName + ", which a slow query had read"}
			}
		}
	}
	return nil
}

// mayWriteInTrigger is false if only the file's own statements write table.
func (a *attempt) mayWriteInTrigger(table *catalog.Table) bool {
	isWrittenByStatement := false
	for _, current := range a.steps {
		for _, use := range current.uses.Tables {
			isWrite := use.RootOID == table.OID && isWritingUse(use)
			if isWrite && !use.IsOwn {
				return true
			}
			isWrittenByStatement = isWrittenByStatement || isWrite
		}
	}
	return !isWrittenByStatement || a.request.Evidence.Footprint.IsOpaque
}
