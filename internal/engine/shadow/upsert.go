package shadow

import (
	"context"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/engine/shadow/routine"
	"github.com/pgland/pgland/internal/engine/shadow/unsupported"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// addUpsert adds INSERT ... ON CONFLICT as three steps. The first stores the proposed rows, with their
// defaults. The second inserts those without a conflict, and the third updates the rows with one.
func (p *planner) addUpsert(ctx context.Context, statement *pg.InsertStmt, returned *table) error {
	target, err := p.resolveTarget(ctx, statement.Relation)
	if err != nil {
		return err
	}
	arbiters, err := p.listArbiters(ctx, statement, target)
	if err != nil {
		return err
	}
	proposed, err := p.addProposedRows(ctx, statement, target)
	if err != nil {
		return err
	}
	p.resolvesConflicts = true
	clause := statement.OnConflictClause
	alias := getAlias(statement.Relation)
	var parts printer
	source := proposed.QualifiedName
	conditions := []string{"true"}
	// A generated value conflicts only by accident, and the copy's index then declines the change.
	arbiters = slices.DeleteFunc(arbiters, func(index indexFacts) bool { return slices.ContainsFunc(index.Columns, proposed.isAlwaysGenerated) })
	for _, index := range arbiters {
		conditions = append(conditions,
			fmt.Sprintf(`NOT EXISTS (SELECT FROM %s %s WHERE %s)`, target.QualifiedName, syntax.QuoteIdentifier(alias), parts.formatConflict(index, alias)))
	}
	if clause.Action == pg.OnConflictAction_ONCONFLICT_NOTHING && len(arbiters) == 1 && !proposed.isOrdered {
		// Of several proposed rows with one value, PostgreSQL inserts whichever comes first. Staging keeps no order, so they must be equal.
		err = p.addEqualDuplicatesGuard(ctx, proposed, arbiters[0])
		if err != nil {
			return err
		}
		target.hasWindowOrder = target.hasWindowOrder || proposed.hasWindowOrder
		proposed.hasWindowOrder = false
		source = fmt.Sprintf(`(SELECT *, pg_catalog.row_number() OVER (PARTITION BY %s, %s) OPERATOR(pg_catalog.=) 1 OR (%[2]s) IS NOT TRUE AS pgland_is_first FROM %s)`,
			arbiters[0].formatEntries(), arbiters[0].formatHasEntry(), source)
		conditions[0] = "pgland_is_first"
	} else {
		proposed.facts.Indexes = arbiters
	}
	insert := parts.parse(`%s`, target.expand(`INSERT INTO {table} AS %s ({stored}) OVERRIDING SYSTEM VALUE SELECT {stored} FROM %s excluded WHERE %s`,
		syntax.QuoteIdentifier(alias), source, strings.Join(conditions, " AND ")))
	writes := []*pg.Node{insert}
	if clause.Action == pg.OnConflictAction_ONCONFLICT_UPDATE && len(arbiters) > 0 {
		update := parts.parse(`UPDATE %s %s SET pgland_column = 0 FROM %s excluded WHERE %s AND %s`, target.QualifiedName, syntax.QuoteIdentifier(alias),
			proposed.QualifiedName, parts.formatConflict(arbiters[0], alias), parts.formatExpression(clause.WhereClause))
		if parts.err != nil || len(arbiters) > 1 {
			return unsupported.New("Use ON CONFLICT ON CONSTRAINT.", "its ON CONFLICT DO UPDATE matches several indexes")
		}
		update.GetUpdateStmt().TargetList = clause.TargetList
		writes = append(writes, update)
	}
	return p.addDisjointWrites(ctx, writes, statement.ReturningList, returned, parts.err)
}

// addEqualDuplicatesGuard declines two rows of proposed that have one entry in arbiter, and differ in a column that the statement sets.
func (p *planner) addEqualDuplicatesGuard(ctx context.Context, proposed *table, arbiter indexFacts) error {
	columns := slices.DeleteFunc(slices.Clone(proposed.listedColumns), func(name string) bool {
		return proposed.isCanonical(name) && slices.ContainsFunc(arbiter.Entries, func(entry indexEntry) bool { return entry.Expression == name })
	})
	if len(columns) == 0 {
		return nil
	}
	sql := fmt.Sprintf(`SELECT FROM %s WHERE %s GROUP BY %s HAVING pg_catalog.count(DISTINCT ROW(%s)::pg_catalog.text) OPERATOR(pg_catalog.>) 1`,
		proposed.QualifiedName, arbiter.formatHasEntry(), arbiter.formatEntries(), joinColumns("", columns))
	violation := newDeclination("it proposes two different rows with the same values of %s, and their order decides which one is inserted", arbiter.formatEntries())
	violation.Hint = "Choose one with SELECT DISTINCT ON and ORDER BY."
	return p.addGuard(ctx, guard{sql, violation})
}

// addDisjointWrites adds statements of which no two write the same row, unless err is set.
func (p *planner) addDisjointWrites(ctx context.Context, nodes, returning []*pg.Node, returned *table, err error) error {
	hasModification := false
	for index := 0; err == nil && index < len(nodes); index++ {
		*getClauses(nodes[index]).returning = returning
		err = p.addWrite(ctx, write{node: nodes[index], returned: returned, isDisjoint: hasModification})
		hasModification = hasModification || nodes[index].GetInsertStmt() == nil
	}
	return err
}

// listArbiters returns the indexes that PostgreSQL infers for the ON CONFLICT clause of statement.
func (p *planner) listArbiters(ctx context.Context, statement *pg.InsertStmt, target *table) ([]indexFacts, error) {
	var parts printer
	sql := parts.formatStatement(&pg.Node{Node: &pg.Node_InsertStmt{InsertStmt: statement}})
	if parts.err != nil {
		return nil, parts.err
	}
	explained, err := p.explainStatement(ctx, sql, false)
	if err != nil {
		return nil, err
	}
	var arbiters []indexFacts
	for _, index := range target.facts.Indexes {
		isInferred := slices.Contains(explained.ArbiterNames, index.Name) || (statement.OnConflictClause.Infer == nil && index.IsUnique && !index.IsInherited)
		if isInferred && len(index.Entries) == 0 {
			return nil, unsupported.New("Use INSERT ... WHERE NOT EXISTS.",
				"its ON CONFLICT uses the index %s, which is on one partition, or has NULLS NOT DISTINCT or its own operator class", index.Name)
		}
		if isInferred {
			arbiters = append(arbiters, index)
		}
	}
	return arbiters, nil
}

// addProposedRows returns a local table with the rows that statement proposes. PostgreSQL
// applies defaults and CHECK constraints to those before it looks for conflicts.
func (p *planner) addProposedRows(ctx context.Context, statement *pg.InsertStmt, target *table) (*table, error) {
	triggers, err := p.inspectTriggers(ctx, target, p.program.Catalog.ListLeaves(target.OID), routine.Writes{Inserts: true})
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(triggers, func(trigger *routine.Trigger) bool { return trigger.IsBefore }) {
		return nil, unsupported.New("Use MERGE, or INSERT ... WHERE NOT EXISTS.", "it has ON CONFLICT, and %s has a BEFORE INSERT trigger", target.QualifiedName)
	}
	proposed, err := p.createIntermediate(ctx, p.takeName(), `(LIKE `+target.QualifiedName+`)`)
	if err != nil {
		return nil, err
	}
	proposed.definitions = target.listFragmentDefinitions()
	proposed.facts.Columns = target.facts.Columns
	insert := &pg.InsertStmt{
		Relation: &pg.RangeVar{Schemaname: temporarySchema, Relname: proposed.Name, Inh: true},
		Cols:     statement.Cols, SelectStmt: statement.SelectStmt, WithClause: statement.WithClause, Override: statement.Override,
	}
	return proposed, p.addWrite(ctx, write{node: &pg.Node{Node: &pg.Node_InsertStmt{InsertStmt: insert}}})
}

// formatConflict returns the condition that the rows named alias and "excluded" have the same entry in index.
func (r *printer) formatConflict(index indexFacts, alias string) string {
	qualify := func(sql, qualifier string) string {
		expression := syntax.ParseExpression(sql)
		syntax.Walk(expression, func(node any) bool {
			column, isColumn := node.(*pg.ColumnRef)
			if isColumn {
				column.Fields = []*pg.Node{pg.MakeStrNode(qualifier), column.Fields[len(column.Fields)-1]}
			}
			return true
		})
		return r.formatExpression(expression)
	}
	conditions := []string{qualify(index.Predicate, alias), qualify(index.Predicate, "excluded")}
	for _, entry := range index.Entries {
		conditions = append(conditions, entry.formatComparison(qualify(entry.Expression, alias), "=", qualify(entry.Expression, "excluded")))
	}
	return strings.Join(conditions, " AND ")
}

// addMerge adds a step for each INSERT of statement, one for the matched rows, and one for the target's other rows.
func (p *planner) addMerge(ctx context.Context, statement *pg.MergeStmt, returned *table) error {
	target, err := p.resolveTarget(ctx, statement.Relation)
	if err != nil {
		return err
	}
	var parts printer
	with := parts.formatWith(statement.WithClause)
	source := parts.formatFromItem(statement.SourceRelation)
	condition := parts.formatExpression(statement.JoinCondition)
	alias := syntax.QuoteIdentifier(getAlias(statement.Relation))
	clauses := map[pg.MergeMatchKind][]*pg.Node{}
	for _, clause := range statement.MergeWhenClauses {
		clauses[clause.GetMergeWhenClause().MatchKind] = append(clauses[clause.GetMergeWhenClause().MatchKind], clause)
	}
	var writes []*pg.Node
	unmatched := fmt.Sprintf(`FROM %s WHERE NOT EXISTS (SELECT FROM %s %s WHERE %s)`, source, target.QualifiedName, alias, condition)
	for _, entry := range clauses[pg.MergeMatchKind_MERGE_WHEN_NOT_MATCHED_BY_TARGET] {
		clause := entry.GetMergeWhenClause()
		insert := parts.parse(`%s INSERT INTO %s AS %s SELECT %s AND %s`, with, target.QualifiedName, alias, unmatched, parts.formatExpression(clause.Condition))
		if clause.CommandType == pg.CmdType_CMD_INSERT && parts.err == nil {
			insert.GetInsertStmt().Override = clause.Override
			setInsertedValues(insert.GetInsertStmt(), clause.TargetList, clause.Values)
			writes = append(writes, insert)
		}
		unmatched += ` AND ` + parts.formatExpression(clause.Condition) + ` IS NOT TRUE`
	}
	insertCount := len(writes)
	addActions := func(actions []*pg.Node, with, source, condition string) {
		merge := parts.parse(`%s MERGE INTO %s %s USING %s ON %s WHEN MATCHED THEN DELETE`, with, target.QualifiedName, alias, source, condition)
		for _, action := range actions {
			action.GetMergeWhenClause().MatchKind = pg.MergeMatchKind_MERGE_WHEN_MATCHED
		}
		if len(actions) > 0 && parts.err == nil {
			merge.GetMergeStmt().MergeWhenClauses = actions
			writes = append(writes, merge)
		}
	}
	addActions(clauses[pg.MergeMatchKind_MERGE_WHEN_MATCHED], with, source, condition)
	if len(clauses[pg.MergeMatchKind_MERGE_WHEN_NOT_MATCHED_BY_SOURCE]) > 0 && parts.err == nil {
		err = target.requireKey()
		if err != nil {
			return err
		}
		others, err := p.addIntermediate(ctx, p.takeName(), fmt.Sprintf(`%s SELECT %s FROM %s %s WHERE NOT EXISTS (SELECT FROM %s WHERE %s)`,
			with, joinColumns("", target.Key), target.QualifiedName, alias, source, condition))
		if err != nil {
			return err
		}
		addActions(clauses[pg.MergeMatchKind_MERGE_WHEN_NOT_MATCHED_BY_SOURCE], "", others.QualifiedName,
			target.formatKeyMatch(target.listKeyColumns(getAlias(statement.Relation)), target.listKeyColumns(others.Name)))
	}
	if len(writes) > 1 && syntax.Contains(statement, hasArbitraryLimit) {
		return unsupported.New("Add ORDER BY.", "the source of its MERGE has LIMIT or OFFSET without ORDER BY")
	}
	if parts.err == nil && len(writes) == insertCount+2 {
		err = p.checkColumnTriggers(ctx, target, writes[insertCount:])
		if err != nil {
			return err
		}
	}
	earlierGenerationCount := len(p.generations)
	err = p.addDisjointWrites(ctx, writes, statement.ReturningList, returned, parts.err)
	if err == nil && insertCount > 1 && len(p.generations) > earlierGenerationCount {
		return unsupported.New("Use one INSERT action, with CASE in its values.",
			"its MERGE has several INSERT actions, and generates identifiers or clock readings in the order of its source")
	}
	return err
}

// checkColumnTriggers takes the statements into which a MERGE is divided. An UPDATE OF trigger fires for each of its updates if any action sets the column.
func (p *planner) checkColumnTriggers(ctx context.Context, target *table, merges []*pg.Node) error {
	var triggerNames [][]string
	for _, merge := range merges {
		columns := describeModification(merge, target).columns
		if target.isLocal || len(columns) == 0 {
			return nil
		}
		triggers, err := p.inspectTriggers(ctx, target, p.program.Catalog.ListLeaves(target.OID), routine.Writes{Updates: true, AssignedColumns: columns})
		if err != nil {
			return err
		}
		var names []string
		for _, trigger := range triggers {
			names = append(names, trigger.Name)
		}
		triggerNames = append(triggerNames, names)
	}
	if !slices.Equal(triggerNames[0], triggerNames[1]) {
		return unsupported.New("Write the actions for WHEN NOT MATCHED BY SOURCE as a separate statement.",
			"only some actions of its MERGE set the columns of an UPDATE OF trigger on %s, which fires for all", target.QualifiedName)
	}
	return nil
}

func hasArbitraryLimit(node any) bool {
	query, _ := node.(*pg.SelectStmt)
	return (query.GetLimitCount() != nil || query.GetLimitOffset() != nil) && len(query.SortClause) == 0
}

// setInsertedValues makes insert, which has a SELECT, give each of columns its element of values.
func setInsertedValues(insert *pg.InsertStmt, columns, values []*pg.Node) {
	insert.Cols = nil
	query := insert.SelectStmt.GetSelectStmt()
	for index, value := range values {
		if value.GetSetToDefault() == nil {
			insert.Cols = append(insert.Cols, columns[index])
			query.TargetList = append(query.TargetList, pg.MakeResTargetNodeWithVal(value, 0))
		}
	}
}
