package syntax

// This file finds the assignments and column references of a statement.

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// Assignment is one item of a SET clause.
type Assignment struct {
	Column string
	// Value is the result of [GetAssignedValue], and Condition that of the clause or nil.
	Value, Condition *pg.Node
	// Qualifier is the name by which they refer to the written table.
	Qualifier string
}

// ListAssignments returns those of all statements in root.
func ListAssignments(root any) (assignments []Assignment) {
	add := func(table *pg.RangeVar, targets []*pg.Node, condition *pg.Node) {
		for _, target := range targets {
			assignments = append(assignments, Assignment{
				Column: target.GetResTarget().GetName(), Value: GetAssignedValue(target.GetResTarget().GetVal()), Condition: condition,
				Qualifier: cmp.Or(table.GetAlias().GetAliasname(), table.GetRelname()),
			})
		}
	}
	Walk(root, func(node any) bool {
		switch node := node.(type) {
		case *pg.UpdateStmt:
			add(node.Relation, node.TargetList, node.WhereClause)
		case *pg.InsertStmt:
			add(node.Relation, node.OnConflictClause.GetTargetList(), node.OnConflictClause.GetWhereClause())
		case *pg.MergeStmt:
			for _, item := range node.MergeWhenClauses {
				if clause := item.GetMergeWhenClause(); clause.CommandType == pg.CmdType_CMD_UPDATE {
					add(node.Relation, clause.TargetList, pg.MakeListNode([]*pg.Node{node.JoinCondition, clause.Condition}))
				}
			}
		}
		return true
	})
	return assignments
}

// GetAssignedValue returns one column's part of "SET (a, b) = (1, 2)".
func GetAssignedValue(value *pg.Node) *pg.Node {
	multiple := value.GetMultiAssignRef()
	if multiple == nil {
		return value
	}
	if fields := multiple.Source.GetRowExpr().GetArgs(); len(fields) == int(multiple.Ncolumns) && !slices.ContainsFunc(fields, IsStar) {
		return fields[multiple.Colno-1]
	}
	return multiple.Source
}

// IsStar reports whether a target expands to several columns.
func IsStar(node *pg.Node) bool {
	parts := slices.Concat(node.GetColumnRef().GetFields(), node.GetAIndirection().GetIndirection())
	return len(parts) > 0 && parts[len(parts)-1].GetAStar() != nil
}

// RefersTo reports whether name is a part of a column reference in root.
func RefersTo(root *pg.Node, name string) bool {
	return Contains(root, func(node any) bool {
		reference, isReference := node.(*pg.ColumnRef)
		return isReference && slices.Contains(GetNames(reference.Fields), name)
	})
}
