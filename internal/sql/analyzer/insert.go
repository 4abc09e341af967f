package analyzer

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/base/sliceset"
	"github.com/pgland/pgland/internal/sql/footprint/filter"
)

func (a *analyzer) analyzeInsert(statement *pg.InsertStmt, env environment) *relation {
	accessCount := len(a.accesses)
	env = a.enterLevel(statement.WithClause, env)
	source := &relation{}
	if statement.SelectStmt != nil {
		source = a.analyzeStatement(statement.SelectStmt, env)
		source.markAll()
	}
	listedRowCount := len(statement.SelectStmt.GetSelectStmt().GetValuesLists())
	source.isShortList = statement.SelectStmt == nil || listedRowCount > 0 && listedRowCount <= maxShortListRows
	source.isRepeatable = a.isRepeatableSource(statement, env)
	sourceAccesses := a.accesses[accessCount:]
	target := a.openTarget(statement.Relation, env)
	env.scope.addItems(newItemScope(target))
	conflict := statement.OnConflictClause
	if target.base != nil {
		a.markInsertSource(statement, source, sourceAccesses, target.base.table)
		// A view's condition does not limit the rows that an insert can collide with.
		if target.base.conjuncts, target.base.kind = nil, accessNone; conflict != nil {
			target.base.kind = accessScan
		}
	}
	values := a.analyzeInsertedValues(target, statement.Cols, source, statement.Override, env)
	if conflict != nil {
		a.analyzeConflictClause(conflict, target, values, env)
	}
	env.site.addUpsertTests(statement)
	return a.analyzeReturning(statement.ReturningList, target, isNeverUnchanged, env)
}

// analyzeInsertedValues records an insert of source, and returns the values that
// are certain to reach each column of the table.
func (a *analyzer) analyzeInsertedValues(target *relation, names []*pg.Node, source *relation, override pg.OverridingKind, env environment) map[string]*column {
	a.readExpression(names, env)
	a.recordTemporaryInsert(target.temporaryName, names, source, env)
	if target.base == nil {
		return nil
	}
	table, values := target.base.table, map[string]*column{}
	listed := target.columns
	if len(names) > 0 {
		listed = nil
		for _, name := range names {
			listed = append(listed, target.getColumn(name.GetResTarget().Name))
		}
	}
	for index, current := range listed {
		switch {
		case !target.isWritable(current):
		case source.hasUnknownWidth || len(names) > 0 && len(names[index].GetResTarget().Indirection) > 0:
			values[current.attribute.Name] = &column{mayBeDefault: true}
		case index < len(source.columns):
			values[current.attribute.Name] = source.columns[index]
		}
	}
	insert := &write{operation: operationInsert, target: target.base, insertedValues: values, hasShortList: source.isShortList, hasRepeatableSource: source.isRepeatable}
	triggerColumns := a.listTriggerColumns(table, operationInsert)
	for _, name := range table.ListColumnNames() {
		current := table.Attributes[name]
		if values[name] == nil || values[name].isDefault || current.IsIdentity && override == pg.OverridingKind_OVERRIDING_USER_VALUE {
			values[name] = &column{mayBeDefault: true, isGenerated: current.IsIdentity || isGeneratorCall(current.defaultExpression)}
			insert.defaultColumns = append(insert.defaultColumns, name)
		}
		if values[name].mayBeDefault {
			env.site.addDefaultSequences(current)
		}
		if slices.Contains(triggerColumns, name) {
			values[name] = &column{}
		}
		if values[name].isGenerated {
			insert.generatedColumns = append(insert.generatedColumns, name)
		}
		insert.insertedRows = append(insert.insertedRows, newInsertedTerm(current, values[name]))
	}
	insert.defaultColumns = sliceset.Subtract(insert.defaultColumns, triggerColumns)
	a.addWrite(insert, env)
	return values
}

// newInsertedTerm describes one column of inserted rows, from literals only.
func newInsertedTerm(target *attribute, value *column) *term {
	inserted := newAssignedTerm(target, &column{literals: value.literals})
	if target.IsNotNull {
		return inserted
	}
	return combineTerms(filter.OperatorOr, inserted, newNullTerm(target, true))
}

func (a *analyzer) analyzeConflictClause(conflict *pg.OnConflictClause, target *relation, values map[string]*column, env environment) {
	a.hasUpsert = true
	env.isImplicit = true
	env.site.hasImplicitAccess = true
	excluded := &relation{name: "excluded", hasUnknownWidth: target.hasUnknownWidth}
	for _, current := range target.columns {
		if target.isWritable(current) {
			excluded.columns = append(excluded.columns, &column{name: current.name})
		}
	}
	if arbiter := target.base; arbiter != nil {
		arbiter.hasInexactCondition = true
		arbiter.isImplicit = true
		arbiter.isArbiter = true
		arbiter.isFirst = false
		arbiter.conjuncts = []*term{findCollidingRows(arbiter, conflict.Infer, target, values)}
	}
	env.scope.relations = append(env.scope.relations, excluded)
	a.readExpression(conflict.WhereClause, env)
	if conflict.Action == pg.OnConflictAction_ONCONFLICT_UPDATE {
		a.analyzeAssignments(target, conflict.TargetList, []*pg.Node{conflict.WhereClause}, env)
	}
}

// findCollidingRows returns the rows that ON CONFLICT can find.
func findCollidingRows(arbiter *access, infer *pg.InferClause, target *relation, values map[string]*column) *term {
	var inferred []string
	for _, element := range infer.GetIndexElems() {
		if current := target.findColumn(element.GetIndexElem().GetName()); current != nil && target.isWritable(current) {
			inferred = append(inferred, current.attribute.Name)
		}
	}
	anyIndex := combineTerms(filter.OperatorOr)
	for _, index := range arbiter.table.UniqueIndexes {
		isFresh := slices.ContainsFunc(index.Columns, func(name string) bool { return values[name].isGenerated })
		if !sliceset.ContainsAll(index.Columns, inferred) || isFresh && !index.HasCustomEquality {
			continue
		}
		rows := combineTerms(filter.OperatorAnd, &term{})
		for _, name := range index.Columns {
			if !index.HasCustomEquality {
				rows.operands = append(rows.operands, newAssignedTerm(arbiter.table.Attributes[name], values[name]))
			}
		}
		anyIndex.operands = append(anyIndex.operands, rows)
		arbiter.columns = sliceset.Add(arbiter.columns, slices.Concat(index.Columns, index.ExpressionColumns)...)
	}
	return anyIndex
}
