package series

// This file is the allowlist of the SQL that a series divides. A query is divided if its
// result is the union of its results for the key ranges. That needs a divided FROM
// item, which is
//
//   - the batch table, for which the query's WHERE clause gets the range's condition;
//   - a divided subquery, WITH query or temporary table; or
//   - a row image, which has only the rows of its own part.
//
// Expressions are never changed. written_tables.go proves that the tables which they name are
// independent of the other parts, and [analyzer.NestedUses] does so for functions and triggers.

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/internal/sql/syntax"
)

var (
	errNotDivided  = errors.New("it does not take its rows from that table, so every part would repeat it")
	errInsertsKeys = errors.New("it inserts into that table, so a later part could process the new rows")
)

// restriction restricts the steps of one file to keyRange, in their order.
type restriction struct {
	*Division
	keyRange KeyRange
	// temporaryTables and withQueries are by name.
	temporaryTables map[string]relation
	withQueries     map[string]relation
	// restrictedReferences has the references that are divided FROM items, or that read no row.
	restrictedReferences map[*pg.RangeVar]bool
	// referenceKeys has, for a reference to another table, the columns that equal the key in each row that it uses.
	referenceKeys map[*pg.RangeVar][]string
	// joinedReferences has the items of divided FROM clauses.
	joinedReferences map[*pg.RangeVar]bool
	// joinColumns has the result of findJoinColumns for those.
	joinColumns    map[*pg.RangeVar][]string
	dividedQueries map[*pg.SelectStmt]bool
	// uses is by the OID of the root table.
	uses map[uint32]tableUses
	// isSorted is true if a divided query of the current step has an order other than that of the parts.
	isSorted bool
}

// relation describes the output of a query, or a FROM item.
type relation struct {
	isDivided bool
	// keyColumns names, for each key column, the output column that has its value. It is nil if one is missing.
	keyColumns []string
	// isSorted is true for a temporary table whose statement had restriction.isSorted.
	isSorted bool
}

func newRestriction(division *Division, keyRange KeyRange) *restriction {
	return &restriction{
		Division: division, keyRange: keyRange, temporaryTables: map[string]relation{}, restrictedReferences: map[*pg.RangeVar]bool{},
		referenceKeys: map[*pg.RangeVar][]string{}, uses: map[uint32]tableUses{}, dividedQueries: map[*pg.SelectStmt]bool{},
		joinedReferences: map[*pg.RangeVar]bool{}, joinColumns: map[*pg.RangeVar][]string{},
	}
}

// forkQuery returns the restriction for a check or an effect, whose reads no later step can affect.
func (r *restriction) forkQuery() *restriction {
	forked := *r
	forked.uses = maps.Clone(r.uses)
	return &forked
}

// rewriteSQL applies restrict to the tree of sql, which is the step origin. After an error, sql is unchanged.
func (r *restriction) rewriteSQL(sql *string, origin footprint.Origin, restrict func(*restriction, *pg.Node) error) error {
	statements, err := syntax.Parse(*sql)
	if err != nil {
		return err
	}
	tree := statements[0].Node
	original := proto.Clone(tree)
	r.withQueries = map[string]relation{}
	r.isSorted = false
	err = restrict(r, tree)
	if err != nil || tree.GetVariableSetStmt() != nil || tree.GetConstraintsSetStmt() != nil {
		return err
	}
	if syntax.Contains(tree, r.isPartialReference) {
		return errors.New("a subquery or an outer join would see only the rows of one part; join them by the key in FROM instead")
	}
	err = cmp.Or(r.checkReferences(tree), r.checkRelationKinds(tree), r.checkWrittenTables(tree), r.checkVolatileCalls(tree, false), r.nestedUses.Restrictions[origin],
		r.checkSortOrder(origin))
	if err != nil || proto.Equal(tree, original) {
		return err
	}
	restricted, err := relational.DeparseStatement(tree)
	if err == nil {
		restricted, err = restoreReturningAliases(*sql, restricted)
	}
	if err == nil {
		*sql = restricted
	}
	return err
}

// rewriteCheck leaves a check that cannot be restricted unchanged. It is an invariant, and runs whole in every part.
func (r *restriction) rewriteCheck(sql *string, origin footprint.Origin) error {
	cause := r.forkQuery().rewriteSQL(sql, origin, (*restriction).restrictCheck)
	if cause == nil {
		return nil
	}
	statements, err := syntax.Parse(*sql)
	if err != nil {
		return err
	}
	for name, content := range r.temporaryTables {
		isRead := r.nestedUses.MayReadTemporaryTable[origin] || syntax.Contains(statements[0].Node, func(node any) bool {
			reference, _ := node.(*pg.RangeVar)
			return reference.GetRelname() == name
		})
		if content.isDivided && isRead {
			return fmt.Errorf("it needs all rows of a temporary table, which has only those of one part: %w", cause)
		}
	}
	return nil
}

// restrictQuery restricts a tree that must be divided.
func (r *restriction) restrictQuery(tree *pg.Node) error {
	output, err := r.restrictNode(tree)
	if err == nil && !output.isDivided {
		return errNotDivided
	}
	return err
}

// restrictCheck allows LIMIT, because only the existence of a row matters.
func (r *restriction) restrictCheck(tree *pg.Node) error {
	query := tree.GetSelectStmt()
	limit := query.LimitCount
	query.LimitCount = nil
	err := r.restrictQuery(tree)
	query.LimitCount = limit
	return err
}

func (r *restriction) checkReferences(tree *pg.Node) error {
	if syntax.Contains(tree, r.isUnrestrictedReference) {
		return errors.New("it also reads other rows of that table, which earlier parts may have changed")
	}
	return nil
}

// isPartialReference is true for a reference to a row image, or a divided WITH query or temporary table, that is no divided FROM item.
func (r *restriction) isPartialReference(node any) bool {
	reference, isReference := node.(*pg.RangeVar)
	return isReference && !r.restrictedReferences[reference] && r.findContent(reference).isDivided
}

func (r *restriction) isUnrestrictedReference(node any) bool {
	reference, isReference := node.(*pg.RangeVar)
	if !isReference || r.restrictedReferences[reference] {
		return false
	}
	table := r.findTable(reference)
	return table != nil && table.RootOID == r.table.RootOID
}

// restrictCommand also allows the statements that only prepare the session, which every part repeats.
func (r *restriction) restrictCommand(tree *pg.Node) error {
	switch node := syntax.Unwrap(tree).(type) {
	case *pg.VariableSetStmt:
		if node.Name == "search_path" {
			return errors.New("it changes the table and the operators that a name denotes; qualify the names instead")
		}
		return nil
	case *pg.ConstraintsSetStmt:
		return nil
	case *pg.CreateStmt:
		return r.addTemporaryTable(node.Relation, relation{})
	case *pg.IndexStmt, *pg.VacuumStmt: // The parser allows these only on temporary tables.
		syntax.Walk(node, func(child any) bool {
			reference, _ := child.(*pg.RangeVar)
			r.restrictedReferences[reference] = true
			return true
		})
		return nil
	case *pg.CreateTableAsStmt:
		output, err := r.restrictNode(node.Query)
		if len(node.Into.ColNames) > 0 {
			output.keyColumns = nil
		}
		output.isSorted = r.isSorted
		return errors.Join(err, r.addTemporaryTable(node.Into.Rel, output))
	case *pg.InsertStmt:
		target, isTemporary := r.findTemporaryTable(node.Relation)
		if isTemporary && !target.isDivided && !syntax.Contains(node.SelectStmt, r.isVariableReference) && node.WithClause == nil {
			return nil
		}
	}
	return r.restrictQuery(tree)
}

// isVariableReference is true for a reference to anything but a temporary table that is not divided.
func (r *restriction) isVariableReference(node any) bool {
	reference, isReference := node.(*pg.RangeVar)
	if !isReference {
		return false
	}
	content, isTemporary := r.findTemporaryTable(reference)
	return !isTemporary || content.isDivided
}

func (r *restriction) addTemporaryTable(name *pg.RangeVar, content relation) error {
	if name.Relpersistence != "t" && name.Schemaname != "pg_temp" {
		return errors.New("every part would create the same table")
	}
	r.temporaryTables[name.Relname] = content
	r.restrictedReferences[name] = true
	return nil
}

// restrictNode restricts a query or a write, and describes its output. A write must be divided.
func (r *restriction) restrictNode(tree *pg.Node) (relation, error) {
	node := syntax.Unwrap(tree)
	owner, hasWithClause := node.(interface{ GetWithClause() *pg.WithClause })
	if hasWithClause {
		err := r.restrictWithClause(owner.GetWithClause())
		if err != nil {
			return relation{}, err
		}
	}
	switch node := node.(type) {
	case *pg.SelectStmt:
		output, err := r.restrictSelect(node)
		r.dividedQueries[node] = output.isDivided
		return output, err
	case *pg.InsertStmt:
		return r.restrictInsert(node)
	case *pg.UpdateStmt:
		return r.restrictUpdate(node)
	case *pg.DeleteStmt:
		from, err := r.restrictWrite(node.Relation, node.UsingClause, &node.WhereClause)
		return from.describeOutput(node.ReturningList), err
	}
	return relation{}, errors.New("only SELECT, INSERT, UPDATE and DELETE can be divided; a series needs no loop")
}

func (r *restriction) restrictWithClause(clause *pg.WithClause) error {
	if clause.GetRecursive() {
		return errors.New("it has WITH RECURSIVE")
	}
	for _, node := range clause.GetCtes() {
		query := node.GetCommonTableExpr()
		output, err := r.restrictNode(query.Ctequery)
		if err != nil {
			return err
		}
		// Without shadowing, a name has one meaning in the whole statement.
		_, isWithQuery := r.withQueries[query.Ctename]
		_, isTemporary := r.temporaryTables[query.Ctename]
		if isWithQuery || isTemporary || r.tables.FindTable("", query.Ctename) != nil {
			return fmt.Errorf("the WITH query %q has the name of a table or of another query; rename it", query.Ctename)
		}
		if len(query.Aliascolnames) > 0 {
			output.keyColumns = nil
		}
		r.withQueries[query.Ctename] = output
	}
	return nil
}

func (r *restriction) restrictSelect(node *pg.SelectStmt) (relation, error) {
	if node.Op != pg.SetOperation_SETOP_NONE {
		return r.restrictSetOperation(node)
	}
	from, err := r.restrictFrom(node.FromClause, &node.WhereClause)
	if err != nil || !from.isDivided {
		return relation{}, err
	}
	r.isSorted = r.isSorted || from.isSortedAcrossParts(node)
	switch {
	case node.LimitCount != nil || node.LimitOffset != nil:
		err = errors.New("LIMIT and OFFSET would apply to each part")
	case node.IntoClause != nil:
		err = errors.New("it has INTO; use CREATE TEMPORARY TABLE AS")
	case containsCall(node, func(call *pg.FuncCall) bool { return call.Over != nil && !from.containsKey(call.Over.PartitionClause) }):
		err = errors.New("a window function would see only the rows of one part")
	case len(node.DistinctClause) > 0 && !from.containsKey(listDistinctExpressions(node)):
		err = errors.New("DISTINCT does not include the key, so it would apply to each part")
	case r.isGrouped(node) && !from.containsKey(node.GroupClause):
		err = errors.New("it aggregates rows without grouping them by the key, so each part would have its own result")
	}
	return from.describeOutput(node.TargetList), err
}

func (r *restriction) restrictSetOperation(node *pg.SelectStmt) (relation, error) {
	left, leftError := r.restrictNode(&pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: node.Larg}})
	right, rightError := r.restrictNode(&pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: node.Rarg}})
	isUnionAll := node.Op == pg.SetOperation_SETOP_UNION && node.All && node.LimitCount == nil && node.LimitOffset == nil
	if left.isDivided != right.isDivided || (left.isDivided && !isUnionAll) {
		return relation{}, errors.New("a set operation must be a UNION ALL whose every branch takes its rows from that table")
	}
	r.isSorted = r.isSorted || left.isDivided && len(node.SortClause) > 0
	return relation{isDivided: left.isDivided}, errors.Join(leftError, rightError)
}

func listDistinctExpressions(node *pg.SelectStmt) (expressions []*pg.Node) {
	if node.DistinctClause[0].Node != nil {
		for _, expression := range node.DistinctClause {
			expressions = append(expressions, resolveOutputName(expression, node.TargetList))
		}
		return expressions
	}
	for _, target := range node.TargetList {
		expressions = append(expressions, target.GetResTarget().Val)
	}
	return expressions
}

// containsCall searches the output and the order of a query, but not its subqueries.
func containsCall(query *pg.SelectStmt, isSought func(*pg.FuncCall) bool) (isFound bool) {
	syntax.Walk(slices.Concat(query.TargetList, query.SortClause), func(node any) bool {
		switch node := node.(type) {
		case *pg.FuncCall:
			isFound = isFound || isSought(node)
		case *pg.JsonAggConstructor:
			isFound = isFound || isSought(&pg.FuncCall{Funcname: []*pg.Node{pg.MakeStrNode("json_agg")}, Over: node.Over})
		case *pg.SelectStmt:
			return false
		}
		return true
	})
	return isFound
}

func (r *restriction) restrictInsert(node *pg.InsertStmt) (relation, error) {
	_, isTemporary := r.findTemporaryTable(node.Relation)
	switch {
	case r.isUnrestrictedReference(node.Relation):
		return relation{}, errInsertsKeys
	case isTemporary:
		return relation{}, errors.New("it fills a temporary table from a query; use CREATE TEMPORARY TABLE AS")
	case node.OnConflictClause != nil:
		return relation{}, errors.New("ON CONFLICT reads rows that other parts may write; use WHERE NOT EXISTS with a comparison of the key")
	case node.SelectStmt == nil:
		return relation{}, errNotDivided
	}
	source, err := r.restrictNode(node.SelectStmt)
	if err == nil && !source.isDivided {
		return relation{}, errNotDivided
	}
	r.recordInsertedKey(node, source)
	return relation{isDivided: true}, err
}

func (r *restriction) restrictUpdate(node *pg.UpdateStmt) (relation, error) {
	from, err := r.restrictWrite(node.Relation, node.FromClause, &node.WhereClause)
	if err != nil {
		return relation{}, err
	}
	// Several parts can delete a row with one result, but not update it.
	keyColumns := from.findKeyColumns(getAlias(node.Relation))
	if keyColumns == nil {
		return relation{}, fmt.Errorf("no column of %s is compared with the key by \"=\" or IN, so several parts could update the same row", node.Relation.Relname)
	}
	for _, target := range node.TargetList {
		name := target.GetResTarget().Name
		if slices.Contains(keyColumns, name) {
			return relation{}, fmt.Errorf("it sets the column %q, which would move a row into another part", name)
		}
	}
	return from.describeOutput(node.ReturningList), nil
}

func (r *restriction) restrictWrite(target *pg.RangeVar, otherItems []*pg.Node, condition **pg.Node) (*fromClause, error) {
	from, err := r.restrictFrom(append([]*pg.Node{{Node: &pg.Node_RangeVar{RangeVar: target}}}, otherItems...), condition)
	_, isTemporary := r.findTemporaryTable(target)
	switch {
	case err != nil:
	case isTemporary:
		err = errors.New("it changes the rows of a temporary table")
	case !from.isDivided:
		err = errNotDivided
	}
	return from, err
}
