package proxy

// Why the record is a serial history that explains the branch:
//
//  1. A transaction holds an advisory lock from its first write to its end, so
//     writing transactions do not overlap.
//  2. orderMutex is held from before a commit is sent until its entries are
//     stored. Whatever sees that commit is therefore stored after it.
//  3. A read that follows no write of its own transaction is stored at once,
//     before the client gets its rows, whatever becomes of the transaction. If it
//     ran while another connection committed, it can be stored after a write that
//     it did not see. Its assertion then fails; it never passes wrongly.
//  4. A statement that followed a write which is then rolled back is stored with
//     FollowsRolledBackWrite, because no history without that write explains its response.
//  5. The client learns of a commit only after it is stored. If that fails, or
//     the outcome of a commit is unknown, the branch closes.

import (
	"fmt"
	"maps"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/generate/recording/record"
)

// transaction is the client's open transaction.
type transaction struct {
	// entries is empty, or starts with the transaction's first write.
	entries    []*record.Entry
	byteCount  int64
	savepoints []savepoint
	hasStarted bool
	// hasOtherStatement is true if the next statement that the client binds is not alone in the transaction.
	hasOtherStatement bool
	// isImplicitBlock is true if the proxy has sent BEGIN for the statements of a simple query.
	isImplicitBlock bool
	// hasSessionLock is true if the writer's lock outlasts a commit.
	hasSessionLock bool
	// initialNumber identifies the transaction in which that statement began. hasCommittedPart is true if it ended in another.
	initialNumber    string
	hasCommittedPart bool
	// initialCommitCount is Recorder.commitCount before the transaction's first snapshot.
	initialCommitCount int64
	// positions are those of the sequences after the last write.
	positions []sequencePosition
}

type savepoint struct {
	name       string
	entryCount int
}

func (t *transaction) recordStart(recorder *Recorder, class record.Class) {
	if !t.hasStarted && class != record.ClassTransaction {
		t.hasStarted, t.initialCommitCount = true, recorder.commitCount.Load()
	}
}

// findSavepoint returns the index of the newest savepoint with this name, which exists.
func (t *transaction) findSavepoint(name string) int {
	index := len(t.savepoints) - 1
	for t.savepoints[index].name != name {
		index--
	}
	return index
}

func (s *session) lockOrderIfWriting() (unlock func()) {
	if len(s.transaction.entries) == 0 {
		return func() {}
	}
	s.recorder.orderMutex.Lock()
	return s.recorder.orderMutex.Unlock
}

func (s *session) storeNow(entry *record.Entry) error {
	s.recorder.orderMutex.Lock()
	defer s.recorder.orderMutex.Unlock()
	return s.recorder.store([]*record.Entry{entry})
}

func (s *session) controlTransaction(portalName string, bound *portal) error {
	current, kind := &s.transaction, bound.Transaction.Kind
	if kind == pg.TransactionStmtKind_TRANS_STMT_PREPARE {
		return s.failStatement("0A000", "a recorded branch does not support prepared transactions")
	}
	defer s.lockOrderIfWriting()()
	if err := s.runPortal(portalName, bound, false); err != nil {
		if !isStatementError(err) && kind == pg.TransactionStmtKind_TRANS_STMT_COMMIT {
			s.abandonCommit(err)
		}
		s.recordCommitFailure(err)
		return err
	}
	switch kind {
	case pg.TransactionStmtKind_TRANS_STMT_COMMIT, pg.TransactionStmtKind_TRANS_STMT_ROLLBACK:
		return s.endTransaction(bound.tag.String() == "COMMIT")
	case pg.TransactionStmtKind_TRANS_STMT_SAVEPOINT:
		current.savepoints = append(current.savepoints, savepoint{bound.Transaction.SavepointName, len(current.entries)})
	case pg.TransactionStmtKind_TRANS_STMT_RELEASE:
		current.savepoints = current.savepoints[:current.findSavepoint(bound.Transaction.SavepointName)]
	case pg.TransactionStmtKind_TRANS_STMT_ROLLBACK_TO:
		current.savepoints = current.savepoints[:current.findSavepoint(bound.Transaction.SavepointName)+1]
		return s.discardWrites(current.savepoints[len(current.savepoints)-1].entryCount)
	default:
	}
	return nil
}

// endTransaction requires the result of lockOrderIfWriting.
func (s *session) endTransaction(isCommitted bool) error {
	defer func() { s.transaction = transaction{}; clear(s.portals) }()
	maps.DeleteFunc(s.isCursorHeld, func(_ string, isHeld bool) bool { return !isHeld })
	if err := s.finishInnerCommit(isCommitted); err != nil {
		return err
	}
	if !isCommitted {
		return s.discardWrites(0)
	}
	if slices.ContainsFunc(s.transaction.entries, func(entry *record.Entry) bool { return entry.IsWrite && !entry.IsRolledBack }) {
		s.recorder.commitCount.Add(1)
		last := s.transaction.entries[len(s.transaction.entries)-1]
		last.CommitSQL = s.recorder.commitSQL
		last.EndsTransaction = true
		var err error
		if last.CommitDraws, err = s.listCommitDraws(); err != nil {
			s.recorder.end(fmt.Errorf("a transaction could not be recorded: %w", err))
		}
		if last.CommittedTemporaryTables, err = s.readCommittedTables(); err != nil {
			return err
		}
	}
	return s.recorder.store(s.transaction.entries)
}

// abandonCommit handles the loss of the connection to the branch during what may have been a commit.
func (s *session) abandonCommit(cause error) {
	if len(s.transaction.entries) > 0 {
		s.recorder.end(fmt.Errorf("the outcome of a commit is unknown: %w", cause))
	}
}

// discardWrites handles the rollback of the entries from firstIndex on. It keeps
// what the client learned from them. It requires the result of lockOrderIfWriting.
func (s *session) discardWrites(firstIndex int) error {
	current := &s.transaction
	discarded := slices.Clone(current.entries[firstIndex:])
	current.entries = current.entries[:firstIndex]
	followsWrite := false
	for _, entry := range discarded {
		entry.FollowsRolledBackWrite = entry.FollowsRolledBackWrite || followsWrite
		followsWrite = followsWrite || entry.IsCommittedWrite()
		entry.IsRolledBack = entry.IsWrite
		if !entry.IsWrite || entry.HasResponse() {
			current.entries = append(current.entries, entry)
		}
	}
	if firstIndex > 0 {
		return nil
	}
	// No write is left in the transaction, so rule 3 applies.
	kept := current.entries
	current.entries, current.byteCount = nil, 0
	for index := range current.savepoints {
		current.savepoints[index].entryCount = 0
	}
	return s.recorder.store(kept)
}
