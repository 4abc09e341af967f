package shadow

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/decompose"
	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/internal/proposal"
	"github.com/pgland/pgland/internal/proposal/syntax"
	"github.com/pgland/pgland/internal/rehearsal"
	"github.com/pgland/pgland/internal/sqlstate"
	"github.com/pgland/pgland/model"
)

// ErrNotSplit means that a proposal must be rehearsed in one transaction.
var ErrNotSplit = errors.New("the proposal is not rehearsed in parts")

// maxRowsPerWrite is how many rows a rehearsal in parts may read for each that it
// should write. In one transaction, a write costs more than that many reads.
const maxRowsPerWrite = 20

// maxBranchWorkers stays below a branch's max_connections.
const maxBranchWorkers = 8

// SplitRehearsal rehearses a large change as staging would execute it, in parallel
// and without storing the result. That gives its counts, checks and effects. The
// statements then run on the real tables for a sample of keys, which gives the
// rest of the evidence and the cross-check.
type SplitRehearsal struct {
	*job
	connect func(context.Context) (*execution.Session, error)
}

// findings is what the batches of a SplitRehearsal report, besides the tally.
type findings struct {
	mutex sync.Mutex
	// failedChecks is by the check's index.
	failedChecks map[int]model.CheckResult
	// totals has a row of SQL for each term of each batch.
	totals []string
	// writtenKeys has some keys of each table that had an effect.
	writtenKeys map[uint32][][]string
}

// PlanSplitRehearsal returns ErrNotSplit unless file is large and fits the
// strategy. It writes nothing. connect opens a runner session on a branch.
func PlanSplitRehearsal(
	ctx context.Context, connect func(context.Context) (*execution.Session, error), tables *catalog.Catalog, file *proposal.File,
	validateEffect func(model.Effect) error, config Config,
) (*SplitRehearsal, error) {
	session, err := connect(ctx)
	if err != nil {
		return nil, err
	}
	defer session.Close()
	program, evidence, err := rehearsal.Predict(ctx, session, tables, file)
	if err != nil {
		return nil, err
	}
	p, err := newPlan(ctx, session.GetConnection(), program, evidence, time.Now().Truncate(time.Microsecond), config)
	if err != nil {
		return nil, errors.Join(ErrNotSplit, err)
	}
	if p.estimatedWriteCount < max(config.MinSplitRehearsalRows, p.countCopiedRows()/maxRowsPerWrite) || !p.isDecidedByBatches() {
		return nil, ErrNotSplit
	}
	p.findings = &findings{failedChecks: map[int]model.CheckResult{}, writtenKeys: map[uint32][][]string{}}
	return &SplitRehearsal{&job{plan: p, stager: &Stager{Options: Options{Config: config, ValidateEffect: validateEffect}}, tally: newTally(p)}, connect}, nil
}

// isDecidedByBatches is false if the rehearsal needs the rows' old values, the
// unique indexes of a target, or a refusal for a table that is not enrolled.
func (p *plan) isDecidedByBatches() bool {
	isGenerated := func(t *table, columns []string) bool {
		return slices.ContainsFunc(columns, func(column string) bool { return slices.Contains(t.generatedDefaults, column) })
	}
	return !slices.ContainsFunc(p.tables, func(t *table) bool {
		return p.hasBlindWrites(t) || (t.source != nil && !t.source.isConstant() &&
			slices.ContainsFunc(t.facts.UniqueColumns, func(columns []string) bool { return !isGenerated(t, columns) }))
	}) && !slices.ContainsFunc(p.listAccessedOIDs(), func(oid uint32) bool { return !p.program.Catalog.GetTable(oid).IsEnrolled })
}

func (p *plan) listAccessedOIDs() (oids []uint32) {
	for oid := range p.listLogs() {
		oids = append(oids, oid, p.program.Catalog.GetRoot(oid).OID)
	}
	slices.Sort(oids)
	return slices.Compact(oids)
}

// Run is like [rehearsal.Run], but can return ErrNotSplit. No other transaction
// may be writing on the branch.
func (r *SplitRehearsal) Run(ctx context.Context) (rehearsed *rehearsal.Rehearsal, err error) {
	defer r.closeWorkers()
	startedAt := time.Now()
	if err = r.executeParts(ctx); err == nil {
		rehearsed, err = r.executeSample(ctx, time.Since(startedAt))
	}
	if refusal, isRefusal := errors.AsType[*model.Refusal](err); (isRefusal && refusal.Reason == model.ReasonUnsupported) || (!isRefusal && sqlstate.GetCode(err) != "") {
		return nil, fmt.Errorf("%w: %s", ErrNotSplit, err.Error())
	}
	return rehearsed, err
}

func (r *SplitRehearsal) executeParts(ctx context.Context) error {
	r.workers = make([]*execution.Session, min(r.stager.Config.WorkerCount, maxBranchWorkers))
	if err := r.openWorkers(ctx, r.connect); err != nil {
		return err
	}
	if err := r.bindScripts(ctx, r.workers[0].GetConnection()); err != nil {
		return err
	}
	if err := r.stageRanges(ctx, fullSpeed{}); err != nil {
		return err
	}
	// A term without rows still needs the columns' types.
	totals := append(r.findings.totals, "(0, 0::numeric, 0::bigint)") //nolint:gocritic // The findings are complete.
	checks, err := r.bindAggregations("(VALUES " + strings.Join(totals, ", ") + ") totals (term, value, row_count)")
	if err != nil {
		return err
	}
	batch := r.beginBatch()
	for _, check := range checks {
		batch.queueCheck(check)
	}
	return batch.commit(ctx, r.workers[0])
}

// executeSample takes the time of executeParts as that of each staged query.
func (r *SplitRehearsal) executeSample(ctx context.Context, elapsed time.Duration) (*rehearsal.Rehearsal, error) {
	sample := rehearsal.Sample{Statements: map[int]string{}, Queries: r.fenced, AccessedTables: r.listAccessedOIDs()}
	for _, t := range r.tables {
		if t.source != nil || t.isConstant() {
			continue
		}
		// The cross-check also compares the table's first keys.
		rows, _ := r.workers[0].GetConnection().Query(ctx, t.expand(`SELECT %s FROM {table} ORDER BY {key} LIMIT %d`, t.formatKeyArray(), crossCheckKeyCount))
		keys, err := pgx.CollectRows(rows, pgx.RowTo[[]string])
		if err != nil {
			return nil, err
		}
		for _, step := range t.steps {
			if step.isStatement() {
				if sample.Statements[step.Index], err = step.Restrict(decompose.KeySet{Keys: append(keys, r.findings.writtenKeys[t.OID]...)}); err != nil {
					return nil, err
				}
			}
		}
	}
	r.closeWorkers()
	r.workers = make([]*execution.Session, 2)
	for index := range r.workers {
		var err error
		if r.workers[index], err = r.connect(ctx); err != nil {
			return nil, err
		}
	}
	complete := func(rehearsed *rehearsal.Rehearsal) (err error) {
		if err := r.completeRehearsal(rehearsed, elapsed); err != nil || rehearsed.FailedCheck != nil {
			return err
		}
		if rehearsed.Evidence.Shadow, err = Assess(ctx, r.workers[0], r.workers[1], rehearsed, r.stager.Config); err == nil && rehearsed.Evidence.Shadow.Obstacle != nil {
			return rehearsed.Evidence.Shadow.Obstacle
		}
		return err
	}
	return rehearsal.RunWithCatalog(ctx, r.workers[0], r.program.Catalog, r.program.File,
		rehearsal.Hooks{ValidateEffect: r.stager.ValidateEffect, Sample: &sample, Inspectors: []func(*rehearsal.Rehearsal) error{complete}})
}

// completeRehearsal replaces the sample's counts and times by those of all rows.
func (r *SplitRehearsal) completeRehearsal(rehearsed *rehearsal.Rehearsal, elapsed time.Duration) error {
	result, sampled := &rehearsed.Result, rehearsed.Result.Tables
	_, effects := r.tally.takeEffects(true)
	rehearsed.Effects, result.Tables = append(rehearsed.Effects, effects...), []model.TableResult{}
	if err := r.tally.addTo(result, r.plan, nil); err != nil {
		return err
	}
	var sampledCount, totalCount int64
	for index := range result.Tables {
		total := &result.Tables[index]
		if part := slices.IndexFunc(sampled, func(candidate model.TableResult) bool { return candidate.Table == total.Table }); part >= 0 {
			total.Columns, total.Samples = sampled[part].Columns, sampled[part].Samples
			sampledCount += sampled[part].Inserted + sampled[part].Updated + sampled[part].Deleted
		}
		totalCount += total.Inserted + total.Updated + total.Deleted
	}
	durations := rehearsed.Evidence.Durations
	for index, step := range r.program.ListSteps() {
		if step.Kind == execution.StepStatement {
			durations[index] = time.Duration(float64(durations[index]) * float64(max(totalCount, 1)) / float64(max(sampledCount, 1)))
		} else if !slices.Contains(r.fenced, step) {
			durations[index] = elapsed
		}
	}
	result.DurationMilliseconds = model.ToMilliseconds(execution.SumDurations(durations))
	r.addStagedChecks(result, r.findings.failedChecks)
	if index := slices.IndexFunc(result.Checks, func(check model.CheckResult) bool { return !check.Passed }); index >= 0 {
		rehearsed.FailedCheck = execution.NewCheckRefusal(r.program.File.Checks[index], result.Checks[index])
	}
	return nil
}

func (t *table) formatKeyArray() string {
	values := make([]string, len(t.Key))
	for index, column := range t.Key {
		values[index] = syntax.QuoteIdentifier(column) + "::text"
	}
	return "ARRAY[" + strings.Join(values, ", ") + "]"
}

// queueWrittenKeys notes keys from the workspace, until there are enough for a sample.
func (f *findings) queueWrittenKeys(batch *pgx.Batch, t *table) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if t.source != nil || t.isConstant() || len(f.writtenKeys[t.OID]) >= crossCheckKeyCount {
		return
	}
	queries := []string{t.expand(`SELECT {key} FROM {replaced}`)}
	for _, target := range t.targets {
		queries = append(queries, t.expand(`SELECT (%s::{keys}).* FROM %s`, decompose.SourceColumn, target.expand(`{added}`)))
	}
	batch.Queue(fmt.Sprintf(`SELECT %s FROM (%s) written LIMIT %d`, t.formatKeyArray(), strings.Join(queries, " UNION ALL "), crossCheckKeyCount)).
		Query(func(rows pgx.Rows) error {
			keys, err := pgx.CollectRows(rows, pgx.RowTo[[]string])
			f.mutex.Lock()
			defer f.mutex.Unlock()
			f.writtenKeys[t.OID] = append(f.writtenKeys[t.OID], keys...)
			return err
		})
}

func (f *findings) addFailedCheck(index int, result model.CheckResult) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(result.FailingRows) > len(f.failedChecks[index].FailingRows) {
		f.failedChecks[index] = result
	}
}

func (f *findings) readTotal(rows pgx.Rows) error {
	var total string
	_, err := pgx.ForEachRow(rows, []any{&total}, func() error {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.totals = append(f.totals, total)
		return nil
	})
	return err
}

// fullSpeed is the pacer of a branch, which has no customers, and of the last repairs.
type fullSpeed struct{}

func (fullSpeed) wait(ctx context.Context, _ int, _ time.Duration) error { return ctx.Err() }
