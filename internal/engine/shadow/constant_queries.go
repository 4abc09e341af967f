package shadow

import (
	"context"
	"errors"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// A constant query reads no table, such as a long VALUES list or generate_series. Every batch would evaluate all its
// rows, so one with many rows is stored once in a local table, in which a batch searches for its own keys.

// storeConstantQueries replaces the large constant queries of node, a bound UPDATE, DELETE or MERGE. It considers
// the operands of IN and ANY, and the statement's own FROM items, whose order has no effect.
func (p *planner) storeConstantQueries(ctx context.Context, node *pg.Node) error {
	// A whole row would get the type of the local table.
	if countNodes[*pg.A_Star](node) > 0 {
		return nil
	}
	with := *getClauses(node).with
	for _, operand := range listSetOperands(node) {
		stored, err := p.storeConstantQuery(ctx, with, newSubqueryItem(operand.Subselect))
		if err != nil {
			return err
		}
		if stored != nil {
			var parts printer
			operand.Subselect = parts.parse("SELECT * FROM %s", stored.QualifiedName)
			if parts.err != nil {
				return parts.err
			}
		}
	}
	items := slices.Concat(node.GetUpdateStmt().GetFromClause(), node.GetDeleteStmt().GetUsingClause(), []*pg.Node{node.GetMergeStmt().GetSourceRelation()})
	for _, item := range listJoinedItems(items) {
		stored, err := p.storeConstantQuery(ctx, with, item)
		if err != nil {
			return err
		}
		if stored != nil {
			item.Node = &pg.Node_RangeVar{RangeVar: &pg.RangeVar{
				Schemaname: temporarySchema, Relname: stored.Name, Inh: true, Relpersistence: "p", Alias: &pg.Alias{Aliasname: getItemAlias(item)},
			}}
		}
	}
	if with != nil {
		*getClauses(node).with = nil
		with.Ctes = relational.ListUsedCommonTables(with.Ctes, node)
		if len(with.Ctes) > 0 {
			*getClauses(node).with = with
		}
	}
	return nil
}

// listSetOperands returns the IN and ANY subqueries of node that are not inside another query.
func listSetOperands(node *pg.Node) (operands []*pg.SubLink) {
	syntax.Walk(node, func(node any) bool {
		operand, _ := node.(*pg.SubLink)
		if operand.GetSubLinkType() == pg.SubLinkType_ANY_SUBLINK {
			operands = append(operands, operand)
		}
		_, isQuery := node.(*pg.SelectStmt)
		return !isQuery
	})
	return operands
}

// listJoinedItems returns the leaves of the joins in items that have a name.
func listJoinedItems(items []*pg.Node) (leaves []*pg.Node) {
	for _, item := range items {
		join := item.GetJoinExpr()
		if join != nil {
			leaves = append(leaves, listJoinedItems([]*pg.Node{join.Larg, join.Rarg})...)
		} else if getItemAlias(item) != "" {
			leaves = append(leaves, item)
		}
	}
	return leaves
}

func getItemAlias(item *pg.Node) string {
	return item.GetRangeSubselect().GetAlias().GetAliasname() + item.GetRangeFunction().GetAlias().GetAliasname() + getAlias(item.GetRangeVar())
}

func newSubqueryItem(query *pg.Node) *pg.Node {
	return &pg.Node{Node: &pg.Node_RangeSubselect{RangeSubselect: &pg.RangeSubselect{Subquery: query, Alias: &pg.Alias{Aliasname: "q"}}}}
}

// storeConstantQuery returns the local table with the rows of the FROM item, or nil unless that is a large constant query. with may be nil.
func (p *planner) storeConstantQuery(ctx context.Context, with *pg.WithClause, item *pg.Node) (*table, error) {
	query := &pg.SelectStmt{TargetList: []*pg.Node{pg.MakeResTargetNodeWithVal(pg.MakeColumnRefNode([]*pg.Node{pg.MakeAStarNode()}, 0), 0)}, FromClause: []*pg.Node{item}}
	commonTables := relational.ListUsedCommonTables(with.GetCtes(), item)
	if len(commonTables) > 0 {
		query.WithClause = &pg.WithClause{Ctes: commonTables, Recursive: with.Recursive}
	}
	// A stored column would lose the precedence of COLLATE, and LIMIT can choose other rows in another reference.
	isExcluded := syntax.Contains(query, func(node any) bool {
		switch node := node.(type) {
		case *pg.RangeVar:
			return node.Schemaname != "" || !slices.ContainsFunc(commonTables, func(entry *pg.Node) bool { return entry.GetCommonTableExpr().Ctename == node.Relname })
		case *pg.SelectStmt:
			return node.LimitCount != nil || node.LimitOffset != nil
		case *pg.CollateClause:
			return true
		}
		return false
	})
	if isExcluded {
		return nil, nil
	}
	var parts printer
	sql := parts.formatQuery(query)
	if parts.err != nil || !p.isLargeConstantQuery(ctx, sql) {
		return nil, parts.err
	}
	return p.addIntermediate(ctx, p.takeName(), sql)
}

// isLargeConstantQuery is false for a query that fails by itself, as a correlated one does. The statement's own analysis reports any other cause.
func (p *planner) isLargeConstantQuery(ctx context.Context, sql string) bool {
	bound, err := relational.Bind(ctx, p.connection, sql)
	if err != nil || len(bound.RelationOIDs) > 0 || slices.ContainsFunc(bound.Functions, func(called relational.Function) bool { return called.Volatility != "i" }) {
		return false
	}
	traits, err := p.routines.InspectStatement(ctx, bound)
	if err != nil || traits.UsesTime || traits.ReadsUser || traits.GeneratesValues || len(traits.TableNames) > 0 {
		return false
	}
	_, err = p.connection.Exec(ctx, `SAVEPOINT pgland_constant`)
	if err != nil {
		return false
	}
	tag, err := p.connection.Exec(ctx, fmt.Sprintf(`CREATE TEMP TABLE pgland_constant AS %s LIMIT %d`, sql, p.limits.minStoredConstantRows))
	_, rollbackError := p.connection.Exec(ctx, `ROLLBACK TO pgland_constant; RELEASE pgland_constant`)
	return errors.Join(err, rollbackError) == nil && tag.RowsAffected() == p.limits.minStoredConstantRows
}
