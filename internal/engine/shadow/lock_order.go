package shadow

// Plain SQL holds the lock of each row that it has written, so the identifiers and clock readings that it generates
// later follow those of every customer who wrote that row. Staging takes no row lock. It generates such
// values again after each write of the row, the last time under the swap's lock.

import (
	"context"
	"fmt"
	"slices"

	"github.com/pgland/pgland/internal/engine/rehearsal"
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

func (p *plan) mayReadClock() bool {
	return p.expected.isOutdated || slices.ContainsFunc(p.expected.Footprint.Uses, func(group footprint.UseGroup) bool { return group.ReadsClock })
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

// findLastGeneration returns the last position at which u can generate ordered values, or 0.
func (p *planner) findLastGeneration(u *unit) (position int) {
	for _, use := range p.sequenceUses {
		if use.owner == u {
			position = max(position, use.position)
		}
	}
	if !p.mayReadClock() {
		return position
	}
	for _, added := range u.fragments {
		if len(added.table.generatedColumns) > 0 {
			position = max(position, added.lastPosition)
		}
	}
	if u.isMirrored() && len(u.table.generatedColumns) > 0 {
		position = max(position, u.table.ownWrites[len(u.table.ownWrites)-1].position)
	}
	return position
}

// isLockedBefore reports whether plain SQL can hold a row lock on the modified table locked when u generates a value at position.
func (p *planner) isLockedBefore(locked *table, u *unit, position int) bool {
	// A statement computes its own rows before its first AFTER trigger.
	hasTriggerRows := slices.ContainsFunc(u.fragments, func(added *fragment) bool { return added.hasTriggerRows })
	return locked.ownWrites[0].position <= position || slices.ContainsFunc(p.triggerActions, func(action triggerAction) bool {
		return action.Target == locked.Table && action.position <= position && (action.isBefore || hasTriggerRows)
	})
}

// addRegenerationLookups follows the last statement.
func (p *planner) addRegenerationLookups(ctx context.Context) error {
	for _, u := range p.units {
		position := p.findLastGeneration(u)
		for _, locked := range p.tables {
			if !locked.isModified() || !p.isLockedBefore(locked, u, position) {
				continue
			}
			u.generatesUnderRowLock = true
			err := p.addRegenerationLookup(ctx, u, locked)
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// addRegenerationLookup makes a write of a row of locked repair the keys of u whose inserted rows reference it.
// Without a foreign key that is the row's own key in the unit of locked, and every key in another unit.
func (p *planner) addRegenerationLookup(ctx context.Context, u *unit, locked *table) error {
	rows := externalRows{table: locked, isLive: true}
	isLinked := u == locked.unit
	for _, added := range u.fragments {
		// A trigger's rows belong to the row that fires it.
		if added.table.isLocal || u == locked.unit && !added.hasDirectRows {
			continue
		}
		children := piece{table: added.table, fragment: added}
		for _, key := range added.table.facts.ForeignKeys {
			if key.ChildOID != added.table.OID || key.ParentOID != locked.OID || p.referencesOrigin(children, key, locked) {
				continue
			}
			references, err := p.export(ctx, children, key.ChildColumns, key.ChildColumns)
			if err != nil {
				return err
			}
			isLinked = true
			u.addLookups(rows, lookup{followsEveryWrite: true, loggedColumns: key.ParentColumns, formatKeys: func(w workspace, changes string) string {
				return fmt.Sprintf(`SELECT t.* FROM (SELECT DISTINCT %s FROM %s logged) parent, LATERAL (SELECT child.%s FROM %s child WHERE %s OFFSET 0) t`,
					joinColumns("", key.ParentColumns), changes, originColumn, references.getRowsName(w), key.Condition)
			}})
		}
	}
	if !isLinked {
		u.addLookups(rows, lookup{followsEveryWrite: true, isTotal: true, formatKeys: formatAnyKey})
	}
	return nil
}
