package record

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// clockUse is what a statement can do with the clock on any data, including its functions, views, triggers and defaults.
// It identifies objects by their unqualified names, so it can include too much.
type clockUse struct {
	schema     *Schema
	readsClock bool
	// storedTimes has the columns that it assigns from the clock. If storesUnknownTime, each column of writtenRelations can be one.
	storedTimes       map[storedTime]bool
	storesUnknownTime bool
	// readColumns omits the plain columns of the statement's own result, which the file asserts.
	readRelations, readColumns, writtenRelations map[string]bool
	isVisited                                    map[clockVisit]bool
}

// clockVisit identifies the visit of a function or a relation.
type clockVisit struct {
	name  string
	event int32
	scope clockScope
}

// clockScope says what becomes of a clock reading in a part of a statement.
type clockScope struct {
	// target is the column that gets the value. Its zero value means that the value can reach any written column.
	target      storedTime
	isCondition bool
	// triggerRelation is the relation of NEW in a trigger's function.
	triggerRelation string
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
	use := &clockUse{
		schema: s, storedTimes: map[storedTime]bool{}, isVisited: map[clockVisit]bool{},
		readRelations: map[string]bool{}, readColumns: map[string]bool{}, writtenRelations: map[string]bool{},
	}
	root := parseEntry(entry)
	// ORDER BY 1 and DISTINCT use the select list without naming its columns.
	if query := root.GetSelectStmt(); query != nil && query.IntoClause == nil && query.DistinctClause == nil && query.SortClause == nil && query.GroupClause == nil {
		clearPlainColumns(query.TargetList)
	}
	if write, isWrite := syntax.Unwrap(root).(interface{ GetReturningList() []*pg.Node }); isWrite {
		clearPlainColumns(write.GetReturningList())
	}
	if definition := root.GetCreateFunctionStmt(); definition != nil {
		_, name := syntax.SplitName(definition.Funcname)
		s.code[codeKey{codeFunction, name}] = append(s.code[codeKey{codeFunction, name}], storedCode{sql: entry.SQL})
		return use
	}
	use.addTree(root, clockScope{})
	return use
}

func clearPlainColumns(targets []*pg.Node) {
	for _, node := range targets {
		if target := node.GetResTarget(); target.Val.GetColumnRef() != nil {
			target.Val = nil
		}
	}
}

func (u *clockUse) addClockReading(scope clockScope) {
	u.readsClock = true
	switch {
	case scope.isCondition:
	case scope.target == storedTime{}:
		u.storesUnknownTime = true
	default:
		for _, relation := range u.listFamily(scope.target.relation) {
			u.storedTimes[storedTime{relation, scope.target.column}] = true
		}
		// A view can give the column another name.
		u.storesUnknownTime = u.storesUnknownTime || u.schema.code[codeKey{codeView, scope.target.relation}] != nil
	}
}

// addUnknownCode is for code that can read and write everything.
func (u *clockUse) addUnknownCode() {
	u.addClockReading(clockScope{})
	u.readRelations[anyName] = true
	u.readColumns[anyName] = true
	u.writtenRelations[anyName] = true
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

func (u *clockUse) addTree(root any, scope clockScope) {
	syntax.Walk(root, func(node any) bool {
		u.addExpression(node, scope)
		return !u.addStatement(node, scope)
	})
}

func (u *clockUse) addExpression(node any, scope clockScope) {
	switch node := node.(type) {
	case *pg.ColumnRef:
		if _, name := syntax.SplitName(node.Fields); node.Fields[len(node.Fields)-1].GetAStar() == nil {
			u.readColumns[name] = true
		}
	case *pg.A_Indirection:
		for _, field := range node.Indirection {
			u.readColumns[field.GetString_().GetSval()] = true
		}
	case *pg.RangeVar:
		u.addRead(node.Relname, scope)
	case *pg.SQLValueFunction:
		if node.Op <= pg.SQLValueFunctionOp_SVFOP_LOCALTIMESTAMP_N {
			u.addClockReading(scope)
		}
	case *pg.A_Const:
		if text := strings.TrimSpace(node.GetSval().GetSval()); syntax.HasClockWord(text) && !strings.Contains(text, " ") {
			u.addClockReading(scope)
		}
	case *pg.FuncCall:
		_, name := syntax.SplitName(node.Funcname)
		if slices.Contains(clockFunctions, name) {
			u.addClockReading(scope)
		}
		u.addFunction(name, scope)
	}
}

// addStatement reports whether it has added the descendants of node.
func (u *clockUse) addStatement(node any, scope clockScope) bool {
	condition := clockScope{isCondition: true}
	switch node := node.(type) {
	case *pg.SelectStmt:
		u.addTree(node.WhereClause, condition)
		node.WhereClause = nil
		return false
	case *pg.InsertStmt:
		u.addInsert(node)
	case *pg.UpdateStmt:
		u.addWrite(node.Relation.Relname, eventUpdate)
		u.addAssignments(node.Relation.Relname, node.TargetList)
		u.addTree(node.WhereClause, condition)
		node.TargetList, node.WhereClause = nil, nil
		return false
	case *pg.DeleteStmt:
		u.addWrite(node.Relation.Relname, eventDelete)
		u.addTree(node.WhereClause, condition)
		node.WhereClause = nil
		return false
	case *pg.DoStmt:
		body, _ := syntax.GetDoBlock(node)
		procedure, err := syntax.ParseDoBlock(body)
		u.addProcedure(procedure, err, scope)
	default:
		u.addOtherWrite(node)
		return false
	}
	return true
}

func (u *clockUse) addOtherWrite(node any) {
	switch node := node.(type) {
	case *pg.MergeStmt:
		u.addWrite(node.Relation.Relname, eventInsert|eventUpdate|eventDelete)
	case *pg.CopyStmt:
		u.addWrite(node.Relation.GetRelname(), eventInsert)
	case *pg.TruncateStmt:
		for _, relation := range node.Relations {
			u.addWrite(relation.GetRangeVar().Relname, eventTruncate)
		}
	case *pg.IntoClause:
		u.writtenRelations[node.Rel.Relname] = true
	case *pg.CreateStmt:
		u.writtenRelations[node.Relation.Relname] = true
	}
}

func (u *clockUse) addInsert(insert *pg.InsertStmt) {
	relation := insert.Relation.Relname
	u.addWrite(relation, eventInsert)
	columns := u.schema.listInsertedColumns(insert)
	rows := listValuesRows(insert)
	for _, row := range rows {
		for index, value := range row.GetList().Items {
			target := storedTime{relation, anyName}
			if index < len(columns) && columns[index] != nil {
				target.column = columns[index].name
			}
			u.addTree(value, clockScope{target: target})
		}
	}
	if rows == nil {
		u.addTree(insert.SelectStmt, clockScope{target: storedTime{relation, anyName}})
	}
	if conflict := insert.OnConflictClause; conflict != nil {
		u.addRead(relation, clockScope{isCondition: true})
		for _, column := range u.schema.code[codeKey{codeUniqueColumn, relation}] {
			u.readColumns[column.name] = true
		}
		if conflict.TargetList != nil {
			u.addWrite(relation, eventUpdate)
		}
		u.addAssignments(relation, conflict.TargetList)
		u.addTree(conflict.WhereClause, clockScope{isCondition: true})
	}
	u.addTree(insert.WithClause.GetCtes(), clockScope{})
	u.addTree(insert.ReturningList, clockScope{})
}

func (u *clockUse) addAssignments(relation string, targets []*pg.Node) {
	for _, node := range targets {
		scope := clockScope{target: storedTime{relation, node.GetResTarget().Name}}
		if syntax.Contains(node, func(node any) bool { _, isDefault := node.(*pg.SetToDefault); return isDefault }) {
			u.addDefaults(relation)
		}
		u.addTree(node, scope)
	}
}

func (u *clockUse) addDefaults(relation string) {
	for _, code := range u.schema.code[codeKey{codeDefault, relation}] {
		u.addTree(parseStatement(code.sql), clockScope{target: storedTime{relation, code.name}})
	}
}

func (u *clockUse) addRead(relation string, scope clockScope) {
	u.readRelations[relation] = true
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
	if events&eventInsert != 0 {
		u.addDefaults(relation)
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
		}
	}
	for _, child := range u.schema.code[codeKey{codeChild, relation}] {
		u.addWrite(child.name, events)
	}
	for _, child := range u.schema.code[codeKey{codeCascade, relation}] {
		if events != eventInsert {
			u.addWrite(child.name, events&^eventInsert|eventUpdate)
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
	u.addTree(trigger.WhenClause, clockScope{isCondition: true})
	_, name := syntax.SplitName(trigger.Funcname)
	scope := clockScope{triggerRelation: relation}
	u.addFunction(name, scope)
	if translation := syntax.TranslateContribTrigger(name, syntax.GetNames(trigger.Args)); translation != "" {
		u.addDefinition(translation, scope)
	}
}

func (u *clockUse) addFunction(name string, scope clockScope) {
	if u.schema.code[codeKey{codeOpaqueFunction, name}] != nil {
		u.addUnknownCode()
	}
	// A function can both return its reading and store it.
	scope = clockScope{triggerRelation: scope.triggerRelation}
	if u.markVisit(clockVisit{name, eventCall, scope}) {
		for _, code := range u.schema.code[codeKey{codeFunction, name}] {
			u.addDefinition(code.sql, scope)
		}
	}
}

func (u *clockUse) addDefinition(sql string, scope clockScope) {
	definition := parseStatement(sql).GetCreateFunctionStmt()
	if definition == nil {
		u.addUnknownCode()
		return
	}
	u.addTree(definition.Parameters, clockScope{})
	procedure, err := syntax.ParseFunction(sql, definition)
	if err != nil {
		procedure, err = syntax.ParseFunctionWithRowTypes(sql, definition)
	}
	u.addProcedure(procedure, err, scope)
}

func (u *clockUse) addProcedure(procedure *syntax.Procedure, parseError error, scope clockScope) {
	if parseError != nil || procedure.HasDynamicSQL {
		u.addUnknownCode()
		return
	}
	for _, fragment := range procedure.Fragments {
		fragmentScope := clockScope{}
		if column, isField := strings.CutPrefix(fragment.Target, "new."); isField && scope.triggerRelation != "" {
			fragmentScope.target = storedTime{scope.triggerRelation, column}
		}
		u.addTree(fragment.Node, fragmentScope)
	}
}
