package verify

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

const (
	// streamDuration limits how long the node goes on sampling for a lost checker.
	streamDuration = time.Second
	// maxClockDriftDivisor lets the two clocks drift apart by one part in this many.
	maxClockDriftDivisor = 5000
)

// streamSQLFormat samples inside the database, so that neither the network nor a
// busy checker leaves gaps. Each sample is one notice and one transaction. It has
// no sessions unless a landing has a transaction open. pg_blocking_pids also names
// a session that is merely ahead in a lock's queue.
const streamSQLFormat = `DO $$
	DECLARE
	  deadline timestamptz := clock_timestamp() + interval '%[1]f s';
	  started_at timestamptz;
	  sessions json;
	BEGIN
	  FOR number IN 0..ceil(%[1]f / %[2]f) LOOP
	    started_at := clock_timestamp();
	    WITH open AS MATERIALIZED (
	      SELECT pid, application_name, xact_start, query_start, query, wait_event_type, wait_event
	      FROM pg_stat_get_activity(NULL) WHERE xact_start IS NOT NULL AND backend_type = 'client backend')
	    SELECT json_agg(json_build_object('PID', pid, 'ApplicationName', application_name, 'TransactionStart', xact_start,
	      'StatementStart', coalesce(query_start, xact_start), 'SampledAt', clock_timestamp(), 'WaitEvent', wait_event,
	      'Query', CASE WHEN application_name = '%[3]s' THEN left(query, 60) END,
	      'Blockers', CASE WHEN application_name <> '%[3]s' THEN pg_blocking_pids(pid) END)) INTO sessions
	    FROM open
	    WHERE (wait_event_type = 'Lock' OR application_name = '%[3]s') AND EXISTS (SELECT FROM open WHERE application_name = '%[3]s');
	    RAISE INFO '%%', json_build_object('StartedAt', started_at, 'EndedAt', clock_timestamp(), 'Sessions', sessions);
	    EXIT WHEN started_at > deadline;
	    COMMIT;
	    PERFORM pg_sleep(%[2]f);
	  END LOOP;
	END $$`

// sample has the sessions as they were at some moment between two readings of the node's clock.
type sample struct {
	StartedAt, EndedAt time.Time
	Sessions           []session
}

// streamSamples passes the samples of about streamDuration to consume.
func streamSamples(ctx context.Context, connection *pgconn.PgConn, interval time.Duration, consume func(next sample, receivedAt time.Time)) error {
	connection.Frontend().SendQuery(&pgproto3.Query{String: fmt.Sprintf(streamSQLFormat, streamDuration.Seconds(), interval.Seconds(), landingApplicationName)})
	if err := connection.Frontend().Flush(); err != nil {
		return err
	}
	for {
		message, err := connection.ReceiveMessage(ctx)
		if err != nil {
			return err
		}
		switch message := message.(type) {
		case *pgproto3.NoticeResponse:
			receivedAt := time.Now()
			var next sample
			if err := json.Unmarshal([]byte(message.Message), &next); err != nil {
				return fmt.Errorf("read the sample %.100q: %w", message.Message, err)
			}
			consume(next, receivedAt)
		case *pgproto3.ErrorResponse:
			return pgconn.ErrorResponseToPgError(message)
		case *pgproto3.ReadyForQuery:
			return nil
		}
	}
}

// nodeClock relates a node's clock to the checker's monotonic one, by the message
// that arrived fastest.
type nodeClock struct{ sentAt, receivedAt time.Time }

// estimateDelay returns how much longer than the fastest a message took.
func (c *nodeClock) estimateDelay(sentAt, receivedAt time.Time) time.Duration {
	elapsed := receivedAt.Sub(c.receivedAt)
	delay := elapsed - sentAt.Sub(c.sentAt)
	// A stream times out before such a delay, so the node's clock was set back.
	isStep := delay > streamDuration+sampleTimeout
	if c.receivedAt.IsZero() || isStep || delay < elapsed/maxClockDriftDivisor {
		c.sentAt, c.receivedAt = sentAt, receivedAt
		return 0
	}
	return delay
}
