package series

// This file refuses the references and calls whose result the text of a query does not determine.

import (
	"errors"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/proposal/syntax"
)

// checkRelationKinds refuses a relation that has the rows of other tables.
func (r *restriction) checkRelationKinds(tree *pg.Node) (err error) {
	syntax.Walk(tree, func(node any) bool {
		reference, isReference := node.(*pg.RangeVar)
		if !isReference || isImageReference(reference) {
			return true
		}
		table := r.findTable(reference)
		_, isTemporary := r.findTemporaryTable(reference)
		switch {
		case table == nil && !isTemporary && slices.Contains(r.viewNames, reference.Relname):
			err = fmt.Errorf("it uses the view %s; name its tables instead", reference.Relname)
		case table != nil && table.Kind != catalog.KindPartitioned && len(table.ChildOIDs) > 0:
			err = fmt.Errorf("other tables inherit from %s", table.QualifiedName)
		}
		return true
	})
	return err
}

// checkVolatileCalls allows a volatile function only where it is called for each row of a divided query.
// isRepeated is true if root is evaluated apart from those rows.
func (r *restriction) checkVolatileCalls(root any, isRepeated bool) (err error) {
	syntax.Walk(root, func(node any) bool {
		isInnerRepeated := isRepeated
		switch node := node.(type) {
		case *pg.FuncCall:
			_, name := syntax.SplitName(node.Funcname)
			if isRepeated && slices.Contains(r.volatileNames, name) {
				err = fmt.Errorf("every part would repeat its call of the volatile function %s", name)
			}
		case *pg.SelectStmt:
			isInnerRepeated = !r.dividedQueries[node]
		case *pg.RangeTableSample:
			isInnerRepeated = true
			if node.Repeatable == nil {
				err = errors.New("every part would draw another TABLESAMPLE; add REPEATABLE")
			}
		case *pg.RangeFunction, *pg.RangeTableFunc, *pg.JsonTable, *pg.CreateStmt:
			isInnerRepeated = true
		}
		if isInnerRepeated != isRepeated && err == nil {
			err = r.checkVolatileCalls(node, isInnerRepeated)
			return false
		}
		return err == nil
	})
	return err
}
