package shadow

import (
	"context"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/pgland/pgland/internal/engine/shadow/routine"
	"github.com/pgland/pgland/internal/engine/shadow/unsupported"
	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/internal/sql/syntax"
)

const (
	// maxSplitRows limits the rows of VALUES with subqueries, each of which becomes a step.
	maxSplitRows = 50
	// maxOrderedRows limits an insert that each repair must execute whole.
	maxOrderedRows = 100_000
)

// sequenceUse says that a step of owner, at position, may draw from a sequence. OID 0 is an unknown one.
type sequenceUse struct {
	oid      uint32
	owner    *unit
	position int
}

func (p *planner) addInsert(ctx context.Context, added write, target *table) error {
	insert := added.node.GetInsertStmt()
	var listedColumns []string
	for _, column := range insert.Cols {
		listedColumns = append(listedColumns, column.GetResTarget().Name)
	}
	err := p.inspectInsert(ctx, target, listedColumns, countNodes[*pg.SetToDefault](insert) > 0)
	rows := insert.SelectStmt.GetSelectStmt().GetValuesLists()
	target.isOrdered = target.isOrdered || len(rows) > 1
	switch {
	case err != nil:
		return err
	case insert.Override == pg.OverridingKind_OVERRIDING_USER_VALUE:
		return unsupported.New("Leave the identity column out of the INSERT.", "it has OVERRIDING USER VALUE")
	case countNodes[*pg.RangeVar](insert) == 1:
		return p.addConstantInsert(ctx, added, target, listedColumns)
	case len(rows) > maxSplitRows:
		return unsupported.New("Use INSERT ... SELECT with a join.", "its VALUES has subqueries and more than %d rows", maxSplitRows)
	case len(rows) == 0:
		return p.addSelectedInsert(ctx, added, target, listedColumns)
	}
	earlierUseCount := len(p.sequenceUses)
	for index := 0; err == nil && index < len(rows); index++ {
		single := proto.CloneOf(added.node)
		single.GetInsertStmt().SelectStmt.GetSelectStmt().ValuesLists = nil
		setInsertedValues(single.GetInsertStmt(), insert.Cols, rows[index].GetList().Items)
		err = p.addInsert(ctx, write{node: single, returned: added.returned}, target)
	}
	// The rows can be in several units, which are staged and repaired in any order.
	uses := p.sequenceUses[earlierUseCount:]
	if err == nil && len(rows) > 1 && slices.ContainsFunc(uses, func(use sequenceUse) bool { return use.owner != uses[0].owner }) {
		return unsupported.New("Use INSERT ... SELECT with ORDER BY.", "its VALUES has subqueries, and its rows draw from a sequence in their order")
	}
	return err
}

// addConstantInsert adds an insert that reads no table, as it is written.
func (p *planner) addConstantInsert(ctx context.Context, added write, target *table, listedColumns []string) error {
	sql, err := relational.DeparseStatement(added.node)
	if err != nil {
		return err
	}
	bound, err := relational.Bind(ctx, p.connection, sql)
	if err != nil {
		return err
	}
	traits, err := p.routines.InspectStatement(ctx, bound)
	if err != nil {
		return err
	}
	p.Add(traits)
	p.stepTraits.Add(traits)
	placed := placedWrite{placement: &placement{owner: p.chooseValuesUnit(target), mayGenerate: traits.GeneratesValues}, write: added, target: target, formatPrefix: formatNothing}
	placed.statement, err = parseStatement(bound.SQL)
	if err == nil {
		err = p.addFunctionLookups(ctx, placed.owner, traits.TableNames)
	}
	if err != nil {
		return err
	}
	// A function such as generate_series returns its rows in order.
	target.isOrdered = target.isOrdered || target.isLocal || len(added.node.GetInsertStmt().SelectStmt.GetSelectStmt().GetFromClause()) > 0
	return p.addPlacedInsert(ctx, placed, traits, listedColumns, map[string]string{})
}

func (p *planner) addSelectedInsert(ctx context.Context, added write, target *table, listedColumns []string) error {
	analyzed, err := p.analyzeNode(ctx, added.node)
	if err != nil {
		return err
	}
	err = p.keepOrder(ctx, analyzed, target)
	if err != nil {
		return err
	}
	p.recordRowOrder(analyzed)
	analyzed.needsRepair = p.mayGenerateUnderRowLock(target)
	placements, err := p.place(ctx, analyzed)
	if err != nil {
		return err
	}
	earlierGenerationCount := len(p.generations)
	for _, next := range placements {
		placed := placedWrite{placement: next, write: added, target: target, formatPrefix: next.formatWith}
		placed.statement, err = parseStatement(next.FormatStatement(p.now))
		if err != nil {
			return err
		}
		insert := placed.statement.GetInsertStmt()
		query := insert.SelectStmt.GetSelectStmt()
		liveColumns := map[string]string{}
		for index, column := range insert.Cols {
			_, name := syntax.SplitName(query.TargetList[index].GetResTarget().Val.GetColumnRef().GetFields())
			listedColumns = addDistinct(listedColumns, column.GetResTarget().Name)
			if next.FindAnchorColumn(name) != "" && len(column.GetResTarget().Indirection) == 0 {
				liveColumns[column.GetResTarget().Name] = next.anchor.findLiveColumn(next.FindAnchorColumn(name))
			}
		}
		insert.Cols = append(insert.Cols, pg.MakeResTargetNodeWithName(originColumn, 0))
		addOriginTarget(&query.TargetList, originColumn)
		err = p.addPlacedInsert(ctx, placed, analyzed.traits, listedColumns, liveColumns)
		if err != nil {
			return err
		}
	}
	if hasOrderedValues(p.generations[earlierGenerationCount:]) {
		return p.checkInsertedOrder(analyzed, placements)
	}
	return nil
}

// keepOrder makes an insert indivisible if it generates values in the order of ORDER BY.
func (p *planner) keepOrder(ctx context.Context, analyzed *analyzedSQL, target *table) error {
	readsOrderedRows := p.readsSortedRows(analyzed)
	target.isSorted = target.isSorted || (target.isLocal && (analyzed.IsOrdered || readsOrderedRows))
	target.isConcatenated = target.isConcatenated || (analyzed.isConcatenated && !analyzed.IsOrdered)
	target.hasWindowOrder = target.hasWindowOrder || analyzed.hasWindowOrder
	target.isOrdered = target.isOrdered || analyzed.IsOrdered || readsOrderedRows
	generatesValues := analyzed.traits.GeneratesValues || len(target.generatedDefaults) > 0
	if !generatesValues && analyzed.IsOrdered {
		var err error
		generatesValues, err = p.hasGeneratingTrigger(ctx, target)
		if err != nil {
			return err
		}
	}
	analyzed.isIndivisible = generatesValues && analyzed.IsOrdered
	if analyzed.isIndivisible && p.expected.getWrites(target.Table).Inserted > maxOrderedRows {
		return unsupported.New("Remove ORDER BY if the order does not matter.",
			"it generates identifiers or other values for more than %d rows in the order of ORDER BY", maxOrderedRows)
	}
	return nil
}

// addPlacedInsert takes the columns that placed sets, and in liveColumns the owner's columns of which some are copies.
func (p *planner) addPlacedInsert(ctx context.Context, placed placedWrite, traits routine.Traits, listedColumns []string, liveColumns map[string]string) error {
	target := placed.target
	if placed.mayGenerate {
		target.generatedColumns = addDistinct(target.generatedColumns, listedColumns...)
	}
	hasEarlierRows := slices.ContainsFunc(target.fragments, func(earlier *fragment) bool { return earlier.firstPosition < p.getPosition() })
	target.hasWindowOrder = target.hasWindowOrder || hasEarlierRows
	// The unit of constants keeps the order of its statements.
	target.isConcatenated = target.isConcatenated || (hasEarlierRows && (!placed.owner.isConstant || len(target.fragments) > 1 || target.fragments[0].owner != placed.owner))
	p.addGenerations(generation{owner: placed.owner, target: target}, traits, nil)
	rows, err := p.addInsertedRows(ctx, target, placed.owner, liveColumns)
	if err != nil {
		return err
	}
	rows.hasDirectRows = true
	format, err := p.formatWrite(placed, piece{table: target, fragment: rows}, rows.getName, originColumn)
	if err != nil {
		return err
	}
	if placed.owner == p.repairedValues {
		format = p.restrictToLoadedKey(placed.owner, format)
	}
	p.addStep(placed.owner, stagedStep{format: format})
	return nil
}

// inspectInsert inspects the defaults that an insert into t may use.
func (p *planner) inspectInsert(ctx context.Context, t *table, listedColumns []string, hasDefaultKeyword bool) error {
	if !t.isLocal && (!t.facts.CanInsert || slices.ContainsFunc(t.facts.Indexes, func(index indexFacts) bool { return index.IsExclusion })) {
		return unsupported.New(unsupported.UseRanges, "it inserts into %s, which has an exclusion constraint or only column privileges", t.QualifiedName)
	}
	t.listedColumns = addDistinct(t.listedColumns, listedColumns...)
	for _, name := range t.ListColumnNames() {
		column := t.facts.Columns[name]
		if column.Default == "" || slices.Contains(t.defaultedColumns, name) || (slices.Contains(listedColumns, name) && !hasDefaultKeyword) {
			continue
		}
		if column.UnusableSequence != "" {
			return unsupported.New("Grant the role USAGE on that sequence.", "the role cannot use sequence %s", column.UnusableSequence)
		}
		traits, err := p.routines.InspectDefault(ctx, column.Default)
		if err != nil {
			return err
		}
		p.Add(traits)
		t.defaultTraits.Add(traits)
		t.defaultedColumns = append(t.defaultedColumns, name)
		if traits.GeneratesValues {
			t.generatedDefaults = append(t.generatedDefaults, name)
			t.generatedColumns = addDistinct(t.generatedColumns, name)
		}
		if traits.UsesSequences {
			t.sequenceOIDs = append(t.sequenceOIDs, column.SequenceOID)
		}
	}
	return nil
}

// addSequenceUses takes the traits of code that owner runs, and the sequences of the defaults that it uses.
func (p *planner) addSequenceUses(owner *unit, traits routine.Traits, sequenceOIDs []uint32) {
	if traits.UsesSequences {
		sequenceOIDs = []uint32{0}
	}
	for _, oid := range sequenceOIDs {
		p.sequenceUses = append(p.sequenceUses, sequenceUse{oid, owner, p.getPosition()})
	}
}

// checkSequenceOrder rejects a change in which a later statement could get lower values of a sequence than an earlier one.
func (p *planner) checkSequenceOrder() error {
	for _, first := range p.sequenceUses {
		if first.oid == 0 && first.owner.isMirrored() {
			p.mirrorRestriction = "it calls nextval elsewhere than as the default of an inserted row"
		}
		for _, second := range p.sequenceUses {
			isOneBatch := first.owner == second.owner && first.owner.hasOneKey()
			isStagedInOrder := p.precedesRepairedValues(first, second) || p.precedesRepairedValues(second, first)
			if first.position != second.position && !isOneBatch && !isStagedInOrder && (first.oid == second.oid || first.oid == 0) {
				return unsupported.New("Insert those rows with one statement.", "several statements draw from one sequence, and their values would interleave")
			}
		}
	}
	return nil
}

// checkClockOrder rejects a change in which a later statement could get earlier clock readings than a previous one.
// One unit keeps that order for each key, which suffices unless rows of several keys get their order in one table from them.
func (p *planner) checkClockOrder() error {
	readings := slices.DeleteFunc(slices.Clone(p.generations), func(generated generation) bool { return !generated.readsClock || generated.isModificationTime })
	for _, first := range readings {
		for _, second := range readings {
			sharesTable := first.target == second.target && (!first.isInUpdatedRow || !second.isInUpdatedRow)
			isInOrder := first.owner == second.owner && (first.owner.hasOneKey() || !sharesTable)
			isInOrder = isInOrder || p.precedesRepairedValues(sequenceUse{owner: first.owner, position: first.position}, sequenceUse{owner: second.owner, position: second.position})
			if first.position < second.position && !isInOrder {
				return unsupported.New("Use now() or gen_random_uuid() instead. "+unsupported.UseRanges, "several statements or cascades read the clock, and their readings would interleave")
			}
		}
	}
	return nil
}
