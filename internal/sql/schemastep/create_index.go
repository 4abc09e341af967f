package schemastep

import (
	"cmp"
	"fmt"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// planCreateIndex builds the index concurrently, and gives it its name in the commit.
// The index of a partitioned table then attaches those of its partitions.
func (p *planner) planCreateIndex(statement *pg.IndexStmt) {
	object, isAdded := p.takeAdded(kindIndex, "")
	statement.Idxname = cmp.Or(statement.Idxname, object.Name)
	statement.Concurrent = false
	description := fmt.Sprintf("create index %s on %s", statement.Idxname, p.relation.Relname)
	if !isAdded {
		p.addStep(description+", which exists", nil, Transaction{Statements: []string{p.formatIndex(statement)}, Table: p.table})
		return
	}
	var builds []Build
	var commit Transaction
	for _, leaf := range p.listLeaves(object) {
		build := p.newIndexBuild(statement, leaf)
		builds = append(builds, build)
		commit.Statements = append(commit.Statements, fmt.Sprintf("ALTER INDEX %s RENAME TO %s", formatIndexName(leaf, build.Name), syntax.QuoteIdentifier(leaf.Name)))
	}
	if object.IsPartitioned {
		statement.IfNotExists = false
		commit.Statements = append(commit.Statements, p.formatIndex(statement))
		commit.Table = p.table
	}
	p.addStep(description, builds, commit)
}

// newIndexBuild applies definition to the table of leaf.
func (p *planner) newIndexBuild(definition *pg.IndexStmt, leaf Object) Build {
	marker := p.newMarker()
	concurrent := proto.CloneOf(definition)
	concurrent.Relation = leaf.toRelation()
	concurrent.Idxname = marker
	concurrent.Concurrent = true
	concurrent.IfNotExists = false
	return Build{
		Kind: BuildIndex, Table: leaf.formatTable(), Name: marker, Marker: marker, Scan: p.formatIndex(concurrent),
		Drop: Transaction{Statements: []string{"DROP INDEX CONCURRENTLY " + formatIndexName(leaf, marker)}},
	}
}

func (p *planner) formatIndex(statement *pg.IndexStmt) string {
	return p.format(&pg.Node{Node: &pg.Node_IndexStmt{IndexStmt: statement}})
}

func formatIndexName(leaf Object, name string) string {
	return syntax.QuoteIdentifier(leaf.Schema) + "." + syntax.QuoteIdentifier(name)
}
