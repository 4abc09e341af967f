package record

// No customer can have written a row that the file itself has inserted.

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// addOwnKeys records the unique keys of the rows that insert, which is entry's statement with its values pinned or nil, certainly adds.
func (g *generatedValues) addOwnKeys(entry *Entry, insert *pg.InsertStmt) {
	if g.schema.findTarget(insert.GetRelation(), entry) == nil {
		return
	}
	finder := &literalFinder{schema: g.schema}
	finder.visitNode(&pg.InsertStmt{Relation: insert.Relation, Cols: insert.Cols, SelectStmt: insert.SelectStmt})
	insertsEveryRow := insert.OnConflictClause == nil && g.schema.insertsEveryRow(insert.Relation)
	for _, key := range finder.literals {
		if key.column.isUnique && g.ownKeys[key] == 0 && (insertsEveryRow || containsKey(entry.ReservedKeys, key.column.Column, key.text)) {
			g.ownKeys[key] = entry.Number
		}
	}
}

// updatesOwnRow reports whether update, which is entry's statement or nil, selects its row by the key of an earlier insert.
func (g *generatedValues) updatesOwnRow(entry *Entry, update *pg.UpdateStmt) bool {
	if g.schema.findTarget(update.GetRelation(), entry) == nil {
		return false
	}
	finder := &literalFinder{schema: g.schema, relations: []*pg.RangeVar{update.Relation}}
	for _, conjunct := range syntax.ListConjuncts(update.WhereClause) {
		if isEquality(conjunct.GetAExpr()) {
			finder.visitComparison(conjunct.GetAExpr())
		}
	}
	return slices.ContainsFunc(finder.literals, func(key literal) bool { return g.ownKeys[key] > 0 && g.ownKeys[key] < entry.Number })
}

// isEquality reports whether comparison, which may be nil, has the form a = b.
func isEquality(comparison *pg.A_Expr) bool {
	_, operator := syntax.SplitName(comparison.GetName())
	return comparison.GetKind() == pg.A_Expr_Kind_AEXPR_OP && operator == "="
}
