package proposal

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

const (
	serviceSchema   = "pgland"
	temporarySchema = "pg_temp"
	// maxBlockDepth limits DO blocks inside DO blocks.
	maxBlockDepth = 8

	schemaChangeMessage = "schema changes are not allowed, except on temporary tables that the file creates"
	copyMessage         = "COPY is not allowed in a DO block"
	transactionMessage  = "this form of transaction control is not allowed: pgland runs the whole proposal in one read-write transaction"
	rollbackMessage     = "a file with ROLLBACK never lands: delete it, and use `pgland submit` to see the result without landing it"
)

// assertionFunctions are the only objects of the schema pgland that a file may name.
var assertionFunctions = []string{"assert_rows", "assert_row_count", "assert_digest"}

// validator rejects statements that cannot be part of a landing. It accepts
// only the statement types that it lists.
type validator struct {
	// temporaryNames holds the temporary tables and indexes created so far.
	temporaryNames map[string]bool
	// pendingDrops holds DROP TABLE IF EXISTS targets that must be created later.
	pendingDrops []pendingDrop
	// hasTransactionState is true once a statement has set something that a COMMIT would end.
	hasTransactionState bool
}

type pendingDrop struct {
	name string
	line int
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

func (v *validator) validateBlock(block *pg.DoStmt, context validationContext) error {
	line := context.getLine(0)
	body, language := syntax.GetDoBlock(block)
	if language != "plpgsql" {
		return newError(line, "DO blocks must be in plpgsql, found language %.60q", language)
	}
	if context.blockDepth == maxBlockDepth {
		return newError(line, "DO blocks nest more than %d levels", maxBlockDepth)
	}
	procedure, err := syntax.ParseDoBlock(body)
	if syntaxError, ok := errors.AsType[*syntax.Error](err); ok && syntaxError.ExceedsLimit {
		return newError(line, "in the DO block, %v", err)
	}
	if err != nil {
		return nil //nolint:nilerr // The body may be valid; the rehearsal decides.
	}
	for _, argument := range block.Args {
		if element := argument.GetDefElem(); element.GetDefname() == "as" {
			line = context.getLine(element.Location)
		}
	}
	if procedure.TransactionControlLine > 0 {
		return newError(line+procedure.TransactionControlLine-1, transactionMessage)
	}
	context.blockDepth++
	for _, fragment := range procedure.Fragments {
		context.getLine = func(int32) int { return line + fragment.Line - 1 }
		if err := v.validate(fragment.Node, context); err != nil {
			return err
		}
	}
	return nil
}

// checkStatementType returns the reason for rejecting statement, or "".
func (v *validator) checkStatementType(statement *pg.Node, line int) string {
	switch node := syntax.Unwrap(statement).(type) {
	case *pg.SelectStmt, *pg.InsertStmt, *pg.UpdateStmt, *pg.DeleteStmt, *pg.MergeStmt, *pg.CallStmt,
		*pg.ConstraintsSetStmt, *pg.FetchStmt, *pg.ClosePortalStmt, *pg.VariableShowStmt:
		return ""
	case *pg.VariableSetStmt:
		if node.Kind == pg.VariableSetKind_VAR_SET_MULTI {
			return transactionMessage
		}
		if node.Kind == pg.VariableSetKind_VAR_RESET_ALL {
			return "RESET ALL is not allowed: it would reset settings that pgland controls"
		}
		return checkSetting(node.Name)
	case *pg.DeclareCursorStmt:
		const cursorOptionHold = 0x20
		return selectMessage(node.Options&cursorOptionHold != 0, "cursors WITH HOLD are not allowed: they run at commit")
	case *pg.TransactionStmt:
		return cmp.Or(selectMessage(node.Kind == pg.TransactionStmtKind_TRANS_STMT_ROLLBACK, rollbackMessage), transactionMessage)
	case *pg.CopyStmt:
		return copyMessage
	case *pg.LockStmt:
		return "LOCK is not allowed: it would block customers, and pgland takes the locks that a landing needs"
	case *pg.ListenStmt, *pg.UnlistenStmt, *pg.NotifyStmt:
		return "LISTEN, UNLISTEN and NOTIFY are not allowed; use pgland:effect for messages"
	case *pg.PrepareStmt, *pg.ExecuteStmt, *pg.DeallocateStmt:
		return "PREPARE, EXECUTE and DEALLOCATE are not allowed: prepared statements outlive the transaction"
	case *pg.CreateRoleStmt, *pg.AlterRoleStmt, *pg.AlterRoleSetStmt, *pg.DropRoleStmt, *pg.GrantStmt, *pg.GrantRoleStmt:
		return "changes to roles and privileges are not allowed"
	case *pg.RefreshMatViewStmt:
		return "REFRESH MATERIALIZED VIEW is not allowed; run it after the landing"
	case *pg.ExplainStmt, *pg.DiscardStmt, *pg.CheckPointStmt, *pg.LoadStmt, *pg.AlterSystemStmt, *pg.ClusterStmt, *pg.ReindexStmt:
		return "maintenance and session commands are not allowed: a proposal changes rows"
	default:
		return v.checkDefinition(node, line)
	}
}

// checkDefinition accepts DDL statements only on temporary tables.
func (v *validator) checkDefinition(statement any, line int) string {
	switch node := statement.(type) {
	case *pg.CreateStmt:
		return selectMessage(len(node.InhRelations) > 0 || !v.declareTable(node.Relation), schemaChangeMessage)
	case *pg.CreateTableAsStmt:
		return selectMessage(node.Objtype != pg.ObjectType_OBJECT_TABLE || node.Query.GetSelectStmt() == nil, schemaChangeMessage)
	case *pg.ViewStmt, *pg.CreateFunctionStmt:
		return "schema changes are not allowed, which includes temporary views and functions; use a CTE, a temporary table or a DO block"
	case *pg.IndexStmt:
		v.declareName(node.Idxname)
		return selectMessage(node.Concurrent || !v.isTemporaryRelation(node.Relation), schemaChangeMessage)
	case *pg.AlterTableStmt:
		return selectMessage(!v.isTemporaryRelation(node.Relation), schemaChangeMessage)
	case *pg.DropStmt:
		return v.checkDrop(node, line)
	case *pg.TruncateStmt:
		for _, relation := range node.Relations {
			if !v.isTemporaryRelation(relation.GetRangeVar()) {
				return "TRUNCATE of a permanent table is not allowed: it blocks customers; use DELETE"
			}
		}
		return ""
	case *pg.VacuumStmt:
		return selectMessage(!v.analyzesTemporaryTables(node), "VACUUM is not allowed, and ANALYZE only of temporary tables that the file creates; run it after the landing")
	}
	return schemaChangeMessage
}

func (v *validator) analyzesTemporaryTables(statement *pg.VacuumStmt) bool {
	isPermanent := func(relation *pg.Node) bool {
		return !v.isTemporaryRelation(relation.GetVacuumRelation().GetRelation())
	}
	return !statement.IsVacuumcmd && len(statement.Rels) > 0 && !slices.ContainsFunc(statement.Rels, isPermanent)
}

func (v *validator) checkDrop(statement *pg.DropStmt, line int) string {
	if statement.RemoveType != pg.ObjectType_OBJECT_TABLE && statement.RemoveType != pg.ObjectType_OBJECT_INDEX {
		return schemaChangeMessage
	}
	for _, object := range statement.Objects {
		schema, name := syntax.SplitName(object.GetList().GetItems())
		switch {
		case v.isTemporaryRelation(&pg.RangeVar{Schemaname: schema, Relname: name}):
		case schema == "" && statement.MissingOk:
			v.pendingDrops = append(v.pendingDrops, pendingDrop{name: name, line: line})
		default:
			return schemaChangeMessage
		}
	}
	return ""
}

// checkPendingDrops accepts "DROP TABLE IF EXISTS t" before "CREATE TEMP TABLE t".
func (v *validator) checkPendingDrops() error {
	for _, drop := range v.pendingDrops {
		if !v.temporaryNames[drop.name] {
			return newError(drop.line, schemaChangeMessage)
		}
	}
	return nil
}

func (v *validator) declareName(name string) {
	if v.temporaryNames == nil {
		v.temporaryNames = map[string]bool{}
	}
	v.temporaryNames[name] = true
}

// declareTable records the creation of relation and reports whether it is temporary.
func (v *validator) declareTable(relation *pg.RangeVar) bool {
	v.declareName(relation.Relname)
	return relation.Relpersistence == "t" || relation.Schemaname == temporarySchema
}

func (v *validator) isTemporaryRelation(relation *pg.RangeVar) bool {
	return relation.GetSchemaname() == temporarySchema || relation.GetSchemaname() == "" && v.temporaryNames[relation.GetRelname()]
}

// checkNode returns the reason for rejecting a node at any depth, or "".
func (v *validator) checkNode(node any, context validationContext) string {
	switch node := node.(type) {
	case *pg.ParamRef:
		return selectMessage(context.blockDepth == 0, fmt.Sprintf("parameter $%d has no value; write the value in the file", node.Number))
	case *pg.IntoClause:
		return selectMessage(context.isQuery || !v.declareTable(node.Rel), schemaChangeMessage)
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
	case *pg.CallStmt:
		return checkFunction(node.Funccall)
	case *pg.FuncCall:
		return checkFunction(node)
	case *pg.InsertStmt, *pg.UpdateStmt, *pg.DeleteStmt, *pg.MergeStmt:
		if context.isQuery {
			return "a check or an effect must be read-only; put writes under pgland:change"
		}
		write, _ := node.(interface{ GetRelation() *pg.RangeVar })
		target := write.GetRelation()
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
		return checkSetting(setting)
	}
	if schema == serviceSchema && slices.Contains(assertionFunctions, name) {
		return ""
	}
	if isForbiddenFunction(name) {
		return fmt.Sprintf("function %s is not allowed: it is not transactional, or it acts outside the database", name)
	}
	return checkSchema(schema)
}

func checkSetting(name string) string {
	name = strings.ToLower(name)
	if name == "role" || name == "session_authorization" {
		return "role changes are not allowed: a proposal runs as its submitter's role"
	}
	return selectMessage(isForbiddenSetting(name), fmt.Sprintf("changing the setting %.80q is not allowed: pgland controls it, so delete this statement", name))
}

func selectMessage(condition bool, message string) string {
	if condition {
		return message
	}
	return ""
}
