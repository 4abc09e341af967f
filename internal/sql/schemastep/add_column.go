package schemastep

import (
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

var serialTypeNames = []string{"smallserial", "serial", "bigserial", "serial2", "serial4", "serial8"}

func validateColumn(column *pg.ColumnDef) error {
	_, typeName := syntax.SplitName(column.TypeName.Names)
	if slices.Contains(serialTypeNames, typeName) || hasConstraint(column, pg.ConstrType_CONSTR_IDENTITY) || hasConstraint(column, pg.ConstrType_CONSTR_GENERATED) {
		return fmt.Errorf("the serial, identity or generated column %.63q would rewrite the table; add a plain column, set its default, and fill it in the change", column.Colname)
	}
	return nil
}

func hasConstraint(column *pg.ColumnDef, kind pg.ConstrType) bool {
	return slices.ContainsFunc(column.Constraints, func(node *pg.Node) bool { return node.GetConstraint().GetContype() == kind })
}

func hasNotNull(column *pg.ColumnDef) bool {
	return hasConstraint(column, pg.ConstrType_CONSTR_NOTNULL)
}

// extractConstraints removes the constraints that need a scan from an ADD COLUMN, and returns them as table constraints.
func (p *planner) extractConstraints(command *pg.AlterTableCmd) (extracted []*pg.Constraint) {
	column := command.Def.GetColumnDef()
	_, isAdded := p.takeAdded(kindColumn, column.Colname)
	if !isAdded {
		return nil // IF NOT EXISTS has skipped the constraints too.
	}
	extracted = removeScanningConstraints(column)
	// The later steps would add the constraints to a column that someone has created since the rehearsal.
	command.MissingOk = command.MissingOk && len(extracted) == 0
	return extracted
}

func removeScanningConstraints(column *pg.ColumnDef) (extracted []*pg.Constraint) {
	names := []*pg.Node{pg.MakeStrNode(column.Colname)}
	var remaining []*pg.Node
	for _, node := range column.Constraints {
		constraint := node.GetConstraint()
		if len(extracted) == 0 && constraint.Contype >= pg.ConstrType_CONSTR_ATTR_DEFERRABLE {
			continue // IF NOT EXISTS can have skipped the error for this attribute.
		}
		switch constraint.Contype {
		case pg.ConstrType_CONSTR_CHECK:
			extracted = append(extracted, constraint)
		case pg.ConstrType_CONSTR_FOREIGN:
			constraint.FkAttrs = names
			extracted = append(extracted, constraint)
		case pg.ConstrType_CONSTR_UNIQUE, pg.ConstrType_CONSTR_PRIMARY:
			constraint.Keys = names
			extracted = append(extracted, constraint)
		// The statement has succeeded, so each attribute follows a key or a foreign key.
		case pg.ConstrType_CONSTR_ATTR_DEFERRABLE:
			extracted[len(extracted)-1].Deferrable = true
		case pg.ConstrType_CONSTR_ATTR_DEFERRED:
			extracted[len(extracted)-1].Deferrable = true
			extracted[len(extracted)-1].Initdeferred = true
		case pg.ConstrType_CONSTR_ATTR_NOT_DEFERRABLE, pg.ConstrType_CONSTR_ATTR_IMMEDIATE:
		default:
			remaining = append(remaining, node)
		}
	}
	column.Constraints = remaining
	return extracted
}
