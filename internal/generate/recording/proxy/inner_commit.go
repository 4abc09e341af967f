package proxy

// Procedural code can commit only in a statement that is alone in an implicit transaction. PostgreSQL 18
// counts the proxy's inspection as another statement, and a commit releases a transaction's advisory lock.

import (
	"cmp"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgland/pgland/internal/generate/recording/record"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// writerLockKey is that of pgland.inspect_statement.
const writerLockKey = "(1885826145, 1)"

// transactionNumberSQL increases with each transaction of the session.
const transactionNumberSQL = `(SELECT pg_catalog.split_part(virtualtransaction, '/', 2)::bigint FROM pg_catalog.pg_locks WHERE pid = pg_catalog.pg_backend_pid() LIMIT 1)`

const partialCommitMessage = "it failed outside a transaction block, and may have committed a part of its work"

// allowInnerCommit ends the transaction of the inspection, and keeps its lock, if bound can commit.
func (s *session) allowInnerCommit(bound *portal) error {
	isAlone := s.server.TxStatus == 'I' && !s.transaction.hasOtherStatement
	s.transaction.hasOtherStatement = true
	if !isAlone || !bound.MayCommit {
		return nil
	}
	row, err := s.server.queryRow("SELECT "+transactionNumberSQL+" + 1, pg_catalog.pg_advisory_lock"+writerLockKey, nil, nil, nil)
	if err != nil {
		return err
	}
	s.transaction.hasSessionLock = true
	s.transaction.initialNumber = *row[0]
	_, err = s.server.runToReady(&pgproto3.Sync{})
	return err
}

// readLastTransactionTime replaces the times of the inspection if that had its own transaction, and notices an inner commit.
func (s *session) readLastTransactionTime(entry *record.Entry) error {
	if !s.transaction.hasSessionLock {
		return nil
	}
	row, err := s.server.queryRow("SELECT pg_catalog.now()::text, localtimestamp::text, "+transactionNumberSQL, nil, nil, nil)
	if err == nil {
		entry.Now, entry.LocalNow = *row[0], *row[1]
		s.transaction.hasCommittedPart = *row[2] != s.transaction.initialNumber
	}
	if s.transaction.hasCommittedPart && isCall(entry.SQL) {
		entry.Problem = cmp.Or(entry.Problem, "its procedure has committed, which it cannot do inside a landing; put its loop in a DO block")
	}
	return err
}

// finishInnerCommit releases the lock of allowInnerCommit after the end of the statement's last transaction.
func (s *session) finishInnerCommit(isCommitted bool) error {
	if !s.transaction.hasSessionLock {
		return nil
	}
	if !isCommitted && s.transaction.hasCommittedPart && len(s.transaction.entries) > 0 {
		first := s.transaction.entries[0]
		entry := &record.Entry{Connection: s.number, SQL: first.SQL, IsWrite: true, Problem: partialCommitMessage}
		if err := s.recorder.store([]*record.Entry{entry}); err != nil {
			return err
		}
	}
	_, err := s.server.queryRow("SELECT pg_catalog.pg_advisory_unlock"+writerLockKey, nil, nil, nil)
	if err == nil {
		_, err = s.server.runToReady(&pgproto3.Sync{})
	}
	return err
}

func isCall(sql string) bool {
	statements, _ := syntax.Parse(sql) // PostgreSQL has executed it.
	return len(statements) == 1 && statements[0].Node.GetCallStmt() != nil
}
