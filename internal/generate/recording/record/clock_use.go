package record

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// clockUse is what a statement can do with the clock on any data, including its functions, views, triggers and defaults.
// It identifies objects by their unqualified names, so it can include too much.
type clockUse struct {
	schema     *Schema
	readsClock bool
	stores     map[clockStore]bool
	// reads omits the plain columns of the statement's own result, which the file asserts.
	reads                           map[columnRead]bool
	readRelations, writtenRelations map[string]bool
	mayTruncate                     bool
	usesOrder                       bool
	// clockVariables has the function and the name of each variable that is assigned the clock.
	clockVariables map[[2]string]bool
	// rowNames has the relations, aliases and variables whose name can denote a whole row.
	rowNames map[string]bool
	// suppliedColumns get a value other than the clock from a SET clause or from VALUES.
	suppliedColumns map[storedTime]bool
	// A whole row is only passed on if its reference is in copiedReferences, and not in comparedReferences.
	copiedReferences, comparedReferences map[*pg.ColumnRef]bool
	// modificationTimes has the result of listModificationTimes for each trigger function.
	modificationTimes map[string][]string
	isVisited         map[clockVisit]bool
}

// clockVisit identifies the visit of a function or a relation.
type clockVisit struct {
	name  string
	event int32
	scope clockScope
}

// The values of clockVisit.event. Those of writes are the bits of CreateTrigStmt.Events.
const (
	eventCall     = 0
	eventRead     = 1
	eventInsert   = 1 << 2
	eventDelete   = 1 << 3
	eventUpdate   = 1 << 4
	eventTruncate = 1 << 5
)

func (s *Schema) findClockUse(entry *Entry) *clockUse {
	return s.findClockUseOfTree(entry, parseEntry(entry))
}

// findClockUseOfTree modifies root, which is the tree of entry.
func (s *Schema) findClockUseOfTree(entry *Entry, root *pg.Node) *clockUse {
	use := &clockUse{
		schema: s, stores: map[clockStore]bool{}, reads: map[columnRead]bool{}, isVisited: map[clockVisit]bool{},
		readRelations: map[string]bool{}, writtenRelations: map[string]bool{}, clockVariables: map[[2]string]bool{},
		rowNames: map[string]bool{}, modificationTimes: map[string][]string{},
		suppliedColumns: map[storedTime]bool{}, copiedReferences: map[*pg.ColumnRef]bool{}, comparedReferences: map[*pg.ColumnRef]bool{},
	}
	if query := root.GetSelectStmt(); query != nil && !usesSelectList(query) {
		query.TargetList = removePlainColumns(query.TargetList)
	}
	if insert := root.GetInsertStmt(); insert != nil {
		insert.ReturningList = removePlainColumns(insert.ReturningList)
	}
	if update := root.GetUpdateStmt(); update != nil {
		update.ReturningList = removePlainColumns(update.ReturningList)
	}
	if definition := root.GetCreateFunctionStmt(); definition != nil {
		_, name := syntax.SplitName(definition.Funcname)
		s.code[codeKey{codeFunction, name}] = append(s.code[codeKey{codeFunction, name}], storedCode{sql: entry.SQL})
		return use
	}
	use.addTree(root, clockScope{})
	use.addIndirectCalls(nil) // Any statement can apply a cast that it does not name.
	return use
}

// usesSelectList reports whether query uses its output columns without naming their sources, as ORDER BY 1 and DISTINCT do.
func usesSelectList(query *pg.SelectStmt) bool {
	return query.IntoClause != nil || query.DistinctClause != nil || query.GroupClause != nil || slices.ContainsFunc(query.SortClause, func(node *pg.Node) bool {
		reference := node.GetSortBy().Node.GetColumnRef()
		_, name := syntax.SplitName(reference.GetFields())
		return node.GetSortBy().Node.GetAConst() != nil ||
			len(reference.GetFields()) == 1 && slices.ContainsFunc(query.TargetList, func(target *pg.Node) bool { return target.GetResTarget().Name == name })
	})
}

func removePlainColumns(targets []*pg.Node) []*pg.Node {
	return slices.DeleteFunc(targets, func(target *pg.Node) bool { return target.GetResTarget().Val.GetColumnRef() != nil })
}

// addUnknownCode is for code that can read and write everything.
func (u *clockUse) addUnknownCode() {
	u.addClockReading(clockScope{})
	u.readRelations[anyName] = true
	u.reads[columnRead{column: anyName}] = true
	u.writtenRelations[anyName] = true
	u.mayTruncate = true
	u.usesOrder = true
}

func (u *clockUse) listFamily(relation string) []string {
	return slices.Concat(u.schema.listRelatives(relation, codeChild), u.schema.listRelatives(relation, codeParent))
}

// markVisit reports whether visit is the first of its kind.
func (u *clockUse) markVisit(visit clockVisit) bool {
	isFirst := !u.isVisited[visit]
	u.isVisited[visit] = true
	return isFirst
}

// addTree modifies root.
func (u *clockUse) addTree(root any, scope clockScope) {
	syntax.Walk(root, func(node any) bool {
		u.usesOrder = u.usesOrder || usesOrder(node, scope.function == "")
		return !u.addExpression(node, scope) && !u.addStatement(node, scope)
	})
}

// addStatement reports whether it has added the descendants of node. Otherwise it removes those that it has added.
func (u *clockUse) addStatement(node any, scope clockScope) bool {
	switch node := node.(type) {
	case *pg.SelectStmt:
		if comparesRows(node) {
			u.markComparedReferences(node)
		}
		u.addTree(node.WhereClause, scope.asCondition())
		node.WhereClause = nil
	case *pg.InsertStmt:
		u.addInsert(node, scope)
		return true
	case *pg.UpdateStmt:
		u.addWrite(node.Relation.Relname, eventUpdate)
		u.addAssignments(node.Relation.Relname, node.TargetList, scope)
		u.addTree(node.WhereClause, scope.asCondition())
		node.TargetList = nil
		node.WhereClause = nil
	case *pg.DeleteStmt:
		u.addWrite(node.Relation.Relname, eventDelete)
		u.addTree(node.WhereClause, scope.asCondition())
		node.WhereClause = nil
	case *pg.DoStmt:
		body, _ := syntax.GetDoBlock(node)
		procedure, err := syntax.ParseDoBlock(body)
		u.addProcedure(procedure, err, clockScope{})
	default:
		u.addOtherWrite(node)
	}
	return false
}

func (u *clockUse) addOtherWrite(node any) {
	switch node := node.(type) {
	case *pg.MergeStmt:
		u.addWrite(node.Relation.Relname, eventInsert|eventUpdate|eventDelete)
		u.addDefaults(node.Relation.Relname, nil)
	case *pg.CopyStmt:
		u.addWrite(node.Relation.GetRelname(), eventInsert)
		u.addDefaults(node.Relation.GetRelname(), nil)
	case *pg.TruncateStmt:
		u.mayTruncate = true
		for _, relation := range node.Relations {
			u.addWrite(relation.GetRangeVar().Relname, eventTruncate)
		}
	case *pg.IntoClause:
		u.writtenRelations[node.Rel.Relname] = true
	case *pg.CreateStmt:
		u.writtenRelations[node.Relation.Relname] = true
	}
}

func isDefaultKeyword(node any) bool {
	_, isDefault := node.(*pg.SetToDefault)
	return isDefault
}

func (u *clockUse) addInsert(insert *pg.InsertStmt, scope clockScope) {
	relation := insert.Relation.Relname
	u.addWrite(relation, eventInsert)
	supplied := []string{}
	for _, column := range insert.Cols {
		if !syntax.Contains(insert.SelectStmt, isDefaultKeyword) {
			supplied = append(supplied, column.GetResTarget().Name)
		}
	}
	u.addDefaults(relation, supplied)
	columns := u.schema.listInsertedColumns(insert)
	rows := listValuesRows(insert)
	for _, row := range rows {
		for index, value := range row.GetList().Items {
			target := storedTime{relation, anyName}
			if index < len(columns) && columns[index] != nil {
				target.column = columns[index].name
			}
			u.addValue(value, scope.withTarget(target))
		}
	}
	if rows == nil {
		u.markOutputCopies(insert.SelectStmt.GetSelectStmt())
		u.addTree(insert.SelectStmt, scope.withTarget(storedTime{relation, anyName}))
	}
	if insert.OnConflictClause != nil {
		u.addConflictClause(relation, insert.OnConflictClause, scope)
	}
	if len(insert.ReturningList) > 0 {
		u.readRelations[relation] = true
	}
	u.addTree(insert.WithClause.GetCtes(), scope.withTarget(storedTime{}))
	u.addTree(insert.ReturningList, scope.withTarget(storedTime{}))
}

func (u *clockUse) addConflictClause(relation string, conflict *pg.OnConflictClause, scope clockScope) {
	u.addRead(relation, scope.asCondition())
	for _, column := range u.schema.code[codeKey{codeUniqueColumn, relation}] {
		u.reads[columnRead{relation: relation, column: column.name, isCondition: true}] = true
	}
	if conflict.TargetList != nil {
		u.addWrite(relation, eventUpdate)
	}
	// EXCLUDED is a row of relation, whatever trigger encloses the statement.
	syntax.Walk(conflict, func(node any) bool {
		if reference, isReference := node.(*pg.ColumnRef); isReference && len(reference.Fields) == 2 && reference.Fields[0].GetString_().GetSval() == "excluded" {
			reference.Fields = reference.Fields[1:]
		}
		return true
	})
	u.addAssignments(relation, conflict.TargetList, scope)
	u.addTree(conflict.WhereClause, scope.asCondition())
}

func (u *clockUse) addAssignments(relation string, targets []*pg.Node, scope clockScope) {
	for _, node := range targets {
		if syntax.Contains(node, isDefaultKeyword) {
			u.addDefaults(relation, nil)
		}
		u.addValue(node.GetResTarget().Val, scope.withTarget(storedTime{relation, node.GetResTarget().Name}))
	}
}

// addDefaults adds those of the columns of relation that are not in supplied, which is nil unless the statement is an INSERT.
func (u *clockUse) addDefaults(relation string, supplied []string) {
	for _, code := range u.schema.code[codeKey{codeDefault, relation}] {
		if !slices.Contains(supplied, code.name) {
			u.addTree(parseStatement(code.sql), clockScope{target: storedTime{relation, code.name}, isInsertDefault: supplied != nil})
		}
	}
}

func (u *clockUse) addRead(relation string, scope clockScope) {
	u.readRelations[relation] = true
	scope = clockScope{target: scope.target, isCondition: scope.isCondition}
	if u.markVisit(clockVisit{relation, eventRead, scope}) {
		for _, code := range slices.Concat(u.schema.code[codeKey{codeView, relation}], u.schema.code[codeKey{codePolicy, relation}]) {
			u.addTree(parseStatement(code.sql), scope)
		}
	}
}

func (u *clockUse) addWrite(relation string, events int32) {
	if !u.markVisit(clockVisit{name: relation, event: events}) {
		return
	}
	for _, relative := range u.listFamily(relation) {
		u.writtenRelations[relative] = true
	}
	for _, code := range u.schema.code[codeKey{codeTrigger, relation}] {
		u.addTrigger(relation, parseStatement(code.sql).GetCreateTrigStmt(), events)
	}
	for _, code := range u.schema.code[codeKey{codeRule, relation}] {
		u.addTree(parseStatement(code.sql), clockScope{})
	}
	for _, view := range u.schema.code[codeKey{codeView, relation}] {
		for _, baseRelation := range Analyze(view.sql).Relations {
			u.addWrite(baseRelation, events)
			u.addDefaults(baseRelation, nil)
		}
	}
	for _, child := range u.schema.code[codeKey{codeChild, relation}] {
		u.addWrite(child.name, events)
	}
	for _, child := range u.schema.code[codeKey{codeCascade, relation}] {
		if events != eventInsert {
			u.addWrite(child.name, events&^eventInsert|eventUpdate)
			u.readRelations[child.name] = true
		}
	}
}

func (u *clockUse) addTrigger(relation string, trigger *pg.CreateTrigStmt, events int32) {
	if trigger == nil {
		u.addUnknownCode()
		return
	}
	if trigger.Events&events == 0 {
		return
	}
	_, name := syntax.SplitName(trigger.Funcname)
	scope := clockScope{function: name, rowRelation: relation}
	u.addTree(trigger.WhenClause, scope.asCondition())
	if trigger.TransitionRels != nil {
		u.readRelations[relation] = true
	}
	definitions := u.schema.code[codeKey{codeFunction, name}]
	if translation := syntax.TranslateContribTrigger(name, syntax.GetNames(trigger.Args)); translation != "" {
		u.addDefinition(translation, scope)
		u.modificationTimes[name] = append(u.modificationTimes[name], listModificationTimes(translation)...)
	} else if len(definitions) == 1 {
		u.modificationTimes[name] = listModificationTimes(definitions[0].sql)
	}
	if trigger.Columns != nil || !testsOnlyChanges([]*pg.Node{trigger.WhenClause}, u.modificationTimes[name]) {
		u.modificationTimes[name] = nil
	}
	u.addFunction(name, relation)
	if name == "suppress_redundant_updates_trigger" {
		u.reads[columnRead{relation: relation, column: anyName, isCondition: true, changeTestFunction: name}] = true
	}
}

// addFunction adds the functions with this name. Their results can reach any column. rowRelation is "" unless a trigger calls them.
func (u *clockUse) addFunction(name, rowRelation string) {
	if u.schema.code[codeKey{codeOpaqueFunction, name}] != nil {
		u.addUnknownCode()
	}
	scope := clockScope{function: name, rowRelation: rowRelation}
	if u.markVisit(clockVisit{name, eventCall, scope}) {
		for _, code := range u.schema.code[codeKey{codeFunction, name}] {
			u.addDefinition(code.sql, scope)
		}
	}
}

func (u *clockUse) addDefinition(sql string, scope clockScope) {
	u.addTree(parseStatement(sql).GetCreateFunctionStmt().GetParameters(), scope)
	procedure, err := parseFunction(sql)
	u.addProcedure(procedure, err, scope)
}
