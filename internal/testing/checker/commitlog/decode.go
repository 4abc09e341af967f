package commitlog

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"
)

const (
	// readAheadCount is the number of transactions by which decoding can lead the consumer.
	readAheadCount = 300_000
	// chunkLineCount bounds the temporary file in which the server collects its output.
	chunkLineCount = 2_000_000
)

// Transaction is one committed transaction that changed a logged table.
type Transaction struct {
	// EndLSN is the end of the commit record.
	EndLSN  pglogrepl.LSN
	Changes []Change
}

// Read calls consume for each transaction, in commit order.
func (l *Log) Read(ctx context.Context, consume func(Transaction) error) error {
	transactions := make(chan Transaction, readAheadCount)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(transactions)
		if err := l.decode(ctx, transactions); err != nil {
			return fmt.Errorf("decode the commit log: %w", err)
		}
		return nil
	})
	group.Go(func() error {
		for transaction := range transactions {
			if err := consume(transaction); err != nil {
				return fmt.Errorf("transaction that ends at %s: %w", transaction.EndLSN, err)
			}
		}
		return nil
	})
	return group.Wait()
}

// decode uses the SQL interface, because a walsender makes a system call for
// every row, which is three times slower on loopback.
func (l *Log) decode(ctx context.Context, transactions chan<- Transaction) error {
	connection, err := pgx.Connect(ctx, l.Final.GetURL())
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	var (
		changes []Change
		lsn     int64
		line    string
	)
	for {
		rows, _ := connection.Query(ctx, `
			SELECT CASE WHEN data = 'COMMIT' THEN (lsn - '0/0')::bigint ELSE 0 END, data
			FROM pg_logical_slot_get_changes($1, NULL, $2, 'skip-empty-xacts', 'on', 'include-xids', 'off')`, l.slotName, chunkLineCount)
		tag, err := pgx.ForEachRow(rows, []any{&lsn, &line}, func() (err error) {
			if strings.HasPrefix(line, "table ") {
				changes, err = appendChanges(changes, line)
			} else if line == "COMMIT" {
				// The slot is older than the initial copy.
				if endLSN := pglogrepl.LSN(lsn); endLSN > l.startLSN && len(changes) > 0 {
					select {
					case transactions <- Transaction{EndLSN: endLSN, Changes: changes}:
					case <-ctx.Done():
						return ctx.Err()
					}
				}
				changes = nil
			}
			return err
		})
		if err != nil || tag.RowsAffected() < chunkLineCount {
			return err
		}
	}
}
