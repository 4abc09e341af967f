package shadow

// Staging locks no row. The swap's exclusive lock on a table waits for every holder of one of its rows,
// so it replaces a locking clause on that table. Nothing replaces one on another table.

import (
	"context"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/engine/shadow/unsupported"
	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// checkLockingClauses declines a proposal with a locking clause on a table that the swap does not lock whole.
func (p *planner) checkLockingClauses(context.Context) error {
	for _, group := range p.expected.Footprint.Uses {
		for _, use := range group.Tables {
			if use.HasLockingClause && !p.isWhollySwapped(use.RootOID) {
				return unsupported.New("If no application relies on that lock, remove the clause.",
					"it has a locking clause such as FOR UPDATE on %s, and does not replace that whole table", p.program.Catalog.GetTable(use.RootOID).QualifiedName)
			}
		}
	}
	return nil
}

// removeLockingClauses returns sql without the locking clauses outside its WITH queries. One inside makes that query materialized.
func removeLockingClauses(sql string) (string, error) {
	statement, err := parseStatement(sql)
	if err != nil || countNodes[*pg.LockingClause](statement) == 0 {
		return sql, nil //nolint:nilerr // The analysis of sql reports a syntax error.
	}
	syntax.Walk(statement, func(node any) bool {
		if query, isSelect := node.(*pg.SelectStmt); isSelect {
			query.LockingClause = nil
		}
		_, isCommonTable := node.(*pg.CommonTableExpr)
		return !isCommonTable
	})
	return relational.DeparseStatement(statement)
}
