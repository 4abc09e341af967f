package schemastep

import (
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
)

// planForeignKey adds the constraint as NOT VALID, and validates it. PostgreSQL 17 cannot do that on a
// partitioned table, so each partition gets the constraint first. The partitioned table's then attaches those without a scan.
func (p *planner) planForeignKey(constraint *pg.Constraint, object Object) {
	var builds []Build
	var unmarks []string
	for _, leaf := range p.listLeaves(object) {
		leafConstraint := proto.CloneOf(constraint)
		leafConstraint.Conname = leaf.Name
		builds = append(builds, p.newConstraintBuild(leaf.toRelation(), leafConstraint, p.newMarker()))
		unmarks = append(unmarks, formatConstraintComment(leaf.formatTable(), leaf.Name, "NULL"))
	}
	var commit Transaction
	if object.IsPartitioned {
		commit = p.newConstraintTransaction(p.relation, constraint)
		commit.ReferenceLockMode = lockAccessExclusive // Attaching drops triggers of the referenced table.
	}
	commit.Statements = append(unmarks, commit.Statements...)
	p.addStep(describeConstraint(object), builds, commit)
}
