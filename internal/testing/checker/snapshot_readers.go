package checker

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/testing/checker/nodes"
)

// The documented errors of a snapshot that is older than a swap: that of COPY, and that of a query.
const (
	markerMessage = "unsupported byval length: 3"
	guardMessage  = "could not serialize access due to a concurrent pgland landing"
)

// listFilesSQL returns the file of each of the checker's tables, as of the caller's snapshot.
var listFilesSQL = fmt.Sprintf(`SELECT jsonb_object_agg(relname, relfilenode::text) FROM pg_class
	WHERE relnamespace = 'public'::regnamespace AND relname IN ('checker_first_rows', 'checker_second_rows', '%s', '%s')`, plainCounters, mirroredCounters)

func getErrorMessage(err error) string {
	failure, isSQLError := errors.AsType[*pgconn.PgError](err)
	if !isSQLError {
		return ""
	}
	return failure.Message
}

// runSnapshotReader repeats random kinds of reads of the table that the current large probe updates.
func (c *Checker) runSnapshotReader(ctx context.Context, node nodes.Node, kinds []readKind) {
	c.repeatRead(ctx, node, func(ctx context.Context, connection *pgx.Conn) error {
		read := newSnapshotRead(connection, getCounterTable(c.largeProbeIndex.Load()))
		return c.checkSnapshotRead(ctx, node.Address, read, kinds[rand.N(len(kinds))])
	})
}

// checkSnapshotRead runs read in a transaction. It must return equal counts, or fail with the documented
// error of its kind. That error is a violation too, unless pg_class shows another file afterwards
// than it did at the start of the transaction.
func (c *Checker) checkSnapshotRead(ctx context.Context, address string, read *snapshotRead, kind readKind) error {
	var oldFiles map[string]string
	readErr := pgx.BeginTxFunc(ctx, read.connection, pgx.TxOptions{IsoLevel: kind.level}, func(transaction pgx.Tx) error {
		err := transaction.QueryRow(ctx, listFilesSQL).Scan(&oldFiles)
		if err != nil {
			return err
		}
		return kind.run(read, ctx)
	})
	reader := fmt.Sprintf("at %s, a %s %s of %s on %s (standby: %t)",
		formatTime(time.Now()), strings.ToUpper(string(kind.level)), kind.name, read.table, address, isStandby(read.connection))
	if read.hasDifferingTokens || len(slices.Compact(slices.Clone(read.counts))) > 1 {
		c.violations.addf(PromiseAtomicity, "%s saw part of a landing: token counts and counters %v, differing tokens: %t", reader, read.counts, read.hasDifferingTokens)
	}
	expectedMessage := guardMessage
	counts := &c.readCounts.query
	if read.copiedTable != "" {
		expectedMessage = markerMessage
		counts = &c.readCounts.copy
	}
	if readErr == nil {
		counts.completed.Add(1)
	}
	if getErrorMessage(readErr) != expectedMessage {
		return readErr
	}
	var newFiles map[string]string
	err := read.connection.QueryRow(ctx, listFilesSQL).Scan(&newFiles)
	switch {
	case err != nil:
		c.readCounts.undecided.Add(1)
	case maps.Equal(oldFiles, newFiles) || (read.copiedTable != "" && oldFiles[read.copiedTable] == newFiles[read.copiedTable]):
		c.violations.addf(PromiseAtomicity, "%s failed although no swap followed its snapshot: %v", reader, readErr)
	default:
		counts.rejected.Add(1)
	}
	return err
}
