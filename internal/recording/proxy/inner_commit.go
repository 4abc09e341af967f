package proxy

// Procedural code can commit only in a statement that is alone in an implicit transaction. PostgreSQL 18
// counts the proxy's inspection as another statement, and a commit releases a transaction's advisory lock.

import (
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgland/pgland/internal/recording/record"
)

// writerLockKey is that of pgland.inspect_statement.
const writerLockKey = "(1885826145, 1)"

const partialCommitMessage = "it failed outside a transaction block, and may have committed a part of its work"

// allowInnerCommit ends the transaction of the inspection, and keeps its lock, if bound can commit.
func (s *session) allowInnerCommit(bound *portal) error {
	isAlone := s.server.TxStatus == 'I' && !s.transaction.hasOtherStatement
	s.transaction.hasOtherStatement = true
	if !isAlone || !bound.MayCommit {
		return nil
	}
	if _, err := s.server.queryRow("SELECT pg_catalog.pg_advisory_lock"+writerLockKey, nil, nil, nil); err != nil {
		return err
	}
	s.transaction.hasSessionLock = true
	_, err := s.server.runToReady(&pgproto3.Sync{})
	return err
}

// readLastTransactionTime replaces the times of the inspection if that had its own transaction.
func (s *session) readLastTransactionTime(entry *record.Entry) error {
	if !s.transaction.hasSessionLock {
		return nil
	}
	row, err := s.server.queryRow("SELECT pg_catalog.now()::text, localtimestamp::text", nil, nil, nil)
	if err == nil {
		entry.Now, entry.LocalNow = *row[0], *row[1]
	}
	return err
}

// finishInnerCommit releases the lock of allowInnerCommit after the end of the statement's last transaction.
func (s *session) finishInnerCommit(isCommitted bool) error {
	if !s.transaction.hasSessionLock {
		return nil
	}
	if !isCommitted && len(s.transaction.entries) > 0 {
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
