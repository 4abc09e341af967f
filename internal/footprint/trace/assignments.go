package trace

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// maxParsedTextCount limits Recorder.assignmentsBySQL.
const maxParsedTextCount = 100

// findAssignments returns [Query.Assignments]. A plan does not name the columns that it assigns.
func (r *Recorder) findAssignments(query *Query) map[string]bool {
	if !r.countsScans || !slices.ContainsFunc(query.Scans, func(scan *Scan) bool { return scan.IsTarget }) {
		return nil
	}
	assignments, isParsed := r.assignmentsBySQL[query.sql]
	if !isParsed {
		if assignments = parseAssignments(query.sql); len(r.assignmentsBySQL) < maxParsedTextCount {
			r.assignmentsBySQL[query.sql] = assignments
		}
	}
	return assignments
}

func parseAssignments(sql string) map[string]bool {
	assignments := map[string]bool{}
	statements, _ := syntax.Parse(sql) // A text that cannot be parsed proves no literal.
	for _, statement := range statements {
		syntax.Walk(statement.Node, func(node any) bool {
			var targets []*pg.Node
			switch node := node.(type) {
			case *pg.UpdateStmt:
				targets = node.TargetList
			case *pg.OnConflictClause:
				targets = node.TargetList
			case *pg.MergeWhenClause:
				if node.CommandType == pg.CmdType_CMD_UPDATE {
					targets = node.TargetList
				}
			}
			for _, target := range targets {
				name := target.GetResTarget().GetName()
				hasOnlyLiterals, isListed := assignments[name]
				assignments[name] = (hasOnlyLiterals || !isListed) && !syntax.Contains(target.GetResTarget().GetVal(), isComputedNode)
			}
			return true
		})
	}
	return assignments
}

func isComputedNode(node any) bool {
	switch node.(type) {
	case *pg.ColumnRef, *pg.FuncCall, *pg.SubLink, *pg.SQLValueFunction, *pg.SetToDefault:
		return true
	}
	return false
}
