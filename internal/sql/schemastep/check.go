package schemastep

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// planCheck adds the constraint as NOT VALID, and validates it. Both commands include partitions.
func (p *planner) planCheck(constraint *pg.Constraint, object Object) {
	marker := p.newMarker()
	built, commit := p.nameBuiltConstraint(constraint, object, p.table, marker)
	p.addStep(describeConstraint(object), p.classifyRule(object), []Build{p.newCheckBuild(built, marker)}, commit)
}

// nameBuiltConstraint returns constraint with the name that its build has, and the transaction that makes the build object.
// That name is marker if the constraint that it replaces can still exist.
func (p *planner) nameBuiltConstraint(constraint *pg.Constraint, object Object, table, marker string) (built *pg.Constraint, commit Transaction) {
	built = proto.CloneOf(constraint)
	built.Conname = object.Name
	if slices.ContainsFunc(p.GroupStart, object.hasSameName) {
		built.Conname = marker
		commit.Table = table
		commit.Statements = []string{formatAlterTable(table, "RENAME CONSTRAINT", marker) + " TO " + syntax.QuoteIdentifier(object.Name)}
	}
	commit.Statements = append(commit.Statements, formatConstraintComment(table, object.Name, "NULL"))
	return built, commit
}

// newCheckBuild has a probe, because a constraint that is NOT VALID makes customers' updates of the violating rows fail.
func (p *planner) newCheckBuild(constraint *pg.Constraint, marker string) Build {
	build := p.newConstraintBuild(p.relation, constraint, marker)
	build.Violation = &Violation{
		Alias: syntax.QuoteIdentifier(p.relation.Relname), IncludesChildren: !constraint.IsNoInherit, Condition: p.formatExpression(constraint.RawExpr),
	}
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
	}
}

// planValidation is for the author's VALIDATE CONSTRAINT, which is already online.
func (p *planner) planValidation(name string) {
	build := Build{Kind: BuildValidation, Table: p.table, Name: name, Scan: formatAlterTable(p.table, "VALIDATE CONSTRAINT", name)}
	p.addStep("validate constraint "+name+" of "+p.relation.Relname, effect{kind: effectRule}, []Build{build}, Transaction{})
}
