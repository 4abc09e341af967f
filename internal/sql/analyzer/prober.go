package analyzer

import (
	"context"
	"crypto/rand"
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/cluster/changefeed"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// prober runs queries that may fail without aborting the caller's transaction.
type prober struct {
	ctx      context.Context // It lives only for one call of RecordBaseline.
	querier  Session
	limits   Limits
	deadline time.Time
	// err is the first error that a savepoint could not undo.
	err            error
	queryResults   map[string]queryResult
	remainingBytes int
	residualCount  int
	// isLivePart is that of the analysis.
	isLivePart func(footprint.Origin) bool
	// cursorNames, unless it is nil, lists the remaining cursors in whose snapshots rows are read.
	cursorNames *[]string
	// pendingStatements run before the next query. isStarted is true once any has run.
	pendingStatements []string
	isStarted         bool
}

// Session is the connection or the transaction that executes a proposal.
type Session interface {
	catalog.Querier
	Exec(ctx context.Context, sql string, arguments ...any) (pgconn.CommandTag, error)
}

// start queues the savepoint that undoes all settings. Without a query, nothing is sent.
func (p *prober) start() {
	p.pendingStatements = []string{"SAVEPOINT pgland_baseline"}
	p.queueLimits()
}

// queueLimits also turns row security off, so that a probe fails instead of
// omitting the rows that a policy hides.
func (p *prober) queueLimits() {
	p.queueSettings(map[string]string{
		"statement_timeout": strconv.FormatInt(max(1, p.limits.ProbeTimeout.Milliseconds()), 10), "jit": "off", "row_security": "off",
	})
}

func (p *prober) finish() {
	if p.isStarted {
		p.pendingStatements = []string{"ROLLBACK TO SAVEPOINT pgland_baseline", "RELEASE SAVEPOINT pgland_baseline"}
		p.sendPending()
	}
}

func formatSettings(settings map[string]string) string {
	var calls []string
	for name, value := range settings {
		calls = append(calls, "pg_catalog.set_config("+syntax.QuoteLiteral(name)+", "+syntax.QuoteLiteral(value)+", true)")
	}
	return strings.Join(calls, ", ")
}

func (p *prober) queueSettings(settings map[string]string) {
	p.pendingStatements = append(p.pendingStatements, "SELECT "+formatSettings(settings), "SAVEPOINT pgland_probe")
}

func (p *prober) sendPending() {
	if p.err != nil || len(p.pendingStatements) == 0 {
		return
	}
	_, p.err = p.querier.Exec(p.ctx, strings.Join(p.pendingStatements, "; "))
	p.pendingStatements, p.isStarted = nil, true
}

// tryQuery calls visit with the text values of each row until it returns false.
// It returns why the query gave no complete result, or "".
func (p *prober) tryQuery(sql string, visit func(rows pgx.Rows) bool) (failure string) {
	if time.Now().After(p.deadline) {
		return "the time for probes ran out"
	}
	if p.sendPending(); p.err != nil {
		return "the probe failed"
	}
	rows, _ := p.querier.Query(p.ctx, sql, pgx.QueryExecModeExec)
	for rows.Next() && visit(rows) { //nolint:revive // visit is the body.
	}
	rows.Close()
	if serverError, ok := errors.AsType[*pgconn.PgError](rows.Err()); ok {
		p.pendingStatements = []string{"ROLLBACK TO SAVEPOINT pgland_probe"}
		return "the probe failed with SQLSTATE " + serverError.Code
	}
	if p.err = rows.Err(); p.err != nil {
		return "the probe failed"
	}
	return ""
}

// readRows calls visit with the text values of each row. It returns why the query gave no complete result, or "".
func (p *prober) readRows(sql string, visit func(values [][]byte)) (failure string) {
	if p.cursorNames != nil {
		sql, failure = p.openSnapshotCursor(sql)
		if failure != "" {
			return failure
		}
	}
	return p.tryQuery(sql, func(rows pgx.Rows) bool {
		visit(rows.RawValues())
		return true
	})
}

// openSnapshotCursor returns a statement that fetches the rows that sql has in the snapshot of p.cursorNames.
// The rollback to pgland_baseline closes the cursor.
func (p *prober) openSnapshotCursor(sql string) (fetchSQL, failure string) {
	names := *p.cursorNames
	if len(names) == 0 {
		return "", "too many probes have failed"
	}
	rowsName := "pgland_" + strings.ToLower(rand.Text())
	p.pendingStatements = append(p.pendingStatements, "SELECT "+formatSettings(map[string]string{
		"pgland.query":          "SELECT pg_catalog.to_jsonb(pgland.open_cursor(" + syntax.QuoteLiteral(rowsName) + ", " + syntax.QuoteLiteral(sql) + "))",
		"pgland.query_argument": "0",
	}))
	failure = p.tryQuery("FETCH "+names[0], func(pgx.Rows) bool { return true })
	if failure != "" {
		*p.cursorNames = names[1:]
	}
	return "FETCH ALL FROM " + rowsName, failure
}

// readRowsInSession is readRows for a query that is evaluated under the session's own
// settings, but whose values must have the text that they have in the change feed.
func (p *prober) readRowsInSession(sql string, visit func(values [][]byte)) (failure string) {
	p.pendingStatements = append(p.pendingStatements, "ROLLBACK TO SAVEPOINT pgland_baseline")
	p.queueLimits()
	// The subquery reads all rows before it changes the settings and the first one is sent.
	failure = p.readRows("WITH probed AS MATERIALIZED ("+sql+") SELECT * FROM probed WHERE (SELECT pg_catalog.num_nulls("+
		formatSettings(changefeed.GetOutputSettings())+") FROM (SELECT pg_catalog.count(*) FROM probed) total WHERE total.count >= 0) = 0", visit)
	p.queueSettings(changefeed.GetOutputSettings())
	return failure
}
