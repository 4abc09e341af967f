package proposal

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

const (
	serviceSchema   = "pgland"
	temporarySchema = "pg_temp"
	// maxBlockDepth limits DO blocks inside DO blocks.
	maxBlockDepth = 8

	copyMessage         = "COPY is not allowed in a DO block; move it before the block"
	transactionMessage  = "this form of transaction control is not allowed: pgland runs the whole proposal in one read-write transaction; delete it"
	serializableMessage = "SERIALIZABLE is not supported: a landing sees every earlier commit, but cannot make an open transaction fail with 40001; " +
		"use LOCK TABLE or FOR UPDATE to exclude open transactions"
	rollbackToMessage = "ROLLBACK TO is not supported, because a landing would run the undone statements beside customers; delete it and the statements since its SAVEPOINT"
	rollbackMessage   = "a file with ROLLBACK never lands: delete it, and use `pgland submit` to see the result without landing it"
)

// assertionFunctions are the only objects of the schema pgland that a file may name.
var assertionFunctions = []string{"assert_rows", "assert_row_count", "assert_digest", "assert_failure"}

// validator rejects statements that cannot be part of a landing. It accepts
// only the statement types that it lists.
type validator struct {
	definitions
	// hasTransactionState is true once a statement has set something that a COMMIT would end.
	hasTransactionState bool
}

type validationContext struct {
	// isQuery is true in a check or an effect query.
	isQuery    bool
	blockDepth int
	// getLine converts a parse tree location. 0 stands for the statement's start.
	getLine func(location int32) int
}

func (v *validator) validate(statement *pg.Node, context validationContext) error {
	line := context.getLine(0)
	if context.isQuery && statement.GetSelectStmt() == nil {
		return newError(line, "a check or an effect must be one read-only query; put other statements under pgland:change")
	}
	if block := statement.GetDoStmt(); block != nil {
		return v.validateBlock(block, context)
	}
	if statement.GetCreateFunctionStmt() != nil {
		return v.validateFunction(statement, context)
	}
	if message := v.checkStatementType(statement, line); message != "" {
		return newError(line, "%s", message)
	}
	var err error
	syntax.Walk(statement, func(node any) bool {
		v.hasTransactionState = v.hasTransactionState || endsAtCommit(node)
		if message := v.checkNode(node, context); message != "" && err == nil {
			if located, ok := node.(interface{ GetLocation() int32 }); ok {
				line = context.getLine(located.GetLocation())
			}
			err = newError(line, "%s", message)
		}
		return err == nil
	})
	return err
}

// checkStatementType returns the reason for rejecting statement, or "".
func (v *validator) checkStatementType(statement *pg.Node, line int) string {
	if requestsSerializable(statement) {
		return serializableMessage
	}
	switch node := syntax.Unwrap(statement).(type) {
	case *pg.SelectStmt, *pg.InsertStmt, *pg.UpdateStmt, *pg.DeleteStmt, *pg.MergeStmt, *pg.CallStmt,
		*pg.ConstraintsSetStmt, *pg.FetchStmt, *pg.ClosePortalStmt, *pg.VariableShowStmt, *pg.ReturnStmt, *pg.NotifyStmt:
		return ""
	case *pg.VariableSetStmt:
		if node.Kind == pg.VariableSetKind_VAR_SET_MULTI {
			return transactionMessage
		}
		if node.Kind == pg.VariableSetKind_VAR_RESET_ALL {
			return "RESET ALL is not allowed: it would reset settings that pgland controls; reset each setting by its name"
		}
		return checkSet(node)
	case *pg.DeclareCursorStmt:
		return selectMessage(syntax.IsHeldCursor(node), "cursors WITH HOLD are not allowed: they run at commit; delete WITH HOLD")
	case *pg.TransactionStmt:
		return cmp.Or(selectMessage(node.Kind == pg.TransactionStmtKind_TRANS_STMT_ROLLBACK, rollbackMessage),
			selectMessage(node.Kind == pg.TransactionStmtKind_TRANS_STMT_ROLLBACK_TO, rollbackToMessage), transactionMessage)
	case *pg.CopyStmt:
		return copyMessage
	case *pg.LockStmt:
		return "LOCK is not allowed: it would block customers, and pgland takes the locks that a landing needs"
	case *pg.ListenStmt, *pg.UnlistenStmt:
		return "LISTEN and UNLISTEN are not allowed: they outlive the transaction; delete the statement"
	case *pg.PrepareStmt, *pg.ExecuteStmt, *pg.DeallocateStmt:
		return "PREPARE, EXECUTE and DEALLOCATE are not allowed: prepared statements outlive the transaction; write the statement in place of each EXECUTE"
	case *pg.CreateRoleStmt, *pg.AlterRoleStmt, *pg.AlterRoleSetStmt, *pg.DropRoleStmt, *pg.GrantStmt, *pg.GrantRoleStmt:
		return "changes to roles and privileges are not allowed; delete the statement, and run it with your migration tool"
	case *pg.RefreshMatViewStmt:
		return selectMessage(!node.Concurrent, "REFRESH MATERIALIZED VIEW would block the view's readers; add CONCURRENTLY, or run it after the landing")
	case *pg.ExplainStmt, *pg.DiscardStmt, *pg.CheckPointStmt, *pg.LoadStmt, *pg.AlterSystemStmt, *pg.ClusterStmt, *pg.ReindexStmt:
		return "maintenance and session commands are not allowed: a proposal changes rows; delete the statement"
	default:
		return v.checkDefinition(node, line)
	}
}

// checkNode returns the reason for rejecting a node at any depth, or "".
func (v *validator) checkNode(node any, context validationContext) string {
	switch node := node.(type) {
	case *pg.ParamRef:
		return selectMessage(context.blockDepth == 0, fmt.Sprintf("parameter $%d has no value; write the value in the file", node.Number))
	case *pg.IntoClause:
		v.declareTable(node.Rel)
		return selectMessage(context.isQuery, schemaChangeMessage)
	case *pg.LockingClause:
		if node.WaitPolicy != pg.LockWaitPolicy_LockWaitBlock {
			return "SKIP LOCKED and NOWAIT are not allowed: their result depends on other open transactions"
		}
		return selectMessage(context.isQuery, "a check or an effect must be read-only, so it cannot lock rows")
	case *pg.RangeVar:
		if isImageSchema(node.Schemaname) || isImageSchema(node.Catalogname) {
			return selectMessage(!context.isQuery, "pgland_old and pgland_new exist only in checks and effects; use RETURNING in the change")
		}
		return checkSchema(node.Schemaname)
	case *pg.TypeName:
		schema, _ := syntax.SplitName(node.Names)
		return checkSchema(schema)
	case *pg.A_Indirection:
		return checkFieldNames(node.Indirection)
	case *pg.ColumnRef:
		return checkFieldNames(node.Fields[1:])
	case *pg.CallStmt:
		return checkFunction(node.Funccall)
	case *pg.FuncCall:
		_, name := syntax.SplitName(node.Funcname)
		return cmp.Or(selectMessage(context.isQuery && name == "pg_notify", "a check or an effect must be read-only; put pg_notify under pgland:change"), checkFunction(node))
	case *pg.InsertStmt, *pg.UpdateStmt, *pg.DeleteStmt, *pg.MergeStmt:
		if context.isQuery {
			return "a check or an effect must be read-only; put writes under pgland:change"
		}
		write, _ := node.(interface{ GetRelation() *pg.RangeVar })
		target := write.GetRelation()
		v.recordWrite(target)
		return selectMessage(target.Schemaname == "pg_catalog" || target.Relname == "pg_settings", "writes to system catalogs are not allowed")
	}
	return ""
}

func checkSchema(schema string) string {
	return selectMessage(schema == serviceSchema, "references to the schema pgland are not allowed")
}

func checkFunction(call *pg.FuncCall) string {
	schema, name := syntax.SplitName(call.Funcname)
	if name == "set_config" && len(call.Args) > 0 {
		setting, isConstant := syntax.GetStringConstant(call.Args[0])
		if !isConstant {
			return "the first argument of set_config must be a string literal"
		}
		return checkSetConfig(setting, call.Args)
	}
	if schema == serviceSchema && slices.Contains(assertionFunctions, name) {
		return ""
	}
	if strings.HasPrefix(name, "pg_") && strings.Contains(name, "_advisory_") && isForbiddenFunction(name) {
		return fmt.Sprintf("function %s is not allowed: its lock outlives the transaction, or its result depends on other sessions; use pg_advisory_xact_lock", name)
	}
	if name != "setval" && isForbiddenFunction(name) { // An execution replaces setval.
		return fmt.Sprintf("function %s is not allowed: it is not transactional, or it acts outside the database; call it after the landing, or use pgland:effect", name)
	}
	return checkSchema(schema)
}

func checkSetting(name string) string {
	name = strings.ToLower(name)
	if name == "role" || name == "session_authorization" {
		return "role changes are not allowed: a proposal runs as its submitter's role; delete the statement, and use a token with that role"
	}
	if name == "session_replication_role" {
		return "changing session_replication_role is not allowed, because it also disables foreign keys; " + skipTriggerRemedy
	}
	return selectMessage(isForbiddenSetting(name), fmt.Sprintf("changing the setting %.80q is not allowed: pgland controls it, so delete this statement", name))
}

func selectMessage(condition bool, message string) string {
	if condition {
		return message
	}
	return ""
}
