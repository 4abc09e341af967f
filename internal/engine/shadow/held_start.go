package shadow

// A landing can start before its window or its requested time. Its now() is then the end
// of that hold, and it swaps no earlier. functions/50_holds.sql in package install enforces that.

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5/pgtype/zeronull"

	"github.com/pgland/pgland/internal/base/clock"
)

// readHoldEnd returns the end of the hold during which the landing has started, or the zero time, and the database's time.
func (j *job) readHoldEnd(ctx context.Context) (holdEnd, now time.Time, err error) {
	err = j.stager.Pool.QueryRow(ctx, `SELECT (SELECT staged_for FROM pgland.proposals WHERE id = $1), clock_timestamp()`,
		j.request.Lease.ProposalID).Scan((*zeronull.Timestamptz)(&holdEnd), &now)
	return holdEnd, now, err
}

// chooseStagedTime sets the value of now() for a job that needs a new one, and otherwise verifies that of the adopted job.
func (j *job) chooseStagedTime(ctx context.Context) error {
	holdEnd, now, err := j.readHoldEnd(ctx)
	if err != nil {
		return err
	}
	staged := j.progress.now
	if !j.needsNewTime(ctx) {
		if staged.Before(holdEnd) || staged.After(now) && !staged.Equal(holdEnd) {
			return &restartError{cause: "the landing's time has changed"}
		}
		return nil
	}
	err = j.clock.begin(ctx, j.stager)
	j.progress.now = j.clock.startedAt
	if holdEnd.After(j.progress.now) {
		j.progress.now = holdEnd
	}
	j.progress.hasNewTime = !j.progress.now.Equal(staged)
	return err
}

// findHoldDelay returns "" unless the hold during which the landing has started still lasts.
func (j *job) findHoldDelay(ctx context.Context) (cause string, err error) {
	holdEnd, now, err := j.readHoldEnd(ctx)
	if err != nil || !now.Before(holdEnd) {
		return "", err
	}
	return "keeping the copy current", nil
}

// waitForStagedTime follows the planning. If the change reads the clock, no reading may precede its now(), so it waits for the end of the hold.
func (j *job) waitForStagedTime(ctx context.Context) error {
	for isReported := false; j.ReadsClock; isReported = true {
		holdEnd, now, err := j.readHoldEnd(ctx)
		switch {
		case err != nil || !now.Before(j.now):
			return err
		case holdEnd.IsZero() && !isReported:
			return nil // The clock was set back.
		case !holdEnd.Equal(j.now):
			return &restartError{cause: "the landing's time has changed"}
		case !isReported:
			j.reportProgress("waiting for the landing's time, because the change reads the clock")
		}
		err = clock.Sleep(ctx, lockRetryDelay)
		if err != nil {
			return err
		}
	}
	return nil
}
