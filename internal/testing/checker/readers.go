package checker

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/testing/checker/nodes"
)

// invariantPeriod is the number of probe reads for each run of Config.Invariants.
const invariantPeriod = 5

type readCounts struct {
	primary atomic.Int64
	standby atomic.Int64
	// The other fields count the outcomes of checkSnapshotRead.
	copy      snapshotReadCounts
	query     snapshotReadCounts
	undecided atomic.Int64
}

type snapshotReadCounts struct {
	completed atomic.Int64
	rejected  atomic.Int64
}

func isStandby(connection *pgx.Conn) bool {
	return connection.PgConn().ParameterStatus("in_hot_standby") == "on"
}

// repeatRead calls read until ctx ends. Faults explain any error but an internal one.
func (c *Checker) repeatRead(ctx context.Context, node nodes.Node, read func(context.Context, *pgx.Conn) error) {
	node.Poll(ctx, c.config.ReadInterval, sampleTimeout, func(ctx context.Context, connection *pgx.Conn) error {
		err := read(ctx, connection)
		if failure, isSQLError := errors.AsType[*pgconn.PgError](err); isSQLError && strings.HasPrefix(failure.Code, "XX") {
			c.violations.addf(PromiseAtomicity, "a reader on %s failed at %s: %v", node.Address, formatTime(time.Now()), failure)
		}
		return err
	}, func() {})
}

// runReader alternates between one READ COMMITTED statement that reads all parts
// and a REPEATABLE READ transaction that reads one part per statement.
func (c *Checker) runReader(ctx context.Context, node nodes.Node) {
	combinedQuery := "SELECT (" + strings.Join(probePartQueries, "), (") + ")"
	readCount := 0
	c.repeatRead(ctx, node, func(ctx context.Context, connection *pgx.Conn) error {
		readCount++
		level := []pgx.TxIsoLevel{pgx.ReadCommitted, pgx.RepeatableRead}[readCount%2]
		err := pgx.BeginTxFunc(ctx, connection, pgx.TxOptions{IsoLevel: level, AccessMode: pgx.ReadOnly}, func(transaction pgx.Tx) (err error) {
			var parts [3]string
			if level == pgx.ReadCommitted {
				err = transaction.QueryRow(ctx, combinedQuery).Scan(&parts[0], &parts[1], &parts[2])
			} else {
				for index, query := range probePartQueries {
					err = errors.Join(err, transaction.QueryRow(ctx, query).Scan(&parts[index]))
				}
			}
			if err != nil {
				return err
			}
			if parts[0] != parts[1] || parts[0] != parts[2] {
				c.violations.addf(PromiseAtomicity, "a %s reader on %s saw the first rows of probes [%s], the second rows of [%s] and the verdicts of [%s]",
					level, node.Address, parts[0], parts[1], parts[2])
			}
			if readCount%invariantPeriod == 0 {
				if err := c.checkInvariants(ctx, transaction, fmt.Sprintf("a %s reader on %s", level, node.Address)); err != nil {
					return err
				}
			}
			if isStandby(connection) {
				c.readCounts.standby.Add(1)
			} else {
				c.readCounts.primary.Add(1)
			}
			return nil
		})
		if level == pgx.ReadCommitted && getErrorMessage(err) == guardMessage {
			c.violations.addf(PromiseAtomicity, "a plain READ COMMITTED statement on %s failed at %s: %v", node.Address, formatTime(time.Now()), err)
		}
		return err
	})
}

func (c *Checker) checkInvariants(ctx context.Context, transaction pgx.Tx, reader string) error {
	for _, query := range c.config.Invariants {
		rows, _ := transaction.Query(ctx, query)
		failing, err := pgx.CollectRows(rows, pgx.RowToMap)
		if err != nil {
			return err
		}
		if len(failing) > 0 {
			c.violations.addf(PromiseAtomicity, "%s got %v from the invariant %q", reader, failing[0], query)
		}
	}
	return nil
}
