package verify

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/verify/nodes"
)

const (
	// invariantPeriod is the number of probe reads for each run of Config.Invariants.
	invariantPeriod = 5
	// maxSnapshotAge is the longest pause between a copy reader's snapshot and its COPY.
	maxSnapshotAge = 200 * time.Millisecond
	// To leave gaps, all copy readers keep their snapshots to maxShortSnapshotAge in
	// every second period of snapshotPhase.
	snapshotPhase       = 2 * time.Second
	maxShortSnapshotAge = 4 * time.Millisecond
)

type readCounts struct{ primary, standby, copy atomic.Int64 }

// LeaveReaderGaps gives the copy readers periods without long snapshots until end is
// called. The swap of a small table waits for such a period.
func (c *Checker) LeaveReaderGaps() (end func()) {
	c.readerGapCount.Add(1)
	return func() { c.readerGapCount.Add(-1) }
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
		return pgx.BeginTxFunc(ctx, connection, pgx.TxOptions{IsoLevel: level, AccessMode: pgx.ReadOnly}, func(transaction pgx.Tx) (err error) {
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
			if connection.PgConn().ParameterStatus("in_hot_standby") == "on" {
				c.readCounts.standby.Add(1)
			} else {
				c.readCounts.primary.Add(1)
			}
			return nil
		})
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

// runCopyReader reads both probe tables as pg_dump does, but with a snapshot that
// is older than its locks. COPY passes by the planner, and so by what guards a
// swapped table against such snapshots. Half of the transactions release the first
// table's lock again, by a rollback to a savepoint.
func (c *Checker) runCopyReader(ctx context.Context, node nodes.Node) {
	options := pgx.TxOptions{IsoLevel: pgx.RepeatableRead, AccessMode: pgx.ReadOnly}
	c.repeatRead(ctx, node, func(ctx context.Context, connection *pgx.Conn) error {
		return pgx.BeginTxFunc(ctx, connection, options, func(transaction pgx.Tx) error {
			maxAge := maxSnapshotAge
			if c.readerGapCount.Load() > 0 && !c.config.HasGaplessReaders && time.Since(c.startedAt)/snapshotPhase%2 == 1 {
				maxAge = maxShortSnapshotAge
			}
			suffix := []string{"", "; ROLLBACK TO SAVEPOINT unlocked"}[rand.N(2)]
			if _, err := transaction.Exec(ctx, "SELECT 1; SAVEPOINT unlocked"); err != nil {
				return err
			}
			var tokens [2][]string
			for index, source := range []string{"public.checker_first_rows", "public.checker_second_rows (token)"} {
				nodes.Sleep(ctx, rand.N(maxAge/2))
				var output strings.Builder
				if _, err := connection.PgConn().CopyTo(ctx, &output, "COPY "+source+" TO STDOUT"+suffix); err != nil {
					return err
				}
				tokens[index] = slices.Sorted(strings.Lines(output.String()))
			}
			if !slices.Equal(tokens[0], tokens[1]) {
				c.violations.addf(PromiseAtomicity, "at %s, COPY in one snapshot on %s (standby: %s; rollback to a savepoint: %t) returned the first rows of %d probes and the second rows of %d",
					formatTime(time.Now()), node.Address, connection.PgConn().ParameterStatus("in_hot_standby"), suffix != "", len(tokens[0]), len(tokens[1]))
			}
			c.readCounts.copy.Add(1)
			return nil
		})
	})
}
