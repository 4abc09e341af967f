package series

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// column is a column of a FROM item. Its alias is empty if the item is not known.
type column struct {
	alias string
	name  string
}

// fromClause describes the rows that a query's FROM and WHERE clauses produce.
type fromClause struct {
	isDivided bool
	// hasSortedTable is true if an item has relation.isSorted.
	hasSortedTable bool
	// joinedItems has the key columns of each divided item after the first, by alias.
	joinedItems map[string][]string
	// keyClasses has, for each key column, the columns that equal it in every row.
	keyClasses [][]column
	// conditions holds the conjuncts that are true for every row.
	conditions []*pg.Node
	// tables holds the items that are permanent tables or their images, by alias.
	tables map[string]*catalog.Table
	// aliases names every item.
	aliases []string
	// batchReferences holds the references to the batch table that no outer join extends with nulls.
	batchReferences []*pg.RangeVar
}

func getAlias(reference *pg.RangeVar) string {
	return cmp.Or(reference.Alias.GetAliasname(), reference.Relname)
}

func (r *restriction) findTemporaryTable(reference *pg.RangeVar) (relation, bool) {
	content, isFound := r.temporaryTables[reference.Relname]
	if isFound && (reference.Schemaname == "" || reference.Schemaname == "pg_temp") {
		return content, true
	}
	return relation{}, false
}

// findImageTable returns nil unless reference denotes a row image.
func (r *restriction) findImageTable(reference *pg.RangeVar) *catalog.Table {
	if !isImageReference(reference) {
		return nil
	} else if reference.Catalogname != "" {
		return r.tables.FindTable(reference.Schemaname, reference.Relname)
	}
	table, _ := r.tables.ResolveImageTable(reference.Relname) // The rehearsal reports an unknown name.
	return table
}

// describeImage has no key columns unless every write of table has the key in the same columns. table may be nil.
func (r *restriction) describeImage(table *catalog.Table) relation {
	switch {
	case table == nil || r.nestedUses.IsWritten[table.RootOID]:
		return relation{isDivided: true}
	case table.RootOID == r.table.RootOID:
		return relation{isDivided: true, keyColumns: r.key.Columns}
	}
	return relation{isDivided: true, keyColumns: r.uses[table.RootOID].keyColumns}
}

// findContent returns the zero relation unless reference denotes a row image, a WITH query or a temporary table.
func (r *restriction) findContent(reference *pg.RangeVar) relation {
	if isImageReference(reference) {
		return r.describeImage(r.findImageTable(reference))
	}
	content, isTemporary := r.findTemporaryTable(reference)
	if !isTemporary && reference.Schemaname == "" {
		return r.withQueries[reference.Relname]
	}
	return content
}

// findTable returns nil unless reference denotes a permanent table.
func (r *restriction) findTable(reference *pg.RangeVar) *catalog.Table {
	_, isTemporary := r.findTemporaryTable(reference)
	if isTemporary || isImageReference(reference) {
		return nil
	}
	return r.tables.FindTable(reference.Schemaname, reference.Relname)
}

// restrictFrom restricts the divided items, and adds the range's condition to the WHERE clause in condition.
func (r *restriction) restrictFrom(items []*pg.Node, condition **pg.Node) (*fromClause, error) {
	from := &fromClause{
		keyClasses: make([][]column, len(r.key.Columns)), tables: map[string]*catalog.Table{}, conditions: syntax.ListConjuncts(*condition), joinedItems: map[string][]string{},
	}
	var err error
	for _, item := range items {
		err = cmp.Or(err, r.addItem(from, item, false))
	}
	for _, conjunct := range from.conditions {
		err = cmp.Or(err, r.addSemiJoin(from, conjunct.GetSubLink()))
	}
	// Each reference must be joined to the divided items before it by the whole key.
	for _, reference := range from.batchReferences {
		from.completeKeyClasses()
		alias := getAlias(reference)
		if from.isDivided && !slices.Equal(from.findKeyColumns(alias), r.key.Columns) {
			continue
		}
		from.addDividedItem(alias, relation{isDivided: true, keyColumns: r.key.Columns})
		r.restrictedReferences[reference] = true
		// The range comes first, so that PostgreSQL tests it before conditions of the same cost.
		conjuncts := slices.Concat(syntax.ListConjuncts(syntax.ParseExpression(r.keyRange.formatCondition(alias))), syntax.ListConjuncts(*condition))
		*condition = conjuncts[0]
		if len(conjuncts) > 1 {
			*condition = pg.MakeBoolExprNode(pg.BoolExprType_AND_EXPR, conjuncts, 0)
		}
	}
	from.completeKeyClasses()
	for alias, keyColumns := range from.joinedItems {
		if keyColumns == nil || !slices.Equal(from.findKeyColumns(alias), keyColumns) {
			err = cmp.Or(err, errors.New("it joins two queries on that table other than by the key, so it would miss the pairs of rows from different parts"))
		}
	}
	r.recordReferenceKeys(from, slices.Concat(items, from.conditions))
	return from, err
}

// addItem adds a FROM item. isNullable is true if an outer join can replace its columns by nulls.
func (r *restriction) addItem(from *fromClause, item *pg.Node, isNullable bool) (err error) {
	var content relation
	var alias *pg.Alias
	switch node := syntax.Unwrap(item).(type) {
	case *pg.JoinExpr:
		return r.addJoin(from, node, isNullable)
	case *pg.RangeSubselect:
		alias = node.Alias
		content, err = r.restrictNode(node.Subquery)
	case *pg.RangeVar:
		alias = cmp.Or(node.Alias, &pg.Alias{Aliasname: node.Relname})
		content = r.addReference(from, node, isNullable)
	}
	from.hasSortedTable = from.hasSortedTable || content.isSorted
	from.aliases = append(from.aliases, alias.GetAliasname())
	if len(alias.GetColnames()) > 0 {
		content.keyColumns = nil
	}
	switch {
	case err != nil || !content.isDivided:
		return err
	case isNullable:
		return errors.New("an outer join would miss the rows of the other parts")
	case from.isDivided:
		_, isRepeated := from.joinedItems[alias.GetAliasname()] // Subqueries need no alias.
		if isRepeated {
			content.keyColumns = nil
		}
		from.joinedItems[alias.GetAliasname()] = content.keyColumns
		return nil
	}
	from.addDividedItem(alias.GetAliasname(), content)
	return nil
}

func (r *restriction) addJoin(from *fromClause, join *pg.JoinExpr, isNullable bool) error {
	if join.Alias != nil {
		return errors.New("it has a join with an alias")
	}
	if join.Jointype == pg.JoinType_JOIN_INNER && !isNullable {
		from.conditions = append(from.conditions, syntax.ListConjuncts(join.Quals)...)
		from.conditions = append(from.conditions, listUsingConditions(join)...)
	}
	isFull := join.Jointype == pg.JoinType_JOIN_FULL
	return cmp.Or(
		r.addItem(from, join.Larg, isNullable || isFull || join.Jointype == pg.JoinType_JOIN_RIGHT),
		r.addItem(from, join.Rarg, isNullable || isFull || join.Jointype == pg.JoinType_JOIN_LEFT))
}

// listUsingConditions returns the equalities of a USING clause between two named relations.
func listUsingConditions(join *pg.JoinExpr) (conditions []*pg.Node) {
	left, right := join.Larg.GetRangeVar(), join.Rarg.GetRangeVar()
	if left == nil || right == nil {
		return nil
	}
	for _, name := range syntax.GetNames(join.UsingClause) {
		conditions = append(conditions, syntax.ParseExpression(fmt.Sprintf("%s.%[3]s = %[2]s.%[3]s",
			syntax.QuoteIdentifier(getAlias(left)), syntax.QuoteIdentifier(getAlias(right)), syntax.QuoteIdentifier(name))))
	}
	return conditions
}

// addReference returns the result of findContent, and records a permanent table or its image in from.
func (r *restriction) addReference(from *fromClause, reference *pg.RangeVar, isNullable bool) relation {
	table := cmp.Or(r.findTable(reference), r.findImageTable(reference))
	content := r.findContent(reference)
	r.restrictedReferences[reference] = content.isDivided
	if table != nil && len(reference.Alias.GetColnames()) == 0 {
		from.tables[getAlias(reference)] = table
		if table == r.table && !isNullable && !content.isDivided {
			from.batchReferences = append(from.batchReferences, reference)
		}
	}
	return content
}

// addSemiJoin restricts a conjunct of the form "columns IN (query)" if that query returns exactly the key.
func (r *restriction) addSemiJoin(from *fromClause, link *pg.SubLink) error {
	if link.GetSubLinkType() != pg.SubLinkType_ANY_SUBLINK || (len(link.OperName) > 0 && !isEquality(link.OperName)) || from.isDivided {
		return nil
	}
	wasSorted := r.isSorted
	output, err := r.restrictNode(link.Subselect)
	r.isSorted = wasSorted // IN ignores the order.
	if err != nil || !output.isDivided {
		return err
	}
	operands := []*pg.Node{link.Testexpr}
	if link.Testexpr.GetRowExpr() != nil {
		operands = link.Testexpr.GetRowExpr().Args
	}
	targets := link.Subselect.GetSelectStmt().TargetList
	from.isDivided = true
	if output.keyColumns == nil || len(operands) != len(targets) {
		return errors.New("the query after IN does not return the key, so several parts could select the same row")
	}
	for keyIndex, name := range output.keyColumns {
		index := slices.IndexFunc(targets, func(target *pg.Node) bool { return getOutputName(target.GetResTarget()) == name })
		if index >= 0 {
			from.keyClasses[keyIndex] = append(from.keyClasses[keyIndex], from.resolveColumn(operands[index]))
		}
	}
	return nil
}

func isImageReference(node any) bool {
	reference, _ := node.(*pg.RangeVar)
	schema := cmp.Or(reference.GetCatalogname(), reference.GetSchemaname())
	return schema == proposal.OldImageSchema || schema == proposal.NewImageSchema
}

func isEquality(operatorName []*pg.Node) bool {
	return slices.Equal(syntax.GetNames(operatorName), []string{"="})
}

func (f *fromClause) addDividedItem(alias string, content relation) {
	f.isDivided = true
	for index, name := range content.keyColumns {
		f.keyClasses[index] = append(f.keyClasses[index], column{alias, name})
	}
}

// resolveColumn returns the zero column unless expression is a column reference.
func (f *fromClause) resolveColumn(expression *pg.Node) column {
	alias, name := syntax.SplitName(expression.GetColumnRef().GetFields())
	if alias != "" || name == "" {
		return column{alias, name}
	}
	for candidate, table := range f.tables {
		if table.FindColumn(name) >= 0 && alias != "" {
			return column{"", name}
		} else if table.FindColumn(name) >= 0 {
			alias = candidate
		}
	}
	if len(f.aliases) == 1 && len(f.tables) == 0 {
		alias = f.aliases[0]
	}
	return column{alias, name}
}

// completeKeyClasses adds the columns that a condition equates with a member of a class.
func (f *fromClause) completeKeyClasses() {
	for index, class := range f.keyClasses {
		for memberIndex := 0; memberIndex < len(class); memberIndex++ {
			for _, condition := range f.conditions {
				comparison := condition.GetAExpr()
				if comparison.GetKind() != pg.A_Expr_Kind_AEXPR_OP || !isEquality(comparison.Name) {
					continue
				}
				pair := []column{f.resolveColumn(comparison.Lexpr), f.resolveColumn(comparison.Rexpr)}
				side := slices.Index(pair, class[memberIndex])
				if side >= 0 && pair[0].name != "" && pair[1].name != "" && !slices.Contains(class, pair[1-side]) {
					class = append(class, pair[1-side])
				}
			}
		}
		f.keyClasses[index] = class
	}
}

// findKeyColumns returns the columns of one item that equal the key, or nil.
func (f *fromClause) findKeyColumns(alias string) (names []string) {
	for _, class := range f.keyClasses {
		index := slices.IndexFunc(class, func(member column) bool { return member.alias == alias && alias != "" })
		if index < 0 {
			return nil
		}
		names = append(names, class[index].name)
	}
	return names
}

// containsKey reports whether rows with equal values of expressions belong to the same part.
func (f *fromClause) containsKey(expressions []*pg.Node) bool {
	for _, class := range f.keyClasses {
		if !slices.ContainsFunc(expressions, func(expression *pg.Node) bool { return f.isMember(class, expression) }) {
			return false
		}
	}
	return true
}

func (f *fromClause) isMember(class []column, expression *pg.Node) bool {
	resolved := f.resolveColumn(expression)
	return resolved.name != "" && slices.Contains(class, resolved)
}

// describeOutput returns the relation that a target list or a RETURNING list computes from f.
func (f *fromClause) describeOutput(targets []*pg.Node) relation {
	output := relation{isDivided: f.isDivided}
	for _, class := range f.keyClasses {
		name := f.findOutputName(class, targets)
		if name == "" {
			return relation{isDivided: f.isDivided}
		}
		output.keyColumns = append(output.keyColumns, name)
	}
	return output
}

func (f *fromClause) findOutputName(class []column, targets []*pg.Node) string {
	for _, node := range targets {
		target := node.GetResTarget()
		alias, name := syntax.SplitName(target.Val.GetColumnRef().GetFields())
		index := slices.IndexFunc(class, func(member column) bool { return alias == "" || member.alias == alias })
		if name == "*" && index >= 0 {
			return class[index].name
		} else if f.isMember(class, target.Val) {
			return getOutputName(target)
		}
	}
	return ""
}

func getOutputName(target *pg.ResTarget) string {
	_, name := syntax.SplitName(target.Val.GetColumnRef().GetFields())
	return cmp.Or(target.Name, name)
}

// resolveOutputName returns the expression of the output column that expression names, or else expression.
func resolveOutputName(expression *pg.Node, targets []*pg.Node) *pg.Node {
	alias, name := syntax.SplitName(expression.GetColumnRef().GetFields())
	index := slices.IndexFunc(targets, func(target *pg.Node) bool { return getOutputName(target.GetResTarget()) == name })
	if alias != "" || name == "" || index < 0 {
		return expression
	}
	return targets[index].GetResTarget().Val
}
