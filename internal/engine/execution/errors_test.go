package execution_test

import (
	"errors"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"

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
