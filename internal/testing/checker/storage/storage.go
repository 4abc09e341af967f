// Package storage looks for physical damage on every node of a cluster: a heap or
// an index that amcheck rejects, and a table whose rows differ between nodes.
//
// Logical decoding reads only the WAL, so it misses a node whose data files no
// longer match its WAL, as after a faulty rewind.
package storage

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"github.com/pgland/pgland/internal/testing/checker/nodes"
)

// ApplicationName identifies the sessions of Check. Unlike a customer, they also
// read pgland's own tables.
const ApplicationName = "checker_storage"

// SetupSQL installs what Check needs. Run it on the primary.
const SetupSQL = "CREATE EXTENSION IF NOT EXISTS amcheck"

const (
	sessionCountPerNode = 4
	retryInterval       = 100 * time.Millisecond
)

// checksSQL lists one query for each check, the slowest first. Each returns one
// text. pgland's own tables keep changing, so their rows are not compared.
const checksSQL = `
	SELECT format('%I.%I', nspname, relname), c.oid, is_compared, sql
	FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace, LATERAL (
		SELECT false, format('SELECT bt_index_check(%s, heapallindexed => true)::text', c.oid)
		FROM pg_index WHERE indexrelid = c.oid AND indisvalid AND relkind = 'i' AND relam = (SELECT oid FROM pg_am WHERE amname = 'btree')
		UNION ALL
		SELECT false, format($$SELECT coalesce(min(format('(%%s,%%s) %%s', blkno, offnum, msg)), '') FROM verify_heapam(%s, on_error_stop => true)$$, c.oid)
		WHERE relkind IN ('r', 't')
		UNION ALL
		SELECT true, format($$SELECT concat(count(*), ' rows with the checksum ', sum(hashtextextended(ROW(t.*)::text, 0))) FROM ONLY %I.%I t$$, nspname, relname)
		WHERE relkind = 'r' AND nspname NOT IN ('pg_catalog', 'information_schema') AND NOT starts_with(nspname, 'pgland')
	) checks (is_compared, sql)
	WHERE relpersistence = 'p' AND (is_compared OR pg_relation_size(c.oid) > 0)
	ORDER BY pg_relation_size(c.oid) DESC`

// Result is what Check found.
type Result struct {
	Corruptions []string
	// UncheckedNodes has the addresses of the nodes that are down or do not stream.
	UncheckedNodes []string
}

type check struct {
	Relation string
	OID      uint32
	// IsCompared is true if the query's text must be equal on all nodes. Otherwise it must be empty.
	IsCompared bool
	SQL        string
}

// checker is the state of one call of Check.
type checker struct {
	timeout time.Duration
	mutex   sync.Mutex
	result  Result
	// contents is by table, and then by node.
	contents map[string]map[string]string
}

// Check examines the primary and each streaming standby. Nobody may write the
// users' tables meanwhile. timeout limits a standby's catching up, and the retries
// of a query that conflicts with its recovery.
func Check(ctx context.Context, list []nodes.Node, timeout time.Duration) (Result, error) {
	list = slices.Clone(list)
	for index, node := range list {
		list[index] = node.WithApplicationName(ApplicationName)
	}
	primary, err := nodes.FindPrimary(ctx, list)
	if err != nil {
		return Result{}, err
	}
	var checks []check
	var endLSN string
	if err := primary.WithConnection(ctx, func(connection *pgx.Conn) (err error) {
		rows, _ := connection.Query(ctx, checksSQL)
		if checks, err = pgx.CollectRows(rows, pgx.RowToStructByPos[check]); err != nil {
			return err
		}
		// The message flushes the asynchronous commits before it.
		return connection.QueryRow(ctx, "SELECT pg_logical_emit_message(false, 'checker', '', flush => true)::text").Scan(&endLSN)
	}); err != nil {
		return Result{}, fmt.Errorf("list the relations of %s: %w", primary.Address, err)
	}
	c := &checker{timeout: timeout, contents: map[string]map[string]string{}}
	group, standbyCtx := errgroup.WithContext(ctx)
	for _, node := range slices.DeleteFunc(list, func(node nodes.Node) bool { return node == primary }) {
		group.Go(func() error {
			if !c.waitForReplay(standbyCtx, node, endLSN) {
				c.mutex.Lock()
				defer c.mutex.Unlock()
				c.result.UncheckedNodes = append(c.result.UncheckedNodes, node.Address)
				return nil
			}
			return c.checkNode(standbyCtx, node, checks)
		})
	}
	// The primary is last. Its reads set hint bits, which with data checksums or
	// wal_log_hints log page images, and these overwrite a standby's damaged pages.
	if err = group.Wait(); err == nil {
		err = c.checkNode(ctx, primary, checks)
	}
	for table, byNode := range c.contents {
		if len(slices.Compact(slices.Collect(maps.Values(byNode)))) > 1 {
			c.result.Corruptions = append(c.result.Corruptions, fmt.Sprintf("%s differs between the nodes: %v", table, byNode))
		}
	}
	slices.Sort(c.result.Corruptions)
	return c.result, err
}

// waitForReplay reports whether node is a streaming standby that reached lsn.
func (c *checker) waitForReplay(ctx context.Context, node nodes.Node, lsn string) (hasReplayed bool) {
	session := &session{node: node}
	defer session.close(ctx)
	sql := "SELECT pg_last_wal_replay_lsn() >= '" + lsn + "' FROM pg_stat_wal_receiver WHERE status = 'streaming'"
	for deadline := time.Now().Add(c.timeout); time.Now().Before(deadline); nodes.Sleep(ctx, retryInterval) {
		if err := session.queryValue(ctx, sql, c.timeout, &hasReplayed); err != nil || hasReplayed {
			break
		}
	}
	return hasReplayed
}

func (c *checker) checkNode(ctx context.Context, node nodes.Node, checks []check) error {
	queue := make(chan check, len(checks))
	for _, next := range checks {
		queue <- next
	}
	close(queue)
	group, ctx := errgroup.WithContext(ctx)
	for range sessionCountPerNode {
		group.Go(func() error {
			session := &session{node: node}
			defer session.close(ctx)
			for next := range queue {
				text, err := session.runCheck(ctx, next, c.timeout)
				failure, isSQLError := errors.AsType[*pgconn.PgError](err)
				// XX is the class of internal errors, which has those for corruption.
				if isSQLError && failure.Code[:2] == "XX" {
					text, next.IsCompared = failure.Message, false
				} else if err != nil {
					return fmt.Errorf("check %s on %s: %w", next.Relation, node.Address, err)
				}
				c.addText(node, next, text)
			}
			return nil
		})
	}
	return group.Wait()
}

func (c *checker) addText(node nodes.Node, finished check, text string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case finished.IsCompared && c.contents[finished.Relation] == nil:
		c.contents[finished.Relation] = map[string]string{node.Address: text}
	case finished.IsCompared:
		c.contents[finished.Relation][node.Address] = text
	case text != "":
		c.result.Corruptions = append(c.result.Corruptions, fmt.Sprintf("%s on %s: %s", finished.Relation, node.Address, text))
	}
}

// session is a connection that is opened again when it has ended.
type session struct {
	node       nodes.Node
	connection *pgx.Conn
}

func (s *session) close(ctx context.Context) {
	if s.connection != nil {
		_ = s.connection.Close(ctx)
	}
}

// queryValue retries for timeout after a connection timeout, a recovery conflict, and
// the end of the session, which package commitlog causes on a node that was just rebuilt.
func (s *session) queryValue(ctx context.Context, sql string, timeout time.Duration, value any) (err error) {
	retriedCodes := []string{"40001", "40P01", "57P01"}
	for deadline := time.Now().Add(timeout); ; nodes.Sleep(ctx, retryInterval) {
		if s.connection == nil || s.connection.IsClosed() {
			s.connection, err = s.node.Connect(ctx)
		}
		if s.connection != nil {
			err = s.connection.QueryRow(ctx, sql, pgx.QueryExecModeExec).Scan(value)
		}
		failure, isSQLError := errors.AsType[*pgconn.PgError](err)
		isRetried := errors.Is(err, context.DeadlineExceeded) || isSQLError && slices.Contains(retriedCodes, failure.Code)
		if !isRetried || ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
	}
}

// isDroppedSQL also covers DROP INDEX CONCURRENTLY, whose first step makes the index invalid.
const isDroppedSQL = `SELECT NOT EXISTS (
	SELECT FROM pg_class c LEFT JOIN pg_index ON indexrelid = c.oid WHERE c.oid = %d AND indisvalid IS NOT FALSE)`

// runCheck returns no text for a relation that was dropped meanwhile.
func (s *session) runCheck(ctx context.Context, next check, timeout time.Duration) (text string, err error) {
	if err = s.queryValue(ctx, next.SQL, timeout, &text); err == nil {
		return text, nil
	}
	var isDropped bool
	if s.queryValue(ctx, fmt.Sprintf(isDroppedSQL, next.OID), timeout, &isDropped) == nil && isDropped {
		return "", nil
	}
	return "", err
}
