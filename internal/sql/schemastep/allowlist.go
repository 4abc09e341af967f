package schemastep

import (
	"errors"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

var (
	errUnknownForm = errors.New("a migration can add a table, a column, an enum type or value, a constraint, an index, a comment or a grant, " +
		"and set a default or NOT NULL; run this statement with your migration tool")
	errRemovesData = errors.New("a migration cannot remove data; run this statement with your migration tool")
)

// IsSchemaStatement reports whether statement has a type for which [Validate] decides.
func IsSchemaStatement(statement *pg.Node) bool {
	switch syntax.Unwrap(statement).(type) {
	case *pg.AlterTableStmt, *pg.IndexStmt, *pg.CreateStmt, *pg.CreateEnumStmt, *pg.AlterEnumStmt, *pg.CommentStmt, *pg.GrantStmt, *pg.RenameStmt:
		return true
	}
	return false
}

// GetRelation returns the table that statement alters, indexes or creates, or nil.
func GetRelation(statement *pg.Node) *pg.RangeVar {
	node, hasRelation := syntax.Unwrap(statement).(interface{ GetRelation() *pg.RangeVar })
	if !hasRelation {
		return nil
	}
	return node.GetRelation()
}

// Validate returns the reason for which statement cannot be in a migration, or nil.
func Validate(statement *pg.Node) error {
	switch node := syntax.Unwrap(statement).(type) {
	case *pg.AlterTableStmt:
		return validateAlterTable(node)
	case *pg.IndexStmt:
		return nil
	case *pg.DropStmt:
		if node.RemoveType == pg.ObjectType_OBJECT_TABLE || node.RemoveType == pg.ObjectType_OBJECT_SCHEMA {
			return errRemovesData
		}
	}
	if !isDefinition(statement) {
		return errUnknownForm
	}
	return nil
}

// ListEvaluatedFunctions returns the names of the functions that statement calls for each existing row, apart from those of indexes.
func ListEvaluatedFunctions(statement *pg.Node) (names []string) {
	syntax.Walk(statement.GetAlterTableStmt().GetCmds(), func(node any) bool {
		switch node := node.(type) {
		case *pg.AlterTableCmd:
			return node.Subtype != pg.AlterTableType_AT_ColumnDefault
		case *pg.FuncCall:
			_, name := syntax.SplitName(node.Funcname)
			names = append(names, name)
		}
		return true
	})
	return names
}
