package shadow

// Plain SQL holds the lock of each row that it has written, so the identifiers and clock readings that it generates
// later follow those of every customer who held that lock. Staging takes no row lock, and keeps that order thus:
//
//  1. A default that only calls nextval draws from a range ahead of the sequence, which the swap claims.
//  2. Any other such value is generated again after each customer's write to a table that stores it.

import (
	"fmt"
	"slices"

	"github.com/pgland/pgland/internal/engine/overwrite"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/engine/shadow/routine"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/syntax"
	"github.com/pgland/pgland/model"
)

// checkExplicitLocks returns a *model.Refusal if staging would move work of rehearsed before a lock that its file takes.
func checkExplicitLocks(rehearsed *rehearsal.Rehearsal) error {
	file := rehearsed.Program.File
	uses := rehearsed.Evidence.Footprint.IndexUses()
	for index, statement := range file.Statements {
		if file.IsAfterTableLock(index) || uses.GeneratesValuesUnderOwnLock(index) {
			return &model.Refusal{
				Reason: model.ReasonUnsupported, Line: statement.Line,
				Message: "the change cannot be staged key by key, because it must run under an explicit lock",
				Hint:    "If the order of identifiers does not matter, move LOCK to the end of the change, and remove FOR UPDATE and advisory locks.",
			}
		}
	}
	return nil
}

// mayGenerateUnderRowLock reports whether the current insert into target follows an update or a delete, and can generate ordered values.
func (p *planner) mayGenerateUnderRowLock(target *table) bool {
	return !target.isLocal && slices.ContainsFunc(p.tables, (*table).isModified) && slices.ContainsFunc(p.expected.Footprint.Uses, func(group footprint.UseGroup) bool {
		return group.GeneratesOrderedValues() && slices.Contains(group.Origins, p.step.GetOrigin())
	})
}

// chooseValuesUnit returns the unit for an insert into target that reads no table.
func (p *planner) chooseValuesUnit(target *table) *unit {
	if !p.mayGenerateUnderRowLock(target) {
		return p.getConstantUnit()
	}
	if p.repairedValues == nil {
		p.repairedValues = p.addUnit("the rows of VALUES")
		if p.constants != nil {
			p.repairedValues.inputs = []*unit{p.constants} // Their sequence values come first.
		}
	}
	return p.repairedValues
}

// restrictToLoadedKey makes a repair skip the statement of format unless the only key of owner is loaded.
// A condition in the statement itself would change how PostgreSQL resolves the types of VALUES.
func (p *plan) restrictToLoadedKey(owner *unit, format formatter) formatter {
	return func(w workspace) string {
		if w.isRange {
			return format(w)
		}
		return `DO ` + syntax.QuoteLiteral(fmt.Sprintf(`BEGIN IF EXISTS (SELECT FROM %s) THEN EXECUTE %s; END IF; END`,
			owner.getKeysName(w), syntax.QuoteLiteral(p.routines.Rewrite(format(w), w.schema))))
	}
}

// precedesRepairedValues reports whether both the file and staging execute constant before repaired.
func (p *planner) precedesRepairedValues(constant, repaired sequenceUse) bool {
	return constant.owner.isConstant && repaired.owner.dependsOn(constant.owner) && constant.position < repaired.position
}

// generation says that a step of owner, at position, can generate ordered values for the rows of target.
type generation struct {
	// sequenceOID is 0 for a clock or an unknown sequence.
	sequenceOID uint32
	owner       *unit
	position    int
	// target is nil, or a local table, if any written table can receive the values.
	target *table
	// isInUpdatedRow is true if each value is stored in the row for whose update it is generated.
	isInUpdatedRow bool
	readsClock     bool
	// isModificationTime is true for a trigger that assigns only modification times, which need no order among rows.
	isModificationTime bool
}

// addGenerations takes the traits of code that template describes, and the sequences of the defaults that it uses.
func (p *planner) addGenerations(template generation, traits routine.Traits, sequenceOIDs []uint32) {
	p.addSequenceUses(template.owner, traits, sequenceOIDs)
	if traits.ReadsClock || traits.UsesSequences {
		sequenceOIDs = append(slices.Clip(sequenceOIDs), 0)
	}
	template.position = p.getPosition()
	template.readsClock = traits.ReadsClock
	for _, template.sequenceOID = range sequenceOIDs {
		p.generations = append(p.generations, template)
	}
}

// addTriggerGenerations follows the steps for what trigger writes when it fires for rows.
func (p *planner) addTriggerGenerations(rows piece, trigger *routine.Trigger) {
	owner := rows.getOwner()
	p.addSequenceUses(owner, trigger.Traits, nil)
	if trigger.IsBefore {
		isModificationTime := !trigger.UsesSequences && !slices.ContainsFunc(trigger.AssignedColumns, func(name string) bool { return !overwrite.IsModificationTime(name) })
		p.addGenerations(generation{owner: owner, target: rows.table, isInUpdatedRow: rows.fragment == nil, isModificationTime: isModificationTime}, trigger.Traits, nil)
	}
	for _, insert := range trigger.Inserts {
		p.addGenerations(generation{owner: owner, target: p.findTable(insert.Target.OID)}, trigger.Traits, nil)
	}
	for _, action := range trigger.Actions {
		p.addGenerations(generation{owner: owner, target: p.findTable(action.Target.OID)}, trigger.Traits, nil)
	}
}

// followsRowLock reports whether plain SQL can hold the lock of another row than that which receives a value of generated.
func (p *planner) followsRowLock(generated generation) bool {
	// A statement computes its own rows before its first AFTER trigger.
	hasTriggerRows := slices.ContainsFunc(generated.owner.fragments, func(added *fragment) bool { return added.hasTriggerRows })
	return slices.ContainsFunc(p.triggerActions, func(action triggerAction) bool {
		return action.position <= generated.position && (action.isBefore || hasTriggerRows && !generated.isInUpdatedRow)
	}) || slices.ContainsFunc(p.tables, func(locked *table) bool {
		if generated.isInUpdatedRow && locked == generated.target {
			return locked.isModified() && locked.ownWrites[0].position < generated.position
		}
		return locked.isModified() && locked.ownWrites[0].position <= generated.position
	})
}

// orderGeneratedValues follows the last statement, and chooses a rule for each generation.
func (p *planner) orderGeneratedValues() {
	// Such a use could be of a ranged sequence, and would get lower values than an earlier one.
	hasUnknownSequence := slices.ContainsFunc(p.sequenceUses, func(use sequenceUse) bool { return use.oid == 0 })
	for _, generated := range p.generations {
		if !p.followsRowLock(generated) {
			continue
		}
		if generated.sequenceOID != 0 && !hasUnknownSequence {
			p.rangedSequenceOIDs = addDistinct(p.rangedSequenceOIDs, generated.sequenceOID)
			continue
		}
		generated.owner.generatesUnderRowLock = true
		for _, t := range p.tables {
			if t == generated.target || t.isWritten() && (generated.target == nil || generated.target.isLocal) {
				generated.owner.addLookups(externalRows{table: t, isLive: true, columns: t.ListColumnNames()}, lookup{isTotal: true, formatKeys: formatAnyKey})
			}
		}
	}
}
