package undo

// This file proves that only one row of a trigger's table can write a given row of another table.

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
	"github.com/pgland/pgland/internal/rowlog"
)

// insertsOwnRow reports whether no later write can need a row that writes inserted into target. That holds if the landing only
// inserted or only deleted rows of source, and if every trigger's insert into target has the same unique columns of source as its key.
func (s *Schema) insertsOwnRow(writes *functionWrites, source, target *table, sourceWrites []rowlog.Write) bool {
	if slices.ContainsFunc(sourceWrites, func(write rowlog.Write) bool { return write.Before != nil }) &&
		slices.ContainsFunc(sourceWrites, func(write rowlog.Write) bool { return write.After != nil }) {
		return false
	}
	keys := writes.listInsertedKeys(target)
	if len(keys) == 0 || !source.identifiesRow(keys[0]) {
		return false
	}
	otherTriggers := slices.Clone(s.viewTriggers)
	for _, other := range s.tables {
		if other != source {
			otherTriggers = append(otherTriggers, other.triggers...)
		}
	}
	hasOtherKey := func(current trigger) bool {
		return slices.ContainsFunc(s.getFunctionWrites(current.FunctionOID).listInsertedKeys(target), func(key []string) bool { return !slices.Equal(key, keys[0]) })
	}
	return !slices.ContainsFunc(source.triggers, hasOtherKey) && !slices.ContainsFunc(otherTriggers, func(current trigger) bool {
		otherWrites := s.getFunctionWrites(current.FunctionOID)
		return otherWrites.inserted[target.Name] || otherWrites.upserted[target.Name]
	})
}

// listInsertedKeys returns, for each row that w inserts into target, the fields of OLD and NEW that its key copies.
func (w *functionWrites) listInsertedKeys(target *table) (keys [][]string) {
	for _, insert := range w.flow.inserts {
		if insert.Relation.Relname != target.Name {
			continue
		} else if insert.SelectStmt == nil {
			return [][]string{nil}
		}
		for _, row := range listRows(insert.SelectStmt.GetSelectStmt()) {
			var fields []string
			for _, column := range target.Key {
				if index := target.findInsertIndex(insert, column); index >= 0 && index < len(row) && row[index].GetColumnRef() != nil {
					fields = append(fields, listRowFields(row[index])...)
				}
			}
			keys = append(keys, fields)
		}
	}
	return keys
}

// updatesOnlyChildren reports whether w, the function of current, assigns column of target only in rows that reference the written row of source.
func (w *functionWrites) updatesOnlyChildren(current trigger, source, target *table, column string) bool {
	return !w.upserted[target.Name] && slices.ContainsFunc(target.foreignKeys, func(key *foreignKey) bool {
		return key.parent == source && !slices.ContainsFunc(w.flow.updates, func(update *pg.UpdateStmt) bool {
			isAssigned := slices.ContainsFunc(update.TargetList, func(node *pg.Node) bool { return node.GetResTarget().GetName() == column })
			return update.Relation.Relname == target.Name && isAssigned && !w.flow.filtersByWrittenParent(current, update, key)
		})
	})
}

// filtersByWrittenParent reports whether update requires each column of key to equal the referenced column of the row that fired current.
func (v *valueFlow) filtersByWrittenParent(current trigger, update *pg.UpdateStmt, key *foreignKey) bool {
	scope := current.buildInvocation(triggerUpdate).resolveAliases(&pg.Node{Node: &pg.Node_UpdateStmt{UpdateStmt: update}})
	for index, column := range key.Columns {
		isOtherValue := func(value *pg.Node) bool {
			names := syntax.GetNames(value.GetColumnRef().GetFields())
			return len(names) != 2 || scope.rowVersions[names[0]] == "" || names[1] != key.ReferencedColumns[index]
		}
		isMatch := func(left, right *pg.Node) bool {
			values := []*pg.Node{right}
			if names := syntax.GetNames(right.GetColumnRef().GetFields()); len(names) == 1 && key.child.FindColumn(names[0]) < 0 {
				values = v.definitions[names[0]]
			}
			return isColumnOf(left.GetColumnRef(), update.Relation, column) && values != nil && !slices.ContainsFunc(values, isOtherValue)
		}
		if !slices.ContainsFunc(syntax.ListConjuncts(update.WhereClause), func(conjunct *pg.Node) bool {
			equality := conjunct.GetAExpr()
			_, operator := syntax.SplitName(equality.GetName())
			return equality.GetKind() == pg.A_Expr_Kind_AEXPR_OP && operator == "=" && (isMatch(equality.Lexpr, equality.Rexpr) || isMatch(equality.Rexpr, equality.Lexpr))
		}) {
			return false
		}
	}
	return true
}
