package schemastep

import (
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// planCheck adds the constraint as NOT VALID, and validates it. Both commands include partitions.
func (p *planner) planCheck(constraint *pg.Constraint, object Object) {
	build := p.newCheckBuild(constraint, p.newMarker())
	p.addStep(describeConstraint(object), []Build{build}, Transaction{Statements: []string{formatConstraintComment(p.table, object.Name, "NULL")}})
}

// newCheckBuild has a probe, because a constraint that is NOT VALID makes customers' updates of the violating rows fail.
func (p *planner) newCheckBuild(constraint *pg.Constraint, marker string) Build {
	relation := proto.CloneOf(p.relation)
	relation.Inh = !constraint.IsNoInherit
	probe := &pg.SelectStmt{
		FromClause:  []*pg.Node{{Node: &pg.Node_RangeVar{RangeVar: relation}}},
		WhereClause: pg.MakeBoolExprNode(pg.BoolExprType_NOT_EXPR, []*pg.Node{constraint.RawExpr}, 0),
	}
	build := p.newConstraintBuild(p.relation, constraint, marker)
	build.Probe = p.format(&pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: probe}})
	return build
}

// newConstraintBuild is for a check or a foreign key.
func (p *planner) newConstraintBuild(relation *pg.RangeVar, constraint *pg.Constraint, marker string) Build {
	unvalidated := proto.CloneOf(constraint)
	unvalidated.SkipValidation = true
	table := FormatRelation(relation)
	add := p.newConstraintTransaction(relation, unvalidated)
	add.Statements = append(add.Statements, formatConstraintComment(table, constraint.Conname, syntax.QuoteLiteral(marker)))
	return Build{
		Kind: BuildConstraint, Table: table, Name: constraint.Conname, Marker: marker, Add: add,
		Scan: formatAlterTable(table, "VALIDATE CONSTRAINT", constraint.Conname),
		Drop: Transaction{
			Statements: []string{formatAlterTable(table, "DROP CONSTRAINT", constraint.Conname)}, Table: table,
			ReferencedTables: add.ReferencedTables, ReferenceLockMode: lockAccessExclusive,
		},
	}
}

// planValidation is for the author's VALIDATE CONSTRAINT, which is already online.
func (p *planner) planValidation(name string) {
	build := Build{Kind: BuildValidation, Table: p.table, Name: name, Scan: formatAlterTable(p.table, "VALIDATE CONSTRAINT", name)}
	p.addStep("validate constraint "+name+" of "+p.relation.Relname, []Build{build}, Transaction{})
}
