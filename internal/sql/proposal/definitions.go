package proposal

// This file accepts the DDL of a script: on temporary objects, and on new tables that copy rows.

import (
	"cmp"
	"errors"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

const schemaChangeMessage = "schema changes are not allowed, except for temporary tables, views and functions, and a new backup table that the file fills"

// relationName is a name as the file spells it.
type relationName struct{ schema, name string }

func getRelationName(relation *pg.RangeVar) relationName {
	return relationName{relation.GetSchemaname(), relation.GetRelname()}
}

// definitions holds what the statements so far have created.
type definitions struct {
	// temporaryNames holds the temporary tables, views and indexes.
	temporaryNames  []string
	permanentTables []relationName
	// pendingDrops holds the targets of DROP ... IF EXISTS that must be created later.
	pendingDrops []relationUse
	// emptyTables holds the new permanent tables that copy no other, until a statement writes them.
	emptyTables []relationUse
}

type relationUse struct {
	relationName
	line int
}

// checkDefinition returns the reason for rejecting a DDL statement, or "".
func (d *definitions) checkDefinition(statement any, line int) string {
	switch node := statement.(type) {
	case *pg.CreateStmt:
		isTemporary := d.declareTable(node.Relation)
		isCopy := slices.ContainsFunc(node.TableElts, func(element *pg.Node) bool { return element.GetTableLikeClause() != nil })
		isRejected := len(node.InhRelations) > 0 || !isTemporary && (node.Partspec != nil || hasForeignKey(node))
		if !isRejected && !isTemporary && !isCopy {
			d.emptyTables = append(d.emptyTables, relationUse{getRelationName(node.Relation), line})
		}
		return selectMessage(isRejected, schemaChangeMessage)
	case *pg.CreateTableAsStmt:
		return selectMessage(node.Objtype != pg.ObjectType_OBJECT_TABLE || node.Query.GetSelectStmt() == nil, schemaChangeMessage)
	case *pg.ViewStmt:
		d.temporaryNames = append(d.temporaryNames, node.View.Relname)
		return selectMessage(!hasTemporaryName(node.View), schemaChangeMessage)
	case *pg.IndexStmt:
		if d.isTemporaryRelation(node.Relation) {
			d.temporaryNames = append(d.temporaryNames, node.Idxname)
		}
		return selectMessage(node.Concurrent || !d.isCreatedRelation(node.Relation), schemaChangeMessage)
	case *pg.AlterTableStmt:
		if message := describeTriggerSwitch(node); message != "" && !d.isTemporaryRelation(node.Relation) {
			return message
		}
		return selectMessage(!d.isTemporaryRelation(node.Relation) && (!d.isCreatedRelation(node.Relation) || hasForeignKey(node)), schemaChangeMessage)
	case *pg.CommentStmt:
		names := node.Object.GetList().GetItems()
		if node.Objtype == pg.ObjectType_OBJECT_COLUMN {
			names = names[:len(names)-1]
		}
		return selectMessage(!d.isCreatedRelation(convertToRelation(names)), schemaChangeMessage)
	case *pg.AlterSeqStmt:
		return "schema changes are not allowed, and ALTER SEQUENCE would block customers; use setval to move a sequence forward"
	case *pg.DropStmt:
		return d.checkDrop(node, line)
	case *pg.TruncateStmt:
		isExisting := func(relation *pg.Node) bool { return !d.isCreatedRelation(relation.GetRangeVar()) }
		return selectMessage(slices.ContainsFunc(node.Relations, isExisting), "TRUNCATE of a permanent table inside a block, or beside a table that the file creates, would block customers; use DELETE")
	case *pg.VacuumStmt:
		return selectMessage(!d.analyzesTemporaryTables(node), "VACUUM is not allowed, and ANALYZE only of temporary tables that the file creates; run it after the landing")
	}
	return schemaChangeMessage
}

func hasForeignKey(statement any) bool {
	return syntax.Contains(statement, func(node any) bool {
		constraint, _ := node.(*pg.Constraint)
		return constraint.GetContype() == pg.ConstrType_CONSTR_FOREIGN
	})
}

// convertToRelation returns the relation that a list of names denotes.
func convertToRelation(names []*pg.Node) *pg.RangeVar {
	schema, name := syntax.SplitName(names)
	return &pg.RangeVar{Schemaname: schema, Relname: name}
}

func (d *definitions) analyzesTemporaryTables(statement *pg.VacuumStmt) bool {
	isPermanent := func(relation *pg.Node) bool {
		return !d.isTemporaryRelation(relation.GetVacuumRelation().GetRelation())
	}
	return !statement.IsVacuumcmd && len(statement.Rels) > 0 && !slices.ContainsFunc(statement.Rels, isPermanent)
}

func (d *definitions) checkDrop(statement *pg.DropStmt, line int) string {
	for _, object := range statement.Objects {
		var isAllowed bool
		switch statement.RemoveType {
		case pg.ObjectType_OBJECT_FUNCTION, pg.ObjectType_OBJECT_PROCEDURE:
			schema, _ := syntax.SplitName(object.GetObjectWithArgs().GetObjname())
			isAllowed = schema == temporarySchema
		case pg.ObjectType_OBJECT_TABLE, pg.ObjectType_OBJECT_INDEX, pg.ObjectType_OBJECT_VIEW:
			relation := convertToRelation(object.GetList().GetItems())
			isAllowed = d.isCreatedRelation(relation)
			if !isAllowed && statement.MissingOk {
				isAllowed = true
				d.pendingDrops = append(d.pendingDrops, relationUse{getRelationName(relation), line})
			}
		default:
		}
		if !isAllowed {
			return schemaChangeMessage
		}
	}
	return ""
}

func (d *definitions) recordWrite(relation *pg.RangeVar) {
	d.emptyTables = slices.DeleteFunc(d.emptyTables, func(table relationUse) bool { return table.name == relation.Relname })
}

// checkEndOfFile rejects a new table without rows, and "DROP TABLE IF EXISTS t" unless the file creates t.
func (d *definitions) checkEndOfFile() error {
	if len(d.emptyTables) > 0 {
		return newError(d.emptyTables[0].line, schemaChangeMessage+migrationAdvice)
	}
	for _, drop := range d.pendingDrops {
		if !d.isCreatedRelation(&pg.RangeVar{Schemaname: drop.schema, Relname: drop.name}) {
			return newError(drop.line, schemaChangeMessage)
		}
	}
	return nil
}

func hasTemporaryName(relation *pg.RangeVar) bool {
	return relation.Relpersistence == "t" || relation.Schemaname == temporarySchema
}

// declareTable records the creation of relation and reports whether it is temporary.
func (d *definitions) declareTable(relation *pg.RangeVar) bool {
	if hasTemporaryName(relation) {
		d.temporaryNames = append(d.temporaryNames, relation.Relname)
		return true
	}
	d.permanentTables = append(d.permanentTables, getRelationName(relation))
	return false
}

func (d *definitions) isTemporaryRelation(relation *pg.RangeVar) bool {
	return relation.GetSchemaname() == temporarySchema || relation.GetSchemaname() == "" && slices.Contains(d.temporaryNames, relation.GetRelname())
}

// isCreatedRelation reports whether relation can denote one that the file has created. The database knows the search path, and decides.
func (d *definitions) isCreatedRelation(relation *pg.RangeVar) bool {
	return d.isTemporaryRelation(relation) || slices.ContainsFunc(d.permanentTables, func(created relationName) bool {
		return created.name == relation.GetRelname() && cmp.Or(created.schema, relation.GetSchemaname()) == cmp.Or(relation.GetSchemaname(), created.schema)
	})
}

func (d *definitions) listPermanentTableNames() (names []string) {
	for _, created := range d.permanentTables {
		names = append(names, created.name)
	}
	return names
}

// validateFunction applies the rules of a DO block to a temporary function or procedure.
func (v *validator) validateFunction(statement *pg.Node, context validationContext) error {
	line := context.getLine(0)
	function := statement.GetCreateFunctionStmt()
	schema, name := syntax.SplitName(function.Funcname)
	if schema != temporarySchema {
		return newError(line, "a function is a schema change, unless its name is pg_temp.%.63s here and in each call", name)
	}
	for _, option := range function.Options {
		element := option.GetDefElem()
		language := element.Arg.GetString_().GetSval()
		switch {
		case element.Defname == "language" && language != "sql" && language != "plpgsql":
			return newError(line, "temporary functions must be in sql or plpgsql, found language %.60q", language)
		case element.Defname == "set" && checkSet(element.Arg.GetVariableSetStmt()) != "":
			return newError(line, "%s", checkSet(element.Arg.GetVariableSetStmt()))
		}
	}
	return v.validateBody(function.Options, context, func() (*syntax.Procedure, error) {
		definition, err := syntax.FormatStatement(statement)
		if err != nil {
			return nil, err
		}
		return syntax.ParseFunction(definition, function)
	})
}

func (v *validator) validateBlock(block *pg.DoStmt, context validationContext) error {
	body, language := syntax.GetDoBlock(block)
	if language != "plpgsql" {
		return newError(context.getLine(0), "DO blocks must be in plpgsql, found language %.60q", language)
	}
	return v.validateBody(block.Args, context, func() (*syntax.Procedure, error) { return syntax.ParseDoBlock(body) })
}

// validateBody validates the code of a DO block or a function with these options.
func (v *validator) validateBody(options []*pg.Node, context validationContext, parseBody func() (*syntax.Procedure, error)) error {
	line := context.getLine(0)
	if context.blockDepth == maxBlockDepth {
		return newError(line, "DO blocks nest more than %d levels", maxBlockDepth)
	}
	procedure, err := parseBody()
	syntaxError, isSyntaxError := errors.AsType[*syntax.Error](err)
	if isSyntaxError && syntaxError.ExceedsLimit {
		return newError(line, "in the DO block or function, %v", err)
	}
	for _, option := range options {
		if option.GetDefElem().GetDefname() == "as" {
			line = context.getLine(option.GetDefElem().Location)
		}
	}
	context.blockDepth++
	if err != nil { // The body may be valid; the rehearsal decides.
		body, _ := syntax.GetDoBlock(&pg.DoStmt{Args: options})
		return v.validateUnparsedBody(body, line, context)
	}
	if message := checkVariableTypes(procedure.Variables); message != "" {
		return newError(line, "%s", message)
	}
	if procedure.TransactionControlLine > 0 {
		return newError(line+procedure.TransactionControlLine-1, transactionMessage)
	}
	for _, fragment := range procedure.Fragments {
		context.getLine = func(int32) int { return line + fragment.Line - 1 }
		err = v.validate(fragment.Node, context)
		if err != nil {
			return err
		}
	}
	return nil
}
