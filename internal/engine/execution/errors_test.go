package execution_test

import (
	"errors"
	"runtime"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/model"
)

func TestFailureOfTheFileSystemIsNoRefusal(t *testing.T) {
	t.Parallel()
	cause := &pgconn.PgError{SeverityUnlocalized: "ERROR", Code: pgerrcode.InternalError, File: "md.c", Message: "Transport endpoint is not connected"}
	assert.NotErrorAs(t, new(execution.Program).TranslateError(execution.Step{}, cause), new(*model.Refusal))
}

func TestErrorsThatOtherSessionsCauseAreNoRefusals(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		code, routine string
		isRefusal     bool
	}{
		{pgerrcode.InternalError, "MultiXactIdCreateFromMembers", false},
		{pgerrcode.DeadlockDetected, "DeadLockReport", false},
		{pgerrcode.InternalError, "exec_stmt_raise", true},
	} {
		err := new(execution.Program).TranslateError(execution.Step{}, &pgconn.PgError{SeverityUnlocalized: "ERROR", Code: test.code, Routine: test.routine})
		assert.Equal(t, test.isRefusal, errors.As(err, new(*model.Refusal)), test.routine)
	}
}

func TestLargeErrorIsATruncatedRefusal(t *testing.T) {
	t.Parallel()
	session := connectRunner(t, installtest.NewDatabase(t, ""))
	_, err := tryRehearsal(t, session, `DO $$ BEGIN RAISE '%', repeat('é', 3000000) USING DETAIL = 'the detail', HINT = repeat('x', 50000); END $$`)
	refusal, isRefusal := errors.AsType[*model.Refusal](err)
	require.True(t, isRefusal, "%.200v", err)
	require.Less(t, len(refusal.Message)+len(refusal.Hint), 20_000)
	assert.Contains(t, refusal.Message, "éé...: the detail")
	assert.Equal(t, pgerrcode.RaiseException, refusal.SQLState)
	rehearseSource(t, session, `SELECT 1`)
}

func TestLargeRowIsReceived(t *testing.T) {
	t.Parallel()
	rehearseSource(t, connectRunner(t, installtest.NewDatabase(t, "")), `SELECT repeat(repeat('x', 1 << 20), 257)`)
}

// The test is not parallel, because it counts the allocations of the process.
func TestLargeRowsOfStatementsAndChecksAreNotAllocated(t *testing.T) {
	session := connectRunner(t, installtest.NewDatabase(t, ""))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	rehearsed, err := tryRehearsal(t, session, "SELECT repeat(repeat('x', 1000), 50000);\n-- pgland:check large\nSELECT repeat(repeat('é', 1000), 25000) AS body, NULL AS note, n FROM generate_series(1, 3) n")
	runtime.ReadMemStats(&after)
	require.NoError(t, err)
	assert.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(25<<20))
	row := rehearsed.Result.Checks[0].FailingRows[2]
	assert.Regexp(t, `^é+\.\.\. \(50000000 bytes\)$`, *row["body"])
	assert.Nil(t, row["note"])
	assert.Equal(t, "3", *row["n"])
}
