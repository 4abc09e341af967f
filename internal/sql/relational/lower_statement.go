package relational

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/pgland/pgland/internal/base/sliceset"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// A lowered statement reads all its input from a common table expression named
// sourceName, and has only the output values left to compute.
const (
	sourceName = "pgland_source"
	targetName = "pgland_target"
	writeName  = "pgland_write"
)

const severalValuesConstruct = "INSERT ... VALUES of several rows"

// statementPlan is one SELECT, INSERT, UPDATE, DELETE or MERGE.
type statementPlan struct {
	scope *scope
	// source has one row for each row that the statement returns or writes.
	source operator
	// keySource is the part of source whose key is the statement's.
	keySource operator
	// subqueries has those of the output values.
	subqueries layer
	// inputs lists the columns whose values decide what the statement does with a row of source.
	inputs []*column
	// outputs has the select list of a SELECT or an INSERT over inputs.
	outputs []expression
	// sql is the statement over sourceName. returningSQL is the same with a RETURNING clause.
	sql          expression
	returningSQL expression
	// target is the scan of the rows that an UPDATE, a DELETE or a MERGE writes.
	target      *scan
	isMerge     bool
	isWrite     bool
	isDivisible bool
	// An UPDATE or a DELETE with one more condition on targetAlias is prefix, that condition, and suffix.
	prefix      string
	suffix      string
	targetAlias string
}

// addOutput makes what value reads part of the source, and returns the value over the source.
func (p *statementPlan) addOutput(value expression) expression {
	for _, plan := range listPlans(value) {
		p.addTargetInputs(plan.getNode().outerColumns)
	}
	value = extractParts[*subquery](p.scope, &p.subqueries, value)
	p.inputs = unite(p.inputs, listReferences(value))
	return value
}

// addTargetInputs makes inputs of those of columns that belong to the target.
func (p *statementPlan) addTargetInputs(columns []*column) {
	isOfTarget := func(column *column) bool { return p.target != nil && slices.Contains(p.target.columns, column) }
	p.inputs = unite(p.inputs, filterSlice(columns, isOfTarget))
}

func (s *scope) lowerStatement(node *pg.Node) *statementPlan {
	node = proto.CloneOf(node)
	switch statement := syntax.Unwrap(node).(type) {
	case *pg.SelectStmt:
		return s.lowerSelectStatement(statement)
	case *pg.InsertStmt:
		return s.takeCommonTables(node).lowerInsert(node)
	case *pg.UpdateStmt:
		return s.takeCommonTables(node).lowerModification(node, statement.Relation, &statement.FromClause, &statement.WhereClause)
	case *pg.DeleteStmt:
		return s.takeCommonTables(node).lowerModification(node, statement.Relation, &statement.UsingClause, &statement.WhereClause)
	case *pg.MergeStmt:
		return s.takeCommonTables(node).lowerMerge(node)
	default:
		reject("this kind of statement")
		return nil
	}
}

// takeCommonTables removes the WITH clause from statement, and returns a scope that has it.
func (s *scope) takeCommonTables(statement *pg.Node) *scope {
	return s.addCommonTables(removeWithClause(statement))
}

func removeWithClause(statement *pg.Node) *pg.WithClause {
	owner, hasClause := syntax.Unwrap(statement).(interface {
		proto.Message
		GetWithClause() *pg.WithClause
	})
	if !hasClause {
		return nil
	}
	clause := owner.GetWithClause()
	message := owner.ProtoReflect()
	message.Clear(message.Descriptor().Fields().ByName("with_clause"))
	return clause
}

func (s *scope) lowerSelectStatement(statement *pg.SelectStmt) *statementPlan {
	query := s.lowerQuery(statement)
	plan := &statementPlan{scope: s, source: query.source}
	// A positive limit does not decide whether a check returns a row.
	if !s.lowerer.analysis.IsCheck || query.rowLimit == 0 {
		plan.source = query.applyLimit()
		query.limit = nil
	}
	parts := []any{"SELECT "}
	for index, value := range query.values {
		if index > 0 {
			parts = append(parts, ", ")
		}
		plan.outputs = append(plan.outputs, plan.addOutput(value))
		parts = append(parts, plan.outputs[index], " AS "+syntax.QuoteIdentifier(query.names[index]))
	}
	plan.keySource = plan.source
	plan.sql = slices.Concat(concatenate(parts...), expression{" FROM " + sourceName}, plan.addOutput(query.order), query.limit)
	plan.returningSQL = plan.sql
	plan.isDivisible = len(query.order) == 0 && !isOrdered(plan.source)
	return plan
}

// isOrdered reports whether the order of source's rows can follow from an ORDER BY.
func isOrdered(source operator) bool {
	hasOrder := false
	switch source := source.(type) {
	case *sort:
		hasOrder = len(source.order) > 0
	case *top:
		hasOrder = len(source.order) > 0
	case *stored:
		hasOrder = source.isOrdered
	case *aggregate:
		if len(source.groupColumns) == 0 {
			return false
		}
	}
	return hasOrder || slices.ContainsFunc(source.getNode().children, isOrdered)
}

func (s *scope) findWrittenTable(table *pg.RangeVar) *relation {
	described := s.lowerer.analysis.findRelation(table)
	if described == nil || described.HasRules {
		reject("a write to %s, which is a view or has rules", table.Relname)
	}
	return described
}

func (p *statementPlan) setWriteSQL(node *pg.Node, sql expression) {
	p.isWrite = true
	p.sql = sql
	p.returningSQL = sql
	write, _ := syntax.Unwrap(node).(interface{ GetReturningList() []*pg.Node })
	if len(write.GetReturningList()) == 0 {
		p.returningSQL = append(slices.Clip(sql), " RETURNING 1")
	}
}

func (s *scope) lowerInsert(node *pg.Node) *statementPlan {
	statement := node.GetInsertStmt()
	s.findWrittenTable(statement.Relation)
	query := statement.SelectStmt.GetSelectStmt()
	if query == nil || hasNode[*pg.SetToDefault](query) {
		reject("DEFAULT in an INSERT")
	}
	if len(query.ValuesLists) > 1 {
		reject(severalValuesConstruct)
	}
	if len(query.ValuesLists) == 1 {
		query.TargetList = mapSlice(query.ValuesLists[0].GetList().Items, func(value *pg.Node) *pg.Node { return pg.MakeResTargetNodeWithVal(value, 0) })
		query.ValuesLists = nil
	}
	plan := s.lowerSelectStatement(query)
	converter := &template{scope: s}
	statement.SelectStmt = wrapSelect(&pg.SelectStmt{WhereClause: converter.newParameter(plan.sql)})
	if hasNode[*pg.SubLink](statement) {
		reject("a subquery in ON CONFLICT or RETURNING")
	}
	sql := converter.split(DeparseStatement(node))
	prefix, _ := sql[0].(string)
	sql[0] = strings.TrimSuffix(prefix, "SELECT WHERE ")
	plan.setWriteSQL(node, sql)
	plan.isDivisible = plan.isDivisible && statement.OnConflictClause.GetAction() != pg.OnConflictAction_ONCONFLICT_UPDATE
	return plan
}

func hasNode[T any](tree any) bool {
	return syntax.Contains(tree, func(node any) bool {
		_, hasType := node.(T)
		return hasType
	})
}

// addTarget lowers the table that a statement writes, and renames it to targetName.
func (s *scope) addTarget(table *pg.RangeVar) *scan {
	described := s.findWrittenTable(table)
	// A condition on the key would make the policies for SELECT apply.
	if described.HasCommandPolicies {
		reject("a write to %s, whose policies differ between commands", table.Relname)
	}
	qualified := &pg.RangeVar{Schemaname: described.Schema, Relname: table.Relname, Inh: table.Inh}
	_, item := s.addItem(s.lowerTable(qualified), table.Alias, table.Relname)
	table.Alias = &pg.Alias{Aliasname: targetName}
	return item.scan
}

// readFromTarget makes value read the columns of target from the FROM item named alias.
func readFromTarget(target *scan, alias string, value expression) expression {
	return substituteAll(value, mapSlice(target.columns, func(column *column) definition {
		return definition{column: column, value: expression{syntax.QuoteIdentifier(alias) + "." + syntax.QuoteIdentifier(target.getColumnName(column))}}
	}))
}

// listLocators returns the columns that identify a row of the scan.
func (s *scan) listLocators() []*column {
	if s.input.relation.IsKeyUnique {
		return s.findColumns(s.input.relation.Key)
	}
	return s.findColumns(systemColumns)
}

// lowerModification lowers an UPDATE or a DELETE, given pointers to its clauses.
//
// A customer can update a target row after the source has been computed. PostgreSQL
// then evaluates the conditions and the output values on the newer version. So the
// statement repeats each condition that has no subquery, and the target's columns are
// inputs only where a subquery has used them.
func (s *scope) lowerModification(node *pg.Node, table *pg.RangeVar, fromClause *[]*pg.Node, whereClause **pg.Node) *statementPlan {
	target := s.addTarget(table)
	source := s.lowerFromClause(target, *fromClause)
	predicates := s.lowerCondition(*whereClause)
	plan := &statementPlan{scope: s, source: addFilters(source, predicates), keySource: target, target: target, isDivisible: true}
	converter := &template{scope: s}
	plan.lowerRowAssignments(converter, node.GetUpdateStmt().GetTargetList())

	// The reference to the source and CASE make this a join condition, whose selectivity
	// cannot mislead the planner into a nested loop over the source.
	locators := target.listLocators()
	condition := expression{"CASE WHEN " + locators[0].name + " IS DISTINCT FROM NULL"}
	for _, conjunct := range predicates {
		references := listReferences(conjunct.value)
		if conjunct.value.readsTables() {
			plan.addTargetInputs(references)
		} else if sliceset.ContainsAny(target.columns, references) {
			condition = append(condition, concatenate(" AND ", conjunct.value)...)
		}
	}
	condition = append(condition, " THEN true END")
	for _, locator := range locators {
		locator.locatesTarget = true
		condition = append(condition, " AND ", locator, " "+locator.dataType.getEquality()+" "+locator.name)
	}
	*fromClause = nil
	*whereClause = converter.newParameter(condition)
	plan.finishWrite(converter, node, func(source *pg.Node) { *fromClause = []*pg.Node{source} })
	return plan
}

// finishWrite lowers what remains of node, and calls setSource to add the source to it.
func (p *statementPlan) finishWrite(converter *template, node *pg.Node, setSource func(*pg.Node)) {
	// The source has a subquery's value for the old row, and RETURNING needs that for the new one.
	returningList := slices.Concat(node.GetUpdateStmt().GetReturningList(), node.GetMergeStmt().GetReturningList())
	if p.hasSubqueryOnTarget(returningList) {
		reject("a subquery in RETURNING that reads the updated row")
	}
	visitChildren(node.ProtoReflect(), converter.visit)
	setSource(pg.MakeSimpleRangeVarNode(sourceName, 0))
	p.setWriteSQL(node, p.addOutput(readFromTarget(p.target, targetName, converter.split(DeparseStatement(node)))))
}

// hasSubqueryOnTarget reports whether a subquery in nodes refers to a column of the target.
func (p *statementPlan) hasSubqueryOnTarget(nodes []*pg.Node) bool {
	isTargetReference := func(node any) bool {
		reference, isReference := node.(*pg.ColumnRef)
		return isReference && sliceset.ContainsAny(p.target.columns, listReferences(p.scope.findColumn(reference)))
	}
	return syntax.Contains(nodes, func(node any) bool { return isSubLink(node) && syntax.Contains(node, isTargetReference) })
}

// lowerRowAssignments replaces SET (a, b) = (subquery) by one assignment for each column.
func (p *statementPlan) lowerRowAssignments(converter *template, assignments []*pg.Node) {
	var values []expression
	for _, node := range assignments {
		assignment := node.GetResTarget().Val.GetMultiAssignRef()
		if assignment == nil {
			continue
		}
		if assignment.Colno == 1 {
			values = p.lowerAssignedRow(assignment.Source.GetSubLink().GetSubselect().GetSelectStmt())
		}
		node.GetResTarget().Val = converter.newParameter(values[assignment.Colno-1])
	}
}

func (p *statementPlan) lowerAssignedRow(query *pg.SelectStmt) []expression {
	row := p.scope.lowerRelation(query)
	plan := store(row.plan)
	return mapSlice(row.columns, func(column *column) expression { return newSubquery(scalarKeyword, plan, column) })
}

func (s *scope) lowerMerge(node *pg.Node) *statementPlan {
	statement := node.GetMergeStmt()
	if hasNode[*pg.SubLink](statement.JoinCondition) || hasNode[*pg.SubLink](statement.MergeWhenClauses) {
		reject("a subquery in the ON or WHEN clauses of MERGE")
	}
	rows, _ := s.lowerFromElement(statement.SourceRelation)
	target := s.addTarget(statement.Relation)
	if !target.input.relation.IsKeyUnique {
		reject("MERGE into a table without a key")
	}
	source := joinLeft(rows, target, s.lowerCondition(statement.JoinCondition))
	plan := &statementPlan{scope: s, source: source, keySource: rows, target: target, isMerge: true, inputs: target.listLocators()}
	for _, clause := range statement.MergeWhenClauses {
		action := clause.GetMergeWhenClause()
		if action.MatchKind == pg.MergeMatchKind_MERGE_WHEN_NOT_MATCHED_BY_SOURCE {
			reject("WHEN NOT MATCHED BY SOURCE")
		}
		// A row for which no action applies is not locked.
		plan.inputs = unite(plan.inputs, listReferences(listPredicateValues(s.lowerCondition(action.Condition))...))
	}
	plan.inputs = unite(plan.inputs, listReferences(source.listExpressions()...))
	statement.SourceRelation = nil
	plan.finishWrite(&template{scope: s}, node, func(source *pg.Node) { statement.SourceRelation = source })
	return plan
}

// splitAtCondition returns the text of an UPDATE or a DELETE before and after a
// further condition of its WHERE clause, and the name of its target there.
func splitAtCondition(node *pg.Node) (prefix, suffix, alias string) {
	node = proto.CloneOf(node)
	table := cmp.Or(node.GetUpdateStmt().GetRelation(), node.GetDeleteStmt().GetRelation())
	converter := &template{}
	condition := converter.newParameter(expression{setCall{}})
	original := cmp.Or(node.GetUpdateStmt().GetWhereClause(), node.GetDeleteStmt().GetWhereClause())
	if original != nil {
		condition = pg.MakeBoolExprNode(pg.BoolExprType_AND_EXPR, []*pg.Node{original, condition}, 0)
	}
	if node.GetUpdateStmt() != nil {
		node.GetUpdateStmt().WhereClause = condition
	} else {
		node.GetDeleteStmt().WhereClause = condition
	}
	sql := converter.split(DeparseStatement(node))
	index := slices.Index(sql, any(setCall{}))
	return sql[:index].format(nil), sql[index:].format(nil), cmp.Or(table.Alias.GetAliasname(), table.Relname)
}
