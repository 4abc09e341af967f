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

	"github.com/pgland/pgland/internal/devcluster"
	"github.com/pgland/pgland/internal/differential/grammartest"
	"github.com/pgland/pgland/internal/pgtest"
	"github.com/pgland/pgland/internal/postgres"
)

// checkConstraintsSQL ends the change: checks and effect queries see the writes of deferred triggers.
const checkConstraintsSQL = "SET CONSTRAINTS ALL IMMEDIATE"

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
	session := r.connect(r.roleURL)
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
	session := r.beginProposal()
	defer r.rollBackSession(session)
	return r.executeProposal(session, current)
}

// commitProposal runs the case's proposal, and commits it if it is valid.
func (r *reference) commitProposal(current grammartest.Case, name string) execution {
	session := r.beginProposal()
	defer r.rollBackSession(session)
	r.transactionNames[string(r.queryRows(session, selectTimestampSQL)[0][0])] = name
	outcome := r.executeProposal(session, current)
	if outcome.isValid() {
		r.callForImageTables(session, "drop_images", current)
		r.queryRows(session, "COMMIT; DISCARD TEMP")
	}
	return outcome
}

// rollBackSession releases the session's locks, and closes it.
func (r *reference) rollBackSession(session *pgconn.PgConn) {
	r.queryRows(session, "ROLLBACK")
	closeConnection(session)
}

func (r *reference) executeProposal(session *pgconn.PgConn, current grammartest.Case) (outcome execution) {
	r.callForImageTables(session, "create_images", current)
	run := func(sql string) [][][]byte {
		if outcome.err != nil {
			return nil
		}
		result, err := r.execute(session, sql)
		outcome.err = err
		serverError, isServerError := errors.AsType[*pgconn.PgError](err)
		if isServerError && strings.Contains(serverError.Detail, grammartest.SecretValue) {
			r.hasShownSecret = true
		}
		return result.Rows
	}
	for _, statement := range current.Statements {
		if !statement.IsForbidden {
			run(statement.SQL)
		}
	}
	run(checkConstraintsSQL)
	for _, row := range run(countWritesSQL) {
		outcome.writeCounts = append(outcome.writeCounts, formatWriteCounts(string(row[1]), string(row[2]), string(row[3])))
		outcome.operations = append(outcome.operations, fmt.Sprint(string(row[0]), string(row[1]) != "0", string(row[2]) != "0", string(row[3]) != "0"))
	}
	for index, check := range current.Checks {
		rows := run(check.SQL)
		if len(rows) > 0 {
			outcome.failedChecks = append(outcome.failedChecks, grammartest.FormatCheckName(index))
		}
	}
	for _, sql := range current.Effects {
		for _, row := range run(sql) {
			outcome.effects = append(outcome.effects, formatEffect(r.t, string(row[0]), row[1]))
		}
	}
	outcome.effects = slices.Compact(slices.Sorted(slices.Values(outcome.effects)))
	return outcome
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
