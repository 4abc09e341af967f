package shadow

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/engine/shadow/routine"
	"github.com/pgland/pgland/internal/engine/shadow/unsupported"
	"github.com/pgland/pgland/internal/sql/analyzer"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// triggerAction is an UPDATE or a DELETE in a trigger. The trigger's copy only records the
// values of each execution in calls. The unit of the written table then executes those.
type triggerAction struct {
	*routine.Action
	calls *table
	// isBefore is true for a BEFORE trigger, and for any trigger that an insert of one fires.
	isBefore bool
	// position is that of the write that fires it.
	position int
	context  triggerContext
}

// inspectTriggers returns the triggers that writes fire, which must be the same on all of leaves.
func (p *planner) inspectTriggers(ctx context.Context, t *table, leaves []*catalog.Table, writes routine.Writes) ([]*routine.Trigger, error) {
	const remedy = "Add a condition on the partition key."
	var triggers []*routine.Trigger
	var expected []string
	records := slices.DeleteFunc(slices.Clone(t.facts.Triggers), func(record routine.TriggerRecord) bool {
		return record.IsFromRoot && p.program.File.SkipsTrigger(p.program.Catalog, t.OID, record.Name)
	})
	for index, leaf := range leaves {
		var err error
		triggers, err = p.routines.InspectTriggers(ctx, p.program.Catalog, leaf, records, writes)
		if err != nil {
			return nil, err
		}
		var definitions []string
		for _, trigger := range triggers {
			definitions = append(definitions, trigger.ListDefinitions("copy", temporarySchema, "copy", func(name string) string { return name })...)
		}
		if index > 0 && !slices.Equal(definitions, expected) {
			return nil, unsupported.New(remedy, "the triggers of the partitions of %s differ, or read the partition's name", t.QualifiedName)
		}
		// The workspace has the root's layout, which a trigger sees in NEW::text or NEW.*.
		if len(triggers) > 0 && !slices.Equal(leaf.ListColumnNames(), t.ListColumnNames()) {
			return nil, unsupported.New(remedy, "partition %s has triggers, and another column order than %s", leaf.QualifiedName, t.QualifiedName)
		}
		expected = definitions
	}
	return triggers, nil
}

// addTriggers adds what triggers read and write when the current statement fires them for rows.
func (p *planner) addTriggers(ctx context.Context, rows piece, triggers []*routine.Trigger) error {
	for _, trigger := range triggers {
		p.Add(trigger.Traits)
		mayGenerate := trigger.GeneratesValues || len(rows.table.generatedColumns) > 0
		if mayGenerate {
			rows.table.generatedColumns = addDistinct(rows.table.generatedColumns, trigger.AssignedColumns...)
		}
		earlierReadCount := len(p.functionTableOIDs)
		err := p.addTriggerLookups(ctx, rows, trigger, triggers)
		outerContext := p.triggerContext
		if err == nil {
			p.triggerContext, err = p.enterTrigger(ctx, trigger)
		}
		wasInBeforeTrigger := p.isInBeforeTrigger
		isBefore := wasInBeforeTrigger || trigger.IsBefore
		p.isInBeforeTrigger = isBefore
		for index := 0; err == nil && index < len(trigger.Inserts); index++ {
			err = p.addTriggerInsert(ctx, rows, trigger.Inserts[index], trigger.IsDefiner, mayGenerate)
		}
		p.isInBeforeTrigger = wasInBeforeTrigger
		for index := 0; err == nil && index < len(trigger.Actions); index++ {
			err = p.addTriggerAction(ctx, rows, triggerAction{Action: trigger.Actions[index], isBefore: isBefore, position: p.getPosition(), context: p.triggerContext})
		}
		p.triggerContext = outerContext
		if err != nil {
			return fmt.Errorf("it fires trigger %s on %s, and %w", trigger.Name, rows.table.QualifiedName, err)
		}
		p.addTriggerGenerations(rows, trigger)
		if !trigger.IsBefore {
			p.lateReadOIDs = append(p.lateReadOIDs, p.functionTableOIDs[earlierReadCount:]...)
		}
	}
	return nil
}

// addTriggerLookups adds what trigger, one of the triggers that fire for rows, reads.
func (p *planner) addTriggerLookups(ctx context.Context, rows piece, trigger *routine.Trigger, triggers []*routine.Trigger) error {
	// A row that any trigger skips is not stored, so only its origin's live row can lead to it.
	isStored := func(column string) bool {
		return rows.fragment != nil && !slices.ContainsFunc(triggers, func(other *routine.Trigger) bool {
			return other.CanSkipRow || slices.Contains(other.AssignedColumns, column)
		})
	}
	err := p.addFunctionLookups(ctx, rows.getOwner(), trigger.TableNames)
	for index := 0; err == nil && index < len(trigger.Queries); index++ {
		err = p.addTriggerQuery(ctx, rows, trigger, trigger.Queries[index], isStored)
	}
	return err
}

func (p *planner) addTriggerInsert(ctx context.Context, rows piece, insert routine.Insert, isDefiner, mayGenerate bool) error {
	target, err := p.resolveTarget(ctx, &pg.RangeVar{Schemaname: insert.Target.Schema, Relname: insert.Target.Name})
	if err == nil {
		err = p.inspectInsert(ctx, target, insert.Columns, true)
	}
	if err != nil {
		return err
	}
	if p.triggerContext.isDefiner && target.defaultTraits.ReadsUser {
		return unsupported.New(unsupported.UseRanges, "a default of %s reads the current user, which a trigger or a cascade changes", target.QualifiedName)
	}
	if mayGenerate {
		target.generatedColumns = addDistinct(target.generatedColumns, insert.Columns...)
	}
	target.isOrdered = target.isOrdered || rows.table.isOrdered
	added, err := p.addInsertedRows(ctx, target, rows.getOwner(), map[string]string{})
	if err != nil {
		return err
	}
	added.hasTriggerRows = true
	p.triggerInserts = append(p.triggerInserts, triggerInsert{target: target, isBefore: p.isInBeforeTrigger})
	if isDefiner && len(added.triggers) > 0 {
		return unsupported.New(unsupported.UseRanges, "that fires a trigger on %s as another user", target.QualifiedName)
	}
	return nil
}

// addTriggerQuery adds the lookups of a query in a trigger on rows. It analyses the query as joined to those
// rows by the columns that have only one value. If that fails, any change of its tables affects all keys.
// isStored is true for a column whose value in each of the trigger's calls is that of a staged row.
func (p *planner) addTriggerQuery(ctx context.Context, rows piece, trigger *routine.Trigger, query routine.Query, isStored func(column string) bool) error {
	sql, err := query.Format(func(field routine.Field) string {
		name := field.Column
		if trigger.HasRowValue(query, field) && (isStored(name) || rows.findLiveColumn(name) != "") {
			return joinColumns("pgland_row", []string{name})
		}
		return joinColumns("pgland_unknown", []string{name})
	})
	sql = rows.table.expand(`SELECT ROW(q.*)::pg_catalog.text FROM {table} pgland_row, pg_catalog.unnest(NULL::{table}[]) pgland_unknown, LATERAL (%s) q`, sql)
	var entered triggerContext
	if err == nil {
		entered, err = p.enterTrigger(ctx, trigger)
	}
	isIndependent := true
	if err == nil {
		isIndependent, err = p.isIndependentOfSearchPath(ctx, sql, entered.searchPath)
	}
	var analyzed *analyzedSQL
	if err == nil && isIndependent {
		analyzed, err = p.analyze(ctx, sql, false)
	}
	_, isUnsupported := errors.AsType[*relational.UnsupportedError](err)
	if isUnsupported || (err == nil && !isIndependent) {
		return p.addFunctionLookups(ctx, rows.getOwner(), query.TableNames)
	}
	if err != nil {
		return err
	}
	reads := analyzed.ListReads()
	analyzed.SetAnchor(reads[:1])
	for _, read := range reads[1:] {
		p.functionTableOIDs = append(p.functionTableOIDs, read.OID)
		if read.Kind != relational.InputTable || (p.findTable(read.OID) != nil && p.findTable(read.OID).isWritten()) {
			return unsupported.New(unsupported.UseRanges, "it reads %s, which the proposal changes", read.Name)
		}
	}
	placed := &placement{Division: analyzed.Division, owner: rows.getOwner(), anchor: rows, sources: map[*relational.Read]formatter{reads[0]: rows.formatRows}}
	return p.addExternalReads(ctx, placed, analyzed.traits, map[*relational.Read]piece{reads[0]: rows})
}

func (p *planner) addTriggerAction(ctx context.Context, rows piece, action triggerAction) error {
	index := slices.IndexFunc(p.triggerActions, func(earlier triggerAction) bool { return earlier.Name == action.Name })
	if index >= 0 {
		action.Action = p.triggerActions[index].Action
		action.calls = p.triggerActions[index].calls
	} else {
		var values []string
		for number, field := range action.Fields {
			values = append(values, fmt.Sprintf("%s AS %s", syntax.QuoteIdentifier(field.Column), routine.GetFieldName(number)))
		}
		var err error
		action.calls, err = p.createIntermediate(ctx, action.Name, rows.table.expand(`AS SELECT %s FROM {table} WITH NO DATA`, strings.Join(values, ", ")))
		if err != nil {
			return err
		}
	}
	for number, field := range action.Fields {
		if rows.table.mayBeGenerated(field.Column) {
			action.calls.generatedColumns = addDistinct(action.calls.generatedColumns, routine.GetFieldName(number))
		}
	}
	index = slices.IndexFunc(p.triggerActions, func(earlier triggerAction) bool {
		return earlier.Name == action.Name && earlier.position == action.position
	})
	if index >= 0 {
		p.triggerActions[index].isBefore = p.triggerActions[index].isBefore || action.isBefore
		p.triggerActions[index].context.isDefiner = p.triggerActions[index].context.isDefiner || action.context.isDefiner
	} else {
		p.triggerActions = append(p.triggerActions, action)
	}
	if rows.table.isOrdered && rows.fragment != nil {
		isCounter, err := p.isCounter(ctx, action)
		if err != nil {
			return err
		}
		if !isCounter {
			return unsupported.New(unsupported.UseRanges, "what it does to %s can depend on the order of ORDER BY or VALUES", action.Target.QualifiedName)
		}
	}
	p.addToFragment(action.calls, rows.getOwner(), map[string]string{})
	return nil
}

// addTriggerActions executes the actions that were called at position, one after another, and the calls of each in any order.
func (p *planner) addTriggerActions(ctx context.Context, position int) error {
	actions := slices.DeleteFunc(slices.Clone(p.triggerActions), func(action triggerAction) bool { return action.position != position })
	err := p.addCallGuards(ctx, slices.DeleteFunc(slices.Clone(actions), func(action triggerAction) bool { return !p.isActionExpected(action) }))
	if err != nil {
		return err
	}
	for _, action := range actions {
		isExpected := p.isActionExpected(action)
		if isExpected {
			err = p.addTriggerWrite(ctx, action)
			if err != nil {
				return err
			}
		}
		for _, calls := range action.calls.fragments {
			if !isExpected {
				p.addGuardStep(calls.owner, func(w workspace) string { return `SELECT ` + originColumn + ` FROM ` + calls.getName(w) },
					newDeclination("a trigger executes an UPDATE or a DELETE on %s, which changed no row in the rehearsal", action.Target.QualifiedName))
			}
			p.addStep(calls.owner, stagedStep{isOmittedFromMirror: true, format: func(w workspace) string { return `DELETE FROM ` + calls.getName(w) }})
			calls.lastPosition = p.getPosition() // A later statement must not read an export of the deleted calls.
		}
	}
	return nil
}

// isActionExpected is true if the rehearsal changed a row of action.Target.
func (p *planner) isActionExpected(action triggerAction) bool {
	writes := p.expected.getWrites(action.Target)
	return writes.Updated+writes.Deleted > 0
}

func (p *planner) addTriggerWrite(ctx context.Context, action triggerAction) error {
	node := action.Join(&pg.RangeVar{Schemaname: temporarySchema, Relname: action.calls.Name, Inh: true})
	defer func(cause writeCause) { p.cause = cause }(p.cause)
	p.cause = causeTrigger
	defer func(outer triggerContext) { p.triggerContext = outer }(p.triggerContext)
	p.triggerContext = action.context
	err := p.addAtNewPosition(ctx, analyzer.InTrigger, func() error {
		return p.addWrite(ctx, write{node: node, isRepeated: node.GetUpdateStmt() != nil})
	})
	_, isUnsupported := errors.AsType[*relational.UnsupportedError](err)
	if isUnsupported {
		return unsupported.New(unsupported.UseRanges, "a trigger's write to %s uses other variables than NEW and OLD", action.Target.QualifiedName)
	}
	return err
}
