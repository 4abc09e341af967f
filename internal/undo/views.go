package undo

// This file follows the SQL of triggers into views.

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/proposal/syntax"
	"github.com/pgland/pgland/internal/rowlog"
)

const viewDefinitionsQuery = `SELECT pgland.escape_text(json_object_agg(name, ARRAY(
	SELECT pg_get_viewdef(c.oid) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
	WHERE relname = name AND relkind = 'v' AND pgland.is_user_schema(nspname)))::text)::json FROM unnest($1::text[]) name`

// loadViewQueries sets s.viewQueries. pg_get_viewdef locks the tables of its view, so
// only the views that the triggers of the tables with tableOIDs can read are loaded.
func (s *Schema) loadViewQueries(ctx context.Context, querier catalog.Querier, triggers []trigger, tableOIDs []uint32) error {
	var statements []*pg.Node
	for _, current := range triggers {
		if slices.Contains(tableOIDs, current.TableOID) {
			statements = append(statements, current.parseCondition())
			statements = append(statements, listStatements(s.getBody(current.FunctionOID))...)
		}
	}
	for {
		names, _ := s.listReachedRelations(statements)
		names = slices.DeleteFunc(names, func(name string) bool { return s.viewQueries[name] != nil || !slices.Contains(s.viewNames, name) })
		if len(names) == 0 {
			return nil
		}
		var definitions map[string][]string
		if err := querier.QueryRow(ctx, viewDefinitionsQuery, names).Scan(&definitions); err != nil {
			return fmt.Errorf("read the definitions of the views %q: %w", names, err)
		}
		for _, name := range names {
			s.viewQueries[name] = parseQueries(definitions[name])
		}
	}
}

// parseQueries returns an empty slice other than nil if one of definitions cannot be parsed.
func parseQueries(definitions []string) []*pg.Node {
	queries := []*pg.Node{}
	for _, definition := range definitions {
		statements, err := syntax.Parse(definition)
		if err != nil || len(statements) != 1 {
			return []*pg.Node{}
		}
		queries = append(queries, statements[0].Node)
	}
	return queries
}

// getBody returns the same tree for each call with oid, or nil if the function's body is not visible.
func (s *Schema) getBody(oid uint32) *syntax.Procedure {
	if _, isParsed := s.bodies[oid]; !isParsed {
		s.bodies[oid] = s.functions[oid].parseBody()
	}
	return s.bodies[oid]
}

func listStatements(body *syntax.Procedure) (statements []*pg.Node) {
	if body != nil {
		for _, fragment := range body.Fragments {
			statements = append(statements, fragment.Node)
		}
	}
	return statements
}

// parseCondition returns the trigger's WHEN clause, or nil.
func (t trigger) parseCondition() *pg.Node {
	statements, err := syntax.Parse(t.ConditionalDefinition)
	if err != nil || len(statements) == 0 {
		return nil
	}
	return statements[0].Node.GetCreateTrigStmt().GetWhenClause()
}

// walkReachedNodes calls visit for each node of statements, and of the views and functions that they use at any depth.
func (s *Schema) walkReachedNodes(statements []*pg.Node, visit func(node any)) (hasHiddenSQL bool) {
	isVisited := map[*pg.Node]bool{}
	for pending := slices.Clone(statements); len(pending) > 0; pending = pending[1:] {
		if isVisited[pending[0]] {
			continue
		}
		isVisited[pending[0]] = true
		syntax.Walk(pending[0], func(node any) bool {
			visit(node)
			if relation, isRelation := node.(*pg.RangeVar); isRelation && slices.Contains(s.viewNames, relation.Relname) {
				hasHiddenSQL = hasHiddenSQL || len(s.viewQueries[relation.Relname]) == 0
				pending = append(pending, s.viewQueries[relation.Relname]...)
			}
			for _, oid := range s.listCallees(node) {
				body := s.getBody(oid)
				hasHiddenSQL = hasHiddenSQL || body == nil || body.HasDynamicSQL
				pending = append(pending, listStatements(body)...)
			}
			return true
		})
	}
	return hasHiddenSQL
}

// listCallees returns the OIDs of the user's functions that node can call, if it is a function call.
func (s *Schema) listCallees(node any) []uint32 {
	call, isCall := node.(*pg.FuncCall)
	if !isCall {
		return nil
	}
	_, name := syntax.SplitName(call.Funcname)
	return s.functionOIDs[name]
}

// listReachedRelations returns the names of the relations that walkReachedNodes finds.
func (s *Schema) listReachedRelations(statements []*pg.Node) (names []string, hasHiddenSQL bool) {
	isReached := map[string]bool{}
	hasHiddenSQL = s.walkReachedNodes(statements, func(node any) {
		if relation, isRelation := node.(*pg.RangeVar); isRelation {
			isReached[relation.Relname] = true
		}
	})
	return slices.Sorted(maps.Keys(isReached)), hasHiddenSQL
}

// canViewRead reports whether the view viewName can read rows of the table tableName.
func (s *Schema) canViewRead(viewName, tableName string) bool {
	names, hasHiddenSQL := s.listReachedRelations([]*pg.Node{pg.MakeSimpleRangeVarNode(viewName, 0)})
	return hasHiddenSQL || slices.ContainsFunc(s.listOverlappingTables(tableName), func(name string) bool { return slices.Contains(names, name) })
}

// listOverlappingTables returns tableName, and the names of its partitions, inheritance children and ancestors.
func (s *Schema) listOverlappingTables(tableName string) []string {
	isLeaf := map[*catalog.Table]bool{}
	for _, member := range s.catalog.Tables {
		if member.Name == tableName {
			for _, leaf := range s.catalog.ListLeaves(member.OID) {
				isLeaf[leaf] = true
			}
		}
	}
	names := []string{tableName}
	for _, member := range s.catalog.Tables {
		if slices.ContainsFunc(s.catalog.ListLeaves(member.OID), func(leaf *catalog.Table) bool { return isLeaf[leaf] }) {
			names = append(names, member.Name)
		}
	}
	return names
}

// getOutputName returns the name of target, which is an element of a view's select list.
func getOutputName(target *pg.Node) string {
	_, column := syntax.SplitName(target.GetResTarget().GetVal().GetColumnRef().GetFields())
	return cmp.Or(target.GetResTarget().GetName(), column)
}

// listRelationColumns returns columns of the table or the view with name, or nil if there are several such relations.
func (s *Schema) listRelationColumns(name string) (columns []string) {
	tables := s.listTablesByName(name)
	if len(tables) == 1 && !slices.Contains(s.viewNames, name) {
		return tables[0].ListColumnNames()
	}
	if len(tables) == 0 && len(s.viewQueries[name]) == 1 {
		for _, target := range s.viewQueries[name][0].GetSelectStmt().GetTargetList() {
			columns = append(columns, getOutputName(target))
		}
	}
	return columns
}

// searchView reports whether the rows of the view viewName, or its columns in isUsed, depend on the column. "*" stands for all columns.
func (d dependencySearch) searchView(viewName string, isUsed map[string]bool) bool {
	if slices.Contains(d.enclosingViews, viewName) || len(d.schema.viewQueries[viewName]) == 0 ||
		slices.ContainsFunc(d.writtenTables, func(name string) bool { return d.schema.canViewRead(viewName, name) }) {
		return true
	}
	d.enclosingViews = append(slices.Clone(d.enclosingViews), viewName)
	return slices.ContainsFunc(d.schema.viewQueries[viewName], func(query *pg.Node) bool {
		isIgnored := map[any]bool{}
		for _, node := range d.listScalarTargets(query.GetSelectStmt()) {
			name := getOutputName(node)
			isIgnored[node.GetResTarget()] = name != "" && !isUsed[name] && !isUsed["*"]
		}
		return d.searchExpression(query, false, isIgnored)
	})
}

// canDeriveThroughView reports whether current, a trigger of source, can assign column of target through a view, other than as a stamp or an unlimited counter.
func (s *Schema) canDeriveThroughView(current trigger, source, target *table, column string) bool {
	writes := s.getFunctionWrites(current.FunctionOID)
	for name, kind := range writes.assignments {
		if !slices.Contains(s.viewNames, name.table) || !s.canViewUpdate(name, target.Name, column) {
			continue
		}
		// markLimitedIncrements has searched only for reads of the view's own column.
		canHaveLimit := s.readsTable(writes, target) || s.readsTable(writes, source) || writes.flow.hasExceptionHandler ||
			current.ConditionalDefinition != "" || len(target.dependentColumns[column]) > 0 || s.canViewTest(name.table, column) ||
			s.canReadChainedValue(current.FunctionOID, target, column)
		isCounter := slices.ContainsFunc(writes.increments, func(other increment) bool { return name == columnName{other.relation.Relname, other.column} })
		isDate := writes.storesSessionValue[name] && target.Columns[target.FindColumn(column)].TypeOID == pgtype.DateOID
		if kind > assignmentIncrement || isDate || isCounter && canHaveLimit {
			return true
		}
	}
	return false
}

// canViewUpdate reports whether assigned, which is a column of a view, can be column of the table tableName.
func (s *Schema) canViewUpdate(assigned columnName, tableName, column string) bool {
	columns, isTableReached := []string{assigned.column}, false
	tableNames := s.listOverlappingTables(tableName)
	s.walkReachedNodes([]*pg.Node{pg.MakeSimpleRangeVarNode(assigned.table, 0)}, func(node any) {
		switch node := node.(type) {
		case *pg.RangeVar:
			isTableReached = isTableReached || slices.Contains(tableNames, node.Relname)
		case *pg.ResTarget: // An outer view is visited before those that it reads.
			if _, name := syntax.SplitName(node.Val.GetColumnRef().GetFields()); name != "" && slices.Contains(columns, node.Name) {
				columns = append(columns, name)
			}
		}
	})
	return isTableReached && slices.Contains(columns, column) || len(s.viewQueries[assigned.table]) == 0
}

// canViewTest reports whether the view viewName can use column other than as an output column of the same name.
func (s *Schema) canViewTest(viewName, column string) (canTest bool) {
	isOutput := map[*pg.ColumnRef]bool{}
	hasHiddenSQL := s.walkReachedNodes([]*pg.Node{pg.MakeSimpleRangeVarNode(viewName, 0)}, func(node any) {
		switch node := node.(type) {
		case *pg.ResTarget:
			isOutput[node.Val.GetColumnRef()] = node.Name == ""
		case *pg.ColumnRef:
			_, name := syntax.SplitName(node.Fields)
			canTest = canTest || !isOutput[node] && (name == column || name == "*")
		case *pg.SubLink:
			canTest = true
		case *pg.FuncCall:
			canTest = canTest || len(s.listCallees(node)) > 0
		}
	})
	return canTest || hasHiddenSQL
}

// addFilteredStampDerivation makes column of target derived if a trigger of sources stamps it under a condition, or through a view, that tests it.
// A later write can then leave the stamp unchanged. An existing derivation is only restricted further.
func (s *Schema) addFilteredStampDerivation(target *table, column string, sources []*table) {
	found, isDerived := target.derivations[column]
	if !isDerived {
		found = derivation{isCumulative: true, isInferred: true}
	} else if found.sourceKeys == nil {
		return
	}
	for _, source := range sources {
		if !slices.ContainsFunc(source.triggers, func(current trigger) bool { return s.hasFilteredStamp(current, source, target, column) }) {
			continue
		}
		for _, key := range source.foreignKeys {
			if key.parent == target && !slices.Contains(found.sourceKeys, key) {
				found.sourceKeys = append(found.sourceKeys, key)
			}
		}
		target.derivations[column] = found
	}
}

func (s *Schema) hasFilteredStamp(current trigger, source, target *table, column string) bool {
	for name, isStamped := range s.getFunctionWrites(current.FunctionOID).storesSessionValue {
		if isStamped && slices.Contains(s.viewNames, name.table) && s.canViewUpdate(name, target.Name, column) &&
			s.canViewEvaluateColumns(name.table, append([]string{column}, target.dependentColumns[column]...)) {
			return true
		}
	}
	return slices.ContainsFunc(s.getFunctionWrites(current.FunctionOID).stamps, func(stamp assignmentTarget) bool {
		name := columnName{stamp.relation.Relname, stamp.column}
		isAssigned := name == columnName{target.Name, column} || slices.Contains(s.viewNames, name.table) && s.canViewUpdate(name, target.Name, column)
		return isAssigned && s.canSkipStamp(current, stamp, source, target, column)
	})
}

// canSkipStamp reports whether the present value of column of target, or the other rows of source, can decide whether the trigger current runs stamp.
func (s *Schema) canSkipStamp(current trigger, stamp assignmentTarget, source, target *table, column string) bool {
	search := dependencySearch{
		schema: s, increment: increment{assignmentTarget: stamp}, isStamp: true, isVisited: map[searchKey]bool{},
		columns:           mergeColumns([]string{column}, append([]string{stamp.column}, target.dependentColumns[column]...)),
		tableNames:        s.listOverlappingTables(target.Name),
		triggerConditions: []*pg.Node{current.parseCondition()},
	}
	if source != target {
		search.writtenTables, search.limitingTables = []string{source.Name}, []string{source.Name}
	}
	for _, fragment := range stamp.flow.fragments {
		if syntax.Contains(fragment.Node, func(node any) bool { return node == any(stamp.relation) }) {
			search.statement = fragment
		}
	}
	return search.hasLimit()
}

// canViewEvaluateColumns reports whether the view viewName can use one of columns, or an alias of one, other than as an output column.
func (s *Schema) canViewEvaluateColumns(viewName string, columns []string) bool {
	isOutput, isEvaluated, aliases := map[*pg.ColumnRef]bool{}, map[string]bool{}, map[string][]string{}
	hasHiddenSQL := s.walkReachedNodes([]*pg.Node{pg.MakeSimpleRangeVarNode(viewName, 0)}, func(node any) {
		switch node := node.(type) {
		case *pg.RangeVar: // A view's name is visited before its query.
			isEvaluated["*"] = isEvaluated["*"] || node.Alias.GetColnames() != nil
			for _, query := range s.viewQueries[node.Relname] {
				for _, target := range query.GetSelectStmt().GetTargetList() {
					reference := target.GetResTarget().GetVal().GetColumnRef()
					_, name := syntax.SplitName(reference.GetFields())
					isOutput[reference], aliases[name] = true, append(aliases[name], getOutputName(target))
				}
			}
		case *pg.ColumnRef:
			_, name := syntax.SplitName(node.Fields)
			isEvaluated[name] = isEvaluated[name] || !isOutput[node]
		}
	})
	for pending := slices.Clone(columns); len(pending) > 0; pending = pending[1:] {
		if isEvaluated[pending[0]] {
			return true
		}
		pending = append(pending, aliases[pending[0]]...)
		delete(aliases, pending[0])
	}
	return hasHiddenSQL || isEvaluated["*"]
}

// canViewWrite reports whether name is that of a view through which a statement can write target.
func (s *Schema) canViewWrite(name string, target *table) bool {
	return slices.Contains(s.viewNames, name) && s.canViewUpdate(columnName{name, "*"}, target.Name, "*")
}

// canShareRowThroughView reports whether writes, of a trigger of source, can insert a row of target on demand, if each view counts as its tables.
func (s *Schema) canShareRowThroughView(writes *functionWrites, source, target *table, sourceWrites []rowlog.Write) bool {
	hasView := func(isWritten map[string]bool) bool {
		return slices.ContainsFunc(s.viewNames, func(name string) bool { return isWritten[name] && s.canViewWrite(name, target) })
	}
	isConditional := s.readsTable(writes, target) || s.readsTable(writes, source)
	for name := range writes.assignments {
		isConditional = isConditional || name.table == target.Name || s.canViewWrite(name.table, target)
	}
	return hasView(writes.upserted) ||
		isConditional && (hasView(writes.inserted) || writes.inserted[target.Name] && !s.insertsOwnRow(writes, source, target, sourceWrites))
}

// hasCounterThroughView reports whether writes increments or stamps a column of target through a view. Columns in target.derivations do not count.
func (s *Schema) hasCounterThroughView(writes *functionWrites, target *table) bool {
	for name, kind := range writes.assignments {
		if kind <= assignmentIncrement && len(s.viewQueries[name.table]) > 0 && slices.ContainsFunc(target.storedColumns, func(column string) bool {
			_, isDerived := target.derivations[column]
			return !isDerived && s.canViewUpdate(name, target.Name, column)
		}) {
			return true
		}
	}
	return false
}
