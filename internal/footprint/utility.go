package footprint

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

func (a *analyzer) analyzeUtility(statement any, env environment) {
	switch statement.(type) {
	case *pg.CreateTableAsStmt, *pg.CreateStmt, *pg.AlterTableStmt, *pg.IndexStmt, *pg.DropStmt:
		a.analyzeEventTriggers(env)
	case *pg.DeclareCursorStmt, *pg.FetchStmt, *pg.ClosePortalStmt, *pg.ConstraintsSetStmt, *pg.LockStmt:
		env.site.sessionUse.IsBarrier = true
	}
	switch node := statement.(type) {
	case *pg.DoStmt:
		a.analyzeDoBlock(node, env)
	case *pg.CallStmt:
		a.readExpression(node.Funccall, env)
	case *pg.ReturnStmt:
		a.readExpression(node.Returnval, env)
	case *pg.CreateTableAsStmt:
		if node.Into.SkipData { // WITH NO DATA does not execute the query.
			a.declareTemporaryTable(&pg.IntoClause{Rel: node.Into.Rel}, &relation{}, node.IfNotExists, env).contents = nil
			break
		}
		output := a.analyzeStatement(node.Query, env)
		output.markAll(env)
		a.declareTemporaryTable(node.Into, output, node.IfNotExists, env)
	case *pg.CreateStmt:
		a.declareEmptyTable(node, env)
		a.checkTemporaryDefinition(node, env)
	case *pg.AlterTableStmt, *pg.IndexStmt:
		env.site.addTemporaryWrite(anyName)
		a.checkTemporaryDefinition(node, env)
	case *pg.VariableSetStmt:
		a.recordSetting(node.Name, env)
	case *pg.DeclareCursorStmt:
		a.analyzeStatement(node.Query, env).markAll(env)
	case *pg.ConstraintsSetStmt:
		a.usesSessionState = true
	case *pg.DropStmt, *pg.TruncateStmt, *pg.VacuumStmt:
		env.site.addTemporaryWrite(anyName)
	case *pg.FetchStmt, *pg.ClosePortalStmt, *pg.VariableShowStmt, *pg.NotifyStmt, *pg.LockStmt:
	default:
		env.markOpaque("a statement of type %T is not analyzed", node)
	}
}

func (a *analyzer) analyzeEventTriggers(env environment) {
	for _, function := range a.eventTriggers {
		a.analyzeOverload(function, nil, env)
	}
}

// neutralSettings change the result of no expression, except through current_setting.
var neutralSettings = []string{
	"application_name", "client_min_messages", "idle_in_transaction_session_timeout", "jit", "lock_timeout", "maintenance_work_mem",
	"max_parallel_workers_per_gather", "random_page_cost", "statement_timeout", "synchronous_commit", "temp_buffers", "transaction_timeout", "work_mem",
}

// recordSetting notes a change of the named setting, or of an unknown one if name is empty.
func (a *analyzer) recordSetting(name string, env environment) {
	name = strings.ToLower(name)
	prefix, _, isCustom := strings.Cut(name, ".")
	a.usesSessionState = true
	a.changesAnySetting = true
	env.site.sessionUse.IsBarrier = true
	a.definesSettings = a.definesSettings || name == "" || isCustom
	isNeutral := slices.Contains(neutralSettings, name) || strings.HasPrefix(name, "enable_") ||
		isCustom && !slices.Contains(a.schema.getImplicitCode().ExtensionNames, prefix) && prefix != "plpgsql"
	a.changesSettings = a.changesSettings || !isNeutral
	if name == "" || name == "standard_conforming_strings" {
		env.markUnknownReads("a setting can change how SQL is parsed")
	}
	if name == "session_authorization" {
		env.markOpaque("the session authorization can change")
	}
}
