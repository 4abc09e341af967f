package schemastep

import (
	"errors"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

var (
	errUnknownForm = errors.New("no migration step covers this statement; delete it, and run it with your migration tool")
	errRemovesData = errors.New("a migration cannot remove data; delete this statement, and run it with your migration tool")
	errOwnObject   = errors.New("the name pgland and names that start with pgland_ are reserved; use another one")
)

// IsSchemaStatement reports whether statement has a type for which [Validate] decides.
func IsSchemaStatement(statement *pg.Node) bool {
	switch syntax.Unwrap(statement).(type) {
	case *pg.AlterTableStmt, *pg.IndexStmt, *pg.CreateStmt, *pg.CreateEnumStmt, *pg.AlterEnumStmt, *pg.CommentStmt, *pg.GrantStmt, *pg.RenameStmt,
		*pg.CreateFunctionStmt, *pg.CreateTrigStmt, *pg.ViewStmt, *pg.CreateSeqStmt, *pg.CreateSchemaStmt, *pg.CreateDomainStmt, *pg.DropStmt, *pg.CreateExtensionStmt:
		return true
	}
	return isSequenceOwnerChange(statement.GetAlterSeqStmt())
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
	if namesOwnObject(statement) {
		return errOwnObject
	}
	switch node := syntax.Unwrap(statement).(type) {
	case *pg.AlterTableStmt:
		return validateAlterTable(node)
	case *pg.IndexStmt:
		return nil
	case *pg.DropStmt:
		return validateDrop(node)
	case *pg.CreateFunctionStmt:
		return validateFunction(node)
	}
	if !isDefinition(statement) {
		return errUnknownForm
	}
	return nil
}

// namesOwnObject reports whether statement can define, change or attach one of pgland's triggers, functions or schemas.
func namesOwnObject(statement *pg.Node) bool {
	var names []string
	switch node := syntax.Unwrap(statement).(type) {
	case *pg.CreateTrigStmt:
		names = append(syntax.GetNames(node.Funcname), node.Trigname)
	case *pg.CreateFunctionStmt:
		names = syntax.GetNames(node.Funcname)
	case *pg.CreateSchemaStmt:
		names = []string{node.Schemaname}
	case *pg.RenameStmt:
		names = []string{node.Subname, node.Newname}
	case *pg.DropStmt:
		for _, object := range node.Objects {
			names = append(names, syntax.GetNames(GetObjectNames(object))...)
		}
	}
	return slices.ContainsFunc(names, func(name string) bool { return name == "pgland" || strings.HasPrefix(name, "pgland_") })
}

// ListEvaluatedNames returns every name in the expressions that statement can evaluate, and in its columns' types.
func ListEvaluatedNames(statement *pg.Node) (names []string) {
	switch syntax.Unwrap(statement).(type) {
	case *pg.AlterTableStmt, *pg.IndexStmt, *pg.CreateStmt:
	default:
		return nil
	}
	syntax.Walk(statement, func(node any) bool {
		switch node := node.(type) {
		case *pg.AlterTableCmd:
			return node.Subtype != pg.AlterTableType_AT_ColumnDefault
		case *pg.Constraint:
			return node.Contype != pg.ConstrType_CONSTR_DEFAULT || statement.GetCreateStmt() == nil
		case *pg.String:
			names = append(names, node.Sval)
		}
		return true
	})
	return names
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

// CanEvaluateCall reports whether s can store the result of a function: as the value of a new column, or as a partition's bound.
func (s Statement) CanEvaluateCall() bool {
	tree, _ := parseStatement(s.SQL) // The file's parser has reported an error.
	evaluated := []any{tree.GetCreateStmt().GetPartbound()}
	for _, command := range tree.GetAlterTableStmt().GetCmds() {
		evaluated = append(evaluated, command.GetAlterTableCmd().Def.GetColumnDef().GetConstraints())
	}
	return slices.ContainsFunc(evaluated, func(root any) bool {
		return syntax.Contains(root, func(node any) bool {
			_, isCall := node.(*pg.FuncCall)
			return isCall
		})
	})
}

// UpgradesOwnLock reports whether sql locks its table in ACCESS SHARE mode to find an object, before it requests the exclusive lock.
func UpgradesOwnLock(sql string) bool {
	tree, _ := parseStatement(sql) // After an error, the type is undefined.
	return tree.GetDropStmt().GetRemoveType() == pg.ObjectType_OBJECT_TRIGGER
}
