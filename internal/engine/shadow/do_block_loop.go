package shadow

// A FOR loop over a query is staged as one statement for each statement of its body and of the functions that it
// performs. A local table has one row for each iteration, with the values of its variables.
//
// That gives the loop's result if no iteration can observe another:
//
//  1. The body is straight-line code. It has no subquery, and no function or trigger in it reads a table,
//     except that a function which is staged as its query may read one that the loop does not write.
//  2. Each table has one write in the body. No trigger writes, and no constraint relates rows of two iterations.
//  3. An UPDATE selects its row by key. Guards require that each iteration finds a row, and that no two share one.
//  4. Only the defaults of inserted rows use sequences. They follow the loop's ORDER BY, and all of its updates.
//  5. A variable that the body assigns is read neither earlier in the body nor after the loop.
//
// journal/loops.md has the alternatives.

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/engine/shadow/routine"
	"github.com/pgland/pgland/internal/engine/shadow/unsupported"
	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// iterationAlias names loop.iterations in each generated statement.
const iterationAlias = "pgland_iteration"

// undefinedValue is the value, after a loop, of a variable that the loop assigns.
const undefinedValue = "pgland_undefined"

var errVariableAfterLoop = newLoopRestriction("assigns a variable that is read after it")

// loop stages one FOR loop of a DO block.
type loop struct {
	*doBlock
	// iterations has one row for each iteration. Each assignment replaces it by a table with further columns.
	iterations *table
	// orderClause is the loop's ORDER BY for iterations, or "".
	orderClause string
	// keyColumns are unique in iterations. They are nil before the first UPDATE.
	keyColumns []string
	// inserts are added after the last statement of the body.
	inserts       []*pg.InsertStmt
	writtenTables []*table
	callDepth     int
}

// loopScope has the variables of the DO block, or of one call of a function.
type loopScope struct {
	// values has an expression for each variable, by its name, "record.field", "function.parameter" or "$1".
	values map[string]string
	// typeNames has the type of each variable that can be assigned.
	typeNames map[string]string
	// readNames are the variables that the body has read before it has assigned them.
	readNames     []string
	assignedNames []string
}

func newLoopRestriction(format string, arguments ...any) error {
	return unsupported.New("Write the loop's work as plain statements, each for all its rows.", "its loop "+format, arguments...)
}

func formatIterationColumn(name string) string { return joinColumns(iterationAlias, []string{name}) }

// addLoop takes the fields of FOR ... IN query LOOP.
func (b *doBlock) addLoop(ctx context.Context, fields blockFields) error {
	if b.typeNames["found"] != "" {
		return newLoopRestriction("has a variable named found")
	}
	l := &loop{doBlock: b}
	scope := &loopScope{values: maps.Clone(b.values), typeNames: b.typeNames}
	err := l.addLoopQuery(ctx, scope, fields)
	earlierCallCount := len(l.inlinedFunctionOIDs)
	if err == nil {
		err = l.addBody(ctx, scope, fields.Body)
	}
	for index := 0; err == nil && index < len(l.inserts); index++ {
		err = l.addInsertOfIterations(ctx, l.inserts[index])
	}
	if err == nil {
		err = l.checkInlinedFunctions(ctx, l.inlinedFunctionOIDs[earlierCallCount:])
	}
	if err != nil {
		return err
	}
	for _, name := range scope.assignedNames {
		b.values[name] = undefinedValue
	}
	// Staging can evaluate an expression for a row that its iteration does not reach, so only the file's errors count.
	b.eagerSteps = addDistinct(b.eagerSteps, b.step)
	b.mirrorRestriction = "it has a loop"
	return l.checkIndependence()
}

// addLoopQuery fills l.iterations with the rows of the loop's query, and assigns the loop's variable in scope.
func (l *loop) addLoopQuery(ctx context.Context, scope *loopScope, fields blockFields) error {
	var expression blockNode
	encoded, err := json.Marshal(fields.Query)
	if err != nil || json.Unmarshal(encoded, &expression) != nil {
		return newLoopRestriction("has no query")
	}
	sql, err := l.substituteVariables(expression.getSQL())
	if err != nil {
		return err
	}
	var parts printer
	query := parts.parse("%s", sql).GetSelectStmt()
	if query == nil || !routine.IsPlainQuery(&pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: query}}) {
		return newLoopRestriction("has a query that writes or locks rows")
	}
	description, err := l.connection.PgConn().Prepare(ctx, "", sql, nil)
	if err != nil {
		return err
	}
	var fieldNames []string
	for _, field := range description.Fields {
		fieldNames = append(fieldNames, field.Name)
	}
	columnCount, err := l.extractOrder(query, fieldNames)
	if err != nil {
		return err
	}
	columnNames := listValueColumns(0, columnCount)
	l.iterations, err = l.addIntermediate(ctx, l.takeName(), fmt.Sprintf(`SELECT * FROM (%s) q (%s)`, parts.formatQuery(query), joinColumns("", columnNames)))
	if err != nil {
		return err
	}
	if l.orderClause == "" && (l.iterations.isOrdered || l.iterations.hasWindowOrder) {
		return newLoopRestriction("has a query whose order is not that of its own ORDER BY")
	}
	var values []string
	for _, name := range columnNames[:len(fieldNames)] {
		values = append(values, formatIterationColumn(name))
	}
	err = l.checkVariableTypes(ctx)
	kind, target := fields.Variable.split()
	if err != nil {
		return err
	}
	if kind != "rec" {
		return l.assignValues(ctx, scope, target.listFieldNames(), values)
	}
	for index, name := range slices.Backward(fieldNames) { // The first field with a name hides the others.
		scope.values[target.Name+"."+name] = values[index]
		scope.assignedNames = append(scope.assignedNames, target.Name+"."+name)
	}
	return nil
}

func (f blockFields) listFieldNames() (names []string) {
	for _, field := range f.Fields {
		names = append(names, field.Name)
	}
	return names
}

// listValueColumns returns the names of the columns of loop.iterations from startIndex to before endIndex.
func listValueColumns(startIndex, endIndex int) (names []string) {
	for index := startIndex; index < endIndex; index++ {
		names = append(names, fmt.Sprint("pgland_value_", index))
	}
	return names
}

// extractOrder sets l.orderClause, and adds to query the sort keys that are not among fieldNames. It returns the number of query's columns.
func (l *loop) extractOrder(query *pg.SelectStmt, fieldNames []string) (columnCount int, err error) {
	columnCount = len(fieldNames)
	sorted := &pg.SelectStmt{}
	for _, item := range query.SortClause {
		sort := item.GetSortBy()
		name := syntax.GetNames(sort.Node.GetColumnRef().GetFields())
		index := int(sort.Node.GetAConst().GetIval().GetIval()) - 1
		if len(sort.Node.GetColumnRef().GetFields()) == 1 && len(name) == 1 {
			index = slices.Index(fieldNames, name[0])
		}
		if index < 0 && len(query.TargetList) == 0 {
			return 0, newLoopRestriction("has a query that is sorted by an expression outside its select list")
		}
		if index < 0 {
			index = columnCount
			columnCount++
			query.TargetList = append(query.TargetList, pg.MakeResTargetNodeWithNameAndVal(listValueColumns(index, index+1)[0], sort.Node, 0))
		}
		sorted.SortClause = append(sorted.SortClause, &pg.Node{Node: &pg.Node_SortBy{SortBy: &pg.SortBy{
			Node: syntax.ParseExpression(formatIterationColumn(listValueColumns(index, index+1)[0])), SortbyDir: sort.SortbyDir, SortbyNulls: sort.SortbyNulls, UseOp: sort.UseOp,
		}}})
	}
	var parts printer
	l.orderClause = strings.TrimPrefix(parts.formatQuery(sorted), "SELECT")
	hasDistinctOn := len(query.DistinctClause) > 0 && query.DistinctClause[0].GetNode() != nil
	if query.LimitCount == nil && query.LimitOffset == nil && !hasDistinctOn {
		query.SortClause = nil
	}
	return columnCount, parts.err
}

// checkVariableTypes rejects the columns of l.iterations that PL/pgSQL does not treat as a table does.
func (l *loop) checkVariableTypes(ctx context.Context) error {
	var typeName string
	err := l.connection.QueryRow(ctx, `SELECT coalesce(min(pg_catalog.format_type(atttypid, atttypmod)), '')
		FROM pg_catalog.pg_attribute JOIN pg_catalog.pg_type t ON t.oid = atttypid
		WHERE attrelid = $1 AND attnum > 0 AND (typtype NOT IN ('b', 'e') OR attcollation NOT IN (0, 'pg_catalog.default'::pg_catalog.regcollation))`,
		l.iterations.OID).Scan(&typeName)
	if err == nil && typeName != "" {
		return newLoopRestriction("has a variable of type %s, which is a domain, a range or a row, or has its own collation", typeName)
	}
	return err
}

func (l *loop) addBody(ctx context.Context, scope *loopScope, statements []blockNode) error {
	for _, statement := range statements {
		kind, fields := statement.split()
		err := l.addBodyStatement(ctx, scope, kind, fields)
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *loop) addBodyStatement(ctx context.Context, scope *loopScope, kind string, fields blockFields) error {
	isFallible := func(parameter blockNode) bool { return !isInfallible(parameter.getSQL()) }
	switch {
	case kind == "execsql":
		return l.addWriteOfBody(ctx, scope, fields)
	case kind == "perform":
		return l.addCall(ctx, scope, fields.Expression.getSQL())
	case kind == "assign":
		names, expression, err := splitAssignment(fields.Expression.getSQL())
		if err != nil {
			return err
		}
		return l.assignExpression(ctx, scope, names, expression)
	case kind == "raise" && fields.Level < errorLevel && len(fields.Options) == 0 && !slices.ContainsFunc(fields.Parameters, isFallible):
		return nil
	case kind == "if" && len(fields.Then) > 0 && fields.Then[0].getFields().Level >= errorLevel && len(fields.ElseIfs)+len(fields.Else) == 0:
		condition, err := l.substituteExpression(ctx, scope, fields.Condition.getSQL())
		if err != nil {
			return err
		}
		return l.addGuard(ctx, guard{`SELECT ` + l.formatFrom() + ` WHERE ` + condition, newDeclination("its loop raises an error")})
	}
	return newLoopRestriction("has a statement other than UPDATE, INSERT, an assignment, PERFORM of a function, or an IF that raises an error")
}

func (l *loop) formatFrom() string {
	return `FROM ` + l.iterations.QualifiedName + ` ` + iterationAlias
}

// substituteNames replaces the variables in root. A name that also denotes a column of target, which may be nil, is a restriction.
func (s *loopScope) substituteNames(root *pg.Node, target *table, alias string) (err error) {
	if countNodes[*pg.SubLink](root)+countNodes[*pg.A_Star](root)+countNodes[*pg.CollateClause](root)+countNodes[*pg.CurrentOfExpr](root) > 0 {
		return newLoopRestriction("has a subquery, *, COLLATE or CURRENT OF in its body")
	}
	syntax.Replace(root, func(reference *pg.Node) *pg.Node {
		fields := syntax.GetNames(reference.GetColumnRef().GetFields())
		name := strings.Join(fields, ".")
		if reference.GetParamRef() != nil {
			fields = []string{fmt.Sprint("$", reference.GetParamRef().Number)}
			name = fields[0]
		}
		if s.values[name] == "" {
			return nil
		}
		if strings.Count(name, ".") != len(fields)-1 || (target != nil && (fields[0] == alias || target.FindColumn(name) >= 0)) {
			err = newLoopRestriction("has the name %s, which can denote a variable or a column", name)
		}
		if s.values[name] == undefinedValue {
			err = errVariableAfterLoop
		}
		if !slices.Contains(s.assignedNames, name) {
			s.readNames = append(s.readNames, name)
		}
		return syntax.ParseExpression(s.values[name])
	})
	return err
}

// substituteExpression returns the PL/pgSQL expression as one on l.iterations.
func (l *loop) substituteExpression(ctx context.Context, scope *loopScope, expression string) (string, error) {
	var parts printer
	node := parts.parse("SELECT (%s)", expression)
	err := cmp.Or(parts.err, scope.substituteNames(node, nil, ""))
	if err != nil {
		return "", err
	}
	value := parts.formatExpression(node.GetSelectStmt().TargetList[0].GetResTarget().Val)
	_, err = l.bindScalarStatement(ctx, `SELECT `+value+` `+l.formatFrom())
	return value, cmp.Or(parts.err, err)
}

// bindScalarStatement binds sql, and requires that its functions take and return one row and that its operators are built in.
func (l *loop) bindScalarStatement(ctx context.Context, sql string) (*relational.Bound, error) {
	bound, err := relational.Bind(ctx, l.connection, sql)
	if err != nil {
		return nil, err
	}
	for _, called := range bound.Functions {
		if called.Kind != "f" || called.ReturnsSet || (called.IsOperatorOrCast && !called.IsBuiltIn) {
			return nil, newLoopRestriction("calls %s, which is an aggregate, returns a set, or implements an operator or a cast", called.Name)
		}
	}
	return bound, nil
}

func (l *loop) assignExpression(ctx context.Context, scope *loopScope, names []string, expression string) error {
	value, err := l.substituteExpression(ctx, scope, expression)
	if err != nil {
		return err
	}
	return l.assignValues(ctx, scope, names, []string{value})
}

// assignValues sets the variables in names to values, which are expressions on l.iterations.
func (l *loop) assignValues(ctx context.Context, scope *loopScope, names, values []string) error {
	if len(names) != len(values) {
		return newLoopRestriction("assigns %d values to %d variables", len(values), len(names))
	}
	targets := append([]string{iterationAlias + ".*"}, values...)
	return l.assignColumns(ctx, scope, names, "", `SELECT `+strings.Join(targets, ", ")+` `+l.formatFrom())
}

// assignColumns replaces l.iterations by the rows of query, which follows the clause with. query returns the
// present columns, and then the value of each variable in names.
func (l *loop) assignColumns(ctx context.Context, scope *loopScope, names []string, with, query string) error {
	definitions := slices.Clone(l.iterations.definitions)
	for index, column := range listValueColumns(len(definitions), len(definitions)+len(names)) {
		name := names[index]
		if scope.typeNames[name] == "" || (l.callDepth == 0 && slices.Contains(scope.readNames, name)) {
			return newLoopRestriction("assigns %s, which is a record or keeps its value between iterations", name)
		}
		definitions = append(definitions, column+" "+scope.typeNames[name])
		scope.values[name] = formatIterationColumn(column)
		scope.assignedNames = append(scope.assignedNames, name)
	}
	var err error
	l.iterations, err = l.createIntermediate(ctx, l.takeName(), "("+strings.Join(definitions, ", ")+")")
	if err == nil {
		err = l.checkVariableTypes(ctx)
	}
	if err != nil {
		return err
	}
	return l.addDataStatement(ctx, with+` INSERT INTO `+l.iterations.QualifiedName+` `+query)
}

// checkInlinedFunctions enforces rule 1 for the functions with the given OIDs. Any relation with the name of one that they read counts.
func (l *loop) checkInlinedFunctions(ctx context.Context, oids []uint32) error {
	var names []string
	for _, oid := range oids {
		readNames, err := l.routines.ListReadTableNames(ctx, oid)
		if err != nil {
			return err
		}
		names = addDistinct(names, readNames...)
	}
	var writtenOIDs []uint32
	for _, written := range l.writtenTables {
		writtenOIDs = append(writtenOIDs, written.OID)
	}
	var name string
	err := l.connection.QueryRow(ctx, `SELECT coalesce(min(relname::text), '') FROM pg_catalog.pg_class
		WHERE relname = ANY ($1::text[]::name[]) AND (relkind = 'v' OR coalesce(pg_catalog.pg_partition_root(oid), oid) = ANY ($2::oid[]))`, names, writtenOIDs).Scan(&name)
	if err == nil && name != "" {
		return newLoopRestriction("calls a function that reads %s, which is a view or a table that the loop writes", name)
	}
	return err
}

// checkIndependence enforces rules 1, 2 and 4 for what the statements of the body set off.
func (l *loop) checkIndependence() error {
	if len(l.TableNames) > 0 || l.ReadsClock || l.stepTraits.UsesSequences {
		return newLoopRestriction("or an earlier statement calls a function that reads a table, a clock or a sequence")
	}
	for _, written := range l.writtenTables {
		for _, key := range written.facts.ForeignKeys {
			if slices.ContainsFunc(l.writtenTables, func(parent *table) bool { return parent.OID == key.ParentOID && len(parent.fragments) > 0 }) &&
				slices.ContainsFunc(l.writtenTables, func(child *table) bool { return child.OID == key.ChildOID }) {
				return newLoopRestriction("inserts rows that its other rows can reference")
			}
		}
	}
	return nil
}
