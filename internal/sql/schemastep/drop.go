package schemastep

import (
	"errors"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// droppedKinds has the word for each kind of object that stores no data.
var droppedKinds = map[pg.ObjectType]string{
	pg.ObjectType_OBJECT_INDEX: "index", pg.ObjectType_OBJECT_TRIGGER: "trigger", pg.ObjectType_OBJECT_VIEW: "view", pg.ObjectType_OBJECT_TYPE: "type",
	pg.ObjectType_OBJECT_DOMAIN: "domain", pg.ObjectType_OBJECT_FUNCTION: "function", pg.ObjectType_OBJECT_PROCEDURE: "procedure",
}

// GetObjectNames returns the qualified name of one of the objects of a DROP.
func GetObjectNames(object *pg.Node) []*pg.Node {
	if object.GetString_() != nil {
		return []*pg.Node{object}
	}
	return slices.Concat(object.GetList().GetItems(), object.GetObjectWithArgs().GetObjname(), object.GetTypeName().GetNames())
}

// validateDrop accepts DROP TABLE IF EXISTS, which [Plan] rejects if the table exists.
func validateDrop(statement *pg.DropStmt) error {
	switch {
	case statement.RemoveType == pg.ObjectType_OBJECT_TABLE && statement.MissingOk:
		return nil
	case statement.RemoveType == pg.ObjectType_OBJECT_TABLE || statement.RemoveType == pg.ObjectType_OBJECT_SCHEMA:
		return errRemovesData
	case droppedKinds[statement.RemoveType] == "":
		return errUnknownForm
	}
	return validateDropBehavior(statement.Behavior)
}

func validateDropBehavior(behavior pg.DropBehavior) error {
	if behavior == pg.DropBehavior_DROP_CASCADE {
		return errors.New("CASCADE could remove objects that the rehearsal did not see; delete it, and drop each dependent object first")
	}
	return nil
}

func (p *planner) planDrop(tree *pg.Node) {
	statement := tree.GetDropStmt()
	if statement.RemoveType == pg.ObjectType_OBJECT_TABLE {
		return // The table did not exist. One that someone creates before the landing stays.
	}
	var names []string
	for _, object := range statement.Objects {
		_, name := syntax.SplitName(GetObjectNames(object))
		names = append(names, name)
	}
	statement.Concurrent = false // Only the catalog changes before the locks are released.
	commit := Transaction{Statements: []string{p.format(&pg.Node{Node: &pg.Node_DropStmt{DropStmt: statement}})}}
	after := indexObjects(p.After)
	if len(p.After) == len(p.Before) && statement.RemoveType != pg.ObjectType_OBJECT_TYPE {
		commit.Statements = nil // No lock keeps an absent object absent.
	}
	for _, object := range p.Before {
		_, isPresent := after[object.getKey()]
		if !isPresent && object.ParentOID == 0 && (object.Kind == kindIndex || object.Kind == kindTrigger) {
			commit.Table = object.formatTable()
		}
	}
	p.addStep("drop "+droppedKinds[statement.RemoveType]+" "+strings.Join(names, ", "), p.classifyDefinition(tree), nil, commit)
}

// CanFreeName reports whether s drops or renames an object.
func (s Statement) CanFreeName() bool {
	tree, _ := parseStatement(s.SQL) // The file's parser has reported an error.
	return tree.GetDropStmt() != nil || tree.GetRenameStmt() != nil || slices.ContainsFunc(tree.GetAlterTableStmt().GetCmds(), func(command *pg.Node) bool {
		return command.GetAlterTableCmd().Subtype == pg.AlterTableType_AT_DropConstraint
	})
}
