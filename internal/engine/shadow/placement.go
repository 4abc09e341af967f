package shadow

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/shadow/routine"
	"github.com/pgland/pgland/internal/engine/shadow/unsupported"
	"github.com/pgland/pgland/internal/sql/relational"
)

// maxUndividedDuration is the rehearsed time up to which a step is first evaluated
// in one statement, and not in ranges of a table that it only reads.
const maxUndividedDuration = 500 * time.Millisecond

// analyzedSQL is one statement or query without a WITH query that writes.
type analyzedSQL struct {
	*relational.Division
	boundSQL string
	traits   routine.Traits
	// isIndivisible is true if all its rows must come from one execution.
	isIndivisible bool
	// needsRepair is true if the unit of constants, which is never repaired, must not evaluate it.
	needsRepair bool
	// hasWindowOrder is true if a window, UNION ALL, VALUES, a function in FROM, or a temporary table that it reads, can give its rows an order.
	hasWindowOrder bool
	// hasSortedInput is true if a query that supplies its rows, or those of a temporary table that it reads, has ORDER BY.
	hasSortedInput bool
	// isConcatenated is true if UNION ALL supplies those rows, or if several statements do.
	isConcatenated bool
}

// placement is the evaluation of a division in one unit.
type placement struct {
	*relational.Division
	owner *unit
	// anchor has no table if the unit has the division's own keys.
	anchor  piece
	sources map[*relational.Read]formatter
	inputs  []*derivedTable
	now     time.Time
	// mayGenerate is true if a generated value can reach its rows.
	mayGenerate bool
}

// formatSource returns the query for relational.SourceName.
func (l *placement) formatSource(w workspace) string {
	for read, format := range l.sources {
		read.Source = format(w)
	}
	keys := l.owner.getKeysName(w)
	switch {
	case l.anchor.table != nil || w.isRange:
		return l.FormatSource(l.now, "")
	case len(l.owner.keyTypes) == 0:
		return `SELECT * FROM (` + l.FormatSource(l.now, "") + `) q WHERE EXISTS (SELECT FROM ` + keys + `)`
	}
	// PostgreSQL expects few elements in an array, and thousands of rows in a temporary table.
	return l.FormatSource(l.now, `SELECT * FROM pg_catalog.unnest(ARRAY(SELECT ROW(k.*)::`+keys+` FROM `+keys+` k))`)
}

func (l *placement) formatWith(w workspace) string {
	if l.Target != nil {
		return `WITH ` + relational.SourceName + ` AS MATERIALIZED (` + l.formatSource(w) + `) `
	}
	return `WITH ` + relational.SourceName + ` AS (` + l.formatSource(w) + `) `
}

// formatOrigins returns a query for the key of each row.
func (l *placement) formatOrigins(w workspace) string {
	return `SELECT ` + originColumn + ` FROM (` + l.formatSource(w) + `) q`
}

// analyze has PostgreSQL resolve the names in sql, and inspects the functions that it calls.
func (p *planner) analyze(ctx context.Context, sql string, isCheck bool) (*analyzedSQL, error) {
	analyzeSQL := relational.Analyze
	if isCheck {
		analyzeSQL = relational.AnalyzeCheck
	}
	sql, err := removeLockingClauses(sql)
	if err != nil {
		return nil, err
	}
	analysis, err := analyzeSQL(ctx, p.connection, sql)
	if err != nil {
		return nil, err
	}
	err = p.checkInlinedNames(ctx, analysis)
	if err != nil {
		return nil, err
	}
	analyzed := &analyzedSQL{boundSQL: analysis.SQL}
	p.boundOIDs = addDistinct(p.boundOIDs, analysis.InlinedFunctionOIDs...)
	p.inlinedFunctionOIDs = append(p.inlinedFunctionOIDs, analysis.InlinedFunctionOIDs...)
	texts := []string{analysis.SQL}
	for _, relation := range analysis.Relations {
		if relation.Kind != relational.InputTemporary {
			p.boundOIDs = addDistinct(p.boundOIDs, relation.OID)
		}
		if relation.Definition != "" {
			texts = append(texts, relation.Definition)
		}
	}
	for _, text := range texts {
		traits, err := p.routines.InspectStatement(ctx, &relational.Bound{SQL: text, Functions: analysis.Functions})
		if err != nil {
			return nil, err
		}
		analyzed.traits.Add(traits)
	}
	p.Add(analyzed.traits)
	p.stepTraits.Add(analyzed.traits)
	tree, err := relational.Lower(analysis)
	if err == nil {
		analyzed.Division, err = relational.Divide(tree)
	}
	if err == nil {
		err = p.inspectEvaluation(analyzed, analysis, texts)
	}
	return analyzed, err
}

// checkInlinedNames rejects an inlined function that names a table which the intermediate table of a WITH query hides.
func (p *planner) checkInlinedNames(ctx context.Context, analysis *relational.Analysis) error {
	var hidingNames []string
	for _, relation := range analysis.Relations {
		local := p.locals[relation.OID]
		if local != nil && local.isIntermediate && !strings.HasPrefix(local.Name, "pgland_") {
			hidingNames = append(hidingNames, local.Name)
		}
	}
	for index := 0; len(hidingNames) > 0 && index < len(analysis.InlinedFunctionOIDs); index++ {
		names, err := p.routines.ListReadTableNames(ctx, analysis.InlinedFunctionOIDs[index])
		if err != nil {
			return err
		}
		for _, name := range names {
			if slices.Contains(hidingNames, name) {
				return unsupported.New("Rename that WITH query.", "it calls a function that reads %s, which is also the name of one of its WITH queries", name)
			}
		}
	}
	return nil
}

// place chooses the units that evaluate analyzed, and gives them what it reads. The
// rows of all the placements together are those of analyzed.
func (p *planner) place(ctx context.Context, analyzed *analyzedSQL) ([]*placement, error) {
	skewedReads, err := p.listSkewedReads(ctx, analyzed)
	if err != nil {
		return nil, err
	}
	err = p.addCuts(ctx, analyzed, analyzed.CutTotals(func(read *relational.Read) bool {
		return p.isModifiedRead(read) || slices.Contains(skewedReads, read.Input)
	}))
	if err != nil {
		return nil, err
	}
	group, err := p.chooseAnchorGroup(analyzed)
	if err != nil {
		return nil, err
	}
	if group == nil {
		description, _ := p.program.Describe(p.step)
		own := &placement{Division: analyzed.Division, owner: p.addUnit(description), sources: map[*relational.Read]formatter{}}
		own.owner.keyTypes = analyzed.ChooseKey(analyzed.isIndivisible || analyzed.HasArbitraryRows() || len(analyzed.traits.TableNames) > 0)
		return []*placement{own}, p.addExternalReads(ctx, own, analyzed.traits, nil)
	}
	err = p.addCuts(ctx, analyzed, analyzed.CutUndivided())
	if err != nil {
		return nil, err
	}
	if analyzed.HasArbitraryRows() {
		return nil, unsupported.New("Add ORDER BY.", "a subquery has LIMIT or OFFSET without ORDER BY")
	}
	var placements []*placement
	anchors := map[*placement]map[*relational.Read]piece{}
	pieces, _ := p.listPieces(group[0])
	for index := range pieces {
		placed := &placement{Division: analyzed.Division, sources: map[*relational.Read]formatter{}}
		placements = append(placements, placed)
		anchors[placed], err = p.addAnchorGroup(ctx, placed, group, index)
		if err != nil {
			return nil, err
		}
	}
	analyzed.SetAnchor(group)
	for _, placed := range placements {
		err = p.addExternalReads(ctx, placed, analyzed.traits, anchors[placed])
		if err != nil {
			return nil, err
		}
	}
	return placements, nil
}

// addAnchorGroup makes placed read the piece at index of each read in group from its workspace.
func (p *planner) addAnchorGroup(ctx context.Context, placed *placement, group []*relational.Read, index int) (map[*relational.Read]piece, error) {
	anchors := map[*relational.Read]piece{}
	for _, read := range group {
		pieces, err := p.listPieces(read)
		if err != nil {
			return nil, err
		}
		anchors[read] = pieces[index]
		placed.sources[read] = pieces[index].formatRows
		if len(group) > 1 && pieces[index].fragment != nil {
			pieces[index].fragment.joinedColumns = read.OriginKey
		}
		placed.mayGenerate = placed.mayGenerate || slices.ContainsFunc(read.ListColumns(), pieces[index].table.mayBeGenerated)
		placed.owner, err = p.stagePiece(ctx, pieces[index], read.ListColumns(), read == placed.Target)
		if err != nil {
			return nil, err
		}
	}
	placed.anchor = anchors[group[0]]
	placed.owner.joinsByKey = placed.owner.joinsByKey || len(group) > 1
	return anchors, nil
}

func (p *planner) isModifiedRead(read *relational.Read) bool {
	pieces, _ := p.listPieces(read)
	return len(pieces) > 0 && !pieces[0].isLive(p.getPosition(), read.ListColumns())
}

// listSkewedReads returns the live tables of which one key can join more rows than a fence can add up.
func (p *planner) listSkewedReads(ctx context.Context, analyzed *analyzedSQL) (skewed []*relational.Input, err error) {
	const maxGroupRows = 500
	batch := &pgx.Batch{}
	for _, read := range analyzed.ListReads() {
		columns := analyzed.ListSearchedColumns(read)
		for index := 0; read.Kind == relational.InputTable && index < len(columns); index++ {
			batch.Queue(lookupRowsQuery, read.OID, columns[index:index+1]).QueryRow(func(row pgx.Row) error {
				var rowCount int64
				err := row.Scan(&rowCount)
				if rowCount > maxGroupRows {
					skewed = append(skewed, read.Input)
				}
				return err
			})
		}
	}
	err = p.connection.SendBatch(ctx, batch).Close()
	return skewed, err
}

// addCuts stores the rows of each cut of analyzed in derived tables.
func (p *planner) addCuts(ctx context.Context, analyzed *analyzedSQL, cuts []relational.Cut) error {
	for _, cut := range cuts {
		placements, err := p.place(ctx, &analyzedSQL{Division: cut.Part, traits: analyzed.traits})
		if err != nil {
			return err
		}
		query, err := formatWithOrigin(cut.Part.FormatStatement(p.now))
		if err != nil {
			return err
		}
		for _, placed := range placements {
			derived := &derivedTable{owner: placed.owner, columns: cut.Read.ListColumns(), formatRows: func(w workspace) string { return placed.formatWith(w) + query }}
			if len(cut.SumColumns) > 0 {
				derived.totals = &cut
			} else {
				derived.searchedColumns = analyzed.ListSearchedColumns(cut.Read)
			}
			p.cuts[cut.Read.Input] = append(p.cuts[cut.Read.Input], p.addDerived(kindExport, derived))
			analyzed.traits.GeneratesValues = analyzed.traits.GeneratesValues || placed.mayGenerate
		}
	}
	return nil
}

// chooseAnchorGroup returns the reads that should come from a workspace, or nil for a unit of its own.
func (p *planner) chooseAnchorGroup(analyzed *analyzedSQL) ([]*relational.Read, error) {
	pieces := map[*relational.Read][]piece{}
	for _, read := range analyzed.ListReads() {
		if p.cuts[read.Input] != nil {
			continue
		}
		var err error
		pieces[read], err = p.listPieces(read)
		if err != nil {
			return nil, err
		}
		if len(pieces[read]) == 1 {
			read.OriginKey = pieces[read][0].listOriginKey()
		}
	}
	var best []*relational.Read
	bestRank := 0
	for _, read := range analyzed.ListReads() {
		if len(pieces[read]) == 0 {
			continue
		}
		group := analyzed.FindAnchorGroup(read, slices.DeleteFunc(analyzed.ListReads(), func(other *relational.Read) bool {
			return other == read || len(other.OriginKey) == 0 || pieces[read][0].getOwner() == nil || pieces[other][0].getOwner() != pieces[read][0].getOwner() ||
				p.isBeingWritten(pieces[other][0])
		}))
		if read == analyzed.Target {
			return group, nil
		}
		rank := p.rankAnchor(analyzed, group, pieces)
		if rank > bestRank {
			best = group
			bestRank = rank
		}
	}
	return best, nil
}

// isBeingWritten is true if the workspace no longer has the rows of candidate as they were before the current statement.
func (p *planner) isBeingWritten(candidate piece) bool {
	return candidate.fragment == nil && slices.ContainsFunc(candidate.table.ownWrites, func(write ownWrite) bool { return write.position == p.getPosition() })
}

// rankAnchor returns 0 if group, which may be nil, is worse than a unit of its own. It
// prefers the group that leaves the fewest changed rows to be exported.
func (p *planner) rankAnchor(analyzed *analyzedSQL, group []*relational.Read, pieces map[*relational.Read][]piece) int {
	if group == nil || analyzed.isIndivisible || p.causesCycle(analyzed, group, pieces) {
		return 0
	}
	first := pieces[group[0]][0]
	writes := p.expected.getWrites(first.table.Table)
	rank := 0
	switch {
	case first.table.isOnlyJoined:
		return 0
	case first.fragment != nil && first.fragment.owner.isConstant && analyzed.needsRepair:
		return 0
	case first.fragment != nil:
		rank = 2
	case len(first.table.Key) == 0 || p.isBeingWritten(first) || (p.avoidsAnchors && p.step.Kind == execution.StepStatement):
		return 0
	case first.table.isModified() || writes.Updated+writes.Deleted > 0:
		rank = 2
	case p.expected.Durations[slices.Index(p.program.ListSteps(), p.step)] > maxUndividedDuration:
		rank = 1
	}
	for _, read := range group {
		if p.isModifiedRead(read) {
			rank++
		}
	}
	return rank
}

func (p *planner) causesCycle(analyzed *analyzedSQL, group []*relational.Read, pieces map[*relational.Read][]piece) bool {
	var inputs []*unit
	for _, read := range analyzed.ListReads() {
		for _, derived := range p.cuts[read.Input] {
			inputs = append(inputs, derived.owner)
		}
		for _, external := range pieces[read] {
			if !slices.Contains(group, read) && !external.isLive(p.getPosition(), read.ListColumns()) {
				inputs = append(inputs, external.getOwner())
			}
		}
	}
	return slices.ContainsFunc(pieces[group[0]], func(anchor piece) bool {
		return slices.ContainsFunc(inputs, func(input *unit) bool { return input.dependsOn(anchor.getOwner()) })
	})
}
