package shadow

import (
	"context"
	"fmt"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/base/sqlstate"
)

// A standby replays a swap's locks one by one, and cannot give one back. A transaction that holds
// the second table and then reads the first would deadlock with the replay, and get 40P01. So the
// swap first locks a table of the job's own, which a session on each standby holds until no
// customer there is between two swapped tables. Queries are not blocked meanwhile.
const (
	gatePollInterval = 5 * time.Millisecond
	// After idleWait, the gate no longer waits for transactions that hold all tables. After
	// youngHolderWait, it waits only for those that began before the replay had to wait.
	idleWait        = 5 * time.Millisecond
	youngHolderWait = time.Second
	// maxGateWait is well below the default of max_standby_streaming_delay.
	maxGateWait = 10 * time.Second
	// A server that is paused or cut off holds up the replay for at most gateIdleTimeout, or for
	// remoteApplyIdleTimeout if customers' commits wait for that. The next attempt to swap starts a lost gate again.
	gateIdleTimeout        = 2 * time.Second
	remoteApplyIdleTimeout = 30 * time.Millisecond
)

// replayGate is the task that holds a job's gate on one standby.
type replayGate struct {
	// hasEnded is set when the job has ended there, or the session has failed.
	hasEnded atomic.Bool
}

// startReplayGate returns once a session on standby holds the gate of the job jobID, which swaps tableOIDs.
// canDelayCommits is false for an asynchronous standby.
func (s *Stager) startReplayGate(ctx context.Context, standby *node, jobID int64, tableOIDs []uint32, canDelayCommits bool) (*replayGate, error) {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	config := standby.config.Copy()
	isDelayingCommits := func() bool { return canDelayCommits && s.remoteApply.isCurrent() }
	idleTimeout := gateIdleTimeout
	if isDelayingCommits() {
		idleTimeout = remoteApplyIdleTimeout
	}
	config.RuntimeParams["idle_in_transaction_session_timeout"] = strconv.FormatInt(idleTimeout.Milliseconds(), 10)
	config.RuntimeParams["transaction_timeout"] = "0"
	config.RuntimeParams["lock_timeout"] = "100ms"
	connection, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	closeGateSQL := fmt.Sprintf(`BEGIN ISOLATION LEVEL READ COMMITTED; LOCK TABLE pgland_shadow.gate_%d IN ACCESS SHARE MODE`, jobID)
	_, err = connection.Exec(ctx, closeGateSQL)
	session := nodeSession{connection: connection}
	if err != nil {
		session.close()
		return nil, err
	}
	gate := &replayGate{}
	s.tasks.Go(func() {
		defer gate.hasEnded.Store(true)
		defer session.close()
		for s.waitUntilReplayIsSafe(connection, jobID, tableOIDs, func() bool { return idleTimeout == gateIdleTimeout && isDelayingCommits() }) {
			_, err := connection.Exec(s.lifetime, `ROLLBACK; `+closeGateSQL)
			for sqlstate.GetCode(err) == pgerrcode.LockNotAvailable {
				_, _ = connection.Exec(s.lifetime, `ROLLBACK`) // The next statement fails as well.
				s.cancelHolders(connection, tableOIDs)
				_, err = connection.Exec(s.lifetime, `ROLLBACK; `+closeGateSQL)
			}
			if err != nil {
				return
			}
		}
	})
	return gate, nil
}

// cancelHolders applies Config.CancelledRoles on the standby of connection.
func (s *Stager) cancelHolders(connection *pgx.Conn, tableOIDs []uint32) {
	_, _ = connection.Exec(s.lifetime, cancelHoldersSQL, tableOIDs, s.Config.CancelledRoles, 0) // The replay then only waits longer.
}

// isReplayWaitingForTable finds a lock that the standby replays without the gate's: when a fence
// fails, a session of its lock queue gets a table for a moment. Only Config.CancelledRoles needs that.
func (s *Stager) isReplayWaitingForTable(connection *pgx.Conn, tableOIDs []uint32) (isWaiting bool) {
	if len(s.Config.CancelledRoles) == 0 {
		return false
	}
	const query = `SELECT EXISTS (SELECT FROM pg_locks WHERE relation = ANY ($1) AND mode = 'AccessExclusiveLock' AND NOT granted)`
	err := connection.QueryRow(s.lifetime, query, tableOIDs).Scan(&isWaiting)
	return err == nil && isWaiting
}

// waitUntilReplayIsSafe returns true when the gate should open for a moment, and
// false when the job has ended, the session has failed, or needsShorterTimeout is true.
func (s *Stager) waitUntilReplayIsSafe(connection *pgx.Conn, jobID int64, tableOIDs []uint32, needsShorterTimeout func() bool) bool {
	ctx := s.lifetime
	for clock.Sleep(ctx, gatePollInterval) == nil && !needsShorterTimeout() {
		var waited *time.Duration
		var hasHolder bool
		var partialHolderAge *time.Duration
		var waitsForSnapshot bool
		err := connection.QueryRow(ctx, `SELECT * FROM pgland_shadow.observe_gate($1)`, jobID).Scan(&waited, &hasHolder, &partialHolderAge, &waitsForSnapshot)
		if waited != nil || err == nil && hasHolder && s.isReplayWaitingForTable(connection, tableOIDs) {
			s.cancelHolders(connection, tableOIDs)
		}
		switch {
		case err != nil:
			return false
		case waitsForSnapshot:
			return true // It may be waiting for this session's transaction to end.
		case waited == nil:
		case !hasHolder || *waited > maxGateWait:
			return true
		case partialHolderAge == nil && *waited > idleWait:
			return true
		case partialHolderAge != nil && *waited > max(youngHolderWait, *partialHolderAge):
			return true
		}
	}
	return false
}
