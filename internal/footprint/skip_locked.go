package footprint

// The result of a read with SKIP LOCKED depends on open transactions, which no seal sees.
// The parser removes the clause from the file, and this file finds it everywhere else.

import (
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// recordSkipLocked sets skipLockedTarget if query has SKIP LOCKED. accesses are those of its FROM clause.
func (a *analyzer) recordSkipLocked(query *pg.SelectStmt, accesses []*access) {
	skipsLockedRows := func(clause *pg.Node) bool {
		return clause.GetLockingClause().GetWaitPolicy() == pg.LockWaitPolicy_LockWaitSkip
	}
	if len(accesses) > 0 && slices.ContainsFunc(query.LockingClause, skipsLockedRows) {
		a.skipLockedTarget = accesses[0].table.QualifiedName
	}
}

// describeSkipLocked returns the message that refuses a proposal with a skipLockedTarget.
func (a *analyzer) describeSkipLocked() string {
	return fmt.Sprintf("a function, a trigger, a view or dynamic SQL that the proposal invokes reads %s with SKIP LOCKED, "+
		"so its result depends on open transactions; put those statements in the file", a.skipLockedTarget)
}
