package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/interfaces/report"
	"github.com/pgland/pgland/model"
)

// The exit codes of every command.
const (
	exitSuccess = 0
	exitFailure = 1 // An error, or an unknown outcome.
	exitUsage   = 2 // A wrong command line, or an invalid proposal file.
	exitRefused = 3
)

// Error codes that arise in the command and never in the API.
const (
	errorUsage       model.ErrorCode = "usage"
	errorInterrupted model.ErrorCode = "interrupted"
	errorFailed      model.ErrorCode = "failed"
)

// errRefused is returned by a command that has printed a refused proposal.
var errRefused = errors.New("the proposal was refused")

// newUsageError returns an error that exits with exitUsage.
func newUsageError(format string, arguments ...any) error {
	return &model.Problem{Code: errorUsage, Detail: fmt.Sprintf(format, arguments...)}
}

// describeError converts any error to the form in which it is printed.
func describeError(err error) *client.Error {
	failure := client.Error{Problem: model.Problem{Code: errorFailed, Detail: err.Error()}}
	if requestError, ok := errors.AsType[*client.Error](err); ok {
		failure = *requestError
	} else if problem, ok := errors.AsType[*model.Problem](err); ok {
		failure.Problem = *problem
	}
	if errors.Is(err, context.Canceled) {
		failure.Problem = model.Problem{Code: errorInterrupted, Detail: "interrupted"}
	}
	switch {
	case failure.OutcomeUnknown && failure.ProposalID != "":
		failure.Hint = fmt.Sprintf("The proposal continues without this command. `pgland show %[1]s` reports its state, and `pgland cancel %[1]s` cancels it.", failure.ProposalID)
	case failure.OutcomeUnknown && failure.IdempotencyKey != "":
		failure.Hint = fmt.Sprintf("The proposal may exist. Repeat the command with --idempotency-key %s, which cannot create a second one.", failure.IdempotencyKey)
	}
	return &failure
}

func getExitCode(code model.ErrorCode) int {
	if code == errorUsage || code == model.ErrorInvalidFile || code == model.ErrorFileTooLarge || code == model.ErrorInvalidRequest {
		return exitUsage
	}
	return exitFailure
}

func writeErrorText(output io.Writer, failure *client.Error) {
	fmt.Fprintln(output, "pgland:", report.EscapeLines(failure.Error(), "  "))
	if failure.Hint != "" {
		fmt.Fprintln(output, "hint:", report.EscapeLines(failure.Hint, "  "))
	}
}
