package analyzer

import (
	"slices"
	"strings"
	"unicode"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/base/sliceset"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/syntax"
)

var plainConstraints = []pg.ConstrType{
	pg.ConstrType_CONSTR_NULL, pg.ConstrType_CONSTR_NOTNULL, pg.ConstrType_CONSTR_DEFAULT, pg.ConstrType_CONSTR_CHECK,
	pg.ConstrType_CONSTR_PRIMARY, pg.ConstrType_CONSTR_UNIQUE,
}

// temporaryTable is what is known about the values in a temporary table.
type temporaryTable struct {
	// contents is nil if the table's columns or their sources are unknown.
	contents *relation
	// types is set for a table that was created empty, and is parallel to its columns.
	types   []*pg.TypeName
	isEmpty bool
	// isUntracked is true once nested code writes the name. That can run again at any time.
	isUntracked bool
}

// declareTemporaryTable records the creation of a table that holds the rows of source.
// isOptional stands for IF NOT EXISTS.
func (a *analyzer) declareTemporaryTable(into *pg.IntoClause, source *relation, isOptional bool, env environment) *temporaryTable {
	name, isNew := a.getCreatedTableKey(into.Rel, env)
	if !isNew { // The statement fails, or does nothing.
		return &temporaryTable{contents: &relation{}}
	}
	env.site.addTemporaryWrite(name)
	previous := a.temporaryTables[name]
	declared := &temporaryTable{isUntracked: env.isNested || previous != nil && (previous.isUntracked || isOptional)}
	declared.contents = &relation{hasUnknownWidth: source.hasUnknownWidth}
	for _, current := range source.columns {
		declared.contents.columns = append(declared.contents.columns, current.copyValues(current.name))
	}
	declared.contents.renameColumns(into.ColNames)
	a.temporaryTables[name], a.usesSessionState = declared, true
	if a.hidesRelation(into.Rel) {
		env.markOpaque("the temporary table %s hides a permanent one", name)
	}
	return declared
}

func (a *analyzer) declareEmptyTable(statement *pg.CreateStmt, env environment) {
	declared := a.declareTemporaryTable(&pg.IntoClause{Rel: statement.Relation}, &relation{}, statement.IfNotExists, env)
	declared.isEmpty = true
	for _, element := range statement.TableElts {
		if definition := element.GetColumnDef(); definition != nil {
			declared.contents.columns = append(declared.contents.columns, &column{name: definition.Colname})
			declared.types = append(declared.types, definition.TypeName)
		}
	}
	if statement.OfTypename != nil || slices.ContainsFunc(statement.TableElts, func(element *pg.Node) bool { return element.GetTableLikeClause() != nil }) {
		declared.contents = nil
	}
}

// clearTemporaryValues records an arbitrary write to the named table, if it is temporary.
func (a *analyzer) clearTemporaryValues(name string, env environment) {
	if table := a.temporaryTables[name]; table != nil {
		table.contents, table.isUntracked = nil, table.isUntracked || env.isNested
	}
}

// recordTemporaryInsert records an insert of source into the columns names of a temporary table.
func (a *analyzer) recordTemporaryInsert(name string, names []*pg.Node, source *relation, env environment) {
	table := a.temporaryTables[name]
	hasIndirection := slices.ContainsFunc(names, func(node *pg.Node) bool { return len(node.GetResTarget().Indirection) > 0 })
	if table == nil || table.contents == nil || table.types == nil || source.hasUnknownWidth || hasIndirection || env.isNested {
		a.clearTemporaryValues(name, env)
		return
	}
	for position, previous := range table.contents.columns {
		inserted, sourceIndex := &column{name: previous.name}, position
		if len(names) > 0 {
			sourceIndex = slices.IndexFunc(names, func(node *pg.Node) bool { return node.GetResTarget().Name == previous.name })
		}
		if sourceIndex >= 0 && sourceIndex < len(source.columns) {
			inserted = source.columns[sourceIndex].castValues(previous.name, table.types[position])
		}
		if !table.isEmpty {
			inserted = mergeValues(previous, inserted)
		}
		table.contents.columns[position] = inserted
	}
	table.isEmpty = false
}

// openTemporaryTable knows the values only outside loops and functions, where no
// write that comes later in the text can precede the read.
func (a *analyzer) openTemporaryTable(name string, isTarget bool, env environment) *relation {
	opened := newOpenRelation()
	if table := a.temporaryTables[name]; table != nil && table.contents != nil && !isTarget &&
		!table.isUntracked && !env.isNested && !a.hasHiddenWrites && !a.hasComplexTemporaryTable {
		opened = table.contents.copyRelation()
	}
	opened.temporaryName = name
	env.site.sessionUse.TemporaryReads = sliceset.Add(env.site.sessionUse.TemporaryReads, name)
	if isTarget { // The types of its columns are not known, so any domain can supply a default.
		for _, expression := range a.schema.getImplicitCode().DomainExpressions {
			env.site.addSequences(syntax.ParseExpression(expression))
		}
	}
	if isTarget && a.hasComplexTemporaryTable {
		env.site.addTemporaryWrite(footprint.AnyName)
	} else if isTarget {
		env.site.addTemporaryWrite(name)
	}
	return opened
}

// advancingFunctions return values that depend on when they are called.
var advancingFunctions = []string{"nextval", "clock_timestamp", "statement_timestamp", "uuidv7"}

// checkTemporaryDefinition looks for defaults and constraints that could run the user's code or one of advancingFunctions later.
func (a *analyzer) checkTemporaryDefinition(statement any, env environment) {
	a.hasComplexTemporaryTable = a.hasComplexTemporaryTable || syntax.Contains(statement, canChangeValues)
	if syntax.Contains(statement, createsSequence) {
		env.site.sessionUse.HasNontransactionalState = true
	}
	if syntax.Contains(statement, func(node any) bool {
		like, isLike := node.(*pg.TableLikeClause)
		call, _ := node.(*pg.FuncCall)
		usesDatabase := call != nil && a.canCall(call, func(function *functionDefinition) bool {
			return !function.IsBuiltin || slices.Contains(advancingFunctions, function.Name) || a.summarizeFunction(function).usesDatabase
		})
		return usesDatabase || isLike && like.Options != 0
	}) {
		env.markOpaque("a temporary table has defaults or constraints that are not analyzed")
	}
}

// createsSequence reports whether a part of a table's definition declares a serial or an identity column.
func createsSequence(node any) bool {
	switch node := node.(type) {
	case *pg.TypeName:
		_, name := syntax.SplitName(node.Names)
		return slices.Contains([]string{"smallserial", "serial", "bigserial", "serial2", "serial4", "serial8"}, name)
	case *pg.Constraint:
		return node.Contype == pg.ConstrType_CONSTR_IDENTITY
	}
	return false
}

// canChangeValues reports whether a part of a table's definition can give it, or
// another table, values that no statement writes there.
func canChangeValues(node any) bool {
	switch node := node.(type) {
	case *pg.CreateStmt:
		return len(node.InhRelations) > 0 || node.Partspec != nil
	case *pg.ColumnDef: // Under a nondeterministic collation, a value equals other values.
		return node.CollClause != nil
	case *pg.AlterTableCmd:
		return node.Subtype != pg.AlterTableType_AT_AddConstraint
	case *pg.Constraint:
		return !slices.Contains(plainConstraints, node.Contype)
	}
	return false
}

// mentionsName reports whether sql has each word of name, in any letter case.
func mentionsName(sql, name string) bool {
	splitWords := func(text string) []string {
		return strings.FieldsFunc(strings.ToLower(text), func(character rune) bool {
			return character != '_' && !unicode.IsLetter(character) && !unicode.IsDigit(character)
		})
	}
	words := splitWords(sql)
	return !slices.ContainsFunc(splitWords(name), func(word string) bool { return !slices.Contains(words, word) })
}
