package syntax

// This file finds the values that an assignment or a conditional expression can have.

import (
	"cmp"
	"slices"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// Literal is the value of a literal. The Text of a boolean is PostgreSQL's output for it.
type Literal struct {
	Text   string `json:"text,omitempty"`
	IsNull bool   `json:"is_null,omitempty"`
}

// GetLiteral returns the value of node, and false unless that is a literal with any number of casts.
func GetLiteral(node *pg.Node) (Literal, bool) {
	if cast := node.GetTypeCast(); cast != nil {
		return GetLiteral(cast.Arg)
	}
	constant := node.GetAConst()
	switch value := constant.GetVal().(type) {
	case *pg.A_Const_Ival:
		return Literal{Text: strconv.Itoa(int(value.Ival.Ival))}, true
	case *pg.A_Const_Fval:
		return Literal{Text: value.Fval.Fval}, true
	case *pg.A_Const_Boolval:
		return Literal{Text: strconv.FormatBool(value.Boolval.Boolval)[:1]}, true
	case *pg.A_Const_Sval:
		return Literal{Text: value.Sval.Sval}, true
	}
	return Literal{IsNull: true}, constant.GetIsnull()
}

// ListResults returns the expressions whose value node returns through CASE, COALESCE, GREATEST,
// LEAST and casts of those. For any other expression it returns node.
func ListResults(node *pg.Node) (results []*pg.Node) {
	var branches []*pg.Node
	switch expression := Unwrap(node).(type) {
	case *pg.CaseExpr:
		for _, branch := range expression.Args {
			branches = append(branches, branch.GetCaseWhen().GetResult())
		}
		if branches = append(branches, expression.Defresult); expression.Defresult == nil {
			branches[len(branches)-1] = &pg.Node{Node: &pg.Node_AConst{AConst: &pg.A_Const{Isnull: true}}}
		}
	case *pg.CoalesceExpr:
		branches = expression.Args
	case *pg.MinMaxExpr:
		branches = expression.Args
	case *pg.TypeCast:
		if results = ListResults(expression.Arg); len(results) > 1 {
			return results
		}
		return []*pg.Node{node}
	default:
		return []*pg.Node{node}
	}
	for _, branch := range branches {
		results = append(results, ListResults(branch)...)
	}
	return slices.Clip(results)
}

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
