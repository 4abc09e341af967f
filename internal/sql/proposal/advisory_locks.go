package proposal

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

const advisoryLockNote = "The advisory lock is held until the proposal's commit."

// translateAdvisoryLock returns the SQL for a statement that only takes or releases a session's advisory lock on a constant key.
// That is none for a release. isTranslated is false for any other statement.
func translateAdvisoryLock(statement *pg.Node) (texts []string, isTranslated bool) {
	targets := statement.GetSelectStmt().GetTargetList()
	if len(targets) != 1 {
		return nil, false
	}
	call := targets[0].GetResTarget().Val.GetFuncCall()
	schema, name := syntax.SplitName(call.GetFuncname())
	suffix, isLock := strings.CutPrefix(name, "pg_advisory_lock")
	isRelease := name == "pg_advisory_unlock" || name == "pg_advisory_unlock_shared"
	if schema != "" && schema != "pg_catalog" || !isRelease && (!isLock || suffix != "" && suffix != "_shared") || !hasOnlyConstantKey(statement, call) {
		return nil, false
	}
	if isRelease {
		return nil, true
	}
	arguments, err := syntax.FormatStatement(&pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: &pg.SelectStmt{TargetList: convertToTargets(call.Args)}}})
	return []string{"SELECT pg_catalog.pg_advisory_xact_lock" + suffix + "(" + strings.TrimPrefix(arguments, "SELECT") + ")"}, err == nil
}

// hasOnlyConstantKey reports whether statement has no clause, and nothing but literals and hashtext in its call.
func hasOnlyConstantKey(statement *pg.Node, call *pg.FuncCall) bool {
	query := statement.GetSelectStmt()
	return query.WhereClause == nil && query.HavingClause == nil && query.LimitCount == nil && query.LimitOffset == nil && !syntax.Contains(query, func(node any) bool {
		switch node := node.(type) {
		case *pg.FuncCall:
			_, name := syntax.SplitName(node.Funcname)
			return node != call && name != "hashtext"
		case *pg.SelectStmt:
			return node != query
		case *pg.ResTarget, *pg.A_Const, *pg.String, *pg.Integer, *pg.Float:
			return false
		}
		return true
	})
}

func convertToTargets(expressions []*pg.Node) (targets []*pg.Node) {
	for _, expression := range expressions {
		targets = append(targets, pg.MakeResTargetNodeWithVal(expression, 0))
	}
	return targets
}
