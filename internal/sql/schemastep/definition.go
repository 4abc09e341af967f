package schemastep

// This file has the statements that scan nothing, and so run as written.

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

var (
	commentedTypes = []pg.ObjectType{
		pg.ObjectType_OBJECT_TABLE, pg.ObjectType_OBJECT_COLUMN, pg.ObjectType_OBJECT_INDEX, pg.ObjectType_OBJECT_TABCONSTRAINT,
		pg.ObjectType_OBJECT_TYPE, pg.ObjectType_OBJECT_SEQUENCE,
	}
	grantedTypes = []pg.ObjectType{pg.ObjectType_OBJECT_TABLE, pg.ObjectType_OBJECT_SEQUENCE, pg.ObjectType_OBJECT_TYPE}
)

func isDefinition(statement *pg.Node) bool {
	switch node := syntax.Unwrap(statement).(type) {
	case *pg.CreateStmt, *pg.CreateEnumStmt:
		return true
	case *pg.AlterEnumStmt:
		return node.OldVal == ""
	case *pg.CommentStmt:
		return slices.Contains(commentedTypes, node.Objtype)
	case *pg.GrantStmt:
		return node.Targtype == pg.GrantTargetType_ACL_TARGET_OBJECT && slices.Contains(grantedTypes, node.Objtype)
	}
	return false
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
	case *pg.CommentStmt:
		description = "set a comment"
	}
	p.addStep(description, nil, commit)
}
