package proposal

// This file translates a pair of DISABLE TRIGGER and ENABLE TRIGGER into a skipped trigger.

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

const triggerSwitchNote = "DISABLE TRIGGER and ENABLE TRIGGER act as pgland:skip-trigger: the trigger keeps firing for customers."

// TriggerSwitch is a pair of statements that File.SkippedTriggers has as a trigger which is skipped in the whole change.
// That is equivalent only under the conditions that a rehearsal verifies.
type TriggerSwitch struct {
	SkippedTrigger
	// StartIndex and EndIndex delimit the File.Statements between the two. EndIndex is -1 until the second is parsed.
	StartIndex, EndIndex int
}

// isTriggerSwitch reports whether command disables or enables triggers.
func isTriggerSwitch(command *pg.Node) bool {
	return switchesNamedTrigger(command) || slices.Contains([]pg.AlterTableType{
		pg.AlterTableType_AT_DisableTrigAll, pg.AlterTableType_AT_DisableTrigUser, pg.AlterTableType_AT_EnableTrigAll, pg.AlterTableType_AT_EnableTrigUser,
	}, command.GetAlterTableCmd().GetSubtype())
}

func switchesNamedTrigger(command *pg.Node) bool {
	subtype := command.GetAlterTableCmd().GetSubtype()
	return subtype == pg.AlterTableType_AT_DisableTrig || subtype == pg.AlterTableType_AT_EnableTrig
}

// switchesOnlyNamedTriggers reports whether addTriggerSwitches takes statement, which may be nil.
func (d *definitions) switchesOnlyNamedTriggers(statement *pg.AlterTableStmt) bool {
	return statement != nil && statement.Relation.Inh && !d.isTemporaryRelation(statement.Relation) &&
		!slices.ContainsFunc(statement.Cmds, func(command *pg.Node) bool { return !switchesNamedTrigger(command) })
}

func (p *fileParser) addTriggerSwitches(statement *pg.AlterTableStmt, line int) error {
	for _, node := range statement.Cmds {
		command := node.GetAlterTableCmd()
		trigger := SkippedTrigger{Schema: statement.Relation.Schemaname, Table: statement.Relation.Relname, Name: command.Name, Line: line}
		if command.Subtype == pg.AlterTableType_AT_DisableTrig {
			p.file.SkippedTriggers = append(p.file.SkippedTriggers, trigger)
			p.file.TriggerSwitches = append(p.file.TriggerSwitches, TriggerSwitch{SkippedTrigger: trigger, StartIndex: len(p.file.Statements), EndIndex: -1})
			p.addNote(line, triggerSwitchNote)
			continue
		}
		index := slices.IndexFunc(p.file.TriggerSwitches, func(open TriggerSwitch) bool {
			return open.EndIndex < 0 && open.FormatDirective() == trigger.FormatDirective()
		})
		if index < 0 {
			return newError(line, "ENABLE TRIGGER %.63s follows no DISABLE TRIGGER with the same names; delete it, and run it with your migration tool", trigger.Name)
		}
		p.file.TriggerSwitches[index].EndIndex = len(p.file.Statements)
	}
	return nil
}

// checkTriggerSwitches rejects a file that would leave a trigger disabled.
func (p *fileParser) checkTriggerSwitches() error {
	for _, open := range p.file.TriggerSwitches {
		if open.EndIndex < 0 {
			return newError(open.Line, "the trigger %.63s would stay disabled for customers; add ENABLE TRIGGER, or replace this statement with the line `%s`", open.Name, open.FormatDirective())
		}
	}
	return nil
}
