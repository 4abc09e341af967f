package undo

// A captured update has the values that its statement assigned and those that BEFORE triggers set, and does not distinguish them.
// This file finds the columns that the proposal's SET clauses name. That only selects the undo's statements: the checks compare
// every column, so one that it misses is a write that does not cancel.

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// assignmentFinder collects the SET clauses of statements and of the functions that they call.
type assignmentFinder struct {
	schema *Schema
	// columns has the assigned columns by the unqualified name of their relation.
	columns           map[string][]string
	isFunctionVisited map[string]bool
	// isIncomplete is true if code that is not visible can assign any column.
	isIncomplete bool
}

// setAssignableColumns sets that field of each of tables. source is the landed proposal file.
func (s *Schema) setAssignableColumns(tables []*table, source string) {
	var finder *assignmentFinder
	for _, t := range tables {
		t.assignableColumns = t.storedColumns
		if !slices.ContainsFunc(t.triggers, func(current trigger) bool { return current.IsBeforeRow }) {
			continue
		}
		if finder == nil {
			finder = s.findAssignments(source)
		}
		if !finder.isIncomplete {
			t.assignableColumns = finder.listColumns(t, tables)
		}
	}
}

func (s *Schema) findAssignments(source string) *assignmentFinder {
	finder := &assignmentFinder{schema: s, columns: map[string][]string{}, isFunctionVisited: map[string]bool{}}
	file, err := proposal.Parse([]byte(source))
	if err != nil {
		finder.isIncomplete = true
		return finder
	}
	for _, statement := range file.Statements {
		finder.addSQL(statement.SQL)
	}
	return finder
}

// listColumns returns the columns of t that a statement assigns, also through a partition or a parent, and those that a cascade from one of writtenTables can assign.
func (f *assignmentFinder) listColumns(t *table, writtenTables []*table) (columns []string) {
	for _, relation := range f.schema.catalog.Tables {
		for _, leaf := range f.schema.catalog.ListLeaves(relation.OID) {
			if leaf.RootOID == t.OID {
				columns = mergeColumns(columns, f.columns[relation.Name])
			}
		}
	}
	for _, key := range t.foreignKeys {
		if slices.Contains(writtenTables, key.parent) {
			columns = mergeColumns(columns, key.Columns)
		}
	}
	return columns
}

func (f *assignmentFinder) addSQL(sql string) {
	statements, err := syntax.Parse(sql)
	f.isIncomplete = f.isIncomplete || err != nil
	for _, statement := range statements {
		definition := statement.Node.GetCreateFunctionStmt()
		if definition != nil {
			f.addBody(syntax.ParseFunction(sql, definition))
		} else {
			syntax.Walk(statement.Node, f.visitNode)
		}
	}
}

func (f *assignmentFinder) addBody(body *syntax.Procedure, err error) {
	if err != nil || body.HasDynamicSQL {
		f.isIncomplete = true
		return
	}
	for _, fragment := range body.Fragments {
		syntax.Walk(fragment.Node, f.visitNode)
	}
}

func (f *assignmentFinder) visitNode(node any) bool {
	switch node := node.(type) {
	case *pg.UpdateStmt:
		f.addTargets(node.Relation, node.TargetList)
	case *pg.InsertStmt:
		f.addTargets(node.Relation, node.OnConflictClause.GetTargetList())
	case *pg.DeleteStmt:
		f.addTargets(node.Relation, nil)
	case *pg.MergeStmt:
		for _, clause := range node.MergeWhenClauses {
			targets := clause.GetMergeWhenClause().TargetList
			if clause.GetMergeWhenClause().CommandType != pg.CmdType_CMD_UPDATE {
				targets = nil
			}
			f.addTargets(node.Relation, targets)
		}
	case *pg.DoStmt:
		for _, argument := range node.Args {
			if option := argument.GetDefElem(); option.Defname == "as" {
				f.addBody(syntax.ParseDoBlock(option.Arg.GetString_().GetSval()))
			}
		}
	case *pg.FuncCall:
		_, name := syntax.SplitName(node.Funcname)
		if !f.isFunctionVisited[name] {
			f.isFunctionVisited[name] = true
			for _, definition := range f.schema.functionDefinitions[name] {
				f.addSQL(definition)
			}
		}
	}
	return true
}

func (f *assignmentFinder) addTargets(relation *pg.RangeVar, targets []*pg.Node) {
	f.isIncomplete = f.isIncomplete || slices.Contains(f.schema.relationsWithRules, relation.Relname)
	for _, target := range targets {
		f.columns[relation.Relname] = mergeColumns(f.columns[relation.Relname], []string{target.GetResTarget().GetName()})
	}
}
