package footprint

// The result of a read with SKIP LOCKED depends on open transactions, which no seal sees.
// The parser removes the clause from the file, and this file finds it in the code that the analysis
// sees. Package execution finds the rest in the dumps of queries, unless that code suppresses them.

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/footprint/trace"
	"github.com/pgland/pgland/internal/proposal"
)

const (
	// SkipLockedField is LockWaitSkip in the text of a node tree. A name in that text has its spaces escaped.
	SkipLockedField = " :waitPolicy 1 "
	// messageLevelSetting can keep the dump of a query from the client.
	messageLevelSetting = "client_min_messages"
)

// recordSkipLocked sets skipLockedTarget if query has SKIP LOCKED, and records its NOWAIT. accesses are those of its FROM clause.
func (a *analyzer) recordSkipLocked(query *pg.SelectStmt, accesses []*access, env environment) {
	skipsLockedRows := func(clause *pg.Node) bool {
		return clause.GetLockingClause().GetWaitPolicy() == pg.LockWaitPolicy_LockWaitSkip
	}
	if slices.ContainsFunc(query.LockingClause, func(clause *pg.Node) bool {
		return clause.GetLockingClause().GetWaitPolicy() == pg.LockWaitPolicy_LockWaitError
	}) {
		a.lockErrors.addNoWait(env)
	}
	if len(accesses) > 0 && slices.ContainsFunc(query.LockingClause, skipsLockedRows) {
		a.skipLockedTarget = accesses[0].table.QualifiedName
	}
}

// searchUnparsedFunctions sets skipLockedTarget if the text of a consulted function that does not parse has SKIP LOCKED.
func (a *analyzer) searchUnparsedFunctions() {
	if a.schema.err != nil || !slices.ContainsFunc(a.sites, func(current *site) bool { return current.opaqueReason != "" }) {
		return
	}
	var functions []struct {
		OID    uint32 `json:"oid"`
		Name   string `json:"name"`
		Source string `json:"source"`
	}
	a.schema.err = a.schema.querier.QueryRow(a.schema.ctx, `
		SELECT pg_catalog.json_agg(pg_catalog.json_build_object('oid', oid::pg_catalog.int8, 'name', proname, 'source', prosrc))
		FROM pg_catalog.pg_proc WHERE oid OPERATOR(pg_catalog.=) ANY ($1::pg_catalog.oid[])`,
		slices.Collect(maps.Keys(a.schema.objects))).Scan(&functions)
	for _, function := range functions {
		if !proposal.HasSkipLocked(function.Source) {
			continue
		}
		if definition := a.schema.findFunction(function.Name, function.OID); definition != nil && definition.body == nil {
			a.skipLockedTarget = "a table"
		}
	}
}

// searchLockedViews sets skipLockedTarget if opaque code has locked rows, and the session has used a view with SKIP LOCKED.
func (o *observer) searchLockedViews(queries []*trace.Query) {
	if o.schema.err != nil || !o.predicted.IsOpaque() || !slices.ContainsFunc(queries, func(query *trace.Query) bool { return query.LocksRows && !query.IsInternal }) {
		return
	}
	var viewName string
	o.schema.err = o.schema.querier.QueryRow(o.schema.ctx, `SELECT pgland.find_used_view($1)`, SkipLockedField).Scan(&viewName)
	o.skipLockedTarget = cmp.Or(o.skipLockedTarget, viewName)
}

// DescribeSkipLocked returns the message that refuses a proposal which can read target with SKIP LOCKED.
func DescribeSkipLocked(target string) string {
	return fmt.Sprintf("a function, a trigger, a view or dynamic SQL that the proposal invokes reads %s with SKIP LOCKED, "+
		"so its result depends on open transactions; put those statements in the file", target)
}
