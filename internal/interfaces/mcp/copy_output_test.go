package mcp_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestQueryCountsTheRowsOfCopyToStdout(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.call("open_branch", arguments{"name": "export"})
	copied := f.call("query_branch", arguments{"branch": "export", "sql": "COPY accounts TO STDOUT; UPDATE accounts SET balance = balance + 1"})
	require.Equal(t, 1000, copied.Results[0].OmittedRowCount)
	require.Zero(t, copied.Results[1].OmittedRowCount)
}
