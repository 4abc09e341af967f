package shadow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/engine/shadow/routine"
	"github.com/pgland/pgland/internal/engine/shadow/unsupported"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/model"
)

// maxSwappedLeaves bounds the locks and the catalog updates inside the fence.
const maxSwappedLeaves = 256

const setBuffersSQL = `SET temp_buffers = '64MB'`

// plan divides a proposal into staged steps, grouped by unit, and fenced queries.
type plan struct {
	program  *execution.Program
	expected expectation
	routines *routine.Inspector
	limits   sizeLimits
	// now is the transaction's time in every step.
	now time.Time
	routine.Traits
	// stepTraits leaves out the triggers and the defaults.
	stepTraits routine.Traits
	// settings are those that the proposal has changed, by name.
	settings map[string]string
	// eagerSteps have a subquery or an expression that staging can evaluate for more rows than PostgreSQL does.
	eagerSteps []execution.Step
	// reorderedSteps join or group rows, so a repair can evaluate a key's expression for a row that a condition excludes.
	reorderedSteps []execution.Step
	// rowTypeDefinitions create the temporary tables whose row types the data of COPY has.
	rowTypeDefinitions []string
	// mirrorRestriction, if set, is why no write can be mirrored.
	mirrorRestriction string
	// writeInputs are the derived tables on which written rows depend.
	writeInputs []*derivedTable
	// writesInPlace is true if some written table is not swapped. There is then no mirror.
	writesInPlace bool
	// resolvesConflicts is true if plain SQL may avoid a unique violation that staging meets.
	resolvesConflicts bool
	// rangedSequenceOIDs are the sequences to which rule 1 of lock_order.go applies.
	rangedSequenceOIDs []uint32
	// hasFormattingEffect is true if a staged effect query can truncate the text of a number.
	hasFormattingEffect bool

	fenced []execution.Step
	// fencedSQL has the SQL of the fenced steps that read the transaction's time.
	fencedSQL map[execution.Step]string
	// tables are the permanent tables that are written or have a unit.
	tables []*table
	// units has each unit after its inputs.
	units []*unit
	// statementIndexes has the index in the file of the statement at each position.
	statementIndexes []int
	// boundOIDs are the relations that the bound steps name.
	boundOIDs []uint32
}

// planner makes a plan, in a transaction that has the proposal's temporary tables without their rows.
type planner struct {
	*plan
	connection *pgx.Conn
	// step is the one that is being added.
	step        execution.Step
	objectCount int
	// locals has the temporary tables, by OID.
	locals map[uint32]*table
	// cuts has the rows of each subtree that was cut.
	cuts        map[*relational.Input][]*derivedTable
	currentCopy copyData
	// constants is the unit of the inserts that read no table, or nil.
	constants *unit
	// repairedValues replaces it for an insert that mayGenerateUnderRowLock, or is nil.
	repairedValues *unit
	// avoidsAnchors gives inserts units of their own, which breaks a cycle among units.
	avoidsAnchors bool
	// defersConstraints is true after SET CONSTRAINTS ALL DEFERRED.
	defersConstraints bool
	// deferredGuards follow the last statement.
	deferredGuards []guard
	sequenceUses   []sequenceUse
	generations    []generation
	triggerActions []triggerAction
	// functionTableOIDs are the tables that functions and triggers of the current statement read.
	functionTableOIDs []uint32
	// inlinedFunctionOIDs has the function of each call that was replaced by a subquery. No Traits have its tables.
	inlinedFunctionOIDs []uint32
	// lateReadOIDs are those that PostgreSQL can read after a cascade or a trigger action of that statement.
	lateReadOIDs []uint32
	statementOrder
	// triggerContext is that of the current write.
	triggerContext triggerContext
	// isInConsequence is true while its cascades and trigger actions are added.
	isInConsequence bool
}

// expectation is what a plan takes from a rehearsal. None of it is trusted: staging fails if it does not hold.
type expectation struct {
	*rehearsal.Evidence
	// writes has the counts of each root table in which a row was written.
	writes []model.TableResult
	// accessedOIDs includes the partitions that received rows. If it is empty, any may.
	accessedOIDs []uint32
	// isOutdated is true if the schema or the role's settings have changed since.
	isOutdated bool
	// storesRows is true if the landing should store its row writes.
	storesRows bool
}

func (e expectation) getWrites(root *catalog.Table) model.TableResult {
	for _, counts := range e.writes {
		if counts.Table == root.QualifiedName {
			return counts
		}
	}
	return model.TableResult{}
}

// newPlan returns a *model.Refusal if the strategy does not fit program.
// connection is a runner's, and is not in a transaction.
func newPlan(ctx context.Context, connection *pgx.Conn, program *execution.Program, expected expectation, now time.Time, config Config) (*plan, error) {
	if !program.Catalog.HasStandardSettings {
		return nil, newDeclination("the role's settings change how SQL is parsed, values are printed or triggers fire")
	}
	// This cannot change once a temporary table has been used.
	_, err := connection.Exec(ctx, setBuffersSQL)
	if err != nil {
		return nil, err
	}
	for avoidsAnchors := false; ; avoidsAnchors = true {
		p := &planner{connection: connection, avoidsAnchors: avoidsAnchors, locals: map[uint32]*table{}, cuts: map[*relational.Input][]*derivedTable{}}
		p.plan = &plan{
			program: program, expected: expected, routines: routine.NewInspector(connection, now), now: now, limits: getSizeLimits(),
			settings: map[string]string{}, fencedSQL: map[execution.Step]string{},
		}
		transaction, err := connection.Begin(ctx)
		if err != nil {
			return nil, err
		}
		step, err := p.addSteps(ctx)
		if err == nil {
			err = p.checkSize(config)
		}
		rollbackError := transaction.Rollback(ctx)
		if rollbackError != nil {
			return nil, errors.Join(err, rollbackError)
		}
		if avoidsAnchors || !errors.Is(err, errCycle) {
			return p.plan, p.explain(err, step)
		}
	}
}

// addSteps returns the step, if any, that has caused its error.
func (p *planner) addSteps(ctx context.Context) (*execution.Step, error) {
	_, err := p.connection.Exec(ctx, execution.DisableEventTriggersSQL)
	if err != nil {
		return nil, err
	}
	steps := p.program.ListSteps()
	for index, statement := range p.program.File.Statements {
		p.step = steps[index]
		err = p.addFileStatement(ctx, statement)
		if err != nil {
			return &p.step, err
		}
	}
	err = p.addConstraints(ctx)
	if err != nil {
		return nil, err
	}
	p.orderGeneratedValues()
	for _, p.step = range p.selectStagedQueries() {
		err = p.addQuery(ctx)
		if err != nil {
			return &p.step, err
		}
	}
	for _, complete := range []func(context.Context) error{p.completeTables, p.checkLockingClauses, p.checkSnapshotReaders, p.checkLoggedTables, p.bindFencedSteps, p.checkFunctionSettings} {
		err = complete(ctx)
		if err != nil {
			return nil, err
		}
	}
	p.sortUnits()
	return nil, cmp.Or(p.checkSequenceOrder(), p.checkClockOrder())
}

// explain turns an error that declines the proposal into a refusal. step may be nil.
func (p *plan) explain(err error, step *execution.Step) error {
	cause, isRestriction := errors.AsType[*unsupported.Error](err)
	unsupportedError, isUnsupported := errors.AsType[*relational.UnsupportedError](err)
	rejection, isRejected := errors.AsType[*pgconn.PgError](err)
	switch {
	case isRestriction:
	case isRejected:
		return rejection
	case relational.NeedsMaterialization(err):
		cause = &unsupported.Error{Remedy: "Write NOT MATERIALIZED in that query, which can be in a view or a subquery, or move it to the top of the statement."}
		err = errors.New("it uses " + unsupportedError.Construct)
	case isUnsupported:
		cause = &unsupported.Error{Remedy: unsupported.UsePlainForm}
		err = errors.New("it uses " + unsupportedError.Construct)
	default:
		return err
	}
	description := "the change"
	line := 0
	if step != nil {
		description, line = p.program.Describe(*step)
	}
	return &model.Refusal{
		Reason: model.ReasonUnsupported, Line: line, Hint: cause.Remedy,
		Message: fmt.Sprintf("%s cannot be staged key by key, because %v", description, err),
	}
}

// getPosition returns the number of the current statement. Each statement of a DO block has
// one, and so have the writes of a foreign key's action and those of a trigger's UPDATE.
func (p *plan) getPosition() int { return len(p.statementIndexes) }

// takeNumber returns a number for the name of an object.
func (p *planner) takeNumber() int {
	p.objectCount++
	return p.objectCount
}

func (p *plan) findTable(rootOID uint32) *table {
	index := slices.IndexFunc(p.tables, func(candidate *table) bool { return candidate.OID == rootOID })
	if index < 0 {
		return nil
	}
	return p.tables[index]
}

func (p *plan) listSwappedTables() []*table {
	return slices.DeleteFunc(slices.Clone(p.tables), func(t *table) bool { return !t.isSwapped() })
}

func (p *plan) isWhollySwapped(rootOID uint32) bool {
	t := p.findTable(rootOID)
	return t != nil && t.isSwapped() && t.hasAllLeaves()
}

func (p *plan) checkSize(config Config) error {
	leafCount := len(p.listSwappedOIDs())
	var byteCount int64
	for _, t := range p.listSwappedTables() {
		byteCount += t.sumLeaves(func(leaf leafFacts) int64 { return leaf.ByteCount })
	}
	gigabytes := float64(byteCount) / 1e9
	switch {
	case leafCount == 0:
		return unsupported.New("Add an index for its slow query.", "its slow part writes nothing")
	case leafCount > maxSwappedLeaves:
		return unsupported.New("Add a condition on the partition key.", "it can affect %d tables and partitions, and the limit is %d", leafCount, maxSwappedLeaves)
	case gigabytes > config.MaxCopyGigabytes:
		return unsupported.New("Free that much disk space on every node and raise shadow.max_copy_gigabytes.",
			"its shadow tables would take %.3g GB, and the limit is %g GB", gigabytes, config.MaxCopyGigabytes)
	}
	return nil
}

func (p *plan) listSwappedOIDs() (oids []uint32) {
	for _, t := range p.listSwappedTables() {
		oids = append(oids, t.listLeafOIDs()...)
	}
	return oids
}

// listObjectOIDs returns the relations and functions that the plan has inspected.
func (p *plan) listObjectOIDs() []uint32 {
	oids := slices.Concat(p.boundOIDs, p.routines.ListFunctionOIDs())
	for _, t := range p.tables {
		oids = append(oids, t.OID)
		// The constraint of a default partition depends on those that are not staged.
		for _, leaf := range p.program.Catalog.ListLeaves(t.OID) {
			oids = append(oids, leaf.OID)
		}
	}
	for rootOID, log := range p.listLogs() {
		oids = append(oids, rootOID)
		for _, leaf := range log.leaves {
			oids = append(oids, leaf.OID)
		}
	}
	return oids
}

// countCopiedRows estimates the rows that staging goes through.
func (p *plan) countCopiedRows() (rowCount int64) {
	for _, t := range p.tables {
		if t.unit != nil {
			rowCount += t.countRows()
		}
	}
	return rowCount
}
