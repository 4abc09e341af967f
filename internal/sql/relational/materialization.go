package relational

// PostgreSQL computes every column of every row that it reads from a materialized common table
// expression. A tree computes only those that the statement uses, and would omit the errors of
// the others. So no tree inlines one.

import (
	"errors"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

const materializedQueryConstruct = "a materialized WITH query"

// NeedsMaterialization reports whether err rejects a statement because one of its common table expressions must be computed whole.
func NeedsMaterialization(err error) bool {
	unsupported, isUnsupported := errors.AsType[*UnsupportedError](err)
	return isUnsupported && unsupported.Construct == materializedQueryConstruct
}

// CheckWholeStatement returns the error for which [Lower] covers only a common table expression of the statement, or nil.
func CheckWholeStatement(analysis *Analysis) error {
	l := &lowerer{analysis: analysis, inputs: map[*relation]*Input{}, statements: []*pg.Node{mustParse(analysis.SQL)}}
	_, err := l.lowerPart(nil, mustParse(analysis.SQL))
	return err
}

// isAlwaysMaterialized reports whether PostgreSQL materializes table even if it has only one reference.
func isAlwaysMaterialized(table *pg.CommonTableExpr) bool {
	return table.Ctematerialized == pg.CTEMaterialize_CTEMaterializeAlways || hasNode[*pg.LockingClause](table.Ctequery)
}

func (l *lowerer) isMaterialized(table *pg.CommonTableExpr) bool {
	return isAlwaysMaterialized(table) || table.Ctematerialized != pg.CTEMaterialize_CTEMaterializeNever &&
		slices.ContainsFunc(l.statements, func(statement *pg.Node) bool { return countReferences(statement, table.Ctename) > 1 })
}

// IsMaterialized reports whether PostgreSQL materializes table, a query of statement that calls no volatile function.
func IsMaterialized(table *pg.CommonTableExpr, statement *pg.Node) bool {
	return countReferences(statement, table.Ctename) > 0 && (&lowerer{statements: []*pg.Node{statement}}).isMaterialized(table)
}

// ListUsedCommonTables returns the elements of commonTables that reader refers to, directly or through later elements.
func ListUsedCommonTables(commonTables []*pg.Node, reader *pg.Node) []*pg.Node {
	var used []*pg.Node
	for _, entry := range slices.Backward(commonTables) {
		name := entry.GetCommonTableExpr().Ctename
		if countReferences(reader, name)+countReferences(used, name) > 0 {
			used = slices.Insert(used, 0, entry)
		}
	}
	return used
}
