package shadow

import (
	"cmp"
	"context"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/engine/shadow/unsupported"
	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// neutralSettingPrefixes begin the names of the settings that change no result.
var neutralSettingPrefixes = []string{
	"application_name", "client_min_messages", "enable_", "idle_in_transaction_session_timeout", "jit", "lock_timeout", "maintenance_work_mem",
	"max_parallel_", "random_page_cost", "statement_timeout", "synchronous_commit", "temp_buffers", "work_mem",
}

// addStatement adds one statement of the file, or of a DO block.
func (p *planner) addStatement(ctx context.Context, sql string) error {
	node, err := parseStatement(sql)
	if err != nil {
		return err
	}
	switch statement := syntax.Unwrap(node).(type) {
	case *pg.VacuumStmt, *pg.LockStmt:
		return nil
	case *pg.VariableSetStmt:
		return p.addSetting(ctx, statement.Name, sql)
	case *pg.ConstraintsSetStmt:
		p.defersConstraints = statement.Deferred && len(statement.Constraints) == 0
		if p.defersConstraints {
			return nil
		}
	case *pg.DoStmt:
		return p.addDoBlock(ctx, statement)
	case *pg.CreateStmt, *pg.IndexStmt, *pg.AlterTableStmt, *pg.DropStmt, *pg.ViewStmt:
		return p.addDefinition(ctx, node)
	case *pg.CreateTableAsStmt:
		return p.addTableAs(ctx, statement)
	case *pg.SelectStmt:
		return p.addSelect(ctx, node, sql)
	case *pg.InsertStmt, *pg.UpdateStmt, *pg.DeleteStmt, *pg.MergeStmt:
		return p.addDataStatement(ctx, sql)
	}
	return newCommandRestriction(sql)
}

func newCommandRestriction(sql string) error {
	const wordCount = 2
	words := strings.Fields(sql)
	return unsupported.New(unsupported.UsePlainForm, "it is a command of the form %s", strings.Join(words[:min(len(words), wordCount)], " "))
}

func (p *planner) addSelect(ctx context.Context, node *pg.Node, sql string) error {
	query := node.GetSelectStmt()
	if query.IntoClause != nil {
		creation := &pg.CreateTableAsStmt{Query: node, Into: query.IntoClause, Objtype: pg.ObjectType_OBJECT_TABLE}
		query.IntoClause = nil
		return p.addTableAs(ctx, creation)
	}
	if len(query.TargetList) == 1 && countNodes[*pg.RangeVar](query) == 0 && countNodes[*pg.FuncCall](query)+countNodes[*pg.SQLValueFunction](query) == 1 {
		call := query.TargetList[0].GetResTarget().Val.GetFuncCall()
		schema, function := syntax.SplitName(call.GetFuncname())
		if (schema == "" || schema == "pg_catalog") && function == "set_config" && len(call.Args) > 0 {
			name, _ := syntax.GetStringConstant(call.Args[0])
			return p.addSetting(ctx, name, sql)
		}
	}
	block, err := p.formatCallLoop(ctx, sql)
	if err != nil {
		return err
	}
	if block != "" {
		return p.addStatement(ctx, block)
	}
	return p.addDataStatement(ctx, sql)
}

// addSetting executes sql, which changes the setting name, and gives every batch the resulting value.
func (p *planner) addSetting(ctx context.Context, name, sql string) error {
	name = strings.ToLower(name)
	isCustom := strings.Contains(name, ".") && !strings.HasPrefix(name, "pgland.")
	switch {
	case slices.ContainsFunc(neutralSettingPrefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) }):
		return nil
	case !isCustom && name != "timezone" && name != "search_path":
		return unsupported.New("Remove that statement.", "it changes the setting %q", name)
	case p.getPosition() > 0:
		return unsupported.New("Move that statement to the start of the file.", "it changes the setting %q after other statements", name)
	}
	_, err := p.connection.Exec(ctx, sql)
	if err != nil {
		return err
	}
	program := *p.program
	p.program = &program
	var value string
	var searchPath []string
	err = p.connection.QueryRow(ctx, `SELECT current_setting($1), current_schemas(true)::text[]`, name).Scan(&value, &searchPath)
	program.Catalog = program.Catalog.WithSearchPath(searchPath)
	p.settings[name] = value
	p.mirrorRestriction = "it changes a setting"
	return err
}

// addDataStatement adds a SELECT, an INSERT, an UPDATE, a DELETE or a MERGE.
func (p *planner) addDataStatement(ctx context.Context, sql string) error {
	bound, err := relational.Bind(ctx, p.connection, sql)
	if err != nil {
		return err
	}
	node, err := parseStatement(bound.SQL)
	if err == nil {
		err = checkUpsertTargets(node)
	}
	if err != nil {
		return err
	}
	return p.addAtNewPosition(ctx, p.step.Index, func() error { return p.addParts(ctx, node, bound.Functions) })
}

// addAtNewPosition calls addWrites, whose steps all read the state before them. It then adds what those set off.
func (p *planner) addAtNewPosition(ctx context.Context, statementIndex int, addWrites func() error) error {
	const maxPositions = 2000
	p.statementIndexes = append(p.statementIndexes, statementIndex)
	position := p.getPosition()
	if position > maxPositions {
		return unsupported.New("Combine similar statements into one.", "it has more than %d statements, cascades and trigger actions", maxPositions)
	}
	isNested := p.isInConsequence
	if !isNested {
		p.firstPosition = position
	}
	err := addWrites()
	p.isInterleaved = p.isInterleaved || slices.ContainsFunc(p.triggerActions, func(action triggerAction) bool { return action.position == position && action.isBefore })
	if isNested || p.isInterleaved {
		p.lateReadOIDs = append(p.lateReadOIDs, p.functionTableOIDs...)
	}
	if err == nil {
		err = cmp.Or(p.checkFunctionTables(), p.checkConsequences())
	}
	if err != nil {
		return err
	}
	p.statementIndexes = append(p.statementIndexes, statementIndex)
	p.isInConsequence = true
	for _, addConsequences := range []func(context.Context, int) error{p.addUniqueGuards, p.addReferenceGuards, p.addDeletionRules, p.addTriggerActions} {
		err = addConsequences(ctx, position)
		if err != nil {
			return err
		}
	}
	p.isInConsequence = isNested
	if isNested {
		return nil
	}
	err = p.checkSortedConsequences()
	if err != nil {
		return err
	}
	p.statementOrder = statementOrder{}
	p.functionTableOIDs = append(p.functionTableOIDs, p.lateReadOIDs...)
	p.lateReadOIDs = nil
	return p.checkFunctionTables()
}

// addParts adds a bound statement. If a WITH query of it writes or generates values, each one becomes
// a step of its own, which leaves its result in a temporary table of the same name.
// If one must only be computed whole, that applies to those that PostgreSQL materializes.
func (p *planner) addParts(ctx context.Context, node *pg.Node, functions []relational.Function) error {
	clause := *getClauses(node).with
	hasWrites := slices.ContainsFunc(clause.GetCtes(), func(entry *pg.Node) bool { return entry.GetCommonTableExpr().Ctequery.GetSelectStmt() == nil })
	isVolatile := func(node any) bool {
		call, _ := node.(*pg.FuncCall)
		_, name := syntax.SplitName(call.GetFuncname())
		return slices.ContainsFunc(functions, func(called relational.Function) bool { return called.Name == name && called.Volatility == "v" })
	}
	hasSideEffects := hasWrites || syntax.Contains(clause, isVolatile)
	if !hasSideEffects && (clause == nil || !p.needsMaterialization(ctx, node)) {
		return p.addPart(ctx, node, nil)
	}
	staged := slices.DeleteFunc(slices.Clone(clause.Ctes), func(entry *pg.Node) bool {
		return !hasSideEffects && !relational.IsMaterialized(entry.GetCommonTableExpr(), node)
	})
	return p.addStagedParts(ctx, node, staged)
}

// addStagedParts adds a step for each WITH query of node that is in staged, and then node. The other queries stay in the parts that read them.
func (p *planner) addStagedParts(ctx context.Context, node *pg.Node, staged []*pg.Node) error {
	clause := *getClauses(node).with
	*getClauses(node).with = nil
	var names []string
	var inlined []*pg.Node
	for _, entry := range clause.Ctes {
		if !slices.Contains(staged, entry) {
			inlined = append(inlined, entry)
			continue
		}
		entries := append(relational.ListUsedCommonTables(inlined, entry), entry)
		local, err := p.addCommonTable(ctx, &pg.WithClause{Ctes: entries, Recursive: clause.Recursive})
		if err != nil {
			return err
		}
		if local != nil {
			names = append(names, local.QualifiedName)
		}
	}
	inlined = relational.ListUsedCommonTables(inlined, node)
	if len(inlined) > 0 {
		*getClauses(node).with = &pg.WithClause{Ctes: inlined, Recursive: clause.Recursive}
	}
	err := p.addPart(ctx, node, nil)
	if err == nil && len(names) > 0 {
		_, err = p.connection.Exec(ctx, `DROP TABLE `+strings.Join(names, ", "))
	}
	return err
}

// needsMaterialization leaves any other error of the bound statement node to addPart.
func (p *planner) needsMaterialization(ctx context.Context, node *pg.Node) bool {
	sql, err := relational.DeparseStatement(node)
	if err != nil {
		return false
	}
	analysis, err := relational.Analyze(ctx, p.connection, sql)
	if err == nil {
		err = relational.CheckWholeStatement(analysis)
	}
	return relational.NeedsMaterialization(err)
}

// addCommonTable adds the last query of clause, and returns the table of its result, if it has one.
func (p *planner) addCommonTable(ctx context.Context, clause *pg.WithClause) (*table, error) {
	common := clause.Ctes[len(clause.Ctes)-1].GetCommonTableExpr()
	isQuery := common.Ctequery.GetSelectStmt() != nil
	if !isQuery && len(*getClauses(common.Ctequery).returning) == 0 {
		return nil, p.addPart(ctx, common.Ctequery, nil)
	}
	if isQuery {
		p.eagerSteps = addDistinct(p.eagerSteps, p.step) // PostgreSQL evaluates only the rows that the statement fetches.
		// The table receives every value, and staging locks no row, so the query itself can be inlined.
		common.Ctematerialized = pg.CTEMaterialize_CTEMaterializeNever
		syntax.Walk(common, func(node any) bool {
			query, isSelect := node.(*pg.SelectStmt)
			if isSelect {
				query.LockingClause = nil
			}
			return true
		})
	}
	var parts printer
	query := parts.formatWith(clause) + ` SELECT * FROM ` + syntax.QuoteIdentifier(common.Ctename)
	if parts.err != nil {
		return nil, parts.err
	}
	if isQuery {
		return p.addIntermediate(ctx, common.Ctename, query)
	}
	local, err := p.createIntermediate(ctx, common.Ctename, `AS `+query+` WITH NO DATA`)
	if err != nil {
		return nil, err
	}
	return local, p.addPart(ctx, common.Ctequery, local)
}

// addPart adds a bound statement without a WITH query that writes. returned, which may be nil, receives the rows of RETURNING.
func (p *planner) addPart(ctx context.Context, node *pg.Node, returned *table) error {
	switch {
	case node.GetSelectStmt() != nil:
		return p.addDiscardedQuery(ctx, node)
	case node.GetInsertStmt().GetOnConflictClause() != nil:
		return p.addUpsert(ctx, node.GetInsertStmt(), returned)
	case node.GetMergeStmt() != nil:
		return p.addMerge(ctx, node.GetMergeStmt(), returned)
	}
	return p.addWrite(ctx, write{node: node, returned: returned})
}
