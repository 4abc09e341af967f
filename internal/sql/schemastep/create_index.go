package schemastep

import (
	"cmp"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// planCreateIndex builds the index concurrently, and gives it its name in the commit.
// The index of a partitioned table then attaches those of its partitions.
func (p *planner) planCreateIndex(statement *pg.IndexStmt) error {
	object, isAdded := p.takeAdded(kindIndex, "")
	statement.Idxname = cmp.Or(statement.Idxname, object.Name)
	statement.Concurrent = false
	description := fmt.Sprintf("create index %s on %s", statement.Idxname, p.relation.Relname)
	if !isAdded {
		p.addStep(description+", which exists", effect{kind: effectAdjustment}, nil, Transaction{Statements: []string{p.formatIndex(statement)}, Table: p.table})
		return nil
	}
	if !object.isValidIndex() && p.relation.Inh {
		return fmt.Errorf("the index %s would be invalid, because it attaches an invalid index of a partition; drop that first", object.Name)
	}
	var builds []Build
	var commit Transaction
	for _, leaf := range p.listLeaves(object) {
		build, err := p.newKeyBuild(statement, leaf, nil)
		if err != nil {
			return err
		}
		builds = append(builds, build)
		commit.Statements = append(commit.Statements, fmt.Sprintf("ALTER INDEX %s RENAME TO %s", formatIndexName(leaf, build.Name), syntax.QuoteIdentifier(leaf.Name)))
	}
	if object.IsPartitioned {
		statement.IfNotExists = false
		commit.Statements = append(commit.Statements, p.formatIndex(statement))
		commit.Table = p.table
	}
	p.addStep(description, p.classifyRule(object), builds, commit)
	return nil
}

// newIndexBuild applies definition to the table of leaf.
func (p *planner) newIndexBuild(definition *pg.IndexStmt, leaf Object) Build {
	marker := p.newMarker()
	concurrent := proto.CloneOf(definition)
	concurrent.Relation = leaf.toRelation()
	concurrent.Idxname = marker
	concurrent.Concurrent = true
	concurrent.IfNotExists = false
	// An expression can qualify a column with the name of the partitioned table.
	syntax.Walk(listIndexExpressions(concurrent), func(node any) bool {
		if reference, isReference := node.(*pg.ColumnRef); isReference && len(reference.Fields) > 1 && leaf.TableOID != p.TableOID {
			reference.Fields = reference.Fields[len(reference.Fields)-1:]
		}
		return true
	})
	build := Build{Kind: BuildIndex, Table: leaf.formatTable(), Name: marker, Marker: marker, Scan: p.formatIndex(concurrent)}
	for _, expression := range listIndexExpressions(concurrent) {
		build.IndexExpressions = append(build.IndexExpressions, p.formatExpression(expression))
	}
	return build
}

func listIndexExpressions(definition *pg.IndexStmt) (expressions []*pg.Node) {
	for _, parameter := range definition.IndexParams {
		expressions = append(expressions, parameter.GetIndexElem().Expr)
	}
	return slices.DeleteFunc(append(expressions, definition.WhereClause), func(expression *pg.Node) bool { return expression == nil })
}

func (p *planner) formatIndex(statement *pg.IndexStmt) string {
	return p.format(&pg.Node{Node: &pg.Node_IndexStmt{IndexStmt: statement}})
}

func formatIndexName(leaf Object, name string) string {
	return syntax.QuoteIdentifier(leaf.Schema) + "." + syntax.QuoteIdentifier(name)
}
