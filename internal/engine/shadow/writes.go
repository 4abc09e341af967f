package shadow

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/engine/shadow/routine"
	"github.com/pgland/pgland/internal/engine/shadow/unsupported"
	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// write is an INSERT without ON CONFLICT, an UPDATE, a DELETE, or a MERGE with actions only for matched rows.
type write struct {
	node *pg.Node
	// returned, which may be nil, receives the rows of RETURNING.
	returned *table
	// isDisjoint is true if no earlier part of the statement writes its rows.
	isDisjoint bool
	// isRepeated makes an UPDATE write a row once for each row that it joins to it.
	isRepeated bool
}

// placedWrite is a write in one unit.
type placedWrite struct {
	*placement
	write
	target *table
	// statement follows formatPrefix, and names the target as the file does.
	statement    *pg.Node
	formatPrefix formatter
	// isOnlyPlacement is true if no other unit evaluates the write.
	isOnlyPlacement bool
}

func formatNothing(workspace) string { return "" }

// resolveTarget returns the table that a bound statement writes as relation.
func (p *planner) resolveTarget(ctx context.Context, relation *pg.RangeVar) (*table, error) {
	var oid uint32
	name := joinColumns(cmp.Or(relation.Schemaname, temporarySchema), []string{relation.Relname})
	err := p.connection.QueryRow(ctx, `SELECT $1::text::regclass::oid`, name).Scan(&oid)
	if err != nil || p.locals[oid] != nil {
		return p.locals[oid], err
	}
	t, err := p.resolveTable(oid, relation.Relname)
	if err != nil {
		return nil, err
	}
	return t, p.addTable(ctx, t)
}

func (p *planner) addWrite(ctx context.Context, added write) error {
	target, err := p.resolveTarget(ctx, getClauses(added.node).relation)
	if err != nil {
		return err
	}
	if added.node.GetInsertStmt() != nil {
		return p.addInsert(ctx, added, target)
	}
	description := describeModification(added.node, target)
	description.position = p.getPosition()
	description.cause = p.cause
	err = p.checkModification(added, target, description)
	if err == nil && !p.isInConsequence {
		err = p.storeConstantQueries(ctx, added.node)
	}
	if err != nil {
		return err
	}
	analyzed, err := p.analyzeNode(ctx, added.node)
	if err != nil {
		return err
	}
	if (analyzed.traits.UsesSequences || analyzed.traits.ReadsClock) && analyzed.hasSortedInput {
		return unsupported.New("Number the rows with row_number(), or remove ORDER BY if the order does not matter.",
			"it updates rows with identifiers or clock readings that can be in the order of ORDER BY")
	}
	if added.returned != nil && analyzed.hasSortedInput {
		added.returned.isSorted = true
	}
	earlierGenerationCount := len(p.generations)
	p.recordRowOrder(analyzed)
	placements, err := p.place(ctx, analyzed)
	for index := 0; err == nil && index < len(placements); index++ {
		placed := placedWrite{placement: placements[index], write: added, target: target, isOnlyPlacement: len(placements) == 1}
		err = p.addModification(ctx, placed, analyzed, description)
	}
	if err == nil && description.cause == causeTrigger {
		err = p.checkTriggerWrite(ctx, target, analyzed)
	}
	if err == nil && analyzed.hasSortedInput && hasOrderedValues(p.generations[earlierGenerationCount:]) {
		return errSortedGeneration
	}
	return err
}

func (p *planner) analyzeNode(ctx context.Context, node *pg.Node) (*analyzedSQL, error) {
	sql, err := relational.DeparseStatement(node)
	if err != nil {
		return nil, err
	}
	return p.analyze(ctx, sql, false)
}

// describeModification also replaces each DEFAULT in node by the expression, which the workspace lacks.
func describeModification(node *pg.Node, target *table) ownWrite {
	description := ownWrite{deletes: node.GetDeleteStmt() != nil}
	assignments := slices.Clone(node.GetUpdateStmt().GetTargetList())
	for _, entry := range node.GetMergeStmt().GetMergeWhenClauses() {
		description.deletes = description.deletes || entry.GetMergeWhenClause().CommandType == pg.CmdType_CMD_DELETE
		assignments = append(assignments, entry.GetMergeWhenClause().TargetList...)
	}
	for _, entry := range assignments {
		assignment := entry.GetResTarget()
		description.columns = append(description.columns, assignment.Name)
		if node.GetUpdateStmt() != nil && cmp.Or(assignment.Val.GetTypeCast().GetArg(), assignment.Val).GetAConst().GetIsnull() {
			description.nullColumns = append(description.nullColumns, assignment.Name)
		}
		if assignment.Val.GetSetToDefault() != nil && target.facts.Columns[assignment.Name].Generation == "" {
			assignment.Val = syntax.ParseExpression(cmp.Or(target.facts.Columns[assignment.Name].Default, "NULL"))
		}
	}
	return description
}

func (p *planner) checkModification(added write, target *table, description ownWrite) error {
	changesUniqueValue := slices.ContainsFunc(target.facts.Indexes, func(index indexFacts) bool {
		return index.IsUnique && (description.deletes || target.includesColumn(description.columns, index.Columns))
	})
	hasEarlierInsert := slices.ContainsFunc(target.fragments, func(earlier *fragment) bool { return earlier.firstPosition < p.getPosition() })
	switch {
	case target.isLocal:
		return nil
	case target.includesColumn(description.columns, target.Key):
		return unsupported.New("Leave the key as it is.", "it changes the key of %s", target.QualifiedName)
	case !added.isDisjoint && p.isBeingWritten(piece{table: target}):
		return unsupported.New("Write separate statements.", "it updates or deletes from %s twice", target.QualifiedName)
	case hasEarlierInsert && changesUniqueValue:
		return unsupported.New("Insert the rows last.", "it deletes from %s, or sets a unique column, after an insert into it", target.QualifiedName)
	}
	p.getTableUnit(target)
	return target.requireKey()
}

func (p *planner) addModification(ctx context.Context, placed placedWrite, analyzed *analyzedSQL, description ownWrite) error {
	t := placed.target
	rows := placed.anchor.fragment
	if rows != nil && !t.isLocal {
		p.addGuardStep(placed.owner, placed.formatOrigins, newDeclination("it updates a row that it has inserted into %s", t.QualifiedName))
		return nil
	}
	var parts printer
	placed.statement = parts.parse("%s", placed.FormatStatement(p.now))
	placed.formatPrefix = placed.formatWith
	merge := placed.statement.GetMergeStmt()
	if merge != nil {
		merge.JoinCondition = syntax.ParseExpression(placed.FormatTargetMatch())
	}
	bound := parts.parse("%s", analyzed.boundSQL)
	if parts.err != nil {
		return parts.err
	}
	p.addGenerations(generation{owner: placed.owner, target: t, isInUpdatedRow: rows == nil}, analyzed.traits, nil)
	placed.mayGenerate = placed.mayGenerate || len(t.generatedColumns) > 0
	if placed.mayGenerate {
		t.generatedColumns = addDistinct(t.generatedColumns, description.columns...)
	}
	if rows == nil {
		return p.addOwnWrite(ctx, placed, bound, analyzed.traits, description)
	}
	rows.lastPosition = p.getPosition()
	maps.DeleteFunc(rows.liveColumns, func(name, _ string) bool { return slices.Contains(description.columns, name) })
	format, err := p.formatWrite(placed, placed.anchor, rows.getName, originColumn)
	p.addStep(placed.owner, stagedStep{format: format})
	return err
}

// addOwnWrite adds a modification of a table's own rows. bound is the statement before its lowering.
func (p *planner) addOwnWrite(ctx context.Context, placed placedWrite, bound *pg.Node, traits routine.Traits, description ownWrite) error {
	t := placed.target
	err := p.recordOwnWrite(ctx, t, bound, traits, description)
	if err != nil {
		return err
	}
	// The lowered form reads the workspace twice, which only a join needs.
	isPlain := countNodes[*pg.RangeVar](bound) == 1 && bound.GetMergeStmt() == nil && *getClauses(bound).with == nil
	switch {
	case isPlain:
	case placed.isOnlyPlacement && !placed.isRepeated && bound.GetMergeStmt() == nil:
		placed.addTIDCondition()
	default:
		placed.owner.joinsByKey = true
	}
	getWorkName := func(w workspace) string { return w.expand(t, `{work}`) }
	lowered, err := p.formatWrite(placed, placed.anchor, getWorkName, "")
	if err != nil {
		return err
	}
	step := stagedStep{position: description.position, format: lowered}
	if placed.isRepeated {
		p.mirrorRestriction = "a trigger updates " + t.QualifiedName
		placed.formatPrefix = func(workspace) string {
			return `WITH ` + relational.SourceName + ` AS (SELECT ` + joinColumns("pgland_call", placed.ListSourceColumns()) + `) `
		}
		var formatOnce formatter
		formatOnce, err = p.formatWrite(placed, placed.anchor, getWorkName, "")
		step.format = func(w workspace) string {
			return `DO ` + syntax.QuoteLiteral(fmt.Sprintf(`DECLARE pgland_call record; BEGIN FOR pgland_call IN %s LOOP %s; END LOOP; END`,
				p.routines.Rewrite(placed.formatSource(w), w.schema), p.routines.Rewrite(formatOnce(w), w.schema)))
		}
	}
	if isPlain {
		step.projection, err = newProjection(bound, placed.returned)
		placed.statement = bound
		placed.formatPrefix = formatNothing
		plain, plainError := p.formatWrite(placed, placed.anchor, getWorkName, "")
		err = cmp.Or(err, plainError)
		step.format = func(w workspace) string {
			if w.isMirror {
				return lowered(w)
			}
			return plain(w)
		}
	} else if err == nil {
		step.projection, err = p.newCascadeProjection(placed, bound)
	}
	p.addStep(placed.owner, step)
	return err
}

// addTIDCondition makes an UPDATE or a DELETE of own rows find each target row by its TID, so that the workspace needs no
// index. An index costs an entry for each row version, and its truncation at each commit discards the statements' plans.
func (w placedWrite) addTIDCondition() {
	w.sources[w.Target] = func(current workspace) string {
		return w.anchor.formatOwnRows(current, `*, t.ctid AS `+relational.TIDColumn)
	}
	condition := syntax.ParseExpression(w.AddTargetTID())
	where := getClauses(w.statement).where
	*where = pg.MakeBoolExprNode(pg.BoolExprType_AND_EXPR, append(syntax.ListConjuncts(*where), condition), 0)
}

// formatWrite returns placed.statement for the workspace's relation of written, which getName names.
// originName is the column of that relation with the rows' origin, or "" for a table's own rows.
func (p *planner) formatWrite(placed placedWrite, written piece, getName formatter, originName string) (formatter, error) {
	const placeholder = "pgland_written_relation"
	var parts printer
	statement := parts.parse("%s", parts.formatStatement(placed.statement))
	clauses := getClauses(statement)
	if parts.err != nil {
		return nil, parts.err
	}
	alias := getAlias(clauses.relation)
	clauses.relation.Alias = &pg.Alias{Aliasname: alias}
	clauses.relation.Schemaname = ""
	clauses.relation.Relname = placeholder
	if originName != "" && countNodes[*pg.A_Star](*clauses.returning) > 0 {
		return nil, unsupported.New("List the columns.", "its RETURNING has a whole row as one value")
	}
	p.writeInputs = append(p.writeInputs, placed.inputs...)
	var returned *fragment
	if placed.returned != nil {
		returned = p.addReturnedRows(placed, written, alias, *clauses.returning)
		origin := written.table.formatOrigin(alias)
		if originName != "" {
			origin = joinColumns(alias, []string{originName})
		}
		addOriginTarget(clauses.returning, origin)
	}
	sql := parts.formatStatement(statement)
	*clauses.returning = nil
	// PL/pgSQL cannot discard a result.
	silentSQL := parts.formatStatement(statement)
	return func(w workspace) string {
		prefix := placed.formatPrefix(w)
		if returned == nil && w.isMirror {
			return prefix + strings.Replace(silentSQL, placeholder, getName(w), 1)
		}
		retargeted := strings.Replace(sql, placeholder, getName(w), 1)
		if returned == nil {
			return prefix + retargeted
		}
		return fmt.Sprintf(`%s, pgland_write AS (%s) INSERT INTO %s TABLE pgland_write`, cmp.Or(prefix, `WITH pgland_unused AS (SELECT)`), retargeted, returned.getName(w))
	}, parts.err
}

// addReturnedRows returns the fragment for targets, the RETURNING list of a write of written under alias.
func (p *planner) addReturnedRows(placed placedWrite, written piece, alias string, targets []*pg.Node) *fragment {
	liveColumns := map[string]string{}
	for index, target := range targets {
		qualifier, name := syntax.SplitName(target.GetResTarget().Val.GetColumnRef().GetFields())
		column := placed.returned.Columns[index].Name
		if qualifier == alias {
			liveColumns[column] = written.findLiveColumn(name)
		}
		isGenerated := placed.mayGenerate || len(written.table.generatedColumns) > 0
		if (qualifier != alias && isGenerated) || written.table.mayBeGenerated(name) {
			placed.returned.generatedColumns = addDistinct(placed.returned.generatedColumns, column)
		}
	}
	return p.addToFragment(placed.returned, placed.owner, liveColumns)
}
