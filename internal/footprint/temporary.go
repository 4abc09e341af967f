package footprint

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// temporaryTable is what is known about the values in a temporary table.
type temporaryTable struct {
	isConstant bool
	// currentColumns lists the columns whose values all follow from current data.
	currentColumns []string
}

// declareTemporaryTable records the creation of a table that holds the rows of source.
func (a *analyzer) declareTemporaryTable(into *pg.IntoClause, source *relation, env environment) {
	declared := temporaryTable{isConstant: source.isConstant()}
	source = source.copyRelation()
	source.renameColumns(into.ColNames, env)
	for _, current := range source.columns {
		if current.isCurrent && current.name != "" {
			declared.currentColumns = append(declared.currentColumns, current.name)
		}
	}
	name := into.Rel.Relname
	a.temporaryTables[name], a.usesSessionState = declared, true
	if len(a.schema.listRelations(name)) > 0 {
		env.markOpaque("the temporary table %s hides a permanent one", name)
	}
}

// forgetTemporaryValues records a write to the named table, if it is temporary.
func (a *analyzer) forgetTemporaryValues(name string, isConstant bool) {
	if table, isDeclared := a.temporaryTables[name]; isDeclared {
		a.temporaryTables[name] = temporaryTable{isConstant: table.isConstant && isConstant}
	}
}

func (a *analyzer) openTemporaryTable(name string) *relation {
	opened := &relation{hasUnknownWidth: true, temporaryName: name}
	if table := a.temporaryTables[name]; !a.hasHiddenWrites {
		opened.areUnknownConstant = table.isConstant
		for _, columnName := range table.currentColumns {
			opened.columns = append(opened.columns, &column{name: columnName, isCurrent: true})
		}
	}
	return opened
}

// checkTemporaryDefinition looks for defaults and constraints that could run the user's code later.
func (a *analyzer) checkTemporaryDefinition(statement any, env environment) {
	syntax.Walk(statement, func(node any) bool {
		like, isLike := node.(*pg.TableLikeClause)
		if call, isCall := node.(*pg.FuncCall); isCall && !a.isBuiltinCall(call) || isLike && like.Options != 0 {
			env.markOpaque("a temporary table has defaults or constraints that are not analyzed")
		}
		return true
	})
}
