package decompose

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/proposal/syntax"
)

// The bits of pg_trigger.tgtype for the events.
const (
	eventInsert = 1 << 2
	eventDelete = 1 << 3
	eventUpdate = 1 << 4
)

const rewriteTrigger = "Split the change into proposals over smaller key ranges, or reduce the trigger to setting columns of NEW and to INSERT ... VALUES."

// tableVariables would have other values in a trigger on another relation.
var tableVariables = []string{"tg_name", "tg_relid", "tg_relname", "tg_table_name", "tg_table_schema"}

// Writes describes what statements do to one table.
type Writes struct {
	Inserts, Updates, Deletes bool
	AssignedColumns           []string
}

// Trigger is a row trigger that depends on its own row alone.
type Trigger struct {
	// InsertTargets are the tables into which it inserts. It names them without a schema.
	InsertTargets []*catalog.Table
	// TimestampColumns is not empty if all that it does is to set these columns to now().
	TimestampColumns []string
	Traits

	statement *pg.CreateTrigStmt
}

// AnalyzeTriggers returns the triggers of a leaf table that writes can fire, in
// the order of firing. It returns an *Obstacle unless each depends on its own row
// alone. A statement trigger, a rule and any trigger on inserts is an obstacle.
func (s *Schema) AnalyzeTriggers(leaf *catalog.Table, writes Writes) ([]Trigger, error) {
	if slices.Contains(s.RuleTableOIDs, leaf.RootOID) {
		return nil, NewObstacle("Replace the rule by a row trigger.", "table %s has a rule", s.Catalog.GetRoot(leaf.OID).QualifiedName)
	}
	var triggers []Trigger
	for _, record := range s.Triggers {
		if record.TableOID != leaf.OID && record.TableOID != leaf.RootOID {
			continue
		}
		statements, err := syntax.Parse(record.Definition)
		if err != nil {
			return nil, NewObstacle(rewriteTrigger, "a trigger of %s cannot be parsed", leaf.QualifiedName)
		}
		statement := statements[0].Node.GetCreateTrigStmt()
		// A leaf has its own copy of each row trigger of its root, and its own
		// statement triggers do not fire.
		if !canFire(statement, leaf, writes) || (statement.Row && record.TableOID != leaf.OID) || (!statement.Row && record.TableOID != leaf.RootOID) {
			continue
		}
		if !statement.Row || statement.Isconstraint || len(statement.TransitionRels) > 0 || (writes.Inserts && statement.Events&eventInsert != 0) {
			return nil, NewObstacle(rewriteTrigger, "it fires %s on %s, a statement, constraint or insert trigger", statement.Trigname, leaf.QualifiedName)
		}
		trigger, err := s.analyzeTrigger(record, statement)
		if err != nil {
			return nil, NewObstacle(rewriteTrigger, "it fires trigger %s on %s, and %v", statement.Trigname, leaf.QualifiedName, err)
		}
		triggers = append(triggers, trigger)
	}
	return triggers, nil
}

func canFire(statement *pg.CreateTrigStmt, leaf *catalog.Table, writes Writes) bool {
	isAssigned := len(statement.Columns) == 0 || slices.ContainsFunc(syntax.GetNames(statement.Columns), func(name string) bool {
		index := leaf.FindColumn(name)
		return slices.Contains(writes.AssignedColumns, name) || index < 0 || leaf.Columns[index].IsGenerated
	})
	return (writes.Inserts && statement.Events&eventInsert != 0) || (writes.Deletes && statement.Events&eventDelete != 0) ||
		(writes.Updates && statement.Events&eventUpdate != 0 && isAssigned)
}

func (s *Schema) analyzeTrigger(record triggerRecord, statement *pg.CreateTrigStmt) (Trigger, error) {
	trigger, checker := Trigger{statement: statement}, s.newPurityChecker()
	overloads := s.Functions[record.FunctionName]
	called := overloads[slices.IndexFunc(overloads, func(candidate function) bool { return candidate.OID == record.FunctionOID })]
	if called.HasOwnContext {
		return trigger, NewObstacle(rewriteTrigger, "its function has SECURITY DEFINER or a SET clause")
	}
	traits, err := checker.checkBody(record.FunctionName, called, func(insert *pg.InsertStmt) error {
		target := s.Catalog.FindTable("", insert.Relation.Relname)
		if insert.Relation.Schemaname != "" || insert.OnConflictClause != nil || target == nil || target.OID != target.RootOID {
			return NewObstacle(rewriteTrigger, "its INSERT has a schema name or ON CONFLICT, or its target is not a table")
		}
		trigger.InsertTargets = append(trigger.InsertTargets, target)
		return nil
	})
	if err != nil {
		return trigger, err
	}
	if trigger.Traits, err = checker.checkTree(statement.WhenClause); err != nil {
		return trigger, err
	}
	trigger.Add(traits)
	trigger.TimestampColumns = listTimestampColumns(statement, called)
	return trigger, checkDeparsing(&pg.Node{Node: &pg.Node_CreateTrigStmt{CreateTrigStmt: statement}})
}
