package relational

// Lowering reads some parse nodes field by field, and so omits any field that it does not read.
// It deparses all other nodes whole, if [template.lowerNode] lists their type.

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// loweredFields has, for each node type that is read field by field, the fields whose meaning a tree keeps.
var loweredFields = map[protoreflect.Name][]string{
	"A_Expr":          strings.Fields("kind name lexpr rexpr location"),
	"Alias":           strings.Fields("aliasname colnames"),
	"BoolExpr":        strings.Fields("boolop args location"),
	"ColumnRef":       strings.Fields("fields location"),
	"CommonTableExpr": strings.Fields("ctename aliascolnames ctematerialized ctequery search_clause cycle_clause location"),
	"DeleteStmt":      strings.Fields("relation using_clause where_clause returning_list with_clause"),
	"FuncCall":        strings.Fields("funcname args agg_order agg_filter over agg_within_group agg_star agg_distinct func_variadic funcformat location"),
	"GroupingSet":     strings.Fields("kind content location"),
	"InsertStmt":      strings.Fields("relation cols select_stmt on_conflict_clause returning_list with_clause override"),
	"JoinExpr":        strings.Fields("jointype larg rarg using_clause quals alias"),
	"MergeStmt":       strings.Fields("relation source_relation join_condition merge_when_clauses returning_list with_clause"),
	"MergeWhenClause": strings.Fields("match_kind command_type override condition target_list values"),
	"MultiAssignRef":  strings.Fields("source colno ncolumns"),
	"RangeFunction":   strings.Fields("lateral ordinality is_rowsfrom functions alias coldeflist"),
	"RangeSubselect":  strings.Fields("lateral subquery alias"),
	"RangeVar":        strings.Fields("schemaname relname inh relpersistence alias location"),
	"ResTarget":       strings.Fields("name indirection val location"),
	"SelectStmt": strings.Fields(`distinct_clause target_list from_clause where_clause group_clause group_distinct having_clause window_clause
		values_lists sort_clause limit_offset limit_count limit_option with_clause op all larg rarg`),
	"SortBy":           strings.Fields("node sortby_dir sortby_nulls use_op location"),
	"SQLValueFunction": strings.Fields("op typmod location"),
	"SubLink":          strings.Fields("sub_link_type testexpr oper_name subselect location"),
	"UpdateStmt":       strings.Fields("relation target_list where_clause from_clause returning_list with_clause"),
	"WindowDef":        strings.Fields("name refname partition_clause order_clause frame_options start_offset end_offset location"),
	"WithClause":       strings.Fields("ctes recursive location"),
}

// rejectOmittedFields rejects a parse tree in which a field outside loweredFields is set.
func rejectOmittedFields(root any) {
	syntax.Walk(root, func(node any) bool {
		if query, _ := node.(*pg.SelectStmt); len(query.GetLockingClause()) > 0 {
			reject("a locking clause such as FOR UPDATE")
		}
		message, isMessage := node.(proto.Message)
		if !isMessage {
			return true
		}
		typeName := message.ProtoReflect().Descriptor().Name()
		for field := range message.ProtoReflect().Range {
			if loweredFields[typeName] != nil && !slices.Contains(loweredFields[typeName], string(field.Name())) {
				reject("the field %s of %s", field.Name(), typeName)
			}
		}
		return true
	})
}
