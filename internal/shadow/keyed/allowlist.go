package keyed

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/pgland/pgland/internal/shadow/obstacle"
)

// scalarNodes compute a value from their operands alone, whatever their fields are.
var scalarNodes = strings.Fields(`
	Node List String Integer Float Boolean BitString Alias TypeName ResTarget ColumnRef A_Star A_Const A_Expr A_ArrayExpr A_Indices
	A_Indirection BoolExpr BooleanTest CaseExpr CaseWhen CoalesceExpr CollateClause ColumnDef FuncCall MinMaxExpr MultiAssignRef
	NamedArgExpr NullTest RowExpr SQLValueFunction SortBy SubLink TypeCast WindowDef JsonArrayConstructor JsonBehavior JsonFormat
	JsonFuncExpr JsonIsPredicate JsonKeyValue JsonObjectConstructor JsonOutput JsonReturning JsonValueExpr`)

// relationalNodes has the fields that the analysis understands in each other node.
var relationalNodes = map[protoreflect.Name]string{
	"SelectStmt": `distinct_clause target_list from_clause where_clause group_clause having_clause window_clause values_lists sort_clause
		limit_offset limit_count limit_option with_clause op all larg rarg`,
	"InsertStmt":      "relation cols select_stmt returning_list with_clause override",
	"UpdateStmt":      "relation target_list where_clause from_clause returning_list with_clause",
	"DeleteStmt":      "relation using_clause where_clause returning_list with_clause",
	"MergeStmt":       "relation source_relation join_condition merge_when_clauses with_clause",
	"MergeWhenClause": "match_kind command_type override condition target_list",
	"WithClause":      "ctes",
	"CommonTableExpr": "ctename aliascolnames ctematerialized ctequery",
	"JoinExpr":        "jointype larg rarg using_clause quals",
	"RangeVar":        "catalogname schemaname relname inh relpersistence alias",
	"RangeSubselect":  "lateral subquery alias",
	"RangeFunction":   "lateral ordinality is_rowsfrom functions alias coldeflist",
}

// checkNodes fails unless every node of root, and each field that is set in it, is on the lists above.
func checkNodes(root *pg.Node) error {
	var err error
	visitMessages(root.ProtoReflect(), func(message protoreflect.Message) bool {
		name := message.Descriptor().Name()
		if err != nil || slices.Contains(scalarNodes, string(name)) {
			return err == nil
		}
		if relationalNodes[name] == "" {
			err = obstacle.New(obstacle.UsePlainForm, "staging has no rule for its %s node", name)
			return false
		}
		message.Range(func(field protoreflect.FieldDescriptor, _ protoreflect.Value) bool {
			if field.Name() != "location" && !slices.Contains(strings.Fields(relationalNodes[name]), string(field.Name())) {
				err = obstacle.New(obstacle.UsePlainForm, "staging has no rule for the %s of its %s node", field.Name(), name)
			}
			return err == nil
		})
		return err == nil
	})
	return err
}

// visitMessages is like syntax.Walk, but also visits the *pg.Node wrappers.
func visitMessages(message protoreflect.Message, visit func(protoreflect.Message) bool) {
	if !visit(message) {
		return
	}
	message.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		if field.Message() != nil && field.IsList() {
			for index := range value.List().Len() {
				visitMessages(value.List().Get(index).Message(), visit)
			}
		} else if field.Message() != nil {
			visitMessages(value.Message(), visit)
		}
		return true
	})
}

// replaceNodes replaces each node under root for which replace returns another one.
func replaceNodes(root proto.Message, replace func(*pg.Node) *pg.Node) {
	visitMessages(root.ProtoReflect(), func(message protoreflect.Message) bool {
		node, isNode := message.Interface().(*pg.Node)
		if !isNode {
			return true
		}
		replacement := replace(node)
		if replacement != nil {
			node.Node = replacement.Node
		}
		return replacement == nil
	})
}
