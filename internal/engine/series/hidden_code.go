package series

// This file refuses the references and calls whose result the text of a query does not determine.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/syntax"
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
		if isRepeated && err == nil {
			err = r.checkRepeatedNode(node)
		}
		switch node := node.(type) {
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

// checkRepeatedNode returns an error if node, which every part evaluates, can run a volatile function. It ignores the children of node.
func (d *Division) checkRepeatedNode(node any) error {
	call, isCall := node.(*pg.FuncCall)
	_, name := syntax.SplitName(call.GetFuncname())
	if !isCall || !slices.Contains(d.volatileNames, name) {
		name = d.nestedUses.FindVolatileFunction(node)
	}
	if name != "" {
		return fmt.Errorf("every part would repeat its call of the volatile function %s", name)
	}
	name = d.nestedUses.FindVolatileCastFunction()
	if name != "" {
		return fmt.Errorf("every part could repeat a call of the volatile function %s through an implicit cast", name)
	}
	return nil
}

// compareRepeatedTables follows the execution of a part. It returns a *model.Refusal if a temporary table that is not
// divided has other rows than in the previous part. hashes has those of that part by table name, and is updated.
func (d *Division) compareRepeatedTables(ctx context.Context, querier catalog.Querier, temporaryTables map[string]relation, hashes map[string]string) error {
	for name, content := range temporaryTables {
		if content.isDivided {
			continue
		}
		var hash string
		err := querier.QueryRow(ctx, `SELECT coalesce(pg_catalog.sum(pg_catalog.hashtextextended(ROW(t.*)::pg_catalog.text COLLATE pg_catalog."C", 0)), 0)::pg_catalog.text
			FROM pg_temp.`+syntax.QuoteIdentifier(name)+` t`).Scan(&hash)
		if err != nil {
			return err
		}
		if hashes[name] != "" && hashes[name] != hash {
			return d.newRefusal("the file", d.file.Batch.Line,
				fmt.Errorf("every part would put other values into the temporary table %s, as a domain's default with a volatile function does", name))
		}
		hashes[name] = hash
	}
	return nil
}
