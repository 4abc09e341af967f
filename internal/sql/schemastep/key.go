package schemastep

import (
	pg "github.com/pganalyze/pg_query_go/v6"
)

// planKey builds the index of a unique or primary key concurrently, and adds the constraint with USING INDEX.
// The constraint of a partitioned table then attaches those of its partitions.
func (p *planner) planKey(constraint *pg.Constraint, object Object) error {
	after := indexObjects(p.After)
	var builds []Build
	commit := Transaction{Table: p.table}
	for _, leaf := range p.listLeaves(object) {
		index := after[objectKey{kindIndex, leaf.Schema, leaf.Table, leaf.Name}]
		definition, err := parseStatement(index.Definition)
		if err != nil {
			return err
		}
		definition.GetIndexStmt().TableSpace = constraint.Indexspace
		build, err := p.newKeyBuild(definition.GetIndexStmt(), index, constraint)
		if err != nil {
			return err
		}
		builds = append(builds, build)
		commit.Statements = append(commit.Statements, p.newConstraintTransaction(leaf.toRelation(), &pg.Constraint{
			Contype: constraint.Contype, Conname: leaf.Name, Indexname: build.Name, Deferrable: constraint.Deferrable, Initdeferred: constraint.Initdeferred,
		}).Statements...)
	}
	if object.IsPartitioned {
		commit.Statements = append(commit.Statements, p.newConstraintTransaction(p.relation, constraint).Statements...)
	}
	// The name of a key is that of its index too.
	observed := p.classifyRule(object)
	observed.reusesName = observed.reusesName || p.classifyRule(after[objectKey{kindIndex, object.Schema, object.Table, object.Name}]).reusesName
	p.addStep(describeConstraint(object), observed, builds, commit)
	return nil
}
