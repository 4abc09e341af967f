package shadow

import (
	"context"
	"fmt"
	"maps"

	"github.com/jackc/pgx/v5"
)

const startCopyCountsSQL = `SELECT pgland_shadow.start_copy_counts($1)`

// rowCounts says by how many rows each swapped table exceeds its copy. It comes from one count of
// both and from triggers on both, so it does not depend on which keys were logged, found or repaired.
type rowCounts struct {
	// snapshot sees exactly the transactions that differences includes. It is empty before the count.
	snapshot string
	// differences is by the OID of the root table.
	differences map[uint32]int64
}

// countRows follows the ranges of a short copy.
func (j *job) countRows(ctx context.Context) error {
	_, err := j.control.Exec(ctx, startCopyCountsSQL, j.id)
	if err != nil {
		return err
	}
	defer j.workers[0].Rollback(ctx)
	var counted rowCounts
	batch := j.beginBatch()
	batch.Queue(`SET LOCAL transaction_timeout = 0`)
	batch.Queue(allowScansSQL, "on")
	// The ranges have read the key's index, so a row that it lacks must be counted in the heap.
	batch.Queue(`SET LOCAL enable_indexonlyscan = off`)
	batch.Queue(`SELECT pgland_shadow.create_row_count_view($1, $2)`, j.id, j.secret)
	batch.Queue(`SELECT pg_current_snapshot()::text`).QueryRow(func(row pgx.Row) error { return row.Scan(&counted.snapshot) })
	err = j.workers[0].GetConnection().SendBatch(ctx, batch.Batch).Close()
	if err != nil {
		return err
	}
	rows, _ := j.workers[0].GetConnection().Query(ctx, `SELECT root_oid, difference FROM pg_temp.pgland_row_counts`, pgx.QueryExecModeExec)
	counted.differences, err = rowCounts{}.addDifferences(rows)
	j.rowCounts = counted
	return err
}

// addDifferences returns the sum of c.differences and rows, which have a root table's OID and a difference.
func (c rowCounts) addDifferences(rows pgx.Rows) (map[uint32]int64, error) {
	sums := map[uint32]int64{}
	maps.Copy(sums, c.differences)
	var rootOID uint32
	var difference int64
	_, err := pgx.ForEachRow(rows, []any{&rootOID, &difference}, func() error {
		sums[rootOID] += difference
		return nil
	})
	return sums, err
}

// formatUnseenDifferences returns a query for what counts_J has gained since the snapshot $1.
func (j *job) formatUnseenDifferences() string {
	return fmt.Sprintf(`SELECT root_oid, sum(difference) FROM %s c GROUP BY 1`, selectUnseen(fmt.Sprintf("pgland_shadow.counts_%d", j.id), "true"))
}

// queueRowCounts sets differences to those that the transaction sees. It does not change the job.
func (b *stagingBatch) queueRowCounts(differences *map[uint32]int64) {
	earlier := b.job.rowCounts
	b.Queue(allowScansSQL, "off")
	b.Queue(b.job.formatUnseenDifferences(), earlier.snapshot).Query(func(rows pgx.Rows) (err error) {
		*differences, err = earlier.addDifferences(rows)
		return err
	})
}

// verifyRowCounts requires that each copy has the rows of its table, plus the change's inserts and minus
// its deletes. differences is from the landing's fence, after the last repair.
func (j *job) verifyRowCounts(differences map[uint32]int64) error {
	for _, t := range j.listSwappedTables() {
		counts := j.tally.getCounts(t)
		if differences[t.OID] != counts.Deleted-counts.Inserted {
			return &restartError{cause: fmt.Sprintf("the row count of the copy of %s differs from the table's by %+d, but the change inserts %d rows and deletes %d",
				t.QualifiedName, -differences[t.OID], counts.Inserted, counts.Deleted)}
		}
	}
	return nil
}
