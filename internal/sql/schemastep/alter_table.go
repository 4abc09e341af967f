package schemastep

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

var constraintKinds = map[pg.ConstrType]ObjectKind{
	pg.ConstrType_CONSTR_CHECK: kindCheck, pg.ConstrType_CONSTR_FOREIGN: kindForeignKey,
	pg.ConstrType_CONSTR_UNIQUE: kindUnique, pg.ConstrType_CONSTR_PRIMARY: kindPrimaryKey,
}

func validateAlterTable(statement *pg.AlterTableStmt) error {
	if statement.Objtype != pg.ObjectType_OBJECT_TABLE {
		return errUnknownForm
	}
	for _, node := range statement.Cmds {
		err := validateCommand(node.GetAlterTableCmd())
		if err != nil {
			return err
		}
	}
	return nil
}

func validateCommand(command *pg.AlterTableCmd) error {
	switch command.Subtype {
	case pg.AlterTableType_AT_AddColumn:
		return validateColumn(command.Def.GetColumnDef())
	case pg.AlterTableType_AT_AddConstraint:
		if constraintKinds[command.Def.GetConstraint().Contype] == "" {
			return errors.New("an exclusion constraint cannot be added without blocking the table's writers; run this statement with your migration tool")
		}
		return nil
	case pg.AlterTableType_AT_ColumnDefault, pg.AlterTableType_AT_SetNotNull, pg.AlterTableType_AT_DropNotNull,
		pg.AlterTableType_AT_ValidateConstraint, pg.AlterTableType_AT_AlterColumnType, pg.AlterTableType_AT_SetStatistics:
		return nil
	case pg.AlterTableType_AT_DropConstraint:
		return validateDropBehavior(command.Behavior)
	case pg.AlterTableType_AT_DropColumn:
		return errRemovesData
	default:
		return errUnknownForm
	}
}

// planAlterTable orders the subcommands as PostgreSQL's passes do: columns, NOT NULL, keys, other constraints, validations.
func (p *planner) planAlterTable(statement *pg.AlterTableStmt) error {
	if p.TableOID == 0 {
		p.addStep("alter table "+p.relation.Relname+", if it exists", effect{}, nil, Transaction{})
		return nil
	}
	if slices.ContainsFunc(statement.Cmds, isTypeChange) {
		return p.planTypeChange(statement)
	}
	var catalogCommands []*pg.AlterTableCmd
	var inlineConstraints, tableConstraints []*pg.Constraint
	var validatedNames, incompleteColumns []string
	notNullColumns := p.listNewNotNullColumns()
	for _, node := range statement.Cmds {
		command := node.GetAlterTableCmd()
		switch command.Subtype {
		case pg.AlterTableType_AT_AddConstraint:
			tableConstraints = append(tableConstraints, command.Def.GetConstraint())
			continue
		case pg.AlterTableType_AT_ValidateConstraint:
			validatedNames = append(validatedNames, command.Name)
			continue
		case pg.AlterTableType_AT_SetNotNull:
			if slices.Contains(notNullColumns, command.Name) {
				continue
			}
		case pg.AlterTableType_AT_AddColumn:
			column := command.Def.GetColumnDef()
			isConditional := command.MissingOk
			extracted := p.extractConstraints(command)
			inlineConstraints = append(inlineConstraints, extracted...)
			if isConditional && len(extracted) > 0 {
				incompleteColumns = append(incompleteColumns, column.Colname)
			}
			notNullColumns = slices.DeleteFunc(notNullColumns, func(name string) bool { return name == column.Colname && hasNotNull(column) })
		default:
		}
		catalogCommands = append(catalogCommands, command)
	}
	// A build on a new column cannot precede it, and a removal must not precede the build.
	isAddition := func(command *pg.AlterTableCmd) bool {
		return p.classifyCommands([]*pg.AlterTableCmd{command}).kind == effectAddition
	}
	if p.classifyCommands(catalogCommands).removesRule && len(inlineConstraints)+len(tableConstraints)+len(notNullColumns) > 0 {
		p.planCatalogCommands(statement, slices.DeleteFunc(slices.Clone(catalogCommands), func(command *pg.AlterTableCmd) bool { return !isAddition(command) }))
		catalogCommands = slices.DeleteFunc(catalogCommands, isAddition)
	}
	p.planCatalogCommands(statement, catalogCommands)
	for _, column := range notNullColumns {
		p.planNotNull(column)
	}
	err := p.planConstraints(append(inlineConstraints, tableConstraints...))
	for _, name := range validatedNames {
		p.planValidation(name)
	}
	p.markIncompleteColumns(incompleteColumns)
	return err
}

// ChangesType reports whether statement has ALTER COLUMN ... TYPE.
func ChangesType(statement *pg.Node) bool {
	return slices.ContainsFunc(statement.GetAlterTableStmt().GetCmds(), isTypeChange)
}

func isTypeChange(command *pg.Node) bool {
	return command.GetAlterTableCmd().Subtype == pg.AlterTableType_AT_AlterColumnType
}

// planTypeChange accepts a statement that has changed only the catalog, such as one that widens a varchar.
func (p *planner) planTypeChange(statement *pg.AlterTableStmt) error {
	if p.HasScanned {
		return fmt.Errorf("it would block the customers of %s while it verifies a constraint or rebuilds an index", p.relation.Relname)
	}
	var commands []*pg.AlterTableCmd
	for _, node := range statement.Cmds {
		commands = append(commands, node.GetAlterTableCmd())
	}
	p.addStep("change a column's type in "+p.relation.Relname, p.classifyCommands(commands), nil, Transaction{Statements: []string{p.statement.SQL}, Table: p.table})
	return nil
}

func (p *planner) planCatalogCommands(statement *pg.AlterTableStmt, commands []*pg.AlterTableCmd) {
	if len(commands) == 0 {
		return
	}
	description := "alter table " + statement.Relation.Relname
	if len(commands) == 1 && commands[0].Subtype == pg.AlterTableType_AT_AddColumn {
		description = fmt.Sprintf("add column %s.%s", statement.Relation.Relname, commands[0].Def.GetColumnDef().Colname)
	}
	p.addStep(description, p.classifyCommands(commands), nil, Transaction{Statements: []string{p.formatCommands(p.relation, commands...)}, Table: p.table})
}

func (p *planner) planConstraints(constraints []*pg.Constraint) error {
	objects, err := p.matchConstraints(constraints)
	if err != nil {
		return err
	}
	for _, isKeyPass := range []bool{true, false} {
		for index, constraint := range constraints {
			object := objects[index]
			constraint.Conname = object.Name
			switch isKey := object.Kind == kindUnique || object.Kind == kindPrimaryKey; {
			case isKey != isKeyPass:
			case constraint.SkipValidation || constraint.Indexname != "":
				p.addStep(describeConstraint(object), p.classifyUnscanned(object), nil, p.newConstraintTransaction(p.relation, constraint))
			case isKey:
				err = cmp.Or(err, p.planKey(constraint, object))
			case object.Kind == kindCheck:
				p.planCheck(constraint, object)
			default:
				p.planForeignKey(constraint, object)
			}
		}
	}
	return err
}

// matchConstraints returns the object that each of constraints has become. PostgreSQL creates those of one kind in their order.
func (p *planner) matchConstraints(constraints []*pg.Constraint) ([]Object, error) {
	objects := make([]Object, len(constraints))
	for _, isNamedPass := range []bool{true, false} {
		for index, constraint := range constraints {
			if (constraint.Conname != "") != isNamedPass {
				continue
			}
			var isFound bool
			objects[index], isFound = p.takeAdded(constraintKinds[constraint.Contype], constraint.Conname)
			if !isFound {
				return nil, errors.New("PostgreSQL merges one of its constraints with another; delete the duplicate")
			}
		}
	}
	return objects, nil
}

func describeConstraint(object Object) string {
	return fmt.Sprintf("add constraint %s to %s", object.Name, object.Table)
}

func (p *planner) formatCommands(relation *pg.RangeVar, commands ...*pg.AlterTableCmd) string {
	statement := &pg.AlterTableStmt{Relation: relation, Objtype: pg.ObjectType_OBJECT_TABLE}
	for _, command := range commands {
		statement.Cmds = append(statement.Cmds, &pg.Node{Node: &pg.Node_AlterTableCmd{AlterTableCmd: command}})
	}
	return p.format(&pg.Node{Node: &pg.Node_AlterTableStmt{AlterTableStmt: statement}})
}

// newConstraintTransaction adds constraint to relation.
func (p *planner) newConstraintTransaction(relation *pg.RangeVar, constraint *pg.Constraint) Transaction {
	return Transaction{
		Statements: []string{p.formatCommands(relation, newConstraintCommand(constraint))}, Table: FormatRelation(relation),
		ReferencedTables: listReferencedTables(constraint), ReferenceLockMode: lockShareRowExclusive,
	}
}

func newConstraintCommand(constraint *pg.Constraint) *pg.AlterTableCmd {
	return &pg.AlterTableCmd{
		Subtype: pg.AlterTableType_AT_AddConstraint, Behavior: pg.DropBehavior_DROP_RESTRICT, Def: &pg.Node{Node: &pg.Node_Constraint{Constraint: constraint}},
	}
}

func formatConstraintComment(table, name, literal string) string {
	return fmt.Sprintf("COMMENT ON CONSTRAINT %s ON %s IS %s", syntax.QuoteIdentifier(name), table, literal)
}
