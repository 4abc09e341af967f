package schemastep

import (
	pg "github.com/pganalyze/pg_query_go/v6"
)

// planForeignKey adds the constraint as NOT VALID, and validates it. PostgreSQL 17 cannot do that on a
// partitioned table, so each partition gets the constraint first. The partitioned table's then attaches those without a scan.
func (p *planner) planForeignKey(constraint *pg.Constraint, object Object) {
	var builds []Build
	var unmarks []string
	var commit Transaction
	for _, leaf := range p.listLeaves(object) {
		marker := p.newMarker()
		built, unmark := p.nameBuiltConstraint(constraint, leaf, leaf.formatTable(), marker)
		builds = append(builds, p.newConstraintBuild(leaf.toRelation(), built, marker))
		unmarks = append(unmarks, unmark.Statements...)
		commit.Table = unmark.Table
	}
	if object.IsPartitioned {
		commit = p.newConstraintTransaction(p.relation, constraint)
		commit.ReferenceLockMode = lockAccessExclusive // Attaching drops triggers of the referenced table.
	}
	commit.Statements = append(unmarks, commit.Statements...)
	p.addStep(describeConstraint(object), p.classifyRule(object), builds, commit)
}
