package footprint

import (
	"fmt"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal"
	"github.com/pgland/pgland/internal/proposal/syntax"
)

// rejectSkipLocked returns a *proposal.Error if a function or a trigger can read a table
// with SKIP LOCKED. The result of such a read depends on open transactions, which no seal sees.
func (a *analyzer) rejectSkipLocked() error {
	skipsLockedRows := func(node any) bool {
		clause, _ := node.(*pg.LockingClause)
		return clause.GetWaitPolicy() == pg.LockWaitPolicy_LockWaitSkip
	}
	for _, current := range a.accesses {
		if current.hasLockingClause && syntax.Contains(current.location.Fragment.Node, skipsLockedRows) {
			return &proposal.Error{Message: fmt.Sprintf("a function or a trigger that the proposal invokes reads %s with SKIP LOCKED, "+
				"so its result depends on open transactions; put those statements in the file", current.table.QualifiedName)}
		}
	}
	return nil
}
