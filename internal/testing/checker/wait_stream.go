package checker

import (
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"text/template"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

const (
	// streamDuration limits how long the node goes on sampling for a lost checker.
	streamDuration = time.Second
	// maxClockDriftDivisor lets the two clocks drift apart by one part in this many.
	maxClockDriftDivisor = 5000
	// Once a landing has blocked sessions for fastSamplingShare of the limit, the
	// interval is divided by fastIntervalDivisor.
	fastSamplingShare   = 0.6
	fastIntervalDivisor = 3
)

//go:embed wait_sampler.sql
var samplerSource string

var samplerTemplate = template.Must(template.New("sampler").Parse(samplerSource))

// sample has the sessions as they were at some moment from StartedAt to EndedAt.
// Its times are on the node's clock.
type sample struct {
	StartedAt, EndedAt, SentAt time.Time
	Sessions                   []session
	// WaitStarts has pg_locks.waitstart by process, and Processes the landings and
	// their watchdogs. Both are read after EndedAt, and only while a landing blocks.
	WaitStarts map[int32]time.Time
	Processes  map[int32]processState
}

// sampleStream runs wait_sampler.sql on one node.
type sampleStream struct {
	sql      string
	interval time.Duration
	// connection has a call in progress.
	connection *pgconn.PgConn
	latest     atomic.Pointer[streamPosition]
}

// streamPosition says that process pid should send a sample at dueAt on its clock.
type streamPosition struct {
	pid               uint32
	dueAt, receivedAt time.Time
}

func newSampleStream(interval, limit time.Duration) *sampleStream {
	var sql strings.Builder
	if err := samplerTemplate.Execute(&sql, map[string]any{
		"Duration": streamDuration, "Interval": interval, "FastInterval": interval / fastIntervalDivisor,
		"FastAfter": time.Duration(fastSamplingShare * float64(limit)), "LandingName": landingApplicationName, "WatchdogName": watchdogApplicationName,
	}); err != nil {
		panic(err) // The template and the types of its parameters are constant.
	}
	return &sampleStream{sql: sql.String(), interval: interval}
}

// read passes the samples of about streamDuration to consume. It leaves the next
// call queued, so that the node never waits for the checker.
func (s *sampleStream) read(ctx context.Context, connection *pgconn.PgConn, consume func(next sample, receivedAt time.Time)) error {
	if s.connection != connection {
		s.connection = connection
		connection.Frontend().SendQuery(&pgproto3.Query{String: s.sql})
	}
	connection.Frontend().SendQuery(&pgproto3.Query{String: s.sql})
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
			s.latest.Store(&streamPosition{connection.PID(), next.SentAt.Add(s.interval), receivedAt})
			consume(next, receivedAt)
		case *pgproto3.ErrorResponse:
			if message.Code != pgerrcode.QueryCanceled {
				return pgconn.ErrorResponseToPgError(message)
			}
		case *pgproto3.ReadyForQuery:
			return nil
		}
	}
}

// wakeAfterClockStep cancels a call that is overdue on the checker's clock but not
// on the node's. pg_sleep ends at a wall-clock time, so a backward step extends it.
func (s *sampleStream) wakeAfterClockStep(ctx context.Context, connection *pgx.Conn) error {
	latest := s.latest.Load()
	if latest == nil || time.Since(latest.receivedAt) < 2*s.interval {
		return nil
	}
	err := connection.QueryRow(ctx, `SELECT pg_cancel_backend($1) WHERE clock_timestamp() < $2`, latest.pid, latest.dueAt).Scan(nil)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil
	}
	s.latest.CompareAndSwap(latest, nil)
	return err
}

// nodeClock relates a node's clock to the checker's monotonic one, by the message
// that arrived fastest.
type nodeClock struct{ sentAt, receivedAt, previousSentAt time.Time }

// estimateDelay returns how much longer than the fastest a message took.
func (c *nodeClock) estimateDelay(sentAt, receivedAt time.Time) time.Duration {
	elapsed := receivedAt.Sub(c.receivedAt)
	delay := elapsed - sentAt.Sub(c.sentAt)
	// A stream times out before such a delay, so the node's clock was set back.
	isStep := sentAt.Before(c.previousSentAt) || delay > streamDuration+sampleTimeout
	c.previousSentAt = sentAt
	if c.receivedAt.IsZero() || isStep || delay < elapsed/maxClockDriftDivisor {
		c.sentAt, c.receivedAt = sentAt, receivedAt
		return 0
	}
	return delay
}
