package decompose

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/proposal/syntax"
)

// Unit is a statement or a query that decomposes by the key of Table.
type Unit struct {
	// Table is the anchor: a root table that has a key. It is nil for an INSERT of
	// constant rows, which is executed once.
	Table *catalog.Table
	// Updates and Deletes say what the unit may do to the anchor's rows.
	Updates, Deletes bool
	// AssignedColumns lists the anchor's columns in SET clauses. None is in the key.
	AssignedColumns []string
	// InsertTarget is the table of an INSERT ... SELECT, or nil.
	InsertTarget *catalog.Table
	// InsertColumns is its column list, which can be empty.
	InsertColumns []string
	// Images lists the states of the anchor that the unit reads.
	Images  []Image
	Lookups []Lookup
	Traits

	schema          *Schema
	sql             string
	isWritten       func(*catalog.Table) bool
	allowsConstants bool
	// keyLiterals has, for some columns of the key, the only values that the unit selects.
	keyLiterals map[string][]string
}

// analysis is a Unit with the parse tree in which it was proven.
type analysis struct {
	*tree
	unit   *Unit
	anchor *reference
	// query produces the unit's rows: those of a query, or those to insert.
	query  *pg.SelectStmt
	insert *pg.InsertStmt
	// cte, if not nil, updates or deletes the anchor, and query reads it as cteReference.
	cte          *pg.CommonTableExpr
	cteReference *reference
}

// Analyze proves that a statement, a check or an effect query decomposes by key.
// isWritten selects the root tables that other units of the proposal write: one
// of them is preferred as a query's anchor, and none can be a lookup. Every error
// is an *Obstacle.
func (s *Schema) Analyze(sql string, isWritten func(*catalog.Table) bool) (*Unit, error) {
	return (&Unit{schema: s, sql: sql, isWritten: isWritten}).prove()
}

func (u *Unit) prove() (*Unit, error) {
	a, err := u.analyze()
	if err != nil {
		return nil, err
	}
	return a.unit, checkDeparsing(a.root)
}

// analyze proves u on a new parse tree, which the caller may then change.
func (u *Unit) analyze() (*analysis, error) {
	parsed, err := u.schema.parseTree(u.sql)
	if err != nil {
		return nil, err
	}
	a := &analysis{tree: parsed, unit: &Unit{schema: u.schema, sql: u.sql, isWritten: u.isWritten, allowsConstants: u.allowsConstants}}
	for _, step := range []func() error{a.findAnchor, a.checkAnchor, a.checkExpressions, a.classifyReferences, a.findKeyLiterals} {
		if err := step(); err != nil {
			return nil, err
		}
	}
	return a, nil
}

func (a *analysis) findAnchor() error {
	a.insert, a.query = a.root.GetInsertStmt(), a.root.GetSelectStmt()
	if a.insert != nil {
		if a.query = a.insert.SelectStmt.GetSelectStmt(); a.insert.OnConflictClause != nil || (len(a.query.GetFromClause()) == 0 && !a.unit.allowsConstants) {
			return NewObstacle("Use INSERT ... SELECT from a table with a key, without ON CONFLICT.", "it inserts with ON CONFLICT, or from no table")
		}
		if a.unit.InsertTarget = a.listScope(a.insert)[0].table; a.unit.InsertTarget == nil {
			return NewObstacle(rewriteAliases, "its target has the name of a WITH query")
		}
		for _, column := range a.insert.Cols {
			a.unit.InsertColumns = append(a.unit.InsertColumns, column.GetResTarget().GetName())
		}
	}
	if err := a.findWritingCTE(); err != nil || (a.insert != nil && len(a.query.GetFromClause()) == 0) {
		return err
	}
	if a.query == nil {
		return a.anchorAtTarget(a.root)
	} else if err := a.checkRowWise(a.query, a.insert == nil); err != nil {
		return err
	} else if a.cte != nil {
		return a.anchorAtTarget(a.cte.Ctequery)
	}
	for _, candidate := range a.listScope(a.query) {
		if candidate.table != nil && !candidate.isNullable && (a.anchor == nil || a.rankAnchor(candidate) > a.rankAnchor(a.anchor)) {
			a.anchor = candidate
		}
	}
	if a.anchor == nil {
		return NewObstacle("Select from the changed table, or its pgland_new, in the outermost query.", "its outermost query reads no table")
	}
	return nil
}

func (a *analysis) rankAnchor(candidate *reference) int {
	if candidate.image != ImageCurrent || a.unit.isWritten(candidate.table) {
		return 2
	}
	return min(len(candidate.table.Key), 1)
}

// findWritingCTE accepts WITH c AS (UPDATE or DELETE) INSERT ... SELECT ... FROM c.
func (a *analysis) findWritingCTE() error {
	obstacle := NewObstacle("Write separate statements, or one INSERT ... SELECT that reads one UPDATE or DELETE once.", "it has a WITH query that writes")
	err := walkUntilError(a.root, func(node any) error {
		if cte, ok := node.(*pg.CommonTableExpr); ok && cte.Ctequery.GetSelectStmt() == nil {
			if a.cte != nil || a.insert == nil || len(cte.Aliascolnames) > 0 || (cte.Ctequery.GetUpdateStmt() == nil && cte.Ctequery.GetDeleteStmt() == nil) {
				return obstacle
			}
			a.cte = cte
		}
		return nil
	})
	if err != nil || a.cte == nil {
		return err
	}
	for _, candidate := range a.references {
		if candidate.table == nil && candidate.node.Relname == a.cte.Ctename {
			if a.cteReference != nil || candidate.scope != any(a.query) || candidate.isNullable {
				return obstacle
			}
			a.cteReference = candidate
		}
	}
	if a.cteReference == nil || len(slices.DeleteFunc(slices.Clone(a.cteNames), func(name string) bool { return name != a.cte.Ctename })) > 1 {
		return obstacle
	}
	// The rewrite adds a column to the WITH query.
	return walkUntilError(a.query, func(node any) error {
		if column, ok := node.(*pg.ColumnRef); ok {
			if _, name := syntax.SplitName(column.Fields); name == "*" || name == a.cteReference.alias {
				return NewObstacle("List the columns.", "it reads whole rows of %s", a.cte.Ctename)
			}
		}
		return nil
	})
}

func (a *analysis) anchorAtTarget(statement *pg.Node) error {
	var assignments []*pg.Node
	switch statement := syntax.Unwrap(statement).(type) {
	case *pg.UpdateStmt:
		a.unit.Updates, assignments = true, statement.TargetList
	case *pg.DeleteStmt:
		a.unit.Deletes = true
	case *pg.MergeStmt:
		for _, node := range statement.MergeWhenClauses {
			clause := node.GetMergeWhenClause()
			if clause.CommandType == pg.CmdType_CMD_INSERT {
				return NewObstacle("Insert the missing rows with a separate proposal.", "its MERGE inserts rows")
			}
			a.unit.Updates = a.unit.Updates || clause.CommandType == pg.CmdType_CMD_UPDATE
			a.unit.Deletes = a.unit.Deletes || clause.CommandType == pg.CmdType_CMD_DELETE
			assignments = append(assignments, clause.TargetList...)
		}
	default:
		return NewObstacle(rewritePlainForm, "it is a DO block, a call or a utility statement")
	}
	for _, assignment := range assignments {
		a.unit.AssignedColumns = append(a.unit.AssignedColumns, assignment.GetResTarget().GetName())
	}
	a.anchor = a.listScope(syntax.Unwrap(statement))[0]
	return nil
}

func (a *analysis) checkAnchor() error {
	if a.anchor == nil {
		return nil
	}
	table := a.anchor.table
	switch {
	case table == nil || a.aliasCounts[a.anchor.alias] > 1:
		return NewObstacle(rewriteAliases, "it uses the name %s for two things", a.anchor.alias)
	case len(table.Key) == 0:
		return NewObstacle("Add a primary key.", "table %s has no key", table.QualifiedName)
	case table == a.unit.InsertTarget:
		return NewObstacle(rewritePrecompute, "it inserts into the table that it reads, %s", table.QualifiedName)
	case slices.ContainsFunc(table.Key, func(column string) bool { return slices.Contains(a.unit.AssignedColumns, column) }):
		return NewObstacle("Leave the key as it is.", "it changes the key of %s", table.QualifiedName)
	}
	a.unit.Table = table
	return nil
}

// checkRowWise fails unless each row of query comes from one row of its FROM
// clause. With allowsDistinct, the number of equal rows may differ.
func (t *tree) checkRowWise(query *pg.SelectStmt, allowsDistinct bool) error {
	isPlainDistinct := len(query.DistinctClause) == 1 && query.DistinctClause[0].GetNode() == nil
	switch {
	case query.Op != pg.SetOperation_SETOP_NONE:
		return NewObstacle("Write one statement or check for each part.", "it has UNION, INTERSECT or EXCEPT")
	case query.LimitCount != nil || query.LimitOffset != nil:
		return NewObstacle("Select the rows by a condition on their columns.", "it has LIMIT or OFFSET")
	case len(query.DistinctClause) > 0 && (!isPlainDistinct || !allowsDistinct):
		return NewObstacle(rewritePrecompute, "it has DISTINCT")
	case len(query.GroupClause) > 0 || query.HavingClause != nil || len(t.listAggregates(query)) > 0:
		return NewObstacle(rewritePrecompute, "it groups, aggregates or ranks rows")
	}
	return nil
}

// listAggregates returns the aggregate and window calls that may belong to query.
// A call in a subquery does, unless it certainly reads a column of that subquery.
func (t *tree) listAggregates(query *pg.SelectStmt) (calls []any) {
	var visitScope func(scope *pg.SelectStmt)
	visitScope = func(scope *pg.SelectStmt) {
		syntax.WalkChildren(scope, func(node any) bool {
			call, isCall := node.(*pg.FuncCall)
			_, isJSONArray := node.(*pg.JsonArrayAgg)
			_, isJSONObject := node.(*pg.JsonObjectAgg)
			if subquery, ok := node.(*pg.SelectStmt); ok {
				visitScope(subquery)
				return false
			} else if (isJSONArray || isJSONObject || (isCall && t.schema.isAggregate(call))) && (scope == query || t.readsOnlyOuterColumns(node, scope, query)) {
				calls = append(calls, node)
			}
			return true
		})
	}
	visitScope(query)
	return calls
}

func (t *tree) readsOnlyOuterColumns(call any, scope, outer *pg.SelectStmt) bool {
	readsOwn, readsOuter := false, false
	syntax.Walk(call, func(node any) bool {
		if column, ok := node.(*pg.ColumnRef); ok {
			qualifier, name := syntax.SplitName(column.Fields)
			provides := func(candidate *reference) bool {
				return candidate.alias == qualifier || (qualifier == "" && candidate.table != nil && candidate.table.FindColumn(name) >= 0)
			}
			isOwn := slices.ContainsFunc(t.listScope(scope), provides)
			readsOwn, readsOuter = readsOwn || isOwn, readsOuter || (!isOwn && len(outer.FromClause) > 0)
		}
		return true
	})
	return readsOuter && !readsOwn
}

func (a *analysis) checkExpressions() (err error) {
	checker := a.schema.newPurityChecker()
	if a.unit.Traits, err = checker.checkTree(a.root); err != nil {
		return err
	}
	if a.anchor == nil {
		return nil
	}
	// A subquery can be evaluated once for all rows, and would be once per part.
	return walkUntilError(a.root, func(node any) error {
		query, isQuery := node.(*pg.SelectStmt)
		if _, isFunction := node.(*pg.RangeFunction); isFunction || (isQuery && query != a.query) {
			if traits, _ := checker.checkTree(node); traits.GeneratesValues {
				return NewObstacle("Generate the value in the outermost expression.", "a subquery generates random, sequence or clock values")
			}
		}
		return nil
	})
}

func (a *analysis) classifyReferences() error {
	table := a.unit.Table
	for _, other := range a.references {
		switch {
		case other.table == nil || other.scope == any(a.insert):
		case other.table == table:
			links := a.listLinks(other)
			if other != a.anchor && (a.cte != nil || slices.ContainsFunc(table.Key, func(column string) bool { return !slices.Contains(links, Link{column, column}) })) {
				return NewObstacle(rewritePrecompute, "it reads other rows of %s than the one with the same key", table.QualifiedName)
			}
			a.unit.Images = append(a.unit.Images, other.image)
		case other.image != ImageCurrent || other.table == a.unit.InsertTarget || a.unit.isWritten(other.table):
			return NewObstacle("Change the two tables in separate proposals, or check each on its own.",
				"it combines %s with %s, which the proposal also changes", cmp.Or(table, a.unit.InsertTarget).QualifiedName, other.table.QualifiedName)
		default:
			a.unit.Lookups = append(a.unit.Lookups, Lookup{Table: other.table, Columns: a.listReadColumns(other), Links: a.listLinks(other)})
		}
	}
	return nil
}
