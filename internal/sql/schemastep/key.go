package schemastep

import (
	"cmp"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// planKey builds the index of a unique or primary key concurrently, and adds the constraint with USING INDEX.
// The constraint of a partitioned table then attaches those of its partitions.
func (p *planner) planKey(constraint *pg.Constraint, object Object) {
	after := indexObjects(p.After)
	var builds []Build
	commit := Transaction{Table: p.table}
	for _, leaf := range p.listLeaves(object) {
		definition, err := parseStatement(after[objectKey{kindIndex, leaf.Schema, leaf.Table, leaf.Name}].Definition)
		if err != nil {
			p.formatError = cmp.Or(p.formatError, err)
			return
		}
		definition.GetIndexStmt().TableSpace = constraint.Indexspace
		build := p.newIndexBuild(definition.GetIndexStmt(), leaf)
		builds = append(builds, build)
		commit.Statements = append(commit.Statements, p.newConstraintTransaction(leaf.toRelation(), &pg.Constraint{
			Contype: constraint.Contype, Conname: leaf.Name, Indexname: build.Name, Deferrable: constraint.Deferrable, Initdeferred: constraint.Initdeferred,
		}).Statements...)
	}
	if object.IsPartitioned {
		commit.Statements = append(commit.Statements, p.newConstraintTransaction(p.relation, constraint).Statements...)
	}
	p.addStep(describeConstraint(object), builds, commit)
}
