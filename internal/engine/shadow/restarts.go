package shadow

import (
	"fmt"
	"time"

	"github.com/pgland/pgland/model"
)

const (
	// maxFailureCount is the number of times that one landing may stage its rows, unless it is interrupted.
	maxFailureCount = 4
	// maxInterruptionCount limits the consecutive starts that lose a session and leave no newly staged range.
	maxInterruptionCount = 20
)

// restartError ends a job's sessions. Unless isInterruption is true, its staged rows are of no further use.
type restartError struct {
	cause string
	// isInterruption is true if the job has lost a session, as it does for each migration that waits for one.
	isInterruption bool
}

func (e *restartError) Error() string { return e.cause }

// errMissingLeaf ends a job that has copied only the partitions that the rehearsal inserted into.
var errMissingLeaf = &restartError{cause: "a row belongs in a partition that the rehearsal did not write"}

// restartHistory describes the starts of one landing that have ended.
type restartHistory struct {
	// lastCause is nil before the first restart.
	lastCause         error
	totalCount        int
	failureCount      int
	interruptionCount int
}

// recordRestart counts a start that ended with restart. hasProgressed is true if the next one continues after a range that it staged.
func (h *restartHistory) recordRestart(restart *restartError, hasProgressed bool) {
	h.lastCause = restart
	h.totalCount++
	switch {
	case !restart.isInterruption:
		h.failureCount++
	case hasProgressed:
		h.interruptionCount = 0
	default:
		h.interruptionCount++
	}
}

func (h *restartHistory) getRetryDelay() time.Duration {
	return time.Duration(max(h.failureCount, 1)) * lockRetryDelay
}

// checkLimits returns a *model.Refusal if no further start is allowed.
func (h *restartHistory) checkLimits() error {
	var message string
	switch {
	case h.failureCount >= maxFailureCount:
		message = fmt.Sprintf("the rows were staged %d times in vain", h.failureCount)
	case h.interruptionCount >= maxInterruptionCount:
		message = fmt.Sprintf("staging was interrupted %d times without progress", h.interruptionCount)
	default:
		return nil
	}
	return &model.Refusal{
		Reason: model.ReasonContention, Hint: "Submit it again when that has stopped.",
		Message: fmt.Sprintf("%s, the last time because %v", message, h.lastCause),
	}
}
