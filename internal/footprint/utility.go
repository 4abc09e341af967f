package footprint

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

func (a *analyzer) analyzeUtility(statement any, env environment) {
	switch node := statement.(type) {
	case *pg.DoStmt:
		a.analyzeDoBlock(node, env)
	case *pg.CallStmt:
		a.readExpression(node.Funccall, env)
	case *pg.ReturnStmt:
		a.readExpression(node.Returnval, env)
	case *pg.CreateTableAsStmt:
		output := a.analyzeStatement(node.Query, env)
		output.markAll(env)
		a.declareTemporaryTable(node.Into, output, node.IfNotExists, env)
	case *pg.CreateStmt:
		a.declareEmptyTable(node, env)
		a.checkTemporaryDefinition(node, env)
	case *pg.AlterTableStmt, *pg.IndexStmt:
		a.checkTemporaryDefinition(node, env)
	case *pg.VariableSetStmt:
		a.recordSetting(node.Name)
	case *pg.DeclareCursorStmt:
		a.analyzeStatement(node.Query, env).markAll(env)
	case *pg.ConstraintsSetStmt:
		a.usesSessionState = true
	case *pg.DropStmt, *pg.TruncateStmt, *pg.VacuumStmt, *pg.FetchStmt,
		*pg.ClosePortalStmt, *pg.VariableShowStmt, *pg.NotifyStmt, *pg.LockStmt:
	default:
		env.markOpaque("a statement of type %T is not analyzed", node)
	}
}

// interpretationSettings can change what a name or a constant expression means.
var interpretationSettings = []string{
	"search_path", "role", "timezone", "timezone_abbreviations", "datestyle", "intervalstyle", "array_nulls", "extra_float_digits",
}

// recordSetting notes a change of the named setting, or of an unknown one if name is empty.
func (a *analyzer) recordSetting(name string) {
	a.usesSessionState, a.changesAnySetting = true, true
	a.definesSettings = a.definesSettings || name == "" || strings.Contains(name, ".")
	a.changesSettings = a.changesSettings || name == "" || slices.Contains(interpretationSettings, strings.ToLower(name))
}
