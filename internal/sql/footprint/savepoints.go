package footprint

// A row version that is written in a savepoint has the subtransaction's ID as its xmin, while txid_current() returns
// the top-level ID. Code that compares the two, as a history trigger can, then does not recognize its own writes.

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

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
	if containsAny(names, transactionIDColumns) {
		s.sessionUse.ReadsTransactionID = true
	}
}

// CanObserveSavepoints reports whether the file's result can depend on whether its writes run in a savepoint.
func (f *Footprint) CanObserveSavepoints() bool { return canObserveSavepoints(f.Uses) }

// CanObserveSavepoints is [Footprint.CanObserveSavepoints].
func (a *Analysis) CanObserveSavepoints() bool { return canObserveSavepoints(a.uses) }

func canObserveSavepoints(groups []UseGroup) bool {
	return slices.ContainsFunc(groups, func(group UseGroup) bool { return group.IsOpaque || group.ReadsTransactionID })
}
