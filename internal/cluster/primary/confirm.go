package primary

// Why Confirm is a proof:
//
//  1. A transaction becomes visible only after its commit record is in the WAL,
//     so a marker record that is written later on the same connection follows
//     every commit that the connection has seen.
//  2. A standby flushes a prefix of the WAL. One that has the marker has all of
//     those commits.
//  3. A synchronous commit of the marker that returns without a warning reached
//     the standbys that the HA manager chooses from. PostgreSQL reports a
//     cancelled wait as success with a warning.
//  4. Those standbys can be fewer than a majority, so the flush positions of
//     the cluster's members are checked as well. That also covers the moment after
//     a reload in which a session sees synchronous_standby_names and commits do
//     not yet wait.
//  5. Every step uses the caller's connection. A connection never outlives its
//     server process, so all positions belong to one history.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/base/failpoint"
)

const (
	// confirmTimeout bounds Confirm for a caller without an earlier deadline.
	confirmTimeout = 10 * time.Second
	// The flush positions are polled at intervals that double between these.
	minFlushPollInterval = 250 * time.Microsecond
	maxFlushPollInterval = 20 * time.Millisecond
	// memberProbeWait is how long Confirm waits for a probe to show that an uncounted standby is a listed node.
	memberProbeWait = 2 * probeInterval

	warningRecorderKey = "pgland.warning_recorder"
)

// markerQuery writes a WAL record in a transaction with an ID. PostgreSQL does
// not wait for standbys at the commit of any other transaction.
const markerQuery = `
SELECT pg_logical_emit_message(true, 'pgland.confirm', ''),
       current_setting('synchronous_standby_names'),
       set_config('synchronous_commit', 'on', true),
       set_config('client_min_messages', 'warning', true)`

// warningRecorder holds the last warning of a connection.
type warningRecorder struct{ lastWarning *pgconn.Notice }

func installWarningRecorder(config *pgconn.Config) {
	config.AfterConnect = func(_ context.Context, conn *pgconn.PgConn) error {
		conn.CustomData()[warningRecorderKey] = &warningRecorder{}
		return nil
	}
	config.OnNotice = func(conn *pgconn.PgConn, notice *pgconn.Notice) {
		recorder, isInstalled := conn.CustomData()[warningRecorderKey].(*warningRecorder)
		if isInstalled && notice.SeverityUnlocalized == "WARNING" {
			recorder.lastWarning = notice
		}
	}
}

// Confirm returns nil only if every transaction that conn has seen or committed
// so far is durable on a majority of the database nodes and will survive a
// failover. It usually takes one round trip and gives up after 10 s. The reads
// run first in that round trip, so it also covers what they see. A write among them
// needs its own BEGIN and COMMIT, or its locks are held while the standbys answer.
//
// conn must come from this Pool, be logged in as the service role, and be
// outside a transaction. After an error, what conn has seen may or may not
// survive: read it again on a new connection before the next call.
func (p *Pool) Confirm(ctx context.Context, conn *pgx.Conn, reads ...*pgx.QueuedQuery) error {
	if failpoint.IsEnabled("defect_no_majority") {
		return conn.SendBatch(ctx, &pgx.Batch{QueuedQueries: reads}).Close()
	}
	timeoutError := fmt.Errorf("%w: the standbys did not acknowledge within %s", ErrNoQuorum, confirmTimeout)
	ctx, cancel := context.WithTimeoutCause(ctx, confirmTimeout, timeoutError)
	defer cancel()

	// A connection of an earlier primary is closed, so it cannot succeed below.
	current, _, err := p.getEpoch()
	if err != nil {
		return fmt.Errorf("confirm replication: %w", err)
	}
	mark := historyMark{timeline: current.timeline, primaryStartMicroseconds: current.startedAt.UnixMicro()}
	markerLSN, quorum, err := p.commitMarker(ctx, conn, reads, current.startedAt, &mark.number)
	backoff := clock.Backoff{MinDelay: minFlushPollInterval, MaxDelay: maxFlushPollInterval}
	probesAwaitedUntil := time.Now().Add(memberProbeWait)
	for pollCount := 0; err == nil && !quorum.hasFlushed(markerLSN); pollCount++ {
		err = quorum.checkStandbys()
		if err == nil || len(quorum.listMembers()) < len(quorum.Standbys) && time.Now().Before(probesAwaitedUntil) {
			if quorum.awaitsProbe(markerLSN) {
				p.requestReceiverProbes()
			}
			time.Sleep(backoff.GetDelay(pollCount))
			nodes := p.getListedNodes()
			quorum, err = p.scanQuorum(conn.QueryRow(ctx, quorumQuery), nodes)
		}
	}
	if err == nil {
		if p.history != nil {
			mark.lsn = uint64(markerLSN)
			p.history.raiseMark(mark)
		}
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.confirmedTimeline = max(p.confirmedTimeline, current.timeline)
		return nil
	}
	if errors.Is(context.Cause(ctx), timeoutError) {
		err = timeoutError
	}
	return fmt.Errorf("confirm replication: %w", err)
}

// commitMarker commits a marker synchronously and reads the flush positions
// after it, in one round trip. If the Pool has a history, it sets number, and requires
// that the node's process started at startedAt.
func (p *Pool) commitMarker(ctx context.Context, conn *pgx.Conn, reads []*pgx.QueuedQuery, startedAt time.Time, number *int64) (markerLSN LSN, quorum Quorum, err error) {
	recorder, isInstalled := conn.PgConn().CustomData()[warningRecorderKey].(*warningRecorder)
	if !isInstalled {
		return 0, Quorum{}, errors.New("conn does not come from a primary.Pool")
	}
	if conn.PgConn().TxStatus() != 'I' {
		return 0, Quorum{}, errors.New("conn is inside a transaction")
	}
	recorder.lastWarning = nil

	var settingBeforeCommit string
	batch := pgx.Batch{QueuedQueries: slices.Clone(reads)}
	batch.Queue("BEGIN")
	if p.history != nil {
		batch.Queue(numberQuery, startedAt).QueryRow(func(row pgx.Row) error {
			err := row.Scan(number)
			if errors.Is(err, pgx.ErrNoRows) {
				return errRestarted
			}
			return err
		})
	}
	batch.Queue(markerQuery).QueryRow(func(row pgx.Row) error {
		return row.Scan(&markerLSN, &settingBeforeCommit, nil, nil)
	})
	batch.Queue("COMMIT")
	p.QueueQuorum(&batch, &quorum)
	if err := conn.SendBatch(ctx, &batch).Close(); err != nil {
		return 0, Quorum{}, err
	}
	if warning := recorder.lastWarning; warning != nil {
		return 0, Quorum{}, fmt.Errorf("%w: the synchronous commit returned the warning %q", ErrNoQuorum, warning.Message)
	}
	// A reload can change the setting during the commit, so both values count.
	if err := checkSettings(settingBeforeCommit, quorum.ClusterSize); err != nil {
		return 0, Quorum{}, err
	}
	return markerLSN, quorum, checkSettings(quorum.SynchronousStandbyNames, quorum.ClusterSize)
}
