package mcp_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	sdk "github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/control/approval"
	"github.com/pgland/pgland/internal/control/auth"
	"github.com/pgland/pgland/internal/generate/recording/recordingtest"
	"github.com/pgland/pgland/internal/interfaces/mcp"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

const (
	maxOutputBytes = 32 << 10
	checkSource    = "-- pgland:check no_negative_balance\nSELECT id, balance FROM pgland_new.accounts WHERE balance < 0;"
)

type arguments = map[string]any

// output has the fields of every tool's result.
type output struct {
	ID, Name, State, URL, Source, Transaction string
	Truncated                                 bool
	NextStep                                  string `json:"next_step"`
	Rows                                      []model.RowWrite
	Proposals                                 []model.Proposal
	NextCursor                                string `json:"next_cursor"`
	Notices                                   []string
	OmittedNoticeCount                        int `json:"omitted_notice_count"`
	Approval                                  *model.Approval
	Result                                    model.Result
	Results                                   []struct {
		Rows            [][]string
		OmittedRowCount int `json:"omitted_row_count"`
	}
	Refusal, Error struct {
		Reason, Code, SQLState, Transaction string
		Line                                int
		SourceLine                          string `json:"source_line"`
		Problems                            []model.RecordProblem
	}
}

type fixture struct {
	*recordingtest.Installation
	t        *testing.T
	session  *sdk.ClientSession
	reviewer *client.Client
}

func newFixture(t *testing.T) *fixture {
	t.Helper()
	installation := recordingtest.NewInstallation(t, `
		CREATE TABLE accounts (id integer PRIMARY KEY, balance bigint NOT NULL, note text);
		INSERT INTO accounts SELECT generate_series(1, 1000), 100`)
	require.NoError(t, approval.SetPolicy(t.Context(), installation.Connect(t), approval.Change{IsRequired: new(true)}))
	url, _ := installation.StartServer(t, nil)
	agent := installation.NewClient(t, client.Config{URL: url}, auth.TokenRequest{Principal: "robot", Kind: auth.KindAgent})
	serverTransport, clientTransport := sdk.NewInMemoryTransports()
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		_ = mcp.Run(t.Context(), serverTransport, agent, "") // It ends with the test's context.
	}()
	t.Cleanup(func() { <-stopped })
	session, err := sdk.NewClient(&sdk.Implementation{Name: "test"}, nil).Connect(t.Context(), clientTransport, nil)
	require.NoError(t, err)
	reviewer := installation.NewClient(t, client.Config{URL: url}, auth.TokenRequest{Principal: "ada", Kind: auth.KindPerson})
	return &fixture{Installation: installation, t: t, session: session, reviewer: reviewer}
}

func (f *fixture) callTool(name string, input arguments, expectsError bool) (result output) {
	f.t.Helper()
	response, err := f.session.CallTool(f.t.Context(), &sdk.CallToolParams{Name: name, Arguments: input})
	require.NoError(f.t, err)
	text, ok := response.Content[0].(*sdk.TextContent)
	require.True(f.t, ok)
	require.Equal(f.t, expectsError, response.IsError, text.Text)
	require.LessOrEqual(f.t, len(text.Text), maxOutputBytes)
	structured, err := json.Marshal(response.StructuredContent)
	require.NoError(f.t, err)
	require.JSONEq(f.t, text.Text, string(structured))
	require.NoError(f.t, json.Unmarshal(structured, &result))
	return result
}

func (f *fixture) call(name string, input arguments) output {
	f.t.Helper()
	return f.callTool(name, input, false)
}

func (f *fixture) getBalance(id int) (balance int64) {
	f.t.Helper()
	require.NoError(f.t, f.Connect(f.t).QueryRow(f.t.Context(), `SELECT balance FROM accounts WHERE id = $1`, id).Scan(&balance))
	return balance
}

func TestAgentCorrectsAFailedCheckAndLandsAfterApproval(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	branch := f.call("open_branch", arguments{"name": "fee"})
	assert.Equal(t, "open", branch.State)
	assert.Empty(t, branch.URL)
	read := f.call("query_branch", arguments{"branch": "fee", "sql": "SELECT balance FROM accounts WHERE id = 1"})
	assert.Equal(t, [][]string{{"100"}}, read.Results[0].Rows)
	assert.Equal(t, "open", f.call("query_branch", arguments{"branch": "fee", "sql": "BEGIN; UPDATE accounts SET balance = balance - 250 WHERE id = 1"}).Transaction)
	assert.Equal(t, "invalid_state", f.callTool("propose_branch", arguments{"branch": "fee"}, true).Error.Code)
	f.call("query_branch", arguments{"branch": "fee", "sql": "COMMIT"})

	refused := f.call("submit_proposal", arguments{"branch": "fee", "title": "Charge a fee", "source": checkSource, "wait_seconds": 600})
	assert.Equal(t, "check_failed", refused.Refusal.Reason)
	assert.Contains(t, refused.Refusal.SourceLine, "balance < 0")
	assert.Equal(t, "-150", *refused.Result.Checks[0].FailingRows[0]["balance"])

	source := strings.Replace(f.call("propose_branch", arguments{"branch": "fee"}).Source, "- 250", "- 25", 1) + checkSource
	rehearsed := f.call("submit_proposal", arguments{"source": source, "wait_seconds": 600})
	require.Equal(t, "rehearsed", rehearsed.State)
	assert.EqualValues(t, 1, rehearsed.Result.Tables[0].Updated)
	waiting := f.call("land_proposal", arguments{"id": rehearsed.ID})
	assert.Equal(t, model.ApprovalPending, waiting.Approval.State)
	assert.Contains(t, waiting.NextStep, "pgland approve "+rehearsed.ID)
	assert.Equal(t, "rehearsed", f.call("wait_for_proposal", arguments{"id": rehearsed.ID, "wait_seconds": 1}).State)
	assert.EqualValues(t, 100, f.getBalance(1))

	reviewed, err := f.reviewer.GetProposal(t.Context(), rehearsed.ID)
	require.NoError(t, err)
	_, err = f.reviewer.Approve(t.Context(), reviewed.ID, reviewed.ReviewHash)
	require.NoError(t, err)
	landed := f.call("wait_for_proposal", arguments{"id": rehearsed.ID, "wait_seconds": 600})
	assert.Equal(t, "landed", landed.State)
	assert.Equal(t, "ada", landed.Approval.Approver)
	assert.EqualValues(t, 75, f.getBalance(1))
	assert.Equal(t, "landed", f.call("cancel_proposal", arguments{"id": rehearsed.ID}).State)
	assert.Equal(t, "stale_read", f.call("submit_proposal", arguments{"source": source, "wait_seconds": 600}).Refusal.Reason)

	f.call("drop_branch", arguments{"branch": "fee"})
	assert.Equal(t, "not_found", f.callTool("query_branch", arguments{"branch": "fee", "sql": "SELECT"}, true).Error.Code)
}

func TestErrorsAreStructuredAndOutputsBounded(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	invalid := f.callTool("submit_proposal", arguments{"source": "DELETE FROM accounts;\nDROP TABLE accounts;"}, true).Error
	assert.Equal(t, "invalid_file", invalid.Code)
	assert.Equal(t, 2, invalid.Line)
	assert.Equal(t, "DROP TABLE accounts;", invalid.SourceLine)
	assert.Equal(t, "not_found", f.callTool("get_report", arguments{"id": "missing"}, true).Error.Code)

	branch := f.call("open_branch", nil).Name
	copied := f.callTool("query_branch", arguments{"branch": branch, "sql": "COPY accounts FROM STDIN", "timeout_seconds": 20}, true).Error
	assert.Equal(t, "57014", copied.SQLState)
	assert.Equal(t, [][]string{{"copy"}}, f.call("query_branch", arguments{"branch": branch, "sql": "SELECT 'copy'"}).Results[0].Rows)
	failed := f.callTool("query_branch", arguments{"branch": branch, "sql": "BEGIN; SELECT pg_sleep(600)", "timeout_seconds": 1}, true).Error
	assert.Equal(t, "57014", failed.SQLState)
	assert.Equal(t, "failed", failed.Transaction)
	large := f.call("query_branch", arguments{"branch": branch, "sql": "ROLLBACK; SELECT repeat('<', 5000), random() FROM accounts; DELETE FROM accounts WHERE id = 1"})
	assert.Equal(t, 1000, len(large.Results[1].Rows)+large.Results[1].OmittedRowCount)
	assert.NotEmpty(t, large.Results[1].Rows)
	assert.Equal(t, 1, f.callTool("propose_branch", arguments{"branch": branch}, true).Error.Problems[0].Statement)

	f.call("query_branch", arguments{"branch": branch, "sql": "UPDATE accounts SET note = '" + strings.Repeat("<", 50_000) + "' WHERE id < 50"})
	assert.True(t, f.call("propose_branch", arguments{"branch": branch, "omit": []int{1}}).Truncated)
	var checks strings.Builder
	for index := range 50 {
		fmt.Fprintf(&checks, "-- pgland:check check_%d\nSELECT * FROM pgland_new.accounts;\n", index)
	}
	refused := f.call("submit_proposal", arguments{"branch": branch, "omit": []int{1}, "source": checks.String(), "wait_seconds": 600})
	assert.Equal(t, "check_failed", refused.Refusal.Reason)
	assert.True(t, refused.Truncated)

	open := f.call("submit_proposal", arguments{"source": "DELETE FROM accounts WHERE id = 2", "wait_seconds": 600})
	assert.Equal(t, "cancelled", f.call("cancel_proposal", arguments{"id": open.ID}).Refusal.Reason)
}

func TestAgentReadsAllRowsAndProposesAnUndo(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	require.NoError(t, approval.SetPolicy(t.Context(), f.Connect(t), approval.Change{IsRequired: new(false)}))
	id := f.call("submit_proposal", arguments{"source": "UPDATE accounts SET balance = 0, note = repeat('x', id * 5000) WHERE id <= 8"}).ID
	require.Equal(t, "landed", f.call("land_proposal", arguments{"id": id}).State)
	page := f.call("list_rows", arguments{"id": id})
	rows := page.Rows
	for page.NextCursor != "" {
		page = f.call("list_rows", arguments{"id": id, "cursor": page.NextCursor})
		rows = append(rows, page.Rows...)
	}
	assert.Len(t, rows, 8)
	assert.True(t, f.call("list_rows", arguments{"id": id, "key": "8"}).Truncated)

	undo := f.call("undo_proposal", arguments{"id": id, "idempotency_key": "undo"})
	assert.Zero(t, f.getBalance(8))
	require.Equal(t, "landed", f.call("land_proposal", arguments{"id": undo.ID}).State)
	assert.EqualValues(t, 100, f.getBalance(8))
	assert.Equal(t, undo.ID, f.call("undo_proposal", arguments{"id": id, "idempotency_key": "undo"}).ID)
	assert.Equal(t, "invalid_state", f.callTool("undo_proposal", arguments{"id": id, "idempotency_key": "another"}, true).Error.Code)
	assert.Len(t, f.call("list_proposals", arguments{"title": "undo"}).Proposals, 1)
	assert.Equal(t, "forbidden", f.callTool("forget_proposal", arguments{"id": id}, true).Error.Code)
}

func TestWideRowFitsInAResult(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	var columns strings.Builder
	for index := range 60 {
		fmt.Fprintf(&columns, "text_%d text DEFAULT repeat('x', 2000), ", index)
	}
	f.Exec(t, `SET ROLE app; CREATE TABLE documents (id int PRIMARY KEY, `+columns.String()+`version int); INSERT INTO documents VALUES (1)`)
	id := f.call("submit_proposal", arguments{"source": "UPDATE documents SET version = 1"}).ID
	page := f.call("list_rows", arguments{"id": id})
	encoded, err := json.Marshal(page.Rows)
	require.NoError(t, err)
	assert.LessOrEqual(t, len(encoded), 32<<10)
	assert.Equal(t, new("1"), page.Rows[0].After["version"])
}

func TestQueryCountsOmittedNotices(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	branch := f.call("open_branch", nil).Name
	result := f.call("query_branch", arguments{"branch": branch, "sql": "DO $$ BEGIN FOR index IN 1..8 LOOP RAISE NOTICE '%', index; END LOOP; END $$"})
	assert.Len(t, result.Notices, 5)
	assert.Equal(t, 3, result.OmittedNoticeCount)
	assert.Zero(t, f.call("query_branch", arguments{"branch": branch, "sql": "SELECT 1"}).OmittedNoticeCount)
}
