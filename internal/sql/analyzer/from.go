package analyzer

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// addFromItems analyzes a FROM list and makes its items visible in env.scope.
func (a *analyzer) addFromItems(items []*pg.Node, env environment) {
	for _, item := range items {
		env.scope.addItems(a.analyzeFromItem(item, env.scope, env))
	}
}

// analyzeFromItem returns the names that item makes visible. lateral holds the
// earlier items, and env.scope is the level that item belongs to.
func (a *analyzer) analyzeFromItem(item *pg.Node, lateral *scope, env environment) *scope {
	inner := env
	inner.scope = lateral
	if a.isTooComplex(env) || len(lateral.output.columns)+len(lateral.relations) > maxLevelColumns {
		env.markOpaque(tooComplexReason)
		return &scope{output: *newOpenRelation()}
	}
	switch node := syntax.Unwrap(item).(type) {
	case *pg.RangeVar:
		return newItemScope(a.openRelation(node, env))
	case *pg.JoinExpr:
		return a.analyzeJoin(node, lateral, env)
	case *pg.RangeSubselect:
		if !node.Lateral {
			inner.scope = env.scope.parent
		}
		return newItemScope(a.analyzeStatement(node.Subquery, inner).applyAlias(node.Alias))
	case *pg.RangeTableSample:
		a.readExpression(slices.Concat(node.Args, []*pg.Node{node.Repeatable}), inner)
		sampled := a.analyzeFromItem(node.Relation, lateral, env)
		sampled.output.markAll() // An update moves a row into or out of the sample.
		return sampled
	case *pg.RangeFunction:
		a.readExpression(node.Functions, inner)
		env.site.inlinesNestedCode = env.site.inlinesNestedCode || syntax.Contains(node.Functions, a.isUserCall)
		output := newOpenRelation()
		call := node.Functions[0].GetList().GetItems()[0].GetFuncCall()
		_, output.name = syntax.SplitName(call.GetFuncname())
		if literals := a.listUnnestedLiterals(node); literals != nil {
			output.hasUnknownWidth = false
			output.columns = []*column{{name: cmp.Or(node.Alias.GetAliasname(), output.name), literals: literals}}
		}
		return newItemScope(output.applyAlias(node.Alias))
	default: // XMLTABLE and JSON_TABLE
		a.readExpression(node, inner)
		output := newOpenRelation()
		if aliased, ok := node.(interface{ GetAlias() *pg.Alias }); ok {
			output.applyAlias(aliased.GetAlias())
		}
		return newItemScope(output)
	}
}

func (a *analyzer) analyzeJoin(join *pg.JoinExpr, lateral *scope, env environment) *scope {
	left := a.analyzeFromItem(join.Larg, lateral, env)
	rightLateral := &scope{parent: env.scope.parent}
	rightLateral.addItems(lateral)
	rightLateral.addItems(left)
	right := a.analyzeFromItem(join.Rarg, rightLateral, env)
	joined := &scope{parent: env.scope.parent}
	joined.addItems(left)
	joined.addItems(right)

	// The join condition restricts only a side whose unmatched rows are dropped.
	keepsLeft := join.Jointype == pg.JoinType_JOIN_LEFT || join.Jointype == pg.JoinType_JOIN_FULL
	keepsRight := join.Jointype == pg.JoinType_JOIN_RIGHT || join.Jointype == pg.JoinType_JOIN_FULL
	var restricted, nullable []*column
	if !keepsLeft {
		restricted = left.listColumns()
	} else {
		nullable = right.listColumns()
	}
	if !keepsRight {
		restricted = append(restricted, right.listColumns()...)
	} else {
		nullable = append(nullable, left.listColumns()...)
	}
	env.scope = joined
	a.applyCondition(join.Quals, restricted, env)
	if join.IsNatural || len(join.UsingClause) > 0 {
		a.mergeJoinColumns(join, left, right, restricted, env)
	}
	// Removing a row of the nullable side adds a null-extended row, so later
	// conditions do not restrict that side.
	for _, current := range nullable {
		current.isPushable = false
	}
	if join.Alias != nil {
		return newItemScope(joined.output.copyRelation().applyAlias(join.Alias))
	}
	return joined
}

// mergeJoinColumns handles USING and NATURAL. It replaces env.scope.output.
func (a *analyzer) mergeJoinColumns(join *pg.JoinExpr, left, right *scope, restricted []*column, env environment) {
	output := &env.scope.output
	names := syntax.GetNames(join.UsingClause)
	if join.IsNatural && output.isOpen() {
		output.markAll()
		*output = *newOpenRelation()
		return
	}
	for _, current := range left.output.columns {
		if join.IsNatural && right.output.findColumn(current.name) != nil {
			names = append(names, current.name)
		}
	}
	var merged []*column
	for _, name := range names {
		leftColumn, rightColumn := left.output.getColumn(name), right.output.getColumn(name)
		result := deriveColumn(name, leftColumn, rightColumn)
		result.mark()
		for _, pair := range [][2]*column{{leftColumn, rightColumn}, {rightColumn, leftColumn}} {
			if target := pair[0]; target.isPushable && slices.Contains(restricted, target) {
				target.access.conjuncts = append(target.access.conjuncts, newJoinTerm(target.attribute, pair[1]))
				target.access.addEquality(target.attribute.Name, a.identifyColumn(pair[1]))
			}
		}
		// The merged column has the common type, which only equal classes preserve.
		isSameClass := leftColumn.access != nil && rightColumn.access != nil && leftColumn.attribute.class == rightColumn.attribute.class
		if isSameClass && join.Jointype == pg.JoinType_JOIN_RIGHT {
			result = rightColumn
		} else if isSameClass && join.Jointype != pg.JoinType_JOIN_FULL {
			result = leftColumn
		}
		if result.access == nil && (join.Jointype == pg.JoinType_JOIN_LEFT || join.Jointype == pg.JoinType_JOIN_INNER) {
			result.identity = leftColumn.identity
		}
		merged = append(merged, result)
	}
	output.columns = slices.Concat(merged, slices.DeleteFunc(output.columns, func(current *column) bool {
		return slices.Contains(names, current.name)
	}))
	if alias := join.JoinUsingAlias; alias != nil {
		env.scope.relations = append(env.scope.relations, &relation{name: alias.Aliasname, columns: merged})
	}
}

// openRelation resolves a name in a FROM clause.
func (a *analyzer) openRelation(name *pg.RangeVar, env environment) *relation {
	var opened *relation
	if common := env.scope.findCommonTable(name.Relname); common != nil && name.Schemaname == "" {
		opened = common.copyRelation()
	} else if reference, isImage := proposal.GetImageReference(name); isImage {
		opened = a.openImage(reference, env)
		opened.schema = name.Schemaname
	} else {
		opened = a.openStoredRelation(name, false, env)
	}
	opened.name = name.Relname
	a.columnCount += len(opened.columns)
	return opened.applyAlias(name.Alias)
}

func (a *analyzer) openImage(reference proposal.ImageReference, env environment) *relation {
	found := a.catalog.FindTable(reference.Schema, reference.Table)
	if reference.Schema == "" {
		found, _ = a.catalog.ResolveImageTable(reference.Table)
	}
	if found == nil || a.schema.getTable(found.OID) == nil {
		env.markOpaque("the table %s is unknown", reference.Table)
		return newOpenRelation()
	}
	image := a.newAccess(accessImage, a.schema.getTable(found.OID), env)
	image.isOld, image.hasWrittenValues = reference.IsOld, true
	opened := newTableRelation(image)
	a.readPolicies(opened, env)
	if image.table.hasInheritanceChildren() {
		env.markUnknownReads("%s has inheritance children", found.QualifiedName)
	}
	return opened
}

// omitOwnRelations returns candidates without pgland's own relations that are neither visible nor in searchPath, unless no other remains.
// Their names, such as jobs, would make the application's ambiguous.
func omitOwnRelations(candidates []relationDefinition, searchPath []string) []relationDefinition {
	remaining := slices.DeleteFunc(slices.Clone(candidates), func(candidate relationDefinition) bool {
		return (candidate.Schema == "pgland" || candidate.Schema == "pgland_shadow") && !candidate.IsVisible && !slices.Contains(searchPath, candidate.Schema)
	})
	if len(remaining) == 0 {
		return candidates
	}
	return remaining
}

// openStoredRelation resolves a table, a view or a temporary table.
func (a *analyzer) openStoredRelation(name *pg.RangeVar, isTarget bool, env environment) *relation {
	created := a.openCreatedRelation(name, isTarget, env)
	if created != nil {
		return created
	}
	if _, isTemporary := a.temporaryTables[name.Relname]; name.Schemaname == "pg_temp" || isTemporary && name.Schemaname == "" {
		if !isTemporary && isTarget {
			env.markOpaque("the temporary relation %s is unknown", name.Relname)
		}
		return a.openTemporaryTable(name.Relname, isTarget, env)
	}
	candidates := a.schema.listRelations(name.Relname)
	if name.Schemaname == "" {
		candidates = omitOwnRelations(candidates, env.searchPath)
	}
	index := slices.IndexFunc(candidates, func(candidate relationDefinition) bool {
		return candidate.Schema == name.Schemaname || name.Schemaname == "" && (candidate.IsVisible || len(candidates) == 1)
	})
	if name.Schemaname == "" && len(candidates) > 1 {
		if found := findInSearchPath(candidates, env.searchPath); found >= 0 {
			index = found
		} else {
			a.ambiguousSites = append(a.ambiguousSites, env.site)
		}
	}
	if index < 0 {
		env.markOpaque("the table %s is unknown", name.Relname)
		return newOpenRelation()
	}
	var opened *relation
	if definition := candidates[index]; definition.ViewDefinition != "" {
		opened = a.openView(name.Relname, definition, isTarget, env)
	} else if table := a.schema.getTable(definition.OID); table != nil {
		opened = a.openTable(table, env)
		opened.base.location = env.location
		opened.base.location.Name = name
	} else { // a system catalog or a sequence
		a.readsSystemTables = true
		a.catalogSites = append(a.catalogSites, env.site)
		opened = newOpenRelation()
		env.site.addUntrackedRead(classifySystemRelation(name.Relname, definition))
		if isTarget { // An update of pg_settings calls set_config.
			a.recordSetting("", env)
		}
	}
	opened.schema = cmp.Or(name.Schemaname, candidates[index].Schema)
	return opened
}

func (a *analyzer) openTable(table *tableDefinition, env environment) *relation {
	opened := newTableRelation(a.newAccess(accessScan, table, env))
	opened.isTable = true
	a.readPolicies(opened, env)
	if table.hasInheritanceChildren() {
		// The analysis tracks writes per partition tree, not per inheritance hierarchy.
		env.markUnknownReads("%s has inheritance children", table.QualifiedName)
	}
	return opened
}

func newTableRelation(source *access) *relation {
	opened := &relation{name: source.table.Name, base: source}
	for _, current := range source.table.Columns {
		opened.columns = append(opened.columns, &column{
			name: current.Name, access: source, attribute: source.table.Attributes[current.Name], isPushable: source.kind == accessScan,
		})
	}
	return opened
}

// readPolicies reads what the row security policies of a table read. A policy
// need not apply to the current role, so it never restricts the rows.
func (a *analyzer) readPolicies(opened *relation, env environment) {
	table := opened.base.table
	if !table.HasRowSecurity {
		return
	}
	env = env.enterDefinition()
	env.isImplicit = true
	env.site.hasImplicitAccess = true
	opened.base.isImplicit = true
	// WITH CHECK sees the new row, so the values do not come from the access.
	row := &relation{name: table.Name}
	for _, current := range opened.columns {
		row.columns = append(row.columns, deriveColumn(current.name, current))
	}
	env.scope = newItemScope(row)
	for _, policy := range table.Policies {
		expression := syntax.ParseExpression(policy)
		if expression == nil {
			env.markOpaque("a policy of %s cannot be parsed", table.QualifiedName)
		}
		a.readExpression(expression, env)
	}
}

func (a *analyzer) openView(name string, definition relationDefinition, isTarget bool, env environment) *relation {
	env = env.enterDefinition()
	// CHECK OPTION evaluates the view's condition on the new row.
	env.isNested = env.isNested || isTarget
	env.mayRepeat = env.mayRepeat || isTarget
	if definition.viewQuery == nil {
		env.markOpaque("the view %s cannot be parsed", name)
		return newOpenRelation()
	}
	opened := a.analyzeStatement(definition.viewQuery, env)
	if definition.InterceptsWrites {
		opened.base = nil
	}
	if isTarget && opened.base == nil {
		env.markOpaque("writes to the view %s are not analyzed", name)
	}
	return opened
}
