package shadow

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/sqlstate"
)

// A standby replays a swap's locks one by one, and cannot give one back. A transaction that holds
// the second table and then reads the first would deadlock with the replay, and get 40P01. So the
// swap first locks a table of the job's own, which a session on each standby holds until no
// customer there is between two swapped tables. Queries are not blocked meanwhile.
const (
	// A strict swap waits for the replay, so a gate polls more often for fencePollDuration after a fence starts.
	gatePollInterval  = 10 * time.Millisecond
	fencePollInterval = 200 * time.Microsecond
	fencePollDuration = 100 * time.Millisecond
	// After idleWait, the gate no longer waits for transactions that hold all tables. After
	// youngHolderWait, it waits only for those that began before the replay had to wait.
	idleWait        = 5 * time.Millisecond
	youngHolderWait = time.Second
	// maxGateWait is well below the default of max_standby_streaming_delay.
	maxGateWait = 10 * time.Second
)

// replayGate is the task that holds a job's gate on one standby.
type replayGate struct {
	fenceStarts chan struct{}
	// hasEnded is set when the job has ended there, or the session has failed.
	hasEnded atomic.Bool
}

func (g *replayGate) announceFence() {
	select {
	case g.fenceStarts <- struct{}{}:
	default:
	}
}

// startReplayGate returns once a session on standby holds the gate of the job jobID.
func (s *Stager) startReplayGate(ctx context.Context, standby *node, jobID int64) (*replayGate, error) {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	config := standby.config.Copy()
	// A server that is paused or cut off must not hold up the replay.
	config.RuntimeParams["idle_in_transaction_session_timeout"] = "2s"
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
	gate := &replayGate{fenceStarts: make(chan struct{}, 1)}
	s.tasks.Go(func() {
		defer gate.hasEnded.Store(true)
		defer session.close()
		for gate.waitUntilReplayIsSafe(s.lifetime, connection, jobID) {
			_, err := connection.Exec(s.lifetime, `ROLLBACK; `+closeGateSQL)
			for sqlstate.GetCode(err) == pgerrcode.LockNotAvailable {
				_, err = connection.Exec(s.lifetime, `ROLLBACK; `+closeGateSQL)
			}
			if err != nil {
				return
			}
		}
	})
	return gate, nil
}

// waitUntilReplayIsSafe returns true when the gate should open for a moment, and
// false when the job has ended or the session has failed.
func (g *replayGate) waitUntilReplayIsSafe(ctx context.Context, connection *pgx.Conn, jobID int64) bool {
	var fenceStartedAt time.Time
	for ctx.Err() == nil {
		interval := gatePollInterval
		if time.Since(fenceStartedAt) < fencePollDuration {
			interval = fencePollInterval
		}
		select {
		case <-g.fenceStarts:
			fenceStartedAt = time.Now()
		case <-time.After(interval):
		}
		var waited *time.Duration
		var hasHolder bool
		var partialHolderAge *time.Duration
		var waitsForSnapshot bool
		err := connection.QueryRow(ctx, `SELECT * FROM pgland_shadow.observe_gate($1)`, jobID).Scan(&waited, &hasHolder, &partialHolderAge, &waitsForSnapshot)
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
