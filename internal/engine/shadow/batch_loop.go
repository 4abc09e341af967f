package shadow

// A DO block that only repeats one UPDATE or DELETE for batches of rows is staged as one statement for all of them.
// Its batches are either the first rows that still match a condition, or adjacent ranges of an integer key.
//
// That gives the loop's result if no batch can observe another:
//
//  1. Each row is in one batch. For ranges, that follows from their bounds, and from a key that no write assigns.
//     With LIMIT, a guard requires that no row matches after the write.
//  2. The statement reads no other row of its table, and no table that the proposal has written.
//  3. No trigger or cascade writes that table, and no constraint is checked between the rows of two batches.
//     Triggers read no table that it writes, and consequence_order.go applies to the cascades of all batches.
//  4. If the batches have an order, nothing draws from a sequence or reads the clock.
//
// journal/batch-loops.md has the alternatives.

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/engine/shadow/unsupported"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// integerTypeOIDs are those of bigint, smallint and integer.
var integerTypeOIDs = []uint32{20, 21, 23}

// batchBlock is a DO block that can be a batch loop.
type batchBlock struct {
	*doBlock
	// integerNames are the variables of type integer or bigint, and otherDatums the remaining ones.
	integerNames []string
	otherDatums  []blockNode
	// integerTypes has the result of findIntegerType for each of integerNames.
	integerTypes           map[string]string
	hasOnlyBigintVariables bool
	// scope has the variables before the loop.
	scope linearScope
	// extremes are the arguments of termMin and termMax.
	extremes []tableColumn
}

type tableColumn struct {
	relation *pg.RangeVar
	name     string
}

// unbatchedWrite is the statement for all batches.
type unbatchedWrite struct {
	// node is the UPDATE or DELETE. statement is node, or the INSERT that has it as a WITH query.
	node      *pg.Node
	statement *pg.Node
	// scope has the variables in each batch.
	scope linearScope
	// limitedQuery is the part of node that had the LIMIT. It is nil for ranges, which have keyMargin.
	limitedQuery *pg.SelectStmt
	// keyMargin bounds the distance between the greatest key and the values that the loop computes from it.
	keyMargin int64
	isOrdered bool
}

// addBatchLoop returns false, and has added nothing, unless statements are a batch loop.
func (b *doBlock) addBatchLoop(ctx context.Context, statements []blockNode) (isBatchLoop bool, err error) {
	block := &batchBlock{doBlock: b, scope: linearScope{}, integerTypes: map[string]string{}, hasOnlyBigintVariables: true}
	loopIndex := slices.IndexFunc(statements, func(statement blockNode) bool {
		kind, _ := statement.split()
		return kind == "loop" || kind == "while" || kind == "fori"
	})
	// The operators and aggregates of the loop's control are then PostgreSQL's.
	path := slices.DeleteFunc(slices.Clone(b.program.Catalog.SearchPath), func(schema string) bool { return strings.HasPrefix(schema, temporarySchema) })
	if loopIndex < 0 || slices.Index(path, "pg_catalog") > 0 || !block.readDeclarations(statements[loopIndex].getFields().Variable.getFields().Name) || !block.runPrologue(statements[:loopIndex]) {
		return false, nil
	}
	for _, statement := range statements[loopIndex+1:] {
		kind, fields := statement.split()
		if kind != "return" && !isInfallibleNotice(kind, fields, block.integerNames) {
			return false, nil
		}
	}
	kind, fields := statements[loopIndex].split()
	// The empty name stands for a loop without a counter.
	for _, counterName := range append([]string{""}, block.integerNames...) {
		write := block.unbatchLoop(kind, fields, counterName)
		if write != nil {
			return true, block.addUnbatchedWrite(ctx, write)
		}
	}
	return false, nil
}

// readDeclarations returns false if an integer variable has a default that is not linear. loopVariable is that of FOR, or "".
func (b *batchBlock) readDeclarations(loopVariable string) bool {
	var names []string
	if loopVariable != "" {
		b.integerNames = []string{loopVariable}
		b.integerTypes[loopVariable] = "int4"
		b.hasOnlyBigintVariables = false
	}
	for _, datum := range b.datums[1:] {
		kind, variable := datum.split()
		if loopVariable != "" && variable.Name == loopVariable && variable.Default == nil { // FOR hides a declared variable of its name.
			continue
		}
		if kind == "var" && (variable.Name == "found" || variable.Name == loopVariable || slices.Contains(names, variable.Name)) {
			return false
		}
		names = append(names, variable.Name)
		typeName := findIntegerType(variable.DataType.getFields().TypeName)
		if kind != "var" || typeName == "" {
			b.otherDatums = append(b.otherDatums, datum)
			continue
		}
		b.integerNames = append(b.integerNames, variable.Name)
		b.integerTypes[variable.Name] = typeName
		b.hasOnlyBigintVariables = b.hasOnlyBigintVariables && typeName == "int8"
		if variable.Default != nil && !b.assignBeforeLoop(variable.Name, variable.Default.getSQL()) {
			return false
		}
	}
	return true
}

// findIntegerType returns "int4" or "int8" if declaredType names that type, and otherwise "".
func findIntegerType(declaredType string) string {
	parsed := syntax.ParseExpression("CAST(NULL AS " + declaredType + ")").GetTypeCast().GetTypeName()
	schema, name := syntax.SplitName(parsed.GetNames())
	if (schema == "" || schema == "pg_catalog") && (name == "int4" || name == "int8") && len(parsed.ArrayBounds) == 0 {
		return name
	}
	return ""
}

func (b *batchBlock) assignBeforeLoop(name, sql string) bool {
	expression := syntax.ParseExpression(sql)
	if expression.GetSubLink().GetSubLinkType() == pg.SubLinkType_EXPR_SUBLINK {
		return b.assignExtremesOfQuery([]string{name}, expression.GetSubLink().Subselect.GetSelectStmt())
	}
	value, isKnown := b.scope.evaluate(expression)
	b.scope[name] = value
	return isKnown && slices.Contains(b.integerNames, name)
}

// runPrologue returns false unless statements only compute the loop's bounds.
func (b *batchBlock) runPrologue(statements []blockNode) bool {
	return !slices.ContainsFunc(statements, func(statement blockNode) bool {
		kind, fields := statement.split()
		switch kind {
		case "execsql":
			return !b.assignExtremes(fields)
		case "assign":
			names, sql, err := splitAssignment(fields.Expression.getSQL())
			return err != nil || len(names) != 1 || !b.assignBeforeLoop(names[0], sql)
		}
		return !isInfallibleNotice(kind, fields, b.integerNames)
	})
}

// newIterationScope has the variables that body does not assign, and the counter.
func (b *batchBlock) newIterationScope(body []blockNode, counterName string) linearScope {
	scope := maps.Clone(b.scope)
	for _, statement := range body {
		delete(scope, b.findCountVariable(statement))
		kind, fields := statement.split()
		if kind == "execsql" {
			_, countName := findCountedWrite(fields)
			delete(scope, countName)
		}
		if kind != "assign" {
			continue
		}
		names, _, _ := splitAssignment(fields.Expression.getSQL()) // runIteration rejects an error.
		delete(scope, strings.Join(names, "."))
	}
	if counterName != "" {
		scope[counterName] = newTerm(termCounter)
	}
	return scope
}

// unbatchLoop returns nil unless the loop has batches with LIMIT and counterName is empty, or has ranges of that counter.
func (b *batchBlock) unbatchLoop(kind string, fields blockFields, counterName string) *unbatchedWrite {
	startScope := b.newIterationScope(fields.Body, counterName)
	result, isBatch := b.runIteration(maps.Clone(startScope), fields.Body)
	if !isBatch || result.hasExit != (kind == "loop") {
		return nil
	}
	statement, err := parseStatement(result.writeSQL)
	if err != nil {
		return nil
	}
	node := cmp.Or(findCopiedWrite(statement), statement)
	if node.GetUpdateStmt() == nil && node.GetDeleteStmt() == nil {
		return nil
	}
	write := &unbatchedWrite{node: node, statement: statement, scope: result.writeScope}
	if counterName == "" {
		isBatch = b.removeLimit(write, kind, fields, result)
	} else {
		counter, isCounted := b.describeCounter(kind, fields, counterName, startScope, result)
		isBatch = isCounted && b.mergeRanges(write, counter)
	}
	if !isBatch {
		return nil
	}
	return write
}

func newBatchRestriction(format string, arguments ...any) error {
	return unsupported.New("Write the loop as one statement for all its rows.", "its batches can depend on each other: "+format, arguments...)
}

func (b *batchBlock) findTarget(relation *pg.RangeVar) *catalog.Table {
	return b.program.Catalog.FindTable(relation.Schemaname, relation.Relname)
}

// formatWithValues returns node with the values of its variables. Those of scope must be constants.
func (b *batchBlock) formatWithValues(node *pg.Node, scope linearScope) (string, error) {
	for _, name := range b.integerNames {
		value, isKnown := scope[name]
		b.values[name] = undefinedValue
		if isKnown && value.hasOnlyTerms() {
			b.values[name] = fmt.Sprintf("CAST('%d' AS pg_catalog.%s)", value[termConstant], b.integerTypes[name])
		}
	}
	b.values["found"] = undefinedValue
	sql, err := relational.DeparseStatement(node)
	if err != nil {
		return "", err
	}
	return b.substituteVariables(sql)
}

func (b *batchBlock) addUnbatchedWrite(ctx context.Context, write *unbatchedWrite) error {
	// The default of another variable cannot use an integer variable.
	for _, name := range b.integerNames {
		b.values[name] = undefinedValue
	}
	for _, datum := range b.otherDatums {
		err := b.declareVariable(ctx, datum)
		if err != nil {
			return err
		}
	}
	sql, err := b.formatWithValues(write.statement, write.scope)
	if err != nil {
		return err
	}
	bound, err := relational.Bind(ctx, b.connection, sql)
	if err != nil {
		return err
	}
	relation := getWriteTarget(write.node)
	target := b.findTarget(relation)
	earlierWriteCount := 0
	if b.findTable(target.OID) != nil {
		earlierWriteCount = len(b.findTable(target.OID).ownWrites) + len(b.findTable(target.OID).fragments)
	}
	if write.limitedQuery == nil && !b.hasOnlyBigintVariables {
		err = b.addOverflowGuard(ctx, target, write.keyMargin)
	}
	b.isInterleaved = true
	if err == nil {
		err = b.addDataStatement(ctx, sql)
	}
	if err == nil {
		err = b.checkBatchIndependence(ctx, write, bound, b.findTable(target.OID), earlierWriteCount)
	}
	if err != nil || write.limitedQuery == nil {
		return err
	}
	return b.addExhaustionGuard(ctx, write)
}

// addOverflowGuard declines a table whose keys would make an integer variable of the loop overflow.
func (b *batchBlock) addOverflowGuard(ctx context.Context, target *catalog.Table, keyMargin int64) error {
	if len(b.extremes) == 0 {
		return nil
	}
	sql := fmt.Sprintf(`SELECT FROM %s WHERE %s NOT BETWEEN %d AND %d`, target.QualifiedName, syntax.QuoteIdentifier(b.extremes[0].name), math.MinInt32+keyMargin, math.MaxInt32-keyMargin)
	return b.addGuard(ctx, guard{sql, newDeclination("a key of %s is too large for an integer variable of its loop", target.QualifiedName)})
}

// addExhaustionGuard enforces rule 1 for batches with LIMIT.
func (b *batchBlock) addExhaustionGuard(ctx context.Context, write *unbatchedWrite) error {
	remaining := &pg.SelectStmt{FromClause: write.limitedQuery.FromClause, WhereClause: write.limitedQuery.WhereClause}
	sql, err := b.formatWithValues(&pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: remaining}}, write.scope)
	if err != nil {
		return err
	}
	bound, err := relational.Bind(ctx, b.connection, sql)
	if err != nil {
		return err
	}
	traits, err := b.routines.InspectStatement(ctx, bound)
	if err != nil {
		return err
	}
	if traits.GeneratesValues {
		return newBatchRestriction("its condition generates values")
	}
	err = b.addGuard(ctx, guard{sql, newDeclination("a row still matches the condition of its loop after its batch")})
	if err != nil {
		return err
	}
	return b.checkFunctionTables()
}

// checkBatchIndependence enforces rules 1 to 4 for write, which has been added. written is its table, which had earlierWriteCount writes before.
func (b *batchBlock) checkBatchIndependence(ctx context.Context, write *unbatchedWrite, bound *relational.Bound, written *table, earlierWriteCount int) error {
	if written == nil || len(written.ownWrites)+len(written.fragments) != earlierWriteCount+1 || written.isAssigned(written.Key...) {
		return newBatchRestriction("it changes a key, or a trigger or a cascade writes its table")
	}
	if write.isOrdered && (b.UsesSequences || b.ReadsClock || slices.ContainsFunc(b.tables, func(t *table) bool { return len(t.generatedDefaults) > 0 })) {
		return newBatchRestriction("they generate identifiers or read the clock in their order")
	}
	// The tables of a function count too, because the planner can inline it.
	traits, err := b.routines.InspectStatement(ctx, bound)
	if err != nil {
		return err
	}
	// Names say nothing about the tables of a view, which this rejects.
	earlierReadCount := len(b.functionTableOIDs)
	_, err = b.listFunctionTables(ctx, traits.TableNames)
	if err != nil {
		return err
	}
	b.functionTableOIDs = b.functionTableOIDs[:earlierReadCount]
	archive, err := b.findArchive(write)
	if err != nil {
		return err
	}
	for _, other := range b.tables {
		isRead := slices.Contains(traits.TableNames, other.Name) || slices.ContainsFunc(bound.RelationOIDs, func(oid uint32) bool {
			return oid != written.OID && (archive == nil || oid != archive.OID) && b.program.Catalog.GetRoot(oid) == other.Table
		})
		if isRead && other.isWritten() {
			return newBatchRestriction("it reads %s, which the proposal writes", other.QualifiedName)
		}
		if other.isWritten() && slices.ContainsFunc(other.ForeignKeys, b.forbidsDelete) {
			return newBatchRestriction("rows of %s reference rows that it deletes", other.QualifiedName)
		}
	}
	var hasRestriction bool
	err = b.connection.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_catalog.pg_class WHERE oid = ANY ($1) AND relkind = 'v')
		OR EXISTS (SELECT FROM pg_catalog.pg_constraint WHERE coalesce(pg_catalog.pg_partition_root(conrelid), conrelid) = $2 AND condeferrable AND contype IN ('p', 'u', 'x'))`,
		bound.RelationOIDs, written.OID).Scan(&hasRestriction)
	if err == nil && hasRestriction {
		return newBatchRestriction("it reads a view, or %s has a deferrable unique constraint", written.QualifiedName)
	}
	return err
}

// forbidsDelete reports whether key is checked, without an action, for a table from which the plan deletes.
func (b *batchBlock) forbidsDelete(key catalog.ForeignKey) bool {
	root := b.program.Catalog.GetRoot(key.ReferencedOID)
	return (key.OnDelete == "a" || key.OnDelete == "r") && (root == nil || b.findTable(root.OID) != nil && b.findTable(root.OID).writes.Deletes)
}

func getWriteTarget(node *pg.Node) *pg.RangeVar {
	if node.GetUpdateStmt() != nil {
		return node.GetUpdateStmt().Relation
	}
	return node.GetDeleteStmt().Relation
}

// getWriteCondition returns the address of the WHERE clause of an UPDATE or a DELETE.
func getWriteCondition(node *pg.Node) **pg.Node {
	if node.GetUpdateStmt() != nil {
		return &node.GetUpdateStmt().WhereClause
	}
	return &node.GetDeleteStmt().WhereClause
}

// findPlainTarget returns the table of write, if that is a whole permanent table with a key whose name occurs nameCount times in write.
func (b *batchBlock) findPlainTarget(write *unbatchedWrite, nameCount int) *catalog.Table {
	relation := getWriteTarget(write.node)
	target := b.findTarget(relation)
	syntax.Walk(write.node, func(node any) bool {
		other, _ := node.(*pg.RangeVar)
		if other.GetRelname() == relation.Relname {
			nameCount--
		}
		return true
	})
	isHidden := slices.ContainsFunc(slices.Collect(maps.Values(b.locals)), func(local *table) bool { return local.Name == relation.Relname })
	if target == nil || isHidden || nameCount != 0 || !relation.Inh || target.OID != target.RootOID || len(target.Key) == 0 ||
		slices.ContainsFunc(b.integerNames, func(name string) bool { return target.FindColumn(name) >= 0 }) {
		return nil
	}
	return target
}
