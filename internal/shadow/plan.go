package shadow

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/internal/rehearsal"
	"github.com/pgland/pgland/internal/relational"
	"github.com/pgland/pgland/internal/shadow/keyed"
	"github.com/pgland/pgland/internal/shadow/obstacle"
	"github.com/pgland/pgland/internal/shadow/routine"
	"github.com/pgland/pgland/model"
)

// maxSwappedLeaves bounds the locks and the catalog updates inside the fence.
const maxSwappedLeaves = 256

// plan divides a proposal into staged steps, grouped by table, and fenced queries.
type plan struct {
	program  *execution.Program
	expected expectation
	// connection is used only while the plan is made.
	connection *pgx.Conn
	routines   *routine.Inspector
	// now is the transaction's time in every step.
	now time.Time
	routine.Traits
	// callsNextval is true if the mirror would have to.
	callsNextval bool

	fenced []execution.Step
	// fencedSQL has the SQL of the fenced steps that read the transaction's time.
	fencedSQL map[execution.Step]string
	// tables has each parent of a dependency before its child.
	tables       []*table
	aggregations []*aggregation
	termCount    int
	// boundOIDs are the relations that the bound steps name.
	boundOIDs []uint32
}

// expectation is what a plan takes from a rehearsal. None of it is trusted: staging fails if it does not hold.
type expectation struct {
	*rehearsal.Evidence
	// writtenTables has the qualified name of each root table in which a row was written.
	writtenTables []string
	// accessedOIDs includes the partitions that received rows. If it is empty, any may.
	accessedOIDs []uint32
	// isOutdated is true if the schema or the role's settings have changed since.
	isOutdated bool
}

// addTraits takes those of code that runs when a key is staged.
func (p *plan) addTraits(traits routine.Traits, isMirrored bool) {
	p.Add(traits)
	p.callsNextval = p.callsNextval || (isMirrored && traits.UsesSequences)
}

// newPlan returns a *model.Refusal if the strategy does not fit program.
// connection is a runner's, and is not in a transaction.
func newPlan(ctx context.Context, connection *pgx.Conn, program *execution.Program, expected expectation, now time.Time, config Config) (*plan, error) {
	p := &plan{
		program:    program,
		expected:   expected,
		connection: connection,
		routines:   routine.NewInspector(connection, now),
		now:        now,
		fencedSQL:  map[execution.Step]string{},
	}
	if !program.Catalog.HasStandardSettings {
		return nil, newDeclination("the role's settings change how SQL is parsed, values are printed or triggers fire")
	}
	for _, step := range p.selectStagedSteps() {
		err := p.addStep(ctx, step)
		if err != nil {
			return nil, p.explain(err, &step)
		}
	}
	for _, complete := range []func(context.Context) error{p.inspectTables, p.addConstraints, p.addLookups, p.bindFencedSteps} {
		err := complete(ctx)
		if err != nil {
			return nil, p.explain(err, nil)
		}
	}
	err := p.checkSequenceOrder()
	if err != nil {
		return nil, p.explain(err, nil)
	}
	return p, p.explain(p.checkSize(config), nil)
}

// explain turns an error that declines the proposal into a refusal. step may be nil.
func (p *plan) explain(err error, step *execution.Step) error {
	remedy := obstacle.UsePlainForm
	cause, isObstacle := errors.AsType[*obstacle.Error](err)
	_, isUnsupported := errors.AsType[*relational.UnsupportedError](err)
	if isObstacle {
		remedy = cause.Remedy
	} else if !isUnsupported && !errors.Is(err, relational.ErrNotDeparsable) {
		return err
	}
	description := "the change"
	line := 0
	if step != nil {
		description, line = p.program.Describe(*step)
	}
	return &model.Refusal{
		Reason: model.ReasonUnsupported, Line: line, Hint: remedy,
		Message: fmt.Sprintf("%s cannot be staged key by key, because %v", description, err),
	}
}

func (p *plan) findTable(rootOID uint32) *table {
	index := slices.IndexFunc(p.tables, func(candidate *table) bool { return candidate.OID == rootOID })
	if index < 0 {
		return nil
	}
	return p.tables[index]
}

func (p *plan) getTable(root *catalog.Table) *table {
	if p.findTable(root.OID) == nil {
		p.tables = append(p.tables, &table{Table: root, firstWriteIndex: math.MaxInt})
	}
	return p.findTable(root.OID)
}

func (p *plan) listSwappedTables() []*table {
	return slices.DeleteFunc(slices.Clone(p.tables), func(t *table) bool { return !t.isSwapped() })
}

// addTarget records that source inserts into root, from the statement at statementIndex on.
func (p *plan) addTarget(source *table, root *catalog.Table, statementIndex int) error {
	target := p.getTable(root)
	target.firstWriteIndex = min(target.firstWriteIndex, statementIndex)
	if target.source == nil {
		target.source = source
		target.writes.Inserts = true
		source.targets = append(source.targets, target)
	}
	if target.source != source {
		return obstacle.New(obstacle.UseProposals, "it inserts into %s from both %s and %s", root.QualifiedName, source.QualifiedName, target.source.QualifiedName)
	}
	return nil
}

// inspectTables adds the tables that cascades and triggers write, and inspects all tables.
func (p *plan) inspectTables(ctx context.Context) error {
	for index := 0; index < len(p.tables); index++ { //nolint:intrange // The children of cascades are appended meanwhile.
		if p.tables[index].isConstant() {
			continue
		}
		err := p.loadFacts(ctx, p.tables[index])
		if err == nil {
			err = p.addDependencies(p.tables[index])
		}
		if err != nil {
			return err
		}
	}
	for _, t := range slices.Clone(p.tables) {
		if t.isModified() {
			err := p.inspectWrites(ctx, t)
			if err != nil {
				return err
			}
		}
	}
	for _, t := range p.tables {
		err := p.inspectUnmodifiedTable(ctx, t)
		if err != nil {
			return err
		}
	}
	return p.sortParentsFirst()
}

func (p *plan) inspectUnmodifiedTable(ctx context.Context, t *table) error {
	usesExistingRows := func(step stagedStep) bool {
		return step.Kind == execution.StepStatement || slices.Contains(step.Images, keyed.ImageCurrent)
	}
	switch {
	case t.source != nil && slices.ContainsFunc(t.steps, usesExistingRows):
		return obstacle.New("Read the inserted rows from pgland_new, and change the others in a separate proposal.",
			"it inserts into %s, and also reads or changes the rows that are already there", t.QualifiedName)
	case t.isModified() || t.isConstant():
		return nil
	case t.facts.Columns == nil:
		err := p.loadFacts(ctx, t)
		if err != nil {
			return err
		}
	}
	return p.inspectWrites(ctx, t)
}

// checkSequenceOrder rejects a change in which PostgreSQL would generate values in an order that
// batches do not keep: that of ORDER BY, or that of the statements that share a sequence.
func (p *plan) checkSequenceOrder() error {
	// The statements without an anchor run in one batch, so they count as one.
	const constantIndex = -1
	const unknownOID = 0
	statementIndexes := map[uint32][]int{}
	var allIndexes []int
	for _, t := range p.tables {
		for _, step := range t.listSteps(stagedStep.isStatement) {
			index := step.Index
			if t.isConstant() {
				index = constantIndex
			} else if step.IsOrdered && (step.traits.GeneratesValues || len(p.findTable(step.InsertTarget.OID).generatedDefaults) > 0) {
				return obstacle.New("Remove ORDER BY if the order does not matter.", "it generates identifiers or other values in the order of ORDER BY")
			}
			for _, oid := range t.listSequenceOIDs(step) {
				statementIndexes[oid] = addDistinct(statementIndexes[oid], index)
				allIndexes = addDistinct(allIndexes, index)
			}
		}
	}
	for oid, indexes := range statementIndexes {
		if len(indexes) > 1 || (oid == unknownOID && len(allIndexes) > 1) {
			return obstacle.New("Insert those rows with one statement.", "several statements draw from one sequence, and their values would interleave")
		}
	}
	return nil
}

// listSequenceOIDs returns the sequences from which step may draw, with 0 for an unknown one.
func (t *table) listSequenceOIDs(step stagedStep) []uint32 {
	var oids []uint32
	firesTriggers := step.Updates || step.Deletes
	callsNextval := func(trigger *routine.Trigger) bool { return trigger.UsesSequences }
	if step.traits.UsesSequences || (firesTriggers && slices.ContainsFunc(t.triggers, callsNextval)) {
		oids = append(oids, 0)
	}
	for _, target := range t.targets {
		if target.Table == step.InsertTarget || (firesTriggers && target.isTriggerTarget) {
			oids = append(oids, target.sequenceOIDs...)
		}
	}
	return oids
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
		return obstacle.New("Add an index for its slow query.", "its slow part writes nothing")
	case leafCount > maxSwappedLeaves:
		return obstacle.New("Add a condition on the partition key.", "it can affect %d tables and partitions, and the limit is %d", leafCount, maxSwappedLeaves)
	case gigabytes > config.MaxCopyGigabytes:
		return obstacle.New("Free that much disk space on every node and raise shadow.max_copy_gigabytes.",
			"its shadow tables would take %.3g GB, and the limit is %g GB", gigabytes, config.MaxCopyGigabytes)
	}
	return nil
}

func (p *plan) listSwappedOIDs() (oids []uint32) {
	for _, t := range p.listSwappedTables() {
		for _, leaf := range t.leaves {
			oids = append(oids, leaf.OID)
		}
	}
	return oids
}

// listObjectOIDs returns the relations and functions that the plan has inspected.
func (p *plan) listObjectOIDs() []uint32 {
	oids := slices.Concat(p.boundOIDs, p.routines.ListFunctionOIDs())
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
	for _, current := range p.tables {
		rowCount += current.sumLeaves(func(leaf leafFacts) int64 { return leaf.RowCount })
	}
	return rowCount
}
