package workload

import (
	"context"
	"errors"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/base/sqlstate"
)

const reconnectInterval = 100 * time.Millisecond

// session is one customer connection. It prepares each statement once and sends
// all statements up to the next read, or up to COMMIT, in one write.
type session struct {
	load   *Load
	stream *stream
	source *rand.PCG
	random *rand.Rand
	zipf   *rand.Zipf

	conn          *pgconn.PgConn
	serverAddress string
	prepared      map[string]*pgconn.StatementDescription

	// The remaining fields describe the current transaction.
	transaction Transaction
	queue       []queuedStatement
	// isCommitSent is true once the server may have received COMMIT.
	isCommitSent bool
	// warningCode is the SQLSTATE of a warning from the server, if any.
	warningCode string
}

type queuedStatement struct {
	sql       string
	arguments []int64
}

func newSession(load *Load, stream *stream) *session {
	source := rand.NewPCG(0, 0)
	random := rand.New(source)
	return &session{load: load, stream: stream, source: source, random: random, zipf: newAccountZipf(random, load.layout)}
}

// newAccountZipf draws popularity ranks with P(rank) proportional to
// (20 + rank)^-1.1. The busiest live account then gets about 1% of the writes,
// which is near the most that one row can take with synchronous commits.
func newAccountZipf(random *rand.Rand, layout Layout) *rand.Zipf {
	return rand.NewZipf(random, 1.1, 20, uint64(layout.countLiveAccounts()-1))
}

func (s *session) connect(ctx context.Context) error {
	config := s.load.connConfig.Copy()
	if !s.stream.isSynchronous {
		config.RuntimeParams["synchronous_commit"] = "off"
	}
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) {
		if notice.SeverityUnlocalized == "WARNING" {
			s.warningCode = notice.Code
		}
	}
	conn, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return err
	}
	s.conn, s.serverAddress = conn, conn.Conn().RemoteAddr().String()
	s.prepared = map[string]*pgconn.StatementDescription{}
	return nil
}

func (s *session) disconnect() {
	if s.conn != nil {
		_ = s.conn.Close(context.Background())
		s.conn = nil
	}
}

func (s *session) runTransactions(ctx context.Context) {
	defer s.disconnect()
	for ctx.Err() == nil {
		if s.conn == nil && s.connect(ctx) != nil {
			_ = clock.Sleep(ctx, reconnectInterval)
			continue
		}
		number := s.stream.lastNumber.Add(1)
		scheduledAt := s.stream.getDueTime(number)
		delay := time.Until(scheduledAt)
		if -delay > s.load.options.MaxBacklog {
			s.load.recordSkip()
			continue
		}
		if clock.Sleep(ctx, delay) != nil {
			return
		}
		// The multiplier decorrelates the generators of consecutive numbers.
		s.source.Seed(s.load.options.Seed, number*0x9E3779B97F4A7C15)
		if s.stream.isSynchronous {
			s.runTransaction(chooseKind(s.random, s.stream.kinds), scheduledAt)
		} else {
			s.runHotRowBatch(scheduledAt)
		}
	}
}

func (s *session) newTransaction(kindName string, scheduledAt time.Time) Transaction {
	return Transaction{
		Kind: kindName, IsSynchronous: s.stream.isSynchronous, Tag: s.load.lastTag.Add(1),
		Server: s.serverAddress, BackendPID: s.conn.PID(), ScheduledAt: scheduledAt, StartedAt: time.Now(),
	}
}

func (s *session) endTransaction(transaction *Transaction, err error) {
	transaction.EndedAt = time.Now()
	transaction.Outcome, transaction.ErrorCode = classifyOutcome(err, s.isCommitSent, s.warningCode)
	s.load.recordTransaction(transaction)
}

func (s *session) runTransaction(kind *transactionKind, scheduledAt time.Time) {
	s.transaction = s.newTransaction(kind.name, scheduledAt)
	s.isCommitSent, s.warningCode = false, ""
	// A socket deadline costs less than a context for each transaction.
	err := s.conn.Conn().SetDeadline(s.transaction.StartedAt.Add(s.load.options.Timeout))
	if err == nil {
		err = kind.run(s)
	}
	s.endTransaction(&s.transaction, err)

	if err != nil && (!isStatementError(err) || s.conn.Exec(context.Background(), "ROLLBACK").Close() != nil) {
		s.disconnect()
	}
}

// isStatementError reports whether err aborted the transaction but not the
// session. A FATAL error can also arrive after the commit.
func isStatementError(err error) bool {
	serverError, ok := errors.AsType[*pgconn.PgError](err)
	return ok && serverError.SeverityUnlocalized == "ERROR"
}

func classifyOutcome(err error, isCommitSent bool, warningCode string) (Outcome, string) {
	if err == nil {
		if warningCode != "" {
			return OutcomeUnknown, warningCode
		}
		return OutcomeAcknowledged, ""
	}
	code := sqlstate.GetCode(err)
	if code == "" {
		code = ErrorCodeConnection
	}
	if isCommitSent && (!isStatementError(err) || warningCode != "") {
		return OutcomeUnknown, code
	}
	return OutcomeFailed, code
}

// queueStatement adds a statement to the next round trip.
func (s *session) queueStatement(sql string, arguments ...int64) {
	s.queue = append(s.queue, queuedStatement{sql, arguments})
}

// commit sends the queued statements and COMMIT.
func (s *session) commit() error {
	if s.load.options.SelectsTransactionIDs {
		s.queueStatement(selectTransactionIDSQL)
	}
	s.queueStatement(commitSQL)
	_, err := s.sendQueue()
	return err
}

func (s *session) prepareStatement(sql string) (err error) {
	if s.prepared[sql] == nil {
		s.prepared[sql], err = s.conn.Prepare(context.Background(), "s"+strconv.Itoa(len(s.prepared)), sql, nil)
	}
	if err != nil {
		delete(s.prepared, sql)
	}
	return err
}

// sendQueue executes the queued statements in one round trip, and returns the
// last integer that any of them selected.
func (s *session) sendQueue() (int64, error) {
	queue := s.queue
	s.queue = s.queue[:0]
	for _, statement := range queue {
		if err := s.prepareStatement(statement.sql); err != nil {
			return 0, err
		}
	}

	pipeline := s.conn.StartPipeline(context.Background())
	for _, statement := range queue {
		values := make([][]byte, len(statement.arguments))
		for index, argument := range statement.arguments {
			values[index] = strconv.AppendInt(make([]byte, 0, 20), argument, 10)
		}
		pipeline.SendQueryStatement(s.prepared[statement.sql], values, nil, nil)
		switch statement.sql {
		case selectTransactionIDSQL:
			// The ID must arrive even if the commit never returns.
			pipeline.SendFlushRequest()
		case commitSQL:
			s.isCommitSent = true
		}
	}
	var value int64
	err := pipeline.Sync()
	if err == nil {
		value, err = s.readResults(pipeline, queue)
	}
	if closeError := pipeline.Close(); err == nil {
		err = closeError
	}
	return value, err
}

func (s *session) readResults(pipeline *pgconn.Pipeline, queue []queuedStatement) (int64, error) {
	var value int64
	for _, statement := range queue {
		results, err := pipeline.GetResults()
		if err != nil {
			return 0, err
		}
		reader, ok := results.(*pgconn.ResultReader)
		if !ok {
			return 0, errors.New("the pipeline returned fewer results than statements")
		}
		for reader.NextRow() {
			text := string(reader.Values()[0])
			if statement.sql == selectTransactionIDSQL {
				s.transaction.TransactionID, err = strconv.ParseUint(text, 10, 64)
			} else {
				value, err = strconv.ParseInt(text, 10, 64)
			}
		}
		tag, closeError := reader.Close()
		if err := errors.Join(closeError, err); err != nil {
			return 0, err
		}
		if !tag.Select() {
			s.transaction.RowWriteCount += tag.RowsAffected()
		}
	}
	return value, nil
}
