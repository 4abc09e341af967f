package analyzer

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/base/sliceset"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/syntax"
)

var transactionIDColumns = []string{"xmin", "xmax"}

// addTransactionIDRead sets [SessionUse.ReadsTransactionID] if node, without its children, names one of transactionIDColumns.
func (s *site) addTransactionIDRead(node any) {
	reference, _ := node.(*pg.ColumnRef)
	indirection, _ := node.(*pg.A_Indirection)
	names := syntax.GetNames(slices.Concat(reference.GetFields(), indirection.GetIndirection()))
	if slices.Contains(names, "xmax") && !slices.Contains(s.upsertTests, reference) {
		s.sessionUse.ReadsRowLocks = true
	}
	if sliceset.ContainsAny(names, transactionIDColumns) {
		s.sessionUse.ReadsTransactionID = true
	}
}

// CanObserveSavepoints is [Footprint.CanObserveSavepoints].
func (a *Analysis) CanObserveSavepoints() bool { return footprint.CanObserveSavepoints(a.uses) }
