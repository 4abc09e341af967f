package relational

import (
	"fmt"
	"slices"
)

// Tree is a lowered statement. It is immutable, and safe for concurrent use.
//
// Each row that the statement returns or writes has a key: the primary key of the
// written row, a group, a partition, or no column at all for a global sum.
type Tree struct {
	analysis *Analysis
	plan     *statementPlan
	// followers is nil unless a common table expression writes.
	followers *followers
	// rows is the plan's source with the subqueries of its output values.
	rows   operator
	key    []*column
	inputs []*Input
	// keepersByLevel has each keeper at a greater index than those below it.
	keepersByLevel [][]keeper
	// readsOnlyCopies is true if rows reads tables only through keepers.
	readsOnlyCopies bool
}

// Keys selects keys of a tree.
type Keys struct {
	Rows []Row
	// IsComplement selects all other keys.
	IsComplement bool
	// Entries, if any, are all those of Rows. The statement then uses them instead of
	// computing its source. They need [Tree.CanUseEntries].
	Entries []Row
}

// ListInputs returns the relations that the statement's own text reads. It omits what is
// read by triggers, constraints, defaults, ON CONFLICT and functions in output values.
func (t *Tree) ListInputs() []*Input { return t.inputs }

// ListUntrackedOIDs returns the tables that the statement's text reads outside the tree,
// as the UPDATE does in "WITH added AS (INSERT ... RETURNING ...) UPDATE ... FROM added".
// Restrict is exact for such a statement too, but its entries say nothing about those reads.
func (t *Tree) ListUntrackedOIDs() []uint32 {
	if t.followers == nil {
		return nil
	}
	return t.followers.tableOIDs
}

// GetTarget returns the input whose unique key, [Input.KeyColumns], is the tree's key, or nil.
func (t *Tree) GetTarget() *Input {
	origins := mapSlice(t.key, func(column *column) *column { return column.origin })
	for _, source := range t.listScans() {
		if source.input.relation.IsKeyUnique && slices.Equal(origins, source.listLocators()) {
			return source.input
		}
	}
	return nil
}

// ListCrossKeyColumns returns the columns of [Tree.GetTarget] that the statement can read,
// for one key, in the rows of other keys. isKnown is false if any update of such a row can matter.
func (t *Tree) ListCrossKeyColumns() (names []string, isKnown bool) {
	target := t.GetTarget()
	scans := filterSlice(t.listScans(), func(source *scan) bool { return source.input == target })
	if target == nil || len(scans) < target.ScanCount {
		return nil, false
	}
	keyIndex := slices.IndexFunc(scans, func(source *scan) bool { return slices.Contains(source.columns, t.key[0].origin) })
	for _, source := range slices.Delete(scans, keyIndex, keyIndex+1) {
		names = append(names, mapSlice(listUsed(source.columns), source.getColumnName)...)
	}
	isStored := func(name string) bool { return target.relation.Columns[target.relation.findColumn(name)].IsInFeed }
	return names, len(filterSlice(names, isStored)) == len(names)
}

// IsDivisible reports whether executing the statement once for each part of a
// partition of the keys equals executing it once, provided that no part reads what
// another has written. Triggers and constraints are not considered.
func (t *Tree) IsDivisible() bool {
	choosesArbitraryRows := slices.ContainsFunc(listOperators(t.rows), func(source operator) bool {
		limited, isSort := source.(interface{ isArbitrary() bool })
		return isSort && limited.isArbitrary()
	})
	// A later statement can take its order from the created table.
	createsOrderedTable := t.isInsert() && t.GetPreparation() != "" && hasImplicitOrder(t.plan.source)
	return t.plan.isDivisible && !choosesArbitraryRows && !createsOrderedTable && (t.followers == nil || t.followers.isRowwise)
}

// IsWrite reports whether the statement writes rows.
func (t *Tree) IsWrite() bool { return t.plan.isWrite || t.followers != nil }

// DependsOnClock reports whether now() affects anything but the output values.
func (t *Tree) DependsOnClock() bool { return len(listClockValues(t.rows)) > 0 }

// GetAnalysis returns the analysis from which t was lowered.
func (t *Tree) GetAnalysis() *Analysis { return t.analysis }

// GetPreparation returns a statement that must run once before the SQL of
// [Tree.Restrict] or [Tree.FormatExecution], or "". CREATE TABLE AS becomes such a
// statement, which creates the empty table, and an INSERT.
func (t *Tree) GetPreparation() string { return t.analysis.Preparation }

func (t *Tree) listKeepers() []keeper { return slices.Concat(t.keepersByLevel...) }

func (t *Tree) formatSource(state *State, keys Keys) string {
	var rows selection
	switch {
	case len(keys.Entries) > 0:
		rows = t.formatEntries(keys.Entries)
	case keys.IsComplement:
		rows = t.rows.restrict(state, nil).addConditions("(" + restrictToKeys(t.key, keys.Rows)[0].format(state) + ") IS NOT TRUE")
	default:
		rows = t.rows.restrict(state, restrictToKeys(t.key, keys.Rows))
	}
	query := rows.formatQuery(listNames(unite(t.listLocators(), t.key, t.plan.inputs)))
	if t.IsWrite() {
		return sourceName + " AS MATERIALIZED (" + query + ")"
	}
	return sourceName + " AS (" + query + ")"
}

// Restrict returns the statement for only the given keys, to run in the proposal's
// own session. It uses the totals and other results that state keeps.
func (t *Tree) Restrict(state State, keys Keys) string {
	state.isExecuting = true
	var commonTables []string
	var sql string
	if t.plan.prefix != "" && len(keys.Entries) == 0 && len(state.Sources) == 0 && len(state.kept) == 0 && (keys.IsComplement || !t.needsPushdown()) {
		sql = t.plan.prefix + t.formatTargetCondition(&state, keys) + t.plan.suffix
	} else {
		commonTables = []string{t.formatSource(&state, keys)}
		sql = t.plan.sql.format(&state)
	}
	if t.followers != nil {
		commonTables = slices.Concat(commonTables, []string{t.followers.declaration + " (" + sql + ")"}, t.followers.commonTables)
		sql = t.followers.main
	}
	if len(commonTables) == 0 {
		return sql
	}
	return "WITH " + joinList(commonTables) + " " + sql
}

// needsPushdown reports whether the original text would stay slow with a condition on the key.
func (t *Tree) needsPushdown() bool {
	return t.rows.getNode().hasGroups || slices.ContainsFunc(listOperatorsOfType[*filter](t.rows), (*filter).isCorrelatedWithoutIndex)
}

func (t *Tree) formatTargetCondition(state *State, keys Keys) string {
	onTarget := restrictToKeys(t.key, keys.Rows)[0]
	for index, term := range onTarget.terms {
		onTarget.terms[index].value = readFromTarget(t.plan.target, t.plan.targetAlias, term.value)
	}
	switch {
	case !keys.IsComplement:
		return onTarget.format(state)
	case t.plan.target.input.relation.IsKeyUnique:
		return "NOT (" + onTarget.format(state) + ")"
	default:
		return "(" + onTarget.format(state) + ") IS NOT TRUE"
	}
}

// FormatExecution is [Tree.Restrict] for a write, as a query that also returns the
// entries of the rows from which it computed its writes. If a customer's commit made it
// skip one of them, the digests are NULL.
func (t *Tree) FormatExecution(state State, keys Keys) string {
	state.isExecuting = true
	rest := t.followers
	if rest == nil {
		rest = &followers{declaration: writeName + " AS", name: writeName}
	}
	commonTables := append([]string{t.formatSource(&state, keys), rest.declaration + " (" + t.plan.returningSQL.format(&state) + ")"}, rest.commonTables...)
	values := append(listTextValues(t.key), "CASE WHEN "+t.formatIsComplete(rest.name)+" THEN "+t.formatDigest()+" END")
	query := "SELECT " + joinList(values) + " FROM " + sourceName
	if rest.main != "" {
		commonTables = append(commonTables, "pgland_main AS MATERIALIZED ("+rest.main+")")
	}
	if rest.isMainQuery {
		// The query's rows are discarded, but its errors and side effects are not.
		query += " UNION ALL SELECT " + joinList(slices.Repeat([]string{"NULL"}, len(values))) + " FROM pgland_main HAVING pg_catalog.count(*) IS NULL"
	}
	return "WITH " + joinList(commonTables) + " " + query
}

// formatIsComplete returns the condition that the write named name has found every target row of the source.
func (t *Tree) formatIsComplete(name string) string {
	target := t.plan.target
	if target == nil {
		return "true"
	}
	locators := target.listLocators()
	if t.plan.isMerge {
		// MERGE need not write each matched row. It runs last, because nothing reads its result.
		name = fmt.Sprintf("(SELECT FROM %s %s WHERE EXISTS (SELECT FROM %s WHERE %s) FOR KEY SHARE)",
			target.input.relation.Source, targetName, sourceName, target.formatTargetMatch())
	}
	return fmt.Sprintf("(SELECT pg_catalog.count(*) FROM %s) OPERATOR(pg_catalog.=) (SELECT pg_catalog.count(%s) FROM (SELECT DISTINCT %s FROM %s))",
		name, locators[0].name, joinList(listNames(locators)), sourceName)
}

// formatTargetMatch returns the condition that a row of the source is for the target row of s.
func (s *scan) formatTargetMatch() string {
	return formatConjunction(mapSlice(s.listLocators(), func(locator *column) string {
		return readFromTarget(s, targetName, expression{locator, " " + locator.dataType.getEquality() + " " + locator.name}).format(nil)
	}))
}

func (t *Tree) formatDigest() string {
	if t.analysis.IsCheck {
		return "''::pg_catalog.text"
	}
	return "ROW(" + joinList(listNames(t.plan.inputs)) + ")::pg_catalog.text"
}
