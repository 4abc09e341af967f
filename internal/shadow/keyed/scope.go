package keyed

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/proposal"
	"github.com/pgland/pgland/internal/proposal/syntax"
	"github.com/pgland/pgland/internal/shadow/obstacle"
)

// Image says which state of a table a FROM item reads.
type Image string

// The images. ImageCurrent is the table itself.
const (
	ImageCurrent Image = ""
	ImageOld     Image = proposal.OldImageSchema
	ImageNew     Image = proposal.NewImageSchema
)

// ImageMarker begins the aliases in the results of FormatImage. A proposal must not contain it.
const ImageMarker = "image_of_pgland_"

// FormatImage returns a FROM item that PostgreSQL can bind, and that Analyze recognizes as image of table.
func FormatImage(table *catalog.Table, image Image) string {
	return "(SELECT * FROM " + table.QualifiedName + " image_of_" + string(image) + ")"
}

// collapseImage turns a bound result of FormatImage into IMAGE.SCHEMA.TABLE. It returns nil for any other node.
func collapseImage(node *pg.Node) *pg.Node {
	subquery := node.GetRangeSubselect()
	relation := cmp.Or(subquery.GetSubquery().GetSelectStmt().GetFromClause()...)
	for _, image := range []Image{ImageOld, ImageNew} {
		if strings.HasPrefix(relation.GetRangeVar().GetAlias().GetAliasname(), "image_of_"+string(image)) {
			relation.GetRangeVar().Catalogname = string(image)
			relation.GetRangeVar().Alias = subquery.Alias
			return relation
		}
	}
	return nil
}

// scope is one SELECT, INSERT, UPDATE, DELETE or MERGE. PostgreSQL has qualified every
// column in it, and has made each alias differ from those of the enclosing scopes.
type scope struct {
	node   any
	parent *scope
	items  []*item
	ctes   map[string]*scope
	// columnNames are those of a WITH query's column list.
	columnNames []string
	// readers are the items that read the scope's result.
	readers []*item
	// aggregates are its aggregate and window calls.
	aggregates []*pg.FuncCall
}

// item is an entry of a FROM clause, the target of a statement, or the subquery of IN.
type item struct {
	alias string
	scope *scope
	// relation and table are nil unless the item is a table or an image.
	relation *pg.RangeVar
	table    *catalog.Table
	image    Image
	// subquery is nil unless the item is a subquery or a WITH query.
	subquery    *scope
	columnNames []string
	isNullable  bool
	// filters are conditions without which a row has no influence on the scope.
	filters []*pg.Node
}

// tree is a parsed statement with its names resolved.
type tree struct {
	Statement
	root   *pg.Node
	scopes map[any]*scope
	items  []*item
}

func parseTree(statement Statement) (*tree, error) {
	statements, err := syntax.Parse(statement.SQL)
	if err != nil {
		return nil, err
	}
	t := &tree{Statement: statement, root: statements[0].Node, scopes: map[any]*scope{}}
	replaceNodes(t.root, collapseImage)
	err = checkNodes(t.root)
	if err != nil {
		return nil, err
	}
	return t, t.addScope(syntax.Unwrap(t.root), nil)
}

func (s *scope) getQuery() *pg.SelectStmt {
	query, _ := s.node.(*pg.SelectStmt)
	return query
}

// getClauses returns the FROM items of s, after its target if it has one, and its condition.
func (s *scope) getClauses() (fromItems []*pg.Node, condition **pg.Node) {
	prepend := func(target *pg.RangeVar, others ...*pg.Node) []*pg.Node {
		return append([]*pg.Node{{Node: &pg.Node_RangeVar{RangeVar: target}}}, others...)
	}
	switch node := s.node.(type) {
	case *pg.UpdateStmt:
		return prepend(node.Relation, node.FromClause...), &node.WhereClause
	case *pg.DeleteStmt:
		return prepend(node.Relation, node.UsingClause...), &node.WhereClause
	case *pg.MergeStmt:
		return prepend(node.Relation, node.SourceRelation), &node.JoinCondition
	case *pg.InsertStmt:
		return prepend(node.Relation), new(*pg.Node)
	}
	return s.getQuery().FromClause, &s.getQuery().WhereClause
}

// statementNode is implemented by exactly the nodes that begin a scope.
type statementNode interface{ GetWithClause() *pg.WithClause }

func (t *tree) addScope(node any, parent *scope) error {
	statement, isStatement := node.(statementNode)
	if !isStatement {
		return obstacle.New(obstacle.UsePlainForm, "it is not a query or a data change")
	}
	added := &scope{node: node, parent: parent, ctes: map[string]*scope{}}
	t.scopes[node] = added
	for _, entry := range statement.GetWithClause().GetCtes() {
		cte := entry.GetCommonTableExpr()
		err := t.addScope(syntax.Unwrap(cte.Ctequery), added)
		if err != nil {
			return err
		}
		added.ctes[cte.Ctename] = t.scopes[syntax.Unwrap(cte.Ctequery)]
		added.ctes[cte.Ctename].columnNames = syntax.GetNames(cte.Aliascolnames)
	}
	fromItems, condition := added.getClauses()
	for _, fromItem := range fromItems {
		_, err := t.addItems(added, fromItem)
		if err != nil {
			return err
		}
	}
	addFilters(added.items, listConjuncts(*condition))
	err := t.addExpressions(added)
	if err == nil {
		t.addMembershipTests(added, listConjuncts(*condition))
	}
	return err
}

// addExpressions adds the subqueries and the aggregates in the expressions of owner.
func (t *tree) addExpressions(owner *scope) error {
	var err error
	syntax.WalkChildren(owner.node, func(node any) bool {
		call, isCall := node.(*pg.FuncCall)
		if isCall && (call.Over != nil || t.Functions.IsAggregate(call)) {
			owner.aggregates = append(owner.aggregates, call)
			// An aggregate over only outer columns belongs to the outer query.
			if containsColumn(call, func(*pg.ColumnRef) bool { return true }) && !containsColumn(call, owner.provides) {
				err = obstacle.New(obstacle.Precompute, "a subquery aggregates the rows of an outer query")
			}
		}
		_, isStatement := node.(statementNode)
		if isStatement && err == nil && t.scopes[node] == nil {
			err = t.addScope(node, owner)
		}
		return !isStatement && err == nil
	})
	return err
}

func containsColumn(root any, isSought func(*pg.ColumnRef) bool) bool {
	return syntax.Contains(root, func(node any) bool {
		column, isColumn := node.(*pg.ColumnRef)
		return isColumn && isSought(column)
	})
}

func (s *scope) provides(column *pg.ColumnRef) bool {
	alias, _ := syntax.SplitName(column.Fields)
	return slices.Contains(s.items, s.findItem(alias))
}

func (s *scope) findItem(alias string) *item {
	for ; s != nil; s = s.parent {
		index := slices.IndexFunc(s.items, func(candidate *item) bool { return candidate.alias == alias })
		if index >= 0 {
			return s.items[index]
		}
	}
	return nil
}

// addMembershipTests treats each "value IN (subquery)" among conjuncts as a join. In a
// conjunct, the NULL that another row of the subquery can cause is the same as false.
func (t *tree) addMembershipTests(owner *scope, conjuncts []*pg.Node) {
	const alias = "pgland_members"
	for _, conjunct := range conjuncts {
		test := conjunct.GetSubLink()
		if test.GetSubLinkType() != pg.SubLinkType_ANY_SUBLINK || len(test.OperName) > 0 {
			continue
		}
		subquery := t.scopes[syntax.Unwrap(test.Subselect)]
		subquery.readers = []*item{{
			alias: alias, scope: owner, subquery: subquery, columnNames: []string{"member"},
			filters: []*pg.Node{makeEquality(test.Testexpr, makeColumn(alias, "member"))},
		}}
	}
}

func makeColumn(alias, name string) *pg.Node {
	return pg.MakeColumnRefNode([]*pg.Node{pg.MakeStrNode(alias), pg.MakeStrNode(name)}, 0)
}

func makeEquality(left, right *pg.Node) *pg.Node {
	return pg.MakeAExprNode(pg.A_Expr_Kind_AEXPR_OP, []*pg.Node{pg.MakeStrNode("=")}, left, right, 0)
}

func addFilters(items []*item, conjuncts []*pg.Node) {
	for _, filtered := range items {
		filtered.filters = append(filtered.filters, conjuncts...)
	}
}

func listConjuncts(condition *pg.Node) []*pg.Node {
	if condition == nil {
		return nil
	}
	if condition.GetBoolExpr().GetBoolop() != pg.BoolExprType_AND_EXPR {
		return []*pg.Node{condition}
	}
	var conjuncts []*pg.Node
	for _, argument := range condition.GetBoolExpr().Args {
		conjuncts = append(conjuncts, listConjuncts(argument)...)
	}
	return conjuncts
}

// addItems adds the items of node, an entry of owner's FROM clause, and returns them.
func (t *tree) addItems(owner *scope, node *pg.Node) ([]*item, error) {
	if node.GetJoinExpr() != nil {
		return t.addJoin(owner, node.GetJoinExpr())
	}
	relation := node.GetRangeVar()
	alias := cmp.Or(relation.GetAlias(), node.GetRangeSubselect().GetAlias(), node.GetRangeFunction().GetAlias())
	added := &item{alias: cmp.Or(alias.GetAliasname(), relation.GetRelname()), scope: owner, columnNames: syntax.GetNames(alias.GetColnames())}
	for outer := owner; outer != nil && added.subquery == nil && relation.GetSchemaname() == ""; outer = outer.parent {
		added.subquery = outer.ctes[relation.GetRelname()]
	}
	var err error
	if node.GetRangeSubselect() != nil {
		query := syntax.Unwrap(node.GetRangeSubselect().Subquery)
		err = t.addScope(query, owner)
		added.subquery = t.scopes[query]
	}
	if added.subquery != nil {
		added.subquery.readers = append(added.subquery.readers, added)
	} else if relation != nil {
		err = t.resolveTable(added, relation)
	}
	owner.items = append(owner.items, added)
	t.items = append(t.items, added)
	return []*item{added}, err
}

func (t *tree) addJoin(owner *scope, join *pg.JoinExpr) ([]*item, error) {
	if join.Jointype != pg.JoinType_JOIN_INNER && join.Jointype != pg.JoinType_JOIN_LEFT {
		return nil, obstacle.New("Use JOIN or LEFT JOIN.", "it has a RIGHT or FULL join")
	}
	left, err := t.addItems(owner, join.Larg)
	if err != nil {
		return nil, err
	}
	right, err := t.addItems(owner, join.Rarg)
	if err != nil {
		return nil, err
	}
	conjuncts := listConjuncts(join.Quals)
	for _, name := range syntax.GetNames(join.UsingClause) {
		hasColumn := func(candidate *item) bool { return slices.Contains(candidate.listColumnNames(), name) }
		leftIndex := slices.IndexFunc(left, hasColumn)
		rightIndex := slices.IndexFunc(right, hasColumn)
		if leftIndex >= 0 && rightIndex >= 0 {
			conjuncts = append(conjuncts, makeEquality(makeColumn(left[leftIndex].alias, name), makeColumn(right[rightIndex].alias, name)))
		}
	}
	addFilters(right, conjuncts)
	if join.Jointype == pg.JoinType_JOIN_INNER {
		addFilters(left, conjuncts)
	}
	for _, joined := range right {
		joined.isNullable = joined.isNullable || join.Jointype == pg.JoinType_JOIN_LEFT
	}
	return slices.Concat(left, right), nil
}

func (i *item) listColumnNames() []string {
	if i.table != nil {
		return i.table.ListColumnNames()
	}
	if i.subquery == nil || len(i.columnNames) > 0 {
		return i.columnNames
	}
	if len(i.subquery.columnNames) > 0 {
		return i.subquery.columnNames
	}
	query := i.subquery.getQuery()
	for query.GetLarg() != nil {
		query = query.Larg
	}
	targets := query.GetTargetList()
	write, isWrite := i.subquery.node.(interface{ GetReturningList() []*pg.Node })
	if isWrite {
		targets = write.GetReturningList()
	}
	var names []string
	for _, target := range targets {
		_, column := syntax.SplitName(target.GetResTarget().Val.GetColumnRef().GetFields())
		names = append(names, cmp.Or(target.GetResTarget().Name, column))
	}
	return names
}

func (t *tree) resolveTable(added *item, relation *pg.RangeVar) error {
	table := t.Tables.FindTable(cmp.Or(relation.Schemaname, "pg_catalog"), relation.Relname)
	added.relation = relation
	added.table = table
	added.image = Image(relation.Catalogname)
	switch {
	case len(added.columnNames) > 0:
		return obstacle.New("Use the columns' own names.", "it renames the columns of %s", relation.Relname)
	case table == nil || (table.Kind != catalog.KindOrdinary && table.Kind != catalog.KindPartitioned):
		return obstacle.New("Name the underlying tables.", "%s is a view or a temporary, foreign or system table", relation.Relname)
	case table.HasRowSecurity:
		return obstacle.New(obstacle.UseRanges, "table %s has row security", table.QualifiedName)
	case table.OID != table.RootOID || (table.Kind == catalog.KindPartitioned && !relation.Inh):
		return obstacle.New("Name the partitioned table, with a condition on its partition key.", "it names a partition, or uses ONLY, for %s", relation.Relname)
	case table.Kind == catalog.KindOrdinary && len(table.ChildOIDs) > 0:
		return obstacle.New("Use declarative partitioning.", "table %s is part of an inheritance tree", table.QualifiedName)
	}
	return nil
}
