package schemastep

// This file has the statements that scan nothing, and so run as written.

import (
	"cmp"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

var (
	commentedTypes = []pg.ObjectType{
		pg.ObjectType_OBJECT_TABLE, pg.ObjectType_OBJECT_COLUMN, pg.ObjectType_OBJECT_INDEX, pg.ObjectType_OBJECT_TABCONSTRAINT,
		pg.ObjectType_OBJECT_TYPE, pg.ObjectType_OBJECT_SEQUENCE, pg.ObjectType_OBJECT_VIEW, pg.ObjectType_OBJECT_FUNCTION, pg.ObjectType_OBJECT_PROCEDURE,
		pg.ObjectType_OBJECT_TRIGGER, pg.ObjectType_OBJECT_DOMAIN,
	}
	renamedTypes = []pg.ObjectType{
		pg.ObjectType_OBJECT_TABLE, pg.ObjectType_OBJECT_COLUMN, pg.ObjectType_OBJECT_INDEX, pg.ObjectType_OBJECT_TABCONSTRAINT, pg.ObjectType_OBJECT_TRIGGER,
	}
	grantedTypes = []pg.ObjectType{pg.ObjectType_OBJECT_TABLE, pg.ObjectType_OBJECT_SEQUENCE, pg.ObjectType_OBJECT_TYPE}
)

func isDefinition(statement *pg.Node) bool {
	switch node := syntax.Unwrap(statement).(type) {
	case *pg.CreateStmt, *pg.CreateEnumStmt, *pg.AlterEnumStmt, *pg.CreateTrigStmt, *pg.ViewStmt, *pg.CreateSeqStmt, *pg.CreateDomainStmt:
		return true
	case *pg.CreateSchemaStmt:
		return len(node.SchemaElts) == 0 && node.Authrole == nil
	case *pg.CreateExtensionStmt:
		return node.IfNotExists
	case *pg.AlterSeqStmt:
		return isSequenceOwnerChange(node)
	case *pg.RenameStmt:
		return slices.Contains(renamedTypes, node.RenameType)
	case *pg.CommentStmt:
		return slices.Contains(commentedTypes, node.Objtype)
	case *pg.GrantStmt:
		return node.Targtype == pg.GrantTargetType_ACL_TARGET_OBJECT && slices.Contains(grantedTypes, node.Objtype)
	}
	return false
}

// isSequenceOwnerChange reports whether statement, which may be nil, has only OWNED BY.
func isSequenceOwnerChange(statement *pg.AlterSeqStmt) bool {
	return len(statement.GetOptions()) == 1 && statement.Options[0].GetDefElem().Defname == "owned_by"
}

func validateFunction(statement *pg.CreateFunctionStmt) error {
	for _, option := range statement.Options {
		element := option.GetDefElem()
		language := element.Arg.GetString_().GetSval()
		if element.Defname == "language" && language != "sql" && language != "plpgsql" {
			return fmt.Errorf("a migration's function must be in sql or plpgsql, found language %.60q; create it with your migration tool", language)
		}
	}
	return nil
}

func (p *planner) planDefinition(tree *pg.Node) {
	commit := Transaction{Statements: []string{p.statement.SQL}}
	description := "change privileges"
	switch node := syntax.Unwrap(tree).(type) {
	case *pg.CreateStmt:
		description = "create table " + node.Relation.Relname
		commit.ReferencedTables = listReferencedTables(node)
		commit.ReferenceLockMode = lockShareRowExclusive
		if len(node.InhRelations) > 0 {
			commit.Table = FormatRelation(node.InhRelations[0].GetRangeVar())
		}
	case *pg.CreateEnumStmt:
		_, name := syntax.SplitName(node.TypeName)
		description = "create type " + name
	case *pg.AlterEnumStmt:
		_, name := syntax.SplitName(node.TypeName)
		description = "add value " + node.NewVal + " to type " + name
		if node.OldVal != "" {
			description = "rename value " + node.OldVal + " of type " + name
		}
	case *pg.CreateExtensionStmt:
		return // A rehearsal accepts it only if the extension exists.
	case *pg.CreateFunctionStmt:
		_, name := syntax.SplitName(node.Funcname)
		description = "define function " + name
	case *pg.CreateTrigStmt:
		description = "create trigger " + node.Trigname + " on " + node.Relation.Relname
		commit.Table = p.table
	case *pg.ViewStmt:
		description = "define view " + node.View.Relname
	case *pg.CreateSeqStmt:
		description = "create sequence " + node.Sequence.Relname
	case *pg.AlterSeqStmt:
		description = "alter sequence " + node.Sequence.Relname
	case *pg.CreateSchemaStmt:
		description = "create schema " + node.Schemaname
	case *pg.CreateDomainStmt:
		_, name := syntax.SplitName(node.Domainname)
		description = "create domain " + name
	case *pg.RenameStmt:
		description = "rename " + cmp.Or(node.Subname, node.Relation.GetRelname()) + " to " + node.Newname
		if p.isTable(p.TableOID) {
			commit.Table = p.table
		}
	case *pg.CommentStmt:
		description = "set a comment"
	}
	p.addStep(description, p.classifyDefinition(tree), nil, commit)
}
