package analyzer

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/base/sliceset"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// triggerTimingBefore is the bit of pg_trigger.tgtype for a BEFORE trigger.
const triggerTimingBefore = 2

// derivingTriggerFunctions are the C functions of PostgreSQL and its extensions that write no table.
var derivingTriggerFunctions = []string{
	"suppress_redundant_updates_trigger", "tsvector_update_trigger", "tsvector_update_trigger_column", "moddatetime", "insert_username", "autoinc",
}

func (t *triggerDefinition) firesOn(event operation) bool {
	return t.statement == nil || operation(t.statement.Events)&event != 0
}

func (t *triggerDefinition) isBeforeRow() bool {
	return t.statement == nil || t.statement.Row && t.statement.Timing&triggerTimingBefore != 0
}

func (t *tableDefinition) hasBeforeTrigger() bool {
	return slices.ContainsFunc(t.Triggers, (*triggerDefinition).isBeforeRow)
}

// getTriggerBody returns nil if the trigger's function is not visible.
func (a *analyzer) getTriggerBody(trigger *triggerDefinition) *syntax.Procedure {
	function := a.schema.findFunction(trigger.FunctionName, trigger.FunctionOID)
	if function == nil || trigger.statement == nil {
		return nil
	}
	a.recordFunctionSettings(function)
	if function.isCompiled() && function.IsBuiltin {
		return modelCompiledTrigger(trigger)
	}
	if function.isCompiled() {
		return parseTriggerFunction(syntax.TranslateContribTrigger(function.Extension, syntax.GetNames(trigger.statement.Args)))
	}
	return function.body
}

// listAssignedFields returns the fields of NEW and OLD that body assigns.
func listAssignedFields(body *syntax.Procedure, table *tableDefinition) []string {
	targets := slices.Clone(body.IndirectTargets)
	for _, fragment := range body.Fragments {
		targets = append(targets, fragment.Target)
	}
	var fields []string
	for _, target := range targets {
		parts := strings.Split(target, ".") // The first part can be a label.
		index := slices.IndexFunc(parts, func(part string) bool { return part == "new" || part == "old" })
		if index >= 0 && (index != len(parts)-2 || table.Attributes[parts[index+1]] == nil) {
			return table.ListColumnNames()
		} else if index >= 0 {
			fields = sliceset.Add(fields, parts[index+1])
		}
	}
	rowVariableCount := 0
	for _, variable := range body.Variables {
		if variable.Name == "new" || variable.Name == "old" {
			rowVariableCount++
		}
	}
	if body.HasHiddenAssignments || rowVariableCount != 2 {
		return table.ListColumnNames()
	}
	return fields
}

// getReturnedName returns "new", "old" or "null" for a RETURN of just that, and otherwise "".
func getReturnedName(fragment syntax.Fragment) string {
	query := fragment.Node.GetSelectStmt()
	targets := query.GetTargetList()
	if !fragment.IsReturn || len(targets) != 1 || len(query.FromClause) > 0 || query.WhereClause != nil {
		return ""
	}
	value := targets[0].GetResTarget().GetVal()
	if value.GetAConst().GetIsnull() {
		return "null"
	}
	if name := strings.Join(syntax.GetNames(value.GetColumnRef().GetFields()), "."); name == "new" || name == "old" {
		return name
	}
	return ""
}

func returnsOnly(body *syntax.Procedure, names ...string) bool {
	return !slices.ContainsFunc(body.Fragments, func(fragment syntax.Fragment) bool {
		return fragment.IsReturn && !slices.Contains(names, getReturnedName(fragment))
	})
}

// listTriggerColumns returns the columns that BEFORE triggers can change.
func (a *analyzer) listTriggerColumns(table *tableDefinition, event operation) (columns []string) {
	for _, trigger := range table.Triggers {
		if !trigger.firesOn(event) || !trigger.isBeforeRow() {
			continue
		}
		body := a.getTriggerBody(trigger)
		if body == nil || !returnsOnly(body, "new", "old", "null") {
			return table.ListColumnNames()
		}
		columns = sliceset.Add(columns, listAssignedFields(body, table)...)
	}
	return columns
}

// writesEveryRow reports whether each row that reaches the BEFORE triggers is written.
func (a *analyzer) writesEveryRow(table *tableDefinition, event operation) bool {
	returned := "new"
	if event == operationDelete {
		returned = "old"
	}
	return !slices.ContainsFunc(table.Triggers, func(trigger *triggerDefinition) bool {
		if !trigger.firesOn(event) || !trigger.isBeforeRow() {
			return false
		}
		body := a.getTriggerBody(trigger)
		return body == nil || !returnsOnly(body, returned)
	})
}

func (a *analyzer) addTriggers(cause *write, env environment) {
	table := cause.target.table
	for position, trigger := range table.Triggers {
		columns := syntax.GetNames(trigger.statement.GetColumns())
		if !trigger.firesOn(cause.operation) || len(columns) > 0 && !cause.changesAny(columns) {
			continue
		}
		shared, inner, isNew := a.enterSharedSite(fmt.Sprintf("trigger %d %d %d", table.OID, position, cause.operation), env)
		if cause.operation != operationInsert {
			shared.targets = append(shared.targets, cause.target)
		}
		if shared.isTrigger = true; isNew {
			a.analyzeTrigger(trigger, table, cause.operation, shared, inner)
		}
	}
}

func (a *analyzer) analyzeTrigger(trigger *triggerDefinition, table *tableDefinition, event operation, shared *sharedSite, env environment) {
	body := a.getTriggerBody(trigger)
	if body == nil {
		for _, name := range []string{"old", "new"} {
			rows := newOpenRelation()
			rows.name = name
			env.scope.relations = append(env.scope.relations, rows)
		}
		a.analyzeTriggerCondition(trigger, env)
		shared.isReadOnly = slices.Contains(derivingTriggerFunctions, trigger.FunctionName)
		env.markOpaque("the trigger function %s is not analyzed", trigger.FunctionName)
		return
	}
	shared.sessionUse.HasStatementTrigger = !trigger.statement.Row || len(trigger.statement.TransitionRels) > 0
	shared.isDeferred = trigger.statement.Deferrable
	function := a.schema.findFunction(trigger.FunctionName, trigger.FunctionOID)
	shared.changesContext = function.changesContext()
	shared.isBeforeTrigger, shared.isDeferrableTrigger = trigger.isBeforeRow(), trigger.statement.Deferrable
	shared.usesStatementSnapshot = function.Volatility != "v" || syntax.Contains(trigger.statement.WhenClause, a.isUserCall)
	env.location.FunctionOID = trigger.FunctionOID
	assignedFields := listAssignedFields(body, table)
	if trigger.isBeforeRow() {
		assignedFields = sliceset.Add(assignedFields, a.listTriggerColumns(table, event)...)
	}
	openRows := func(name string, isOld bool) *relation {
		image := a.newAccess(accessImage, table, env)
		image.isOld, image.isBeforeTrigger, image.getTargets = isOld, trigger.isBeforeRow(), func() []*access { return shared.targets }
		image.hasWrittenValues = !image.isBeforeTrigger || a.writesEveryRow(table, event)
		rows := newTableRelation(image)
		rows.name, rows.base = name, nil
		for index, current := range rows.columns {
			if slices.Contains(assignedFields, current.name) {
				rows.columns[index] = deriveColumn(current.name, current)
			}
		}
		if body.HasHiddenAssignments { // An alias hides reads too.
			rows.markAll()
		}
		return rows
	}
	env.scope.relations = []*relation{openRows("old", true), openRows("new", false)}
	env.scope.commonTables, env.scope.triggerTexts = map[string]*relation{}, listTriggerTexts(trigger, table)
	for _, node := range trigger.statement.TransitionRels {
		transition := node.GetTriggerTransition()
		env.scope.commonTables[transition.Name] = openRows(transition.Name, !transition.IsNew)
	}
	a.analyzeTriggerCondition(trigger, env)
	a.analyzeProcedure(body, map[string]*pg.Node{}, env)
}

// analyzeTriggerCondition takes the environment of the trigger's body.
func (a *analyzer) analyzeTriggerCondition(trigger *triggerDefinition, env environment) {
	if trigger.statement.GetWhenClause() == nil {
		return
	}
	condition := a.newSite()
	condition.isShared = true
	env.site.condition = condition
	env.site.callees = append(env.site.callees, condition)
	env.site = condition
	a.readExpression(trigger.statement.WhenClause, env)
}
