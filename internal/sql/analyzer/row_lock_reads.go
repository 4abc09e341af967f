package analyzer

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/base/sliceset"
	"github.com/pgland/pgland/internal/sql/analyzer/trace"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// addUpsertTests records each comparison of xmax with 0 in the RETURNING list of statement, outside subqueries.
// ON CONFLICT DO UPDATE locks each row that it updates, so an earlier lock does not change such a comparison.
func (s *site) addUpsertTests(statement *pg.InsertStmt) {
	syntax.Walk(&pg.List{Items: statement.ReturningList}, func(node any) bool {
		comparison, _ := node.(*pg.A_Expr)
		reference := removeCasts(comparison.GetLexpr()).GetColumnRef()
		constant := removeCasts(comparison.GetRexpr()).GetAConst()
		isZero := constant.GetIval() != nil && constant.GetIval().Ival == 0 || constant.GetSval().GetSval() == "0"
		if reference != nil && isZero && sliceset.ContainsAny(syntax.GetNames(comparison.Name), []string{"=", "<>", ">"}) {
			s.upsertTests = append(s.upsertTests, reference)
		}
		_, isSubquery := node.(*pg.SelectStmt)
		return !isSubquery
	})
}

// addTracedRowLockReads adds to f the reads of the dynamic SQL among queries.
func addTracedRowLockReads(f *footprint.Footprint, queries []*trace.Query) {
	isFound := slices.ContainsFunc(queries, func(query *trace.Query) bool { return query.ContainsXmax && !query.IsInternal })
	if f.IsOpaque && isFound {
		f.Uses = append(slices.Clip(f.Uses), footprint.UseGroup{SessionUse: footprint.SessionUse{ReadsRowLocks: true}})
	}
}

func removeCasts(node *pg.Node) *pg.Node {
	for node.GetTypeCast() != nil {
		node = node.GetTypeCast().Arg
	}
	return node
}
