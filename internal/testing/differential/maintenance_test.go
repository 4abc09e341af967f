package differential

import (
	"fmt"
	"time"

	"github.com/pgland/pgland/internal/testing/differential/grammartest"
)

const (
	// maintenanceLockTimeout interrupts a command that waits for the landing or for the holder of its table.
	maintenanceLockTimeout = 30 * time.Millisecond
	// listPendingPartitionsSQL shows the only effect of maintenance that a query can observe.
	listPendingPartitionsSQL = `SELECT concat(array_agg(inhrelid::regclass::text ORDER BY inhrelid::regclass::text)) FROM pg_inherits WHERE inhdetachpending`
)

// runMaintenance runs the commands that the statements of transaction return, each outside a transaction, and
// ignores their errors. Unless they leave a partition pending, the record's statements repeat none of them.
func (d *database) runMaintenance(transaction grammartest.Transaction, name string) *transactionRecord {
	session := d.connect(d.superuserURL)
	defer closeConnection(session)
	holder := d.connect(d.superuserURL)
	defer closeConnection(holder)
	setTimeoutSQL := fmt.Sprintf("SET lock_timeout = %d;", maintenanceLockTimeout.Milliseconds())
	d.queryRows(session, setTimeoutSQL)
	record := &transactionRecord{Transaction: transaction, name: name}
	if transaction.HeldTable != "" {
		// The lock interrupts a detachment, and the snapshot the last phase of an index build.
		_, record.err = d.execute(holder, setTimeoutSQL+"BEGIN ISOLATION LEVEL REPEATABLE READ; LOCK "+transaction.HeldTable+" IN ACCESS SHARE MODE; SELECT")
		if record.err != nil {
			return record
		}
		defer d.queryRows(holder, "ROLLBACK")
	}
	pendingBefore := string(d.queryRows(session, listPendingPartitionsSQL)[0][0])
	var outcomes []string
	for _, sql := range transaction.Statements {
		for _, row := range d.queryRows(session, sql) {
			_, err := d.execute(session, string(row[0]))
			outcomes = append(outcomes, fmt.Sprintf("SELECT WHERE false /* %s: %s */", row[0], classifyError(err)))
		}
	}
	pendingAfter := string(d.queryRows(session, listPendingPartitionsSQL)[0][0])
	if pendingAfter == pendingBefore {
		record.Statements = outcomes
		record.HeldTable = ""
	} else {
		record.commandTags = []string{pendingAfter}
	}
	return record
}
