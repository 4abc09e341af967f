package differential

import (
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/dev/devcluster"
	"github.com/pgland/pgland/internal/testing/differential/grammartest"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

const (
	// checkConstraintsSQL ends a calibration's change: checks and effect queries see the writes of deferred triggers.
	checkConstraintsSQL = "SET CONSTRAINTS ALL IMMEDIATE"
	// queueQueriesSQL allows for more rounds of deferred triggers than the grammar can nest.
	queueQueriesSQL = "INSERT INTO reference.rounds VALUES (16, $1, $2, $3)"
	// rollbackCode and resultRowCode are the SQLSTATEs of reference.run_round and reference.run_queries.
	rollbackCode  = "RF000"
	resultRowCode = "RF001"
)

// countWritesSQL returns the session's row writes for each root table, also those that a subtransaction undid.
const countWritesSQL = `
	SELECT COALESCE(pg_partition_root(relid)::oid, relid), sum(n_tup_ins), sum(n_tup_upd), sum(n_tup_del)
	FROM pg_stat_xact_user_tables WHERE schemaname IN ('public', 'other', 'hidden') AND n_tup_ins + n_tup_upd + n_tup_del > 0
	GROUP BY 1 ORDER BY 1`

//go:embed testdata/reference.sql
var referenceSQL string

// plannerVariants make PostgreSQL evaluate the same SQL in other orders.
var plannerVariants = []string{
	"SET enable_indexscan = off; SET enable_hashagg = off",
	"SET enable_seqscan = off; SET enable_bitmapscan = off",
	"SET enable_hashjoin = off; SET enable_mergejoin = off; SET enable_indexscan = off; SET enable_bitmapscan = off",
	"SET enable_nestloop = off; SET enable_hashjoin = off",
	"SET enable_nestloop = off; SET enable_mergejoin = off; SET enable_sort = off",
}

// reference is a PostgreSQL server without pgland.
type reference struct {
	database
	// plannerSQL is empty, or the one of plannerVariants that each session runs first.
	plannerSQL string
	// hasShownSecret means that an error of the current case's plain SQL showed grammartest.SecretValue to the role.
	hasShownSecret bool
	// resultRows are those that reference.run_queries has sent for the current proposal.
	resultRows []resultRow
}

type resultRow struct {
	// QueryNumber starts at 1.
	QueryNumber int
	Values      []string
}

// execution is the outcome of a proposal as plain SQL.
type execution struct {
	err          error
	failedChecks []string
	effects      []string
	// writeCounts has the result of formatWriteCounts for each written table.
	writeCounts []string
	// operations says for each of those tables which of its counts are not zero.
	operations []string
	// hasUnknownTiming is the result of hasUnknownTriggerTiming. Only previewProposal sets it.
	hasUnknownTiming bool
}

func (e execution) isValid() bool { return e.err == nil && len(e.failedChecks) == 0 }

func startReference(t *testing.T) *reference {
	node := pgtest.NewCluster(t, 0, commonSettings, postgres.Settings{"wal_level": "replica", "wal_keep_size": "0", "full_page_writes": "off", "log_min_messages": "fatal"}).Primary
	node.Exec(t, fmt.Sprintf("CREATE ROLE %s LOGIN PASSWORD '%s'", devcluster.AppRole, node.Instance.Password))
	node.Exec(t, "CREATE DATABASE "+devcluster.DatabaseName)
	started := &reference{database: database{
		t: t, superuserURL: node.Instance.GetURL(devcluster.DatabaseName),
		roleURL: postgres.FormatURL(devcluster.AppRole, node.Instance.Password, devcluster.DatabaseName, node.Instance.GetAddress()),
	}}
	started.queryRows(started.getSession(true), grammartest.BootstrapSQL+referenceSQL)
	return started
}

// varyEvaluation changes the plans and the physical order of rows, as variantIndex selects.
func (r *reference) varyEvaluation(variantIndex int) {
	r.plannerSQL = plannerVariants[variantIndex%len(plannerVariants)]
	r.queryRows(r.getSession(true), fmt.Sprintf("SELECT reference.shuffle_rows(%d); %s", variantIndex, r.plannerSQL))
	r.queryRows(r.getSession(false), r.plannerSQL)
}

// beginProposal opens a new session of the role, and a transaction in it.
func (r *reference) beginProposal() *pgconn.PgConn {
	config, err := pgconn.ParseConfig(r.roleURL)
	require.NoError(r.t, err)
	r.resultRows = nil
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) {
		if notice.Code == resultRowCode {
			var row resultRow
			require.NoError(r.t, json.Unmarshal([]byte(notice.Message), &row))
			r.resultRows = append(r.resultRows, row)
		}
	}
	session, err := pgconn.ConnectConfig(r.t.Context(), config)
	require.NoError(r.t, err)
	r.queryRows(session, "BEGIN; "+r.plannerSQL)
	return session
}

// callForImageTables calls the function of testdata/reference.sql for each table whose images the case reads.
func (r *reference) callForImageTables(session *pgconn.PgConn, functionName string, current grammartest.Case) {
	for _, name := range current.ImageTables {
		r.queryRows(session, fmt.Sprintf("SELECT reference.%s(source) FROM to_regclass($$%s$$) source WHERE source IS NOT NULL", functionName, name))
	}
}

// previewProposal runs the case's proposal, and rolls it back.
func (r *reference) previewProposal(current grammartest.Case) execution {
	hasUnknownTiming := r.hasUnknownTriggerTiming(current)
	session := r.beginProposal()
	defer r.rollBackSession(session)
	outcome := r.executeProposal(session, current, false)
	outcome.hasUnknownTiming = hasUnknownTiming
	return outcome
}

// commitProposal runs the case's proposal, and commits it if it is valid.
func (r *reference) commitProposal(current grammartest.Case, name string) execution {
	session := r.beginProposal()
	defer r.rollBackSession(session)
	r.transactionNames[string(r.queryRows(session, selectTimestampSQL)[0][0])] = name
	outcome := r.executeProposal(session, current, true)
	if outcome.isValid() {
		r.callForImageTables(session, "drop_images", current)
		r.queryRows(session, "DISCARD TEMP")
	}
	return outcome
}

// rollBackSession releases the session's locks, and closes it.
func (r *reference) rollBackSession(session *pgconn.PgConn) {
	r.queryRows(session, "ROLLBACK")
	closeConnection(session)
}

func (r *reference) executeStatements(session *pgconn.PgConn, current grammartest.Case) (err error) {
	for _, statement := range current.Statements {
		if !statement.IsForbidden && err == nil {
			_, err = r.execute(session, statement.SQL)
		}
	}
	return err
}

// executeProposal ends the transaction of session unless a statement fails. With commits, a valid proposal is committed.
func (r *reference) executeProposal(session *pgconn.PgConn, current grammartest.Case, commits bool) (outcome execution) {
	r.callForImageTables(session, "create_images", current)
	outcome.err = r.executeStatements(session, current)
	if outcome.err == nil {
		outcome.err = r.runQueriesInCommit(session, current, commits)
	}
	serverError, isServerError := errors.AsType[*pgconn.PgError](outcome.err)
	r.hasShownSecret = r.hasShownSecret || isServerError && strings.Contains(serverError.Detail, grammartest.SecretValue)
	for _, row := range r.resultRows {
		values := row.Values
		switch checkIndex := row.QueryNumber - 2; {
		case checkIndex < 0:
			outcome.writeCounts = append(outcome.writeCounts, formatWriteCounts(values[1], values[2], values[3]))
			outcome.operations = append(outcome.operations, fmt.Sprint(values[0], values[1] != "0", values[2] != "0", values[3] != "0"))
		case checkIndex < len(current.Checks):
			outcome.failedChecks = slices.Compact(append(outcome.failedChecks, grammartest.FormatCheckName(checkIndex)))
		default:
			outcome.effects = append(outcome.effects, formatEffect(r.t, values[0], []byte(values[1])))
		}
	}
	outcome.effects = slices.Compact(slices.Sorted(slices.Values(outcome.effects)))
	return outcome
}

// runQueriesInCommit fills r.resultRows, and returns the error of a deferred trigger or a query.
func (r *reference) runQueriesInCommit(session *pgconn.PgConn, current grammartest.Case, commits bool) error {
	queries := []string{countWritesSQL}
	for _, check := range current.Checks {
		queries = append(queries, check.SQL)
	}
	encodedQueries, err := json.Marshal(append(queries, current.Effects...))
	require.NoError(r.t, err)
	// After SET CONSTRAINTS ALL IMMEDIATE, the insert itself runs the queries.
	err = session.ExecParams(r.t.Context(), queueQueriesSQL, [][]byte{encodedQueries, fmt.Append(nil, len(current.Checks)), fmt.Append(nil, commits)}, nil, nil, nil).Read().Err
	if err == nil {
		_, err = r.execute(session, "COMMIT")
	}
	if sqlstate.GetCode(err) == rollbackCode {
		return nil
	}
	return err
}

func formatWriteCounts(inserted, updated, deleted any) string {
	return fmt.Sprintf("a table with %v inserts, %v updates and %v deletes", inserted, updated, deleted)
}

// formatEffect returns the same text for equal payloads.
func formatEffect(t *testing.T, key string, payload []byte) string {
	var decoded any
	require.NoError(t, json.Unmarshal(payload, &decoded))
	encoded, err := json.Marshal(decoded)
	require.NoError(t, err)
	return key + " " + string(encoded)
}
