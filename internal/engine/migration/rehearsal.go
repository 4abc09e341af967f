package migration

import (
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

// countAccessesSQL counts the transaction's row writes and scans of the application's tables, and those that the session has not reported yet.
const countAccessesSQL = `SELECT coalesce(sum(n_tup_ins + n_tup_upd + n_tup_del), 0)::bigint, coalesce(sum(seq_scan + coalesce(idx_scan, 0)), 0)::bigint
	FROM pg_catalog.pg_stat_xact_user_tables WHERE pgland.is_user_schema(schemaname)`

// typeChangeTimeoutSQL ends a change of a column's type that does more than update the catalog, before it has copied a large table.
const typeChangeTimeoutSQL = `SET LOCAL statement_timeout = '20s'`

// Rehearser commits the schema statements of one file on a branch.
type Rehearser struct {
	Config *pgx.ConnConfig
	Role   string
	// ProposalID makes the steps' markers unique.
	ProposalID string

	// ChangedTables names the tables that Apply has created or altered, or the roots of such partitions, and the tables from which they inherit.
	ChangedTables []string

	// unrepeatableColumns have another value in the existing rows of the primary than in those of the branch.
	unrepeatableColumns []addedColumn

	// hasDefinedFunction is true after a CREATE FUNCTION or CREATE PROCEDURE.
	hasDefinedFunction bool

	initial        []schemastep.Object
	statementCount int
}

// Apply plans and commits statements, and verifies their steps. An error is a *model.Refusal if a statement caused it.
func (r *Rehearser) Apply(ctx context.Context, statements []schemastep.Statement) (steps []schemastep.Step, err error) {
	if len(statements) == 0 {
		return nil, nil
	}
	current, err := connect(ctx, r.Config, r.Role, "pgland_rehearsal")
	if err != nil {
		return nil, err
	}
	defer current.Close()
	for _, statement := range statements {
		planned, err := r.applyStatement(ctx, current, statement)
		if err != nil {
			return nil, translateError(err, statement.Line, "the schema statement")
		}
		steps = append(steps, planned...)
	}
	return steps, nil
}

func (r *Rehearser) applyStatement(ctx context.Context, current *session, statement schemastep.Statement) ([]schemastep.Step, error) {
	observation, err := r.observeStatement(ctx, current, statement)
	if err != nil {
		return nil, err
	}
	if r.statementCount == 0 {
		r.initial = observation.Before
	}
	r.statementCount++
	observation.Initial = r.initial
	steps, err := schemastep.Plan(statement, observation, fmt.Sprintf("pgland_%s_%d", r.ProposalID, r.statementCount))
	if err != nil {
		return nil, newStatementRefusal(statement, err)
	}
	runner := builder{
		session:   current,
		guardScan: func(ctx context.Context, scan func(context.Context) error) error { return scan(ctx) },
		runTransaction: func(ctx context.Context, transaction schemastep.Transaction) error {
			return current.execute(ctx, slices.Concat([]string{"BEGIN"}, transaction.Statements, []string{"COMMIT"})...)
		},
	}
	for _, step := range steps {
		err = runner.completeBuilds(ctx, step)
		if err == nil {
			err = runner.runTransaction(ctx, step.Commit)
		}
		if err != nil {
			return nil, translateError(err, step.Line, "the step to "+step.Description)
		}
	}
	actual, err := listObjects(ctx, current)
	if err != nil {
		return nil, err
	}
	difference := schemastep.FindDifference(observation.After, actual)
	if difference != "" {
		return nil, newStatementRefusal(statement, errors.New("its online steps give another schema: "+difference))
	}
	err = r.trackColumns(ctx, current, statement, observation, actual)
	if err != nil {
		return nil, err
	}
	// The approval requirements for a table's earlier name apply too.
	for _, table := range observation.ListRenamedTables() {
		var name string
		err = current.GetConnection().QueryRow(ctx, `SELECT pgland.format_table_name($1, $2)`, table.Schema, table.Table).Scan(&name)
		if err != nil {
			return nil, err
		}
		r.ChangedTables = append(r.ChangedTables, name)
	}
	err = current.GetConnection().QueryRow(ctx, `
		WITH RECURSIVE changed (oid) AS (
		  SELECT pg_catalog.unnest($1::pg_catalog.oid[]) UNION SELECT inhparent FROM changed JOIN pg_catalog.pg_inherits ON inhrelid = changed.oid)
		SELECT ARRAY(SELECT pgland.format_table_name(nspname, relname) FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
		  WHERE relkind IN ('r', 'p') AND c.oid IN (SELECT coalesce(pg_catalog.pg_partition_root(oid), oid) FROM changed)
		  UNION SELECT pg_catalog.unnest($2::pg_catalog.text[]) ORDER BY 1)`, schemastep.ListChangedTables(observation.Before, actual), r.ChangedTables).Scan(&r.ChangedTables)
	return steps, err
}

// observeStatement executes statement as written, and rolls it back.
func (r *Rehearser) observeStatement(ctx context.Context, current *session, statement schemastep.Statement) (observation schemastep.Observation, err error) {
	sql, tree, err := schemastep.FormatReference(statement)
	if err == nil {
		err = current.execute(ctx, statement.Settings...)
	}
	if err == nil {
		err = refuseVolatileCalls(ctx, current, statement, tree)
	}
	if err == nil {
		err = r.checkFunctions(ctx, current, statement, tree)
	}
	if err == nil {
		observation.Before, err = listObjects(ctx, current)
	}
	if err != nil {
		return observation, err
	}
	defer current.Rollback(ctx)
	var writeCountBefore, writeCountAfter, scanCountBefore, scanCountAfter int64
	batch := &pgx.Batch{}
	batch.Queue(`BEGIN`)
	batch.Queue(`SELECT coalesce(pg_catalog.to_regclass(nullif($1, ''))::pg_catalog.oid, 0), * FROM (`+countAccessesSQL+`) counts`, schemastep.FormatRelation(schemastep.GetRelation(tree))).
		QueryRow(func(row pgx.Row) error { return row.Scan(&observation.TableOID, &writeCountBefore, &scanCountBefore) })
	if schemastep.ChangesType(tree) {
		batch.Queue(typeChangeTimeoutSQL)
	}
	batch.Queue(sql)
	batch.Queue(countAccessesSQL).QueryRow(func(row pgx.Row) error { return row.Scan(&writeCountAfter, &scanCountAfter) })
	err = current.GetConnection().SendBatch(ctx, batch).Close()
	if schemastep.ChangesType(tree) && sqlstate.GetCode(err) == pgerrcode.QueryCanceled && ctx.Err() == nil {
		err = newStatementRefusal(statement, errors.New("it would rewrite or scan the table"))
	}
	if err != nil {
		return observation, err
	}
	observation.HasScanned = scanCountAfter != scanCountBefore
	observation.After, err = listObjects(ctx, current)
	if err == nil && writeCountAfter != writeCountBefore {
		err = newStatementRefusal(statement, errors.New("it writes rows, as through an event trigger, and only the data change may"))
	}
	return observation, err
}

// refuseVolatileCalls precedes the execution, which would rewrite the table for such a default. Any function of that name counts.
func refuseVolatileCalls(ctx context.Context, current *session, statement schemastep.Statement, tree *pg.Node) error {
	var name *string
	err := current.GetConnection().QueryRow(ctx, `SELECT min(proname::pg_catalog.text) FROM pg_catalog.pg_proc WHERE proname = ANY ($1::pg_catalog.name[]) AND provolatile = 'v'`,
		schemastep.ListEvaluatedFunctions(tree)).Scan(&name)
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
	rows, _ := current.GetConnection().Query(ctx, schemastep.ObjectsQuery)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[schemastep.Object])
}

func newStatementRefusal(statement schemastep.Statement, cause error) *model.Refusal {
	return &model.Refusal{
		Reason: model.ReasonUnsupported, Line: statement.Line, Message: "the schema statement cannot be part of a migration: " + cause.Error(),
		Hint: "Delete that statement, and run it with your migration tool. Instead of a rewrite, you can add a column and fill it in the data change.",
	}
}
