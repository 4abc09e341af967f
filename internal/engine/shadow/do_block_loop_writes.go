package shadow

// This file stages the UPDATE and INSERT statements of a loop. The rules are those of do_block_loop.go.

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/engine/shadow/routine"
	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// addWriteOfBody takes the fields of an SQL statement in the loop's body.
func (l *loop) addWriteOfBody(ctx context.Context, scope *loopScope, fields blockFields) error {
	node, err := parseStatement(fields.Statement.getSQL())
	if err != nil {
		return err
	}
	insert := node.GetInsertStmt()
	rows := insert.GetSelectStmt().GetSelectStmt()
	isPlainInsert := len(rows.GetValuesLists()) == 1 && rows.LimitCount == nil && rows.LimitOffset == nil && rows.WithClause == nil &&
		insert.OnConflictClause == nil && len(insert.ReturningList) == 0 && len(insert.Cols) > 0 && insert.Override == pg.OverridingKind_OVERRIDING_NOT_SET
	isPlainUpdate := node.GetUpdateStmt() != nil && len(node.GetUpdateStmt().FromClause) == 0
	if (!isPlainInsert && !isPlainUpdate) || *getClauses(node).with != nil {
		return newLoopRestriction("has SQL other than an UPDATE of one table, or an INSERT of one row of VALUES with a column list")
	}
	target, err := l.addWrittenTable(ctx, node)
	if err != nil {
		return err
	}
	if isPlainUpdate {
		err = l.addUpdateOfIterations(ctx, scope, node, target, fields.Target)
	} else {
		err = scope.substituteNames(node, nil, "")
		l.inserts = append(l.inserts, insert)
	}
	scope.values["found"] = "true"
	return err
}

// addWrittenTable returns the target of the write node, and enforces rule 2 for it.
func (l *loop) addWrittenTable(ctx context.Context, node *pg.Node) (*table, error) {
	relation := getClauses(node).relation
	name := syntax.QuoteIdentifier(relation.Relname)
	if relation.Schemaname != "" {
		name = joinColumns(relation.Schemaname, []string{relation.Relname})
	}
	var oid uint32
	err := l.connection.QueryRow(ctx, `SELECT $1::text::regclass::oid`, name).Scan(&oid)
	if err != nil {
		return nil, err
	}
	target, err := l.resolveTable(oid, relation.Relname)
	if err == nil {
		err = l.addTable(ctx, target)
	}
	if err != nil {
		return nil, err
	}
	if slices.Contains(l.writtenTables, target) {
		return nil, newLoopRestriction("writes %s twice in one iteration", target.QualifiedName)
	}
	l.writtenTables = append(l.writtenTables, target)
	writes := routine.Writes{Inserts: node.GetInsertStmt() != nil, Updates: node.GetUpdateStmt() != nil}
	for _, assignment := range node.GetUpdateStmt().GetTargetList() {
		writes.AssignedColumns = append(writes.AssignedColumns, assignment.GetResTarget().Name)
	}
	if slices.ContainsFunc(target.facts.Indexes, func(index indexFacts) bool {
		return index.IsUnique && target.includesColumn(writes.AssignedColumns, index.Columns)
	}) {
		return nil, newLoopRestriction("sets a unique column of %s", target.QualifiedName)
	}
	triggers, err := l.inspectTriggers(ctx, target, l.program.Catalog.ListLeaves(target.OID), writes)
	for _, trigger := range triggers {
		if len(trigger.Inserts)+len(trigger.Actions)+len(trigger.Queries) > 0 || trigger.GeneratesValues || trigger.CanSkipRow {
			return nil, newLoopRestriction("fires trigger %s, which uses a table, generates values or can skip a row", trigger.Name)
		}
	}
	return target, err
}

// addUpdateOfIterations adds the UPDATE node of target for all iterations. into is its INTO clause, or nil.
func (l *loop) addUpdateOfIterations(ctx context.Context, scope *loopScope, node *pg.Node, target *table, into json.RawMessage) error {
	update := node.GetUpdateStmt()
	var variables blockNode
	if (into != nil && json.Unmarshal(into, &variables) != nil) || len(variables.getFields().Fields) != len(update.ReturningList) {
		return newLoopRestriction("has a RETURNING list without one scalar variable for each value")
	}
	err := scope.substituteNames(node, target, getAlias(update.Relation))
	if err != nil {
		return err
	}
	keyColumns, err := l.findKeyColumns(update, target)
	if err != nil {
		return err
	}
	// RETURNING takes the key from the target, which tells staging to which key each returned row belongs.
	var returned []*pg.Node
	var matches []string
	for _, name := range l.iterations.ListColumnNames() {
		value := formatIterationColumn(name)
		if index := slices.Index(keyColumns, name); index >= 0 {
			matches = append(matches, joinColumns("updated", []string{name})+` OPERATOR(pg_catalog.=) `+value)
			value = joinColumns(getAlias(update.Relation), target.Key[index:index+1])
		}
		returned = append(returned, pg.MakeResTargetNodeWithVal(syntax.ParseExpression(value), 0))
	}
	update.ReturningList = append(returned, update.ReturningList...)
	for index, name := range listValueColumns(0, len(update.ReturningList)) {
		update.ReturningList[index].GetResTarget().Name = name
	}
	var parts printer
	earlierFrom := l.formatFrom()
	update.FromClause = parts.parse("SELECT %s", earlierFrom).GetSelectStmt().GetFromClause()
	sql := parts.formatStatement(node)
	if parts.err != nil {
		return parts.err
	}
	_, err = l.bindScalarStatement(ctx, sql)
	if err == nil && !slices.Equal(keyColumns, l.keyColumns) {
		l.keyColumns = keyColumns
		err = l.addGuard(ctx, guard{
			fmt.Sprintf(`SELECT %s GROUP BY %s HAVING pg_catalog.count(*) OPERATOR(pg_catalog.>) 1`, earlierFrom, joinColumns(iterationAlias, keyColumns)),
			newDeclination("two iterations of its loop update one row of %s", target.QualifiedName),
		})
	}
	if err == nil {
		err = l.assignColumns(ctx, scope, variables.getFields().listFieldNames(), `WITH pgland_updated AS (`+sql+`)`, `SELECT * FROM pgland_updated`)
	}
	if err != nil {
		return err
	}
	return l.addGuard(ctx, guard{
		fmt.Sprintf(`SELECT %s WHERE NOT EXISTS (SELECT FROM %s updated WHERE %s)`, earlierFrom, l.iterations.QualifiedName, strings.Join(matches, " AND ")),
		newDeclination("an iteration of its loop updates no row of %s", target.QualifiedName),
	})
}

// findKeyColumns returns the columns of l.iterations that the condition of update equates with those of target.Key.
func (l *loop) findKeyColumns(update *pg.UpdateStmt, target *table) ([]string, error) {
	columns := make([]string, len(target.Key))
	for _, conjunct := range syntax.ListConjuncts(update.WhereClause) {
		comparison := conjunct.GetAExpr()
		if comparison.GetKind() != pg.A_Expr_Kind_AEXPR_OP || !slices.Equal(syntax.GetNames(comparison.Name), []string{"="}) {
			continue
		}
		for _, operands := range [][2]*pg.Node{{comparison.Lexpr, comparison.Rexpr}, {comparison.Rexpr, comparison.Lexpr}} {
			keyQualifier, keyName := syntax.SplitName(operands[0].GetColumnRef().GetFields())
			qualifier, name := syntax.SplitName(operands[1].GetColumnRef().GetFields())
			index := slices.Index(target.Key, keyName)
			if index >= 0 && keyQualifier != iterationAlias && qualifier == iterationAlias && l.iterations.FindColumn(name) >= 0 &&
				target.isCanonical(keyName) && l.hasKeyType(name, target, keyName) {
				columns[index] = name
			}
		}
	}
	if len(columns) == 0 || slices.Contains(columns, "") {
		return nil, newLoopRestriction("updates %s without equating its key with variables of the iteration", target.QualifiedName)
	}
	return columns, nil
}

// hasKeyType reports whether a value of the column name of l.iterations is identical to the value of target's keyName that it equals.
func (l *loop) hasKeyType(name string, target *table, keyName string) bool {
	variable := l.iterations.getColumn(name)
	return variable.TypeOID == target.getColumn(keyName).TypeOID || isLossless(target.getColumn(keyName), variable)
}

// addInsertOfIterations adds insert, whose VALUES are expressions on l.iterations, for all iterations.
func (l *loop) addInsertOfIterations(ctx context.Context, insert *pg.InsertStmt) error {
	node := &pg.Node{Node: &pg.Node_InsertStmt{InsertStmt: insert}}
	values := insert.SelectStmt.GetSelectStmt().ValuesLists[0].GetList().Items
	if countNodes[*pg.SetToDefault](insert) > 0 {
		return newLoopRestriction("has DEFAULT in VALUES")
	}
	var parts printer
	var targets []string
	for _, value := range values {
		targets = append(targets, parts.formatExpression(value))
	}
	insert.SelectStmt = parts.parse("SELECT %s %s", strings.Join(targets, ", "), l.formatFrom())
	bound, err := l.bindScalarStatement(ctx, parts.formatStatement(node))
	if err != nil {
		return err
	}
	target, err := l.resolveTarget(ctx, parts.parse("%s", bound.SQL).GetInsertStmt().GetRelation())
	if err != nil {
		return err
	}
	identifierColumns := slices.DeleteFunc(target.ListColumnNames(), func(name string) bool {
		isListed := slices.ContainsFunc(insert.Cols, func(column *pg.Node) bool { return column.GetResTarget().Name == name })
		return isListed || target.facts.Columns[name].SequenceOID == 0
	})
	source := l.formatFrom() + l.orderClause
	if l.orderClause != "" && l.keyColumns != nil && len(identifierColumns) == 1 && l.hasOnlySequenceDefault(ctx, target, identifierColumns[0]) {
		source, err = l.addIdentifiers(ctx, target, identifierColumns[0])
		targets = append(targets, "pgland_identifier")
		insert.Cols = append(insert.Cols, pg.MakeResTargetNodeWithName(identifierColumns[0], 0))
		insert.Override = pg.OverridingKind_OVERRIDING_SYSTEM_VALUE
	}
	insert.SelectStmt = parts.parse("SELECT %s %s", strings.Join(targets, ", "), source)
	sql, deparseError := relational.DeparseStatement(node)
	err = cmp.Or(err, parts.err, deparseError)
	if err != nil {
		return err
	}
	return l.addDataStatement(ctx, sql)
}

// hasOnlySequenceDefault reports whether the role can use the sequence of the column name, and no other default of target uses one.
func (l *loop) hasOnlySequenceDefault(ctx context.Context, target *table, name string) bool {
	for otherName, column := range target.facts.Columns {
		if otherName == name || column.Default == "" {
			continue
		}
		traits, err := l.routines.InspectDefault(ctx, column.Default)
		if err != nil || traits.UsesSequences {
			return false
		}
	}
	return target.facts.Columns[name].UnusableSequence == ""
}

// addIdentifiers draws the default of target's column name for each iteration, and returns a FROM clause that has it as pgland_identifier.
// An ordered insert is repaired as a whole. This one depends only on the keys and their order, so a changed balance repairs one iteration.
func (l *loop) addIdentifiers(ctx context.Context, target *table, name string) (string, error) {
	tableName := l.takeName()
	var definitions []string
	var matches []string
	for _, column := range l.keyColumns {
		definitions = append(definitions, l.iterations.definitions[l.iterations.FindColumn(column)])
		matches = append(matches, joinColumns(tableName, []string{column})+` OPERATOR(pg_catalog.=) `+formatIterationColumn(column))
	}
	err := l.addStatement(ctx, fmt.Sprintf(`CREATE TEMP TABLE %s (%s, pgland_identifier %s DEFAULT %s)`,
		tableName, strings.Join(definitions, ", "), target.getColumn(name).TypeName, target.facts.Columns[name].Default))
	if err == nil {
		err = l.addDataStatement(ctx, fmt.Sprintf(`INSERT INTO %s.%s (%s) SELECT %s %s%s`,
			temporarySchema, tableName, joinColumns("", l.keyColumns), joinColumns(iterationAlias, l.keyColumns), l.formatFrom(), l.orderClause))
	}
	if err != nil {
		return "", err
	}
	for _, local := range l.locals {
		if local.Name == tableName {
			local.isOnlyJoined = true
			local.isSorted = false // Its values have the order, so its readers need none.
		}
	}
	return fmt.Sprintf(`%s JOIN %s.%s ON %s`, l.formatFrom(), temporarySchema, tableName, strings.Join(matches, " AND ")), nil
}
