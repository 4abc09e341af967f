package mcp

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgconn/ctxwatch"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/model"
)

const (
	maxRowCount         = 100
	maxResultCount      = 20
	maxNoticeCount      = 5
	defaultQueryTimeout = time.Minute
	maxQueryTimeout     = 10 * time.Minute
	// cancelTimeout is how long a cancelled query may take to stop before its session is closed.
	cancelTimeout = 10 * time.Second
)

var transactionStates = map[byte]string{'I': "none", 'T': "open", 'E': "failed"}

type queryInput struct {
	branchInput
	SQL            string `json:"sql" jsonschema:"One or more statements. Several statements without BEGIN are one transaction."`
	TimeoutSeconds uint16 `json:"timeout_seconds,omitempty" jsonschema:"The query is cancelled after this time. Default 60, at most 600."`
}

type queryOutput struct {
	Results []queryResult `json:"results"`
	// OmittedResultCount counts the statements after the last of Results. They have run.
	OmittedResultCount int      `json:"omitted_result_count,omitempty"`
	Notices            []string `json:"notices,omitempty"`
	// OmittedNoticeCount counts the notices and warnings after the last of Notices.
	OmittedNoticeCount int `json:"omitted_notice_count,omitempty"`
	// Transaction is "none", "open" or "failed".
	Transaction string `json:"transaction"`
}

type queryResult struct {
	Command string   `json:"command"`
	Columns []string `json:"columns,omitempty"`
	// Rows holds values in PostgreSQL's text format.
	Rows            [][]*string `json:"rows,omitempty"`
	OmittedRowCount int         `json:"omitted_row_count,omitempty"`
}

// branchSessions holds one connection to each branch that has been queried.
type branchSessions struct {
	api    *client.Client
	caFile string

	mutex  sync.Mutex
	byName map[string]*branchSession
}

type branchSession struct {
	mutex      sync.Mutex
	connection *pgconn.PgConn
	notices    []string
	// noticeCount includes those that notices omits.
	noticeCount int
}

// lockSession returns the session of a branch, which the caller unlocks.
func (b *branchSessions) lockSession(name string) *branchSession {
	b.mutex.Lock()
	session := cmp.Or(b.byName[name], &branchSession{})
	b.byName[name] = session
	b.mutex.Unlock()
	session.mutex.Lock()
	return session
}

func (s *branchSession) isConnected() bool { return s.connection != nil && !s.connection.IsClosed() }

func (b *branchSessions) hasOpenTransaction(name string) bool {
	session := b.lockSession(name)
	defer session.mutex.Unlock()
	return session.isConnected() && session.connection.TxStatus() != 'I'
}

func (b *branchSessions) closeSession(name string) {
	session := b.lockSession(name)
	defer session.mutex.Unlock()
	if session.isConnected() {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		_ = session.connection.Close(ctx) // The socket is closed even if this fails.
	}
}

// closeAll is called when no tool is running.
func (b *branchSessions) closeAll() {
	for name := range b.byName {
		b.closeSession(name)
	}
}

func (b *branchSessions) connectSession(ctx context.Context, name string, session *branchSession) error {
	branch, err := b.api.GetBranch(ctx, name)
	if err != nil {
		return err
	}
	if branch.State != model.BranchOpen {
		return newToolError(model.ErrorInvalidState, fmt.Sprintf("branch %s is %s: %s", name, branch.State, branch.Detail), "Call open_branch.")
	}
	if b.caFile != "" {
		branch.URL += "&sslrootcert=" + url.PathEscape(b.caFile)
	}
	config, err := pgconn.ParseConfig(branch.URL)
	if err != nil {
		return err
	}
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) {
		session.noticeCount++
		if len(session.notices) < maxNoticeCount {
			session.notices = append(session.notices, notice.Severity+": "+truncateText(notice.Message, maxValueLength))
		}
	}
	config.BuildContextWatcherHandler = func(connection *pgconn.PgConn) ctxwatch.Handler {
		return &pgconn.CancelRequestContextWatcherHandler{Conn: connection, DeadlineDelay: cancelTimeout}
	}
	session.connection, err = pgconn.ConnectConfig(ctx, config)
	return err
}

func (b *branchSessions) runQuery(ctx context.Context, input queryInput) (*queryOutput, error) {
	session := b.lockSession(input.Branch)
	defer session.mutex.Unlock()
	if !session.isConnected() {
		if err := b.connectSession(ctx, input.Branch, session); err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, min(cmp.Or(time.Duration(input.TimeoutSeconds)*time.Second, defaultQueryTimeout), maxQueryTimeout))
	defer cancel()
	session.notices = nil
	session.noticeCount = 0
	output, remainingBytes := &queryOutput{Results: []queryResult{}}, maxOutputBytes*3/4
	results := session.connection.Exec(ctx, input.SQL)
	if strings.Contains(strings.ToLower(input.SQL), "copy") {
		// COPY FROM STDIN would wait for data, and ignore a cancellation. Outside a COPY, this message is discarded.
		session.connection.Frontend().Send(&pgproto3.CopyFail{Message: "query_branch sends no data: use INSERT"})
		_ = session.connection.Frontend().Flush() // A broken connection also fails the results.
	}
	for results.NextResult() {
		if result := readResult(results.ResultReader(), &remainingBytes); len(output.Results) < maxResultCount {
			output.Results = append(output.Results, result)
		} else {
			output.OmittedResultCount++
		}
	}
	err := results.Close()
	output.Notices, output.Transaction = session.notices, transactionStates[session.connection.TxStatus()]
	output.OmittedNoticeCount = session.noticeCount - len(session.notices)
	if err == nil {
		return output, nil
	}
	failure := describeError(err)
	if failure.Transaction = output.Transaction; !session.isConnected() {
		failure.Transaction, failure.Hint = "none", "The session has ended, and any open transaction with it. list_branches shows whether the branch is open."
	}
	return nil, failure
}

// readResult keeps the first rows that fit into remainingBytes, and counts the rest.
func readResult(reader *pgconn.ResultReader, remainingBytes *int) queryResult {
	var result queryResult
	for _, field := range reader.FieldDescriptions() {
		if *remainingBytes -= measureJSON(field.Name); *remainingBytes > 0 {
			result.Columns = append(result.Columns, field.Name)
		}
	}
	for reader.NextRow() {
		if len(result.Rows) < maxRowCount && *remainingBytes > 0 {
			row := make([]*string, len(reader.Values()))
			for index, value := range reader.Values() {
				if value != nil {
					row[index] = new(truncateText(string(value), maxValueLength))
				}
			}
			if *remainingBytes -= measureJSON(row); *remainingBytes > 0 {
				result.Rows = append(result.Rows, row)
				continue
			}
		}
		result.OmittedRowCount++
	}
	tag, _ := reader.Close() // The caller gets the error from the multi-result reader.
	result.Command = tag.String()
	if strings.HasPrefix(result.Command, "COPY ") { // pgconn discards the rows of COPY TO STDOUT.
		result.OmittedRowCount = int(tag.RowsAffected())
	}
	return result
}
