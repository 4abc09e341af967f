package differential

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/testing/differential/grammartest"
)

const (
	// operationTimeout bounds whatever should not block at all.
	operationTimeout = time.Minute
	// selectTimestampSQL returns the transaction's timestamp as a snapshot shows it.
	selectTimestampSQL = "SELECT extract(epoch FROM pg_catalog.now())"
)

// commonSettings apply to the subject and to the reference.
var commonSettings = postgres.Settings{
	grammartest.ServerSetting: "4",
	"fsync":                   "off",
	"jit":                     "off",
	"shared_buffers":          "32MB",
	"max_connections":         "60",
	"max_wal_senders":         "8",
	"min_wal_size":            "32MB",
	"max_wal_size":            "64MB",
	"wal_keep_size":           "32MB",
	// A killed server then leaves no shared memory behind.
	"dynamic_shared_memory_type": "mmap",
	// Every case opens several connections.
	"scram_iterations": "1",
	// Every scenario replaces its rows in the catalogs.
	"autovacuum_naptime": "10s",
}

// database runs a scenario's plain SQL, on the subject or on the reference.
type database struct {
	t            *testing.T
	superuserURL string
	roleURL      string
	// superuser connects before the scenario's setup, and customer after it.
	superuser *pgconn.PgConn
	customer  *pgconn.PgConn
	// transactionNames is indexed by the results of selectTimestampSQL.
	transactionNames map[string]string
}

// transactionRecord is the outcome of one transaction.
type transactionRecord struct {
	grammartest.Transaction
	name string
	// failpoint is the one at which the transaction began, if any.
	failpoint   string
	commandTags []string
	err         error
}

func (d *database) connect(url string) *pgconn.PgConn {
	connection, err := pgconn.Connect(d.t.Context(), url)
	require.NoError(d.t, err)
	return connection
}

func closeConnection(connection *pgconn.PgConn) {
	if connection != nil {
		_ = connection.Close(context.Background()) // An open transaction is rolled back in any case.
	}
}

// execute sends sql as psql does, and returns the result of its last statement.
func (d *database) execute(connection *pgconn.PgConn, sql string) (*pgconn.Result, error) {
	ctx, cancel := context.WithTimeout(d.t.Context(), operationTimeout)
	defer cancel()
	results, err := connection.Exec(ctx, sql).ReadAll()
	if err != nil {
		return &pgconn.Result{}, err
	}
	return results[len(results)-1], nil
}

// queryRows runs SQL of the test's own, which must succeed.
func (d *database) queryRows(connection *pgconn.PgConn, sql string) [][][]byte {
	result, err := d.execute(connection, sql)
	require.NoError(d.t, err, sql)
	return result.Rows
}

// resetScenario removes the previous scenario's objects and sessions.
func (d *database) resetScenario() *transactionRecord {
	d.transactionNames = map[string]string{}
	closeConnection(d.customer)
	record := d.runTransaction(grammartest.Transaction{Statements: []string{grammartest.ResetSQL}, IsSuperuser: true}, "reset")
	closeConnection(d.superuser)
	return record
}

// runSetup runs each statement in its own transaction.
func (d *database) runSetup(statements []string, name string) (records []*transactionRecord) {
	for index, sql := range statements {
		records = append(records, d.runTransaction(grammartest.Transaction{Statements: []string{sql}, IsSuperuser: true}, fmt.Sprintf("statement %d before %s", index+1, name)))
	}
	// A session keeps the default settings from its start, which must be the same on both sides.
	d.getSession(false)
	return records
}

// getSession returns the superuser's or the customer's session, and replaces it if it has ended.
func (d *database) getSession(isSuperuser bool) *pgconn.PgConn {
	session := &d.customer
	url := d.roleURL
	if isSuperuser {
		session = &d.superuser
		url = d.superuserURL
	}
	if *session == nil || (*session).IsClosed() {
		*session = d.connect(url)
	}
	return *session
}

func (d *database) runTransaction(transaction grammartest.Transaction, name string) *transactionRecord {
	record := d.beginTransaction(transaction, name, 0)
	d.endTransaction(record)
	return record
}

// beginTransaction runs the statements up to the first error. A lockTimeout of 0 means none.
func (d *database) beginTransaction(transaction grammartest.Transaction, name string, lockTimeout time.Duration) *transactionRecord {
	if transaction.IsMaintenance {
		return d.runMaintenance(transaction, name)
	}
	record := &transactionRecord{Transaction: transaction, name: name}
	session := d.getSession(transaction.IsSuperuser)
	rows := d.queryRows(session, fmt.Sprintf("BEGIN ISOLATION LEVEL %s; SET LOCAL lock_timeout = %d; %s",
		cmp.Or(transaction.Isolation, "READ COMMITTED"), lockTimeout.Milliseconds(), selectTimestampSQL))
	d.transactionNames[string(rows[0][0])] = name
	for _, sql := range transaction.Statements {
		result, err := d.execute(session, sql)
		if err != nil {
			record.err = err
			break
		}
		record.commandTags = append(record.commandTags, result.CommandTag.String())
	}
	return record
}

// endTransaction commits, which rolls back after an error.
func (d *database) endTransaction(record *transactionRecord) {
	_, err := d.execute(d.getSession(record.IsSuperuser), "COMMIT")
	record.err = errors.Join(record.err, err)
}
