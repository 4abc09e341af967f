package schemastep

import (
	"fmt"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// listNewNotNullColumns returns the columns of the statement's table that it has made NOT NULL, also by a primary key.
func (p *planner) listNewNotNullColumns() (names []string) {
	before := indexObjects(p.Before)
	for _, object := range p.After {
		if object.TableOID == p.TableOID && object.IsNotNull && !before[object.getKey()].IsNotNull {
			names = append(names, object.Name)
		}
	}
	return names
}

// planNotNull validates a check, with which SET NOT NULL needs no scan, and then drops that check.
func (p *planner) planNotNull(column string) {
	marker := p.newMarker()
	build := p.newCheckBuild(&pg.Constraint{
		Contype: pg.ConstrType_CONSTR_CHECK, Conname: marker, IsNoInherit: !p.relation.Inh,
		RawExpr: syntax.ParseExpression(syntax.QuoteIdentifier(column) + " IS DISTINCT FROM NULL"), // IS NOT NULL tests the fields of a composite value.
	}, marker)
	command := &pg.AlterTableCmd{Subtype: pg.AlterTableType_AT_SetNotNull, Name: column, Behavior: pg.DropBehavior_DROP_RESTRICT}
	commit := Transaction{Statements: []string{p.formatCommands(p.relation, command), formatAlterTable(p.table, "DROP CONSTRAINT", marker)}, Table: p.table}
	p.addStep(fmt.Sprintf("set %s.%s NOT NULL", p.relation.Relname, column), p.classifyRule(Object{Kind: kindColumn, IsNotNull: true}), []Build{build}, commit)
}
