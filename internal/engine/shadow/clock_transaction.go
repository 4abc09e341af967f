package shadow

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// A consumer that polls by a timestamp column takes the start of the oldest open transaction as its
// cursor. Staged rows have a time long before their swap, so a transaction that began no later
// stays open until the swap has committed. It has no ID, snapshot or table lock, and so delays no vacuum.
//
// Its session can be terminated at any moment. The swap therefore requires the transaction while it holds
// an exclusive lock on each polled table. A consumer whose cursor is from after that test reads after the commit.

const (
	clockApplicationName = "pgland_shadow_clock"
	// The simple protocol leaves no portal with a snapshot. The timeout outlasts a landing's deadline, and a long copy renews it.
	beginClockSQL = `SET idle_in_transaction_session_timeout = '2h'; SET transaction_timeout = 0; SET statement_timeout = 0;
		SET client_connection_check_interval = 0; BEGIN`
	requireClockSQL = `SELECT pgland_shadow.require_clock_transaction()`
	lostClockCause  = "the transaction that began at the staged rows' time has ended"
)

// clockTransaction is that transaction. It belongs to a Landing, so that a job can resume with new sessions.
type clockTransaction struct {
	// connection is nil unless the transaction was begun, at startedAt.
	connection *pgx.Conn
	startedAt  time.Time
	// pending is the unread result of the last call of outlast.
	pending *pgconn.MultiResultReader
}

// begin replaces the transaction with a new one.
func (c *clockTransaction) begin(ctx context.Context, stager *Stager) (err error) {
	c.close(ctx)
	c.connection, err = stager.Pool.OpenSession(ctx, clockApplicationName)
	if err != nil {
		return err
	}
	_, err = c.connection.Exec(ctx, beginClockSQL)
	if err != nil {
		return err
	}
	return c.connection.QueryRow(ctx, `SELECT now()`, pgx.QueryExecModeSimpleProtocol).Scan(&c.startedAt)
}

// isOpenSince reports whether the transaction began no later than stagedAt, and is still open. It first waits for the last call of outlast.
func (c *clockTransaction) isOpenSince(ctx context.Context, stagedAt time.Time) bool {
	if c.connection == nil || c.startedAt.After(stagedAt) {
		return false
	}
	if c.pending != nil {
		socket := c.connection.PgConn().Conn()
		stop := context.AfterFunc(ctx, func() { _ = socket.Close() })
		_ = c.pending.Close() // The next statement fails too.
		stop()
		c.pending = nil
	}
	_, err := c.connection.Exec(ctx, `SELECT`)
	return err == nil
}

// outlast makes the database keep the transaction open until transactionID has ended, even if this server dies. It does not wait for that.
func (c *clockTransaction) outlast(ctx context.Context, transactionID string) {
	c.pending = c.connection.PgConn().Exec(context.WithoutCancel(ctx), `SELECT pgland_shadow.outlast_transaction(`+syntax.QuoteLiteral(transactionID)+`)`)
}

func (c *clockTransaction) close(ctx context.Context) {
	if c.connection != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), closeTimeout)
		defer cancel()
		_ = c.connection.Close(ctx) // The socket is closed even if this fails.
	}
	*c = clockTransaction{}
}

// chooseClock follows the planning. It ends the clock transaction unless a staged row can have a time that a consumer polls.
func (j *job) chooseClock(ctx context.Context) error {
	var tableOIDs []uint32
	for _, t := range j.tables {
		if (j.UsesTime || j.ReadsClock) && t.getsRowVersions() {
			tableOIDs = append(tableOIDs, t.OID)
		}
	}
	var polledOIDs []uint32
	err := j.control.QueryRow(ctx, `SELECT array_agg(oid) FROM unnest($1::oid[]) oid WHERE pgland_shadow.has_incremental_reader(oid)`, tableOIDs).Scan(&polledOIDs)
	if err != nil {
		return err
	}
	j.needsClock = len(polledOIDs) > 0
	j.polledTables = slices.DeleteFunc(slices.Clone(j.tables), func(t *table) bool { return !t.isInPlace || !slices.Contains(polledOIDs, t.OID) })
	if !j.needsClock {
		j.clock.close(ctx)
	}
	err = j.verifyClock(ctx)
	restart, isRestart := errors.AsType[*restartError](err)
	if isRestart {
		restart.isInterruption = j.progress.isAdopted()
	}
	return err
}

// verifyClock returns a *restartError if the job needs the clock transaction, and has lost it.
func (j *job) verifyClock(ctx context.Context) error {
	if !j.needsClock || j.clock.isOpenSince(ctx, j.now) {
		return nil
	}
	j.hasLostClock = true
	return &restartError{cause: lostClockCause, isInterruption: j.progress.survivesLostClock}
}

// extendClock makes the clock transaction outlast the landing's, in which batch runs.
func (j *job) extendClock(ctx context.Context, batch *pgx.Batch) {
	if !j.needsClock {
		return
	}
	batch.Queue(`SELECT pg_catalog.pg_current_xact_id()::pg_catalog.text`).QueryRow(func(row pgx.Row) error {
		var transactionID string
		err := row.Scan(&transactionID)
		if err == nil {
			j.clock.outlast(ctx, transactionID)
		}
		return err
	})
}

// savePolledTables precedes the fences of an attempt, which lock those tables.
func (j *job) savePolledTables(ctx context.Context) error {
	if !j.writesInPlace {
		return nil
	}
	var rootOIDs []uint32
	for _, t := range j.polledTables {
		rootOIDs = append(rootOIDs, t.OID)
	}
	_, err := j.control.Exec(ctx, `SELECT pgland_shadow.set_polled_tables($1, $2)`, j.id, rootOIDs)
	return err
}
