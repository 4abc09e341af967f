package analyzer

// This file covers the functions, views and permanent tables that a file creates. No other
// session sees a new table before the commit, so it is analyzed as a temporary one.

import (
	"cmp"
	"math"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

const temporarySchema = "pg_temp"

// createdObjects holds, by name, the temporary functions and views created so far.
type createdObjects struct {
	temporaryFunctions map[string][]*functionDefinition
	temporaryViews     map[string]*pg.ViewStmt
	// usedFunctionNames has the names that were resolved. Shared code is analyzed only once.
	usedFunctionNames map[string]bool
	functionCount     uint32
	// backupNames has the unqualified name of each permanent table that a statement may create.
	backupNames map[string]bool
}

func newCreatedObjects() createdObjects {
	return createdObjects{
		temporaryFunctions: map[string][]*functionDefinition{}, temporaryViews: map[string]*pg.ViewStmt{},
		usedFunctionNames: map[string]bool{}, backupNames: map[string]bool{},
	}
}

// addTemporaryFunctions returns the stored and the temporary functions with this name.
func (c *createdObjects) addTemporaryFunctions(name string, stored []*functionDefinition) []*functionDefinition {
	c.usedFunctionNames[name] = true
	return slices.Concat(stored, c.temporaryFunctions[name])
}

func (a *analyzer) declareFunction(statement *pg.CreateFunctionStmt, env environment) {
	schemaName, name := syntax.SplitName(statement.Funcname)
	a.declareSessionObject(env)
	a.schema.functionCount++
	function := &functionDefinition{OID: math.MaxUint32 - a.schema.functionCount, Name: name, Volatility: "v", isTemporary: true}
	function.Definition, _ = syntax.FormatStatement(&pg.Node{Node: &pg.Node_CreateFunctionStmt{CreateFunctionStmt: statement}})
	function.parseBody() // Without a body, each call is opaque.
	hasSettings := slices.ContainsFunc(statement.Options, func(option *pg.Node) bool { return option.GetDefElem().GetDefname() == "set" })
	if schemaName != temporarySchema || env.isNested || hasSettings || a.schema.usedFunctionNames[name] {
		env.markOpaque("the definition of the function %s is not analyzed", name)
	}
	a.schema.temporaryFunctions[name] = append(a.schema.temporaryFunctions[name], function)
}

func (a *analyzer) declareView(statement *pg.ViewStmt, env environment) {
	name := statement.View.Relname
	a.declareSessionObject(env)
	if env.isNested || a.schema.temporaryViews[name] != nil || a.temporaryTables[name] != nil || len(a.schema.listRelations(name)) > 0 {
		env.markOpaque("the name of the temporary view %s has several meanings", name)
	}
	a.schema.temporaryViews[name] = statement
}

func (a *analyzer) declareSessionObject(env environment) {
	a.analyzeEventTriggers(env)
	a.usesSessionState = true
	env.site.sessionUse.IsBarrier = true
}

// summarizeTemporaryFunction is summarizeFunction for a function that no other session can call.
func (a *analyzer) summarizeTemporaryFunction(function *functionDefinition) codeSummary {
	if function.summary == nil {
		function.summary = &codeSummary{usesDatabase: true, writes: true} // This is the result for a recursive call.
		inner := newAnalyzer(a.schema.ctx, a.schema.querier, a.catalog)
		inner.isSummary = true
		inner.schema = a.schema
		inner.analyzeOverload(function, nil, environment{site: inner.newSite(), scope: &scope{}})
		function.summary.writes = len(inner.writes) > 0 || slices.ContainsFunc(inner.sites, (*site).isHidingWrites)
	}
	return *function.summary
}

// getCreatedTableKey returns the key in temporaryTables of a table that a statement creates.
// isNew is false if a permanent table has that name already.
func (a *analyzer) getCreatedTableKey(name *pg.RangeVar, env environment) (key string, isNew bool) {
	a.schema.backupNames[name.Relname] = a.schema.backupNames[name.Relname] || !hasTemporaryName(name)
	if hasTemporaryName(name) {
		return name.Relname, true
	}
	schemaName := a.getCreationSchema(name, env)
	exists := slices.ContainsFunc(a.schema.listRelations(name.Relname), func(found relationDefinition) bool { return found.Schema == schemaName })
	return schemaName + "." + name.Relname, !exists
}

func (a *analyzer) getCreationSchema(name *pg.RangeVar, env environment) string {
	if name.Schemaname == "" && (a.changesSettings || env.isNested) {
		a.ambiguousSites = append(a.ambiguousSites, env.site)
	}
	return cmp.Or(name.Schemaname, cmp.Or(a.catalog.SearchPath...))
}

// hidesRelation reports whether a new table can take the place of an existing one in later statements.
func (a *analyzer) hidesRelation(name *pg.RangeVar) bool {
	isSearched := name.Schemaname == "" || name.Schemaname == temporarySchema || slices.Contains(a.catalog.SearchPath, name.Schemaname)
	return isSearched && (len(a.schema.listRelations(name.Relname)) > 0 || a.schema.temporaryViews[name.Relname] != nil)
}

// openCreatedRelation returns nil unless name denotes a temporary view or a new permanent table.
func (a *analyzer) openCreatedRelation(name *pg.RangeVar, isTarget bool, env environment) *relation {
	if name.Schemaname == "" || name.Schemaname == temporarySchema {
		view := a.schema.temporaryViews[name.Relname]
		switch {
		case a.temporaryTables[name.Relname] != nil:
			return nil
		case view != nil:
			opened := a.openView(name.Relname, relationDefinition{viewQuery: view.Query}, isTarget, env)
			opened.renameColumns(view.Aliases)
			return opened
		}
	}
	key := a.findBackupKey(name)
	if key == "" {
		return nil
	}
	opened := a.openTemporaryTable(key, isTarget, env)
	opened.schema = strings.TrimSuffix(key, "."+name.Relname)
	return opened
}

// findBackupKey returns the key in temporaryTables of the new permanent table that name denotes, or "".
func (a *analyzer) findBackupKey(name *pg.RangeVar) string {
	schemaNames := a.catalog.SearchPath
	if name.Schemaname != "" {
		schemaNames = []string{name.Schemaname}
	}
	for _, schemaName := range schemaNames {
		key := schemaName + "." + name.Relname
		if a.temporaryTables[key] != nil {
			return key
		}
	}
	return ""
}

func hasTemporaryName(name *pg.RangeVar) bool {
	return name.Relpersistence == "t" || name.Schemaname == temporarySchema
}
