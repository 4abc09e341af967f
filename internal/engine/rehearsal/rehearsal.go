// Package rehearsal executes a proposal on a branch and collects its evidence.
//
// The transaction is always rolled back. What remains is a report for the author
// and an [Evidence] for the seal and the landing.
package rehearsal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/failpoint"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/overwrite"
	"github.com/pgland/pgland/internal/engine/plan"
	"github.com/pgland/pgland/internal/engine/updatequeue"
	"github.com/pgland/pgland/internal/sql/analyzer"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/model"
)

// A new branch has empty caches, which can make a statement ten times slower
// than on the primary. Between these durations that could change the strategy,
// so the steps are timed again.
const (
	minRetimedDuration = 3 * time.Millisecond
	maxRetimedDuration = 2 * time.Second
	// From minBulkWriteCount writes on, a change that takes at most maxWarmWriteDuration for each is not timed again.
	minBulkWriteCount    = 5000
	maxWarmWriteDuration = 40 * time.Microsecond
	// maxTraceSlowdown is how many times as long a traced step can take.
	maxTraceSlowdown = 4
)

// minTypedRowCount is the number of rows whose printing takes as long as the creation of their tables.
const minTypedRowCount = 2000

// Evidence is what a landing needs to know about a rehearsal.
type Evidence struct {
	SchemaVersion int64                   `json:"schema_version"`
	Dependencies  *execution.Dependencies `json:"dependencies"`
	Footprint     *footprint.Footprint    `json:"footprint"`
	Overwrites    overwrite.Analysis      `json:"overwrites"`
	Baseline      overwrite.Baseline      `json:"baseline"`
	SetvalMode    analyzer.SetvalMode     `json:"setval_mode,omitempty"`
	// Durations has the time of each step, in the order of Program.ListSteps.
	Durations      []time.Duration         `json:"durations"`
	RowLocks       []execution.RowLock     `json:"row_locks"`
	AccessedTables []uint32                `json:"accessed_tables"`
	UpdatedKeys    []execution.UpdatedKeys `json:"updated_keys"`
	WidestWrite    execution.WidestWrite   `json:"widest_write,omitzero"`
	CapturedBytes  int64                   `json:"captured_bytes,omitempty"`
	// UsedSequences names the sequences that opaque code has used. It is nil if they are unknown.
	UsedSequences []string `json:"used_sequences"`
	// ReadableTables names the accessed tables whose every row the role may see.
	ReadableTables []string `json:"readable_tables"`
	// Elapsed is the time from the request for a branch to the end of the rehearsal.
	Elapsed time.Duration `json:"elapsed"`
	// RunID names the preliminary footprint that the leader may have watched.
	RunID string `json:"run_id,omitempty"`
	// Rewrites follows Durations. It is empty if every step must run as written.
	Rewrites []Rewrite `json:"rewrites,omitempty"`
	// Schedules lists those that gave the result of the file as written.
	Schedules []plan.Schedule `json:"schedules,omitempty"`
	// HasFinalSchedules forbids verifying others: one order gave another result, or the writes are too many.
	HasFinalSchedules bool `json:"has_final_schedules,omitempty"`
	// Queued is the evidence of the same file with an update queue, if that gave the same
	// result. Only it has Queue. QueueRestriction says why a busy table has no queue.
	Queued           *Evidence          `json:"queued,omitempty"`
	Queue            *updatequeue.Queue `json:"queue,omitempty"`
	QueueRestriction string             `json:"queue_obstacle,omitempty"`
	// Shadow is nil if the shadow strategy was not assessed.
	Shadow *ShadowAssessment `json:"shadow,omitempty"`
}

// ShadowAssessment says whether the shadow strategy fits a proposal.
type ShadowAssessment struct {
	// Restriction is nil if it does.
	Restriction     *model.Refusal `json:"obstacle,omitempty"`
	CopiedRowCount  int64          `json:"copied_row_count"`
	WrittenRowCount int64          `json:"written_row_count"`
	// InPlaceRowCount is the number of written rows that are inserted into tables without a copy.
	InPlaceRowCount int64 `json:"in_place_row_count,omitempty"`
	// WrittenTables names the tables in which the rehearsal wrote a row.
	WrittenTables []string `json:"written_tables,omitempty"`
	// IsCompared is true if staging every row gave the rehearsal's result.
	IsCompared bool `json:"is_compared"`
	// UnlinkedTables names the tables of which any change restarts the staging.
	UnlinkedTables []string `json:"unlinked_tables,omitempty"`
}

// Rehearsal is a completed execution on a branch.
type Rehearsal struct {
	Program    *execution.Program
	Result     model.Result
	ReadTables []string
	Effects    []model.Effect
	Evidence   Evidence
	// Queued is the rehearsal whose evidence is Evidence.Queued.
	Queued *Rehearsal
	// MeasuredRowAges is nil until package landing stores the ages of the written rows in it.
	MeasuredRowAges any
	// outcome has the written rows.
	outcome execution.Outcome
	// FailedCheck is the refusal for the first check that failed, or nil.
	FailedCheck *model.Refusal
}

// Run rehearses file in session, which is connected to a branch. An error is a
// *model.Refusal if the proposal caused it. Each inspector is called after the
// steps, before their transaction is rolled back.
func Run(
	ctx context.Context, session *execution.Session, file *proposal.File, validateEffect func(model.Effect) error, inspectors ...func(*Rehearsal) error,
) (*Rehearsal, error) {
	tables, err := catalog.Load(ctx, session.GetConnection())
	if err != nil {
		return nil, err
	}
	return RunWithCatalog(ctx, session, tables, file, Hooks{ValidateEffect: validateEffect, Inspectors: inspectors})
}

// Start describes an execution that is about to begin.
type Start struct {
	Program *execution.Program
	// Footprint is preliminary.
	Footprint *footprint.Footprint
	// Now is the value of now().
	Now             time.Time
	HasLoginTrigger bool
	// HasPrivateSequences is true if other sessions' calls of nextval cannot affect the execution.
	HasPrivateSequences bool
}

// Hooks are the caller's parts of a rehearsal. Each is optional.
type Hooks struct {
	ValidateEffect func(model.Effect) error
	// ObserveStart receives, before the first statement, the footprint as far as it is known.
	ObserveStart func(preliminary *footprint.Footprint)
	Inspectors   []func(*Rehearsal) error
	// Connect opens a further session on the branch, in which slow steps are scanned meanwhile.
	Connect func(context.Context) (*execution.Session, error)
	// StartBesideFile is called before the first statement, and stop at the end of the rehearsal.
	StartBesideFile func(context.Context, Start) (stop func())
	// Replay is called last, at the end of an execution of the file as written.
	Replay func(*Rehearsal, *Replay) error
	// IsolatedSequences return the same values in each execution. Those then have separate transactions.
	IsolatedSequences execution.SequencePositions
	// IsUnplanned ends the rehearsal after the Inspectors, and omits the keys and rows that only plans and reports need.
	IsUnplanned bool
}

// RunWithCatalog is Run for a caller that has the session's current catalog.
func RunWithCatalog(ctx context.Context, session *execution.Session, tables *catalog.Catalog, file *proposal.File, hooks Hooks) (*Rehearsal, error) {
	connection := session.GetConnection()
	program, err := execution.NewProgram(file, tables)
	if err == nil {
		err = verifyTranslatedObjects(ctx, connection, program)
	}
	if err != nil {
		return nil, err
	}
	program.Dependencies = &execution.Dependencies{} // The analysis completes them.
	defer session.Rollback(ctx)
	options := execution.Options{IsRehearsal: true, RecordsAccesses: true, RecordsRows: true, ValidateEffect: hooks.ValidateEffect, MinTypedRowCount: getMinTypedRowCount()}
	options.IsolatedSequences = hooks.IsolatedSequences
	if !hooks.IsUnplanned {
		options.RecordsKeys = true
		options.KeptWriteLimit = execution.RowLogLimit
	}
	transaction, err := session.Begin(ctx, program, options)
	if err != nil {
		return nil, err
	}
	analysis, err := Analyze(ctx, connection, program, func(*analyzer.Analysis) {})
	if err != nil {
		return nil, err
	}
	program.SetvalMode = analysis.SetvalMode
	program.ChangesMeaning = analysis.ChangesMeaning()
	getPreliminary := sync.OnceValue(func() *footprint.Footprint { return analysis.Complete(nil, nil) })
	if hooks.ObserveStart != nil {
		hooks.ObserveStart(getPreliminary())
	}
	if err := prepareSteps(ctx, transaction, analysis); err != nil {
		return nil, err
	}
	if err := program.Overwrites.Prepare(ctx, connection, analysis.Overwrites, nil); err != nil {
		return nil, err
	}
	program.Dependencies.IsOpaque = analysis.IsOpaque()
	program.Dependencies.SoleWriters = analysis.ListSoleWriters()
	program.CascadeWriters = analysis.ListCascadeWriters()
	sequenceNames := listSharedSequences(program, hooks, getPreliminary)
	estimatedRowCount, err := transaction.FindSmallStatements(ctx, len(sequenceNames) > 0)
	if err == nil {
		err = transaction.StartTrace(ctx, analysis)
	}
	if err != nil {
		return nil, err
	}
	replay, err := startReplay(ctx, session, transaction, analysis.CanObserveSavepoints() || len(hooks.IsolatedSequences) > 0)
	if err != nil {
		return nil, err
	}
	stopPrescans := replay.startPrescans(ctx, program, hooks.Connect)
	defer stopPrescans()
	if hooks.StartBesideFile != nil {
		start := Start{Program: program, Footprint: getPreliminary(), Now: transaction.StartedAt, HasLoginTrigger: session.HasLoginTrigger()}
		start.HasPrivateSequences, err = replay.usePrivateSequences(ctx, sequenceNames, estimatedRowCount)
		defer hooks.StartBesideFile(ctx, start)()
	}
	if err != nil {
		return nil, err
	}
	outcome, err := executeProgram(ctx, transaction, program)
	if err != nil {
		return nil, err
	}
	if err := program.VerifyImageNames(outcome.Result); err != nil {
		return nil, err
	}
	baseline, err := outcome.Overwrites.BuildBaseline()
	if err != nil {
		return nil, err
	}
	executed, err := transaction.FinishFootprint(ctx, analysis)
	if err != nil {
		return nil, err
	}
	if err := verifyTranslation(ctx, connection, program, executed); err != nil {
		return nil, err
	}
	rehearsal := &Rehearsal{Program: program, outcome: outcome, Result: outcome.Result, Effects: outcome.Effects, Evidence: Evidence{
		SchemaVersion: tables.SchemaVersion, Footprint: executed,
		Overwrites: analysis.Overwrites, Baseline: baseline, Durations: outcome.ListDurations(program),
		RowLocks: outcome.RowLocks, UpdatedKeys: outcome.UpdatedKeys, WidestWrite: outcome.WidestWrite, AccessedTables: outcome.AccessedTables,
		CapturedBytes: outcome.CapturedBytes,
	}}
	rehearsal.Evidence.Dependencies, err = session.LoadDependencies(ctx, rehearsal.Evidence.Footprint, program.Dependencies.SoleWriters)
	if err != nil {
		return nil, err
	}
	rehearsal.Evidence.Dependencies.BaseImageOIDs = program.Dependencies.BaseImageOIDs
	rehearsal.Evidence.SetvalMode = analysis.SetvalMode
	// The open transaction keeps the dependencies with which it began.
	defer func() { program.Dependencies = rehearsal.Evidence.Dependencies }()
	if err := rehearsal.refuseUnloggedReads(ctx, connection); err != nil {
		return nil, err
	}
	rehearsal.FailedCheck, _ = errors.AsType[*model.Refusal](cmp.Or(transaction.VerifyChecks(), program.VerifyTargets(outcome)))
	if err := cmp.Or(rehearsal.listTables(ctx, connection), rehearsal.listUsedSequences(ctx, connection)); err != nil {
		return nil, err
	}
	if err := rehearsal.completeBaseline(ctx, connection); err != nil {
		return nil, err
	}
	for _, inspect := range hooks.Inspectors {
		if err := inspect(rehearsal); err != nil {
			return nil, err
		}
	}
	if hooks.IsUnplanned {
		return rehearsal, nil
	}
	err = rehearsal.remeasureSteps(ctx, replay)
	if _, isRefusal := errors.AsType[*model.Refusal](err); isRefusal {
		return rehearsal, nil // The proposal is not deterministic. Its first execution counts.
	}
	if err == nil && hooks.Replay != nil {
		err = hooks.Replay(rehearsal, replay)
	}
	return rehearsal, err
}

// completeBaseline adds to r.Evidence.Baseline what the overwrite rule needs to know about the rows that r did not write.
func (r *Rehearsal) completeBaseline(ctx context.Context, connection *pgx.Conn) error {
	writeCount := r.Result.CountWrites()
	err := r.Program.Overwrites.FindEmptyColumns(ctx, connection, r.Evidence.Baseline, writeCount)
	if err != nil {
		return err
	}
	return r.outcome.Overwrites.AddKeys(ctx, connection, r.Evidence.Baseline, r.Evidence.Footprint, r.Result)
}

func getMinTypedRowCount() int {
	forced := failpoint.GetForcedPlan()
	if forced != nil && forced.DrawBoolean("typed capture") {
		return 1
	}
	return minTypedRowCount
}

// Analyze analyses program and records the baseline of its footprint. The
// connection is in the transaction that is about to execute program. configure
// is called before the baseline is recorded.
func Analyze(ctx context.Context, connection *pgx.Conn, program *execution.Program, configure func(*analyzer.Analysis)) (*analyzer.Analysis, error) {
	analysis, err := analyzeFile(ctx, connection, program.File, program.Catalog)
	if err != nil {
		return nil, err
	}
	configure(analysis)
	if err := analysis.RecordBaseline(ctx, connection); err != nil {
		return nil, fmt.Errorf("record the footprint's baseline: %w", err)
	}
	return analysis, nil
}

func prepareSteps(ctx context.Context, transaction *execution.Transaction, analysis *analyzer.Analysis) error {
	batch := &pgx.Batch{}
	transaction.QueuePermissions(batch, analysis.IsOpaque())
	if batch.Len() == 0 {
		return nil
	}
	return transaction.Send(ctx, batch)
}

// executeProgram executes the statements, and then the queries with the SQL that suits the number of writes.
func executeProgram(ctx context.Context, transaction *execution.Transaction, program *execution.Program) (execution.Outcome, error) {
	statementCount := len(program.File.Statements)
	steps := program.ListSteps()
	outcome, err := executeSteps(ctx, transaction, steps[:statementCount])
	if err != nil {
		return outcome, err
	}
	err = transaction.FindInvalidImages(ctx)
	if err == nil {
		err = program.UseSmallImages(nil, outcome.Result)
	}
	if err != nil || len(steps) == statementCount {
		return outcome, err
	}
	return executeSteps(ctx, transaction, steps[statementCount:])
}

func executeSteps(ctx context.Context, transaction *execution.Transaction, steps []execution.Step) (execution.Outcome, error) {
	batch := &pgx.Batch{}
	transaction.QueueSteps(batch, steps)
	err := transaction.Send(ctx, batch)
	return transaction.GetOutcome(), err
}

// refuseUnloggedReads returns a refusal if the result depends on an unlogged
// table, which is empty on a branch. Plain inserts depend on none of its rows.
func (r *Rehearsal) refuseUnloggedReads(ctx context.Context, connection *pgx.Conn) error {
	uncoveredOIDs := slices.DeleteFunc(slices.Clone(r.Evidence.AccessedTables), func(oid uint32) bool {
		return r.Program.Catalog.GetTable(oid).Coverage != catalog.CoverageNone || !r.Evidence.Footprint.ReadsTable(r.Program.Catalog.GetRoot(oid).OID)
	})
	if len(uncoveredOIDs) == 0 {
		return nil
	}
	var oid *uint32
	err := connection.QueryRow(ctx, `SELECT min(oid) FROM pg_catalog.pg_class WHERE oid = ANY ($1) AND relpersistence = 'u'`, uncoveredOIDs).Scan(&oid)
	if err != nil || oid == nil {
		return err
	}
	name := r.Program.Catalog.GetTable(*oid).QualifiedName
	return &model.Refusal{
		Reason: model.ReasonUnsupported, Table: name,
		Message: fmt.Sprintf("table %s is unlogged, so a branch has none of its rows and cannot rehearse a proposal that reads, updates or deletes them", name),
		Hint:    "Run ALTER TABLE ... SET LOGGED and `pgland init`, or put the rows in a temporary table of the proposal.",
	}
}

func (r *Rehearsal) listTables(ctx context.Context, connection *pgx.Conn) error {
	var rootOIDs []uint32
	r.ReadTables = []string{}
	for _, oid := range r.Evidence.AccessedTables {
		if root := r.Program.Catalog.GetRoot(oid); !slices.Contains(rootOIDs, root.OID) {
			rootOIDs = append(rootOIDs, root.OID)
			if slices.Contains(r.Evidence.Footprint.ListReadTables(), root.OID) {
				r.ReadTables = append(r.ReadTables, root.QualifiedName)
			}
		}
	}
	slices.Sort(r.ReadTables)
	rows, _ := connection.Query(ctx, `SELECT * FROM pgland.list_readable_tables($1)`, rootOIDs)
	readableOIDs, err := pgx.CollectRows(rows, pgx.RowTo[uint32])
	for _, oid := range readableOIDs {
		r.Evidence.ReadableTables = append(r.Evidence.ReadableTables, r.Program.Catalog.GetTable(oid).QualifiedName)
	}
	return err
}

// remeasureSteps executes the file again if that can improve its durations, or show that it generates a key.
func (r *Rehearsal) remeasureSteps(ctx context.Context, replay *Replay) error {
	replay.Transaction.SetRecording(false)
	total := execution.SumDurations(r.Evidence.Durations)
	limit := maxRetimedDuration
	if r.Evidence.Footprint.IsTraced {
		limit *= maxTraceSlowdown
	}
	writeCount := r.Result.CountWrites()
	isWriteBound := writeCount >= minBulkWriteCount && total <= time.Duration(writeCount)*maxWarmWriteDuration
	if (total < minRetimedDuration || total > limit || isWriteBound) && !r.Evidence.Baseline.NeedsSecondExecution() {
		return nil
	}
	if err := r.Program.UseSmallImages(r.Evidence.ReadableTables, r.Result); err != nil {
		return err
	}
	err := replay.RepeatFile(ctx, r.Program)
	if err != nil {
		return err
	}
	replay.EarlierOutcome = r.outcome
	replay.Transaction.GetOutcome().Overwrites.MarkGeneratedKeys(r.Evidence.Baseline)
	for index, duration := range replay.Transaction.GetOutcome().ListDurations(r.Program) {
		r.Evidence.Durations[index] = min(r.Evidence.Durations[index], duration)
	}
	r.Result.DurationMilliseconds = model.ToMilliseconds(execution.SumDurations(r.Evidence.Durations))
	return nil
}

// listUsedSequences fills r.Evidence.UsedSequences for opaque code. connection is in the rehearsal's transaction.
func (r *Rehearsal) listUsedSequences(ctx context.Context, connection *pgx.Conn) error {
	if !r.Evidence.Footprint.IsOpaque {
		return nil
	}
	return connection.QueryRow(ctx, `SELECT pgland.list_used_sequences()`).Scan(&r.Evidence.UsedSequences)
}
