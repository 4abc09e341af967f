package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/sql/schemastep"
	"github.com/pgland/pgland/model"
)

// countScansSQL counts the transaction's scans of the application's tables, and those that the session has not reported yet.
const countScansSQL = `SELECT coalesce(sum(seq_scan + coalesce(idx_scan, 0)), 0)::bigint FROM pg_stat_xact_user_tables WHERE pgland.is_user_schema(schemaname)`

// listIncompleteColumnsSQL returns the columns of the table $1 that have the comment $2.
const listIncompleteColumnsSQL = `
	SELECT attname::text, ARRAY(SELECT contype::text FROM pg_constraint WHERE conrelid = attrelid AND attnum = ANY (conkey) AND conislocal)
	FROM pg_attribute WHERE attrelid = $1::oid AND attnum > 0 AND col_description(attrelid, attnum) = $2`

// typeChangeTimeoutSQL ends a change of a column's type that does more than update the catalog, before it has copied a large table.
const typeChangeTimeoutSQL = `SET LOCAL statement_timeout = '20s'`

// Rehearser commits the schema statements of one file on a branch.
type Rehearser struct {
	Config *pgx.ConnConfig
	Role   string
	// ProposalID makes the steps' markers unique.
	ProposalID string
	// FileStatements has the statements of all sections. The first step verifies the objects that they name.
	FileStatements []schemastep.Statement

	// ChangedTables names the tables that Apply has created or altered, or the roots of such partitions, and the tables from which they inherit.
	ChangedTables []string
	// AffectedTables likewise names the tables for which pgland.list_dependent_tables applies, and those that a changed foreign key references.
	AffectedTables []string

	// unrepeatableColumns have another value in the existing rows of the primary than in those of the branch.
	unrepeatableColumns []addedColumn

	// hasDefinedFunction is true after a CREATE FUNCTION or CREATE PROCEDURE.
	hasDefinedFunction bool

	// initial precedes the file, and current follows the steps so far.
	initial, current []schemastep.Object
	statementCount   int
	hasStep          bool
	// blocks is by [schemastep.Statement.TransactionNumber].
	blocks map[int]*schemastep.Block
}

// Apply plans and commits statements, and verifies their steps. An error is a *model.Refusal if a statement caused it.
// steps then has those of the earlier statements.
func (r *Rehearser) Apply(ctx context.Context, statements []schemastep.Statement) (steps []schemastep.Step, err error) {
	if len(statements) == 0 {
		return nil, nil
	}
	current, err := connect(ctx, r.Config, r.Role, "pgland_rehearsal")
	if err != nil {
		return nil, err
	}
	defer current.Close()
	if r.statementCount == 0 {
		err = removeOtherBuilds(ctx, current)
	}
	for err == nil && len(statements) > 0 {
		group := statements[:countGroupStatements(statements)]
		statements = statements[len(group):]
		var planned []schemastep.Step
		planned, err = r.applyGroup(ctx, current, group)
		err = translateError(err, group[0].Line, "the schema statement")
		if err == nil {
			steps = append(steps, planned...)
		}
	}
	return steps, err
}

func newBranchBuilder(current *session) builder {
	return builder{
		session: current,
		guardScan: func(ctx context.Context, _ schemastep.Build, scan func(context.Context) error) error {
			return scan(ctx)
		},
		runTransaction: func(ctx context.Context, transaction schemastep.Transaction, _ func(context.Context) error) error {
			return current.commitGuarded(ctx, transaction.Statements...)
		},
	}
}

// removeOtherBuilds anticipates the cleanups of other migrations' steps, for which a step waits on the primary.
func removeOtherBuilds(ctx context.Context, current *session) error {
	objects, err := listBuiltObjects(ctx, current)
	for _, object := range objects {
		if err == nil {
			err = newBranchBuilder(current).dropObject(ctx, object)
		}
		// The role cannot alter that table, or the file's own statements get the same refusal.
		if code := sqlstate.GetCode(err); code == pgerrcode.InsufficientPrivilege || code == pgerrcode.DependentObjectsStillExist || code == sqlstate.Unsupported {
			err = nil
		}
	}
	return err
}

// applyGroup executes statements as written and rolls them back. It then commits their steps, and compares the results.
func (r *Rehearser) applyGroup(ctx context.Context, current *session, statements []schemastep.Statement) ([]schemastep.Step, error) {
	observations, stepsByStatement, err := r.observeGroup(ctx, current, statements)
	if err != nil {
		return nil, err
	}
	expected := observations[len(observations)-1].After
	steps, err := r.arrangeSteps(statements, observations, stepsByStatement)
	if err != nil {
		return nil, err
	}
	changed, err := r.trackChangedObjects(ctx, current, observations)
	if err != nil {
		return nil, err
	}
	for index := range steps {
		steps[index].Changed = changed
		err = r.applyStep(ctx, current, &steps[index])
		if err != nil {
			return nil, explainArrangement(translateError(err, steps[index].Line, "the step to "+steps[index].Description), steps)
		}
	}
	actual, err := listObjects(ctx, current)
	if err != nil {
		return nil, err
	}
	r.current = actual
	difference := schemastep.FindDifference(expected, actual)
	if difference != "" {
		return nil, explainArrangement(newStatementRefusal(statements[0], errors.New("its online steps give another schema: "+difference)), steps)
	}
	if statements[0].IsInBlock {
		block := r.getBlock(statements[0].TransactionNumber)
		block.SettingCount = len(statements[0].Settings)
		err = current.GetConnection().QueryRow(ctx, `SELECT pg_catalog.current_schemas(false)::pg_catalog.text[]`).Scan(&block.SearchPath)
		if err == nil {
			err = loadBlockCode(ctx, current, block)
		}
		if err != nil {
			return nil, err
		}
	}
	for index, observation := range observations {
		err = r.trackTables(ctx, current, observation, actual)
		if err == nil {
			err = r.trackColumns(ctx, current, statements[index], observation, observation.SelectAdded(actual))
		}
		if err != nil {
			return nil, err
		}
	}
	return steps, nil
}

// applyStep records the dependencies of step, and commits it.
func (r *Rehearser) applyStep(ctx context.Context, current *session, step *schemastep.Step) error {
	if !r.hasStep && len(r.FileStatements) > 1 {
		var names []string
		for _, statement := range r.FileStatements {
			found, err := schemastep.ListIdentifiers(statement.SQL)
			if err != nil {
				return err
			}
			names = append(names, found.All...)
		}
		step.Dependencies = append(step.Dependencies, schemastep.Dependencies{Names: slices.Compact(slices.Sorted(slices.Values(names)))})
	}
	r.hasStep = true
	for index := range step.Dependencies {
		var err error
		step.Dependencies[index].Objects, err = describeDependencies(ctx, current, step.Dependencies[index])
		if err != nil {
			return err
		}
	}
	err := useImplications(ctx, current, step)
	if err == nil {
		err = newBranchBuilder(current).completeBuilds(ctx, *step)
	}
	if err != nil {
		return err
	}
	return commitRecordingLocks(ctx, current, &step.Commit)
}

// trackTables extends ChangedTables and AffectedTables. actual is the schema after the steps of the statement's group.
func (r *Rehearser) trackTables(ctx context.Context, current *session, observation schemastep.Observation, actual []schemastep.Object) (err error) {
	// The approval requirements for a table's earlier name apply too.
	for _, table := range observation.ListRenamedTables() {
		name, err := queryCatalogValue[string](ctx, current, `SELECT pgland.format_table_name($1, $2)`, table.Schema, table.Table)
		if err != nil {
			return err
		}
		r.ChangedTables = append(r.ChangedTables, name)
	}
	// A table counts even if a later statement of the group reverts its change.
	oids := slices.Concat(schemastep.ListChangedTables(observation.GroupStart, actual), schemastep.ListChangedTables(observation.Before, observation.After))
	r.ChangedTables, err = addTableNames(ctx, current, r.ChangedTables, oids)
	if err != nil {
		return err
	}
	changes := observation.ListIndirectChanges()
	var dependentOIDs []uint32
	if len(changes.Names) > 0 {
		dependentOIDs, err = queryCatalogValue[[]uint32](ctx, current, `SELECT pgland.list_dependent_tables($1, $2, $3, $4)`,
			changes.FunctionOIDs, changes.TypeOIDs, changes.ViewOIDs, changes.Names)
	}
	if err == nil {
		r.AffectedTables, err = addTableNames(ctx, current, r.AffectedTables, slices.Concat(dependentOIDs, changes.ReferencedOIDs))
	}
	return err
}

// addTableNames adds to names those of the tables with oids, or of their roots, and of the tables from which they inherit.
func addTableNames(ctx context.Context, current *session, names []string, oids []uint32) ([]string, error) {
	return queryCatalogValue[[]string](ctx, current, `SELECT ARRAY(SELECT DISTINCT unnest(pgland.list_counted_names($1) || $2::text[]) ORDER BY 1)`, oids, names)
}

// observeGroup executes statements as written in one transaction, plans each, and rolls back.
func (r *Rehearser) observeGroup(ctx context.Context, current *session, statements []schemastep.Statement) (
	observations []schemastep.Observation, stepsByStatement [][]schemastep.Step, err error,
) {
	var start []schemastep.Object
	err = current.execute(ctx, statements[0].Settings...)
	if err == nil {
		start, err = listObjects(ctx, current)
	}
	if err != nil {
		return nil, nil, err
	}
	if r.statementCount == 0 {
		r.initial = start
	}
	observation := schemastep.Observation{Initial: r.initial, BlockStart: start, GroupStart: start, After: start}
	if statements[0].IsInBlock {
		block := r.getBlock(statements[0].TransactionNumber)
		if block.Start == nil {
			block.Start = start
			err = loadBlockCode(ctx, current, block)
		}
		observation.BlockStart = block.Start
	}
	defer current.Rollback(ctx)
	if err == nil {
		err = current.execute(ctx, "BEGIN")
	}
	if err != nil {
		return nil, nil, err
	}
	for _, statement := range statements {
		observation.Before = observation.After
		err = r.observeStatement(ctx, current, &statement, &observation)
		if err != nil {
			return nil, nil, translateError(err, statement.Line, "the schema statement")
		}
		r.statementCount++
		steps, err := schemastep.Plan(statement, observation, fmt.Sprintf("pgland_%s_%d", r.ProposalID, r.statementCount))
		if err != nil {
			return nil, nil, newStatementRefusal(statement, err)
		}
		observations = append(observations, observation)
		stepsByStatement = append(stepsByStatement, steps)
	}
	return observations, stepsByStatement, nil
}

// observeStatement executes statement, and sets the fields of observation that describe its effect. It first completes statement if that is half applied.
func (r *Rehearser) observeStatement(ctx context.Context, current *session, statement *schemastep.Statement, observation *schemastep.Observation) error {
	_, tree, err := schemastep.FormatReference(*statement)
	if err != nil {
		return err
	}
	tableOIDs, err := current.resolveTables(ctx, schemastep.FormatRelation(schemastep.GetRelation(tree)))
	if err != nil {
		return err
	}
	observation.TableOID = cmp.Or(tableOIDs...)
	incomplete, err := queryCatalog(ctx, current, pgx.RowToStructByPos[schemastep.IncompleteColumn], listIncompleteColumnsSQL, observation.TableOID, schemastep.IncompleteColumnComment)
	if err == nil {
		*statement, err = schemastep.CompleteColumns(*statement, incomplete)
	}
	if err != nil {
		return err
	}
	sql, tree, err := schemastep.FormatReference(*statement)
	if err == nil {
		err = refuseVolatileCalls(ctx, current, *statement, tree)
	}
	if err == nil {
		err = r.checkFunctions(ctx, current, *statement, tree)
	}
	if err != nil {
		return err
	}
	scanCountBefore, err := queryCatalogValue[int64](ctx, current, countScansSQL)
	if err != nil {
		return err
	}
	err = current.runGuarded(ctx, func() error {
		if schemastep.ChangesType(tree) {
			return current.execute(ctx, typeChangeTimeoutSQL, sql, `SET LOCAL statement_timeout = 0`)
		}
		return current.execute(ctx, sql)
	})
	if schemastep.ChangesType(tree) && sqlstate.GetCode(err) == pgerrcode.QueryCanceled && ctx.Err() == nil {
		err = newStatementRefusal(*statement, errors.New("it would rewrite or scan the table"))
	}
	if err != nil {
		return err
	}
	scanCountAfter, err := queryCatalogValue[int64](ctx, current, countScansSQL)
	if err != nil {
		return err
	}
	observation.HasScanned = scanCountAfter != scanCountBefore
	observation.After, err = listObjects(ctx, current)
	return err
}

// refuseVolatileCalls precedes the execution, which would rewrite the table for such a default. Any function of that name counts.
func refuseVolatileCalls(ctx context.Context, current *session, statement schemastep.Statement, tree *pg.Node) error {
	name, err := queryCatalogValue[*string](ctx, current, `SELECT min(proname::text) FROM pg_proc WHERE proname = ANY ($1::name[]) AND provolatile = 'v'`,
		schemastep.ListEvaluatedFunctions(tree))
	if err != nil || name == nil {
		return err
	}
	return &model.Refusal{
		Reason: model.ReasonUnsupported, Line: statement.Line,
		Message: fmt.Sprintf("the schema statement would call the volatile function %s for each row, which for a default would rewrite the table", *name),
		Hint:    "Add the column without a default, set the default with ALTER COLUMN, and fill the existing rows in the data change. A check may call only stable or immutable functions.",
	}
}

func listObjects(ctx context.Context, current *session) ([]schemastep.Object, error) {
	return queryCatalog(ctx, current, pgx.RowToStructByPos[schemastep.Object], schemastep.ObjectsQuery)
}

func newStatementRefusal(statement schemastep.Statement, cause error) error {
	if _, isDivision := errors.AsType[*schemastep.DivisionError](cause); isDivision {
		return translateDivision(cause)
	}
	return &model.Refusal{
		Reason: model.ReasonUnsupported, Line: statement.Line, Message: "the schema statement cannot be part of a migration: " + cause.Error(),
		Hint: "Delete that statement, and run it with your migration tool. Instead of a rewrite, you can add a column and fill it in the data change.",
	}
}
