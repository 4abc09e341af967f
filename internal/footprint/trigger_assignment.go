package footprint

import (
	"context"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/proposal/syntax"
)

// derivingTriggerFunctions are the C functions of PostgreSQL and its extensions
// that write no table, and set columns only from the row, the clock or the session.
var derivingTriggerFunctions = []string{
	"suppress_redundant_updates_trigger", "tsvector_update_trigger", "tsvector_update_trigger_column", "moddatetime", "insert_username", "autoinc",
}

// triggerAssignments classifies the columns that BEFORE UPDATE triggers set.
type triggerAssignments struct {
	// blind lists those that can get a constant, and computed the others.
	blind, computed []string
	// derived lists the computed columns that are set in every update.
	derived []string
	// relative lists the columns whose new value every update computes from their old one.
	relative []string
}

// ListDerivedColumns returns the columns of a table that a BEFORE trigger
// computes in every update, so that no statement's constant can reach them.
func ListDerivedColumns(ctx context.Context, querier catalog.Querier, tables *catalog.Catalog, oid uint32) ([]string, error) {
	a := newAnalyzer(ctx, querier, tables)
	table := a.schema.getTable(oid)
	if table == nil {
		return nil, a.schema.err
	}
	// Any statement may have stored a constant in any column.
	a.hasHiddenWrites = true
	assigned := a.classifyTriggerAssignments(table, environment{site: a.newSite()})
	return subtractNames(assigned.derived, assigned.blind), a.schema.err
}

func (a *analyzer) classifyTriggerAssignments(table *tableDefinition, env environment) (result triggerAssignments) {
	for _, trigger := range table.Triggers {
		if !trigger.firesOn(operationUpdate) || !trigger.isBeforeRow() || slices.Contains(derivingTriggerFunctions, trigger.FunctionName) {
			continue
		}
		body := a.getTriggerBody(trigger)
		if body == nil || !returnsOnly(body, "new", "old", "null") {
			return triggerAssignments{blind: table.ListColumnNames()}
		}
		untracedTargets := body.IndirectTargets
		for _, fragment := range body.Fragments {
			untracedTargets = subtractNames(untracedTargets, fragment.IntoTargets)
		}
		// These are the fields that FETCH and aliases set.
		result.blind = addNames(result.blind, listAssignedFields(&syntax.Procedure{
			Variables: body.Variables, IndirectTargets: slices.Concat(untracedTargets, body.UntracedTargets), HasHiddenAssignments: body.HasHiddenAssignments,
		}, table)...)
		env = env.enterDefinition()
		env.scope.relations, env.isSessionCurrent = a.openTriggerRows(table, env), true
		isConditional := trigger.IsConditional || len(trigger.statement.Columns) > 0 || trigger.statement.WhenClause != nil
		for _, fragment := range body.Fragments {
			isConditional = isConditional || fragment.IsReturn
			fields := listAssignedFields(&syntax.Procedure{Variables: body.Variables, IndirectTargets: fragment.IntoTargets, Fragments: []syntax.Fragment{fragment}}, table)
			value := getSoleTarget(fragment.Node)
			isCertain := !isConditional && (fragment.Branch == "" || isUpdateTest(fragment.Guard))
			if len(fields) == 1 && isCertain && slices.Contains(listCertainColumns(value, env.scope), env.scope.relations[0].findColumn(fields[0])) {
				result.relative = addNames(result.relative, fields...)
			}
			switch {
			case len(fields) == 0:
			case len(fields) == 1 && isCertain && a.isRowFunction(value, fields[0]):
				result.computed, result.derived = addNames(result.computed, fields...), addNames(result.derived, fields...)
			case len(fields) > 1 || len(fragment.IntoTargets) > 0 && value == nil || a.classifyTest(fragment.Node.GetSelectStmt().GetTargetList(), env) == sourceUnknown:
				result.blind = addNames(result.blind, fields...)
			case !isCertain || readsNewField(fragment.Node, fields[0]): // A statement's constant can be a part of the value.
				result.computed = addNames(result.computed, fields...)
			default:
				result.computed, result.derived = addNames(result.computed, fields...), addNames(result.derived, fields...)
			}
		}
	}
	return result
}

// isRowFunction reports whether value, which may be nil, is a built-in function of columns of NEW other than
// field. If every update assigns it, field has no value of its own, and the rule covers those columns.
func (a *analyzer) isRowFunction(value *pg.Node, field string) bool {
	return value.GetColumnRef() == nil && syntax.Contains(value, isNodeOf[*pg.ColumnRef]) && !syntax.Contains(value, func(node any) bool {
		switch node := node.(type) {
		case *pg.ColumnRef:
			names := syntax.GetNames(node.Fields)
			return len(names) != 2 || names[0] != "new" || names[1] == field || names[1] == "*"
		case *pg.FuncCall:
			return !a.isBuiltinCall(node)
		case *pg.SubLink, *pg.ParamRef:
			return true
		}
		return false
	})
}

// readsNewField reports whether root can read the column field of NEW.
func readsNewField(root *pg.Node, field string) bool {
	return syntax.Contains(root, func(node any) bool {
		reference, _ := node.(*pg.ColumnRef)
		names := syntax.GetNames(reference.GetFields())
		return len(names) > 0 && names[0] == "new" && (len(names) == 1 || names[1] == field || names[1] == "*")
	})
}

// openTriggerRows returns OLD and NEW with only the sources of their values.
func (a *analyzer) openTriggerRows(table *tableDefinition, env environment) []*relation {
	oldRow, newRow := &relation{name: "old"}, &relation{name: "new"}
	for _, name := range table.ListColumnNames() {
		oldRow.columns = append(oldRow.columns, &column{name: name, source: sourceData})
		newRow.columns = append(newRow.columns, &column{name: name, source: getDataSource(a.holdsCurrentData(table, name, env))})
	}
	return []*relation{oldRow, newRow}
}

// isUpdateTest reports whether condition, which may be nil, is the fragment of TG_OP = 'UPDATE'.
func isUpdateTest(condition *pg.Node) bool {
	expression := getSoleTarget(condition)
	return expression != nil && formatExpression(expression) == "tg_op = 'UPDATE'"
}
