package workload

import (
	"context"
	"strconv"
	"time"
)

const (
	hotRowKindName = "hot_row"
	// maxHotRowBatchSize limits the transactions that one session has in flight.
	maxHotRowBatchSize = 8
)

// PauseHotRow waits until the hot row's transactions in flight have been recorded, and
// sends no more until resume is called.
func (l *Load) PauseHotRow() (resume func()) {
	l.hotRowPause.Lock()
	return l.hotRowPause.Unlock
}

// runHotRowBatch sends the transaction that is due at scheduledAt, and any others
// that are overdue, without waiting for each one's result. With one round trip for
// each, the row's lock changes hands at every commit, and a busy machine then
// reaches only 3,800 commits a second.
//
// Each is one statement that commits implicitly. It always raises the balance,
// which thus never returns to a value that a rehearsal saw.
func (s *session) runHotRowBatch(scheduledAt time.Time) {
	transactions := []Transaction{s.newTransaction(hotRowKindName, scheduledAt)}
	for len(transactions) < maxHotRowBatchSize {
		number := s.stream.lastNumber.Load() + 1
		if scheduledAt = s.stream.getDueTime(number); time.Now().Before(scheduledAt) {
			break
		}
		if s.stream.lastNumber.CompareAndSwap(number-1, number) {
			transactions = append(transactions, s.newTransaction(hotRowKindName, scheduledAt))
		}
	}
	for index := range transactions {
		transactions[index].HotRowAmount = 1 + s.random.Int64N(9)
	}
	s.load.hotRowPause.RLock()
	defer s.load.hotRowPause.RUnlock()
	endedCount, err := s.sendHotRowBatch(transactions)
	for index := endedCount; index < len(transactions); index++ {
		s.endTransaction(&transactions[index], err)
	}
	if err != nil {
		s.disconnect()
	}
}

// sendHotRowBatch records the first endedCount transactions. After an error, the
// session is unusable.
func (s *session) sendHotRowBatch(transactions []Transaction) (endedCount int, err error) {
	s.isCommitSent, s.warningCode = false, ""
	if err := s.conn.Conn().SetDeadline(time.Now().Add(s.load.options.Timeout)); err != nil {
		return 0, err
	}
	if err := s.prepareStatement(addToBalanceSQL); err != nil {
		return 0, err
	}
	pipeline := s.conn.StartPipeline(context.Background())
	for _, transaction := range transactions {
		values := [][]byte{[]byte(strconv.Itoa(HotAccountID)), []byte(strconv.FormatInt(transaction.HotRowAmount, 10))}
		pipeline.SendQueryStatement(s.prepared[addToBalanceSQL], values, nil, nil)
		pipeline.SendPipelineSync()
	}
	s.isCommitSent = true
	if err := pipeline.Flush(); err != nil {
		return 0, err
	}
	for index := range transactions {
		s.transaction = transactions[index]
		_, err := s.readResults(pipeline, []queuedStatement{{sql: addToBalanceSQL}})
		if err != nil && !isStatementError(err) {
			return index, err
		}
		// The commit's own error precedes the response to Sync.
		_, syncError := pipeline.GetResults()
		if isStatementError(syncError) {
			err = syncError
			_, syncError = pipeline.GetResults()
		}
		if syncError != nil {
			return index, syncError
		}
		s.endTransaction(&s.transaction, err)
	}
	return len(transactions), pipeline.Close()
}
