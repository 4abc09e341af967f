package record

// An ORM that saves a whole object writes each column back as it read it. If that read is
// unasserted, the landing could overwrite a newer value. The landing's overwrite rule does
// not cover a value that was written between the branch point and the first rehearsal.

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/engine/overwrite"
	"github.com/pgland/pgland/internal/generate/recording/writelog"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// checkOverwrites rejects entry, a write whose tree is root, if it can replace one of u.storedColumns. It updates u.deletedColumns.
func (u *unassertedValues) checkOverwrites(entry *Entry, root *pg.Node, schema *Schema) error {
	if len(u.storedColumns) == 0 {
		return nil
	}
	names := slices.SortedFunc(maps.Keys(u.storedColumns), func(first, second columnName) int { return strings.Compare(first.String(), second.String()) })
	targets := listAssignedRelations(root)
	assignments := syntax.ListAssignments(root)
	callsVolatileFunction := syntax.Contains(root, func(node any) bool {
		mayWrite, _ := schema.classifyCall(node)
		return mayWrite
	})
	u.addDeletes(entry, schema)
	for _, name := range names {
		namesTable := !name.isRootTable || slices.Contains(targets, name.table)
		mayUseView := name.isRootTable && slices.ContainsFunc(targets, func(target string) bool { return target != name.table })
		isReplaced := slices.ContainsFunc(assignments, func(assignment syntax.Assignment) bool {
			return assignment.Column == name.column && !isRelativeValue(assignment.Value, assignment) && !setsModificationTime(assignment)
		})
		var cause string
		switch {
		case namesTable && isReplaced:
			cause = "it replaces"
		case hasWrite(entry, writelog.UpdatePrefix, name) && (!namesTable || mayUseView || len(assignments) == 0 || callsVolatileFunction):
			cause = "its function, trigger or view may replace"
		case hasWrite(entry, writelog.InsertPrefix, name) && u.deletedColumns[name]:
			cause = "its insert after a delete may replace"
		default:
			continue
		}
		return fmt.Errorf("%s %s, which statement %d read without an assertion, so it can overwrite a newer value; write only the columns that change",
			cause, name, u.storedColumns[name])
	}
	return nil
}

// addDeletes notes the unasserted columns whose rows entry can delete.
func (u *unassertedValues) addDeletes(entry *Entry, schema *Schema) {
	if len(u.storedColumns) == 0 {
		return
	}
	// The write log has nothing for TRUNCATE, which functions and triggers can run too.
	mayTruncate := schema.findClockUse(entry).mayTruncate
	for name := range u.storedColumns {
		u.deletedColumns[name] = u.deletedColumns[name] || mayTruncate || hasWrite(entry, writelog.DeletePrefix, name)
	}
}

// listAssignedRelations returns the unqualified names of the relations that the SET clauses in root update.
func listAssignedRelations(root *pg.Node) (names []string) {
	syntax.Walk(root, func(node any) bool {
		switch node := node.(type) {
		case *pg.UpdateStmt:
			names = append(names, node.Relation.Relname)
		case *pg.MergeStmt:
			names = append(names, node.Relation.Relname)
		case *pg.InsertStmt:
			if node.OnConflictClause.GetTargetList() != nil {
				names = append(names, node.Relation.Relname)
			}
		}
		return true
	})
	return names
}

// hasWrite reports whether entry.Writes has operationPrefix for the table of name.
// For a view or a partition, every table with a column of that name counts.
func hasWrite(entry *Entry, operationPrefix string, name columnName) bool {
	if name.isRootTable {
		return entry.Writes[operationPrefix+name.qualifiedTable] != nil
	}
	for key, writes := range entry.Writes {
		_, hasColumn := writes.Columns[name.column]
		if hasColumn && strings.HasPrefix(key, operationPrefix) {
			return true
		}
	}
	return false
}

// isRelativeValue reports whether value is the current value of the column of assignment inside only operators and casts.
func isRelativeValue(value *pg.Node, assignment syntax.Assignment) bool {
	if operation := value.GetAExpr(); operation != nil {
		return operation.Kind == pg.A_Expr_Kind_AEXPR_OP && (isRelativeValue(operation.Lexpr, assignment) || isRelativeValue(operation.Rexpr, assignment))
	}
	if cast := value.GetTypeCast(); cast != nil {
		return isRelativeValue(cast.Arg, assignment)
	}
	qualifier, name := syntax.SplitName(value.GetColumnRef().GetFields())
	return name == assignment.Column && (qualifier == "" || qualifier == assignment.Qualifier)
}

// setsModificationTime reports whether assignment gives the unchanged clock to a column in which the overwrite rule allows that.
func setsModificationTime(assignment syntax.Assignment) bool {
	value := assignment.Value
	for value.GetTypeCast() != nil {
		value = value.GetTypeCast().Arg
	}
	if _, name := syntax.SplitName(value.GetFuncCall().GetFuncname()); name == "timezone" && len(value.GetFuncCall().Args) == 2 {
		value = value.GetFuncCall().Args[1]
	}
	return isPlainClockReading(value) && overwrite.IsModificationTime(assignment.Column)
}
