package undo

// What this file concludes from the bodies of triggers selects the statements of an undo, which its
// checks verify, and the exceptions from those checks, which its notes declare.

import (
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// The bits of pg_trigger.tgtype.
const (
	triggerRow       = 1 << 0
	triggerBeforeRow = triggerRow | 1<<1
	triggerInsert    = 1 << 2
	triggerDelete    = 1 << 3
	triggerUpdate    = 1 << 4
)

// trigger is one of the user's enabled triggers.
type trigger struct {
	// TableOID is that of a table, a partition or a view.
	TableOID     uint32   `json:"oid"`
	Type         int      `json:"type"`
	IsDeferrable bool     `json:"is_deferrable"`
	FunctionOID  uint32   `json:"function_oid"`
	Arguments    []string `json:"arguments"`
	// ConditionalDefinition is CREATE TRIGGER, if the trigger has WHEN.
	ConditionalDefinition string `json:"conditional_definition"`
	// OldTable and NewTable name the transition tables, or are empty.
	OldTable string `json:"old_table"`
	NewTable string `json:"new_table"`
}

func (t trigger) hasType(bits int) bool { return t.Type&bits == bits }

// function is one of the user's functions in SQL or PL/pgSQL.
type function struct {
	OID        uint32 `json:"oid"`
	Name       string `json:"name"`
	Definition string `json:"definition"`
	// ParameterNames has those of the input parameters.
	ParameterNames []string `json:"parameter_names"`
}

// parseBody returns nil if the function's body is not visible.
func (f function) parseBody() *syntax.Procedure {
	statements, err := syntax.Parse(f.Definition)
	if err != nil || len(statements) != 1 {
		return nil
	}
	body, err := syntax.ParseFunction(f.Definition, statements[0].Node.GetCreateFunctionStmt())
	if err != nil {
		return nil
	}
	return body
}

// functionWrites has the names, without a schema, of the tables that a function and its callees write.
type functionWrites struct {
	inserted map[string]bool
	// modified has the tables with updates or deletes.
	modified map[string]bool
	// upserted has those with ON CONFLICT or MERGE.
	upserted map[string]bool
	// read has the relations that it names other than as the target of a statement.
	read        map[string]bool
	assignments map[columnName]assignmentKind
	increments  []increment
	// stamps has each assignmentStamp that is no increment.
	stamps []assignmentTarget
	// rowFields has the fields of OLD and NEW in the value and the condition of each assignment that is no increment.
	rowFields map[columnName][][]string
	// storesSessionValue has the columns with an assignmentStamp that is no increment.
	storesSessionValue map[columnName]bool
	// hasHiddenSQL is true if it can write other tables too.
	hasHiddenSQL bool
	// dependsOnDirection is true if it has a condition that can hold for a write and not for its inverse.
	dependsOnDirection bool
	flow               valueFlow
}

func newFunctionWrites() *functionWrites {
	return &functionWrites{
		inserted: map[string]bool{}, modified: map[string]bool{}, upserted: map[string]bool{}, read: map[string]bool{}, assignments: map[columnName]assignmentKind{},
		rowFields: map[columnName][][]string{}, storesSessionValue: map[columnName]bool{},
		flow: valueFlow{definitions: map[string][]*pg.Node{}, queries: map[string]*pg.SelectStmt{}, isTested: map[string]bool{},
			bodies: map[uint32]*syntax.Procedure{}, isGuardBySQL: map[string]bool{}, requiresRowBySQL: map[string]bool{}},
	}
}

// addStatement records the tables that statement reads and writes.
func (w *functionWrites) addStatement(statement *pg.Node) {
	isTarget := map[*pg.RangeVar]bool{}
	syntax.Walk(statement, func(node any) bool {
		switch node := node.(type) {
		case *pg.RangeVar:
			w.read[node.Relname] = w.read[node.Relname] || !isTarget[node]
		case *pg.InsertStmt:
			name := node.Relation.Relname
			isTarget[node.Relation], w.inserted[name] = true, true
			w.upserted[name] = w.upserted[name] || node.OnConflictClause != nil
			w.addAssignments(node.Relation, node.OnConflictClause.GetTargetList(), node.OnConflictClause.GetWhereClause())
		case *pg.UpdateStmt:
			isTarget[node.Relation], w.modified[node.Relation.Relname] = true, true
			w.addAssignments(node.Relation, node.TargetList, node.WhereClause)
		case *pg.DeleteStmt:
			isTarget[node.Relation], w.modified[node.Relation.Relname] = true, true
		case *pg.MergeStmt:
			name := node.Relation.Relname
			isTarget[node.Relation], w.modified[name], w.upserted[name] = true, true, true
			for _, clause := range node.MergeWhenClauses {
				if action := clause.GetMergeWhenClause(); action.CommandType == pg.CmdType_CMD_UPDATE {
					w.addAssignments(node.Relation, action.TargetList, action.Condition)
				}
			}
		}
		return true
	})
}

func (s *Schema) getFunctionWrites(oid uint32) *functionWrites {
	writes := s.writesByFunction[oid]
	if writes == nil {
		writes = newFunctionWrites()
		s.writesByFunction[oid] = writes
		s.addFunctionWrites(writes, oid, invocation{}, map[uint32]bool{})
	}
	return writes
}

func (s *Schema) addFunctionWrites(writes *functionWrites, oid uint32, call invocation, isVisited map[uint32]bool) {
	if isVisited[oid] {
		return
	}
	if len(isVisited) == 0 {
		defer s.markLimitedIncrements(writes, oid)
	}
	isVisited[oid] = true
	body := s.functions[oid].parseBody()
	if body != nil {
		writes.flow.addGuards(body)
		if pruned, err := body.PruneBranches(s.functions[oid].Definition, call.evaluate); err == nil {
			body = pruned
		} else {
			writes.dependsOnDirection = true
		}
	}
	writes.hasHiddenSQL = writes.hasHiddenSQL || body == nil || body.HasDynamicSQL
	if body == nil {
		return
	}
	writes.flow.bodies[oid] = body
	writes.flow.addBody(body)
	for _, fragment := range body.Fragments {
		writes.dependsOnDirection = writes.dependsOnDirection || s.isDirectedFragment(fragment, body, call)
		writes.addStatement(fragment.Node)
		syntax.Walk(fragment.Node, func(node any) bool {
			if node, isCall := node.(*pg.FuncCall); isCall {
				_, name := syntax.SplitName(node.Funcname)
				for _, calleeOID := range s.functionOIDs[name] {
					writes.flow.addCall(node, s.functions[calleeOID])
					s.addFunctionWrites(writes, calleeOID, invocation{}, isVisited)
				}
			}
			return true
		})
	}
}

// findReachedTables returns those of tables that the triggers of starts write, directly or through other triggers.
func (s *Schema) findReachedTables(starts, tables []*table) map[*table]bool {
	isReached := map[*table]bool{}
	for pending := slices.Clone(starts); len(pending) > 0; pending = pending[1:] {
		for _, current := range pending[0].triggers {
			writes := s.getFunctionWrites(current.FunctionOID)
			for _, target := range tables {
				isWritten := writes.inserted[target.Name] || writes.modified[target.Name] || writes.hasHiddenSQL && !current.hasType(triggerBeforeRow)
				if isWritten && !isReached[target] {
					isReached[target] = true
					pending = append(pending, target)
				}
			}
		}
	}
	return isReached
}

// listStampedColumns returns the columns in which a BEFORE trigger of t records the
// write itself, such as its time, user or version number. No statement can restore them.
func (s *Schema) listStampedColumns(t *table) []string {
	isStamped := map[string]bool{}
	for _, current := range t.triggers {
		if !current.hasType(triggerBeforeRow) {
			continue
		}
		// Such are the arguments of the extensions moddatetime and insert_username.
		body := s.functions[current.FunctionOID].parseBody()
		for _, argument := range current.Arguments {
			isStamped[argument] = isStamped[argument] || body == nil && len(current.Arguments) == 1 || t.isTimestampColumn(argument)
		}
		if body == nil {
			continue
		}
		for _, fragment := range body.Fragments {
			for _, column := range t.listAssignedColumns(fragment) {
				isStamped[column] = isStamped[column] || isStamp(fragment.Node, column, t.isTimestampColumn(column))
			}
		}
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(isStamped)), func(column string) bool {
		return !isStamped[column] || t.FindColumn(column) < 0 || slices.Contains(t.Key, column)
	})
}

// listAssignedColumns returns the fields that fragment assigns in any record, which can be a copy of NEW. An
// assignment to all of NEW, as with jsonb_populate_record, counts for the timestamp columns that it names in strings.
func (t *table) listAssignedColumns(fragment syntax.Fragment) (columns []string) {
	for _, target := range fragment.ListTargets() {
		if _, column, isField := strings.Cut(target, "."); isField {
			columns = append(columns, column)
		}
	}
	syntax.Walk(fragment.Node, func(node any) bool {
		if constant, ok := node.(*pg.A_Const); ok && fragment.Target == "new" && t.isTimestampColumn(constant.GetSval().GetSval()) {
			columns = append(columns, constant.GetSval().GetSval())
		}
		return true
	})
	return columns
}

func (t *table) isTimestampColumn(name string) bool {
	index := t.FindColumn(name)
	return index >= 0 && (t.Columns[index].TypeOID == pgtype.TimestampOID || t.Columns[index].TypeOID == pgtype.TimestamptzOID)
}

// sessionFunctions have arguments, and return what depends on the write and not on the data.
var sessionFunctions = []string{"current_setting", "nextval"}

// isStamp reports whether value, which a trigger assigns to NEW.column, records the write. A value
// that follows from a table or from the row's other new values must end up as it was before the landing.
func isStamp(value *pg.Node, column string, isTimestamp bool) bool {
	followsFromData := false
	recordsWrite := false
	syntax.Walk(value, func(node any) bool {
		switch node := node.(type) {
		case *pg.RangeVar:
			followsFromData = true
		case *pg.SQLValueFunction:
			recordsWrite = true
		case *pg.FuncCall:
			_, name := syntax.SplitName(node.Funcname)
			recordsWrite = recordsWrite || len(node.Args) == 0 || slices.Contains(sessionFunctions, name)
		case *pg.A_Expr: // A version number.
			_, operator := syntax.SplitName(node.Name)
			recordsWrite = recordsWrite || operator == "+" && node.Rexpr.GetAConst().GetIval().GetIval() == 1
		case *pg.ColumnRef:
			names := syntax.GetNames(node.Fields)
			isOtherColumn := len(names) > 1 && names[1] != column && node.Fields[1].GetAStar() == nil
			followsFromData = followsFromData || names[0] == "new" && isOtherColumn
			recordsWrite = recordsWrite || len(names) == 1 && isTimestamp || names[0] == "old" && isOtherColumn
		}
		return true
	})
	return recordsWrite && !followsFromData
}
