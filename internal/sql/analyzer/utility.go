package analyzer

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/syntax"
)

func (a *analyzer) analyzeUtility(statement any, env environment) {
	switch statement.(type) {
	case *pg.CreateTableAsStmt, *pg.CreateStmt, *pg.AlterTableStmt, *pg.IndexStmt, *pg.DropStmt:
		a.analyzeEventTriggers(env)
	case *pg.DeclareCursorStmt, *pg.FetchStmt, *pg.ClosePortalStmt:
		env.site.addNontransactionalUse()
	case *pg.ConstraintsSetStmt:
		env.site.sessionUse.IsBarrier = true
	case *pg.LockStmt:
		env.site.sessionUse.IsBarrier = true
		env.site.sessionUse.TakesExplicitLock = true
	}
	a.usesReservedName = a.usesReservedName || syntax.Contains(statement, isReservedName)
	switch node := statement.(type) {
	case *pg.DoStmt:
		a.analyzeDoBlock(node, env)
	case *pg.CallStmt:
		a.readExpression(node.Funccall, env)
	case *pg.ReturnStmt:
		a.readExpression(node.Returnval, env)
	case *pg.CreateTableAsStmt:
		if node.Into.SkipData { // WITH NO DATA does not execute the query.
			declared := a.declareTemporaryTable(&pg.IntoClause{Rel: node.Into.Rel}, &relation{}, node.IfNotExists, env)
			declared.contents = nil
			break
		}
		output := a.analyzeStatement(node.Query, env)
		output.markAll()
		a.declareTemporaryTable(node.Into, output, node.IfNotExists, env)
	case *pg.CreateStmt:
		a.declareEmptyTable(node, env)
		a.checkTemporaryDefinition(node, env)
	case *pg.AlterTableStmt, *pg.IndexStmt:
		env.site.addTemporaryWrite(footprint.AnyName)
		a.checkTemporaryDefinition(node, env)
	case *pg.CreateFunctionStmt:
		a.declareFunction(node, env)
	case *pg.ViewStmt:
		a.declareView(node, env)
	case *pg.RefreshMatViewStmt:
		env.markOpaque("the refresh of %s is not analyzed", node.Relation.Relname)
	case *pg.VariableSetStmt:
		a.recordSetting(node.Name, env)
	case *pg.DeclareCursorStmt:
		env.location.Fragment = syntax.Fragment{Node: node.Query}
		a.analyzeStatement(node.Query, env).markAll()
	case *pg.ConstraintsSetStmt:
		a.usesSessionState = true
		a.constraintSites = append(a.constraintSites, env.site)
	case *pg.DropStmt:
		env.site.addTemporaryWrite(footprint.AnyName)
		env.site.sessionUse.IsBarrier = env.site.sessionUse.IsBarrier || len(a.schema.temporaryFunctions)+len(a.schema.temporaryViews) > 0
	case *pg.TruncateStmt:
		env.site.addTemporaryWrite(footprint.AnyName)
	case *pg.VacuumStmt, *pg.CommentStmt:
		env.site.addTemporaryWrite(footprint.AnyName)
	case *pg.LockStmt:
		if node.Nowait {
			a.recordLockStateUse("NOWAIT", env)
		}
	case *pg.VariableShowStmt:
		a.readsSettings = true
	case *pg.NotifyStmt:
		a.sendsNotifications = true
	case *pg.FetchStmt, *pg.ClosePortalStmt:
	default:
		env.markOpaque("a statement of type %T is not analyzed", node)
	}
}

func (a *analyzer) analyzeEventTriggers(env environment) {
	for _, function := range a.eventTriggers {
		a.analyzeOverload(function, nil, env)
	}
}

var neutralSettings = []string{
	"application_name", "client_min_messages", "debug_pretty_print", "debug_print_rewritten", "jit", "maintenance_work_mem", "max_parallel_workers_per_gather",
	"plan_cache_mode", "random_page_cost", "synchronous_commit", "temp_buffers", "work_mem",
}

// IsNeutralSetting reports whether the setting name changes the result of no expression, except through current_setting.
func IsNeutralSetting(name string) bool {
	return slices.Contains(neutralSettings, name) || strings.HasPrefix(name, "enable_") || strings.HasPrefix(name, "tcp_") || strings.HasSuffix(name, "_timeout")
}

// recordSetting notes a change of the named setting, or of an unknown one if name is empty.
func (a *analyzer) recordSetting(name string, env environment) {
	name = strings.ToLower(name)
	prefix, _, isCustom := strings.Cut(name, ".")
	a.usesSessionState = true
	a.changesAnySetting = true
	if name == LockTimeoutSetting {
		a.recordLockStateUse(name, env)
	}
	env.site.sessionUse.IsBarrier = true
	a.definesSettings = a.definesSettings || name == "" || isCustom
	if name == "" || isCustom {
		a.definingSites = append(a.definingSites, env.site)
		a.markDefiningSites()
	}
	isNeutral := IsNeutralSetting(name) ||
		isCustom && !slices.Contains(a.schema.getImplicitCode().ExtensionNames, prefix) && prefix != "plpgsql"
	a.changesSettings = a.changesSettings || !isNeutral
	if slices.Contains([]string{"", "search_path", "role", "session_authorization"}, name) {
		a.pathChangeCount++
	}
	if name == "" || name == "standard_conforming_strings" {
		env.markUnknownReads("a setting can change how SQL is parsed")
	}
	if name == "session_authorization" {
		env.markOpaque("the session authorization can change")
	}
}
